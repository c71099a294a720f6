"""Waiting until a dump has a number, or a run or dump has no pending ticks."""

import time

from tests.support.waiting import wait_until

# An API server waits 1.5 s for etcd to record an alert. Each of its two timers can fire 1 ms early.
MIN_UNNUMBERED_REPLY_DURATION_S = 1.498


def wait_for_dump(cluster, number, timeout_s=60):
    wait_until(lambda: cluster.client.get_dump_record(number).is_settled, timeout_s)
    return cluster.client.get_dump(number)


def wait_for_run(cluster, number, timeout_s=60):
    wait_until(lambda: cluster.client.get_run_record(number).is_settled, timeout_s)
    return cluster.client.get_run(number)


def wait_for_dump_number(client, result):
    """Return the dump number of `result`, a reply to `send_alert`, which lacks it if etcd has taken over 1.5 s."""

    def find_number():
        for dump in client.list_dumps():
            alerts = client.get_dump_record(dump.number).alerts
            if any(alert.key == (result.alert_id, result.is_drill) for alert in alerts):
                return dump.number
        return None

    return result.number or wait_until(find_number)


def send_checked_alert(client, *arguments, **options):
    """Require a dump number in the reply, unless the API server has waited its whole timeout for etcd."""
    start_time = time.monotonic()
    result = client.send_alert(*arguments, **options)
    duration_s = time.monotonic() - start_time
    assert result.number or duration_s >= MIN_UNNUMBERED_REPLY_DURATION_S, f"no number after {duration_s=}: {result}"
    return result


def send_numbered_alert(client, *arguments, **options):
    result = send_checked_alert(client, *arguments, **options)
    return result.model_copy(update={"number": wait_for_dump_number(client, result)})
