"""Runs and dumps settle soon after the faults have ended."""

import asyncio
from unittest.mock import patch

import pytest

from runctl.model.control import RunState
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.reconciliation.publisher import DesiredStatePublisher
from runctl.runs.tables import RUNS
from runctl.slot_control.logs.reconciler import LogReconciler
from tests.simulation.faults import kill_nodes, lose_all_power
from tests.simulation.scenario import hold_fault, run_script, settle_runs, wait_until_capturing
from tests.simulation.test_lookback import list_dump_gaps, read_last_dump
from tests.simulation.test_loss_reasons import run_lossy_script


@pytest.mark.parametrize("offset_s", [30, 86400])
def test_deferred_stop_ignores_a_frontend_that_is_ahead_during_a_cold_start(monkeypatch, offset_s):
    async def play_script(cluster, operator, _oracle):
        await operator.start_run()
        await operator.send_alert()
        await operator.stop_run()
        cluster.inject_frontend_fault("frontend-clock", offset_s=offset_s, duration_s=6)
        await hold_fault(cluster, lose_all_power, 0.1)
        await asyncio.sleep(10)
        await settle_runs(cluster, operator)
        [run] = cluster.read_table(RUNS).values()
        assert read_last_dump(cluster).stop_tick <= run.stop_tick <= cluster.get_present_tick()

    run_lossy_script(play_script, monkeypatch)


@pytest.mark.parametrize("is_raw", [False, True])
def test_loss_that_a_writer_reports_between_runs_does_not_block_the_next_run(monkeypatch, is_raw):
    async def play_script(cluster, operator, _oracle):
        await operator.start_run(is_raw=is_raw)
        await asyncio.sleep(1)
        with monkeypatch.context() as patch:
            # The writers read past `stop_tick` until they receive the schedule.
            patch.setattr(DesiredStatePublisher, "broadcast", lambda *_: None)
            await settle_runs(cluster, operator)
            cluster.inject_frontend_fault("frontend-link-down", slots=[1], duration_s=3)
            await asyncio.sleep(1)
        await operator.start_run(is_raw=is_raw)
        await asyncio.sleep(1)
        await settle_runs(cluster, operator)
        _, run = cluster.read_table(RUNS).values()
        gaps = await list_dump_gaps(cluster, operator, run, [Stream.RAW if is_raw else Stream.REDUCED])
        assert [gap.reason for gap in gaps] == [GapReason.FRONTEND_DOWN]

    run_lossy_script(play_script, monkeypatch)


def test_delayed_alert_reclassifies_late_ticks_from_a_period_without_capacity(monkeypatch):
    async def play_script(cluster, operator, _oracle):
        delayed_alert = operator.build_alert(0.0)
        for _ in kill_nodes(cluster, cluster.list_names(NodeKind.READOUT)):
            for name in cluster.list_names(NodeKind.READOUT):
                cluster.report_exit(name)
            await asyncio.sleep(7)
        await wait_until_capturing(cluster, operator)
        await operator.send_alert(9.0)
        await asyncio.sleep(1)
        late_gap, *_ = await list_dump_gaps(cluster, operator, read_last_dump(cluster), [Stream.RAW])
        assert late_gap.reason is GapReason.ALERT_LATE
        await operator.record_alert(delayed_alert)
        await settle_runs(cluster, operator)
        gaps = await list_dump_gaps(cluster, operator, read_last_dump(cluster), [Stream.RAW])
        assert [gap.reason for gap in gaps] == [GapReason.ALERT_LATE, GapReason.RING_OVERRUN]
        assert (gaps[1].start_tick, gaps[1].end_tick) == (delayed_alert.start_tick, late_gap.end_tick)

    run_lossy_script(play_script, monkeypatch)


@pytest.mark.parametrize("offset_s", [-0.6, 0.6])
def test_loss_is_committed_after_a_cold_start_with_a_subsecond_clock_error(monkeypatch, offset_s):
    async def play_script(cluster, operator, _oracle):
        await operator.start_run()
        await asyncio.sleep(1)
        cluster.inject_frontend_fault("frontend-clock", offset_s=offset_s, duration_s=12.5)
        await hold_fault(cluster, lose_all_power, 12)
        await wait_until_capturing(cluster, operator)
        await settle_runs(cluster, operator)
        [run] = cluster.read_table(RUNS).values()
        gaps = await list_dump_gaps(cluster, operator, run, [Stream.REDUCED])
        assert {gap.reason.is_loss for gap in gaps} == {True}

    run_lossy_script(play_script, monkeypatch)


def test_stop_does_not_wait_for_the_commit_of_saved_ticks(monkeypatch):
    async def play_script(cluster, operator, _oracle):
        await operator.start_run()
        await asyncio.sleep(1)
        with monkeypatch.context() as patch:
            patch.setattr(LogReconciler, "_reconcile_slot", lambda *_: None)
            await operator.stop_run()
            await asyncio.sleep(1)
            [run] = cluster.read_table(RUNS).values()
            assert (run.state, run.is_settled) == (RunState.STOPPED, False)
        await settle_runs(cluster, operator)

    run_lossy_script(play_script, monkeypatch)


async def deliver_stop_after_its_tick_is_saved(cluster, operator):
    await asyncio.sleep(1)
    owner = cluster.daemons[cluster.read_slot_record(1).owner.node]
    with patch.object(owner._link, "on_schedule") as withheld:
        await operator.stop_run()
        await asyncio.sleep(1)
    with patch.object(owner.shell.changed, "notify") as request_report:
        owner._set_schedule(withheld.call_args_list[0].args[0])
    assert request_report.called
    owner._set_schedule(withheld.call_args_list[-1].args[0])


def test_writer_reports_at_once_a_stop_tick_that_it_has_already_saved():
    run_script(deliver_stop_after_its_tick_is_saved)


def test_data_that_a_wrong_clock_saved_a_day_ahead_does_not_end_later_runs(monkeypatch):
    async def play_script(cluster, operator, _oracle):
        await operator.start_run()
        await asyncio.sleep(1)
        cluster.inject_frontend_fault("frontend-clock", offset_s=86400, duration_s=14)
        await hold_fault(cluster, lose_all_power, 0.1)
        await asyncio.sleep(20)
        await settle_runs(cluster, operator)
        await asyncio.sleep(2)
        await operator.start_run()
        await asyncio.sleep(1)
        await settle_runs(cluster, operator)
        _, run = cluster.read_table(RUNS).values()
        assert await list_dump_gaps(cluster, operator, run, [Stream.REDUCED]) == []

    run_lossy_script(play_script, monkeypatch)
