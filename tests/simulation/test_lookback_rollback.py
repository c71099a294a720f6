"""The recovery of an older store must end within the headroom of a dump's look-back."""

import asyncio

import pytest

from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.runs.tables import DUMPS
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.faults import cut_power
from tests.simulation.test_store_rollback import roll_back_store


async def play_rollback_during_lookback(cluster, oracle, _faults, _is_tolerated):
    """The controllers, an owner and its replica lose power for 1 s, while a look-back has 5 s of headroom."""
    operator = Operator(cluster)
    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    snapshot = cluster.store.take_snapshot()
    await operator.start_run()
    await asyncio.sleep(1)
    await operator.send_alert()
    await asyncio.sleep(0.01)
    record = cluster.read_slot_record(1)
    replica = record.find_lease(WriterRole.OWNER).nodeset[0]
    for _ in cut_power(cluster, [*cluster.list_names(NodeKind.CONTROLLER), record.owner.node, replica.node]):
        roll_back_store(cluster, oracle, snapshot)
        await asyncio.sleep(1)
    await scenario.wait_until_capturing(cluster, operator)
    await scenario.settle_runs(cluster, operator)
    await asyncio.sleep(0.5)
    assert len(cluster.read_table(DUMPS)) == 1
    assert await oracle.check_stored_logs(operator) == 0
    assert oracle.peak_age_s < scenario.MAX_TOLERATED_AGE_S, oracle.peak_age_s


@pytest.mark.parametrize("seed", range(8))
def test_lookback_outlasts_the_recovery_of_an_older_store(seed, monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", play_rollback_during_lookback)
    result = scenario.run_seed(seed, is_tolerated=True)
    assert not result.failure, result.failure
