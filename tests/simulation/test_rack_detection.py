"""The failure of a whole rack moves its slots, and its stalls move nothing."""

import asyncio
import itertools

import pytest

from runctl.etcd.keys import SLOTS
from runctl.model.identifiers import NodeKind
from runctl.model.spec import FIRST_CELL
from runctl.model.timing import STALL_TOLERANCE_S, derive_timing
from tests.simulation import faults, scenario
from tests.simulation.commands import Operator
from tests.simulation.faults import pause_nodes
from tests.simulation.health_checks import run_health_script
from tests.simulation.virtual_cluster import CONTROLLER_KINDS, FRONTEND

RACKS = ("rack0", "rack1", "rack2")


def list_rack_nodes(cluster, rack):
    return [name for name, node in cluster.nodes.items() if node.server.rack == rack]


def list_hosts(cluster, names):
    return [faults.get_host(cluster, name) for name in names]


def get_members(cluster):
    """Return each daemon as the active controller that receives its heartbeats sees it."""
    return cluster.get_active_term(None).membership.members | cluster.get_active_term(FIRST_CELL).membership.members


def choose_standby_rack(cluster):
    active_racks = {cluster.nodes[name].server.rack for name in cluster.list_active_controllers()}
    return next(rack for rack in RACKS if rack not in active_racks)


def list_move_counts(cluster):
    return [record.move_count for record in cluster.read_table(SLOTS).values()]


def list_owners(cluster):
    return {record.owner.node for record in cluster.read_table(SLOTS).values() if record.owner}


def isolate_nodes(cluster, names):
    return faults.cut_links(cluster, list_hosts(cluster, names), faults.list_hosts(cluster))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("stall_nodes", [pause_nodes, isolate_nodes])
def test_stall_of_a_whole_rack_moves_nothing(stall_nodes, seed):
    async def play_script(cluster, operator):
        move_counts, terms = list_move_counts(cluster), cluster.read_terms()
        for rack in 3 * RACKS:
            for _ in stall_nodes(cluster, list_rack_nodes(cluster, rack)):
                await asyncio.sleep(STALL_TOLERANCE_S)
            await asyncio.sleep(cluster.random.uniform(1.0, 1.1))
        assert (list_move_counts(cluster), cluster.read_terms()) == (move_counts, terms)

    scenario.run_script(play_script, seed)


@pytest.mark.parametrize("seed", range(3))
def test_rack_that_is_cut_off_only_from_the_controllers_keeps_its_slots(seed):
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        move_counts, hosts = (
            list_move_counts(cluster),
            list_hosts(cluster, list_rack_nodes(cluster, choose_standby_rack(cluster))),
        )
        for _ in faults.cut_links(cluster, hosts, list_hosts(cluster, cluster.list_names(NodeKind.CONTROLLER))):
            await asyncio.sleep(3)
        assert list_move_counts(cluster) == move_counts

    scenario.run_script(play_script, seed)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("stall_nodes", [pause_nodes, isolate_nodes])
def test_outage_of_2_s_of_a_whole_rack_moves_nothing(stall_nodes, seed):
    async def play_script(cluster, operator):
        await asyncio.sleep(0.1)
        for rack in 3 * RACKS:
            for _ in stall_nodes(cluster, list_rack_nodes(cluster, rack)):
                await asyncio.sleep(2)
            await asyncio.sleep(cluster.random.uniform(2, 4))
        assert list_move_counts(cluster) == [0, 0, 0]

    scenario.run_script(play_script, seed, max_age_s=scenario.MAX_FAILOVER_AGE_S)


@pytest.mark.parametrize("seed", range(3))
def test_rack_that_receives_nothing_loses_its_slots(seed):
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        names = list_rack_nodes(cluster, choose_standby_rack(cluster))
        links = list(itertools.product(faults.list_hosts(cluster), list_hosts(cluster, names)))
        assert list_owners(cluster) & set(names)
        cluster.fabric.cut_counts.update(links)
        await asyncio.sleep(derive_timing(cluster.spec).eviction_timeout_s + 2)
        assert not list_owners(cluster) & set(names)
        cluster.fabric.cut_counts.subtract(links)
        await asyncio.sleep(5)
        assert all(get_members(cluster)[name].is_alive for name in names)

    scenario.run_script(play_script, seed, max_age_s=1.5)


