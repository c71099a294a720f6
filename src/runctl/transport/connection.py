"""Requests, replies and notifications in both directions over any ordered channel."""

import asyncio
import logging
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, TypeVar

from msgspec import Struct

from runctl.protocol.base import Done, Message, Refusal, ReplyT, Request
from runctl.transport.errors import FrameError, RefusedError, UnreachableError
from runctl.transport.frames import FrameKind

logger = logging.getLogger(__name__)


class DeferredReply(Struct, frozen=True):
    """A handler's result that is built and sent in one call. An awaitable's is sent one loop iteration later."""

    # Must call its argument exactly once, which it may do before it returns.
    schedule_reply: Callable[[Callable[[], None]], None]
    build_reply: Callable[[], Message]


MessageT = TypeVar("MessageT", bound=Message)
HandlerResult = Message | DeferredReply | Awaitable[Message | None] | None

# Refusal codes. After INTERNAL_ERROR the request may have had an effect.
UNSUPPORTED = "unsupported"
INTERNAL_ERROR = "internal_error"
KEEPALIVE_INTERVAL_S = 1.0
MAX_SILENT_INTERVALS = 3
# A connection pings after this many silent intervals, and an unused one of an idle-tolerant Router after the second.
PING_INTERVAL_COUNT = 2
IDLE_PING_INTERVAL_COUNT = 8


class Router:
    """Maps message types to handlers, which are called synchronously in arrival order."""

    def __init__(
        self, *, tolerates_idle_peers: bool = False, idle_interval_count: int = IDLE_PING_INTERVAL_COUNT
    ) -> None:
        """With `tolerates_idle_peers`, an unused connection pings only after `idle_interval_count` intervals."""
        self.tolerates_idle_peers = tolerates_idle_peers
        self.idle_interval_weight = PING_INTERVAL_COUNT / idle_interval_count
        self._handlers: dict[type[Message], Callable[[Connection, Any], HandlerResult]] = {}

    def add(self, message_type: type[MessageT], handler: Callable[["Connection", MessageT], HandlerResult]) -> None:
        self._handlers[message_type] = handler

    def dispatch_message(self, connection: "Connection", message: Message) -> HandlerResult:
        return self._handlers.get(type(message), self.handle_unrouted)(connection, message)

    def handle_unrouted(self, connection: "Connection", message: Message, /) -> HandlerResult:
        raise RefusedError(f"this process does not handle {type(message).__name__}", UNSUPPORTED)


class PendingCall(Struct):
    future: asyncio.Future[Any]
    request_type: type
    timeout_s: float
    deadline: float
    # Nearly every call is answered long before its deadline, so only the last silence check before that starts a timer.
    timer: asyncio.TimerHandle | None = None


