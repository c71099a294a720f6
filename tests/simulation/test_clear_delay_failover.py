"""`degraded` lasts CLEAR_DELAY_S longer than a stall, even if the cell's controller fails meanwhile."""

import asyncio

import pytest

from runctl.model.outcomes import CLEAR_DELAY_S
from runctl.model.spec import FIRST_CELL
from tests.simulation.health_checks import (
    list_health_changes,
    restart_active_controllers,
    run_health_script,
    sample_health,
)

STALL_DURATION_S = 3.5
FAILOVER_DELAY_S = 0.4
FAILOVER_XFAIL = pytest.mark.xfail(
    reason="the expiry times of slot outcomes are only in the active controller's memory",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: degraded was cleared early"),
)


@pytest.mark.parametrize("replaced_cells", [[], pytest.param([FIRST_CELL], marks=FAILOVER_XFAIL)], ids=str)
def test_degraded_outlasts_a_stall(replaced_cells):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(5)
        end_time = cluster.loop.time() + STALL_DURATION_S
        for disk in cluster.disks.values():
            disk.get_latency = lambda: max(0.002, end_time - cluster.loop.time())
        assert (await sample_health(cluster, operator, STALL_DURATION_S + FAILOVER_DELAY_S))[-1].health == "degraded"
        restart_active_controllers(cluster, replaced_cells)
        # The last evidence of the stall can be a report that precedes its end.
        samples = await sample_health(cluster, operator, CLEAR_DELAY_S - FAILOVER_DELAY_S - 0.5)
        assert samples
        assert list_health_changes(samples) == ["degraded"], "degraded was cleared early"

    run_health_script(play_script)
