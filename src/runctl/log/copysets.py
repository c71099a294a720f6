"""Which nodes of its nodeset a writer sends a batch to, as pure functions."""

import math
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from runctl.log.completion import SAMPLE_LIFETIME_S, NodeStatus
from runctl.model.extents import StorageReplica, count_racks, has_shared_row
from runctl.model.leases import Lease
from runctl.protocol.storage import Priority

# Each change of copyset starts a new extent, so a copyset whose nodes make progress is kept for this long.
MIN_COPYSET_LIFETIME_S = 1.0
# A node behind a lossy link answers most probes at once. A writer that returned to it in a dump would fall seconds
# behind before it left the node again, so dumps return to the nodeset's order only after this long.
DUMP_RETURN_DELAY_S = 120.0
# A local copy needs no link and less CPU time, so a writer tries it again sooner, even under load. If the disk is still
# slow, that costs up to MIN_COPYSET_LIFETIME_S of backlog.
LOCAL_RETURN_DELAY_S = 20.0
# One duration is clearly longer than another if it exceeds this multiple of it by more than the jitter.
CLEARLY_SLOWER_FACTOR = 1.25
# Appends of less than this size are late for lack of CPU time or by packet loss, and not because a link is saturated.
MIN_SATURATING_APPEND_BYTES = 2**20


class CopysetChoice(NamedTuple):
    copyset: list[StorageReplica]
    # The nodes from which it was chosen.
    candidates: list[StorageReplica]
    time: float


class NodesetState(NamedTuple):
    working_replicas: list[StorageReplica]
    has_copyset: bool
    min_priority: Priority
    # What an append to the best copyset takes however small it is, or 0 without a copyset.
    latency_s: float


def assess_nodeset(lease: Lease, nodes: Mapping[str, NodeStatus]) -> NodesetState:
    working, has_copyset = list_working_replicas(lease, nodes), has_working_copyset(lease, nodes)
    # A sync may have to wait for the previous one. Round trips do not count: on a saturated link they grow with the
    # window, which would then grow with them.
    latencies_s = {replica.node: 2 * nodes[replica.node].sync_latency_s for replica in working}
    latency_s = find_best_duration(working, lease.replica_count, latencies_s) if has_copyset else 0.0
    return NodesetState(working, has_copyset, find_min_priority(lease, nodes), latency_s)


def list_usable_replicas(lease: Lease, nodes: Mapping[str, NodeStatus]) -> list[StorageReplica]:
    return [replica for replica in lease.nodeset if nodes[replica.node].boot_id == replica.boot_id]


def list_working_replicas(lease: Lease, nodes: Mapping[str, NodeStatus]) -> list[StorageReplica]:
    return [replica for replica in list_usable_replicas(lease, nodes) if not nodes[replica.node].is_stalled]


def has_working_copyset(lease: Lease, nodes: Mapping[str, NodeStatus]) -> bool:
    return count_racks(list_working_replicas(lease, nodes)) >= lease.replica_count


def find_min_priority(lease: Lease, nodes: Mapping[str, NodeStatus]) -> Priority:
    """Return the lowest priority for which a working copyset has space, or for which any had space if none works."""
    replicas = list_working_replicas(lease, nodes) if has_working_copyset(lease, nodes) else lease.nodeset
    for priority in (Priority.RUN, Priority.DUMP):
        admitting = [replica for replica in replicas if nodes[replica.node].min_priority <= priority]
        if count_racks(admitting) >= lease.replica_count:
            return priority
    return Priority.ESSENTIAL


def list_admitting_replicas(lease: Lease, priority: Priority, nodes: Mapping[str, NodeStatus]) -> list[StorageReplica]:
    return [replica for replica in list_usable_replicas(lease, nodes) if nodes[replica.node].min_priority <= priority]


def is_responsive(node: NodeStatus) -> bool:
    return not node.is_overdue and not node.is_stalled


def is_clearly_slower(duration_s: float, other_duration_s: float, jitter_s: float) -> bool:
    return duration_s > CLEARLY_SLOWER_FACTOR * other_duration_s + 2 * jitter_s


def take_copyset(replicas: Iterable[StorageReplica], replica_count: int) -> list[StorageReplica]:
    """Return the first `replica_count` of `replicas` in distinct racks, or nothing if they span fewer racks."""
    by_rack: dict[str, StorageReplica] = {}
    for replica in replicas:
        by_rack.setdefault(replica.rack, replica)
        if len(by_rack) == replica_count:
            return list(by_rack.values())
    return []


