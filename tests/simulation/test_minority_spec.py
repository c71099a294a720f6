"""A recovery while the only agent that has the applied spec is down."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.store import Snapshot, Transaction
from runctl.model.identifiers import NodeKind
from runctl.model.spec import RunTypeSpec
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.faults import get_host, kill_nodes
from tests.simulation.test_store_rollback import roll_back_store


@pytest.mark.parametrize("is_agent_down", [False, True])
def test_spec_that_one_agent_has_outlives_a_recovery(is_agent_down, monkeypatch):
    run_types = (RunTypeSpec(name="physics"), RunTypeSpec(name="added"))

    async def play_wipe(cluster, oracle, _faults, _is_tolerated):
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, Operator(cluster))
        applied_spec = replace(cluster.spec, generation=2, run_types=run_types)
        cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(applied_spec)}))
        name = cluster.list_names(NodeKind.READOUT)[0]
        host = get_host(cluster, name)
        cluster._agents[host][1].cached_spec = applied_spec
        await asyncio.sleep(2)
        if is_agent_down:
            cluster.kill_server(name)
        for _ in kill_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
            roll_back_store(cluster, oracle, Snapshot([], 1))
        await asyncio.sleep(15)
        if is_agent_down:
            cluster.start_node(name)
            cluster._agents[host][1].cached_spec = applied_spec
        await asyncio.sleep(15)
        assert cluster.read_table(SPEC)[SPEC.prefix].run_types == run_types

    monkeypatch.setattr(scenario, "play_scenario", play_wipe)
    result = scenario.run_seed(1, is_tolerated=True)
    assert not result.failure, result.failure
