"""A front-end drops about 50 frames a second of each log. The cell keeps up, and accounts for every one."""

import asyncio
from itertools import groupby
from unittest.mock import MagicMock
from zlib import crc32

import pytest

from runctl.archive.tables import convert_chunks
from runctl.etcd.keys import EXTENTS, LOSSES, parse_log_key
from runctl.log.reader import LogReader
from runctl.model.chunks import Fragment, build_data_chunk, build_gap_chunk
from runctl.model.gaps import Gap, GapReason, LogGap, list_gap_ranges
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import clip_ranges, count_ticks, merge_ranges
from runctl.protocol.queries import GetLogLayouts
from runctl.protocol.runs import GetLogProgress
from runctl.readout.core.gap_budget import GAP_BURST_COUNT
from runctl.runs.accounting import CaptureSnapshot
from runctl.runs.coverage import iterate_logs
from runctl.runs.tables import DUMPS, RUNS
from tests.simulation import faults
from tests.simulation.health_checks import run_health_script, sample_health
from tests.simulation.scenario import settle_runs, wait_until, wait_until_capturing
from tests.simulation.test_store_rollback import Snapshot, roll_back_store
from tests.simulation.virtual_cluster import GRID_TICKS

FRAME_TICKS = GRID_TICKS // 10
# Slot 0 has one stream, which its runs and dumps share.
LOSSY_SLOTS = (0, 1)


def is_frame_dropped(slot, tick):
    return slot in LOSSY_SLOTS and crc32(f"{slot} {tick}".encode()) % 4 == 0


def list_dropped_ranges(slot, ranges):
    ticks = (tick for start_tick, end_tick in ranges for tick in range(start_tick, end_tick, FRAME_TICKS))
    return merge_ranges((tick, tick + FRAME_TICKS) for tick in ticks if is_frame_dropped(slot, tick))


def drop_frames(cluster):
    read_rings = cluster._read_rings

    def build_chunks(slot, start_tick, end_tick):
        ticks = range(start_tick, min(end_tick, start_tick + 16 * GRID_TICKS), FRAME_TICKS)
        for is_dropped, group in groupby(ticks, lambda tick: is_frame_dropped(slot, tick)):
            frames = [Fragment(tick, tick + FRAME_TICKS, 0, b"") for tick in group]
            gap = Gap(frames[0].start_tick, frames[-1].end_tick, GapReason.FRONTEND_DOWN)
            yield build_gap_chunk(gap) if is_dropped else build_data_chunk(frames)

    def read_lossy_rings(reads, present_tick):
        reply = read_rings(reads, present_tick)
        for index, read in enumerate(reads):
            if read.slot in LOSSY_SLOTS:
                tick_range = max(read.start_tick, reply.oldest_tick), min(read.end_tick, reply.newest_tick)
                reply.results[index] = list(build_chunks(read.slot, *tick_range))
        return reply

    cluster._read_rings = read_lossy_rings


async def list_missing_gaps(cluster, operator, record, added_losses=()):
    """Return the rows of `get gaps`."""
    [progress] = await operator.controller.cells.call_all_cells(GetLogProgress(record.start_tick))
    losses = [LogGap(*parse_log_key(LOSSES, key), gap) for key, gap in cluster.read_table(LOSSES).items()]
    losses += added_losses
    return list(CaptureSnapshot(losses, progress.logs, cluster.get_present_tick()).iterate_missing(record))


async def read_gap_ranges(operator, slot, stream, ranges):
    """Return the gap rows of an export."""
    layouts, gaps = await operator.controller.call(GetLogLayouts(slots=[slot], stream=stream)), []
    for position, end_tick in ranges:
        while position < end_tick:
            chunks = await LogReader(operator.peers).read_chunks(layouts, layouts.layouts[0], position, end_tick, 2**20)
            gaps += [block for block in convert_chunks(slot, stream, chunks) if block.gap_reason]
            position = chunks[-1].end_tick
    return merge_ranges(list_gap_ranges(gaps))


async def check_accounting(cluster, operator):
    await settle_runs(cluster, operator)
    assert GapReason.PACKET_LOSS in {loss.reason for loss in cluster.read_table(LOSSES).values()}
    for record in [*cluster.read_table(RUNS).values(), *cluster.read_table(DUMPS).values()]:
        rows = await list_missing_gaps(cluster, operator, record)
        assert all(row.gap.reason.is_loss for row in rows)
        for slot, stream, coverage in iterate_logs(record):
            expected_ranges = list_dropped_ranges(slot, coverage.requested)
            assert sum(row.gap.tick_count for row in rows if row[:2] == (slot, stream)) == count_ticks(expected_ranges)
            assert await read_gap_ranges(operator, slot, stream, coverage.requested) == expected_ranges


