"""Partitions, runs, exclusions, gaps and uptime."""

from datetime import datetime
from typing import Annotated, Any, Literal, Self

from pydantic import Field, JsonValue, model_validator

from runctl.api.schemas.base import (
    CommandRequest,
    ExpectedValue,
    JsonTick,
    JsonTickCount,
    Name,
    NonBlankText,
    NormalizedName,
    ResponseModel,
    UserText,
)
from runctl.api.schemas.triggers import TriggerStatistics
from runctl.model.control import MAX_RUN_DURATION_S, MIN_RUN_DURATION_S, DeferredAction, PartitionState, RunState
from runctl.model.gaps import GapReason
from runctl.model.identifiers import SlotId, Stream
from runctl.model.live_time import LiveState
from runctl.model.names import MAX_SLOT_COUNT

MAX_COMMENT_LENGTH = 1000
QUEUE_ID_PATTERN = "^q[0-9]{1,18}$"

RecordNumber = Annotated[int, Field(ge=1, lt=2**63)]
RunDuration = Annotated[float, Field(ge=MIN_RUN_DURATION_S, le=MAX_RUN_DURATION_S)]
TagChoice = Literal["good", "bad", "none"]


class PartitionRequest(CommandRequest):
    """`partition` is optional when there is only one."""

    partition: str | None = None


class RunRequest(PartitionRequest):
    """The command is refused unless `run_number`, if given, is the partition's current run."""

    run_number: RecordNumber | None = None


class QueueRequest(PartitionRequest):
    """The command is refused unless `queue_digest`, if given, is the partition's current one."""

    queue_digest: ExpectedValue = None


class NextRunRequest(QueueRequest, RunRequest):
    pass


class RemoveQueuedRunRequest(QueueRequest):
    """Give the run's `id`, or its `position`. Once the queue has moved, a position needs `queue_digest`."""

    id: str | None = Field(default=None, pattern=QUEUE_ID_PATTERN)
    position: int | None = Field(default=None, ge=1)

    @model_validator(mode="after")
    def check_target(self) -> Self:
        if (self.id is None) == (self.position is None):
            raise ValueError("give exactly one of id and position")
        return self


class ConfigureRequest(PartitionRequest):
    """The default `run_type` is physics, or else the first declared type.

    `parameters` overrides those of the type with JSON values, and `parameter_assignments` with texts KEY=VALUE.
    """

    run_type: Name | None = None
    parameters: dict[str, JsonValue] = Field(default={}, exclude_if=lambda value: not value)
    parameter_assignments: list[UserText] = Field(default=[], exclude_if=lambda value: not value)


class RunSettingsRequest(ConfigureRequest):
    is_raw: bool | None = None
    comment: str = Field(default="", max_length=MAX_COMMENT_LENGTH)


class StartRunRequest(QueueRequest, RunSettingsRequest):
    """A null setting takes the run type's default. With `from_queue`, all are those of the first queued run."""

    duration_s: RunDuration | None = None
    # Ignore the duration of the run type.
    is_untimed: bool = False
    rolls_over: bool | None = None
    from_queue: bool = False
    # The start is refused if the partition has had a run with a higher number.
    last_run_number: int | None = Field(default=None, ge=0, exclude_if=lambda value: value is None)


class QueueRunRequest(RunSettingsRequest):
    """`duration_s` is required unless the run type has one."""

    duration_s: RunDuration | None = None
    rolls_over: bool = False


class IncludeRequest(CommandRequest):
    slots: list[SlotId] = Field(default=[], max_length=MAX_SLOT_COUNT)
    module: NormalizedName | None = None
    reason: UserText = ""


class ExcludeRequest(IncludeRequest):
    reason: NonBlankText = Field(max_length=MAX_COMMENT_LENGTH)
    applies_to_dumps: bool = True


class TagRunRequest(CommandRequest):
    """`none` removes the run's tag."""

    run_number: RecordNumber
    tag: TagChoice
    reason: NonBlankText = Field(max_length=MAX_COMMENT_LENGTH)


class RunSettingsInfo(ResponseModel):
    run_type: str
    is_raw: bool
    duration_s: float | None
    rolls_over: bool
    comment: str
    operator: str
    parameter_overrides: dict[str, Any] = {}


class QueuedRunInfo(RunSettingsInfo):
    id: str = ""


class RunTypeInfo(ResponseModel):
    name: str
    parameters: dict[str, Any]
    is_raw: bool
    duration_s: float | None
    rolls_over: bool
    is_default: bool


class PartitionInfo(ResponseModel):
    name: str
    state: PartitionState
    run_number: int | None
    modules: list[str]
    configure_failure: str
    last_run_number: int = 0
    queue: list[QueuedRunInfo]
    # The IDs of the queued runs, separated by commas, or "empty".
    queue_digest: str | None = None
    configured_run_type: str | None = None
    # The first queued run starts as soon as the processes are configured for it.
    is_start_pending: bool = False


class ProcessAbsenceInfo(ResponseModel):
    """`end_tick` is null while the absence lasts."""

    process: str
    start_tick: JsonTick
    end_tick: JsonTick | None
    cause: str


