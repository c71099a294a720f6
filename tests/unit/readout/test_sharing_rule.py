"""What an owner and its standby read, as lists of events. The help delay is 0.35 s, and a claim lasts 0.55 s."""

import pytest
from msgspec.structs import replace

from runctl.log.storage_messages import NodeConnectionChanged
from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import to_ticks
from runctl.protocol.history import DecisionKind
from runctl.protocol.leases import CaptureState
from runctl.protocol.storage import Priority
from runctl.readout.core.events import PeerExited
from tests.support.leases import SLOT, STREAM
from tests.support.writer_core import build_window, create_writers


def queue_ticks(writer, now):
    """Read at `now`, without a save. Return the reads."""
    reads = writer.run_timer(now)
    writer.finish_read()
    return reads


def test_standby_continues_after_a_silent_owner_which_then_skips_those_ticks():
    owner, standby = create_writers()
    assert owner.save_ticks(101) == [(100, 101)]
    owner.report_to(standby)
    assert (standby.run_timer(101.14), standby.captures[SLOT].is_saving) == ([], False)
    assert standby.core.deadline == pytest.approx(101.15)
    assert standby.run_timer(101.16) == [(101, 102)]
    assert standby.list_decisions(DecisionKind.PEER_LOST) == [(owner.node, "silent")]
    assert standby.list_decisions(DecisionKind.TOOK_OVER) == [(SLOT, owner.node)]
    standby.finish_read(102)
    standby.finish_appends()
    standby.finish_read()
    standby.report_to(owner)
    assert owner.run_timer(102.1) == [(102, 103)]


def test_standby_continues_at_once_after_an_owner_that_has_exited():
    owner, standby = create_writers()
    owner.save_ticks(101)
    owner.report_to(standby)
    assert standby.run_timer() == []
    standby.dispatch_event(PeerExited(owner.node))
    assert standby.run_timer() == [(101, 102)]


def cut_off_storage(writer):
    for node in "abc":
        writer.dispatch_event(NodeConnectionChanged(node, False))
    writer.build_progress()


def cut_off_frontend(writer):
    writer.set_frontend_status(faults={SLOT: FrontendFault.UNREACHABLE})


@pytest.mark.parametrize("inject_fault", [cut_off_storage, cut_off_frontend])
def test_standby_repeats_the_queue_of_an_owner_that_reports_a_fault(inject_fault):
    owner, standby = create_writers()
    queue_ticks(owner, 101)
    inject_fault(owner)
    owner.report_to(standby)
    assert standby.run_timer() == [(100, 101)]


def test_standby_shares_the_backlog_of_a_late_owner_after_the_help_delay():
    owner, standby = create_writers()
    assert queue_ticks(owner, 101.75) == [(100, 101)]
    owner.report_to(standby, 101.8)
    assert standby.run_timer() == []
    owner.report_to(standby, 101.91)
    assert standby.run_timer() == [(101, 102)]
    assert standby.list_decisions(DecisionKind.HELPED) == [(SLOT, STREAM)]
    standby.finish_read(102)
    standby.report_to(owner)
    assert owner.run_timer(102.1) == [(102, 103)]


@pytest.mark.parametrize(("claim_age_s", "expected_reads"), [(0.5, [(101, 102)]), (0.6, [(100, 101)])])
def test_standby_takes_claimed_ticks_only_if_the_claim_is_overdue(claim_age_s, expected_reads):
    owner, standby = create_writers()
    queue_ticks(owner, 103 - claim_age_s)
    owner.report_to(standby, 103)
    assert standby.run_timer() == expected_reads


@pytest.mark.parametrize(("arrival_time", "expected_reads"), [(103, [(101, 102)]), (103.1, [(100, 101)])])
def test_claim_goes_on_ageing_after_its_report_was_built(arrival_time, expected_reads):
    owner, standby = create_writers()
    queue_ticks(owner, 102.5)
    owner.report_to(standby, 102.6, arrival_time)
    assert standby.run_timer() == expected_reads


def test_standby_saves_a_window_that_the_owner_does_not_read():
    owner, standby = create_writers(build_window(95, 100, is_dump=True))
    owner.report_to(standby, 100.3)
    assert standby.run_timer() == []
    owner.report_to(standby, 100.9)
    assert standby.run_timer() == [(95, 96)]


def test_dump_on_the_reserve_displaces_the_run_for_both_writers():
    owner, standby = create_writers(build_window(100, 100), build_window(120, 125, is_dump=True))
    assert queue_ticks(owner, 101) == [(100, 101)]
    for writer in (owner, standby):
        writer.min_priority = Priority.DUMP
        writer.build_progress(125)
        assert writer.captures[SLOT].state is CaptureState.STORAGE_FULL
    assert queue_ticks(owner, 125) == [(120, 121)]
    assert owner.captures[SLOT].writers[STREAM].losses == [Gap(to_ticks(100), to_ticks(115), GapReason.STORAGE_FULL)]
    assert owner.list_decisions(DecisionKind.LOSS_RECORDED) == [(SLOT, GapReason.STORAGE_FULL)]
    owner.report_to(standby)
    # The run requested these ticks 4 s ago, so the standby helps, but only with unclaimed ticks of the dump.
    assert standby.run_timer() == [(121, 122)]


def test_saves_of_a_helper_count_as_help_and_those_of_a_failed_owner_do_not():
    owner, standby = create_writers()
    owner.save_ticks(101)
    owner.report_to(standby)
    assert standby.save_ticks(102) == [(101, 102)]
    assert standby.captures[SLOT].statistics.help_time < 0
    standby.report_to(owner, 103)
    owner.run_timer()
    assert owner.captures[SLOT].statistics.help_time == 103


def test_real_alert_raises_the_priority_of_ticks_that_are_queued_for_a_drill():
    drill = replace(build_window(100, 100, is_dump=True), is_drill=True)
    owner, _ = create_writers(drill)
    assert (queue_ticks(owner, 101), queue_ticks(owner, 102)) == ([(100, 101)], [(101, 102)])
    queue = owner.captures[SLOT].writers[STREAM].queue
    assert [batch.priority for batch in queue] == [Priority.RUN, Priority.RUN]
    owner.assign_slots(windows=[drill, build_window(101, 102, is_dump=True)])
    assert [batch.priority for batch in queue] == [Priority.RUN, Priority.DUMP]
