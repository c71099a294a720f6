"""Alerts whose look-back reaches the old end of the ring, so that its first ticks are about to be overwritten."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

import pytest

from runctl.agent.alerts import HeldAlerts
from runctl.api_server.alert_dispatch import SourceMutedError
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import ceil_to_grid, to_seconds
from runctl.runs.dumps import mute_source
from runctl.runs.tables import DUMPS
from tests.simulation import faults
from tests.simulation.alert_path import get_api_servers
from tests.simulation.commands import Operator
from tests.simulation.health_checks import run_health_script
from tests.simulation.loaded_dump import RING_DEPTH_S, Load
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.shared_dump import record_dump
from tests.simulation.test_lookback import list_dump_gaps, read_last_dump
from tests.simulation.virtual_cluster import GRID_TICKS

# The oldest tick's headroom at the alert. It covers the delivery of the window and the first read.
HEADROOM_S = 0.1


async def send_earlier_alert(world):
    await asyncio.sleep(0.2)
    operator = Operator(world)
    await operator.record_alert(operator.build_alert(RING_DEPTH_S - HEADROOM_S - world.load.pretrigger_s))


@pytest.mark.parametrize("offered_bytes_per_s", [100e6, 400e6])
def test_earlier_alert_gets_the_whole_ring_while_the_disks_are_busy_with_its_predecessor(offered_bytes_per_s):
    """The disks save 1.5 times the dump's rate, and three slots have three times the rate of the others."""
    load = Load(
        offered_bytes_per_s=offered_bytes_per_s,
        disk_bytes_per_s=2 * 1.5 * offered_bytes_per_s,
        pretrigger_s=1,
        duration_s=1,
    )
    metrics = record_dump(load, send_earlier_alert).metrics
    assert metrics.saved_bytes > 0.9 * RING_DEPTH_S * offered_bytes_per_s
    assert (metrics.lost_s, metrics.audit_violations) == ({}, [])


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="ticks expired before their first read"),
    reason="on a busy link, the first read takes over HEADROOM_S",
)
def test_earlier_alert_gets_the_whole_ring_while_the_links_are_busy_with_its_predecessor():
    """Each saved byte crosses five links, and the eight servers' links carry 1.5 times that."""
    load = Load(offered_bytes_per_s=20e6, link_bytes_per_s=1.5 * 5 * 20e6 / 8, pretrigger_s=1, duration_s=1)
    metrics = record_dump(load, send_earlier_alert).metrics
    assert metrics.audit_violations == []
    assert sum(metrics.lost_s.values()) < 0.3 * load.slot_count
    assert not metrics.lost_s, "ticks expired before their first read"


async def send_alert_before_ring_advances(cluster, operator):
    """Return the ring's oldest tick at an alert that precedes its overwriting by 0.1 ms, and the dump's gaps."""
    present_tick = cluster.get_present_tick()
    await asyncio.sleep(to_seconds(ceil_to_grid(present_tick, GRID_TICKS) + GRID_TICKS - present_tick) - 1e-4)
    oldest_tick = cluster.get_oldest_tick()
    await operator.send_alert(cluster.spec.ring_depth_s)
    await wait_until(lambda: read_last_dump(cluster).is_settled, 30)
    return oldest_tick, await list_dump_gaps(cluster, operator, read_last_dump(cluster), [Stream.RAW])


def test_alert_loses_only_the_ticks_that_are_overwritten_before_the_first_read_and_as_alert_late():
    async def play_script(cluster, operator):
        oldest_tick, [gap] = await send_alert_before_ring_advances(cluster, operator)
        assert gap.reason == "alert_late"
        assert gap.end_tick <= oldest_tick + GRID_TICKS

    run_health_script(play_script)


def test_alert_gets_every_tick_that_the_ring_holds_at_the_first_read():
    """No read takes zero time, so the grid interval that is overwritten 0.1 ms after the acceptance is lost."""

    async def play_script(cluster, operator):
        oldest_tick, [gap] = await send_alert_before_ring_advances(cluster, operator)
        assert gap.end_tick == oldest_tick + GRID_TICKS

    run_health_script(play_script)


@pytest.mark.xfail(
    reason="the ring overwrites its oldest ticks between the acceptance of an alert and the first read",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: one grid interval expired"),
)
def test_alert_gets_every_tick_that_the_ring_holds_at_its_acceptance():
    async def play_script(cluster, operator):
        oldest_tick, [gap] = await send_alert_before_ring_advances(cluster, operator)
        assert gap.end_tick in (oldest_tick, oldest_tick + GRID_TICKS)
        assert gap.end_tick == oldest_tick, "one grid interval expired before the first read"

    run_health_script(play_script)


def test_silent_etcd_costs_an_alert_none_of_its_expiring_lookback():
    async def play_script(cluster, operator):
        dispatcher = get_api_servers(cluster)[0].dispatcher
        await asyncio.sleep(1)
        with contextmanager(faults.pause_control_plane)(cluster):
            oldest_tick = cluster.get_oldest_tick()
            await dispatcher.dispatch_alert(operator.build_alert(cluster.spec.ring_depth_s))
        await wait_until(lambda: cluster.read_table(DUMPS) and read_last_dump(cluster).is_settled, 30)
        [gap] = await list_dump_gaps(cluster, operator, read_last_dump(cluster), [Stream.RAW])
        assert gap.reason == "alert_late"
        assert gap.end_tick <= oldest_tick + GRID_TICKS

    run_health_script(play_script)


def test_expiring_ticks_of_a_refused_alert_start_no_dump_and_reach_no_declared_process():
    async def play_script(cluster, operator):
        dispatcher = get_api_servers(cluster)[0].dispatcher
        await asyncio.sleep(cluster.spec.ring_depth_s)
        await operator.commit_change(lambda change: mute_source(change, "source", "false alerts"))
        with patch.object(HeldAlerts, "add_alert") as add_alert, pytest.raises(SourceMutedError):
            await dispatcher.dispatch_alert(operator.build_alert(cluster.spec.ring_depth_s))
        await asyncio.sleep(cluster.spec.ring_depth_s + 1)
        assert (add_alert.called, cluster.read_control().last_dump_number) == (False, 0)
        assert not any(cluster.daemons[name]._alert_windows for name in cluster.list_names(NodeKind.READOUT))

    run_script(play_script)
