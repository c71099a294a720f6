"""A fault raises one alarm, which names its own cause. Recovery and planned work raise none."""

import time

import pytest

from runctl.model.alarms import CONSEQUENCE_KEYS, RACK_KEY_PREFIX
from runctl.model.identifiers import NodeKind
from tests.support.cli import run_cli
from tests.support.progress import wait_for_capture
from tests.support.storage_cluster import get_condition_keys
from tests.support.waiting import wait_until

# Longer than the delay before a shortage of capacity, standbys or copies raises an alarm.
QUIET_PERIOD_S = 13


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("small")
    cluster.client.start_run()
    wait_for_capture(cluster)
    return cluster


def list_announcements(cluster):
    return [event.message for event in cluster.client.list_events() if event.kind == "alarm_raised"]


def wait_for_alarm(cluster, key):
    return wait_until(lambda: next((alarm for alarm in cluster.client.list_alarms() if alarm.key == key), None))


def wait_for_recovery(cluster):
    cluster.wait_until_healthy()
    wait_until(lambda: "store_members_missing" not in get_condition_keys(cluster))
    time.sleep(QUIET_PERIOD_S)


def find_etcd_server(cluster):
    """Return one that has neither the active controller nor etcd's leader, if there is one."""
    status = cluster.client.get_status()
    servers = [node.server for node in cluster.spec.list_nodes(NodeKind.ETCD)]
    return min(servers, key=lambda server: server.name in (status.active_controller, status.store_leader))


def test_shelved_server_stays_shelved_while_another_rack_fails_and_returns(cluster):
    client, rack = cluster.client, find_etcd_server(cluster).rack
    cluster.inject_fault("power-loss", "server/r4-s3")
    wait_for_alarm(cluster, "rack_down/r4")
    wait_until(lambda: wait_for_alarm(cluster, "rack_down/r4").severity == "notice", 60)
    client.shelve_alarm("rack_down/r4", 3600, "a part is on order")

    cluster.inject_fault("power-loss", f"rack/{rack}")
    assert wait_for_alarm(cluster, f"rack_down/{rack}").severity == "warning"
    wait_until(lambda: client.get_status().health == "at_risk")
    assert f"rack {rack} is down" in client.get_status().reasons[0]
    assert next(alarm.key for alarm in client.list_alarms() if "rack_down" in alarm.key) == f"rack_down/{rack}"
    cluster.restore(f"rack/{rack}")
    wait_until(lambda: wait_for_alarm(cluster, f"rack_down/{rack}").cleared_time)
    time.sleep(QUIET_PERIOD_S)

    assert wait_for_alarm(cluster, "rack_down/r4").state == "shelved"


def test_return_of_a_rack_with_an_etcd_member_raises_no_alarm(cluster):
    rack = find_etcd_server(cluster).rack
    cluster.inject_fault("power-loss", f"rack/{rack}")
    wait_for_alarm(cluster, f"rack_down/{rack}")
    time.sleep(QUIET_PERIOD_S)
    announcements = list_announcements(cluster)

    cluster.restore(f"rack/{rack}")
    wait_for_recovery(cluster)

    assert list_announcements(cluster) == announcements


def test_power_cycle_of_a_drained_etcd_server_raises_no_alarm(cluster):
    client, name = cluster.client, find_etcd_server(cluster).name
    run_cli(cluster, "drain", name)
    cluster.inject_fault("power-loss", f"server/{name}")
    time.sleep(QUIET_PERIOD_S)
    assert client.get_status().health == "at_risk"
    state_while_off = client.describe_server(name).state
    cluster.restore(f"server/{name}")
    wait_until(lambda: client.describe_server(name).state == "drained")
    client.undrain_server(name)
    wait_for_recovery(cluster)

    assert (list_announcements(cluster), state_while_off) == ([], "off")


def test_drain_says_beforehand_what_redundancy_it_costs(cluster):
    name = find_etcd_server(cluster).name
    expected_warning = "2 of 3 etcd servers would remain, so one more failure could stop etcd"
    assert expected_warning in run_cli(cluster, "drain", name, "--dry-run").stdout
    assert cluster.client.get_drain(name).state == "in_service"
    assert cluster.client.get_drain("r4-s3").warnings == []
    assert expected_warning in run_cli(cluster, "drain", name).stderr.splitlines()[0]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_return_of_the_control_plane_raises_no_alarm(cluster, fault):
    nodes = [*cluster.spec.list_nodes(NodeKind.ETCD), *cluster.spec.list_nodes(NodeKind.CONTROLLER)]
    targets = [f"process/{node.name}" for node in nodes]
    cluster.inject_fault(fault, *targets)
    time.sleep(QUIET_PERIOD_S)

    cluster.restore(*targets)
    wait_for_recovery(cluster)

    assert list_announcements(cluster) == []


def test_return_of_all_etcd_servers_raises_no_alarm_for_a_rack_or_for_redundancy(cluster):
    """These servers are in three racks and own slots, so alarms for stalled slots and lost data can be right."""
    targets = [f"server/{node.server.name}" for node in cluster.spec.list_nodes(NodeKind.ETCD)]
    cluster.inject_fault("kill", *targets)
    time.sleep(QUIET_PERIOD_S)

    cluster.restore(*targets)
    wait_for_recovery(cluster)

    assert [text for text in list_announcements(cluster) if text.startswith((RACK_KEY_PREFIX, *CONSEQUENCE_KEYS))] == []
