"""Moves the bytes of one TCP socket: small amounts on the event loop, and bulk data by blocking calls in threads.

At most one call per direction is in progress. A thread starts only on a socket that is ready, and returns once the
socket has stalled for twice BLOCKING_TIMEOUT_S, so a stalled peer occupies none.
"""

import asyncio
import contextlib
import fcntl
import os
import select
import socket
import struct
import termios
from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import islice
from typing import TypeVar

from runctl.transport.buffers import BULK_BYTES, MAX_BUFFERS_PER_CALL, FileSpan, discard_prefix, group_file_spans
from runctl.transport.errors import FrameError
from runctl.transport.threads import ThreadPool

BLOCKING_TIMEOUT_S = 0.05
LOW_WATER_BYTES = 2 * 2**20
# The prefix of Linux's `struct tcp_info` that ends with `tcpi_last_data_recv`, in milliseconds.
TCP_RECEIVE_AGE = struct.Struct("52xI")
ZERO_INT = struct.pack("i", 0)
NONBLOCKING_SEND_FLAGS = socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL

ResultT = TypeVar("ResultT")


class SocketChannel:
    def __init__(
        self,
        connected_socket: socket.socket,
        threads: ThreadPool,
        on_readable: Callable[[], None],
        on_error: Callable[[OSError | FrameError], None],
    ) -> None:
        self.socket = connected_socket
        self.queued_bytes = 0
        self.is_receiving_in_thread = False
        # When the buffers that are being sent reached the head of the queue, and how much of them remains.
        self.send_start_time, self._started_bytes = 0.0, 0
        self._descriptor = connected_socket.fileno()
        self._threads = threads
        self._on_readable = on_readable
        self._on_error = on_error
        self._loop = asyncio.get_running_loop()
        self._queue: deque[memoryview] = deque()
        self._is_closed = False
        self._thread_count = 0
        connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            connected_socket.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", 0, int(BLOCKING_TIMEOUT_S * 1e6)))
        self._watch_readable()

    def send_buffers(self, buffers: list[bytes | memoryview]) -> None:
        was_idle, size = not self._queue, sum(map(len, buffers))
        sent_size = self._send_available(buffers[:MAX_BUFFERS_PER_CALL]) if was_idle and size < BULK_BYTES else 0
        if sent_size < size:
            self._queue.extend(map(memoryview, buffers))
            self.queued_bytes += size - sent_size
            if was_idle:
                discard_prefix(self._queue, sent_size)
                self._send_queue()

    def receive_bytes(self, buffer: memoryview, flags: int = socket.MSG_DONTWAIT) -> int:
        """Return the number of bytes received into `buffer`, which may be 0."""
        try:
            if byte_count := self.socket.recv_into(buffer, 0, flags):
                return byte_count
        except BlockingIOError:
            return 0
        raise ConnectionError("closed by the peer")

    def set_low_water_mark(self, byte_count: int) -> None:
        """The socket counts as readable only with `byte_count` unread bytes, or once the peer has closed it."""
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)

    def has_unread_bytes(self) -> bool:
        return fcntl.ioctl(self._descriptor, termios.FIONREAD, ZERO_INT) != ZERO_INT

    def measure_receive_age(self) -> float:
        """Return the time since the kernel last received data, to within one tick of its clock."""
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_RECEIVE_AGE.size)
        return float(TCP_RECEIVE_AGE.unpack(info)[0]) / 1000

    def check_error(self) -> None:
        """`on_readable` must call this. uvloop reports a reset only once, and `recv` returns earlier data first."""
        if code := self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(code, os.strerror(code))

    def receive_bulk(
        self, buffer: memoryview, decode: Callable[[int], ResultT], on_result: Callable[[ResultT], None]
    ) -> None:
        """In a thread, fill a prefix of `buffer` and call `decode` with its size. Then call `on_result` on the loop."""

        def finish_receive(result: ResultT) -> None:
            self.is_receiving_in_thread = False
            self._watch_readable()
            on_result(result)

        self.is_receiving_in_thread = True
        self._loop.remove_reader(self._descriptor)
        self._run_in_thread(lambda: decode(self._fill_buffer(buffer)), finish_receive)

    def close(self) -> None:
        """Discard the queue. The descriptor stays open while a thread uses it, so that it is not reused."""
        if not self._is_closed:
            self._is_closed = True
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            self._queue.clear()
        if self._thread_count:
            with contextlib.suppress(OSError):
                self.socket.shutdown(socket.SHUT_RDWR)
        else:
            self.socket.close()

    def _watch_readable(self) -> None:
        self._loop.add_reader(self._descriptor, self._on_readable)
        # uvloop makes a socket non-blocking whenever it starts to watch it.
        self.socket.setblocking(True)

    def _wait_ready(self, event: int) -> bool:
        poller = select.poll()
        poller.register(self._descriptor, event)
        return bool(poller.poll(BLOCKING_TIMEOUT_S * 1000))

    def _fill_buffer(self, buffer: memoryview) -> int:
        """The thread wakes once per LOW_WATER_BYTES instead of once per packet, and returns to show its progress."""
        self.set_low_water_mark(min(len(buffer), LOW_WATER_BYTES))
        head = buffer[:-LOW_WATER_BYTES]
        byte_count = self.receive_bytes(head, socket.MSG_WAITALL) if head else 0
        self._wait_ready(select.POLLIN)
        byte_count += self.receive_bytes(buffer[byte_count:])
        self.set_low_water_mark(1)
        return byte_count

    def _send_available(self, buffers: list[bytes | memoryview] | list[memoryview]) -> int:
        try:
            return self.socket.sendmsg(buffers, (), NONBLOCKING_SEND_FLAGS)
        except BlockingIOError:
            return 0
        except OSError as error:
            self._loop.call_soon(self._on_error, error)
            return 0

    def _send_queue(self) -> None:
        buffers = list(islice(self._queue, MAX_BUFFERS_PER_CALL))
        if self._started_bytes <= 0:
            self.send_start_time, self._started_bytes = self._loop.time(), self.queued_bytes
        if self.queued_bytes >= BULK_BYTES:
            self._run_in_thread(partial(self._send_bulk, buffers), self._finish_send)
        else:
            self._finish_send(self._send_available(buffers))

    def _send_bulk(self, buffers: list[memoryview]) -> int:
        sent_size = expected_size = 0
        for group in group_file_spans(buffers):
            expected_size += group.size if isinstance(group, FileSpan) else sum(map(len, group))
            while sent_size < expected_size:
                with contextlib.suppress(BlockingIOError):
                    sent_size += self._send_suffix(group, expected_size - sent_size)
                if sent_size < expected_size and not self._wait_ready(select.POLLOUT):
                    return sent_size
        return sent_size

    def _send_suffix(self, group: FileSpan | deque[memoryview], size: int) -> int:
        if isinstance(group, FileSpan):
            return os.sendfile(self._descriptor, group.descriptor, group.offset + group.size - size, size)
        sent_size = self.socket.sendmsg(group, (), socket.MSG_NOSIGNAL)
        discard_prefix(group, sent_size)
        return sent_size

    def _finish_send(self, byte_count: int) -> None:
        self.queued_bytes -= byte_count
        self._started_bytes -= byte_count
        if not self.queued_bytes:
            self._queue.clear()
            return
        discard_prefix(self._queue, byte_count)
        self._loop.add_writer(self._descriptor, self._handle_writable)

    def _handle_writable(self) -> None:
        self._loop.remove_writer(self._descriptor)
        self._send_queue()

    def _run_in_thread(self, call: Callable[[], ResultT], on_result: Callable[[ResultT], None]) -> None:
        def finish_call(future: asyncio.Future[ResultT]) -> None:
            self._thread_count -= 1
            try:
                result = future.result()
                if not self._is_closed:
                    on_result(result)
            except (OSError, FrameError) as error:
                self._on_error(error)
            if self._is_closed:
                self.close()

        self._thread_count += 1
        self._threads.submit_call(call).add_done_callback(finish_call)
