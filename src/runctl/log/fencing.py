"""What the answers to fences prove, as pure functions.

A saved tick is on every node of some copyset. So if each copyset has a fenced node that cannot have lost anything,
the answers hold every saved tick, and no more can be saved. A restarted node may have an older disk, so a copyset
without such a node proves the same only when all its nodes have answered (F3).
"""

from collections.abc import Collection, Mapping, Sequence
from itertools import pairwise
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import replace

from runctl.model.extents import Extent, StorageReplica, count_racks, merge_extents, select_extents
from runctl.model.identifiers import Epoch, Stream
from runctl.model.leases import UNKNOWN_BOOT_ID, Lease, SlotRecord
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, TickSet, subtract_ranges
from runctl.protocol.storage import FenceEntry, HeldRange, LogInventory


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


def omit_dropped_epochs(
    answer: FenceAnswer,
    stream: Stream,
    record: SlotRecord,
    answers: Mapping[str, FenceAnswer],
    lost_nodes: Collection[str],
    unrequested: Sequence[TickRange] = (),
) -> FenceAnswer:
    """Return `answer` without the ticks that only epochs whose leases have been dropped have appended.

    All that those epochs saved is in the log (F6). A node that missed their fence may since have admitted more (F4).

    If it has acknowledged such a tick to a listed lease as well, its answer lists that admission, and the tick is kept.

    Releases up to 0.3.0 stored no admissions, which matters while one of their leases is listed. If that lease saved
    the tick, the rest of its copyset has it too, and the lease is not fenced before they answer (F3). So the tick is
    kept only if `answers` and `lost_nodes` show a whole copyset of which no node can prove its absence. Even then it is
    omitted if it is in `unrequested`, which has ticks that no lease can have been asked to save.
    """
    inventory = answer.inventories[stream]

    def is_dropped(epoch: Epoch) -> bool:
        return epoch <= record.last_epoch and not any(epoch in lease.epochs for lease in record.leases)

    def may_have_lost_ticks(replica: StorageReplica) -> bool:
        other = answers.get(replica.node)
        return replica.node in lost_nodes if other is None else other.replica != replica or other.has_damage

    def may_have_saved_any_tick(lease: Lease) -> bool:
        # Leases have reserved epochs since the release that stores admissions.
        if lease.successor_count:
            return False
        replicas = [replica for replica in lease.nodeset if replica.node == answer.replica.node]
        has_restarted = any(replica.boot_id != answer.replica.boot_id for replica in replicas)
        return has_restarted and count_racks(filter(may_have_lost_ticks, lease.nodeset)) >= lease.replica_count

    dropped = [held for held in inventory.held if is_dropped(held.epoch)]
    if not dropped or any(lease.writer is None for lease in record.leases):
        return answer
    all_ticks = [(MIN_TICK, MAX_TICK)]
    omitted_ticks = TickSet(list(unrequested) if any(map(may_have_saved_any_tick, record.leases)) else all_ticks)
    kept = [
        HeldRange(*part, held.epoch)
        for held in dropped
        for part in omitted_ticks.list_missing_ranges(held.start_tick, held.end_tick)
    ]
    admitted = [
        Extent(*ticks, epoch, ())
        for epoch, ranges in inventory.admitted.items()
        if not is_dropped(epoch)
        for ticks in ranges
    ]
    other_ticks = subtract_ranges(all_ticks, [(held.start_tick, held.end_tick) for held in dropped])
    other_ticks += [(held.start_tick, held.end_tick) for held in kept]
    kept += [HeldRange(part.start_tick, part.end_tick, part.epoch) for part in select_extents(admitted, other_ticks)]
    kept += [held for held in inventory.held if not is_dropped(held.epoch)]
    return replace(answer, inventories={stream: replace(inventory, held=sorted(kept, key=attrgetter("start_tick")))})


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
