"""How daemons and controllers find and observe each other.

The controllers of a readout process or storage node are those of its cell, and of any other cell that uses it. Those of
an agent, an archiver or a cell's controller are the run controllers.
"""

from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import astuple

from runctl.model.blocks import LogId
from runctl.model.control import ControlRecord
from runctl.model.history import HistoryPosition
from runctl.model.identifiers import Address, CellId, Incarnation
from runctl.model.run_state_cache import RunStateCache
from runctl.model.schedule import Schedule
from runctl.model.ticks import Tick
from runctl.model.timing import Timing
from runctl.protocol.base import Done, Message, Request
from runctl.protocol.storage import Priority

# The code of the refusal with which a standby answers requests.
NOT_ACTIVE = "not_active"


class HighWaterMarks(Struct, frozen=True):
    """The highest values that a daemon has seen. A store with lower ones is older than the cluster."""

    term: int = 0
    schedule_version: int = 0
    run_number: int = 0
    dump_number: int = 0
    # The sum of the versions of a cell's slot records. Only that cell's controllers know it.
    slot_version: int = 0
    spec_generation: int = 0
    # The highest epoch of any replica of a declared process. Only agents and run controllers know it.
    replica_epoch: int = 0
    # Only agents and run controllers know it too.
    history_position: HistoryPosition = HistoryPosition()


def merge_marks(marks: Iterable[HighWaterMarks]) -> HighWaterMarks:
    return HighWaterMarks(*map(max, zip(*map(astuple, marks), strict=True)))


class MarksReport(Message):
    """The reply to GetMarks. A daemon also sends it to its controllers when the direct path has raised its marks.

    The run controller sends it to the agents after each command.
    """

    marks: HighWaterMarks


class GetMarks(Request[MarksReport]):
    """Asks the run controller for the highest marks of all the daemons that it has heard, or an agent for its own."""

    # The highest that the sender has seen. Commands need no controller, so nobody else may have.
    history_position: HistoryPosition = HistoryPosition()


class Register(Message):
    """The first message on a daemon's connection to each of its controllers."""

    node: str
    incarnation: Incarnation
    pid: int
    marks: HighWaterMarks


class Leadership(Message):
    """The active controller's first message on a connection. It is repeated when the spec changes."""

    term: int
    timing: Timing
    controllers: list[Address]
    # For the receiver's marks. It may have started before this generation, or before any, was applied.
    spec_generation: int = 0


class JoinCell(Request[Done]):
    """From a controller of `cell` to a readout process or storage node of another cell, which then connects to it."""

    cell: CellId
    controllers: list[Address]


class LeaveCell(Message):
    """The active controller's answer to Register from a daemon of another cell that its cell no longer uses."""


class GetLeadership(Request[Leadership]):
    pass


class Heartbeat(Message, array_like=True):
    """A datagram from a daemon to each of its controllers."""

    node: str
    incarnation: Incarnation
    # Increases with every heartbeat, so that a delayed or replayed datagram proves nothing.
    sequence: int


class ControllerHeartbeat(Heartbeat):
    # The sender's term if it is active and reaches etcd, otherwise 0.
    active_term: int = 0
    # The term of the active controller that the sender hears, otherwise 0.
    heard_term: int = 0
    # The number of daemons that the sender hears.
    alive_count: int = 0
    marks: HighWaterMarks = HighWaterMarks()
    # If true, a starved controller hands its term to the sender only if `cpu_fraction` is several times its own.
    was_recently_starved: bool = False
    # From a cell's controller: an active run controller reaches it.
    is_polled: bool = False
    # The mean fraction of a core that the sender's recent probes got, or 0 if it has not probed.
    cpu_fraction: float = 0.0


class NodeExit(Message):
    """An agent's immediate report to the run controllers that a daemon has exited. The active one tells the cells."""

    node: str
    pid: int


class NodeStop(Message):
    """From a readout process to its cells' controllers: it has been told to terminate, so its exit is no crash."""


class StorageReport(Message, kw_only=True):
    """From a storage node to its controllers: on connecting, once a second, and at once when its state changes."""

    # The lowest priority that the node admits.
    min_priority: Priority
    is_disk_failed: bool = False
    is_data_link_down: bool = False
    capacity_bytes: int = 0
    used_bytes: int = 0
    free_bytes: int = 0
    dump_reserve_bytes: int = 0
    # Whether the node would still take runs after its share of one dump.
    has_room_for_dump: bool = True
    # The size of the log files that hold untrimmed ticks.
    backlog_bytes: int = 0
    write_bytes_per_s: float = 0.0
    sync_latency_s: float = 0.0
    # The lowest `sync_latency_s` of the latest few seconds, which one late sync does not raise.
    sustained_latency_s: float = 0.0
    stale_write_count: int = 0
    damaged_logs: list[LogId] = []


class DataLinkPeers(Message):
    """From a cell's controller to a storage node with a `data_host`: the nodes with which it checks its link."""

    addresses: list[Address]


class ScheduleUpdate(Message):
    """For readout processes and agents, from their active controllers and by the direct path."""

    schedule: Schedule
    # None until the sender has reached a front-end.
    present_tick: Tick | None
    # The record that `schedule` derives from. The receiver only remembers it.
    control: ControlRecord = ControlRecord()


class RunStateCacheReport(Message):
    cache: RunStateCache


class GetRunStateCache(Request[RunStateCacheReport]):
    """From a run controller that recovers an older store to readout processes and agents."""


class SyncRunState(Request[Done]):
    """From the run controller to an agent, which refuses unless its disk then has `schedule_version` or a later one."""

    schedule_version: int
