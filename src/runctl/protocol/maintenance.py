"""Requests to the run controller about disks, drains and lost storage nodes. It asks the cells where needed."""

from enum import StrEnum

from msgspec import Struct

from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.spec import DEFAULT_DISK_PATH, build_disk_name
from runctl.protocol.base import Done, Message, Request


class DiskState(StrEnum):
    READY = "ready"
    SLOW = "slow"
    FILLING = "filling"
    # Only the dump reserve is left, so runs are refused.
    RESERVE = "reserve"
    FULL = "full"
    DRAINING = "draining"
    FAILED = "failed"
    # The node sends heartbeats, but its data network is cut.
    UNREACHABLE = "unreachable"
    DOWN = "down"
    # The controller does not hear the node, but may be at fault itself.
    UNKNOWN = "unknown"
    LOST = "lost"


class DiskStatus(Struct, kw_only=True):
    """The disk of a storage node or of an archiver."""

    server: str
    site: str
    rack: str
    kind: NodeKind
    path: str = DEFAULT_DISK_PATH
    state: DiskState
    capacity_bytes: int
    used_bytes: int
    free_bytes: int
    dump_reserve_bytes: int = 0
    # The unarchived bytes that a storage node holds, or an archiver's expected share of them.
    backlog_bytes: int
    # Both are None while the node does not answer. The sizes are then the last that it reported.
    write_bytes_per_s: float | None
    sync_latency_s: float | None = None

    @property
    def name(self) -> str:
        return build_disk_name(self.server, self.path)

    @property
    def time_to_full_s(self) -> float | None:
        """The time until runs no longer fit if nothing is freed, or None while nothing is written."""
        if self.write_bytes_per_s is None or self.write_bytes_per_s < 1:
            return None
        return max(0, self.free_bytes - self.dump_reserve_bytes) / self.write_bytes_per_s


class DiskStatusList(Message):
    disks: list[DiskStatus]


class GetDisks(Request[DiskStatusList]):
    pass


class CheckDrain(Request[Done]):
    """Refused if the cluster cannot do without `server` while `other_servers` are drained too."""

    server: str
    other_servers: list[str]


class WorkingDaemons(Message):
    names: list[str]


class GetWorkingDaemons(Request[WorkingDaemons]):
    """Lists the controllers and API servers that work."""


class DrainState(StrEnum):
    IN_SERVICE = "in_service"
    PENDING = "pending"
    DRAINING = "draining"
    DRAINED = "drained"


class DrainStatus(Message):
    server: str
    state: DrainState
    # Why the server cannot be rebooted yet.
    blockers: list[str]
    remaining_processes: list[str] = []
    # The redundancy that the cluster lacks without this server, whether or not its drain has been requested.
    warnings: list[str] = []


class GetDrainStatus(Request[DrainStatus]):
    server: str
    # The reply reflects at least this revision of the Directives record.
    directives_revision: int


class LossEstimate(Message):
    nodes: list[str]
    # The slots with ticks that no reachable node is known to hold.
    slots: list[SlotId]


class CheckDeclareLost(Request[LossEstimate]):
    """`server` names a server or one of its disks. Refused if each of those disks works and misses no data."""

    server: str
