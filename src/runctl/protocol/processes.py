"""Messages about the processes that agents supervise."""

from enum import StrEnum
from typing import ClassVar

from msgspec import Struct

from runctl.model.control import ProcessTarget
from runctl.model.identifiers import NodeKind
from runctl.model.processes import DesiredRunState, ReplicaRecord, RolloutRecord
from runctl.protocol.base import Done, Message, Request


class ProcessState(StrEnum):
    # Launched, but its readiness check does not pass.
    STARTING = "starting"
    RUNNING = "running"
    # It has failed, and is restarted when its process tree has ended.
    FAILED = "failed"
    # It fails repeatedly.
    BACKOFF = "backoff"
    STOPPING = "stopping"
    # Only the run controller reports these two: no server can take the replica, or the server's agent is silent.
    UNPLACED = "unplaced"
    UNKNOWN = "unknown"


class ProcessStatus(Struct, frozen=True, kw_only=True, omit_defaults=True):
    name: str
    kind: NodeKind
    server: str | None
    state: ProcessState
    pid: int | None = None
    restart_count: int = 0
    last_error: str = ""
    software_version: str = ""
    epoch: int | None = None
    run_state: ProcessTarget | None = None
    # The state after the transition in flight, if there is one.
    next_run_state: ProcessTarget | None = None
    # `run_state` is `initial` after a `scrap`, and not because the process has just been launched.
    is_scrapped: bool = False
    ports: dict[str, int] = {}
    # It is an API server that has started, and no longer serves connections.
    is_unresponsive: bool = False
    # Its latest launch failed before its command ran, for example on a full file system.
    has_launch_failed: bool = False


class FailureReport(Struct, frozen=True, kw_only=True):
    """An exit, failed check or failed transition that an agent has seen."""

    id: str
    name: str
    cause: str
    # Seconds since the Unix epoch; for display only.
    wall_time: float
    # Both are on the agent's monotonic clock. The second is None until the process works again.
    start_time: float
    recovery_time: float | None = None


class ProcessReport(Message):
    """From an agent to the run controller, whenever it changes."""

    is_confidential: ClassVar[bool] = True
    processes: list[ProcessStatus]
    # Each is repeated until `FailuresRecorded` names it.
    failures: list[FailureReport] = []
    # The agent's monotonic clock when it sent the report.
    send_time: float = 0.0
    # By the name of each process that is not running: since when that is so, on the same clock.
    down_times: dict[str, float] = {}


class FailuresRecorded(Message):
    ids: list[str]


class SpecVersion(Message):
    """From the run controller to an agent, which fetches the spec if its own has another digest."""

    generation: int
    digest: str
    applied_time: float = 0.0


class PackedSpec(Message):
    is_confidential: ClassVar[bool] = True
    data: bytes


class GetSpec(Request[PackedSpec]):
    pass


class GetCachedSpec(Request[PackedSpec]):
    """From a run controller or an etcd supervisor to an agent. The reply is empty unless its spec is newer."""

    known_generation: int


class ReplicaAssignment(Message):
    """Every replica of one server. The agent stops any replica that is not listed with the same epoch."""

    is_confidential: ClassVar[bool] = True
    replicas: list[ReplicaRecord]


class UnfinishedRollouts(Message):
    """By process name, the records whose good version is not the declared one. Agents keep them for a recovery."""

    is_confidential: ClassVar[bool] = True
    # It rises with each change, also across terms.
    version: int = 0
    records: dict[str, RolloutRecord] = {}
    # `applied_time` of the spec that declares the processes.
    spec_applied_time: float = 0.0


class GetUnfinishedRollouts(Request[UnfinishedRollouts]):
    pass


class RunStateUpdate(Message):
    """The run state that the named replicas must reach. Other replicas keep theirs."""

    states: dict[str, DesiredRunState]


class RestartAgent(Message):
    """Restart the agent alone, so that it loads the installed software and credentials."""


class RestartProcess(Request[Done]):
    """Restart a supervised process if it still has `pid`, which makes the request idempotent."""

    name: str
    pid: int
    # The operator's command, for the controller.
    command_key: str | None = None


class ProcessStatusList(Message):
    is_confidential: ClassVar[bool] = True
    processes: list[ProcessStatus]


class GetProcesses(Request[ProcessStatusList]):
    # None means all.
    name: str | None = None


class GetReplicas(Request[ProcessStatusList]):
    process_name: str


class RebootCommandStatus(Message):
    is_confidential: ClassVar[bool] = True
    # Empty while the command runs, and after it has succeeded.
    failure: str


class RunRebootCommand(Request[RebootCommandStatus]):
    """To an agent, which runs `reboot_command` once for each `start_time` of a rolling reboot."""

    start_time: float
    # An agent with another incarnation has rebooted already, and ignores the request.
    incarnation: int


class OutputPage(Message):
    is_confidential: ClassVar[bool] = True
    data: bytes
    cursor: str


class ReadOutput(Request[OutputPage]):
    """To an agent: a process's output after `cursor`, or its last `line_count` lines if `cursor` is None."""

    name: str
    cursor: str | None
    line_count: int
