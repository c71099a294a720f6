"""A drill cannot use the dump reserve, and takes nothing from a real alert that overlaps it."""

import asyncio

import pytest

from runctl.model.gaps import Gap, GapReason
from runctl.runs.tables import DUMPS
from runctl.storage.space import SpaceAccount
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.test_lookback import list_dump_gaps


@pytest.mark.parametrize("has_real_alert", [False, True])
def test_only_a_real_alert_is_saved_in_the_dump_reserve(monkeypatch, has_real_alert):
    async def play_scenario(cluster, *_):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        monkeypatch.setattr(SpaceAccount, "dump_reserve_bytes", property(lambda space: space.capacity_bytes))
        await asyncio.sleep(5)
        await operator.send_alert_by_both_paths(is_drill=True)
        await asyncio.sleep(0.5)
        if has_real_alert:
            await operator.send_alert_by_both_paths()
        await asyncio.sleep(cluster.spec.dump.duration_s + cluster.spec.ring_depth_s + 5)
        drill, *dumps = cluster.read_table(DUMPS).values()
        end_tick = dumps[0].start_tick if has_real_alert else drill.stop_tick
        expected_gap = Gap(drill.start_tick, end_tick, GapReason.STORAGE_FULL)
        assert await list_dump_gaps(cluster, operator, drill) == [expected_gap]
        assert [await list_dump_gaps(cluster, operator, dump) for dump in dumps] == [[]] * has_real_alert

    monkeypatch.setattr(scenario, "play_scenario", play_scenario)
    result = scenario.run_seed(1, is_tolerated=True)
    assert not result.failure, result.failure
