"""Moves the bytes of one stream socket: small amounts on the event loop, and bulk data by blocking calls in threads.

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
from collections.abc import Callable, Iterable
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
CONTINUED_SEND_FLAGS = socket.MSG_MORE | socket.MSG_NOSIGNAL

ResultT = TypeVar("ResultT")
Buffers = Iterable[bytes | memoryview]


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
        self._low_water_bytes = 1
        self._configure_socket()
        send_timeout = struct.pack("ll", 0, int(BLOCKING_TIMEOUT_S * 1e6))
        connected_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, send_timeout)
        self._watch_readable()

    def _configure_socket(self) -> None:
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def send_buffers(self, buffers: list[bytes | memoryview]) -> None:
        was_idle, size = not self._queue, sum(map(len, buffers))
        sent_size = self._send_available(buffers[:MAX_BUFFERS_PER_CALL]) if was_idle and size < BULK_BYTES else 0
        if sent_size < size:
            self._queue.extend(map(memoryview, buffers))
            self.queued_bytes += size - sent_size
            if was_idle:
                discard_prefix(self._queue, sent_size)
                self._send_queue()

    def receive_bytes(self, buffer: memoryview) -> int:
        """Return the number of bytes received into `buffer`, which may be 0."""
        try:
            if byte_count := self._receive_available(buffer):
                return byte_count
        except BlockingIOError:
            return 0
        raise ConnectionError("closed by the peer")

    def wait_readable(self, expected_size: int) -> None:
        """Block until a large part of the `expected_size` next bytes has arrived, or for BLOCKING_TIMEOUT_S.

        So a thread wakes once per LOW_WATER_BYTES, and not once per packet. It must reset the mark before it returns.
        """
        self.set_low_water_mark(min(expected_size, LOW_WATER_BYTES))
        self._wait_ready(select.POLLIN)

    def set_low_water_mark(self, byte_count: int) -> None:
        """The socket counts as readable only with `byte_count` unread bytes, or once the peer has closed it."""
        if byte_count != self._low_water_bytes:
            self._low_water_bytes = byte_count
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

    def receive_in_thread(self, receive: Callable[[], ResultT], on_result: Callable[[ResultT], None]) -> None:
        """Call `receive` in a thread, and then `on_result` on the loop. `on_readable` is not called in between."""

        def finish_receive(result: ResultT) -> None:
            self.is_receiving_in_thread = False
            self._watch_readable()
            on_result(result)

        self.is_receiving_in_thread = True
        self._loop.remove_reader(self._descriptor)
        self._run_in_thread(receive, finish_receive)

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
            self._close_socket()

    def _close_socket(self) -> None:
        self.socket.close()

    def _receive_available(self, buffer: memoryview) -> int:
        return self.socket.recv_into(buffer, 0, socket.MSG_DONTWAIT)

    def _send_message(self, buffers: Buffers, flags: int) -> int:
        return self.socket.sendmsg(buffers, (), flags)

    def _watch_readable(self) -> None:
        self._loop.add_reader(self._descriptor, self._on_readable)
        # uvloop makes a socket non-blocking whenever it starts to watch it.
        self.socket.setblocking(True)

    def _wait_ready(self, event: int) -> bool:
        poller = select.poll()
        poller.register(self._descriptor, event)
        return bool(poller.poll(BLOCKING_TIMEOUT_S * 1000))

    def _send_available(self, buffers: Buffers) -> int:
        try:
            return self._send_message(buffers, NONBLOCKING_SEND_FLAGS)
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
        groups = group_file_spans(buffers)
        for group in groups:
            expected_size += group.size if isinstance(group, FileSpan) else sum(map(len, group))
            while sent_size < expected_size:
                with contextlib.suppress(BlockingIOError):
                    sent_size += self._send_suffix(group, expected_size - sent_size, is_last=group is groups[-1])
                if sent_size < expected_size and not self._wait_ready(select.POLLOUT):
                    return sent_size
        return sent_size

    def _send_suffix(self, group: FileSpan | deque[memoryview], size: int, is_last: bool) -> int:
        if isinstance(group, FileSpan):
            return os.sendfile(self._descriptor, group.file.descriptor, group.offset + group.size - size, size)
        sent_size = self._send_message(group, socket.MSG_NOSIGNAL if is_last else CONTINUED_SEND_FLAGS)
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
                # Raising the error here would make a reference cycle, which would keep the call's buffers.
                if isinstance(failure := future.exception(), OSError | FrameError):
                    self._on_error(failure)
                elif not self._is_closed:
                    on_result(future.result())
            except (OSError, FrameError) as error:
                self._on_error(error)
            if self._is_closed:
                self.close()

        self._thread_count += 1
        self._threads.submit_call(call).add_done_callback(finish_call)