class Connection(ABC):
    """It closes itself when the peer is silent, because TCP can take longer than the ring to notice a cut."""

    # The peer's IP address, where the transport has one.
    peer_host = ""

    def __init__(self, router: Router) -> None:
        self._router = router
        self._loop = asyncio.get_running_loop()
        self._calls: dict[int, PendingCall] = {}
        self._last_call_id = 0
        self._running_handlers: set[asyncio.Future[Message | None]] = set()
        self._closed = asyncio.Event()
        self._silent_intervals = 0.0
        # Nothing was sent since the peer was last heard.
        self._is_idle = False
        self._next_check_time = self._loop.time() + KEEPALIVE_INTERVAL_S
        self._loop.call_at(self._next_check_time, self._check_silence)
        self.keepalive_interval_s = KEEPALIVE_INTERVAL_S
        self.is_polled = False
        self.is_closed = False
        self.close_reason = ""
        # When a part of a large frame last arrived.
        self.partial_frame_time = 0.0

    @abstractmethod
    def _transmit(self, kind: FrameKind, call_id: int, message: Message | None) -> None: ...

    @abstractmethod
    def _close_channel(self) -> None: ...

    @property
    def unsent_bytes(self) -> int:
        """The size of the frames that the kernel does not have yet."""
        return 0

    @property
    def send_delay_s(self) -> float:
        """For how long the kernel has been taking the oldest frames that it does not have yet."""
        return 0.0

    def set_polling(self, is_polled: bool) -> None:
        """While `is_polled`, a few small frames do not wake this process, but wait for `poll_frames`.

        The end of the connection still wakes it at once.
        """
        self.is_polled = is_polled

    def poll_frames(self) -> None:  # noqa: B027
        """Handle the frames that have arrived."""

    def measure_receive_age(self) -> float:
        """Return how long ago the latest frame reached this host."""
        return 0.0

    async def wait_closed(self) -> None:
        await self._closed.wait()

    def send(self, message: Message) -> None:
        """Send a notification. It is dropped if the connection is closed."""
        self._is_idle = False
        if not self.is_closed:
            self._transmit(FrameKind.NOTIFICATION, 0, message)

    def call(self, request: Request[ReplyT], timeout_s: float) -> asyncio.Future[ReplyT]:
        """Send `request` at once. The future fails with UnreachableError or RefusedError."""
        future: asyncio.Future[ReplyT] = self._loop.create_future()
        self._last_call_id += 1
        call_id, self._is_idle = self._last_call_id, False
        if not self.is_closed:
            self._transmit(FrameKind.REQUEST, call_id, request)
        if self.is_closed:
            future.set_exception(UnreachableError(self.close_reason))
        else:
            call = self._calls[call_id] = PendingCall(future, type(request), timeout_s, self._loop.time() + timeout_s)
            self._start_timer_if_due(call_id, call)
        return future

    def close(self, reason: str = "the connection was closed") -> None:
        if self.is_closed:
            return
        self.is_closed, self.close_reason = True, reason
        self._closed.set()
        self._close_channel()
        for call_id in list(self._calls):
            self._finish_call(call_id, UnreachableError(reason))

    def _receive(self, kind: int, call_id: int, message: Message | None) -> None:
        """Handle one frame. `message` is None for keepalives and for types that this process does not know."""
        self._silent_intervals, self._is_idle = 0, self._router.tolerates_idle_peers
        if kind == FrameKind.REPLY:
            if isinstance(message, Refusal):
                self._finish_call(call_id, RefusedError(message.reason, message.code))
            else:
                self._finish_call(call_id, message or UnreachableError("the reply has an unknown message type"))
        elif kind == FrameKind.PING:
            self._transmit(FrameKind.PONG, 0, None)
        elif message is not None:
            self._run_handler(call_id, message)
        else:
            self._send_reply(call_id, Refusal(UNSUPPORTED, "this process does not know the request's message type"))

    def _record_partial_frame(self) -> None:
        self._silent_intervals, self.partial_frame_time = 0, self._loop.time()

    def _run_handler(self, call_id: int, message: Message) -> None:
        try:
            result = self._router.dispatch_message(self, message)
        except Exception as error:
            result = convert_to_refusal(error)
        if result is None or isinstance(result, Message):
            self._send_reply(call_id, result)
        elif isinstance(result, DeferredReply):
            result.schedule_reply(partial(self._send_deferred_reply, call_id, result))
        else:
            handler = asyncio.ensure_future(result)
            self._running_handlers.add(handler)
            handler.add_done_callback(partial(self._finish_handler, call_id))

    def _send_deferred_reply(self, call_id: int, deferred: DeferredReply) -> None:
        try:
            reply = deferred.build_reply()
        except Exception as error:
            reply = convert_to_refusal(error)
        self._send_reply(call_id, reply)

    def _finish_handler(self, call_id: int, handler: asyncio.Future[Message | None]) -> None:
        self._running_handlers.discard(handler)
        if handler.cancelled():
            self._send_reply(call_id, Refusal(INTERNAL_ERROR, "the handler was cancelled"))
        else:
            error = handler.exception()
            self._send_reply(call_id, convert_to_refusal(error) if error else handler.result())

    def _send_reply(self, call_id: int, reply: Message | None) -> None:
        if call_id and not self.is_closed:
            try:
                self._transmit(FrameKind.REPLY, call_id, reply or Done())
            except FrameError as error:
                self._transmit(FrameKind.REPLY, call_id, convert_to_refusal(error))

    def _start_timer_if_due(self, call_id: int, call: PendingCall) -> None:
        if call.deadline <= self._next_check_time and call.timer is None:
            call.timer = self._loop.call_at(call.deadline, self._expire_call, call_id, call)

    def _expire_call(self, call_id: int, call: PendingCall) -> None:
        reason = f"no reply to {call.request_type.__name__} within {call.timeout_s:.3g} s"
        self._finish_call(call_id, UnreachableError(reason))

    def _finish_call(self, call_id: int, result: Message | Exception) -> None:
        call = self._calls.pop(call_id, None)
        if call is None:
            return
        if call.timer:
            call.timer.cancel()
        future = call.future
        if future.done():
            return
        if isinstance(result, Exception):
            future.set_exception(result)
        else:
            future.set_result(result)

    def _check_silence(self) -> None:
        if self.is_closed:
            return
        # Counting intervals, not seconds, discounts a stall of this process.
        self._silent_intervals += self._router.idle_interval_weight if self._is_idle and not self._calls else 1
        if self._silent_intervals >= MAX_SILENT_INTERVALS + 1:
            self.close(f"the peer was silent for {MAX_SILENT_INTERVALS * self.keepalive_interval_s:g} s")
            return
        self._next_check_time = self._schedule_silence_check()
        for call_id, call in self._calls.items():
            self._start_timer_if_due(call_id, call)
        if self._silent_intervals >= PING_INTERVAL_COUNT:
            self._is_idle = False
            self._transmit(FrameKind.PING, 0, None)

    def _schedule_silence_check(self) -> float:
        """Return the time of the check."""
        self._loop.call_later(self.keepalive_interval_s, self._check_silence)
        return self._loop.time() + self.keepalive_interval_s


def convert_to_refusal(error: BaseException) -> Refusal:
    if isinstance(error, RefusedError):
        return Refusal(error.code, error.reason)
    logger.error("a message handler failed", exc_info=error)
    return Refusal(INTERNAL_ERROR, f"{type(error).__name__}: {error}")
