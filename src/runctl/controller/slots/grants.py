"""Changes of a slot's leases, as pure functions. A replaced lease stays valid until `retire_leases` ends it."""

from collections.abc import Collection

from msgspec.structs import replace

from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Epoch
from runctl.model.leases import Lease, SlotRecord, Writer, WriterRole


def assign_writers(
    record: SlotRecord,
    owner: Writer | None,
    standby: Writer | None,
    nodeset: tuple[StorageReplica, ...],
    replica_count: int,
) -> SlotRecord:
    """A writer keeps its epoch if its nodeset is unchanged, and the standby's epoch stays above the owner's."""
    current = [lease for lease in record.leases if lease.role in (WriterRole.OWNER, WriterRole.STANDBY)]
    expected = [(writer, nodeset, replica_count) for writer in (owner, standby) if writer]
    if [(lease.writer, lease.nodeset, lease.replica_count) for lease in current] == expected:
        return record
    leases = {
        lease.epoch: replace(lease, role=WriterRole.OUTGOING) if lease in current else lease for lease in record.leases
    }
    last_epoch, min_epoch = record.last_epoch, 0
    for role, writer in ((WriterRole.OWNER, owner), (WriterRole.STANDBY, standby)):
        if writer:
            terms = writer, nodeset, replica_count
            kept = [lease.epoch for lease in current if (lease.writer, lease.nodeset, lease.replica_count) == terms]
            epoch = kept[0] if kept and kept[0] > min_epoch else Epoch(last_epoch + 1)
            leases[epoch] = Lease(epoch, role, *terms)
            last_epoch, min_epoch = max(last_epoch, epoch), epoch
    has_moved = bool(owner and record.last_epoch) and owner != record.owner
    return replace(
        record, leases=tuple(leases.values()), last_epoch=last_epoch, move_count=record.move_count + has_moved
    )


def retire_leases(record: SlotRecord, epochs: Collection[Epoch]) -> SlotRecord:
    leases = tuple(
        replace(lease, role=WriterRole.RETIRED) if lease.epoch in epochs else lease for lease in record.leases
    )
    return replace(record, leases=leases)
