"""Which ticks a writer records as lost, and with which reason. Times are seconds, and the ring holds 10."""

import pytest

from runctl.frontend.replies import RingGeometry
from runctl.frontend.status import FrontendStatus
from runctl.log.copysets import NodesetState
from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import to_seconds, to_ticks
from runctl.protocol.leases import CaptureState
from runctl.protocol.storage import Priority
from runctl.readout.core.events import PeerExited
from runctl.readout.core.slot import Admission
from tests.support.leases import SLOT, STREAM
from tests.support.writer_core import GRID_TICKS, OWNER_LEASE, ScriptedWriter, build_slot, build_window, create_writers


def create_capture(*windows, is_rebuilding=False, now=100.0):
    slots = [build_slot(leases=[OWNER_LEASE], is_rebuilding=is_rebuilding)]
    return ScriptedWriter(slots=slots, windows=windows, now=now).captures[SLOT]


def list_losses(capture):
    losses = capture.writers[STREAM].losses
    return [(to_seconds(gap.start_tick), to_seconds(gap.end_tick), gap.reason) for gap in losses]


def record_states(capture, *states, full_priority=Priority.DUMP, outages=()):
    """Each of `states` is a time and the state from then on. Return the losses after the last."""
    for now, state in states:
        min_priority = full_priority if state is CaptureState.STORAGE_FULL else Priority.RUN
        faults = {SLOT: FrontendFault.UNREACHABLE} if state is CaptureState.FRONTEND_UNREACHABLE else {}
        frontend = FrontendStatus(faults=faults, outages={SLOT: list(outages)})
        capture.set_admission(Admission.REFUSED if state is CaptureState.NO_CAPACITY else Admission.LEADING)
        capture.update_state(NodesetState([], state is not CaptureState.STORAGE_UNREACHABLE, min_priority, 0), frontend)
        assert capture.state is state
        capture.update_evidence(frontend, to_ticks(now), RingGeometry(to_ticks(10), GRID_TICKS))
        capture.record_overruns(to_ticks(now - 10))
    return list_losses(capture)


@pytest.mark.parametrize(
    ("min_priority", "expected_reason"),
    [(Priority.DUMP, GapReason.RING_OVERRUN), (Priority.ESSENTIAL, GapReason.STORAGE_FULL)],
)
def test_dump_loss_is_storage_full_only_if_storage_refuses_dumps(min_priority, expected_reason):
    capture = create_capture(build_window(95, 100, is_dump=True))
    losses = record_states(capture, (106, CaptureState.STORAGE_FULL), full_priority=min_priority)
    assert losses == [(95, 96, expected_reason)]


def test_queued_ticks_are_not_lost_when_they_leave_the_ring():
    owner, _ = create_writers()
    owner.run_timer(101)
    owner.finish_read()
    owner.captures[SLOT].record_overruns(to_ticks(102))
    assert list_losses(owner.captures[SLOT]) == [(101, 102, "ring_overrun")]
    [progress] = owner.build_progress(112).slots
    assert (progress.unsaved_age_s, progress.ring_headroom_s) == (11.5, -2)


def test_ticks_are_not_lost_while_their_read_is_in_flight():
    owner, _ = create_writers()
    assert owner.run_timer(110) == [(100, 101)]
    owner.captures[SLOT].record_overruns(to_ticks(102))
    assert list_losses(owner.captures[SLOT]) == [(101, 102, "ring_overrun")]


def test_ticks_that_another_writer_holds_are_not_lost_until_it_goes_silent():
    owner, standby = create_writers(build_window(100, 100))
    standby.assign_slots(windows=[build_window(101, 100)])
    assert standby.run_timer(104) == [(101, 102)]
    standby.finish_read()
    assert standby.run_timer() == [(102, 103)]
    standby.report_to(owner, 113)
    owner.captures[SLOT].record_overruns(to_ticks(103))
    assert list_losses(owner.captures[SLOT]) == [(100, 101, "ring_overrun")]
    owner.dispatch_event(PeerExited(standby.node))
    owner.captures[SLOT].record_overruns(to_ticks(103))
    assert list_losses(owner.captures[SLOT]) == [(100, 103, "ring_overrun")]


@pytest.mark.parametrize(
    ("start_s", "end_s", "expected_losses"),
    [
        (100.5, 115, [(100, 106, "no_capacity"), (106, 110, "ring_overrun")]),
        (105, 115, [(100, 103, "ring_overrun"), (103, 106, "no_capacity"), (106, 110, "ring_overrun")]),
        (112, 115, [(100, 110, "ring_overrun")]),
    ],
)
def test_loss_is_no_capacity_only_if_the_shortage_lasted_while_the_ring_held_it(start_s, end_s, expected_losses):
    capture = create_capture()
    shortage = [
        *((now, CaptureState.NO_CAPACITY) for now in (start_s, *range(int(start_s) + 1, end_s))),
        (end_s, CaptureState.CAPTURING),
    ]
    assert record_states(capture, *shortage, (120, CaptureState.CAPTURING)) == expected_losses


def test_shortage_that_a_stopped_process_has_not_observed_explains_no_loss():
    states = [(100.5, CaptureState.NO_CAPACITY), (115, CaptureState.CAPTURING)]
    assert record_states(create_capture(), *states) == [(100, 105, "ring_overrun")]


def test_lookback_that_is_requested_during_a_shortage_is_no_capacity():
    capture = create_capture(build_window(100, 106, is_dump=True))
    states = [(now, CaptureState.NO_CAPACITY) for now in range(105, 116)]
    assert record_states(capture, *states) == [(100, 105, "no_capacity")]


def test_overrun_that_follows_full_disks_is_storage_full_only_while_the_writer_resumes():
    capture = create_capture()
    states = [(112, CaptureState.STORAGE_FULL), *((now, CaptureState.CAPTURING) for now in (112.5, 113, 120))]
    assert record_states(capture, *states) == [(100, 102.5, "storage_full"), (102.5, 110, "ring_overrun")]


def test_new_writer_of_a_rebuilt_log_gives_no_reason_for_ticks_that_had_left_the_ring():
    capture = create_capture(is_rebuilding=True, now=115)
    states = [(now, CaptureState.CAPTURING) for now in (115, 117)]
    assert record_states(capture, *states) == [(105, 107, "ring_overrun")]


@pytest.mark.parametrize(
    ("outage_s", "expected_losses"),
    [
        (None, [(100, 103, "ring_overrun")]),
        ((90, 110), [(100, 103, "frontend_down")]),
        ((101, 102), [(100, 101, "ring_overrun"), (101, 102, "frontend_down"), (102, 103, "ring_overrun")]),
    ],
)
def test_loss_is_frontend_down_only_if_an_outage_explains_it(outage_s, expected_losses):
    outages = [Gap(*map(to_ticks, outage_s), GapReason.FRONTEND_DOWN)] if outage_s else []
    assert record_states(create_capture(), (113, CaptureState.FRONTEND_UNREACHABLE), outages=outages) == expected_losses


def test_full_standby_blames_no_loss_on_its_capacity_just_after_a_storage_outage():
    capture = create_capture()
    states = [(now, CaptureState.STORAGE_UNREACHABLE) for now in (111, 120)]
    assert record_states(capture, *states, (120.5, CaptureState.NO_CAPACITY)) == [(100, 110.5, "ring_overrun")]
