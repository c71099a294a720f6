"""How much space each storage node reserves, so that dumps fit in whatever order the writers fill the disks."""

from collections import Counter
from collections.abc import Iterable


def compute_reserve_fraction(node_racks: Iterable[str], replica_count: int) -> float:
    """Return each node's reserve in units of one copy of one dump. `node_racks` has the rack of each node.

    It holds two dumps, and one after the loss of any rack.
    """
    node_counts = sorted(Counter(node_racks).values())
    return max(
        2 * _compute_dump_share(node_counts, replica_count), _compute_dump_share(node_counts[:-1], replica_count)
    )


def _compute_dump_share(node_counts: list[int], replica_count: int) -> float:
    """`node_counts` has the size of each rack, in ascending order.

    Writers need `replica_count` racks with space, so the space of the largest `replica_count` - 1 may stay unused.
    The others must not fill up, and each holds at most one copy of a tick.
    """
    filled_counts = node_counts[: max(1, len(node_counts) - replica_count + 1)]
    return min(len(filled_counts), replica_count) / max(1, sum(filled_counts))
