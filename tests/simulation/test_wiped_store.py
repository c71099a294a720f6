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
