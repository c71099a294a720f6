from hypothesis import given
from hypothesis import strategies as st

from runctl.log.batches import queue_parts
from runctl.log.writer import EXACT_LOSS_COUNT, LogWriter
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import subtract_ranges
from runctl.protocol.storage import Priority
from tests.support.leases import SLOT, STREAM, build_extent, build_lease, build_replicas
from tests.support.storage_node import build_chunk


def queue_chunk(writer, chunk):
    queue_parts(writer.build_parts([chunk], Priority.RUN), 0.0)


def create_writer(*ranges):
    writer = LogWriter(SLOT, STREAM, build_lease())
    for tick_range in ranges:
        queue_chunk(writer, build_chunk(*tick_range))
    return writer


def acknowledge_batch(batch, nodes):
    [part], copysets = batch.parts, map(batch.record_sync, build_replicas(nodes))
    return [copyset and part.writer.record_save(batch, part, copyset) for copyset in copysets]


def test_batch_is_saved_once_by_acknowledgements_from_two_racks():
    writer = create_writer((0, 4))
    assert acknowledge_batch(*writer.queue, "aacb") == [None, None, build_extent(0, 4, nodes="ac"), None]
    assert (writer.queue, writer.list_unsaved_ranges([(0, 9)])) == ({}, [(4, 9)])


def test_new_epoch_sends_the_queue_again_from_its_first_tick_and_combines_no_acknowledgements():
    writer = create_writer((0, 4))
    [old_batch] = writer.queue
    acknowledge_batch(old_batch, "a")
    writer.set_lease(build_lease(2), 1)
    [batch] = writer.queue
    assert (batch.tick_range, batch.parts[0].chunks[0].epoch, acknowledge_batch(batch, "b")) == ((1, 4), 2, [None])
    assert (acknowledge_batch(old_batch, "b"), writer.queue) == ([build_extent(0, 4)], {})


def test_ticks_that_a_peer_saved_or_storage_refused_leave_the_queue():
    writer = create_writer((0, 8))
    writer.skip_ticks(2)
    assert writer.list_queued_ranges() == [(2, 8)]
    writer.add_peer_progress([build_extent(2, 9, epoch=2)], [])
    queue_chunk(writer, build_chunk(8, 12))
    assert (writer.list_queued_ranges(), writer.extents) == ([(9, 12)], [build_extent(2, 9, epoch=2)])


def test_unavailable_ticks_are_saved_again_once():
    writer = create_writer()
    writer.set_lease(build_lease(2), 8)
    for expected in ([(2, 4)], []):
        writer.set_unavailable_ranges([(2, 4)])
        queue_chunk(writer, build_chunk(0, 8))
        assert writer.list_queued_ranges() == expected
        for batch in list(writer.queue):
            acknowledge_batch(batch, "bc")


@given(st.lists(st.tuples(st.sampled_from(["read", "grant", "refuse", "report", "sync"]), st.integers(0, 12))))
def test_read_ticks_stay_queued_until_they_are_saved_or_refused(events):
    writer, read, finished, batches = create_writer(), [], [], []
    for kind, tick in events:
        if kind == "read":
            read.append((tick, tick + 4))
            queue_chunk(writer, build_chunk(*read[-1]))
        elif kind == "grant":
            finished.append((0, tick))
            writer.set_lease(build_lease(writer.lease.epoch + 1), tick)
        elif kind == "refuse":
            finished.append((0, tick))
            writer.skip_ticks(tick)
        elif kind == "report":
            finished.append((tick, tick + 2))
            writer.add_peer_progress([build_extent(tick, tick + 2)], [])
        elif batches:
            finished.append(batches[tick % len(batches)].tick_range)
            acknowledge_batch(batches[tick % len(batches)], "ab")
        batches += [batch for batch in writer.queue if batch not in batches]
        assert not subtract_ranges(read, finished + writer.list_queued_ranges())
        assert all(
            part.lease == writer.lease and part.tick_range[0] >= writer.first_tick for part in writer.queue.values()
        )


def test_overrun_from_a_writer_that_missed_the_cause_does_not_replace_it():
    writer = create_writer()
    writer.add_losses([Gap(4, 8, GapReason.FRONTEND_DOWN)])
    writer.add_peer_progress([], [Gap(4, 6, GapReason.RING_OVERRUN)])
    assert writer.losses == [Gap(4, 8, GapReason.FRONTEND_DOWN)]


def test_old_losses_are_joined_only_with_one_reason_and_across_saved_ticks():
    writer, reasons = create_writer((4, 5)), [GapReason.FRONTEND_DOWN] * 4 + [GapReason.STORAGE_FULL] * 2
    old_losses = [Gap(2 * index, 2 * index + 1, reason) for index, reason in enumerate(reasons)]
    exact_losses = [Gap(tick, tick + 1, GapReason.FRONTEND_DOWN) for tick in range(12, 12 + 2 * EXACT_LOSS_COUNT, 2)]
    extents = [
        build_extent(loss.end_tick, loss.end_tick + 1) for loss in old_losses + exact_losses if loss.end_tick != 3
    ]
    writer.add_peer_progress(extents, old_losses + exact_losses)
    assert writer.losses == [
        Gap(0, 3, GapReason.FRONTEND_DOWN),
        Gap(4, 7, GapReason.FRONTEND_DOWN),
        Gap(8, 11, GapReason.STORAGE_FULL),
        *exact_losses,
    ]
    writer.set_lease(writer.lease, 0)
    assert (writer.list_queued_ranges(), writer.list_unsaved_ranges([(0, 20)])) == ([(4, 5)], [(3, 4)])


def test_losses_with_alternating_reasons_do_not_grow_without_limit():
    writer, reasons = create_writer(), [GapReason.FRONTEND_DOWN, GapReason.STORAGE_FULL]
    writer.add_losses([Gap(tick, tick + 1, reasons[tick % 2]) for tick in range(10 * EXACT_LOSS_COUNT)])
    assert len(writer.losses) <= 2 * EXACT_LOSS_COUNT
    joined, *exact = writer.losses
    assert joined == Gap(0, 8 * EXACT_LOSS_COUNT + 1, GapReason.CAUSE_UNKNOWN)
    assert exact == [Gap(tick, tick + 1, reasons[tick % 2]) for tick in range(joined.end_tick, 10 * EXACT_LOSS_COUNT)]
