"""A slot's record in etcd: its leases, and how far its logs are decided. Every log starts at tick 0."""

from enum import StrEnum

from msgspec import Struct
from msgspec.structs import replace

from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Epoch, Incarnation, NodeKind, SlotId, Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MIN_TICK, Tick, TickRange

# No storage node has this boot ID, so a lease whose nodeset names it is fenced only when all its nodes have answered.
UNKNOWN_BOOT_ID = Incarnation(0)
# Each restart of a writer without a controller takes one of these epochs. At one per second, they last for 11 days.
SUCCESSOR_EPOCH_COUNT = 999_999
# A writer may hold a lease that neither etcd nor any storage node remembers, so a recovery skips the epochs of 250.
SKIPPED_EPOCH_COUNT = 250 * (1 + SUCCESSOR_EPOCH_COUNT)

# Half-open.
EpochRange = tuple[Epoch, Epoch]


class Writer(Struct, frozen=True, array_like=True, gc=False, cache_hash=True):
    """One incarnation of a readout process."""

    node: str
    incarnation: Incarnation


class WriterRole(StrEnum):
    OWNER = "owner"
    STANDBY = "standby"
    # A third writer, in a third rack. It is dormant until the other two are silent, cannot save or are behind.
    AUXILIARY = "auxiliary"
    # Replaced, but valid until its successor saves.
    OUTGOING = "outgoing"
    # Stale. It stays listed until it is fenced and its data is in the log (F6).
    RETIRED = "retired"


class Lease(Struct, frozen=True, array_like=True, gc=False):
    """One writer's epoch, and those of its successors. Only `role` ever changes."""

    epoch: Epoch
    role: WriterRole
    # None in a retired lease that stands for all the epochs whose records etcd no longer has.
    writer: Writer | None
    # In order of preference. A copyset is any `replica_count` of them in distinct racks.
    nodeset: tuple[StorageReplica, ...]
    replica_count: int
    # This many epochs after `epoch` are reserved for later incarnations of the process. It is 0 up to release 0.3.0.
    successor_count: int = 0

    @property
    def epochs(self) -> range:
        return range(self.epoch, self.epoch + 1 + self.successor_count)


class LogState(Struct, frozen=True, array_like=True, gc=False):
    # Each tick below it is trimmed, in a committed extent, in the loss index, or else `not_requested`.
    final_tick: Tick = MIN_TICK
    # The highest epoch of any extent below `final_tick`.
    final_epoch: Epoch = Epoch(0)
    # The most recent `not_requested` ranges, which a late alert may turn into losses.
    skipped: tuple[TickRange, ...] = ()
    # Holes that a writer has reported as `frontend_down`, and that cannot be fenced yet. When they have left the ring,
    # a new writer cannot learn that reason from the front-end.
    frontend_gaps: tuple[TickRange, ...] = ()
    # `skipped` may lack ranges before this tick.
    forgotten_tick: Tick = MIN_TICK
    # Committed ticks that may have stored gaps which no total includes yet. `final_tick` does not pass them.
    uncounted: tuple[TickRange, ...] = ()


class SlotRecord(Struct, frozen=True, omit_defaults=True):
    slot: SlotId
    # Increases with every change of the record or of the slot's extents and losses.
    version: int = 0
    # Every epoch up to this one is retired unless `list_valid_leases` has it.
    last_epoch: Epoch = Epoch(0)
    # In order of epoch. There is at most one owner, one standby and one auxiliary writer, in that order.
    leases: tuple[Lease, ...] = ()
    logs: dict[Stream, LogState] = {}
    move_count: int = 0
    # The tick until which no server had capacity for the slot. It is MAX_TICK while that lasts. The slot then has no
    # owner, unless the controller hears no readout process at all.
    no_capacity_tick: Tick = MIN_TICK
    # The first tick that this shortage can have kept unsaved.
    shortage_start_tick: Tick = MIN_TICK

    def find_lease(self, role: WriterRole) -> Lease | None:
        for lease in self.leases:
            if lease.role is role:
                return lease
        return None

    def find_writer(self, role: WriterRole) -> Writer | None:
        lease = self.find_lease(role)
        return lease.writer if lease else None

    @property
    def owner(self) -> Writer | None:
        return self.find_writer(WriterRole.OWNER)

    @property
    def is_rebuilding(self) -> bool:
        """Whether a lease stands for the ones that etcd has forgotten, after a rollback or a migration."""
        return any(lease.writer is None for lease in self.leases)

    @property
    def epoch(self) -> Epoch:
        """The epoch that users see. It never decreases."""
        lease = self.find_lease(WriterRole.OWNER)
        return lease.epoch if lease else self.last_epoch

    def list_valid_leases(self) -> list[Lease]:
        return [lease for lease in self.leases if lease.role is not WriterRole.RETIRED]

    def list_retired_epochs(self) -> list[EpochRange]:
        valid = [lease.epochs for lease in self.list_valid_leases()]
        first_epochs, end_epochs = [0, *(epochs.stop for epochs in valid)], [epochs.start for epochs in valid]
        bounds = zip(first_epochs, [*end_epochs, self.last_epoch + 1], strict=True)
        return [(Epoch(first), Epoch(end)) for first, end in bounds if first < end]


def build_recovered_record(record: SlotRecord, spec: ClusterSpec) -> SlotRecord:
    """Replace all leases, known or forgotten, with one retired lease that may have written to any storage node."""
    epoch = Epoch(record.last_epoch + SKIPPED_EPOCH_COUNT)
    nodeset = tuple(
        StorageReplica(node.name, UNKNOWN_BOOT_ID, node.server.rack) for node in spec.list_nodes(NodeKind.STORAGE)
    )
    return replace(
        record, last_epoch=epoch, leases=(Lease(epoch, WriterRole.RETIRED, None, nodeset, spec.replica_count),)
    )
