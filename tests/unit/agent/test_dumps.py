"""The dump events that follow from schedules and alerts. The monotonic clock reads 0 at detector time 1,000 s."""

import json
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from runctl.agent.alerts import HeldAlerts
from runctl.agent.daemon import Agent
from runctl.agent.dump_announcer import DumpAnnouncer
from runctl.agent.dumps import DumpTracker
from runctl.agent.monitor_protocol import ActiveDump
from runctl.model.control import Alert
from runctl.model.identifiers import Stream
from runctl.model.schedule import Schedule, Window
from runctl.model.ticks import to_ticks


def build_window(accepted_s, stop_s):
    start_tick, stop_tick, accepted_tick = map(to_ticks, (accepted_s - 5, stop_s, accepted_s))
    return Window(
        stream=Stream.RAW, start_tick=start_tick, stop_tick=stop_tick, accepted_tick=accepted_tick, is_dump=True
    )


def build_alert(window, is_drill=False):
    ticks = {name: getattr(window, name) for name in ("start_tick", "stop_tick", "accepted_tick")}
    return Alert(id="alert", source="test", is_drill=is_drill, trigger_tick=window.accepted_tick, **ticks)


def list_events(inputs_by_time, adopted=None, held_alerts=()):
    tracker = DumpTracker()
    tracker.restore_state(adopted, held_alerts)
    return list_tracker_events(tracker, inputs_by_time)


def list_tracker_events(tracker, inputs_by_time):
    announcer, events = DumpAnnouncer(), []
    for now in range(300):
        if isinstance(item := inputs_by_time.get(now), Schedule):
            tracker.observe_schedule(item, to_ticks(1000 + now), now)
        elif item:
            tracker.observe_alert(build_alert(item), now)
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
    held_alerts = [build_alert(build_window(1000, 1100), is_drill=True)]
    assert list_events({}, adopted) == [(0, "dump_start"), (100, "dump_end")]
    assert list_events({5: Schedule()}, adopted, held_alerts) == [(0, "dump_start"), (100, "dump_end")]
    cancelled = Schedule(windows=(build_window(1000, 1010),))
    assert list_events({10: cancelled}, adopted, held_alerts) == [(0, "dump_start"), (10, "dump_end")]


@pytest.mark.parametrize("is_drill", [False, True])
def test_a_restarted_agent_without_an_alert_file_keeps_the_dump_of_its_monitors(tmp_path, monkeypatch, is_drill):
    def list_events_after_restart(inputs_by_time):
        previous, tracker = DumpTracker(), DumpTracker()
        previous.observe_alert(build_alert(build_window(1000, 1100), is_drill), 0)
        held_alerts = HeldAlerts(tmp_path, Mock(), lambda alert: tracker.observe_alert(alert, 0), lambda: None)
        agent = SimpleNamespace(_dumps=tracker, _relay=SimpleNamespace(alerts=held_alerts))
        Agent._adopt_dump(agent, [previous.find_active_dump(0)])
        return list_tracker_events(tracker, inputs_by_time)

    monkeypatch.setattr("runctl.agent.daemon.time", SimpleNamespace(monotonic=lambda: 0))
    assert list_events_after_restart({5: Schedule()}) == [(0, "dump_start"), (100, "dump_end")]
    if is_drill:
        cancelled = Schedule(windows=(build_window(1000, 1010),))
        assert list_events_after_restart({10: cancelled}) == [(0, "dump_start"), (10, "dump_end")]


def test_a_drill_whose_cancellation_was_missed_ends_with_the_next_schedule():
    inputs = {0: Schedule(windows=(build_window(1000, 1100),)), 20: Schedule(), 30: build_window(1030, 1130)}
    assert list_events(inputs) == [(0, "dump_start"), (20, "dump_end"), (30, "dump_start"), (130, "dump_end")]


def test_a_schedule_without_a_held_alert_does_not_end_its_dump():
    inputs = {0: build_window(1000, 1100), 1: Schedule(windows=(build_window(1000, 1100),)), 20: Schedule()}
    assert list_events(inputs) == [(0, "dump_start"), (100, "dump_end")]


def test_a_restarted_agent_keeps_an_extension_that_the_schedule_lacks():
    first, second = build_window(990, 1090), build_window(1000, 1100)
    adopted = ActiveDump(first.start_tick, second.stop_tick, end_time=100)
    events = list_events({5: Schedule(windows=(first,))}, adopted, [build_alert(first), build_alert(second)])
    assert events == [(0, "dump_start"), (100, "dump_end")]


def test_only_a_schedule_as_new_as_that_of_the_previous_agent_ends_the_adopted_dump():
    previous = DumpTracker()
    previous.observe_schedule(Schedule(version=7, windows=(build_window(1000, 1100),)), to_ticks(1000), 0)
    inputs = {5: Schedule(version=6), 20: Schedule(version=9)}
    assert list_events(inputs, previous.find_active_dump(0)) == [(0, "dump_start"), (20, "dump_end")]


def test_without_a_dump_in_the_monitors_only_a_real_held_alert_is_restored():
    window = build_window(1000, 1100)
    assert list_events({5: Schedule()}, None, [build_alert(window)]) == [(5, "dump_start"), (100, "dump_end")]
    assert list_events({5: Schedule()}, None, [build_alert(window, is_drill=True)]) == []


def test_a_replaced_provisional_acceptance_does_not_outlast_the_cancelled_drill(tmp_path):
    tracker = DumpTracker()
    held_alerts = HeldAlerts(tmp_path, Mock(), lambda alert: tracker.observe_alert(alert, 0), lambda: None)
    held_alerts.on_expiry = tracker.forget_alert
    held_alerts.add_alert(replace(build_alert(build_window(1000, 1100), is_drill=True), is_provisional=True))
    held_alerts.add_alert(build_alert(build_window(1001, 1101), is_drill=True))
    assert tracker.find_active_dump(0).stop_tick == to_ticks(1101)
    tracker.observe_schedule(Schedule(windows=(build_window(1001, 1010),)), to_ticks(1010), 10)
    assert tracker.find_active_dump(10) is None


@pytest.mark.parametrize("is_provisional", [False, True])
def test_a_delayed_delivery_does_not_start_a_cancelled_drill_again(is_provisional):
    tracker, drill = DumpTracker(), build_alert(build_window(1000, 1100), is_drill=True)
    held_drill = replace(drill, is_provisional=is_provisional)
    tracker.observe_alert(held_drill, 0)
    tracker.forget_alert(held_drill)
    tracker.observe_alert(drill, 1)
    assert tracker.find_active_dump(1) is None
    tracker.observe_alert(replace(drill, is_drill=False), 2)
    assert tracker.find_active_dump(2).stop_tick == drill.stop_tick
