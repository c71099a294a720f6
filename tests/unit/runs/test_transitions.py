"""The state machine of partitions and runs."""

import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from runctl.model.control import RunSettings
from runctl.model.health import Condition, Health
from runctl.model.identifiers import Stream
from runctl.model.schedule import compute_requested_ranges
from runctl.model.ticks import MAX_TICK, count_ticks, merge_ranges, subtract_ranges, to_ticks
from runctl.runs import exclusions, transitions
from runctl.runs.coverage import derive_schedule, iterate_logs
from runctl.transport.errors import RefusedError
from tests.support.run_control import SPEC, ControlScenario, convert_to_seconds, describe_coverage

DEGRADED = [Condition(key="k", health=Health.DEGRADED, cause="slot 0 has no owner", remedy="r", modules=("m1",))]


def test_pause_resume_next_and_stop_tile_detector_time(scenario):
    scenario.start_run(100)
    scenario.apply_transition(110, transitions.pause_run, "a", 1)
    scenario.apply_transition(115, transitions.resume_run, "a", 1)
    assert scenario.apply_transition(120, transitions.start_next_run, "a", 1, []) == 2
    scenario.apply_transition(125, transitions.pause_run, "a", None)
    scenario.finish_run(130)
    expected = [(100, 110, "requested"), (110, 115, "paused"), (115, 120, "requested")]
    assert describe_coverage(scenario.get_run(1), 0) == expected
    assert describe_coverage(scenario.get_run(2), 0) == [(120, 125, "requested"), (125, 130, "paused")]
    assert scenario.control.get_partition("a").state == "configured"
    assert list(scenario.control.runs) == [1]


def test_ticks_never_decrease_when_the_clock_estimate_does(scenario):
    scenario.start_run(100.001)
    scenario.finish_run(99)
    scenario.start_run(98, "b")
    assert describe_coverage(scenario.get_run(1), 0) == [(100.02, 100.04, "requested")]
    assert scenario.get_run(2).start_tick == to_ticks(100.04)


def test_command_for_an_earlier_run_does_not_touch_the_current_one(scenario):
    scenario.start_run(100)
    scenario.apply_transition(101, transitions.start_next_run, "a", None, [])
    with pytest.raises(RefusedError, match="cannot stop run 1: the current run of partition a is 2"):
        scenario.apply_transition(102, transitions.stop_run, "a", 1)


def test_degraded_partition_refuses_new_runs_and_spares_the_others(scenario):
    scenario.start_run(100)
    scenario.start_run(100, "b")
    with pytest.raises(RefusedError, match="slot 0 has no owner"):
        scenario.apply_transition(101, transitions.start_next_run, "a", None, DEGRADED)
    assert scenario.apply_transition(101, transitions.start_next_run, "b", None, DEGRADED) == 3


def test_failed_configure_returns_to_initial_and_start_names_the_process(scenario):
    scenario.apply_transition(100, transitions.configure_partition, "a")
    scenario.apply_transition(101, transitions.finish_configuring, "a", ["process trigger-0: exited"])
    assert scenario.control.get_partition("a").state == "initial"
    with pytest.raises(RefusedError, match="trigger-0"):
        scenario.apply_transition(102, transitions.start_run, "a", RunSettings(), [])


def test_stopped_run_stays_in_the_schedule_until_it_is_settled(scenario):
    scenario.start_run(100)
    scenario.apply_transition(110, transitions.stop_run, "a", None)
    scenario.apply_transition(111, transitions.stop_run, "a", None)
    scenario.apply_transition(115, transitions.close_run, 1, False)
    scenario.start_run(120)
    windows = derive_schedule(scenario.control).windows
    assert [convert_to_seconds(item.start_tick, item.stop_tick) for item in windows] == [(100, 110), (120, None)]
    scenario.apply_transition(125, transitions.close_run, 1, True)
    assert derive_schedule(scenario.control).windows == windows[1:]
    assert scenario.control.get_partition("a").state == "running"


def test_timed_runs_roll_over_at_their_exact_tick_and_follow_the_queue(scenario):
    scenario.start_run(100, duration_s=10)
    scenario.advance_time(109.9)
    scenario.advance_time(110.3)
    queued = RunSettings(run_type="calibration", duration_s=5, rolls_over=False)
    scenario.apply_transition(111, transitions.enqueue_run, "a", queued)
    scenario.advance_time(120.2)
    scenario.advance_time(125.1)
    assert [
        (run.settings.run_type, *convert_to_seconds(run.start_tick, run.stop_tick), run.end_reason)
        for run in scenario.control.runs.values()
    ] == [("physics", 100, 110, "duration"), ("physics", 110, 120, "duration"), ("calibration", 120, 125, "duration")]


