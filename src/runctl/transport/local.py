"""Unix sockets between the daemons of one server, through which a request's memory files are passed instead of copied.

The socket has an abstract name that is derived from the listener's TCP address. So it exists only in that network
namespace, and only while its process does. It carries the same authenticated frames as TCP. Anyone can bind an abstract
name, and a process that relayed the frames would get the files, so both ends must also belong to the same user.
"""

import array
import hashlib
import os
import socket
import struct
from collections import deque
from collections.abc import Iterable
from itertools import islice

from runctl.model.identifiers import Address
from runctl.transport.buffers import MemoryFile
from runctl.transport.channel import Buffers, SocketChannel
from runctl.transport.errors import FrameError

# pid, uid, gid
PEER_CREDENTIALS = struct.Struct("iII")
# SCM_MAX_FD
MAX_DESCRIPTORS_PER_CALL = 253
ANCILLARY_BYTES = socket.CMSG_SPACE(MAX_DESCRIPTORS_PER_CALL * array.array("i").itemsize)
# Operations on enumerated flags are slow.
RECEIVE_FLAGS = int(socket.MSG_DONTWAIT | socket.MSG_CMSG_CLOEXEC)
TRUNCATED_FLAG = int(socket.MSG_CTRUNC)


def build_local_name(address: Address) -> str:
    """A host name can be longer than a socket's name."""
    return f"\0runctl-{address.port}-{hashlib.sha256(address.host.encode()).hexdigest()[:32]}"


def is_same_user(connected_socket: socket.socket) -> bool:
    credentials = connected_socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, PEER_CREDENTIALS.size)
    return bool(PEER_CREDENTIALS.unpack(credentials)[1] == os.geteuid())


def connect_locally(address: Address) -> socket.socket | None:
    """Return None unless a process of this user listens locally for `address` and has room in its backlog."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as candidate:
        if candidate.connect_ex(build_local_name(address)) == 0 and is_same_user(candidate):
            return socket.socket(fileno=candidate.detach())
    return None


class LocalChannel(SocketChannel):
    """Descriptors form a queue beside the bytes, and each arrives no later than the bytes that were queued after it."""

    def _configure_socket(self) -> None:
        self._unsent_files: deque[MemoryFile] = deque()
        self._received_descriptors: deque[int] = deque()

    def send_files(self, files: Iterable[MemoryFile]) -> None:
        """They leave with the next bytes."""
        self._unsent_files.extend(files)

    def take_descriptors(self, count: int) -> list[int]:
        """The caller closes them."""
        if count > len(self._received_descriptors):
            raise FrameError(f"a frame names file_count={count}, but only {len(self._received_descriptors)} arrived")
        return [self._received_descriptors.popleft() for _ in range(count)]

    def measure_receive_age(self) -> float:
        return 0.0

    def _send_message(self, buffers: Buffers, flags: int) -> int:
        # The event loop may add files while a thread is here.
        count = min(len(self._unsent_files), MAX_DESCRIPTORS_PER_CALL)
        if not count:
            return super()._send_message(buffers, flags)
        descriptors = array.array("i", [self._unsent_files[index].descriptor for index in range(count)])
        if count == MAX_DESCRIPTORS_PER_CALL:
            buffers = [buffer[:1] for buffer in islice(filter(None, buffers), 1)]
        sent_size = self.socket.sendmsg(buffers, [(socket.SOL_SOCKET, socket.SCM_RIGHTS, descriptors)], flags)
        for _ in range(count):
            self._unsent_files.popleft()
        return sent_size

    def _receive_available(self, buffer: memoryview) -> int:
        byte_count, ancillary, result_flags, _ = self.socket.recvmsg_into([buffer], ANCILLARY_BYTES, RECEIVE_FLAGS)
        for _, _, data in ancillary:
            self._received_descriptors.extend(array.array("i", data))
        if result_flags & TRUNCATED_FLAG:
            raise ConnectionError("a shared file was dropped, because this process has no free descriptor")
        return byte_count

    def _close_socket(self) -> None:
        super()._close_socket()
        self._unsent_files.clear()
        while self._received_descriptors:
            os.close(self._received_descriptors.popleft())
