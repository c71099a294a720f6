"""The errors of the HTTP API. A route raises one, and the client raises the same class.

The response body is {"error": kind, "message": cause and remedy}.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, ClassVar

from runctl.model.names import describe_unknown_name


class ApiError(Exception):
    kind: ClassVar[str]
    status_code: ClassVar[int]
    exit_code: ClassVar[int]


class CommandRefusedError(ApiError):
    """The request is valid, but the cluster's state does not allow it. Nothing changed."""

    kind, status_code, exit_code = "refused", 409, 1


class BadInputError(ApiError):
    kind, status_code, exit_code = "bad_input", 400, 2


class NotFoundError(ApiError):
    kind, status_code, exit_code = "not_found", 404, 2

    @classmethod
    def from_name(cls, noun: str, name: str, known_names: Iterable[str]) -> "NotFoundError":
        return cls(describe_unknown_name(noun, name, known_names))


class TooLargeError(ApiError):
    kind, status_code, exit_code = "too_large", 413, 2


class UnauthenticatedError(ApiError):
    kind, status_code, exit_code = "unauthenticated", 401, 1


class ForbiddenError(ApiError):
    kind, status_code, exit_code = "forbidden", 403, 1


class UnavailableError(ApiError):
    """Something that the request needs is unreachable. Nothing changed, and another API server may succeed."""

    kind, status_code, exit_code = "unavailable", 503, 1


class OutcomeUnknownError(ApiError):
    """The command may or may not have been applied."""

    kind, status_code, exit_code = "outcome_unknown", 504, 3


class RequestExpiredError(OutcomeUnknownError):
    """The store may have lost the result of this request ID, so no attempt with it is applied any more."""

    kind, status_code = "request_expired", 410


class CommandFailedError(ApiError):
    """The command has ended without its full effect, and may have changed something. A repeat changes nothing more."""

    kind, status_code, exit_code = "failed", 502, 4


class InternalError(ApiError):
    kind, status_code, exit_code = "internal", 500, 1


_ERROR_TYPES: list[type[ApiError]] = [*ApiError.__subclasses__(), RequestExpiredError]
ERRORS_BY_KIND = {error_type.kind: error_type for error_type in _ERROR_TYPES}


@contextmanager
def translate_late_refusals(applied_part: str) -> Iterator[None]:
    """For the steps that follow a change, whose errors must not say that nothing has changed."""
    try:
        yield
    except (OutcomeUnknownError, CommandFailedError):
        raise
    except ApiError as error:
        raise OutcomeUnknownError(f"{applied_part}, but a later request failed: {error}") from error


def describe_validation_errors(errors: Sequence[Mapping[str, Any]]) -> str:
    """Return the first few of pydantic's `errors` as "field: cause"."""
    messages = []
    for error in errors[:5]:
        cause = error["msg"].removeprefix("Value error, ")
        if error.get("ctx", {}).get("pattern") == r"\S":
            cause = "must not be blank"
        messages.append(f"{'.'.join(map(str, error['loc']))[:200]}: {cause}" if error["loc"] else cause)
    return "; ".join(messages)
