"""What clients sent and received."""

from enum import StrEnum

from msgspec import Struct

from runctl.model.control import RunState
from runctl.model.ticks import TickRange


class Command(StrEnum):
    START = "start"
    STOP = "stop"
    NEXT = "next"
    PAUSE = "pause"
    RESUME = "resume"
    CONFIGURE = "configure"
    SCRAP = "scrap"
    # Reads the latest run of the partition.
    READ = "read"
    ALERT = "alert"


class Result(StrEnum):
    APPLIED = "applied"
    # The state of the run did not allow the command.
    REFUSED = "refused"
    # Refused for a cause outside the model: health, or a partition that is not configured.
    NOT_READY = "not_ready"
    UNKNOWN = "unknown"


class RunObservation(Struct, frozen=True, kw_only=True):
    number: int
    state: RunState
    start_tick: int
    stop_tick: int | None = None
    is_deferred: bool = False
    end_reason: str = ""


class DumpObservation(Struct, frozen=True):
    number: int
    start_tick: int
    stop_tick: int


class Operation(Struct, frozen=True, kw_only=True):
    """One attempt. Retries share a `request_id`. Times are on one monotonic clock."""

    command: Command
    partition: str
    request_id: str
    expected_run_number: int | None = None
    invoke_time: float
    complete_time: float
    result: Result
    run: RunObservation | None = None
    dump: DumpObservation | None = None
    # An alert that etcd has not recorded yet is acknowledged with a window, but with no `dump`.
    alert_window: TickRange | None = None


class History(Struct, kw_only=True):
    operations: list[Operation]
    # The latest run of each partition before the first operation.
    initial_runs: dict[str, RunObservation] = {}
    # The registry after the last operation, with runs by partition. None if it was not read.
    final_runs: dict[str, list[RunObservation]] | None = None
    final_dumps: list[DumpObservation] | None = None
