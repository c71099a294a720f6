"""Receives batches of UDP datagrams with one `recvmmsg` call each."""

import ctypes
import errno
import logging
import os
import socket
import struct
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from runctl.model.formatting import format_bytes
from runctl.model.identifiers import Address
from runctl.ring.directory import RingError
from runctl.transport.network import get_address_family

logger = logging.getLogger(__name__)

# The buffer is requested for the longer of these stalls of the receiver, and a warning names one below the shorter.
BUFFERED_S, MIN_BUFFERED_S = 0.25, 0.02
MIN_BUFFER_BYTES, MAX_BUFFER_BYTES = 2**22, 2**30 - 1
SO_RCVBUFFORCE, SO_MEMINFO = 33, 55
# The kernel's `sk_meminfo` array up to SK_MEMINFO_DROPS.
_MEMINFO = struct.Struct("9I")
# `struct iovec` and `struct mmsghdr` on 64-bit Linux.
_VECTOR = np.dtype([("address", "u8"), ("size", "u8")])
_MESSAGE = np.dtype(
    [("name", "V16"), ("vectors", "u8"), ("vector_count", "u8"), ("control", "V24"), ("size", "u4"), ("padding", "V4")]
)

_receive_messages = ctypes.CDLL(None, use_errno=True).recvmmsg
_receive_messages.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_uint, ctypes.c_int, ctypes.c_void_p]


class DatagramSocket:
    def __init__(self, address: Address, bytes_per_s: float, buffers: NDArray[np.uint8]) -> None:
        """Each row of `buffers` receives one datagram of a batch, and must fit the largest."""
        self.socket = socket.socket(get_address_family(address), socket.SOCK_DGRAM)
        requested_bytes = int(min(MAX_BUFFER_BYTES, max(MIN_BUFFER_BYTES, bytes_per_s * BUFFERED_S)))
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, requested_bytes)
        # With CAP_NET_ADMIN, net.core.rmem_max does not apply.
        with suppress(PermissionError):
            self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, requested_bytes)
        # The kernel doubles the value, for its own overhead.
        buffer_bytes = self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // 2
        self.buffered_s = buffer_bytes / bytes_per_s
        if self.buffered_s < MIN_BUFFERED_S:
            logger.warning(
                "the buffer of port %d holds only %s, or %.1f ms of data; run `sysctl net.core.rmem_max=%d`",
                *(address.port, format_bytes(buffer_bytes), 1e3 * self.buffered_s, requested_bytes),
            )
        try:
            self.socket.bind(address)
        except OSError as error:
            self.socket.close()
            raise RingError(f"cannot receive UDP on {address}: {error.strerror}") from error
        self._buffers = buffers
        self._vectors, self._messages = np.zeros(len(buffers), _VECTOR), np.zeros(len(buffers), _MESSAGE)
        indexes = np.arange(len(buffers))
        self._vectors["address"] = buffers.ctypes.data + indexes * buffers.strides[0]
        self._vectors["size"] = buffers.shape[1]
        self._messages["vectors"] = self._vectors.ctypes.data + indexes * _VECTOR.itemsize
        self._messages["vector_count"] = 1
        self._sizes: NDArray[np.uint32] = self._messages["size"]
        self._arguments = self.socket.fileno(), self._messages.ctypes.data, len(buffers), int(socket.MSG_DONTWAIT), None
        self._drop_count = 0

    def close(self) -> None:
        self.socket.close()

    def receive_datagrams(self) -> NDArray[np.uint32]:
        """Return the size of each datagram that is now in `buffers`. It never waits."""
        if (count := _receive_messages(*self._arguments)) < 0:
            if (code := ctypes.get_errno()) not in (errno.EAGAIN, errno.EINTR):
                raise OSError(code, os.strerror(code))
            count = 0
        return self._sizes[:count]

    def count_new_drops(self) -> int:
        """Return how many datagrams the kernel has discarded since the previous call."""
        total: int = _MEMINFO.unpack(self.socket.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, _MEMINFO.size))[-1]
        new_count, self._drop_count = (total - self._drop_count) % 2**32, total
        return new_count
