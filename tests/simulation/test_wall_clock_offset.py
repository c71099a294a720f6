"""A cold start with correct front-ends that count TAI, while `utc_offset_s` is 0."""

import asyncio

import pytest

from runctl.frontend.clock import ProcessClock
from runctl.model.ticks import to_seconds, to_ticks
from runctl.protocol.queries import GetHealth, GetSlots
from tests.simulation.faults import lose_all_power
from tests.simulation.health_checks import run_health_script

TAI_OFFSET_S = 37


async def restart_with_wall_clock_offset(cluster, monkeypatch, outage_s):
    get_wall_tick = ProcessClock.get_wall_tick
    for _ in lose_all_power(cluster):
        monkeypatch.setattr(ProcessClock, "get_wall_tick", lambda clock: get_wall_tick(clock) - to_ticks(TAI_OFFSET_S))
        await asyncio.sleep(outage_s)


@pytest.mark.xfail(
    reason="a first clock that is ahead of the wall clock is unconfirmed for 30 s",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the slots have not resumed"),
)
def test_slots_that_have_overrun_resume_within_the_ring_depth(monkeypatch):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        await restart_with_wall_clock_offset(cluster, monkeypatch, cluster.spec.ring_depth_s + 2)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        slots = (await operator.controller.call(GetSlots())).slots
        saved_tick = min(max(slot.saved_ticks.values(), default=0) for slot in slots[1:])
        assert to_seconds(cluster.get_present_tick() - saved_tick) < 2, "the slots have not resumed"

    run_health_script(play_script)


@pytest.mark.xfail(
    reason="only `doctor` compares the detector time with the wall clock",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: no condition names the offset"),
)
def test_health_names_a_wrong_utc_offset(monkeypatch):
    async def play_script(cluster, operator):
        await restart_with_wall_clock_offset(cluster, monkeypatch, 1)
        await asyncio.sleep(60)
        conditions = (await operator.controller.call(GetHealth())).conditions
        assert any("utc_offset_s" in item.cause + item.remedy for item in conditions), "no condition names the offset"

    run_health_script(play_script)
