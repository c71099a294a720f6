from collections import Counter

import pytest
from msgspec.structs import replace

from runctl.model.processes import ReplicaRecord
from runctl.model.spec import ClusterSpec, PlacementSpec, ProcessSpec, ServerSpec
from runctl.process_control.placement import ProcessSnapshot, plan_processes

SERVERS = tuple(
    ServerSpec(name=f"{rack}{index}", site="lab", rack=rack, host="", cpus=1, memory_bytes=100, labels={"index": index})
    for rack in "abc"
    for index in "12"
)
WORKER = ProcessSpec(name="worker", command=("work",), replicas=3)


def compute_plan(processes, replicas=None, **options):
    defaults = {"reachable_servers": {server.name for server in SERVERS}, "is_available": lambda name: True}
    spec = ClusterSpec(name="test", servers=SERVERS, processes=tuple(processes))
    return plan_processes(ProcessSnapshot(spec=spec, replicas=replicas or {}, **defaults | options))


def place_replicas(*processes):
    records = [
        ReplicaRecord(process=process, index=index, server=server, epoch=1)
        for process, index, server, _ in compute_plan(processes).placements
    ]
    return {record.name: record for record in records}


def list_moves(plan):
    return [(placement.replica_index, placement.server) for placement in plan.placements]


def test_replicas_spread_over_racks_and_servers():
    assert [replica.server for replica in place_replicas(WORKER).values()] == ["a1", "b1", "c1"]
    replicas = place_replicas(WORKER, replace(WORKER, name="other", replicas=9))
    assert set(Counter(replica.server for replica in replicas.values()).values()) == {2}


def test_constraints_and_resources_limit_placement():
    constrained = replace(WORKER, replicas=20, cpus=0.1, placement=PlacementSpec(rack="b", labels={"index": "2"}))
    assert [replica.server for replica in place_replicas(constrained).values()] == 10 * ["b2"]
    assert len(place_replicas(replace(WORKER, replicas=20, memory_bytes=51))) == 6


def test_a_required_process_gets_scarce_resources_first():
    replicas = place_replicas(replace(WORKER, replicas=6, cpus=1), replace(WORKER, name="vital", cpus=1, required=True))
    assert Counter(replica.process.name for replica in replicas.values()) == {"vital": 3, "worker": 3}


def test_settings_that_a_replica_does_not_see_restart_nothing():
    edited = replace(WORKER, required=True, order=5, placement=PlacementSpec(site="lab"))
    assert compute_plan([edited], place_replicas(WORKER)).is_converged


def test_a_rollout_replaces_one_working_replica_at_a_time_and_in_place():
    full = replace(WORKER, cpus=1)
    replicas, edited = place_replicas(full), replace(full, command=("new",))
    assert list_moves(compute_plan([edited], replicas)) == [(0, "a1")]
    assert list_moves(compute_plan([edited], replicas, is_available=lambda name: name != "worker-2")) == [(2, "c1")]


def test_first_server_that_returns_does_not_get_the_replicas_of_all_others():
    replicas, options = place_replicas(WORKER), {"reachable_servers": {"a1"}, "lost_servers": {"b1", "c1"}}
    assert list_moves(compute_plan([WORKER], replicas, returning_servers={"a1"}, **options)) == []
    assert list_moves(compute_plan([WORKER], replicas, **options)) == [(1, "a1"), (2, "a1")]


def test_a_dump_defers_everything_except_the_replacement_of_a_lost_replica():
    replicas = place_replicas(WORKER)
    edited = replace(WORKER, command=("new",), replicas=2)
    options = {"reachable_servers": {"a1", "a2"}, "lost_servers": {"b1"}, "draining_servers": {"a1"}}
    plan = compute_plan([edited], replicas, is_dump_in_progress=True, **options)
    assert (list_moves(plan), plan.removals) == ([(1, "a2")], [])
    assert compute_plan([edited], replicas, **options).removals == ["worker-2"]


def test_a_pinned_replica_keeps_its_record_while_its_server_is_lost():
    pinned = replace(WORKER, placement=PlacementSpec(server="a1"))
    plan = compute_plan([pinned], place_replicas(pinned), reachable_servers={"b1"}, lost_servers={"a1"})
    assert (plan.placements, plan.removals) == ([], [])


