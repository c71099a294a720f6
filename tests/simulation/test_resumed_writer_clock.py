"""A writer that resumes its lease without a controller checks its front-end's clock against the cluster clock."""

import asyncio

import pytest

from runctl.etcd.keys import LOSSES
from runctl.frontend.clock import ProcessClock, get_monotonic_time
from runctl.frontend.cluster_clock import LASTING_S
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.leases import WriterRole
from runctl.model.ticks import floor_to_grid, to_ticks
from tests.simulation import faults
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import run_script, wait_until

HOUR_S = 3600


@pytest.fixture(params=["storage", "peer"])
def select_writers(request, monkeypatch, has_dormant_leases):
    """Return a function that lists the writers to restart, so that only one source has the cluster clock."""
    if request.param == "storage":
        return lambda cluster: cluster.list_names(NodeKind.READOUT)
    monkeypatch.setattr(ProcessClock, "copy_reference", lambda *_: None)
    return lambda cluster: faults.list_writers(cluster, WriterRole.OWNER, WriterRole.STANDBY)


def list_log_writers(cluster, names):
    captures = [capture for name in names for capture in cluster.daemons[name].slots.captures.values()]
    return [writer for capture in captures for writer in capture.writers.values()]


@pytest.mark.parametrize("offset_s", [15, HOUR_S])
def test_resumed_writer_reports_no_future_loss_while_its_frontend_is_ahead(select_writers, offset_s):
    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        for _ in faults.pause_control_plane(cluster):
            for _ in faults.hold_frontend_fault(cluster, "frontend-clock", offset_s=offset_s):
                faults.restart_nodes(cluster, names := select_writers(cluster))
                for _ in range(round(LASTING_S) + 6):
                    await asyncio.sleep(1)
                    writers, present_tick = list_log_writers(cluster, names), cluster.get_present_tick()
                    assert not [loss for writer in writers for loss in writer.losses if loss.end_tick > present_tick]
                assert writers
            await asyncio.sleep(3)

    run_script(play_script, is_tolerated=False)


def test_resumed_writer_without_a_reference_saves_once_its_frontend_has_recovered():
    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        for _ in faults.pause_control_plane(cluster):
            for _ in faults.hold_frontend_fault(cluster, "frontend-clock", offset_s=lead_s):
                faults.restart_nodes(cluster, names := cluster.list_names(NodeKind.READOUT))
                await asyncio.sleep(lead_s + 6)
            await asyncio.sleep(5)
            present_tick = cluster.get_present_tick()
            extents = [extent for writer in list_log_writers(cluster, names) for extent in writer.extents]
            assert any(extent.start_tick <= present_tick - to_ticks(1) < extent.end_tick for extent in extents)

    lead_s = 20
    run_script(play_script, is_tolerated=False)


def test_resumed_writer_saves_after_an_overrun_although_the_wall_clock_is_behind(select_writers, monkeypatch):
    def read_wrong_wall_clock(clock):
        wall_tick = clock._spec.convert_time_to_tick(clock._context.read_wall_clock())
        clock.state.set_wall_tick(wall_tick - to_ticks(HOUR_S), get_monotonic_time())

    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        names = select_writers(cluster)
        for _ in faults.pause_control_plane(cluster):
            monkeypatch.setattr(ProcessClock, "_read_wall_clock", read_wrong_wall_clock)
            for _ in faults.kill_nodes(cluster, names):
                await asyncio.sleep(cluster.spec.ring_depth_s + 1)
            await asyncio.sleep(5)
            writers = [writer for writer in list_log_writers(cluster, names) if writer.slot == 1]
            saved_tick = max(end_tick for writer in writers for _, end_tick in writer.saved_ranges)
            assert saved_tick > cluster.get_present_tick() - to_ticks(1)

    run_script(play_script, is_tolerated=False)


def test_controller_commits_no_reported_loss_beyond_its_own_clock():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(1)
        start_tick = floor_to_grid(cluster.get_present_tick(), cluster.spec.grid_ticks)
        owner = cluster.daemons[cluster.read_slot_record(1).owner.node]
        loss = Gap(start_tick, start_tick + to_ticks(HOUR_S), GapReason.FRONTEND_DOWN)
        owner.slots.captures[1].writers[Stream.REDUCED].add_losses([loss])
        await wait_until(lambda: cluster.read_table(LOSSES))
        assert max(loss.end_tick for loss in cluster.read_table(LOSSES).values()) <= cluster.get_present_tick()

    run_health_script(play_script)
