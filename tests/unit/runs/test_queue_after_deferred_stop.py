"""A run that is queued while a dump defers the stop of a timed run."""

import pytest

from runctl.model.control import RunSettings, RunState
from runctl.model.ticks import to_seconds
from runctl.runs import transitions


@pytest.mark.xfail(
    reason="the queue is read only when the duration ends",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the partition is idle"),
)
def test_queued_run_starts_when_the_dump_has_ended(scenario):
    number = scenario.start_run(1000, duration_s=10, rolls_over=False)
    dump_end_s = to_seconds(scenario.send_alert(1009).stop_tick)
    scenario.advance_time(1011)
    assert scenario.get_run(number).deferred_action
    scenario.apply_transition(1012, transitions.enqueue_run, "a", RunSettings(duration_s=60))
    scenario.advance_time(dump_end_s + 1)
    assert not scenario.get_run(number).deferred_action
    scenario.apply_transition(dump_end_s + 2, transitions.close_run, number, True)
    scenario.apply_transition(
        dump_end_s + 2,
        lambda change: change.update_partition("a", finished_sequence=change.control.get_partition("a").sequence),
    )
    scenario.advance_time(dump_end_s + 3)
    run = scenario.control.get_current_run("a")
    assert run and run.state is RunState.RUNNING, "the partition is idle"
