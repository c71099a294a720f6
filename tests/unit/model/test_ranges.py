from hypothesis import given
from hypothesis import strategies as st

from runctl.model.chunks import clip_chunk, is_chunk_intact, iterate_fragments
from runctl.model.ticks import merge_ranges, subtract_ranges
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


@given(TICKS, TICKS)
def test_clipped_chunk_holds_exactly_the_fragments_in_the_range(start_tick, end_tick):
    clipped = clip_chunk(build_chunk(10, 20), start_tick, end_tick)
    assert (list(iterate_fragments(clipped)) if clipped else []) == build_fragments(
        max(10, start_tick), min(20, end_tick)
    )
    assert clipped is None or is_chunk_intact(clipped)
