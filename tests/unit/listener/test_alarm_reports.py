"""The listener's alarm, on a clock that the test advances."""

from unittest.mock import Mock

import pytest

from runctl.listener import service


def test_alarm_returns_after_a_late_request_has_cleared_it(monkeypatch):
    stored_causes, clock = [], Mock()
    listener = Mock(_alarm=service.ListenerAlarm("the feed is silent"))
    listener._client.set_replica_alarm.side_effect = lambda cause, *_, **__: stored_causes.append(cause)

    def advance_clock(_duration_s):
        clock.monotonic.return_value += 1
        if clock.monotonic() == 2:
            stored_causes.append("")
        if clock.monotonic() > 15:
            raise TimeoutError

    clock.monotonic.return_value, clock.sleep = 0, advance_clock
    monkeypatch.setattr(service, "time", clock)
    with pytest.raises(TimeoutError):
        service.Listener._report_alarms(listener)
    assert stored_causes == ["the feed is silent", "", "the feed is silent"]
