"""Trigger decisions, their dispositions, and a run's trigger statistics."""

import secrets
from enum import StrEnum
from typing import Annotated, Any

from pydantic import AfterValidator, BeforeValidator, Field, WithJsonSchema

from runctl.api.schemas.base import JsonTick, NormalizedName, RequestModel, ResponseModel
from runctl.model.decisions import MAX_DECISION_ID_BYTES, MAX_SLOT_LIST_BYTES
from runctl.model.identifiers import SlotId

MAX_BATCH_SIZE = 1000


class TriggerDisposition(StrEnum):
    ACCEPTED = "accepted"
    DUPLICATE = "duplicate"
    PRESCALED = "prescaled"
    RATE_LIMITED = "rate_limited"
    BUSY = "busy"
    EXPIRED = "expired"
    FUTURE_TICK = "future_tick"
    UNKNOWN_TYPE = "unknown_type"
    INVALID_SLOTS = "invalid_slots"
    CANNOT_CUT = "cannot_cut"
    NO_RUN = "no_run"
    MUTED = "muted"
    # Only the client gives this: one attempt was refused, and another got no result.
    OUTCOME_UNKNOWN = "outcome_unknown"

    @property
    def has_record(self) -> bool:
        return self in (TriggerDisposition.ACCEPTED, TriggerDisposition.DUPLICATE)

    @property
    def is_refusal(self) -> bool:
        return not self.has_record and self is not TriggerDisposition.OUTCOME_UNKNOWN

    @property
    def is_dead_time(self) -> bool:
        return self.is_refusal and self is not TriggerDisposition.PRESCALED


def generate_trigger_id() -> str:
    """It is short, because each slot's part of a record repeats it."""
    return secrets.token_urlsafe(9).replace("-", "x")


def _validate_id(text: str) -> str:
    if not (text.isprintable() and 0 < len(text.encode()) <= MAX_DECISION_ID_BYTES):
        raise ValueError(f"expected printable text of 1 to {MAX_DECISION_ID_BYTES} bytes")
    return text


def _convert_slots(value: Any) -> Any:
    """The server expands the ranges, because it bounds that work for a whole batch."""
    if isinstance(value, str | dict) or value is None:
        return value
    try:
        return ",".join(map(str, value))
    except TypeError:
        return str(value)


SlotSelection = Annotated[
    str,
    Field(pattern=r"^\s*[0-9]+(\s*[,-]\s*[0-9]+)*\s*$", max_length=MAX_SLOT_LIST_BYTES),
    BeforeValidator(_convert_slots),
    # FastAPI 0.115 cannot build its OpenAPI document from a list in "type".
    WithJsonSchema(
        {
            "anyOf": [{"type": "string"}, {"type": "integer"}, {"type": "array", "items": {"type": "integer"}}],
            "examples": ["0-3,7"],
        }
    ),
]


class TriggerDecision(RequestModel):
    """`tick` defaults to the present, and `slots` to those of the type. Fix `id` and `tick` before a first attempt."""

    type: Annotated[NormalizedName, Field(max_length=200)]
    id: Annotated[str, AfterValidator(_validate_id)] = Field(default_factory=generate_trigger_id)
    tick: JsonTick | None = None
    slots: SlotSelection | None = None


class TriggerBatch(RequestModel):
    decisions: list[TriggerDecision] = Field(max_length=MAX_BATCH_SIZE)


class TriggerResult(ResponseModel):
    """For a `duplicate`, the fields are those of the first decision with this ID. `message` explains a refusal.

    `slots` is in range notation. The front-ends of `unconfirmed_slots` have not confirmed the decision yet.
    """

    id: str
    disposition: TriggerDisposition
    message: str = ""
    run_number: int | None = None
    start_tick: JsonTick | None = None
    end_tick: JsonTick | None = None
    slots: str = ""
    unconfirmed_slots: list[SlotId] = []


class TriggerBatchResult(ResponseModel):
    """One result for each decision, in order. `present_tick` is the detector time of the reply."""

    results: list[TriggerResult]
    present_tick: JsonTick


class DeadTime(ResponseModel):
    """`fraction` is of the run's triggers that passed the prescale, and `dead_s` is that share of its unpaused time."""

    refused_count: int
    fraction: float
    dead_s: float


class TriggerStatistics(ResponseModel):
    """Of one run. `rate_hz` is that of the records of its latest seconds, and `mean_rate_hz` of its unpaused time.

    `dead_time` is by the reason of the refusal. A prescale is intended, so it is no dead time.
    """

    rate_hz: float
    mean_rate_hz: float
    complete_count: int
    incomplete_count: int
    pending_count: int
    prescaled_count: int
    dead_fraction: float
    dead_time: dict[str, DeadTime]
