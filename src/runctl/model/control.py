"""The control record, and the records of runs, dumps and alerts."""

from enum import StrEnum
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from runctl.model.equality import is_same_json
from runctl.model.identifiers import DumpNumber, RunNumber, Stream
from runctl.model.schedule import Exclusion, Window
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange

DEFAULT_RUN_TYPE = "physics"
MIN_RUN_DURATION_S = 1.0
MAX_RUN_DURATION_S = 366 * 86400.0
# As JSON. A run's parameters are part of the control record.
MAX_PARAMETER_BYTES = 8192
# In a run of another installation, whose generation number this one has used for a different file.
UNKNOWN_GENERATION = 0


class PartitionState(StrEnum):
    INITIAL = "initial"
    CONFIGURING = "configuring"
    CONFIGURED = "configured"
    RUNNING = "running"
    PAUSED = "paused"
    STOPPING = "stopping"


class RunState(StrEnum):
    RUNNING = "running"
    PAUSED = "paused"
    STOPPING = "stopping"
    STOPPED = "stopped"


class DeferredAction(StrEnum):
    STOP = "stop"
    PAUSE = "pause"


class SlotGroup(Struct, frozen=True):
    """Slots of one module that have the same streams. A record keeps them, so it outlives the configuration."""

    module: str
    streams: tuple[Stream, ...]
    # Range notation, such as "0-149".
    slots: str


class RunSettings(Struct, frozen=True, kw_only=True, omit_defaults=True):
    run_type: str = DEFAULT_RUN_TYPE
    is_raw: bool = False
    duration_s: float | None = None
    # Whether a timed run is followed by another like it when the queue is empty.
    rolls_over: bool = True
    comment: str = ""
    operator: str = ""
    # The values that replace those of the run type, by dotted key.
    parameter_overrides: dict[str, Any] = {}


class QueuedRun(RunSettings, frozen=True, kw_only=True, omit_defaults=True):
    # Never reused in a partition. Releases before 0.3.0 stored none.
    queue_number: int = 0

    @property
    def id(self) -> str:
        return f"q{self.queue_number}"


class ProcessAbsence(Struct, frozen=True):
    """Ticks of a run in which a replica of a required process was not seen to take part."""

    process: str
    start_tick: Tick
    # MAX_TICK while the absence lasts.
    end_tick: Tick
    cause: str


class ConfigChange(Struct, frozen=True):
    generation: int
    tick: Tick


class RunRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    number: RunNumber
    partition: str
    state: RunState
    settings: RunSettings
    # That of the queued run that it was, or 0 if it was not queued. Releases up to 0.3.0 stored none.
    queue_number: int | None = None
    # Those of its run type with its overrides, as the processes received them.
    parameters: dict[str, Any] = {}
    start_tick: Tick
    # MAX_TICK until a stop takes effect. It never changes afterwards.
    stop_tick: Tick = MAX_TICK
    pauses: tuple[TickRange, ...] = ()
    # The command that takes effect when the dump in progress ends.
    deferred_action: DeferredAction | None = None
    slot_groups: tuple[SlotGroup, ...]
    exclusions: tuple[Exclusion, ...] = ()
    pretrigger_ticks: int
    # The trigger streams are requested until this long after a stop or pause. It is 0 if the run takes no triggers.
    trigger_tail_ticks: int = 0
    # The number that its saved trigger decisions carry, if a restore has given it another.
    original_number: RunNumber | None = None
    config_generation: int
    software_version: str
    end_reason: str = ""
    stopped_by: str = ""
    # Messages about the declared processes that failed a transition of this run, or were absent from it.
    process_failures: tuple[str, ...] = ()
    process_absences: tuple[ProcessAbsence, ...] = ()
    # The generations that were applied during the run, after `config_generation`.
    config_changes: tuple[ConfigChange, ...] = ()
    # It has stopped, and each requested tick before `stop_tick` was reported as saved or is in the loss index.
    is_saved: bool = False
    # No tick is pending, and the record is final.
    is_settled: bool = False

    @property
    def capture_end_tick(self) -> Tick:
        """No stream is requested from this tick on."""
        return Tick(min(MAX_TICK, self.stop_tick + self.trigger_tail_ticks))


