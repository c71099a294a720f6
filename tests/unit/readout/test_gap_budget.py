"""Which gaps of a front-end get a loss record, and which are stored with the data."""

from runctl.model.chunks import Fragment, build_data_chunk, build_gap_chunk, is_stored_gap
from runctl.model.gaps import Gap, GapReason
from runctl.readout.core.gap_budget import GAP_BURST_COUNT, LONG_GAP_TICKS, GapBudget

GRID_TICKS = LONG_GAP_TICKS // 5


def read_gap(budget, start_tick, end_tick, now):
    chunk = build_gap_chunk(Gap(start_tick, end_tick, GapReason.FRONTEND_DOWN))
    data = build_data_chunk([Fragment(end_tick, end_tick + 1, 0, b"")])
    return budget.replace_frequent_gaps([chunk, data], GRID_TICKS, now)[:-1]


def exhaust_budget():
    budget = GapBudget()
    assert all(read_gap(budget, 2 * index + 1, 2 * index + 2, 0)[0].gap_reason for index in range(GAP_BURST_COUNT))
    return budget


def test_frequent_gaps_get_no_record_until_they_pause():
    budget = exhaust_budget()
    assert all(is_stored_gap(*read_gap(budget, 10 * index, 10 * index + 1, index / 10)) for index in range(9, 100))
    assert read_gap(budget, 2000, 2001, 11)[0].gap_reason


def test_stored_gap_is_split_at_the_grid():
    chunks = read_gap(exhaust_budget(), GRID_TICKS - 5, 2 * GRID_TICKS + 5, 0)
    assert [(chunk.start_tick, chunk.end_tick, is_stored_gap(chunk)) for chunk in chunks] == [
        (GRID_TICKS - 5, GRID_TICKS, True),
        (GRID_TICKS, 2 * GRID_TICKS, True),
        (2 * GRID_TICKS, 2 * GRID_TICKS + 5, True),
    ]


def test_long_gap_and_read_without_data_always_get_a_record():
    assert read_gap(exhaust_budget(), GRID_TICKS, GRID_TICKS + LONG_GAP_TICKS, 0)[0].gap_reason
    chunks = [build_gap_chunk(Gap(GRID_TICKS, 2 * GRID_TICKS, GapReason.FRONTEND_DOWN))]
    assert exhaust_budget().replace_frequent_gaps(chunks, GRID_TICKS, 0) == chunks


def test_gap_that_two_reads_share_counts_once():
    budget, step_ticks = GapBudget(), LONG_GAP_TICKS // 10
    starts = [
        tick + part * step_ticks
        for tick in range(1, GAP_BURST_COUNT * LONG_GAP_TICKS, LONG_GAP_TICKS)
        for part in (0, 1)
    ]
    assert all(read_gap(budget, tick, tick + step_ticks, 0)[0].gap_reason for tick in starts)