def test_stalled_server_does_not_expire_with_another_rack():
    async def play_script(cluster, operator):
        timing, names = derive_timing(cluster.spec), list_rack_nodes(cluster, choose_standby_rack(cluster))
        members = get_members(cluster)
        stalled_name = next(name for name in cluster.list_names(NodeKind.READOUT) if name not in names)
        for _ in faults.cut_power(cluster, names):
            await asyncio.sleep(timing.failure_timeout_s + timing.heartbeat_interval_s - STALL_TOLERANCE_S)
            for _ in pause_nodes(cluster, [stalled_name]):
                await asyncio.sleep(STALL_TOLERANCE_S)
                assert [name for name in (*names, stalled_name) if members[name].is_alive] == [stalled_name]

    scenario.run_script(play_script)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fail_nodes", [pause_nodes, isolate_nodes, faults.cut_power])
def test_outage_of_all_controllers_moves_nothing_while_the_frontend_is_down(fail_nodes, seed, monkeypatch):
    async def play_scenario(cluster, *_):
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, Operator(cluster))
        for _ in faults.cut_links(cluster, [FRONTEND.host], faults.list_hosts(cluster)):
            await asyncio.sleep(5)
            move_counts = list_move_counts(cluster)
            for _ in fail_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
                await asyncio.sleep(5 + cluster.random.random())
            await asyncio.sleep(5)
            assert list_move_counts(cluster) == move_counts

    monkeypatch.setattr(scenario, "play_scenario", play_scenario)
    result = scenario.run_seed(seed, is_tolerated=True)
    assert not result.failure, result.failure


@pytest.mark.parametrize("duration_s", [0.3, 0.5, 1.5, 3.5])
@pytest.mark.parametrize("has_run", [False, True])
@pytest.mark.parametrize("is_frontend_down", [False, True])
def test_short_isolation_of_all_controllers_moves_nothing(is_frontend_down, has_run, duration_s, monkeypatch):
    async def play_scenario(cluster, *_):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        if has_run:
            await operator.start_run()
        for _ in faults.cut_links(cluster, [FRONTEND.host] if is_frontend_down else [], faults.list_hosts(cluster)):
            await asyncio.sleep(3 + cluster.random.random())
            move_counts = list_move_counts(cluster)
            for _ in isolate_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
                await asyncio.sleep(duration_s)
            await asyncio.sleep(5)
            assert list_move_counts(cluster) == move_counts

    monkeypatch.setattr(scenario, "play_scenario", play_scenario)
    result = scenario.run_seed(1, is_tolerated=True)
    assert not result.failure, result.failure


@pytest.mark.parametrize("has_stalling_node", [False, True])
def test_controller_that_reaches_a_minority_replaces_failed_owners(has_stalling_node):
    async def play_script(cluster, operator):
        active_rack = cluster.nodes[cluster.read_term(FIRST_CELL).node].server.rack
        names = [name for rack in RACKS if rack != active_rack for name in list_rack_nodes(cluster, rack)]
        assert list_owners(cluster) & set(names)
        for _ in faults.cut_power(cluster, names):
            for _ in range(13):
                for _ in pause_nodes(cluster, list_rack_nodes(cluster, "rack3") if has_stalling_node else []):
                    await asyncio.sleep(STALL_TOLERANCE_S)
                await asyncio.sleep(0.07)
            assert not list_owners(cluster) & set(names)

    # A slot that loses both its writers waits for their eviction.
    scenario.run_script(play_script, max_age_s=4 + scenario.MAX_FAILOVER_AGE_S)


@pytest.mark.parametrize("cell", CONTROLLER_KINDS)
def test_controllers_that_reach_only_etcd_stop_replacing_each_other_and_recover_at_once(cell):
    async def play_script(cluster, operator):
        hosts = list_hosts(cluster, cluster.list_names(NodeKind.CONTROLLER))
        for _ in faults.cut_links(cluster, hosts, list_hosts(cluster, cluster.nodes)):
            await asyncio.sleep(75)
            term = cluster.read_term(cell).term
            await asyncio.sleep(20)
            assert cluster.read_term(cell).term <= term + 2
            cluster.kill_node(name := cluster.read_term(cell).node)
        await asyncio.sleep(4)
        assert cluster.read_term(cell).node != name

    run_health_script(play_script)
