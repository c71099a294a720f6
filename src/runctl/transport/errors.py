"""The ways in which a call can fail."""


class TransportError(Exception):
    """A call produced no reply of the expected type."""


class UnreachableError(TransportError):
    """The connection failed or the deadline passed. The peer may or may not have acted."""


class AuthenticationError(UnreachableError):
    """The peer has other credentials, or no protocol version in common."""


class RefusedError(TransportError):
    """The peer's handler refused the request. `code` is for programs and `reason` for people."""

    def __init__(self, reason: str, code: str = "refused") -> None:
        super().__init__(reason)
        self.reason = reason
        self.code = code


class FrameError(ValueError):
    """Received bytes are malformed, oversized or not authentic."""