def take_row_copyset(
    replicas: Iterable[StorageReplica], replica_count: int, rows_by_rack: Mapping[str, str]
) -> list[StorageReplica]:
    """Like `take_copyset`, in distinct power rows too."""
    chosen: list[StorageReplica] = []
    for replica in replicas:
        if not rows_by_rack or not has_shared_row([*chosen, replica], rows_by_rack):
            chosen.append(replica)
        if len(chosen) >= replica_count and (copyset := take_copyset(chosen, replica_count)):
            return copyset
    return []


def find_best_duration(
    replicas: Iterable[StorageReplica], replica_count: int, durations_s: Mapping[str, float]
) -> float:
    """Return the duration of the slowest node in the fastest copyset of `replicas`, or infinity without a copyset."""
    fastest = take_copyset(sorted(replicas, key=lambda replica: durations_s[replica.node]), replica_count)
    return durations_s[fastest[-1].node] if fastest else math.inf


def choose_copyset(
    previous: CopysetChoice | None,
    lease: Lease,
    priority: Priority,
    nodes: Mapping[str, NodeStatus],
    completions_s: Mapping[str, float],
    jitter_s: float,
    now: float,
    rows_by_rack: Mapping[str, str] = {},
) -> CopysetChoice:
    """Return the copyset for new batches: the first in the nodeset's order that is not clearly slower than the best.

    The controller orders nodesets so that the disks fill evenly, which is why a writer returns to that order.
    Copies share a power row only if the other rows have no fast node, because a slow one could cost a dump its data.
    """
    candidates = list_admitting_replicas(lease, priority, nodes)
    responsive = [replica for replica in candidates if is_responsive(nodes[replica.node])]
    best_s = find_best_duration(responsive, lease.replica_count, completions_s)
    fast = [replica for replica in responsive if not is_clearly_slower(completions_s[replica.node], best_s, jitter_s)]
    kept: list[StorageReplica] = []
    if previous and previous.candidates == candidates:
        age_s = now - previous.time
        if age_s < MIN_COPYSET_LIFETIME_S:
            kept = [replica for replica in previous.copyset if replica in responsive]
        elif age_s < (DUMP_RETURN_DELAY_S if priority is Priority.DUMP else SAMPLE_LIFETIME_S) or best_s > jitter_s:
            kept = [replica for replica in previous.copyset if replica in fast]
            if age_s >= LOCAL_RETURN_DELAY_S and fast and fast[0] == candidates[0] and nodes[fast[0].node].is_local:
                kept.insert(0, fast[0])
    if best_s > jitter_s and (local := _list_relieving_replicas(responsive, nodes, completions_s, best_s, jitter_s)):
        kept = sorted([*local, *kept], key=lambda replica: completions_s[replica.node])
    copyset = take_row_copyset([*kept, *fast], lease.replica_count, rows_by_rack)
    copyset = copyset or take_copyset([*kept, *fast, *responsive, *candidates], lease.replica_count)
    if previous and previous.candidates == candidates and set(copyset) == set(previous.copyset):
        return previous
    return CopysetChoice(copyset, candidates, now)


def _list_relieving_replicas(
    replicas: list[StorageReplica],
    nodes: Mapping[str, NodeStatus],
    completions_s: Mapping[str, float],
    best_s: float,
    jitter_s: float,
) -> list[StorageReplica]:
    """Return those of `replicas` on the writer's own server that are faster than the best copyset under bulk load.

    A copyset is as slow as its slowest node, so a local node shortens no estimate by itself. But with two replicas it
    halves what the writer sends, which then speeds up the remote node too.
    """
    if all(nodes[replica.node].peak_append_bytes < MIN_SATURATING_APPEND_BYTES for replica in replicas):
        return []
    local = [replica for replica in replicas if nodes[replica.node].is_local]
    return [replica for replica in local if is_clearly_slower(best_s, completions_s[replica.node], jitter_s / 2)]


def select_targets(
    choice: CopysetChoice,
    replica_count: int,
    nodes: Mapping[str, NodeStatus],
    synced: Collection[StorageReplica] = (),
    unanswered: Collection[StorageReplica] = (),
    rows_by_rack: Mapping[str, str] = {},
) -> list[StorageReplica]:
    """Return the further replicas that complete a batch's copyset: of responsive nodes if possible, and otherwise any.

    A batch is thus never sent to a spare node when that could not save it sooner, as when all nodes are overloaded.
    """
    replicas = [*unanswered, *choice.copyset, *choice.candidates]
    responsive = [replica for replica in replicas if is_responsive(nodes[replica.node])]
    required_rows = {} if has_shared_row(choice.copyset, rows_by_rack) else rows_by_rack
    copyset = (
        take_row_copyset([*synced, *responsive], replica_count, required_rows)
        or take_copyset([*synced, *responsive], replica_count)
        or take_copyset([*synced, *replicas], replica_count)
    )
    return [replica for replica in copyset if replica not in synced and replica not in unanswered]
