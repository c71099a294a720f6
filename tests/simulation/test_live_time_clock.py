"""The live time that a wrong cluster clock has recorded does not replace the true one."""

import asyncio

from runctl.model.ticks import to_ticks
from runctl.runs.live_time_records import LIVE_TIME, clip_segments
from tests.simulation.faults import hold_frontend_fault
from tests.simulation.health_checks import ignore_triggers, run_health_script


def list_states(cluster, start_tick, end_tick):
    segments = [segment for record in cluster.read_table(LIVE_TIME).values() for segment in record]
    return {state for segment in clip_segments(segments, start_tick, end_tick) for state in segment.tick_counts}


def test_ticks_that_a_clock_ahead_has_recorded_get_their_true_state(monkeypatch):
    ignore_triggers(monkeypatch)

    async def play_script(cluster, _operator):
        start_tick = cluster.get_present_tick() + to_ticks(60 + 40)
        end_tick = start_tick + to_ticks(3)
        for _ in hold_frontend_fault(cluster, "frontend-clock", offset_s=60):
            await asyncio.sleep(50)
            assert list_states(cluster, start_tick, end_tick) == {"live"}
        await asyncio.sleep(40)
        for _ in hold_frontend_fault(cluster, "frontend-link-down", slots=[1]):
            await asyncio.sleep(20)
        assert list_states(cluster, start_tick, end_tick) == {"slots_unavailable"}

    run_health_script(play_script)


def test_clock_that_is_behind_erases_no_true_record(monkeypatch):
    ignore_triggers(monkeypatch)

    async def play_script(cluster, _operator):
        start_tick = cluster.get_present_tick() + to_ticks(5)
        await asyncio.sleep(50)
        end_tick = cluster.get_present_tick() - to_ticks(1)
        for _ in hold_frontend_fault(cluster, "frontend-clock", offset_s=-70):
            await asyncio.sleep(45)
            assert cluster.get_active_term(None)._clock.get_confirmed_tick() < end_tick
            segments = [segment for record in cluster.read_table(LIVE_TIME).values() for segment in record]
            assert segments[-1].end_tick > end_tick
            assert list_states(cluster, start_tick, end_tick) == {"live"}

    run_health_script(play_script)
