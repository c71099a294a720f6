"""Absences of a required follower, from scripted observations. Times are seconds of detector time."""

import pytest

from runctl.model.control import ProcessAbsence
from runctl.model.ticks import to_ticks
from runctl.runs import transitions
from runctl.runs.absences import MAX_ABSENCE_COUNT, AbsenceTracker, ProcessRequirement, ReplicaObservation
from runctl.runs.change import ControlChange
from tests.support.run_control import convert_to_seconds


def create_tracker():
    tracker = AbsenceTracker()
    tracker.set_requirements({"dqm-0": ProcessRequirement("a", "a")})
    return tracker


def observe_states(tracker, *states):
    for time_s, cause, run_number in states:
        tracker.add_observation("dqm-0", ReplicaObservation(to_ticks(time_s), cause, run_number))


def commit_absences(scenario, tracker, time_s, run_number=1):
    # The second call discards the observations, and the third must not need them.
    for _ in range(3):
        scenario.apply_transition(time_s, tracker.update_runs, to_ticks(time_s))
    return [
        convert_to_seconds(item.start_tick, item.end_tick) for item in scenario.get_run(run_number).process_absences
    ]


@pytest.fixture
def tracker(scenario):
    scenario.start_run(100)
    observe_states(tracker := create_tracker(), (90, "", None))
    return tracker


@pytest.mark.parametrize(("start_s", "expected_ranges"), [(100.5, []), (104, [(100, 104)])])
def test_only_a_late_start_is_an_absence(scenario, tracker, start_s, expected_ranges):
    observe_states(tracker, (98, "exited", None), (99, "", None), (start_s, "", 1))
    assert commit_absences(scenario, tracker, 105) == expected_ranges


def test_an_absence_includes_the_replay_and_spares_other_partitions(scenario, tracker):
    other_number = scenario.start_run(100, "b")
    observe_states(tracker, (100, "", 1), (110, "exited", 1))
    assert commit_absences(scenario, tracker, 120) == [(110, None)]
    observe_states(tracker, (130, "", None), (130.5, "", 1))
    assert commit_absences(scenario, tracker, 140) == [(110, 130.5)]
    assert commit_absences(scenario, tracker, 140, other_number) == []


def test_an_absence_starts_when_the_agent_saw_the_failure(scenario, tracker):
    observe_states(tracker, (100, "", 1), (111, "it was not ready", None))
    tracker.add_outage(ProcessAbsence("dqm-0", to_ticks(110), to_ticks(111), "exited"))
    assert commit_absences(scenario, tracker, 112) == [(110, None)]


def test_observations_survive_a_refused_commit(scenario, tracker):
    observe_states(tracker, (100, "", 1), (110, "exited", 1), (111, "", 1))
    tracker.update_runs(ControlChange(scenario.control, scenario.spec, None, "controller"), to_ticks(200))
    assert commit_absences(scenario, tracker, 300) == [(110, 111)]


def test_the_next_controller_continues_an_open_absence_until_the_run_ends(scenario, tracker):
    observe_states(tracker, (100, "", 1), (110, "exited", 1))
    commit_absences(scenario, tracker, 111)
    successor = create_tracker()
    assert commit_absences(scenario, successor, 119) == [(110, None)]
    observe_states(successor, (120, "it was not ready", None))
    scenario.apply_transition(130, transitions.stop_run, "a", None)
    assert commit_absences(scenario, successor, 131) == [(110, 130)]
    assert scenario.get_run(1).process_failures == ("process dqm-0 was absent: exited",)


def test_an_absence_ends_when_the_process_is_no_longer_required(scenario, tracker):
    assert commit_absences(scenario, tracker, 110) == [(100, None)]
    tracker.set_requirements({})
    assert commit_absences(scenario, tracker, 120) == [(100, 120)]


def test_absences_beyond_the_limit_share_one_entry(scenario, tracker):
    for time_s in range(100, 100 + 22 * MAX_ABSENCE_COUNT, 11):
        observe_states(tracker, (time_s, "exited", 1), (time_s + 1, "", 1))
        ranges = commit_absences(scenario, tracker, time_s + 2)
    overflow_s = 100 + 11 * MAX_ABSENCE_COUNT
    assert ranges == [*((time_s, time_s + 1) for time_s in range(100, overflow_s, 11)), (overflow_s, None)]