def test_replicas_that_no_server_can_take_do_not_stall_a_rollout():
    oversized = replace(WORKER, replicas=8, cpus=1)
    replicas = place_replicas(oversized)
    plan = compute_plan([replace(oversized, command=("new",))], replicas, is_available=replicas.__contains__)
    assert list_moves(plan) == [(0, "a1")]


def test_a_halted_rollout_replaces_nothing_and_a_lost_replica_keeps_its_version():
    replicas, edited = place_replicas(WORKER), replace(WORKER, command=("new",))
    options = {"reachable_servers": {"a1", "a2", "c1"}, "lost_servers": {"b1"}, "is_available": lambda name: False}
    plan = compute_plan([edited], replicas, fallback_versions={"worker": replicas["worker-0"].process}, **options)
    assert [(placement.replica_index, placement.process.command) for placement in plan.placements] == [(1, ("work",))]


def test_replicas_are_not_removed_while_the_remaining_ones_are_unproven():
    replicas, smaller = place_replicas(WORKER), replace(WORKER, replicas=1)
    assert compute_plan([smaller], replicas, unproven_processes={"worker"}).removals == []


def plan_spreading(servers, process=WORKER, **options):
    """Return the plan for one replica on each of `servers`, of which the last is the newest."""
    template = replace(process, replicas=1, placement=PlacementSpec())
    records = [
        ReplicaRecord(process=template, index=index, server=server, epoch=index + 1)
        for index, server in enumerate(servers)
    ]
    replicas = {record.name: record for record in records}
    return compute_plan([replace(process, replicas=len(servers))], replicas, **options)


@pytest.mark.parametrize(
    ("servers", "rack", "expected_moves"),
    [
        (["a1", "a1"], None, [(1, "b1")]),
        (["a1", "a1", "a1"], None, [(2, "b1")]),
        (["a1", "a1"], "a", [(1, "a2")]),
        (["a1", "a2"], None, []),
        (["a1", "a1", "b1"], None, []),
        (["a1"], None, []),
    ],
)
def test_one_replica_moves_if_all_share_a_server(servers, rack, expected_moves):
    plan = plan_spreading(servers, replace(WORKER, placement=PlacementSpec(rack=rack)))
    assert (list_moves(plan), plan.is_converged) == (expected_moves, not expected_moves)


@pytest.mark.parametrize(
    "options",
    [
        {"is_dump_in_progress": True},
        {"is_available": lambda name: name != "worker-0"},
        {"reachable_servers": {"b1"}},
        {"reachable_servers": {"a1", "b1"}, "returning_servers": {"b1"}},
    ],
    ids=["dump", "failed replica", "silent server", "returning target"],
)
def test_spreading_is_deferred(options):
    plan = plan_spreading(["a1", "a1"], **options)
    assert (list_moves(plan), plan.is_converged) == ([], False)


@pytest.mark.parametrize(
    ("replica_count", "is_required", "broken_replicas", "expected_indexes"),
    [(3, True, (), []), (3, True, {"worker-1"}, [0]), (2, False, {"worker-1"}, [0]), (2, True, {"worker-1"}, [])],
)
def test_drain_passes_a_broken_replica_unless_no_required_one_would_work(
    replica_count, is_required, broken_replicas, expected_indexes
):
    process = replace(WORKER, replicas=replica_count, required=is_required)
    replicas = place_replicas(process)
    plan = compute_plan(
        [process],
        replicas,
        draining_servers={replicas["worker-0"].server},
        broken_replicas=broken_replicas,
        is_available=lambda name: name != "worker-1",
    )
    assert [index for index, _ in list_moves(plan)] == expected_indexes


def test_replica_that_cannot_leave_its_drained_server_does_not_stall_a_rollout():
    process = replace(WORKER, replicas=len(SERVERS), cpus=1)
    replicas = place_replicas(process)
    plan = compute_plan([replace(process, command=("new",))], replicas, draining_servers={replicas["worker-0"].server})
    assert list_moves(plan) == [(1, replicas["worker-1"].server)]
