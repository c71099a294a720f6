"""Deciding each tick's supernova live state, and storing it in bounded records."""

from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from runctl.model.live_time import Finding, LiveState, ReadinessSummary, build_segment
from runctl.model.ticks import MAX_TICK, to_seconds, to_ticks
from runctl.runs.live_time import LiveTimeTracker
from runctl.runs.live_time_records import (
    MAX_SEGMENT_COUNT,
    compute_live_time,
    extend_record,
    fill_period,
    join_segments,
)


def build_summary(decided_s, state=None, start_s=None, end_s=None):
    ticks = [MAX_TICK if time_s is None else to_ticks(time_s) for time_s in (start_s, end_s)]
    return ReadinessSummary(to_ticks(decided_s), [Finding(state, "", *ticks)] if state else [])


def decide_states(steps):
    """Each step is a time followed by its summaries. Return (state, start_s, end_s) for all that is decided."""
    tracker = LiveTimeTracker(to_ticks(100))
    segments = [segment for time_s, *items in steps for segment in tracker.add_summaries(to_ticks(time_s), items)]
    return [
        (*segment.tick_counts, to_seconds(segment.start_tick), to_seconds(segment.end_tick))
        for segment in join_segments(segments)
    ]


def test_a_tick_waits_for_the_slowest_source():
    steps = [(time_s, build_summary(time_s), build_summary(101)) for time_s in (101, 102, 103)]
    assert decide_states(steps) == [("live", 100, 101)]


def test_a_stall_counts_from_its_start_and_not_from_its_detection():
    steps = [
        (101, build_summary(101)),
        (102, build_summary(101)),
        (103, build_summary(103, LiveState.SLOTS_UNAVAILABLE, start_s=101)),
        (104, build_summary(104)),
    ]
    assert decide_states(steps) == [("live", 100, 101), ("slots_unavailable", 101, 103), ("live", 103, 104)]


def test_overlapping_causes_count_once_and_an_exclusion_comes_last():
    excluded = LiveState.SLOTS_EXCLUDED
    steps = [
        (101, build_summary(101, excluded), build_summary(100)),
        (102, build_summary(102, excluded), build_summary(100)),
        (103, build_summary(103), build_summary(103, LiveState.FOLLOWER_BEHIND, start_s=100, end_s=101)),
    ]
    assert decide_states(steps) == [("follower_behind", 100, 101), ("slots_excluded", 101, 102), ("live", 102, 103)]


def test_a_pause_of_the_controller_makes_the_undecided_ticks_unknown():
    steps = [
        (102, build_summary(101)),
        (110, build_summary(110, LiveState.SLOTS_UNAVAILABLE, start_s=101)),
        (111, build_summary(111)),
    ]
    assert decide_states(steps) == [("live", 100, 101), ("unknown", 101, 110), ("live", 110, 111)]


def test_deciding_resumes_at_once_after_the_clock_steps_back():
    tracker = LiveTimeTracker(to_ticks(5000))
    assert tracker.add_summaries(to_ticks(100), [build_summary(100)]) == []
    expected_segment = build_segment(LiveState.LIVE, to_ticks(100), to_ticks(101))
    assert tracker.add_summaries(to_ticks(101), [build_summary(101)]) == [expected_segment]


@given(
    st.lists(st.tuples(st.sampled_from(LiveState), st.integers(1, 10**9), st.booleans()), min_size=150, max_size=300)
)
def test_a_record_is_bounded_and_keeps_exact_totals_although_commits_repeat_or_are_lost(steps):
    record, end_tick, expected_counts = [], 0, Counter()
    for state, tick_count, is_lost in steps:
        segment = build_segment(state, end_tick, end_tick + tick_count)
        end_tick = segment.end_tick
        expected_counts[LiveState.UNKNOWN if is_lost else state] += tick_count
        if not is_lost:
            record = extend_record(extend_record(record, [segment]), [segment])
            assert len(record) <= MAX_SEGMENT_COUNT
            assert list(record[-1].tick_counts) == [state]
    live_time = compute_live_time(fill_period(record, 0, end_tick))
    assert live_time.dead_s == {
        state: to_seconds(count) for state, count in expected_counts.items() if not state.is_live
    }
    assert live_time.live_fraction == sum(count for state, count in expected_counts.items() if state.is_live) / end_tick


def test_a_trigger_that_fails_every_few_seconds_does_not_blur_a_long_outage():
    outage = build_segment(LiveState.SLOTS_UNAVAILABLE, 0, to_ticks(600), "slots 0-3")
    record = [outage]
    for index in range(600, 4200):
        state = LiveState.FOLLOWER_ABSENT if index % 2 else LiveState.LIVE
        record = extend_record(record, [build_segment(state, to_ticks(index), to_ticks(index + 1))])
    assert (len(record), record[0]) == (MAX_SEGMENT_COUNT, outage)
    dead_s = compute_live_time(fill_period(record, to_ticks(1000), to_ticks(2000))).dead_s
    assert abs(dead_s[LiveState.FOLLOWER_ABSENT] - 500) <= 2


def test_dead_interval_names_everything_that_was_at_fault_during_it():
    tracker, record = LiveTimeTracker(to_ticks(100)), []
    for time_s, subjects in enumerate([["slots 0-8"], ["slots 0-11", "slots 20"], ["storage"], ["slots 3"]], 101):
        findings = [Finding(LiveState.SLOTS_UNAVAILABLE, subject) for subject in subjects]
        tick = to_ticks(time_s)
        record = extend_record(record, tracker.add_summaries(tick, [ReadinessSummary(tick, findings)]))
    assert [interval.subject for interval in compute_live_time(record).dead_intervals] == ["slots 0-11,20; storage"]


def test_ticks_are_recorded_after_a_clock_that_was_ahead_is_corrected():
    record = []
    for start_s, end_s in ((0, 100), (3700, 3715), (150, 160), (160, 170)):
        record = extend_record(record, [build_segment(LiveState.LIVE, to_ticks(start_s), to_ticks(end_s))])
    live_time = compute_live_time(fill_period(record, 0, to_ticks(170)))
    assert (live_time.live_s, live_time.dead_s) == (120, {"unknown": 50})
