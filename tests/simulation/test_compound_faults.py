"""Scripted combinations of faults that the design tolerates. Each must lose nothing."""

import asyncio
import math
from collections import Counter
from contextlib import ExitStack
from itertools import pairwise
from unittest.mock import patch

import pytest

from runctl.etcd.keys import EVENTS, SLOTS
from runctl.model.identifiers import NodeKind
from runctl.model.timing import derive_timing
from tests.simulation import scenario
from tests.simulation.faults import cut_links, get_host, list_slot_nodes
from tests.support.headroom import HeadroomExemption


def list_automatic_moves(cluster):
    events = [event for event in cluster.read_table(EVENTS).values() if event.kind == "slots_moved"]
    return [
        slot
        for event in events
        if event.actor != "operator" and "had no owner" not in event.message
        for slot in event.slots
    ]


def list_move_counts(cluster):
    return [record.move_count for record in cluster.read_table(SLOTS).values()]


def derive_detection_limit(cluster):
    return derive_timing(cluster.spec).eviction_timeout_s + 1


def record_commits(cluster, disk):
    """Return a list that receives the start and end time of each commit."""
    commits, append_durably = [], disk.append_durably

    async def time_commit(*arguments):
        start_time = cluster.loop.time()
        await append_durably(*arguments)
        commits.append((start_time, cluster.loop.time()))

    disk.append_durably = time_commit
    return commits


def derive_age_limit(commits_by_disk, kill_time):
    """An append waits for the commit in progress and for its own. Only the kill makes a fragment wait twice."""
    margin_s = scenario.MAX_FAILOVER_AGE_S
    waits = [
        (start_time, next_end_time if next_start_time < end_time + margin_s else end_time)
        for commits in commits_by_disk
        for (start_time, end_time), (next_start_time, next_end_time) in pairwise([*commits, (math.inf, math.inf)])
    ]
    times = [time for wait in waits if wait[0] - margin_s < kill_time < wait[1] for time in wait]
    return max(max(times) - min(times), *(end_time - start_time for start_time, end_time in waits)) + margin_s


async def kill_owner_while_all_disks_are_slow(cluster, operator):
    """Commits take 1 s on average. Changing replicas or owners gains nothing, and discards the work in progress."""
    cluster.disk_latencies_s.update(dict.fromkeys(cluster.disks, 1.0))
    commits_by_disk = [record_commits(cluster, disk) for disk in cluster.disks.values()]
    await asyncio.sleep(2)
    owner, kill_time = cluster.read_slot_record(1).owner, cluster.loop.time()
    cluster.kill_node(owner.node)
    orphans = set()
    # Until the death is detected, an operator can move slots away from the dead owner, and to it.
    for _ in range(1200):
        orphans.update(record.slot for record in cluster.read_table(SLOTS).values() if record.owner == owner)
        await asyncio.sleep(0.01)
    assert owner not in [record.owner for record in cluster.read_table(SLOTS).values()]
    assert Counter(list_automatic_moves(cluster)) <= Counter(orphans)
    cluster.disk_latencies_s.update(dict.fromkeys(cluster.disks, 0.004))
    await asyncio.sleep(2)
    scenario.MAX_TOLERATED_AGE_S = derive_age_limit(commits_by_disk, kill_time)


async def kill_owner_while_store_commits_are_slow(cluster, operator):
    """The slot moves once, however long its grant takes."""
    commit = cluster.store.commit

    async def commit_slowly(*arguments):
        await asyncio.sleep(cluster.random.uniform(1.0, 1.9))
        return await commit(*arguments)

    with patch.object(cluster.store, "commit", commit_slowly):
        # The operators' moves end within 5 s.
        await asyncio.sleep(12)
        record = cluster.read_slot_record(1)
        cluster.kill_node(record.owner.node)
        await asyncio.sleep(12)
    assert cluster.read_slot_record(1).move_count == record.move_count + 1


async def kill_replica_while_store_reads_are_slow(cluster, operator):
    """The controller must not resign."""
    get_keys, terms = cluster.store.get_keys, cluster.read_terms()

    async def get_keys_slowly(*arguments):
        await asyncio.sleep(1.5)
        return await get_keys(*arguments)

    with patch.object(cluster.store, "get_keys", get_keys_slowly):
        await asyncio.sleep(12)
        node = list_slot_nodes(cluster)[1]
        cluster.kill_node(node)
        await asyncio.sleep(12)
    cluster.start_node(node)
    assert cluster.read_terms() == terms


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    "play_script",
    [
        kill_owner_while_all_disks_are_slow,
        kill_owner_while_store_commits_are_slow,
        kill_replica_while_store_reads_are_slow,
    ],
)
def test_compound_fault_loses_nothing(play_script, seed):
    replacement = patch.object(
        scenario, "inject_single_faults", lambda cluster, operator, _: play_script(cluster, operator)
    )
    # One append then takes up to 4 s, and the operators' look-backs start with as little as 2.5 s of headroom.
    exemption = HeadroomExemption.TESTS_QUEUE if play_script is kill_owner_while_all_disks_are_slow else None
    result = scenario.run_seed(seed, is_tolerated=True, mutate=replacement.start, headroom_exemption=exemption)
    assert not result.failure, result.failure


async def slow_down_all_disks(cluster, operator):
    """An append waits for two commits of at most 2 s each, so only needless replica changes can exceed the limit."""
    with patch.dict(cluster.disk_latencies_s, dict.fromkeys(cluster.disks, 1.0)):
        await asyncio.sleep(14)
    assert list_move_counts(cluster) == [0, 0, 0]


async def detect_dead_owner_while_all_disks_are_slow(cluster, operator):
    """The dead owner's last appends are synced much later, which must not count as evidence that it is alive."""
    with patch.dict(cluster.disk_latencies_s, dict.fromkeys(cluster.disks, 0.4)):
        await asyncio.sleep(3)
        cluster.kill_node(cluster.read_slot_record(1).owner.node)
        await asyncio.sleep(derive_detection_limit(cluster))
        assert list_move_counts(cluster) == [0, 1, 0]
        await asyncio.sleep(4)


async def kill_owner_while_every_commit_takes_one_second(cluster, operator):
    """The oldest fragment waits for two commits of each writer."""
    await asyncio.sleep(cluster.spec.ring_depth_s)
    with ExitStack() as stack:
        for disk in cluster.disks.values():
            stack.enter_context(patch.object(disk, "get_latency", lambda: 0.5))
        await asyncio.sleep(cluster.random.uniform(5, 6))
        cluster.kill_node(cluster.read_slot_record(1).owner.node)
        await asyncio.sleep(10)
    assert list_move_counts(cluster) == [0, 1, 0]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("play_script", "max_age_s"),
    [
        (slow_down_all_disks, 4.4),
        (detect_dead_owner_while_all_disks_are_slow, 3.6),
        (kill_owner_while_every_commit_takes_one_second, 4.4),
    ],
)
def test_slow_disks_cost_only_their_latency(play_script, max_age_s, seed):
    scenario.run_script(play_script, seed, max_age_s=max_age_s)


def test_storage_nodes_that_only_the_controllers_reach_are_replaced_instead_of_their_writers():
    async def play_script(cluster, _operator):
        sides = list_slot_nodes(cluster)[1:3], cluster.list_names(NodeKind.READOUT)
        for _ in cut_links(cluster, *([get_host(cluster, name) for name in side] for side in sides)):
            await asyncio.sleep(cluster.spec.ring_depth_s + 2)
        assert list_automatic_moves(cluster) == []

    scenario.run_script(play_script, max_age_s=4.0)
