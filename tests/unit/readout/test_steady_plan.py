"""A writer that keeps up reuses its groups, and makes a full pass as soon as anything could change them."""

import pytest

from runctl.model.frontend_faults import FrontendFault
from runctl.model.ticks import to_ticks
from runctl.protocol.history import DecisionKind
from runctl.readout.core.events import Instant, PeerExited
from runctl.readout.core.phase import FlushPhase
from tests.support.leases import STREAM
from tests.support.writer_core import OWNER_LEASE, STANDBY_LEASE, ScriptedWriter, build_slot, build_window

SLOTS = (1, 2, 3)
START_S = 103


def run_flushes(writers, start_s, end_s):
    for index in range(round(100 * start_s) + 1, round(100 * end_s) + 1):
        for writer in writers:
            writer.run_timer(index / 100)
            while writer.requests:
                writer.finish_read()
                writer.finish_appends()
            writer.deliver_messages(*writers)


@pytest.fixture
def writers():
    """The owner and the standby of SLOTS, which have saved all before START_S."""
    writers = [ScriptedWriter(lease, [build_slot(slot) for slot in SLOTS]) for lease in (OWNER_LEASE, STANDBY_LEASE)]
    run_flushes(writers, 100, START_S + 0.05)
    assert all(writer.core.planner.is_steady for writer in writers)
    return writers


def test_steady_owner_makes_one_full_pass_per_second_and_saves_every_tick(writers, monkeypatch):
    owner, pass_times = writers[0], []
    admit_slots = owner.core.planner.capacity.admit_slots
    monkeypatch.setattr(
        owner.core.planner.capacity, "admit_slots", lambda *arguments: pass_times.append(1) or admit_slots(*arguments)
    )
    run_flushes(writers, START_S + 0.05, START_S + 5.05)
    assert len(pass_times) == 5
    for capture in owner.captures.values():
        assert capture.writers[STREAM].saved_ranges == [(to_ticks(100), to_ticks(START_S + 5))]


def test_log_with_a_short_result_leaves_the_plan_and_catches_up(writers):
    owner = writers[0]
    run_flushes(writers, START_S + 0.05, START_S + 0.45)
    owner.run_timer(START_S + 0.51)
    owner.finish_read(end_times_s={2: START_S})
    owner.finish_appends()
    assert sorted(owner.run_timer(START_S + 0.61))[1][:2] == (2, START_S)
    assert not owner.core.planner.is_steady


def test_poll_reads_no_tick_again_that_is_still_being_appended(writers):
    owner = writers[0]
    run_flushes(writers, START_S + 0.05, START_S + 0.45)
    owner.run_timer(START_S + 0.51)
    owner.finish_read()
    assert {start_s for _, start_s, _ in owner.run_timer(START_S + 0.61)} == {START_S + 0.5}


def test_new_window_is_read_at_once(writers):
    owner = writers[0]
    owner.assign_slots(windows=[build_window(98, START_S, is_dump=True)])
    assert {start_s for _, start_s, _ in owner.run_timer()} == {98}


def test_fault_discards_the_plan(writers):
    writers[0].set_frontend_status(faults={2: FrontendFault.UNREACHABLE})
    assert not writers[0].core.planner.is_steady


@pytest.mark.parametrize("has_exited", [False, True])
def test_standby_with_a_plan_takes_over_within_its_delay(writers, has_exited):
    owner, standby = writers
    if has_exited:
        standby.dispatch_event(PeerExited(owner.node))
    reads = standby.run_timer(START_S + (0.05 if has_exited else 0.2))
    assert [read[:2] for read in reads] == [(slot, START_S) for slot in SLOTS]
    assert len(standby.list_decisions(DecisionKind.TOOK_OVER)) == len(SLOTS)


def test_writers_of_a_cell_share_a_phase_on_the_grid_whatever_their_monotonic_clocks():
    def find_poll_tick(cell, process_phase_s, time):
        now = Instant(time, to_ticks(1000.0437))
        phase_s = FlushPhase(cell, process_phase_s).compute_shared_phase(0.1, to_ticks(0.02), now)
        return round((1000.0437 + phase_s - time) % 0.1, 6)

    assert find_poll_tick(0, 0.017, 5.5) == find_poll_tick(0, 0.061, 812.345) == 0.003
    assert find_poll_tick(1, 0.017, 5.5) == 0.063
