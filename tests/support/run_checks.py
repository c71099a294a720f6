"""Waiting until a dump has a number, or a run or dump has no pending ticks."""

from tests.support.waiting import wait_until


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


def send_numbered_alert(client, *arguments, **options):
    result = client.send_alert(*arguments, **options)
    return result.model_copy(update={"number": wait_for_dump_number(client, result)})
