"""Counts the CPU time of a process tree with a perf event, which includes the children that nobody waits for."""

import ctypes
import errno
import os
import platform
import struct

_SYS_PERF_EVENT_OPEN = {"x86_64": 298, "aarch64": 241}
_PERF_TYPE_SOFTWARE = 1
_PERF_COUNT_SW_TASK_CLOCK = 1
_PERF_FLAG_FD_CLOEXEC = 8
_DISABLED, _INHERIT, _ENABLE_ON_EXEC = 1 << 0, 1 << 1, 1 << 12
# An unprivileged user needs these flags. The task clock ignores them, and so still has the system time.
_EXCLUDE_KERNEL, _EXCLUDE_HV = 1 << 5, 1 << 6
_ATTRIBUTE_FLAGS = _DISABLED | _INHERIT | _ENABLE_ON_EXEC | _EXCLUDE_KERNEL | _EXCLUDE_HV
# The first version of `perf_event_attr`: type, size, config, three unused fields, flags and padding.
_ATTRIBUTES = struct.Struct("IIQ24xQ16x")
_COUNT = struct.Struct("Q")


class CpuCounter:
    """Counts the next child of the calling thread from its `exec` on, with all its descendants."""

    def __init__(self) -> None:
        """Raise OSError if the kernel refuses, as with `kernel.perf_event_paranoid` above 2."""
        if (number := _SYS_PERF_EVENT_OPEN.get(platform.machine())) is None:
            raise OSError(errno.ENOSYS, f"perf_event_open has no known number on machine={platform.machine()}")
        attributes = _ATTRIBUTES.pack(
            _PERF_TYPE_SOFTWARE, _ATTRIBUTES.size, _PERF_COUNT_SW_TASK_CLOCK, _ATTRIBUTE_FLAGS
        )
        syscall = ctypes.CDLL(None, use_errno=True).syscall
        self._descriptor: int = syscall(number, attributes, 0, -1, -1, ctypes.c_ulong(_PERF_FLAG_FD_CLOEXEC))
        if self._descriptor < 0:
            raise OSError(error_number := ctypes.get_errno(), os.strerror(error_number))

    def close(self) -> None:
        os.close(self._descriptor)

    def read_cpu_time(self) -> float:
        return float(_COUNT.unpack(os.read(self._descriptor, _COUNT.size))[0] / 1e9)