def test_sustained_packet_loss_degrades_only_its_slots_and_keeps_the_loss_index_small():
    async def play_script(cluster, operator):
        drop_frames(cluster)
        await operator.start_run()
        await asyncio.sleep(2)
        samples = await sample_health(cluster, operator, 40)
        assert {tuple((each.key, each.slots) for each in sample.conditions) for sample in samples} == {
            (("slots_not_saving", LOSSY_SLOTS),)
        }
        await check_accounting(cluster, operator)
        assert len(cluster.read_table(LOSSES)) <= len(LOSSY_SLOTS) * (GAP_BURST_COUNT + 2)
        assert sum(map(len, cluster.read_table(EXTENTS).values())) <= len(cluster.spec.slots) * (GAP_BURST_COUNT + 5)
        # The archive can then take all of it.
        [run] = cluster.read_table(RUNS).values()
        await wait_until(lambda: cluster.read_slot_record(1).logs[Stream.REDUCED].final_tick >= run.stop_tick, 2)

    run_health_script(play_script)


def test_every_dropped_frame_of_an_open_run_is_lost_or_pending_at_any_time():
    async def play_script(cluster, operator):
        drop_frames(cluster)
        await operator.start_run()
        for _ in range(40):
            await asyncio.sleep(0.37)
            [run] = cluster.read_table(RUNS).values()
            gaps = [row.gap for row in await list_missing_gaps(cluster, operator, run) if row.slot == 1]
            pending_tick = min(gap.start_tick for gap in gaps if gap.reason is GapReason.PENDING)
            assert pending_tick > cluster.get_oldest_tick()
            lost_ticks = sum(gap.tick_count for gap in gaps if gap.start_tick < pending_tick)
            dropped = list_dropped_ranges(1, [(run.start_tick, pending_tick + GRID_TICKS)])
            assert lost_ticks >= count_ticks(clip_ranges(dropped, run.start_tick, pending_tick))

    run_health_script(play_script)


def test_each_run_and_a_later_lookback_into_counted_ticks_get_their_own_totals():
    async def play_script(cluster, operator):
        drop_frames(cluster)
        for _ in range(2):
            await operator.start_run()
            await asyncio.sleep(17)
            await operator.send_alert_by_both_paths(trigger_age_s=8 - cluster.spec.dump.pretrigger_s)
            await asyncio.sleep(cluster.spec.dump.duration_s + 15)
            await settle_runs(cluster, operator)
        await check_accounting(cluster, operator)

    run_health_script(play_script)


@pytest.mark.xfail(
    reason="the loss index has no bounds of stored gaps, so a cut total is divided by time, and marked as an estimate",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the run's lost ticks are inexact"),
)
def test_lost_ticks_stay_exact_when_lost_storage_cuts_a_total():
    async def play_script(cluster, operator):
        drop_frames(cluster)
        await operator.start_run()
        await asyncio.sleep(7)
        await check_accounting(cluster, operator)
        [run] = cluster.read_table(RUNS).values()
        lost = Gap(run.stop_tick - 100 * GRID_TICKS, run.stop_tick, GapReason.STORAGE_LOST)
        rows = await list_missing_gaps(cluster, operator, run, [LogGap(1, Stream.REDUCED, lost)])
        expected_ticks = lost.tick_count + count_ticks(list_dropped_ranges(1, [(run.start_tick, lost.start_tick)]))
        lost_ticks = sum(row.gap.tick_count for row in rows if row.slot == 1)
        assert lost_ticks == expected_ticks, "the run's lost ticks are inexact"

    run_health_script(play_script)


@pytest.mark.xfail(
    reason="the loss index has totals of frequent gaps, and only the data has their bounds",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: a row of `get gaps` is a total"),
)
def test_get_gaps_lists_each_dropped_range():
    async def play_script(cluster, operator):
        drop_frames(cluster)
        await operator.start_run()
        await asyncio.sleep(7)
        await check_accounting(cluster, operator)
        [run] = cluster.read_table(RUNS).values()
        gaps = [row.gap for row in await list_missing_gaps(cluster, operator, run) if row.slot == 1]
        assert not any(gap.lost_ticks for gap in gaps), "a row of `get gaps` is a total"
        assert merge_ranges(list_gap_ranges(gaps)) == list_dropped_ranges(1, [(run.start_tick, run.stop_tick)])

    run_health_script(play_script)


def restart_all_writers_without_control_plane(cluster):
    """No writer then remembers which ticks have stored gaps."""
    for _ in faults.pause_control_plane(cluster):
        yield
        faults.restart_nodes(cluster, cluster.list_names(NodeKind.READOUT))


def restart_all_storage_nodes(cluster):
    yield
    faults.restart_nodes(cluster, cluster.list_names(NodeKind.STORAGE))


def wipe_store(cluster):
    yield
    for _ in faults.kill_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
        roll_back_store(cluster, MagicMock(), Snapshot([], 1))


@pytest.mark.parametrize(
    "inject_fault",
    [
        faults.kill_owner,
        faults.fail_controller_group,
        faults.cut_owner_from_standby,
        faults.lose_rack_power,
        faults.drop_store_replies,
        restart_all_writers_without_control_plane,
        restart_all_storage_nodes,
        wipe_store,
    ],
)
def test_totals_stay_exact_through_a_fault(inject_fault):
    async def play_script(cluster, operator):
        drop_frames(cluster)
        await operator.start_run()
        await asyncio.sleep(7)
        for _ in inject_fault(cluster):
            await asyncio.sleep(12)
        await wait_until_capturing(cluster, operator)
        await asyncio.sleep(3)
        await check_accounting(cluster, operator)

    run_health_script(play_script)
