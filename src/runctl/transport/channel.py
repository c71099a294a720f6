"""Moves the bytes of one TCP socket: small amounts on the event loop, and bulk data by blocking calls in threads.

At most one call per direction is in progress. A thread starts only on a socket that is ready and returns within twice
BLOCKING_TIMEOUT_S, so a stalled peer occupies none.
"""

import asyncio
import contextlib
import socket
import struct
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Executor, Future
from itertools import islice
from typing import Any, Generic, Protocol, TypeVar

from runctl.transport.buffers import MAX_BUFFERS_PER_CALL, discard_prefix
from runctl.transport.errors import FrameError

BLOCKING_TIMEOUT_S = 0.05
LOW_WATER_BYTES = 2**19
NONBLOCKING_SEND_FLAGS = socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


class Receiver(Protocol[ItemT]):
    @property
    def is_receiving_bulk(self) -> bool: ...

    def get_buffer(self) -> memoryview: ...

    def decode_received(self, byte_count: int) -> Iterable[ItemT]:
        """Return what `byte_count` new bytes in the buffer complete. This runs in a thread if `is_receiving_bulk`."""

    def handle_received(self, items: Iterable[ItemT]) -> None: ...

    def handle_error(self, error: OSError | FrameError) -> None: ...


class SocketChannel(Generic[ItemT]):
    def __init__(self, connected_socket: socket.socket, receiver: Receiver[ItemT], executor: Executor) -> None:
        self.socket = connected_socket
        self.queued_bytes = 0
        self._descriptor = connected_socket.fileno()
        self._receiver = receiver
        self._executor = executor
        self._loop = asyncio.get_running_loop()
        self._queue: deque[memoryview] = deque()
        self._has_queued_bulk = self._is_closed = False
        self._thread_count = 0
        connected_socket.setblocking(True)
        connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            connected_socket.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", 0, int(BLOCKING_TIMEOUT_S * 1e6)))
        self._loop.add_reader(self._descriptor, self._handle_readable)

    def send_buffers(self, buffers: list[bytes | memoryview], is_bulk: bool = False) -> None:
        was_idle = not self._queue
        self._queue.extend(map(memoryview, buffers))
        self.queued_bytes += sum(map(len, buffers))
        self._has_queued_bulk |= is_bulk
        if was_idle:
            self._send_queue()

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

    def _handle_readable(self) -> None:
        receiver = self._receiver
        try:
            if not receiver.is_receiving_bulk:
                receiver.handle_received(self._receive_items(receiver.get_buffer(), socket.MSG_DONTWAIT))
        except BlockingIOError:
            pass
        except (OSError, FrameError) as error:
            receiver.handle_error(error)
        if receiver.is_receiving_bulk and not self._is_closed:
            self._loop.remove_reader(self._descriptor)
            self._run_in_thread(self._receive_bulk, self._finish_receive, list[ItemT]())

    def _receive_bulk(self) -> list[ItemT]:
        # The thread wakes once per LOW_WATER_BYTES instead of once per packet, while at least that much is to come.
        if head := self._receiver.get_buffer()[:-LOW_WATER_BYTES]:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, LOW_WATER_BYTES)
            try:
                list(self._receive_items(head, socket.MSG_WAITALL))
            finally:
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
        return list(self._receive_items(self._receiver.get_buffer(), socket.MSG_WAITALL))

    def _receive_items(self, buffer: memoryview, flags: int) -> Iterable[ItemT]:
        if byte_count := self.socket.recv_into(buffer, 0, flags):
            return self._receiver.decode_received(byte_count)
        raise ConnectionError("closed by the peer")

    def _finish_receive(self, items: list[ItemT]) -> None:
        self._loop.add_reader(self._descriptor, self._handle_readable)
        self._receiver.handle_received(items)

    def _send_queue(self) -> None:
        buffers = list(islice(self._queue, MAX_BUFFERS_PER_CALL))
        if self._has_queued_bulk:
            self._run_in_thread(lambda: self.socket.sendmsg(buffers, (), socket.MSG_NOSIGNAL), self._finish_send, 0)
            return
        try:
            self._finish_send(self.socket.sendmsg(buffers, (), NONBLOCKING_SEND_FLAGS))
        except BlockingIOError:
            self._finish_send(0)
        except OSError as error:
            self._loop.call_soon(self._receiver.handle_error, error)

    def _finish_send(self, byte_count: int) -> None:
        self.queued_bytes -= byte_count
        if not self.queued_bytes:
            self._queue.clear()
            self._has_queued_bulk = False
            return
        discard_prefix(self._queue, byte_count)
        self._loop.add_writer(self._descriptor, self._handle_writable)

    def _handle_writable(self) -> None:
        self._loop.remove_writer(self._descriptor)
        self._send_queue()

    def _run_in_thread(
        self, call: Callable[[], ResultT], on_result: Callable[[ResultT], None], timeout_result: ResultT
    ) -> None:
        def finish_call(future: Future[ResultT]) -> None:
            self._thread_count -= 1
            if self._is_closed:
                self.close()
                return
            try:
                on_result(future.result())
            except BlockingIOError:
                on_result(timeout_result)
            except (OSError, FrameError) as error:
                self._receiver.handle_error(error)

        self._thread_count += 1
        self._executor.submit(call).add_done_callback(lambda future: self._call_on_loop(finish_call, future))

    def _call_on_loop(self, callback: Callable[[Any], None], argument: object) -> None:
        # The loop may have been closed.
        with contextlib.suppress(RuntimeError):
            self._loop.call_soon_threadsafe(callback, argument)
