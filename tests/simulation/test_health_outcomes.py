"""Health follows from what happens to requested ticks, whatever the cause."""

import asyncio
import re
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import LOSSES
from runctl.model.identifiers import NodeKind
from runctl.model.spec import FIRST_CELL
from runctl.model.ticks import floor_to_grid, to_ticks
from runctl.protocol.queries import GetHealth, GetSlots
from runctl.reconciliation.publisher import DesiredStatePublisher
from tests.simulation.faults import lose_all_power, pause_control_plane
from tests.simulation.health_checks import (
    list_health_changes,
    read_alarms,
    restart_active_controllers,
    run_health_script,
    sample_health,
)
from tests.simulation.scenario import hold_fault
from tests.simulation.virtual_cluster import CONTROLLER_KINDS, FRONTEND, GRID_TICKS


async def cut_fibre(cluster, _operator):
    cluster.inject_frontend_fault("frontend-link-down", slots=[1])


async def stop_frontend_clock(cluster, _operator):
    cluster.inject_frontend_fault("frontend-clock", rate=0)


async def hang_all_disks(cluster, _operator):
    for disk in cluster.disks.values():
        disk.get_latency = lambda: 3600


async def pause_all_writers(cluster, _operator):
    for name in cluster.list_names(NodeKind.READOUT):
        cluster.processes[name].is_paused = True


async def withhold_dump_from_writers(_cluster, operator):
    """The run is still saved, and no writer knows that anything is missing."""
    patch.object(DesiredStatePublisher, "broadcast", lambda *_: None).start()
    await operator.send_alert()


@pytest.mark.parametrize("replaced_cells", [[], [None], [FIRST_CELL], CONTROLLER_KINDS], ids=str)
@pytest.mark.parametrize("inject_fault", [cut_fibre, stop_frontend_clock, hang_all_disks, pause_all_writers])
def test_every_report_is_degraded_from_3_s_after_a_stall(inject_fault, replaced_cells):
    async def play_script(cluster, operator):
        await operator.start_run()
        assert list_health_changes(await sample_health(cluster, operator, 3)) == ["healthy"]
        await inject_fault(cluster, operator)
        assert list_health_changes(await sample_health(cluster, operator, 5), after_s=2.5) == ["degraded"]
        restart_active_controllers(cluster, replaced_cells)
        assert list_health_changes(await sample_health(cluster, operator, 10)) == ["degraded"]

    run_health_script(play_script)


def test_window_that_no_writer_knows_of_is_a_stall():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(1)
        await withhold_dump_from_writers(cluster, operator)
        assert list_health_changes(await sample_health(cluster, operator, 4), after_s=2.5) == ["degraded"]

    run_health_script(play_script)


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize(
    ("kind", "options", "expected_cause"),
    [
        ("frontend-link-down", {"slots": [1]}, "slots 1 get only gaps"),
        ("frontend-clock", {"rate": 0}, "clock or rings have stopped"),
        ("frontend-corrupt", {"corruption": "chunk-checksum", "slots": [1]}, "slots 1 get chunks with wrong checksums"),
    ],
)
def test_unreadable_slot_is_degraded_and_its_alarm_names_the_cause(kind, options, expected_cause, is_running):
    async def play_script(cluster, operator):
        if is_running:
            await operator.start_run()
        cluster.inject_frontend_fault(kind, **options)
        assert list_health_changes(await sample_health(cluster, operator, 12), after_s=2.5) == ["degraded"]
        assert any(expected_cause in alarm.condition.cause for alarm in read_alarms(cluster).values())

    run_health_script(play_script)


@pytest.mark.parametrize("delay_s", [0.0, 0.25, 0.5, 0.75])
def test_standby_that_detects_a_link_failure_after_the_owner_does_not_clear_degraded(delay_s):
    async def play_script(cluster, operator):
        # An idle writer probes at fixed intervals from its last read, so a run gives the owner another phase.
        await operator.start_run()
        await asyncio.sleep(1 + delay_s)
        await operator.stop_run()
        await asyncio.sleep(0.9)
        await cut_fibre(cluster, operator)
        changes = list_health_changes(await sample_health(cluster, operator, 5))
        # If the standby detects the failure first, the slot is unprotected until the owner does.
        assert changes in (["healthy", "degraded"], ["healthy", "at_risk", "degraded"])

    run_health_script(play_script)


