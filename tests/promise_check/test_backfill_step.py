"""The step that sends an earlier alert must request earlier ticks, or else fail the scenario."""

from datetime import datetime
from unittest.mock import Mock

import pytest

from tests.promise_check.data_formats import STREAM_CODES
from tests.promise_check.follower_epochs import SAVE_RECORD
from tests.promise_check.record import TICKS_PER_SECOND
from tests.promise_check.recorder import ScenarioError
from tests.promise_check.save_traces import open_raw_saves
from tests.promise_check.scenario import Scenario

ACCEPTED_S = 1000


def build_scenario(alert_delays_s):
    scenario = Mock()
    scenario._start_raw_capture.return_value = {"number": 1, "accepted_tick": ACCEPTED_S * TICKS_PER_SECOND}
    scenario._measure_alert_delay.side_effect = alert_delays_s
    return scenario


def test_late_attempt_is_repeated_instead_of_requesting_no_earlier_tick():
    scenario = build_scenario([1.5, 1.1, 1.0])
    Scenario._request_backfill(scenario, is_drill=True)
    [call] = scenario._send_alert.call_args_list
    assert datetime.fromisoformat(call.kwargs["trigger_time"]).timestamp() == ACCEPTED_S - 0.5


def test_third_late_attempt_fails_the_scenario():
    with pytest.raises(ScenarioError, match="backfill_s"):
        Scenario._request_backfill(build_scenario([1.5, 1.5, 1.5]), is_drill=True)


def encode_save(slot, stream, end_tick):
    return SAVE_RECORD.pack(0.0, slot, STREAM_CODES[stream], 1, 0, end_tick)


@pytest.mark.parametrize(("alert_delays_s", "slot_count"), [([0, 0, 0], 2), ([0.1, 0.1], 1)])
def test_raw_capture_waits_for_traced_saves_without_requesting_slots(tmp_path, alert_delays_s, slot_count):
    scenario = Mock(_trace_directory=tmp_path, _record={"slots": [0, 1]})
    scenario._client.get_json.side_effect = lambda path: {"/dumps": []}[path]
    scenario._send_alert.return_value = {"start_tick": 100}
    scenario._measure_alert_delay.side_effect = alert_delays_s
    results = []
    with (tmp_path / "writer.saves").open("ab", buffering=0) as trace:

        def poll_between_saves(description, predicate):
            if description.startswith("raw saved_tick"):
                results.append(predicate())
                for slot in range(slot_count):
                    trace.write(encode_save(slot, "raw", 101))
                    results.append(predicate())

        scenario._wait_until.side_effect = poll_between_saves
        Scenario._start_raw_capture(scenario, is_drill=True)
    assert results == [False] * slot_count + [True]


def test_reader_counts_only_complete_raw_saves_beyond_the_tick(tmp_path):
    save = encode_save(2, "raw", 101)
    with (tmp_path / "writer.saves").open("ab", buffering=0) as trace:
        trace.write(encode_save(0, "raw", 100)[:7])
        with open_raw_saves(tmp_path) as saves:
            trace.write(encode_save(0, "raw", 100)[7:] + encode_save(1, "reduced", 200) + save[:9])
            assert saves.count_slots_saved_beyond(100) == 0
            trace.write(save[9:] + save)
            assert saves.count_slots_saved_beyond(100) == 1