class ConfigChangeInfo(ResponseModel):
    generation: int
    tick: JsonTick


class RunInfo(RunSettingsInfo):
    """Tick counts are sums over slots and streams. `stop_tick` is null until the stop takes effect."""

    number: int
    partition: str
    state: RunState
    start_tick: JsonTick
    stop_tick: JsonTick | None
    start_time: datetime
    lost_ticks: JsonTickCount
    # False if `lost_ticks` is only a lower bound: `pending_ticks` is null, or some remain after the end.
    is_loss_known: bool = True
    # True if `lost_ticks` includes a part of a `packet_loss` total, which is divided in proportion to time.
    is_loss_estimated: bool = False
    # Null while no controller can say what is saved.
    pending_ticks: JsonTickCount | None
    deferred_action: DeferredAction | None
    end_reason: str
    stopped_by: str
    parameters: dict[str, Any] = {}
    process_failures: list[str]
    process_absences: list[ProcessAbsenceInfo] = []
    # The generation at the start of the run. `config_changes` lists the later ones.
    config_generation: int
    config_changes: list[ConfigChangeInfo] = []
    software_version: str
    # Only a listing, a description and the result of tagging have the tag.
    tag: Literal["good", "bad"] | None = None
    tag_reason: str = ""
    tagged_by: str = ""


class RunResult(RunInfo):
    """`is_finished` is false if the transition is recorded, but was not seen to finish."""

    is_finished: bool = False
    warnings: list[str] = []


class ExclusionInfo(ResponseModel):
    """`start_tick` is null while the exclusion waits for a dump to end, and `stop_tick` until it is ended."""

    slots: list[SlotId]
    start_tick: JsonTick | None
    stop_tick: JsonTick | None
    applies_to_dumps: bool
    operator: str
    reason: str


class ExclusionList(ResponseModel):
    exclusions: list[ExclusionInfo]


class SlotLoss(ResponseModel):
    slot: SlotId
    stream: Stream
    reason: GapReason
    lost_ticks: JsonTickCount


class RunDescription(RunInfo):
    # The dumps and drills that overlap the run.
    dump_numbers: list[int] = []
    modules: list[str]
    pauses: list[tuple[JsonTick, JsonTick | None]]
    exclusions: list[ExclusionInfo]
    losses: list[SlotLoss]
    # Null if the run takes no triggers, or if its records cannot be counted now.
    triggers: TriggerStatistics | None = None


class GapInfo(ResponseModel):
    """A range that `is_open` is still growing, and its `end_tick` is the present tick."""

    slot: SlotId
    stream: Stream
    start_tick: JsonTick
    end_tick: JsonTick
    reason: GapReason
    is_open: bool
    # The ticks of the range that have no data: all of them, unless `reason` is `packet_loss`.
    missing_ticks: JsonTickCount = 0
    # The row is a part of a `packet_loss` total, and `missing_ticks` is in proportion to its length.
    is_estimated: bool = False


class GapGroup(ResponseModel):
    """The gaps that have one reason, and that start and end within the same seconds.

    A loss `is_open` while nothing after it is saved.
    """

    reason: GapReason
    start_tick: JsonTick
    end_tick: JsonTick
    is_open: bool
    # Range notation, such as "0-3,7".
    slots: str
    slot_count: int
    streams: list[Stream]


class StoredRecord(ResponseModel):
    """A run or dump record as etcd holds it. It is JSON inside a string, because its ticks are integers."""

    record: str


class UptimeInfo(ResponseModel):
    """`live_fraction` is of slot-time. `all_live_fraction` is of time in which every slot was live."""

    module: str | None
    live_fraction: float
    all_live_fraction: float
    live_slot_s: float
    all_live_s: float
    meets_goal: bool
    downtime_slot_s: dict[str, float]
    # True if the downtime includes a part of a `packet_loss` total, which is divided in proportion to time.
    is_estimated: bool = False


class DeadIntervalInfo(ResponseModel):
    """`dead_s` is less than the interval's length if several short intervals were merged into it."""

    start_tick: JsonTick
    end_tick: JsonTick
    cause: LiveState
    dead_s: float
    subject: str


class UptimeReport(ResponseModel):
    """`supernova_live_fraction` is the share of time in which a burst would have been seen and completely dumped.

    The period's seconds are the sum of `supernova_live_s`, `supernova_dead_s` and `supernova_pending_s`. The last is
    its end that is not decided yet, which the fraction leaves out. `supernova_unwatched_s` is the part of the live time
    in which no required follower was declared. `supernova_dead_intervals` has the latest 1,000 at most.
    """

    start_tick: JsonTick
    end_tick: JsonTick
    goal: float
    detector: UptimeInfo
    modules: list[UptimeInfo]
    supernova_live_fraction: float
    supernova_live_s: float
    supernova_unwatched_s: float
    supernova_pending_s: float
    supernova_dead_s: dict[LiveState, float]
    supernova_dead_intervals: list[DeadIntervalInfo]
