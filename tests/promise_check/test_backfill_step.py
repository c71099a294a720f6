"""The step that sends an earlier alert must request earlier ticks, or else fail the scenario."""

from datetime import datetime
from unittest.mock import Mock

import pytest

from tests.promise_check.record import TICKS_PER_SECOND
from tests.promise_check.recorder import ScenarioError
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
