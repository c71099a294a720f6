import asyncio
from types import SimpleNamespace

from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from runctl.log.rebuild import rebuild_log
from runctl.log.recovery import recover_segment
from runctl.model.chunks import build_gap_chunk
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.segments import Replica, Segment, SegmentId
from runctl.protocol.storage import FenceResult, SegmentInventory


def build_copy(node, epoch, start_tick, end_tick, gaps=(), ranges=None, *, sequence=0, replicated_tick=None):
    ranges = [(start_tick, end_tick)] if ranges is None else ranges
    inventory = SegmentInventory(
        SegmentId(0, Stream.RAW, epoch, sequence),
        start_tick,
        end_tick,
        replicated_tick or start_tick,
        ranges,
        list(gaps),
    )
    return Replica(node, 1), inventory


def describe_segments(log):
    return [
        (segment.id.epoch, segment.start_tick, segment.end_tick, "".join(sorted(segment.list_nodes())))
        for segment in log.segments
    ]


def test_copied_tail_belongs_to_the_newer_segment():
    copies = [
        build_copy("a", 1, 0, 12),
        build_copy("b", 1, 0, 10),
        build_copy("c", 2, 8, 20),
        build_copy("d", 2, 8, 21),
    ]
    log = rebuild_log(copies, 3)
    assert (describe_segments(log), log.gaps, log.end_tick) == ([(1, 3, 8, "ab"), (2, 8, 21, "cd")], [], 21)


def test_spool_that_ends_inside_the_older_segment_is_ignored():
    assert describe_segments(rebuild_log([build_copy("a", 1, 0, 12), build_copy("b", 2, 4, 9)], 0)) == [(1, 0, 12, "a")]


def test_missing_segment_becomes_a_loss():
    log = rebuild_log([build_copy("a", 1, 0, 5), build_copy("a", 3, 9, 12)], 0)
    assert log.gaps == [Gap(5, 9, GapReason.STORAGE_LOST)]


def test_damaged_data_is_not_hidden_under_a_newer_gap():
    overrun = Gap(0, 10, GapReason.RING_OVERRUN)
    log = rebuild_log([build_copy("a", 1, 0, 6, ranges=[(0, 2)]), build_copy("b", 2, 0, 10, [overrun])], 0)
    assert (describe_segments(log), log.gaps) == ([(1, 0, 6, "a"), (2, 6, 10, "b")], [Gap(6, 10, overrun.reason)])


def test_takeover_ignores_the_tail_before_the_start_of_a_rebuilt_segment():
    async def fence_segment(node, entry, on_slow_disk):
        tail = [build_gap_chunk(Gap(0, 10, GapReason.RING_OVERRUN))]
        return 1, FenceResult(epoch=entry.epoch, end_tick=10, replicated_tick=0, tail=tail)

    segment = Segment(SegmentId(0, Stream.RAW, 1, 0), (Replica("a", 0),), start_tick=6)
    end = asyncio.run(recover_segment(SimpleNamespace(fence_segment=fence_segment), segment, 2, lambda *_: None))
    assert (end.replicated_tick, end.tail) == (6, [build_gap_chunk(Gap(6, 10, GapReason.RING_OVERRUN))])


@given(st.lists(st.tuples(st.integers(0, 30), st.integers(0, 10), st.booleans()), max_size=8), st.integers(0, 30))
def test_segments_tile_the_log_and_serve_every_stored_tick(layouts, start_tick):
    copies = [
        build_copy("a", epoch, start, start + length, [Gap(start, start + length, GapReason.NO_CAPACITY)] * is_gap)
        for epoch, (start, length, is_gap) in enumerate(layouts)
    ]
    data_ticks = [
        set() if is_gap else set(range(max(start, start_tick), start + length)) for start, length, is_gap in layouts
    ]
    log = rebuild_log(copies, start_tick)
    owners = [(tick, item.id.epoch) for item in log.segments for tick in range(item.start_tick, item.end_tick)]
    served = [tick for tick, epoch in owners if tick in data_ticks[epoch]]
    gap_ticks = [tick for gap in log.gaps for tick in range(gap.start_tick, gap.end_tick)]
    assert [tick for tick, _ in owners] == sorted(served + gap_ticks) == list(range(start_tick, log.end_tick))
    assert set(served) == set().union(*data_ticks)


