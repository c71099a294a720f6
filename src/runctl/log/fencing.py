"""What the answers to fences prove, as pure functions.

A saved tick is on every node of some copyset. So if each copyset has a fenced node that cannot have lost anything,
the answers hold every saved tick, and no more can be saved. A restarted node may have an older disk, so a copyset
without such a node proves the same only when all its nodes have answered (F3).
"""

from collections.abc import Collection, Mapping
from itertools import pairwise

from msgspec import Struct

from runctl.model.extents import Extent, StorageReplica, count_racks, merge_extents
from runctl.model.identifiers import Epoch, Stream
from runctl.model.leases import UNKNOWN_BOOT_ID, Lease
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, TickSet
from runctl.protocol.storage import FenceEntry, LogInventory


class FenceAnswer(Struct, frozen=True):
    replica: StorageReplica
    fence: FenceEntry
    # The record's last epoch when the fence was sent. The answer says nothing about later ones.
    last_epoch: Epoch
    inventories: dict[Stream, LogInventory]

    @property
    def has_damage(self) -> bool:
        final_ticks = self.fence.final_ticks
        return any(end > final_ticks[stream] for stream, log in self.inventories.items() for _, end in log.damaged)

    def get_fence_tick(self, epoch: Epoch, stream: Stream) -> Tick:
        """Return the tick below which the node has refused the appends of `epoch` since it answered."""
        if epoch > self.last_epoch:
            return MIN_TICK
        is_retired = any(first <= epoch < end for first, end in self.fence.retired_epochs)
        return MAX_TICK if is_retired else self.fence.fence_ticks[stream]


def compute_fenced_tick(
    lease: Lease, stream: Stream, answers: Mapping[str, FenceAnswer], lost_nodes: Collection[str] = ()
) -> Tick:
    """Return the tick below which `lease` is fenced. `lost_nodes` count as restarted and empty."""
    ticks = dict.fromkeys(lost_nodes, MAX_TICK)
    ticks |= {node: answer.get_fence_tick(lease.epoch, stream) for node, answer in answers.items()}
    intact = {answer.replica for answer in answers.values() if not answer.has_damage}
    for tick in sorted(set(ticks.values()), reverse=True):
        unanswered = [replica for replica in lease.nodeset if ticks.get(replica.node, MIN_TICK) < tick]
        unproven = [replica for replica in lease.nodeset if replica in unanswered or replica not in intact]
        if not unanswered or count_racks(unproven) < lease.replica_count:
            return tick
    return MIN_TICK


def list_blocking_nodes(
    lease: Lease, answers: Mapping[str, FenceAnswer], silent_nodes: Collection[str], lost_nodes: Collection[str]
) -> list[str]:
    """Return the `silent_nodes` of `lease` if it cannot be fenced without them, even once all others have answered.

    With the nodeset a, b, c and two replicas, every copyset has a or b. So a silent c blocks nothing, unless a or b is
    silent too, or has restarted, or has damage.
    """

    def can_prove_absence(replica: StorageReplica) -> bool:
        if replica.node in silent_nodes or replica.node in lost_nodes:
            return False
        answer = answers.get(replica.node)
        if answer is None:
            return replica.boot_id != UNKNOWN_BOOT_ID
        return answer.replica == replica and not answer.has_damage

    if count_racks(replica for replica in lease.nodeset if not can_prove_absence(replica)) < lease.replica_count:
        return []
    return [
        replica.node for replica in lease.nodeset if replica.node in silent_nodes and replica.node not in lost_nodes
    ]


def list_found_extents(answers: Collection[FenceAnswer], stream: Stream, excluded: list[TickRange]) -> list[Extent]:
    """Return the ticks outside `excluded` that any answer holds, each with all its holders, however few."""
    if not answers:
        return []
    excluded_ticks = TickSet(excluded)
    copies = [
        Extent(*part, held.epoch, (answer.replica,))
        for answer in answers
        for held in answer.inventories[stream].held
        for part in excluded_ticks.list_missing_ranges(held.start_tick, held.end_tick)
    ]
    # The holders change only at these ticks.
    boundaries = sorted({tick for copy in copies for tick in (copy.start_tick, copy.end_tick)})
    unstarted = sorted(copies, reverse=True)
    holders: list[Extent] = []
    found = []
    for start_tick, end_tick in pairwise(boundaries):
        holders = [copy for copy in holders if copy.end_tick > start_tick]
        while unstarted and unstarted[-1].start_tick == start_tick:
            holders.append(unstarted.pop())
        if holders:
            replicas = tuple(sorted(copy.replicas[0] for copy in holders))
            found.append(Extent(start_tick, end_tick, max(copy.epoch for copy in holders), replicas))
    return merge_extents(found)
