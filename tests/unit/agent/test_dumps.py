"""The dump events that follow from schedules and alerts. The monotonic clock reads 0 at detector time 1,000 s."""

import json

from runctl.agent.dump_announcer import DumpAnnouncer
from runctl.agent.dumps import DumpTracker
from runctl.agent.monitor_protocol import ActiveDump
from runctl.model.identifiers import Stream
from runctl.model.schedule import Schedule, Window
from runctl.model.ticks import to_ticks


def build_window(accepted_s, stop_s):
    start_tick, stop_tick, accepted_tick = map(to_ticks, (accepted_s - 5, stop_s, accepted_s))
    return Window(
        stream=Stream.RAW, start_tick=start_tick, stop_tick=stop_tick, accepted_tick=accepted_tick, is_dump=True
    )


def list_events(inputs_by_time, adopted=None):
    tracker, announcer, events = DumpTracker(), DumpAnnouncer(), []
    if adopted:
        tracker.adopt_dump(adopted)
    for now in range(300):
        if isinstance(item := inputs_by_time.get(now), Schedule):
            tracker.observe_schedule(item, to_ticks(1000 + now), now)
        elif item:
            tracker.observe_alert(item, now)
        if line := announcer.build_event(tracker.find_active_dump(now), now):
            events.append((now, json.loads(line)["event"]))
    return events


def test_a_second_alert_only_moves_the_end_and_a_late_copy_starts_nothing():
    first, second = build_window(1000, 1100), build_window(1050, 1150)
    assert list_events({0: first, 50: second, 200: first}) == [(0, "dump_start"), (150, "dump_end")]


def test_a_cancelled_drill_ends_at_once():
    cancelled = Schedule(windows=(build_window(1000, 1010),))
    assert list_events({0: build_window(1000, 1100), 10: cancelled}) == [(0, "dump_start"), (10, "dump_end")]


def test_a_window_from_a_clock_that_was_a_day_ahead_does_not_prolong_the_dump():
    wrong = build_window(87_400, 87_500)
    corrected = Schedule(windows=(wrong, build_window(1000, 1100)))
    assert list_events({0: wrong, 3: corrected}) == [(0, "dump_start"), (100, "dump_end")]


def test_a_restarted_agent_keeps_the_dump_of_its_monitors_until_a_schedule_corrects_it():
    adopted = ActiveDump(to_ticks(995), to_ticks(1100), end_time=100)
    assert list_events({5: Schedule()}, adopted) == [(0, "dump_start"), (100, "dump_end")]
    cancelled = Schedule(windows=(build_window(1000, 1010),))
    assert list_events({10: cancelled}, adopted) == [(0, "dump_start"), (10, "dump_end")]


def test_a_drill_whose_cancellation_was_missed_ends_with_the_next_schedule():
    inputs = {0: Schedule(windows=(build_window(1000, 1100),)), 20: Schedule(), 30: build_window(1030, 1130)}
    assert list_events(inputs) == [(0, "dump_start"), (20, "dump_end"), (30, "dump_start"), (130, "dump_end")]


def test_a_schedule_without_a_held_alert_does_not_end_its_dump():
    inputs = {0: build_window(1000, 1100), 1: Schedule(windows=(build_window(1000, 1100),)), 20: Schedule()}
    assert list_events(inputs) == [(0, "dump_start"), (100, "dump_end")]