class Alert(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """An accepted alert. The API server that accepts it fixes every field."""

    id: str
    source: str
    is_drill: bool = False
    # The trigger time that the source gave. If `is_clamped`, `start_tick` derives from a nearer one.
    trigger_tick: Tick
    is_clamped: bool = False
    accepted_tick: Tick
    start_tick: Tick
    stop_tick: Tick
    # Shared by the copies of one request that a client sends to several API servers.
    request_id: str = ""
    # No client has been given this window, so any other acceptance of the ID may replace it. Never set in etcd.
    is_provisional: bool = False
    # How long before `accepted_tick` the source sent the alert, as when an API server was frozen.
    delay_ticks: int = 0

    @property
    def key(self) -> tuple[str, bool]:
        return self.id, self.is_drill

    def build_window(self) -> Window:
        return Window(
            stream=Stream.RAW,
            start_tick=self.start_tick,
            stop_tick=self.stop_tick,
            accepted_tick=self.accepted_tick,
            is_dump=True,
            is_drill=self.is_drill,
            delay_ticks=self.delay_ticks,
        )


class AlertRecord(Struct, frozen=True):
    alert: Alert
    dump_number: DumpNumber


class DumpRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    number: DumpNumber
    start_tick: Tick
    stop_tick: Tick
    is_drill: bool = False
    # The first alerts; `alert_count` counts all.
    alerts: tuple[Alert, ...]
    alert_count: int
    # They tile [start_tick, stop_tick).
    windows: tuple[Window, ...]
    slot_groups: tuple[SlotGroup, ...]
    exclusions: tuple[Exclusion, ...] = ()
    # The run type of each module at the first alert, or None outside a run.
    run_types: dict[str, str | None] = {}
    cancelled_by: str = ""
    # The window has ended and can no longer be extended. Ticks may still be pending.
    is_closed: bool = False
    is_settled: bool = False

    @property
    def capture_end_tick(self) -> Tick:
        return self.stop_tick


CaptureRecord = RunRecord | DumpRecord


class RunConfiguration(Struct, frozen=True):
    """What processes receive at configure."""

    run_type: str
    parameters: dict[str, Any]

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, RunConfiguration)
            and self.run_type == other.run_type
            and is_same_json(self.parameters, other.parameters)
        )

    def __ne__(self, other: object) -> bool:
        return not self == other


class ProcessTarget(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The state that a partition's declared processes must reach: initial, configured, running or paused."""

    state: PartitionState = PartitionState.INITIAL
    run_number: RunNumber | None = None
    # None in the initial state, and if there are neither run types nor overrides.
    configuration: RunConfiguration | None = None


class PartitionRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    state: PartitionState = PartitionState.INITIAL
    # Set while the state is running, paused or stopping.
    run_number: RunNumber | None = None
    target: ProcessTarget = ProcessTarget()
    # `sequence` increases when `target` changes. `finished_sequence` follows when the processes have finished.
    sequence: int = 0
    finished_sequence: int = 0
    # The cause of the latest return from configuring to initial.
    configure_failure: str = ""
    queue: tuple[QueuedRun, ...] = ()
    last_queue_number: int = 0
    # Whose command made the first queued run the first. After a rollover, it is a controller.
    queue_head_actor: str = ""
    # The partition's latest run, also after it has stopped. It is 0 until a run starts.
    last_run_number: int = 0
    # The first queued run starts as soon as the current one has stopped and the processes are configured for it.
    is_start_pending: bool = False

    @property
    def queue_digest(self) -> str:
        """A queued run never changes, so the IDs identify the queue's content."""
        return ",".join(run.id for run in self.queue) or "empty"


class ControlRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Every transition is one compare-and-swap on this record. An absent key means `ControlRecord()`."""

    schedule_version: int = 0
    last_run_number: int = 0
    last_dump_number: int = 0
    # No later transition has an earlier tick.
    last_tick: Tick = MIN_TICK
    # The highest value from which a step of the clock has moved `last_tick` back.
    rewound_tick: Tick = MIN_TICK
    # The highest `accepted_tick` of any recorded alert.
    last_alert_tick: Tick = MIN_TICK
    # When a command last changed what the daemons remember. Some, such as `unmute`, are no transitions.
    last_command_tick: Tick = MIN_TICK
    partitions: dict[str, PartitionRecord] = {}
    # The unsettled runs and dumps.
    runs: dict[RunNumber, RunRecord] = {}
    dumps: dict[DumpNumber, DumpRecord] = {}
    exclusions: tuple[Exclusion, ...] = ()
    # They start when the dump in progress ends.
    deferred_exclusions: tuple[Exclusion, ...] = ()
    # The reason for each muted alert source.
    muted_sources: dict[str, str] = {}

    @property
    def is_dump_in_progress(self) -> bool:
        """Whether rollouts and drains must wait. A drill does not count."""
        return any(not dump.is_drill and not dump.is_closed for dump in self.dumps.values())

    def get_partition(self, name: str) -> PartitionRecord:
        partition = self.partitions.get(name) or PartitionRecord()
        if partition.queue and not partition.queue[0].queue_number:
            # An earlier release stored this queue. Its runs are numbered by position, which the next change stores.
            queue = tuple(replace(run, queue_number=number) for number, run in enumerate(partition.queue, 1))
            return replace(partition, queue=queue, last_queue_number=len(queue))
        return partition

    def get_current_run(self, partition: str) -> RunRecord | None:
        number = self.get_partition(partition).run_number
        return None if number is None else self.runs[number]

    def list_records(self) -> list[CaptureRecord]:
        return [*self.runs.values(), *self.dumps.values()]
