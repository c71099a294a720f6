"""Waiting until a run or dump has no pending ticks."""

from tests.support.waiting import wait_until


def wait_for_dump(cluster, number, timeout_s=60):
    wait_until(lambda: cluster.client.get_dump_record(number).is_settled, timeout_s)
    return cluster.client.get_dump(number)


def wait_for_run(cluster, number, timeout_s=60):
    wait_until(lambda: cluster.client.get_run_record(number).is_settled, timeout_s)
    return cluster.client.get_run(number)
