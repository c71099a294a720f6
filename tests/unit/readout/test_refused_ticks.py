"""What becomes of ticks that a writer has read when its nodeset has no space for them. The ring holds 10 s."""

import pytest

from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import to_seconds, to_ticks
from runctl.model.timing import MAX_RETENTION_S
from runctl.protocol.storage import AppendResult, Priority
from tests.support.leases import SLOT, STREAM
from tests.support.writer_core import build_window, create_writers


def refuse_next_read(writer, now):
    """Read at `now`, and let every storage node refuse the append for lack of space. Return the reads."""
    reads = writer.run_timer(now)
    writer.finish_read()
    writer.min_priority = Priority.DUMP
    writer.run_timer()
    while writer.appends:
        writer.finish_appends(results={SLOT: AppendResult.NO_SPACE})
        writer.run_timer()
    return reads


def poll_writer(writer, now):
    """Probe the storage nodes, and make one pass at `now`. Return the reads."""
    writer.build_progress(now)
    writer.set_frontend_status(expired_tick=to_ticks(now - 10))
    return writer.run_timer()


def get_log_progress(writer):
    [log] = writer.build_progress().slots[0].streams
    return log


def convert_ranges(ranges):
    return [(to_seconds(start_tick), to_seconds(end_tick)) for start_tick, end_tick in ranges]


def test_refused_ticks_are_saved_when_space_returns_after_they_have_left_the_ring():
    owner, _ = create_writers()
    assert refuse_next_read(owner, 109.5) == [(100, 101)]
    poll_writer(owner, 112)
    owner.min_priority = Priority.RUN
    poll_writer(owner, 115)
    owner.finish_appends()
    assert [(extent.start_tick, extent.end_tick) for extent in get_log_progress(owner).extents] == [
        (to_ticks(100), to_ticks(101))
    ]


def test_refused_ticks_are_lost_one_ring_depth_after_their_read_if_no_later_tick_survives():
    owner, _ = create_writers()
    refuse_next_read(owner, 105)
    poll_writer(owner, 114.5)
    assert convert_ranges(get_log_progress(owner).queued) == [(100, 101)]
    poll_writer(owner, 115.5)
    assert get_log_progress(owner).queued == []
    assert owner.captures[SLOT].record_overruns(to_ticks(101)) == [
        Gap(to_ticks(100), to_ticks(101), GapReason.STORAGE_FULL)
    ]


@pytest.mark.parametrize("is_saved", [False, True])
def test_refused_ticks_stay_longer_if_another_writer_has_skipped_them(is_saved):
    owner, standby = create_writers()
    assert owner.run_timer(105) == [(100, 101)]
    owner.report_to(standby)
    assert standby.run_timer() == [(101, 102)]
    standby.finish_read()
    if is_saved:
        standby.finish_appends()
    refuse_next_read(owner, 105)
    for elapsed_s, expected_ranges in ((MAX_RETENTION_S - 1, [(100, 101)]), (MAX_RETENTION_S + 1, [])):
        standby.report_to(owner, 105 + elapsed_s)
        poll_writer(owner, 105 + elapsed_s)
        assert convert_ranges(get_log_progress(owner).queued) == expected_ranges


def test_standby_with_space_reads_the_ticks_that_its_owner_cannot_save():
    owner, standby = create_writers()
    refuse_next_read(owner, 105)
    poll_writer(owner, 105.5)
    owner.report_to(standby)
    assert standby.run_timer() == [(100, 101)]


def test_alert_saves_refused_ticks_in_the_dump_reserve():
    owner, _ = create_writers()
    refuse_next_read(owner, 109.5)
    poll_writer(owner, 112)
    owner.assign_slots(windows=[build_window(100, 100), build_window(100, 105, is_dump=True)])
    owner.finish_appends()
    assert owner.captures[SLOT].writers[STREAM].list_unsaved_ranges([(to_ticks(100), to_ticks(101))]) == []
