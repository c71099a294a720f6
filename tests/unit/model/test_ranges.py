from hypothesis import given
from hypothesis import strategies as st

from runctl.model.chunks import clip_chunk, is_chunk_intact, iterate_fragments
from runctl.model.ticks import TickSet, merge_ranges, resolve_overlaps, subtract_ranges
from tests.support.storage_node import build_chunk, build_fragments

TICKS = st.integers(0, 30)
RANGES = st.lists(st.tuples(TICKS, TICKS), max_size=6)


def expand_ranges(ranges):
    return [tick for start, end in ranges for tick in range(start, end)]


@given(RANGES, RANGES)
def test_range_operations_agree_with_sets(ranges, removed):
    assert expand_ranges(merge_ranges(ranges)) == sorted(set(expand_ranges(ranges)))
    expected = sorted(set(expand_ranges(ranges)) - set(expand_ranges(removed)))
    assert expand_ranges(subtract_ranges(ranges, removed)) == expected


@given(RANGES, TICKS, TICKS)
def test_tick_set_agrees_with_sets(ranges, start_tick, end_tick):
    ticks, expected, queried = TickSet(ranges), set(expand_ranges(ranges)), set(range(start_tick, end_tick))
    assert expand_ranges(ticks.list_present_ranges(start_tick, end_tick)) == sorted(queried & expected)
    assert expand_ranges(ticks.list_missing_ranges(start_tick, end_tick)) == sorted(queried - expected)
    assert (start_tick in ticks) == (start_tick in expected)


@given(RANGES)
def test_each_tick_is_assigned_to_the_first_range_that_contains_it(ranges):
    expected = {}
    for index, tick_range in enumerate(ranges):
        for tick in range(*tick_range):
            expected.setdefault(tick, index)
    assigned = [(tick, index) for start, end, index in resolve_overlaps(ranges) for tick in range(start, end)]
    assert assigned == sorted(expected.items())


@given(TICKS, TICKS)
def test_clipped_chunk_holds_exactly_the_fragments_in_the_range(start_tick, end_tick):
    clipped = clip_chunk(build_chunk(10, 20), start_tick, end_tick)
    assert (list(iterate_fragments(clipped)) if clipped else []) == build_fragments(
        max(10, start_tick), min(20, end_tick)
    )
    assert clipped is None or is_chunk_intact(clipped)
