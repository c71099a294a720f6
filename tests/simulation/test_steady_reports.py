"""In a cell with many writers, a steady one reports less often, and no fault is noticed later for that."""

import asyncio

import pytest

from runctl.model.identifiers import NodeKind
from runctl.model.timing import Timing
from tests.simulation import faults
from tests.simulation.scenario import run_script, run_seed
from tests.simulation.virtual_cluster import FRONTEND
from tests.simulation.writer_counts import count_writer_work

SLOT = 1


@pytest.fixture(autouse=True)
def defer_reports_in_small_cells(monkeypatch):
    monkeypatch.setattr("runctl.model.timing.STEADY_REPORTS_PER_S", 1)


async def wait_for_deferring_report(cluster):
    """Return the progress table, just after it has applied a report of the owner of SLOT that defers the next."""
    await asyncio.sleep(2)
    progress, node = cluster.get_active_term(0)._progress, cluster.read_slot_record(SLOT).owner.node
    previous = progress.writer_reports[node]
    while progress.writer_reports[node] is previous:
        await asyncio.sleep(0.01)
    assert progress.writer_reports[node].deferral_s == 0.75
    return progress, node


@pytest.mark.parametrize(
    ("progress_interval_s", "writer_count", "expected_deferral_s"),
    [(0.25, 0, 0), (0.25, 37, 0), (0.25, 38, 0.25), (0.25, 110, 0.5), (0.25, 300, 0.75), (0.5, 120, 0.5), (2, 999, 0)],
)
def test_deferral_grows_with_the_cell(monkeypatch, progress_interval_s, writer_count, expected_deferral_s):
    monkeypatch.undo()
    timing = Timing(
        flush_interval_s=0.1, heartbeat_interval_s=0.1, progress_interval_s=progress_interval_s, eviction_timeout_s=3
    )
    assert timing.compute_report_deferral(writer_count) == expected_deferral_s


def test_steady_writer_reports_once_per_ten_flushes():
    assert all(0.09 < counts["ReportProgress"] < 0.11 for counts in count_writer_work().values())


def test_writer_that_falls_behind_reports_without_its_deferral():
    async def play_script(cluster, _):
        progress, node = await wait_for_deferring_report(cluster)
        cut = faults.cut_links(cluster, [faults.get_host(cluster, node)], [FRONTEND.host])
        next(cut)
        await asyncio.sleep(0.7)
        report = progress.writer_reports[node]
        assert report.slots[SLOT].backlog_s > 0.25 and not report.deferral_s
        next(cut, None)

    run_script(play_script)


def test_report_expires_with_the_heartbeats_of_its_writer():
    async def play_script(cluster, _):
        progress, node = await wait_for_deferring_report(cluster)
        writer = progress.writer_reports[node].message.writer
        for _ in faults.cut_power(cluster, [node]):
            await asyncio.sleep(0.75)
            assert progress.find_current_report(writer) is None

    run_script(play_script)


def test_deferred_report_stays_current_across_transitions():
    async def play_script(cluster, operator):
        progress, _ = await wait_for_deferring_report(cluster)
        for command in (operator.stop_run, operator.start_run):
            await command()
            for _ in range(60):
                await asyncio.sleep(0.05)
                reports = [progress.writer_reports[node] for node in cluster.list_names(NodeKind.READOUT)]
                assert all(progress.find_current_report(report.message.writer) for report in reports)
                assert len(progress.list_confirmed_slots()) == len(cluster.spec.slots)

    run_script(play_script)


@pytest.mark.parametrize(
    "fault", [faults.kill_owner, faults.lose_rack_power, faults.cut_node_from_controllers, faults.pause_process]
)
def test_single_fault_loses_nothing(fault):
    result = run_seed(1, [fault], is_tolerated=True)
    assert not result.failure, result.failure