def test_slots_are_degraded_after_a_blackout_until_the_detector_time_is_known():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(1)
        cluster.fabric.cut_counts.update((FRONTEND.host, server.host) for server in cluster.spec.servers)
        await hold_fault(cluster, lose_all_power, 4)
        assert list_health_changes(await sample_health(cluster, operator, 4)) == ["degraded"]

    run_health_script(play_script)


@pytest.mark.parametrize("pause_s", [1.5, 4, 25])
def test_controllers_that_wake_do_not_report_their_own_pause_as_a_stall(pause_s):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(5)
        await hold_fault(cluster, pause_control_plane, pause_s)
        samples = await sample_health(cluster, operator, 4)
        causes = {condition.cause for sample in samples for condition in sample.conditions}
        assert not [cause for cause in causes if re.search("saved none|overrun|losing ring headroom", cause)]
        assert list_health_changes(samples, after_s=1.5) == ["healthy"]

    run_health_script(play_script)


def test_silent_writers_have_no_data_rate():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        assert (await operator.controller.call(GetHealth())).bytes_per_s > 0
        await pause_all_writers(cluster, operator)
        await asyncio.sleep(3)
        assert (await operator.controller.call(GetHealth())).bytes_per_s == 0

    run_health_script(play_script)


def test_health_recovers_once_without_a_second_alarm():
    async def play_script(cluster, operator):
        await operator.start_run()
        cluster.inject_frontend_fault("frontend-link-down", slots=[1], duration_s=5)
        samples = await sample_health(cluster, operator, 22)
        assert list_health_changes(samples, after_s=1) == ["degraded", "healthy"]
        assert {slot for sample in samples for condition in sample.conditions for slot in condition.slots} == {1}
        assert len([key for key in read_alarms(cluster) if key.startswith("slots_")]) == 1

    run_health_script(play_script)


def test_dropped_milliseconds_of_all_slots_share_one_notice():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(1)
        cluster.inject_frontend_fault("frontend-link-down", duration_s=0.003)
        assert list_health_changes(await sample_health(cluster, operator, 5)) == ["healthy"]
        [alarm] = [alarm for alarm in read_alarms(cluster).values() if alarm.condition.slots]
        assert (alarm.condition.health, alarm.condition.slots) == ("healthy", (0, 1, 2))

    run_health_script(play_script)


def limit_read_speed(cluster, speed, step_interval_s):
    """Serve `speed` seconds of data per second, in steps, as when each sync of a full queue takes that long."""
    read_rings, start_tick, step_ticks = cluster._read_rings, cluster.get_present_tick(), to_ticks(step_interval_s)

    def read_slowly(reads, present_tick):
        end_tick = floor_to_grid(
            start_tick + int(speed * floor_to_grid(present_tick - start_tick, step_ticks)), GRID_TICKS
        )
        return read_rings([replace(read, end_tick=min(read.end_tick, end_tick)) for read in reads], present_tick)

    cluster._read_rings = read_slowly


@pytest.mark.parametrize(("speed", "step_interval_s"), [(0.5, 1.0), (0.3, 0.1), (0.8, 0.5)])
def test_slow_slot_is_at_risk_and_then_degraded_before_the_first_loss(speed, step_interval_s):
    async def play_script(cluster, operator):
        await operator.start_run(is_raw=True)
        await asyncio.sleep(3)
        limit_read_speed(cluster, speed, step_interval_s)
        samples = []
        while not cluster.read_table(LOSSES) and cluster.loop.time() < 120:
            samples += await sample_health(cluster, operator, 0.1)
            slots = (await operator.controller.call(GetSlots())).slots
            assert min(slot.ring_headroom_s for slot in slots) > 0 or samples[-1].health == "degraded"
        assert list_health_changes(samples) == ["healthy", "at_risk", "degraded"]

    run_health_script(play_script)


@pytest.mark.parametrize("trigger_age_s", [0, 3.5, 30])
def test_look_back_and_late_alert_leave_health_alone(trigger_age_s):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(3)
        await operator.send_alert(trigger_age_s)
        assert list_health_changes(await sample_health(cluster, operator, 15)) == ["healthy"]

    run_health_script(play_script)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("replaced_cells", [[None], [FIRST_CELL], CONTROLLER_KINDS], ids=str)
def test_ordinary_failover_is_never_degraded(replaced_cells, seed):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(3)
        cluster.kill_node((await operator.controller.call(GetSlots())).slots[1].process)
        restart_active_controllers(cluster, replaced_cells)
        assert "degraded" not in list_health_changes(await sample_health(cluster, operator, 8))

    run_health_script(play_script, seed)
