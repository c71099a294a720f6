"""A slot counts in uptime only while it is in the configuration."""

from runctl.model.ticks import to_ticks
from runctl.runs.accounting import CaptureSnapshot
from runctl.runs.exclusions import exclude_slots
from runctl.runs.uptime import compute_uptime
from tests.support.run_control import SPEC, build_slot
from tests.unit.runs.test_spec_change import change_spec


def compute_period(scenario, start_s, end_s, *changes):
    runs, snapshot = [scenario.get_run(1), scenario.get_run(2)], CaptureSnapshot([], [], to_ticks(500))
    return compute_uptime(runs, snapshot, scenario.spec, to_ticks(start_s), to_ticks(end_s), *changes)


def test_slot_that_is_added_during_a_run_has_no_downtime_before_that(scenario):
    scenario.start_run(100)
    scenario.start_run(100, "b")
    change_spec(scenario, 200, slots=(*SPEC.slots, build_slot(4, "m1")))
    scenario.finish_run(300)
    scenario.finish_run(300, "b")
    detector, _ = compute_period(scenario, 100, 300)
    assert (detector.live_slot_s, detector.all_live_fraction, detector.downtime_slot_s) == (900, 1, {})


def test_removed_module_keeps_its_downtime_and_gains_none(scenario):
    scenario.start_run(100)
    scenario.start_run(100, "b")
    scenario.apply_transition(150, exclude_slots, frozenset({2, 3}), True, "to be removed")
    change_spec(scenario, 200, saved_s=200, slots=SPEC.slots[:2])
    scenario.finish_run(300)
    scenario.finish_run(300, "b")
    assert [row.module for row in compute_period(scenario, 100, 200)[1]] == ["m1", "m2"]
    _, (_, removed) = compute_period(scenario, 0, 400, [(to_ticks(200), {"m1": 2, "m2": 2})])
    assert (removed.downtime_slot_s, removed.all_live_fraction) == ({"between_runs": 200, "excluded": 100}, 0.25)
