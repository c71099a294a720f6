"""Interception of disk system calls by seccomp user notification; see seccomp_unotify(2).

The calling thread waits until the listener answers. An allowed call then runs in that thread, so syncs stay real and
run concurrently.
"""

import contextlib
import ctypes
import errno
import fcntl
import platform
import struct
from enum import Enum, auto
from typing import NamedTuple

from runctl.sim.host.linux import PR_SET_NO_NEW_PRIVS, call_libc


class DiskOperation(Enum):
    SYNC = auto()
    PWRITE = auto()
    PWRITEV = auto()
    FALLOCATE = auto()
    STATFS = auto()


class _Architecture(NamedTuple):
    audit_code: int
    seccomp_number: int
    # fsync, fdatasync, pwrite64, pwritev, pwritev2, fallocate and statfs.
    call_numbers: tuple[int, ...]


_OPERATIONS = (
    *(DiskOperation.SYNC, DiskOperation.SYNC),
    *(DiskOperation.PWRITE, DiskOperation.PWRITEV, DiskOperation.PWRITEV),
    *(DiskOperation.FALLOCATE, DiskOperation.STATFS),
)
_ARCHITECTURES = {
    "x86_64": _Architecture(0xC000003E, 317, (74, 75, 18, 296, 328, 285, 137)),
    "aarch64": _Architecture(0xC00000B7, 277, (82, 83, 68, 70, 287, 47, 43)),
}

_BPF_LOAD, _BPF_JUMP_IF_EQUAL, _BPF_RETURN = 0x20, 0x15, 0x06
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET = 0, 4
_RET_ALLOW, _RET_USER_NOTIF = 0x7FFF0000, 0x7FC00000
_SET_MODE_FILTER = 1
# SPEC_ALLOW keeps the filter from enabling slow speculation mitigations. With WAIT_KILLABLE_RECV (Linux 5.19), a
# signal does not restart a delayed call.
_FLAG_SPEC_ALLOW, _FLAG_NEW_LISTENER, _FLAG_WAIT_KILLABLE_RECV = 4, 8, 32
_IOCTL_RECEIVE, _IOCTL_SEND, _IOCTL_ID_VALID, _IOCTL_SET_FLAGS = 0xC0502100, 0xC0182101, 0x40082102, 0x40082104
_LISTENER_SYNC_WAKE_UP = 1
_RESPONSE_CONTINUE = 1

_INSTRUCTION = struct.Struct("HBBI")
_NOTIFICATION = struct.Struct("QIIiIQ6Q")
_RESPONSE = struct.Struct("QqiI")


class DiskCall(NamedTuple):
    call_id: int
    thread_id: int
    operation: DiskOperation
    arguments: list[int]


class DiskCallListener:
    """Intercepts the calls of this process and its future descendants. This process must make none of them."""

    def __init__(self) -> None:
        architecture = _ARCHITECTURES.get(platform.machine())
        if architecture is None:
            raise OSError(errno.ENOSYS, f"the system call numbers of {platform.machine()} are not known")
        self._operations = dict(zip(architecture.call_numbers, _OPERATIONS, strict=True))
        self.fd = _install_filter(architecture)
        # Linux 6.6 and later can switch between the caller and the listener without leaving the CPU.
        with contextlib.suppress(OSError):
            fcntl.ioctl(self.fd, _IOCTL_SET_FLAGS, _LISTENER_SYNC_WAKE_UP)

    def receive_call(self) -> DiskCall | None:
        """Return None if the caller was interrupted or killed in the meantime."""
        buffer = bytearray(_NOTIFICATION.size)
        try:
            fcntl.ioctl(self.fd, _IOCTL_RECEIVE, buffer)
        except (FileNotFoundError, InterruptedError):
            return None
        call_id, thread_id, _, number, _, _, *arguments = _NOTIFICATION.unpack(buffer)
        return DiskCall(call_id, thread_id, self._operations[number], arguments)

    def is_call_waiting(self, call: DiskCall) -> bool:
        return self._send_request(_IOCTL_ID_VALID, struct.pack("Q", call.call_id))

    def allow_call(self, call: DiskCall) -> None:
        self._send_request(_IOCTL_SEND, _RESPONSE.pack(call.call_id, 0, 0, _RESPONSE_CONTINUE))

    def complete_call(self, call: DiskCall, error_number: int) -> None:
        """Make the call return without running it. An `error_number` of 0 means success."""
        self._send_request(_IOCTL_SEND, _RESPONSE.pack(call.call_id, 0, -error_number, 0))

    def _send_request(self, request: int, argument: bytes) -> bool:
        while True:
            try:
                fcntl.ioctl(self.fd, request, argument)
            except InterruptedError:
                continue
            except FileNotFoundError:
                return False
            return True


def _install_filter(architecture: _Architecture) -> int:
    call_count = len(architecture.call_numbers)
    instructions = [
        (_BPF_LOAD, 0, 0, _ARCHITECTURE_OFFSET),
        (_BPF_JUMP_IF_EQUAL, 0, call_count + 1, architecture.audit_code),
        (_BPF_LOAD, 0, 0, _NUMBER_OFFSET),
        *(
            (_BPF_JUMP_IF_EQUAL, call_count - index, 0, number)
            for index, number in enumerate(architecture.call_numbers)
        ),
        (_BPF_RETURN, 0, 0, _RET_ALLOW),
        (_BPF_RETURN, 0, 0, _RET_USER_NOTIF),
    ]
    code = ctypes.create_string_buffer(b"".join(_INSTRUCTION.pack(*instruction) for instruction in instructions))
    program = ctypes.create_string_buffer(struct.pack("HP", len(instructions), ctypes.addressof(code)))
    call_libc("prctl", PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)

    def install_with_flags(flags: int) -> int:
        return call_libc("syscall", architecture.seccomp_number, _SET_MODE_FILTER, flags, ctypes.addressof(program))

    try:
        return install_with_flags(_FLAG_NEW_LISTENER | _FLAG_SPEC_ALLOW | _FLAG_WAIT_KILLABLE_RECV)
    except OSError:
        return install_with_flags(_FLAG_NEW_LISTENER | _FLAG_SPEC_ALLOW)
