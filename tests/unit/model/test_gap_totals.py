"""Entries of the loss index that stand for many stored gaps."""

from hypothesis import given
from hypothesis import strategies as st

from runctl.etcd.keys import LOSSES
from runctl.etcd.store import Transaction
from runctl.model.archive import compress_losses, expand_losses
from runctl.model.gap_totals import list_missing_totals, select_totals, sum_gaps
from runctl.model.gaps import Gap, GapReason, LogGap, merge_gaps
from runctl.model.identifiers import Stream
from runctl.runs.restoration import plan_missing_losses
from tests.support.memory_store import MemoryStore
from tests.support.storage_node import run_in_loop


def build_total(start_tick, end_tick, lost_ticks):
    return Gap(start_tick, end_tick, GapReason.PACKET_LOSS, lost_ticks)


@given(st.sets(st.integers(0, 200), min_size=1), st.integers(0, 200), st.integers(0, 200))
def test_restored_total_adds_exactly_the_ticks_that_the_index_lacks(ticks, start_tick, end_tick):
    gaps = [Gap(tick, tick + 1, GapReason.PACKET_LOSS) for tick in ticks]
    known = sum_gaps(gap for gap in gaps if start_tick <= gap.start_tick < end_tick)
    missing = list_missing_totals(sum_gaps(gaps) + known, known)
    assert sum(total.lost_ticks for total in known + missing) == len(ticks)
    assert list_missing_totals(sum_gaps(gaps), known + missing) == []


def test_adjacent_totals_keep_their_counts():
    totals = [build_total(0, 10, 2), build_total(10, 20, 3)]
    assert merge_gaps(totals) == totals


def test_total_counts_beside_a_recorded_gap_but_not_beside_destroyed_data():
    total = build_total(0, 100, 10)
    assert select_totals([total], [(0, 200)], [Gap(40, 60, GapReason.FRONTEND_DOWN)]) == [total]
    assert select_totals([total], [(0, 200)], [Gap(50, 200, GapReason.STORAGE_LOST)]) == [build_total(0, 50, 5)]


def test_release_record_keeps_a_total():
    losses = [LogGap(slot, Stream.RAW, build_total(0, 100, 10 + slot)) for slot in (0, 1)]
    assert list(expand_losses(compress_losses(losses))) == losses


@run_in_loop
async def test_restore_keeps_a_total_and_a_loss_that_start_at_one_tick():
    store, gaps = MemoryStore(), [build_total(0, 100, 10), Gap(0, 50, GapReason.STORAGE_LOST)]
    losses = [LogGap(0, Stream.RAW, gap) for gap in gaps]
    puts = await plan_missing_losses(store, losses)
    assert list(map(LOSSES.decode, puts.values())) == gaps
    await store.commit(Transaction({}, puts))
    assert await plan_missing_losses(store, losses) == {}
