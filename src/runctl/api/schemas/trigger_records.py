"""Bodies of the endpoints that list trigger records."""

import math
from typing import Self

from pydantic import Field, model_validator

from runctl.api.schemas.base import JsonTick, NormalizedName, RequestModel, ResponseModel
from runctl.model.gaps import GapReason
from runctl.model.record_states import RecordState
from runctl.model.ticks import MAX_TICK, MIN_TICK

MAX_PAGE_RECORD_COUNT = 10_000


class RecordFilter(RequestModel):
    """Every field narrows the records of one run."""

    # Both are inclusive. With either one, records that have no number yet are left out.
    first_number: int | None = Field(default=None, ge=1, lt=2**63)
    last_number: int | None = Field(default=None, ge=1, lt=2**63)
    # The range of the trigger's tick.
    start_tick: JsonTick = MIN_TICK
    end_tick: JsonTick = MAX_TICK
    id: str | None = None
    type: NormalizedName | None = None
    state: RecordState | None = None

    @model_validator(mode="after")
    def check_order(self) -> Self:
        if self.first_number and self.last_number and self.first_number > self.last_number:
            raise ValueError(f"first_number={self.first_number} is above last_number={self.last_number}")
        if self.start_tick > self.end_tick:
            raise ValueError(f"start_tick={self.start_tick} is after end_tick={self.end_tick}")
        return self

    @property
    def needs_number(self) -> bool:
        return self.first_number is not None or self.last_number is not None


class RecordQuery(RecordFilter):
    # A page also has all records that share the tick of its last one.
    limit: int = Field(default=1000, ge=1, le=MAX_PAGE_RECORD_COUNT)


class MissingRange(ResponseModel):
    # Range notation.
    slots: str
    start_tick: JsonTick
    end_tick: JsonTick
    reason: GapReason


class TriggerRecordInfo(ResponseModel):
    # The position in the run, from 1, in the order of `tick` and `id`. It is null while an earlier one can arrive.
    number: int | None
    id: str
    type: str
    tick: JsonTick
    start_tick: JsonTick
    end_tick: JsonTick
    # Range notation.
    slots: str
    state: RecordState
    missing: list[MissingRange]
    # When a front-end first held the decision. It is null if only the record's data has the decision.
    recorded_tick: JsonTick | None


class TriggerRecordPage(ResponseModel):
    records: list[TriggerRecordInfo]
    # The `start_tick` of the next page, or null after the last. A page that is not the last can be empty.
    next_tick: JsonTick | None
    # These describe the whole run.
    record_count: int
    incomplete_count: int
    numbered_count: int
    # No record before this tick can still arrive, or is pending. That is the first `final_count` records.
    final_tick: JsonTick
    final_count: int
    # The run has stopped, and that holds for all its ticks.
    is_final: bool
    # Null once the run has stopped.
    present_tick: JsonTick | None

    def is_decided(self, end_tick: int, last_number: int | None) -> bool:
        """Return whether the records up to `end_tick` or `last_number` are all final."""
        return self.is_final or end_tick <= self.final_tick or (last_number or math.inf) <= self.final_count


class RecordExportReport(ResponseModel):
    files: list[str]
    record_count: int = 0
    incomplete_count: int = 0
    pending_count: int = 0
    payload_bytes: int = 0
    # False if further records may be selected later.
    is_final: bool
    # Fragments whose payload does not match its CRC-32C. The file holds them as they were received.
    corrupt_fragment_count: int = 0
