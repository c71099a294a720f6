"""Changes of a slot's leases, as pure functions. A replaced lease stays valid until `retire_leases` ends it."""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Epoch
from runctl.model.leases import SUCCESSOR_EPOCH_COUNT, Lease, SlotRecord, Writer, WriterRole

# In the order of their epochs.
ACTIVE_ROLES = (WriterRole.OWNER, WriterRole.STANDBY, WriterRole.AUXILIARY)


class Grant(NamedTuple):
    writer: Writer
    nodeset: tuple[StorageReplica, ...]


def list_active_leases(record: SlotRecord) -> list[Lease]:
    return [lease for lease in record.leases if lease.role in ACTIVE_ROLES]


def assign_writers(record: SlotRecord, grants: Mapping[WriterRole, Grant], replica_count: int) -> SlotRecord:
    """A writer keeps its epoch if its nodeset is unchanged, and the epochs stay in the order of ACTIVE_ROLES."""
    current = list_active_leases(record)
    if grants == {lease.role: (lease.writer, lease.nodeset) for lease in current} and all(
        lease.replica_count == replica_count for lease in current
    ):
        return record
    leases = {
        lease.epoch: replace(lease, role=WriterRole.OUTGOING) if lease in current else lease for lease in record.leases
    }
    last_epoch, min_epoch = record.last_epoch, 0
    for role in filter(grants.__contains__, ACTIVE_ROLES):
        terms = *grants[role], replica_count
        kept = [lease for lease in current if (lease.writer, lease.nodeset, lease.replica_count) == terms]
        if kept and kept[0].epoch > min_epoch:
            granted = Lease(kept[0].epoch, role, *terms, kept[0].successor_count)
        else:
            granted = Lease(Epoch(last_epoch + 1), role, *terms, SUCCESSOR_EPOCH_COUNT)
        leases[granted.epoch] = granted
        last_epoch, min_epoch = max(last_epoch, Epoch(granted.epochs[-1])), granted.epoch
    owner = grants[WriterRole.OWNER].writer if WriterRole.OWNER in grants else None
    has_moved = bool(owner and record.last_epoch) and owner != record.owner
    return replace(
        record, leases=tuple(leases.values()), last_epoch=last_epoch, move_count=record.move_count + has_moved
    )


def retire_leases(record: SlotRecord, epochs: Collection[Epoch]) -> SlotRecord:
    leases = tuple(
        replace(lease, role=WriterRole.RETIRED) if lease.epoch in epochs else lease for lease in record.leases
    )
    return replace(record, leases=leases)
