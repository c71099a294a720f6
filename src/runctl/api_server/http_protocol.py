"""Limits on the size, duration and number of HTTP connections. They apply before authentication."""

import asyncio

from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

MAX_HEAD_BYTES = 64 * 2**10
MAX_CONNECTION_COUNT = 1000
MAX_PIPELINED_REQUEST_COUNT = 16
# A request must arrive within this time, which starts again after each MIN_BODY_PROGRESS_BYTES of an accepted body.
REQUEST_TIMEOUT_S = 10.0
MIN_BODY_PROGRESS_BYTES = 64 * 2**10
# For an idle connection or an unread response. It is longer than a client's idle timeout, so that the server never
# closes a connection as a command is sent on it.
IDLE_TIMEOUT_S = 75
_PARSE_STEP_BYTES = 4096


class BoundedHttpProtocol(HttpToolsProtocol):
    _timer: asyncio.TimerHandle | None = None
    _is_receiving = False
    _is_authenticated = False
    # Includes the request line, and the trailers of a chunked body.
    _head_byte_count = 0
    _body_byte_count = 0

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self._begin_request()
        if len(self.connections) > MAX_CONNECTION_COUNT:
            # Refusing the new connection instead would let idle ones keep an alert out.
            waiting = [
                other for other in self.connections if isinstance(other, BoundedHttpProtocol) and other is not self
            ]
            min(waiting, key=BoundedHttpProtocol._get_eviction_order)._abort_connection()

    def connection_lost(self, exc: Exception | None) -> None:
        self._set_timeout(None)
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        """The parser gets no byte beyond the limit, because some versions of uvicorn refuse it without a cause."""
        offset = 0
        while offset < len(data) and not self.transport.is_closing():
            if self._head_byte_count >= MAX_HEAD_BYTES:
                self.send_400_response(f"the request line and headers exceed the limit of {MAX_HEAD_BYTES} bytes")
                # uvloop's TLS shutdown would go on reading for as long as the client sends.
                self.loop.call_soon(self._abort_connection)
                return
            step = data[offset : offset + min(_PARSE_STEP_BYTES, MAX_HEAD_BYTES - self._head_byte_count)]
            offset += len(step)
            self._begin_request()
            self._head_byte_count += len(step)
            super().data_received(step)
            if len(self.pipeline) > MAX_PIPELINED_REQUEST_COUNT:
                self._abort_connection()

    def on_message_begin(self) -> None:
        self._begin_request()
        super().on_message_begin()

    def on_body(self, body: bytes) -> None:
        self._head_byte_count = 0
        self._body_byte_count += len(body)
        if self._body_byte_count >= MIN_BODY_PROGRESS_BYTES and not self.cycle.response_complete:
            self._body_byte_count = 0
            self._set_timeout(REQUEST_TIMEOUT_S)
        super().on_body(body)

    def on_message_complete(self) -> None:
        self._is_receiving, self._head_byte_count = False, 0
        self._restart_idle_timeout()
        super().on_message_complete()

    def on_response_complete(self) -> None:
        self._is_authenticated |= "user" in self.scope
        self._restart_idle_timeout()
        super().on_response_complete()

    def pause_writing(self) -> None:
        super().pause_writing()
        self._restart_idle_timeout()

    def resume_writing(self) -> None:
        super().resume_writing()
        self._restart_idle_timeout()

    def _begin_request(self) -> None:
        if not self._is_receiving:
            self._is_receiving = True
            self._set_timeout(REQUEST_TIMEOUT_S)

    def _restart_idle_timeout(self) -> None:
        """No timeout applies while the client waits for a route, which bounds its own duration."""
        if not self._is_receiving:
            self._set_timeout(IDLE_TIMEOUT_S if self.cycle.response_complete or self.flow.write_paused else None)

    def _set_timeout(self, timeout_s: float | None) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = None if timeout_s is None else self.loop.call_later(timeout_s, self._abort_connection)

    def _get_eviction_order(self) -> tuple[bool, bool, float]:
        if self._timer is None:
            return True, self.scope.get("method") != "GET", 0.0
        return False, self._is_authenticated, self._timer.when()

    def _abort_connection(self) -> None:
        self.connections.discard(self)
        self.transport.abort()