def test_unacknowledged_tail_of_a_listed_segment_stays_out_of_the_log():
    replica, old = build_copy("a", 1, 0, 12, replicated_tick=10)
    skipped = Gap(10, 15, GapReason.NOT_REQUESTED)
    log = rebuild_log(
        [(replica, old), build_copy("b", 2, 10, 20, [skipped])], 0, [Segment(old.segment_id, (replica,), 0, 10)]
    )
    assert (describe_segments(log), log.gaps) == ([(1, 0, 10, "a"), (2, 10, 20, "b")], [skipped])


def test_unacknowledged_data_does_not_replace_an_indexed_loss():
    loss = Gap(0, 5, GapReason.STORAGE_FULL)
    log = rebuild_log([build_copy("a", 1, 0, 3), build_copy("b", 2, 0, 9, [loss])], 0, losses=[loss])
    assert (describe_segments(log), log.gaps) == ([(2, 0, 9, "b")], [loss])


def test_spool_does_not_replace_a_tail_that_a_bridge_has_linked():
    old, spool = build_copy("a", 1, 0, 12, replicated_tick=10), build_copy("b", 2, 4, 20, replicated_tick=18)
    log = rebuild_log([old, spool, build_copy("c", 2, 10, 12, sequence=1)], 0)
    assert describe_segments(log) == [(1, 0, 12, "a"), (2, 12, 20, "b")]


def test_gap_record_that_a_spool_repeats_does_not_split_the_older_segment():
    gaps = [Gap(5, 7, GapReason.NOT_REQUESTED)]
    log = rebuild_log([build_copy("a", 1, 0, 12, gaps, replicated_tick=10), build_copy("b", 2, 4, 20, gaps)], 0)
    assert (describe_segments(log), log.gaps) == ([(1, 0, 10, "a"), (2, 10, 20, "b")], gaps)


def test_node_that_lacks_the_end_of_a_segment_is_not_its_replica():
    [segment] = rebuild_log([build_copy("a", 1, 0, 12), build_copy("b", 1, 0, 10)], 0).segments
    assert (segment.replicas, segment.partial_nodes) == ((Replica("a", 1),), ("b",))


def test_unlisted_spool_does_not_split_the_segment_of_the_next_owner():
    loss = Gap(12, 27, GapReason.RING_OVERRUN)
    old, spool = build_copy("a", 1, 0, 12, replicated_tick=10), build_copy("b", 2, 15, 31)
    log = rebuild_log([old, spool, build_copy("c", 3, 10, 50, [loss], replicated_tick=50)], 0)
    assert (describe_segments(log), log.gaps) == ([(1, 0, 10, "a"), (3, 10, 50, "c")], [loss])


def test_bridge_that_may_be_abandoned_hides_no_data_of_a_spool():
    gaps = [Gap(12, 27, GapReason.STORAGE_FULL)]
    old, spool = build_copy("a", 1, 0, 50, gaps, replicated_tick=10), build_copy("b", 2, 15, 31)
    log = rebuild_log([old, spool, build_copy("c", 2, 10, 50, gaps, sequence=1, replicated_tick=50)], 0)
    assert log.gaps == [Gap(12, 15, GapReason.STORAGE_FULL)]


def test_spool_hides_no_data_of_a_repair_copy_that_starts_inside_it():
    replica, copy = build_copy("a", 1, 15, 31)
    spool = build_copy("b", 2, 10, 50, [Gap(10, 27, GapReason.RING_OVERRUN)], replicated_tick=50)
    log = rebuild_log([(replica, replace(copy, replicated_tick=0)), spool], 10)
    assert log.gaps == [Gap(10, 15, GapReason.RING_OVERRUN)]
