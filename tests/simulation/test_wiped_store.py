"""Every etcd member and controller is wiped, in a cluster whose daemons started before the latest `apply`."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.store import Snapshot, Transaction
from runctl.model.identifiers import NodeKind
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.faults import kill_nodes
from tests.simulation.test_store_rollback import roll_back_store
from tests.simulation.virtual_cluster import replicate_cell, use_two_replicas


@pytest.mark.parametrize(("boot_generation", "applied_generation"), [(0, 1), (0, 3), (1, 3)])
def test_recovery_grants_leases_and_reuses_no_generation(boot_generation, applied_generation, monkeypatch):
    async def play_wipe(cluster, oracle, _faults, _is_tolerated):
        operator = Operator(cluster)
        applied_spec = replace(cluster.spec, generation=applied_generation)
        cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(applied_spec)}))
        cluster.spec = replace(cluster.spec, generation=boot_generation)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        await operator.start_run()
        await asyncio.sleep(2)
        for _ in kill_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
            roll_back_store(cluster, oracle, Snapshot([], 1))
        await asyncio.sleep(1.5 * cluster.spec.ring_depth_s)
        await scenario.wait_until_capturing(cluster, operator)
        await scenario.settle_runs(cluster, operator)
        await asyncio.sleep(0.5)
        assert await oracle.check_stored_logs(operator) == 0
        assert cluster.read_table(SPEC)[SPEC.prefix].generation > applied_generation

    monkeypatch.setattr(scenario, "play_scenario", play_wipe)
    result = scenario.run_seed(1, is_tolerated=True)
    assert not result.failure, result.failure


@pytest.mark.parametrize("are_first_agents_current", [True, False])
def test_controllers_with_an_old_bundle_recover_the_spec_of_the_agents(are_first_agents_current, monkeypatch):
    async def play_wipe(cluster, oracle, _faults, _is_tolerated):
        operator, bundle_spec = Operator(cluster), replace(cluster.spec, generation=0)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        applied_spec = replace(replicate_cell(cluster.spec, 2), generation=2)
        cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(applied_spec)}))
        await cluster.extend_cluster(applied_spec)
        for _, agent in cluster._agents.values() if are_first_agents_current else ():
            agent.cached_spec = applied_spec
        operator = Operator(cluster)
        await asyncio.sleep(5)
        await operator.start_run()
        await asyncio.sleep(2)
        for name in cluster.list_names(NodeKind.CONTROLLER):
            cluster.kill_server(name)
        roll_back_store(cluster, oracle, Snapshot([], 1))
        cluster.spec = bundle_spec
        for node in bundle_spec.list_nodes(NodeKind.CONTROLLER):
            cluster.start_node(node.name)
        await asyncio.sleep(0)
        cluster.spec = applied_spec
        async with asyncio.timeout(10):
            while not cluster.read_table(SPEC):
                await asyncio.sleep(0.01)
        assert cluster.read_table(SPEC)[SPEC.prefix] == applied_spec
        for name in cluster.list_names(NodeKind.CONTROLLER):
            cluster.start_node(name)
        await asyncio.sleep(1.5 * cluster.spec.ring_depth_s)
        await scenario.wait_until_capturing(cluster, operator)
        await scenario.settle_runs(cluster, operator)
        await asyncio.sleep(0.5)
        assert await oracle.check_stored_logs(operator) == 0

    monkeypatch.setattr(scenario, "play_scenario", play_wipe)
    result = scenario.run_seed(1, is_tolerated=True, edit_spec=use_two_replicas)
    assert not result.failure, result.failure
