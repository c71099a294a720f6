"""The history of an alarm whose subjects have changed."""

import pytest
from msgspec.structs import replace

from tests.support.waiting import wait_until
from tests.unit.api.test_reconcilers import CONDITION, run_alarm_reconciler, shorten_intervals  # noqa: F401


@pytest.mark.xfail(
    reason="the history keeps only the condition of the alarm's last growth",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the history omits server s3"),
)
def test_history_names_every_server_that_was_down(api):
    def report_down_servers(*servers):
        cause = f"servers {', '.join(servers)} are down"
        api.conditions = [replace(CONDITION, cause=cause, subjects=servers)]
        wait_until(lambda: [alarm.cause for alarm in api.client.list_alarms()] == [cause])

    with run_alarm_reconciler(api):
        report_down_servers("s1", "s3")
        report_down_servers("s1")
        report_down_servers("s1", "s2")
        api.conditions = []
        wait_until(api.client.list_alarm_history)
    assert api.client.list_alarm_history(search="s2")
    assert api.client.list_alarm_history(search="s3"), "the history omits server s3"
