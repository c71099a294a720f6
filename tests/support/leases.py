"""Leases and fence answers for the tests of the log's pure functions. Each storage node is its own rack."""

from runctl.log.fencing import FenceAnswer
from runctl.model.extents import Extent, StorageReplica
from runctl.model.identifiers import Stream
from runctl.model.leases import SUCCESSOR_EPOCH_COUNT, Lease, Writer, WriterRole
from runctl.protocol.storage import FenceEntry, HeldRange, LogInventory

SLOT = 1
STREAM = Stream.RAW


def build_replicas(nodes, boot_id=1):
    return tuple(StorageReplica(node, boot_id, node) for node in nodes)


def build_lease(epoch=1, role=WriterRole.OWNER, nodes="abc", replica_count=2):
    return Lease(epoch, role, Writer(f"writer-{epoch}", 1), build_replicas(nodes), replica_count)


def count_granted_leases(record):
    """Return how many leases the slot has ever had. Each takes its own epoch and those that it reserves."""
    return record.last_epoch // (1 + SUCCESSOR_EPOCH_COUNT)


def build_extent(start_tick, end_tick, epoch=1, nodes="ab"):
    return Extent(start_tick, end_tick, epoch, build_replicas(nodes))


def build_answers(nodes, record, fence_tick=0, held=(), damaged=(), boot_id=1, trimmed_tick=0):
    """Return the answers of `nodes` to a fence that was built from `record`. Epoch 1 wrote the `held` ranges."""
    fence = FenceEntry(SLOT, record.list_retired_epochs(), {STREAM: fence_tick}, {STREAM: 0})
    held_ranges = [HeldRange(*tick_range, 1) for tick_range in held]
    inventories = {STREAM: LogInventory(SLOT, STREAM, trimmed_tick, held_ranges, list(damaged))}
    return {
        replica.node: FenceAnswer(replica, fence, record.last_epoch, inventories)
        for replica in build_replicas(nodes, boot_id)
    }
