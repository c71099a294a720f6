"""Which ticks a restarted storage node copies when no controller repairs, as pure functions.

No node knows its copysets, and none can tell that its disk is older. But every saved tick was appended by one epoch to
`replica_count` racks, so a tick that no epoch has on that many has lost a copy, or was never saved.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from runctl.model.identifiers import Epoch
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


def list_replicated_ranges(holders: Collection[Holder], replica_count: int) -> list[TickRange]:
    """Return the ticks that are trimmed, or that `replica_count` racks hold for one epoch."""
    copies: defaultdict[Epoch, defaultdict[str, list[TickRange]]] = defaultdict(lambda: defaultdict(list))
    for rack, inventory in holders:
        for held in inventory.held:
            copies[held.epoch][rack].append((held.start_tick, held.end_tick))
        for epoch, ranges in inventory.admitted.items():
            copies[epoch][rack] += subtract_ranges(ranges, inventory.damaged)
    replicated = [(MIN_TICK, holder.inventory.trimmed_tick) for holder in holders]
    for ranges_by_rack in copies.values():
        replicated += list_common_ranges(ranges_by_rack.values(), replica_count)
    return merge_ranges(replicated)


def plan_refill(
    holders: Mapping[str, Holder], target_rack: str, replica_count: int, may_copy: Callable[[Epoch], bool]
) -> dict[str, list[TickRange]]:
    """Return, by source node, the ticks of one log that need a copy in `target_rack`. `holders` includes that rack."""
    excluded = list_replicated_ranges(holders.values(), replica_count)
    for rack, inventory in holders.values():
        excluded += [(held.start_tick, held.end_tick) for held in inventory.held if rack == target_rack]
    plan = {}
    for node, (_, inventory) in holders.items():
        offered = [(held.start_tick, held.end_tick) for held in inventory.held if may_copy(held.epoch)]
        if ranges := subtract_ranges(offered, excluded):
            plan[node] = ranges
    return plan
