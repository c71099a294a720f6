"""Which ticks a restarted storage node copies when no controller repairs, as pure functions.

No node knows its copysets, and none can tell that its disk is older. But every saved tick was appended by one epoch to
`replica_count` racks, so a tick that an epoch has on fewer has lost a copy, or was never saved by that epoch.

Each epoch is refilled by itself. Another epoch's copy of the same tick is no substitute: it can be in another nodeset,
and a fence omits it once its lease is dropped.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from runctl.model.identifiers import Epoch
from runctl.model.leases import Lease
from runctl.model.ticks import MIN_TICK, TickRange, intersect_ranges, merge_ranges, subtract_ranges
from runctl.protocol.storage import LogInventory


class Holder(NamedTuple):
    rack: str
    inventory: LogInventory


def list_common_ranges(range_lists: Iterable[list[TickRange]], min_count: int) -> list[TickRange]:
    """Return the ticks that are in at least `min_count` of `range_lists`."""
    # Element i has the ticks that are in more than i of the lists so far.
    levels: list[list[TickRange]] = [[] for _ in range(min_count)]
    for ranges in map(merge_ranges, range_lists):
        for index in reversed(range(min_count)):
            levels[index] = merge_ranges(
                levels[index] + (intersect_ranges(levels[index - 1], ranges) if index else ranges)
            )
    return levels[-1]


def collect_epoch_ranges(inventory: LogInventory) -> dict[Epoch, list[TickRange]]:
    """Return the intact ticks that the node has acknowledged to each epoch."""
    held_ranges = [(held.start_tick, held.end_tick) for held in inventory.held]
    ranges_by_epoch = {epoch: intersect_ranges(ranges, held_ranges) for epoch, ranges in inventory.admitted.items()}
    for held in inventory.held:
        ranges_by_epoch.setdefault(held.epoch, []).append((held.start_tick, held.end_tick))
    return ranges_by_epoch


def plan_refill(
    holders: Mapping[str, Holder], target_node: str, target_rack: str, replica_count: int, leases: Collection[Lease]
) -> dict[tuple[Epoch, str], list[TickRange]]:
    """Return, by epoch and source node, the ticks of one log that `target_node` should hold.

    `holders` includes the nodes of `target_rack`. `leases` are the slot's leases that are not known to be retired.
    """
    copies: defaultdict[Epoch, dict[str, list[TickRange]]] = defaultdict(dict)
    for node, holder in holders.items():
        for epoch, ranges in collect_epoch_ranges(holder.inventory).items():
            copies[epoch][node] = ranges
    trimmed = [(MIN_TICK, holder.inventory.trimmed_tick) for holder in holders.values()]
    plan = {}
    for epoch, ranges_by_node in copies.items():
        nodeset = {replica.node for lease in leases if epoch in lease.epochs for replica in lease.nodeset}
        ranges_by_rack: defaultdict[str, list[TickRange]] = defaultdict(list)
        for node, ranges in ranges_by_node.items():
            # A lease's fence asks only its nodeset, so a member of that counts no copy outside it.
            if node in nodeset or target_node not in nodeset:
                ranges_by_rack[holders[node].rack] += ranges
        excluded = trimmed + ranges_by_rack[target_rack] + list_common_ranges(ranges_by_rack.values(), replica_count)
        for node, ranges in ranges_by_node.items():
            if missing := subtract_ranges(ranges, excluded):
                plan[epoch, node] = missing
    return plan
