"""A blackout ends while the only front-end's clock is wrong, or before the writers know the time."""

import asyncio
from unittest.mock import patch

import pytest

from runctl.controller.process import Controller
from runctl.frontend.clock import ProcessClock
from runctl.model.health import Health
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_seconds
from runctl.protocol.clock import GetClusterTime
from runctl.protocol.queries import GetSlots
from tests.simulation.faults import lose_all_power
from tests.simulation.health_checks import run_health_script, sample_health
from tests.simulation.scenario import hold_fault, run_script, settle_runs


@pytest.mark.parametrize("clock_lead_s", [0.4, 0.6, 0.9])
def test_runaway_clock_that_sets_the_cluster_clock_causes_no_early_loss(clock_lead_s):
    """The controllers adopt a lead that is too small to distrust. The front-end's ring then moves into the
    future, so the writers can only infer from the cluster clock which ticks a correct ring would have dropped.
    The oracle fails if a loss is committed while that ring still holds the ticks.
    """

    async def play_script(cluster, operator):
        cluster.inject_frontend_fault("frontend-clock", offset_s=clock_lead_s, duration_s=7)
        await hold_fault(cluster, lose_all_power, cluster.spec.ring_depth_s)
        await asyncio.sleep(0.3)
        cluster.inject_frontend_fault("frontend-clock", rate=2.5, duration_s=3)
        await asyncio.sleep(8)

    run_script(play_script, is_tolerated=False)


def test_writer_without_the_time_does_not_hide_the_overrun_of_a_lookback():
    """Such a writer reports an age of 0 and full headroom, which must not pass for an old report of a healthy slot."""
    follow_controller = ProcessClock.follow_controller

    async def follow_controller_late(*arguments):
        await asyncio.sleep(1.8)
        await follow_controller(*arguments)

    async def play_script(cluster, operator):
        await settle_runs(cluster, operator)
        with patch.object(ProcessClock, "follow_controller", follow_controller_late):
            for _ in lose_all_power(cluster):
                # The look-back has 0.7 s of headroom, and the writers get their leases after about 1 s.
                await operator.send_alert(trigger_age_s=0.8)
            samples = await sample_health(cluster, operator, 2.5)
        assert {sample.health for sample in samples} == {Health.DEGRADED}

    run_script(play_script, is_tolerated=False)


@pytest.mark.parametrize(("reply_delay_s", "recovery_limit_s"), [(0.7, 1.0), (60, 3.0)])
def test_writers_that_start_while_the_frontend_is_wrong_recover_although_controllers_are_slow(
    monkeypatch, reply_delay_s, recovery_limit_s
):
    """`recovery_limit_s` counts from the end of the front-end's error."""
    dispatch_message = Controller.dispatch_message

    async def reply_late(*arguments):
        await asyncio.sleep(reply_delay_s)
        return dispatch_message(*arguments)

    def delay_clock_replies(controller, connection, message):
        handle_message = reply_late if isinstance(message, GetClusterTime) else dispatch_message
        return handle_message(controller, connection, message)

    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(1)
        monkeypatch.setattr(Controller, "dispatch_message", delay_clock_replies)
        cluster.inject_frontend_fault("frontend-clock", offset_s=-30, duration_s=5)
        for name in cluster.list_names(NodeKind.READOUT):
            cluster.kill_node(name)
            cluster.start_node(name)
        await asyncio.sleep(5 + recovery_limit_s)
        slots = (await operator.controller.call(GetSlots())).slots
        assert [slot.state for slot in slots] == ["capturing"] * len(slots)
        saved_tick = min(max(slot.saved_ticks.values()) for slot in slots[1:])
        assert to_seconds(cluster.get_present_tick() - saved_tick) < 1

    run_health_script(play_script)
