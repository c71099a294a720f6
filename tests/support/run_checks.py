"""Waiting on runs, dumps and detector time in a simulated cluster."""

from runctl.model.ticks import to_seconds, to_ticks
from runctl.sim.audit.cluster import audit_cluster
from tests.support.waiting import wait_until


def get_present_tick(cluster):
    return wait_until(lambda: cluster.client.get_status().present_tick)


def wait_for_tick(cluster, tick, offset_s=0.0):
    timeout_s = 30 + offset_s + to_seconds(max(0, tick - get_present_tick(cluster)))
    wait_until(lambda: get_present_tick(cluster) >= tick + to_ticks(offset_s), timeout_s)


def wait_for_dump(cluster, number, timeout_s=60):
    wait_until(lambda: cluster.client.get_dump_record(number).is_settled, timeout_s)
    return cluster.client.get_dump(number)


def wait_for_run(cluster, number, timeout_s=60):
    wait_until(lambda: cluster.client.get_run_record(number).is_settled, timeout_s)
    return cluster.client.get_run(number)


def count_audited_losses(cluster):
    """Return the number of lost ticks that a passing audit finds."""
    report = audit_cluster(cluster)
    assert report.ok, report.violations
    return report.lost_ticks
