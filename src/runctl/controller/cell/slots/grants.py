"""Changes of a slot's leases, as pure functions. A replaced lease stays valid until `retire_leases` ends it."""

from collections.abc import Collection

from msgspec.structs import replace

from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Epoch
from runctl.model.leases import SUCCESSOR_EPOCH_COUNT, Lease, SlotRecord, Writer, WriterRole

# In the order of their epochs.
ACTIVE_ROLES = (WriterRole.OWNER, WriterRole.STANDBY, WriterRole.AUXILIARY)


def assign_writers(
    record: SlotRecord,
    owner: Writer | None,
    standby: Writer | None,
    nodeset: tuple[StorageReplica, ...],
    replica_count: int,
    auxiliary: Writer | None = None,
    auxiliary_nodeset: tuple[StorageReplica, ...] = (),
) -> SlotRecord:
    """A writer keeps its epoch if its nodeset is unchanged, and the epochs stay in the order of ACTIVE_ROLES."""
    writers, nodesets = (owner, standby, auxiliary), (nodeset, nodeset, auxiliary_nodeset or nodeset)
    current = [lease for lease in record.leases if lease.role in ACTIVE_ROLES]
    has_same_terms = all(
        (lease.nodeset, lease.replica_count) == (nodesets[ACTIVE_ROLES.index(lease.role)], replica_count)
        for lease in current
    )
    if has_same_terms and writers == tuple(map(record.find_writer, ACTIVE_ROLES)):
        return record
    leases = {
        lease.epoch: replace(lease, role=WriterRole.OUTGOING) if lease in current else lease for lease in record.leases
    }
    last_epoch, min_epoch = record.last_epoch, 0
    for role, writer, role_nodeset in zip(ACTIVE_ROLES, writers, nodesets, strict=True):
        if writer:
            terms = writer, role_nodeset, replica_count
            kept = [lease for lease in current if (lease.writer, lease.nodeset, lease.replica_count) == terms]
            if kept and kept[0].epoch > min_epoch:
                granted = Lease(kept[0].epoch, role, *terms, kept[0].successor_count)
            else:
                granted = Lease(Epoch(last_epoch + 1), role, *terms, SUCCESSOR_EPOCH_COUNT)
            leases[granted.epoch] = granted
            last_epoch, min_epoch = max(last_epoch, Epoch(granted.epochs[-1])), granted.epoch
    has_moved = bool(owner and record.last_epoch) and owner != record.owner
    return replace(
        record, leases=tuple(leases.values()), last_epoch=last_epoch, move_count=record.move_count + has_moved
    )


def retire_leases(record: SlotRecord, epochs: Collection[Epoch]) -> SlotRecord:
    leases = tuple(
        replace(lease, role=WriterRole.RETIRED) if lease.epoch in epochs else lease for lease in record.leases
    )
    return replace(record, leases=leases)
