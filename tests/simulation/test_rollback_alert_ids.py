"""An alert whose record a rollback has lost is still a duplicate after the recovery."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.runs.dumps import MAX_LISTED_ALERT_COUNT
from runctl.runs.tables import ALERTS, build_alert_key
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.test_rollback_detection import restart_controllers
from tests.simulation.test_store_rollback import roll_back_store

UNLISTED_ALERT = pytest.mark.xfail(
    reason="a dump lists only its first alerts, and no daemon keeps the IDs of the others",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the recovered store lacks the last alert"),
)


@pytest.mark.parametrize(
    ("alert_count", "is_settled"),
    [(1, True), (3, False), pytest.param(MAX_LISTED_ALERT_COUNT + 1, True, marks=UNLISTED_ALERT)],
)
def test_recovery_writes_back_the_ids_of_a_dump(monkeypatch, alert_count, is_settled):
    async def play_rollback(cluster, oracle, _faults, _is_tolerated):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        snapshot = cluster.store.take_snapshot()
        for index in range(alert_count):
            await operator.record_alert(replace(operator.build_alert(0), id=f"alert-{index}"))
            await asyncio.sleep(0.1)
        expected = cluster.read_table(ALERTS)
        await asyncio.sleep(0.5)
        if is_settled:
            await scenario.wait_until(lambda: not cluster.read_control().dumps, 30)
            await asyncio.sleep(1)
        roll_back_store(cluster, oracle, snapshot)
        restart_controllers(cluster)
        await asyncio.sleep(10)
        records = cluster.read_table(ALERTS)
        assert build_alert_key("alert-0", False) in records
        assert records == expected, "the recovered store lacks the last alert"

    monkeypatch.setattr(scenario, "play_scenario", play_rollback)
    result = scenario.run_seed(1, is_tolerated=False)
    assert not result.failure, result.failure
