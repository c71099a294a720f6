"""The base classes and field types of all request and response bodies."""

import contextlib
import operator
import re
import secrets
from typing import Annotated, Any, Self
from unicodedata import normalize

from pydantic import (
    AfterValidator,
    AwareDatetime,
    BaseModel,
    BeforeValidator,
    ConfigDict,
    Field,
    ModelWrapValidatorHandler,
    PlainSerializer,
    PrivateAttr,
    WithJsonSchema,
    field_validator,
    model_validator,
)

from runctl.model.history import HistoryPosition, join_request_id, split_request_id
from runctl.model.names import validate_name
from runctl.model.ticks import MAX_TICK, Tick
from runctl.model.times import parse_timestamp

API_PREFIX = "/api/v1"
# Marks a response of a server that cannot reach etcd or the controller. Another server may know more.
PARTIAL_HEADER = "Runctl-Partial"
# The reply is usable, but the next request should go to another server.
TRY_NEXT_HEADER = "Runctl-Try-Next"
MAX_TEXT_LENGTH = 4000

_DECIMAL_SERIALIZER = PlainSerializer(str, when_used="json")
_DECIMAL_SCHEMA = WithJsonSchema({"type": "string", "pattern": "^[0-9]+$"})

# Integers in Python and decimal strings in JSON, because they exceed 2^53.
JsonTick = Annotated[Tick, Field(ge=0, le=MAX_TICK), _DECIMAL_SERIALIZER, _DECIMAL_SCHEMA]
# A tick in a query string.
QueryTick = Annotated[Tick, Field(ge=0, le=MAX_TICK)]
JsonTickCount = Annotated[int, Field(ge=0), _DECIMAL_SERIALIZER, _DECIMAL_SCHEMA]
Name = Annotated[str, AfterValidator(validate_name)]
# A name to look up. It is not validated, so that a misspelt one gets a suggestion.
NormalizedName = Annotated[str, AfterValidator(lambda name: normalize("NFC", name))]
# A comment or a reason.
UserText = Annotated[str, Field(max_length=MAX_TEXT_LENGTH)]
NonBlankText = Annotated[str, Field(max_length=MAX_TEXT_LENGTH, pattern=r"\S")]
# A precondition of a command. It is left out when null, so a request without one has the same body in every version.
ExpectedValue = Annotated[NormalizedName | None, Field(exclude_if=lambda value: value is None)]


def _parse_time_text(value: object) -> object:
    """Unix seconds are left to pydantic."""
    return parse_timestamp(value) if isinstance(value, str) and not value.replace(".", "", 1).isdecimal() else value


RequestTime = Annotated[AwareDatetime, BeforeValidator(_parse_time_text)]


def _check_text(value: object) -> None:
    if isinstance(value, str):
        if not value.isascii() and (match := re.search("[\ud800-\udfff]", value)):
            raise ValueError(f"must be valid Unicode, but has the lone surrogate {match[0]!a}")
    elif isinstance(value, dict | list):
        for item in (*value, *value.values()) if isinstance(value, dict) else value:
            _check_text(item)


def _convert_integer(value: Any) -> Any:
    if not isinstance(value, int) and hasattr(value, "__index__"):
        # Every NumPy array has the method, but only a scalar one is an integer.
        with contextlib.suppress(TypeError):
            return operator.index(value)
    return value


def generate_request_id() -> str:
    return secrets.token_hex(12)


class ResponseModel(BaseModel):
    """Unknown fields are ignored, so an older client reads a newer server's responses."""

    # A command uses few of the models, so building their validators on first use shortens its start-up.
    model_config = ConfigDict(defer_build=True, from_attributes=True)


class RequestModel(BaseModel):
    """Unknown fields are rejected, so a misspelt field changes nothing."""

    model_config = ConfigDict(extra="forbid", allow_inf_nan=False)

    @field_validator("*", mode="before")
    @classmethod
    def convert_integers(cls, value: object) -> object:
        """pydantic converts an integer that is no `int`, such as NumPy's, through a float, which rounds a tick."""
        return list(map(_convert_integer, value)) if isinstance(value, list) else _convert_integer(value)

    @field_validator("*")
    @classmethod
    def check_encodable(cls, value: object) -> object:
        """JSON can escape a lone surrogate, which no record or message can hold."""
        _check_text(value)
        return value


class CommandRequest(RequestModel):
    """A request that the server applies at most once per `request_id`, so the client may resend it."""

    request_id: str = Field(default_factory=generate_request_id, min_length=1, max_length=200)
    # From the suffix of the request ID that was given, which `request_id` does not have.
    _history_position: HistoryPosition | None = PrivateAttr(None)

    @model_validator(mode="wrap")
    @classmethod
    def split_history_position(cls, fields: Any, validate: ModelWrapValidatorHandler[Self]) -> Self:
        if not (isinstance(fields, dict) and isinstance(fields.get("request_id"), str)):
            return validate(fields)
        request_id, position = split_request_id(fields["request_id"])
        request = validate(fields | {"request_id": request_id})
        request._history_position = position
        return request

    @property
    def history_position(self) -> HistoryPosition | None:
        return self._history_position

    @history_position.setter
    def history_position(self, position: HistoryPosition | None) -> None:
        self._history_position = position

    @property
    def full_request_id(self) -> str:
        return join_request_id(self.request_id, self._history_position)


class ErrorBody(ResponseModel):
    """`error` is the kind, such as "refused". `message` names the cause and the remedy."""

    error: str
    message: str