def test_rollover_makes_the_first_queued_run_unexpected(scenario):
    scenario.start_run(100, duration_s=10)
    for _ in range(2):
        scenario.apply_transition(101, transitions.enqueue_run, "a", RunSettings(duration_s=5))
    scenario.apply_transition(102, transitions.check_queue_head_actor, "a")
    scenario.advance_time(110.1)
    with pytest.raises(RefusedError, match="--expect-queue q2"):
        scenario.apply_transition(111, transitions.check_queue_head_actor, "a")


def test_timed_rollover_waits_while_degraded_or_paused(scenario):
    scenario.start_run(100, duration_s=10)
    scenario.advance_time(111, DEGRADED)
    scenario.apply_transition(112, transitions.pause_run, "a", 1)
    scenario.advance_time(113)
    scenario.apply_transition(114, transitions.resume_run, "a", 1)
    scenario.advance_time(115)
    assert scenario.get_run(1).stop_tick == scenario.get_run(2).start_tick == to_ticks(115)


@pytest.mark.parametrize(("is_raw", "slot", "stream"), [(True, 2, Stream.RAW), (False, 3, Stream.REDUCED)])
def test_stream_that_serves_dumps_is_captured_from_the_start_of_the_run(scenario, is_raw, slot, stream):
    scenario.start_run(100.001, "b", is_raw=is_raw)
    schedule = derive_schedule(scenario.control)
    assert compute_requested_ranges(schedule, SPEC.slots[slot], stream) == [(to_ticks(100.02), MAX_TICK)]
    assert compute_requested_ranges(schedule, SPEC.slots[2], Stream.REDUCED) == [(to_ticks(100.02), MAX_TICK)]


def test_raised_counters_are_never_reused(scenario):
    scenario.apply_transition(100, lambda change: change.raise_counters(41, 7, 900))
    assert scenario.control.schedule_version > 900
    assert (scenario.start_run(101), scenario.send_alert(102).number) == (42, 8)


STEPS = [
    lambda scenario, time_s: scenario.start_run(time_s, "b"),
    lambda scenario, time_s: scenario.start_run(time_s, "b", is_raw=True, duration_s=30),
    lambda scenario, time_s: scenario.apply_transition(time_s, transitions.stop_run, "b", None),
    lambda scenario, time_s: scenario.apply_transition(time_s, transitions.start_next_run, "b", None, []),
    lambda scenario, time_s: scenario.apply_transition(time_s, transitions.pause_run, "b", None),
    lambda scenario, time_s: scenario.apply_transition(time_s, transitions.resume_run, "b", None),
    lambda scenario, time_s: scenario.apply_transition(time_s, exclusions.exclude_slots, frozenset({2, 3}), True, "r"),
    lambda scenario, time_s: scenario.apply_transition(time_s, exclusions.exclude_slots, frozenset({3}), False, "r"),
    lambda scenario, time_s: scenario.apply_transition(time_s, exclusions.include_slots, frozenset({3}), ""),
    lambda scenario, time_s: scenario.apply_transition(time_s, exclusions.apply_deferred_exclusions),
    lambda scenario, time_s: scenario.send_alert(time_s),
    lambda scenario, time_s: scenario.send_alert(time_s, trigger_s=time_s - 50),
    lambda scenario, time_s: scenario.advance_time(time_s),
]


@given(st.lists(st.tuples(st.sampled_from(range(len(STEPS))), st.floats(-0.5, 60)), min_size=10, max_size=30))
def test_every_record_is_tiled_and_the_schedule_requests_what_records_do(steps):
    scenario, time_s = ControlScenario(), 1000.0
    for step_index, delay_s in steps:
        time_s += delay_s
        previous = scenario.control
        with contextlib.suppress(RefusedError):
            STEPS[step_index](scenario, time_s)
        control = scenario.control
        schedule = derive_schedule(control)
        assert schedule == derive_schedule(previous) or schedule.version > previous.schedule_version
        for number, dump in previous.dumps.items():
            assert (
                control.dumps[number].start_tick <= dump.start_tick < dump.stop_tick <= control.dumps[number].stop_tick
            )
        for record in control.list_records():
            for slot, stream, coverage in iterate_logs(record):
                ranges = coverage.requested + [(gap.start_tick, gap.end_tick) for gap in coverage.intended_gaps]
                assert merge_ranges(ranges) == [(record.start_tick, record.stop_tick)]
                assert count_ticks(ranges) == record.stop_tick - record.start_tick
                scheduled = compute_requested_ranges(schedule, SPEC.slots[slot], stream)
                assert subtract_ranges(coverage.requested, scheduled) == []


def test_next_does_not_drop_a_deferred_pause(scenario):
    scenario.start_run(100)
    scenario.send_alert(110)
    scenario.apply_transition(111, transitions.pause_run, "a", None)
    with pytest.raises(RefusedError, match="pauses when the dump ends"):
        scenario.apply_transition(112, transitions.start_next_run, "a", None, [])
    scenario.advance_time(210)
    assert scenario.get_run(1).state == "paused"
