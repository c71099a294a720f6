"""Alerts and dumps."""

from datetime import datetime
from enum import StrEnum

from pydantic import AwareDatetime, Field

from runctl.api.schemas.base import (
    CommandRequest,
    JsonTick,
    JsonTickCount,
    Name,
    NonBlankText,
    RequestModel,
    ResponseModel,
    generate_request_id,
)
from runctl.api.schemas.runs import MAX_COMMENT_LENGTH, ExclusionInfo, RecordNumber, SlotLoss
from runctl.runs.notices import MAX_ALERT_ID_LENGTH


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


class AlertRequest(RequestModel):
    """Alerts are deduplicated by `id`. The default `trigger_time` is the time of acceptance."""

    id: str = Field(default_factory=generate_request_id, max_length=MAX_ALERT_ID_LENGTH, pattern=r"\S")
    trigger_time: AwareDatetime | None = None
    is_drill: bool = False


class MuteRequest(CommandRequest):
    """`source` is the name of a token."""

    source: Name
    reason: NonBlankText = Field(max_length=MAX_COMMENT_LENGTH)


class UnmuteRequest(CommandRequest):
    source: Name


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
    """Tick counts are sums over slots. `lost_ticks` is `alert_late_ticks` plus `system_lost_ticks`."""

    number: int
    state: DumpState
    is_drill: bool
    is_clamped: bool
    start_tick: JsonTick
    stop_tick: JsonTick
    start_time: datetime
    requested_ticks: JsonTickCount
    saved_ticks: JsonTickCount
    lost_ticks: JsonTickCount
    alert_late_ticks: JsonTickCount
    system_lost_ticks: JsonTickCount
    pending_ticks: JsonTickCount
    # The fraction of the requested ticks that are saved or lost.
    progress: float
    alerts: list[AlertInfo]
    alert_count: int
    run_types: dict[str, str | None]
    cancelled_by: str


class DumpDescription(DumpInfo):
    exclusions: list[ExclusionInfo]
    losses: list[SlotLoss]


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
    pending_ticks: JsonTickCount = 0
    warnings: list[str] = []


class MutedSources(ResponseModel):
    """The reason for each muted source."""

    muted_sources: dict[str, str]
