"""Alerts, drills, and the commands that a dump defers."""

import pytest

from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.runs import dumps, exclusions, transitions
from runctl.runs.coverage import derive_schedule
from runctl.transport.errors import RefusedError
from tests.support.run_control import describe_coverage


def test_overlapping_alerts_extend_one_dump_in_both_directions(scenario):
    assert describe_coverage(scenario.send_alert(1000), 0) == [(995, 1100, "requested")]
    assert describe_coverage(scenario.send_alert(1010, trigger_s=990), 0) == [(985, 1110, "requested")]
    assert scenario.get_dump(1).alert_count == 2
    assert scenario.send_alert(1200).number == 2


@pytest.mark.parametrize(
    ("trigger_s", "start_s", "is_clamped"), [(99_980, 99_975, False), (13_600, 99_935, True), (103_600, 99_995, True)]
)
def test_day_old_and_future_triggers_are_clamped_and_flagged(scenario, trigger_s, start_s, is_clamped):
    dump = scenario.send_alert(100_000, trigger_s)
    assert describe_coverage(dump, 0) == [(start_s, 100_100, "requested")]
    assert (dump.alerts[0].is_clamped, dump.alerts[0].trigger_tick) == (is_clamped, to_ticks(trigger_s))


def test_stop_waits_for_the_extended_dump(scenario):
    scenario.start_run(900, run_type="calibration")
    assert scenario.send_alert(1000).run_types == {"m1": "calibration", "m2": None}
    scenario.apply_transition(1001, transitions.stop_run, "a", None)
    scenario.send_alert(1050)
    scenario.advance_time(1149.9)
    assert (scenario.get_run(1).state, scenario.get_run(1).stop_tick) == ("stopping", MAX_TICK)
    assert scenario.control.get_partition("a").target.state == "running"
    scenario.advance_time(1150.1)
    assert scenario.get_run(1).stop_tick == scenario.get_dump(1).stop_tick == to_ticks(1150)


def test_alert_that_loses_the_race_with_a_stop_has_its_full_window(scenario):
    scenario.start_run(900)
    scenario.finish_run(1000)
    assert describe_coverage(scenario.send_alert(1000), 0) == [(995, 1100, "requested")]


def test_pause_is_deferred_and_resume_cancels_it(scenario):
    scenario.start_run(900)
    scenario.start_run(900, "b")
    scenario.send_alert(1000)
    scenario.apply_transition(1001, transitions.pause_run, "a", None)
    scenario.apply_transition(1001, transitions.pause_run, "b", None)
    scenario.apply_transition(1002, transitions.resume_run, "b", None)
    scenario.advance_time(1100.1)
    assert describe_coverage(scenario.get_run(1), 0) == [(900, 1100, "requested"), (1100, None, "paused")]
    assert describe_coverage(scenario.get_run(2), 2) == [(900, None, "requested")]


def test_exclusion_waits_for_the_dump_and_may_spare_dumps(scenario):
    scenario.start_run(900)
    scenario.apply_transition(950, exclusions.exclude_slots, frozenset({1}), False, "noisy")
    scenario.send_alert(1000)
    scenario.apply_transition(1001, exclusions.exclude_slots, frozenset({0}), True, "broken")
    scenario.apply_transition(1002, exclusions.include_slots, frozenset({1}), "")
    for time_s in (1099, 1100.1):
        scenario.apply_transition(time_s, exclusions.apply_deferred_exclusions)
    dump, run = scenario.get_dump(1), scenario.get_run(1)
    assert describe_coverage(dump, 0) == describe_coverage(dump, 1) == [(995, 1100, "requested")]
    assert describe_coverage(run, 0) == [(900, 1100, "requested"), (1100, None, "excluded")]
    assert describe_coverage(run, 1) == [(900, 950, "requested"), (950, 1002, "excluded"), (1002, None, "requested")]


def test_drill_defers_nothing_and_only_a_drill_can_be_cancelled(scenario):
    scenario.start_run(900)
    drill = scenario.send_alert(1000, is_drill=True)
    assert not scenario.control.is_dump_in_progress
    scenario.finish_run(1001)
    assert scenario.get_run(1).stop_tick == to_ticks(1001)
    real = scenario.send_alert(1002)
    scenario.apply_transition(1003, dumps.cancel_drill, drill.number)
    with pytest.raises(RefusedError, match="not a drill"):
        scenario.apply_transition(1003, dumps.cancel_drill, real.number)
    assert [item.stop_tick for item in derive_schedule(scenario.control).windows] == [to_ticks(1003), to_ticks(1102)]


def test_exclusion_that_overtakes_the_recording_of_an_alert_waits_for_its_dump(scenario):
    alert = dumps.build_alert(scenario.spec, "burst", "source", None, to_ticks(1000), False)
    scenario.apply_transition(999, exclusions.exclude_slots, frozenset({1}), True, "broken")
    scenario.apply_transition(1002, exclusions.exclude_slots, frozenset({0}), True, "noisy")
    scenario.apply_transition(1003, dumps.record_alert, alert)
    scenario.apply_transition(1100.1, exclusions.apply_deferred_exclusions)
    assert describe_coverage(scenario.get_dump(1), 0) == [(995, 1100, "requested")]
    assert describe_coverage(scenario.get_dump(1), 1) == [(995, 999, "requested"), (999, 1100, "excluded")]
    assert describe_coverage(scenario.send_alert(1200), 0) == [(1195, 1300, "excluded")]


def test_alert_that_is_recorded_after_its_window_lifts_an_exclusion_only_for_that_window(scenario):
    alert = dumps.build_alert(scenario.spec, "burst", "source", None, to_ticks(1000), False)
    scenario.apply_transition(1002, exclusions.exclude_slots, frozenset({0}), True, "noisy")
    scenario.send_alert(1102)
    scenario.apply_transition(1150, dumps.record_alert, alert)
    assert describe_coverage(scenario.get_dump(1), 0) == [(995, 1100, "requested"), (1100, 1202, "excluded")]


def test_dump_has_the_type_of_a_run_that_its_sender_saw_start(scenario):
    scenario.start_run(1000.1, run_type="calibration")
    assert scenario.send_alert(1000).run_types == {"m1": "calibration", "m2": None}
