"""Commands that were given while the clock was an hour ahead do not postpone capture after its correction."""

from runctl.model.ticks import to_ticks
from runctl.runs import transitions
from runctl.runs.exclusions import exclude_slots, include_slots
from tests.support.run_control import describe_coverage


def test_run_and_dump_after_the_correction_capture_the_included_slots(scenario):
    scenario.apply_transition(100, exclude_slots, frozenset([0]), True, "wrong clock")
    scenario.apply_transition(3730, include_slots, frozenset([0]), "")
    scenario.apply_transition(3740, exclude_slots, frozenset([1]), True, "noisy")
    scenario.start_run(200)
    assert describe_coverage(scenario.get_run(1), 0) == [(200, None, "requested")]
    assert describe_coverage(scenario.get_run(1), 1) == [(200, None, "excluded")]
    assert describe_coverage(scenario.send_alert(210), 0) == [(205, 310, "requested")]


def test_run_that_was_paused_throughout_resumes_at_the_present(scenario):
    scenario.start_run(100)
    scenario.apply_transition(110, transitions.pause_run, "a", None)
    scenario.apply_transition(3740, exclude_slots, frozenset([1]), True, "noisy")
    scenario.apply_transition(200, transitions.resume_run, "a", None)
    assert describe_coverage(scenario.get_run(1), 0)[-1] == (200, None, "requested")


def test_run_keeps_the_future_ticks_that_it_may_have_saved(scenario):
    scenario.start_run(100)
    scenario.apply_transition(3740, exclude_slots, frozenset([1]), True, "noisy")
    scenario.finish_run(200)
    assert scenario.get_run(1).stop_tick == to_ticks(3740)
