"""Alerts and dumps."""

import re
from datetime import datetime
from enum import StrEnum
from typing import Annotated, Self

from pydantic import AfterValidator, Field, model_validator

from runctl.api.schemas.base import (
    CommandRequest,
    JsonTick,
    JsonTickCount,
    NonBlankText,
    RequestModel,
    RequestTime,
    ResponseModel,
    generate_request_id,
)
from runctl.api.schemas.runs import MAX_COMMENT_LENGTH, ExclusionInfo, RecordNumber, SlotLoss
from runctl.model.names import REPLICA_PRINCIPAL_PREFIX, validate_name
from runctl.model.ticks import MAX_TICK, to_seconds
from runctl.runs.notices import MAX_ALERT_ID_LENGTH

MAX_EQUIVALENT_ID_COUNT = 8


class DumpState(StrEnum):
    CAPTURING = "capturing"
    COMPLETE = "complete"
    INCOMPLETE = "incomplete"


class Disposition(StrEnum):
    ACCEPTED = "accepted"
    DUPLICATE = "duplicate"
    MUTED = "muted"
    TEST = "test"
    RETRACTION = "retraction"
    # The notice says that it reports something other than a present supernova.
    UNRELATED = "unrelated"


class AlertRequest(RequestModel):
    """Alerts are deduplicated by `id`. The trigger is given in at most one form; the default is `issued_tick`."""

    id: str = Field(default_factory=generate_request_id, max_length=MAX_ALERT_ID_LENGTH, pattern=r"\S")
    # IDs that another sender may have given the same event. An alert that is too late for its whole look-back is a
    # duplicate if one of them is recorded.
    equivalent_ids: list[str] | None = Field(default=None, max_length=MAX_EQUIVALENT_ID_COUNT)
    trigger_time: RequestTime | None = None
    trigger_tick: JsonTick | None = None
    # Counted back from `issued_tick`.
    trigger_age_s: float | None = Field(default=None, ge=0, le=to_seconds(MAX_TICK))
    is_drill: bool = False

    @model_validator(mode="after")
    def check_single_trigger(self) -> Self:
        if sum(value is not None for value in (self.trigger_time, self.trigger_tick, self.trigger_age_s)) > 1:
            raise ValueError("give at most one of trigger_time, trigger_tick and trigger_age_s")
        return self


class ClockReading(ResponseModel):
    """`present_tick` is null while this server does not know the detector time."""

    present_tick: JsonTick | None
    utc_offset_s: int = 0


def _validate_source(source: str) -> str:
    # The length limit applies to the name of a process, without the index of its replica.
    if replica := re.fullmatch(f"{REPLICA_PRINCIPAL_PREFIX}(.+)(-[0-9]{{1,9}})", source):
        return REPLICA_PRINCIPAL_PREFIX + validate_name(replica[1]) + replica[2]
    name = source.removeprefix(REPLICA_PRINCIPAL_PREFIX)
    return source.removesuffix(name) + validate_name(name)


SourceName = Annotated[str, AfterValidator(_validate_source)]


class MuteRequest(CommandRequest):
    """`source` is the name of a token, or `process/REPLICA`."""

    source: SourceName
    reason: NonBlankText = Field(max_length=MAX_COMMENT_LENGTH)


class UnmuteRequest(CommandRequest):
    source: SourceName


class CancelDrillRequest(CommandRequest):
    number: RecordNumber


class AlertInfo(ResponseModel):
    id: str
    source: str
    trigger_tick: JsonTick
    is_clamped: bool
    accepted_tick: JsonTick
    start_tick: JsonTick
    stop_tick: JsonTick


class DumpInfo(ResponseModel):
    """Tick counts are sums over slots. `lost_ticks` is `alert_late_ticks` plus `system_lost_ticks`.

    `saved_ticks`, `pending_ticks` and `progress` are null while no controller can say what is saved.
    """

    number: int
    state: DumpState
    # True while an archive file of the dump has no readable copy. Its ticks are pending, so `state` is not `complete`.
    is_unreadable: bool = False
    is_drill: bool
    is_clamped: bool
    start_tick: JsonTick
    stop_tick: JsonTick
    start_time: datetime
    requested_ticks: JsonTickCount
    saved_ticks: JsonTickCount | None
    lost_ticks: JsonTickCount
    # False if `lost_ticks` is only a lower bound: `pending_ticks` is null, or some remain after the end.
    is_loss_known: bool = True
    # True if `lost_ticks` includes a part of a `packet_loss` total, which is divided in proportion to time.
    is_loss_estimated: bool = False
    alert_late_ticks: JsonTickCount
    system_lost_ticks: JsonTickCount
    pending_ticks: JsonTickCount | None
    # The fraction of the requested ticks that are saved or lost.
    progress: float | None
    alerts: list[AlertInfo]
    alert_count: int
    run_types: dict[str, str | None]
    cancelled_by: str


class DumpDescription(DumpInfo):
    # The runs that overlap the dump.
    run_numbers: list[int] = []
    exclusions: list[ExclusionInfo]
    losses: list[SlotLoss]
    # Only for a drill: the lowest margin of `get capacity`, its resource, and the lowest headroom of any slot.
    margin: float | None = None
    bottleneck: str | None = None
    min_ring_headroom_s: float | None = None


class AlertResult(ResponseModel):
    """The dump's fields are null if the alert was ignored. `number` is also null until etcd records the dump."""

    alert_id: str
    disposition: Disposition
    number: int | None = None
    state: DumpState | None = None
    is_drill: bool = False
    is_clamped: bool = False
    accepted_tick: JsonTick | None = None
    start_tick: JsonTick | None = None
    stop_tick: JsonTick | None = None
    lost_ticks: JsonTickCount = 0
    # An upper bound while no controller can say what is saved.
    pending_ticks: JsonTickCount = 0
    # The included slots whose writers have not confirmed the window. The server keeps trying to reach them.
    unconfirmed_slots: list[int] = []
    warnings: list[str] = []


class MutedSources(ResponseModel):
    """The reason for each muted source."""

    muted_sources: dict[str, str]
