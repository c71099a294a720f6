"""The alert listener against librdkafka's mock broker. Every address is on loopback, and no real feed is contacted."""

import signal

import pytest

from tests.support.declared_processes import declare_processes, wait_for_output, wait_for_replicas
from tests.support.kafka_broker import start_mock_broker
from tests.support.waiting import wait_until

GCN_TOPIC = "gcn.notices.superk.sn_alert"


@pytest.fixture
def broker():
    with start_mock_broker() as broker:
        yield broker


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(overrides={"dump.duration_s": 1, "processes": []}, use_loopback=True)


@pytest.fixture
def cluster(shared_cluster, broker):
    yield shared_cluster
    declare_processes(shared_cluster)
    wait_for_replicas(shared_cluster)


def list_alerts(cluster, prefix):
    dumps = cluster.client.list_dumps()
    return sorted((alert.id, dump.is_drill) for dump in dumps for alert in dump.alerts if alert.id.startswith(prefix))


def find_alarm(cluster, name):
    alarms = (alarm for alarm in cluster.client.list_alarms() if not alarm.cleared_time)
    return next((alarm for alarm in alarms if alarm.key == f"process_alarm/{name}"), None)


def count_output(cluster, name, text):
    return cluster.client.read_process_output(name).text.count(text)


def test_a_truncated_envelope_raises_an_alarm(cluster, broker):
    broker.publish("snews2.alert", b'{"id": "cut", "alert_ty', [("_format", b"json")])
    declare_processes(cluster, broker.build_listener("snews", name="truncated"))
    wait_until(lambda: any(alarm.key.startswith("alert_refused/") for alarm in cluster.client.list_alarms()))


def test_only_recent_real_snews_notices_start_dumps_once_each(cluster, broker):
    real, drill, test = "snews2.alert", "snews2.alert-firedrill", "snews.alert-test"
    broker.publish_snews(real, "snews old", age_s=3600)
    broker.publish_snews(real, "snews before the start", age_s=20)
    broker.publish(real, b"\xff{", [("_format", b"json")])
    broker.publish(real, b'{"_id": "0_test-connection"}')
    broker.publish_snews(drill, "snews fire drill")
    broker.publish_snews(test, "snews test topic")
    topics = [f"--topic={topic}" for topic in (real, drill, test)]
    drills = broker.build_listener("snews", f"--topic={drill}", "--drills", name="drills")
    declare_processes(cluster, broker.build_listener("snews", *topics, replicas=2), drills)
    wait_for_replicas(cluster)
    broker.publish_snews(real, "snews test header", test=True)
    broker.publish_snews(real, "snews test type", alert_type="TEST COINC_MSG")
    broker.publish_snews(real, "snews live")
    wait_until(lambda: all(count_output(cluster, f"snews-{index}", "] offset") == 9 for index in range(2)))
    wait_for_output(cluster, "drills-0", "] offset")
    expected = [("snews before the start", False), ("snews fire drill", True), ("snews live", False)]
    assert list_alerts(cluster, "snews") == expected

    cluster.inject_fault("pause", "process/snews-0", "process/snews-1")
    broker.publish_snews(real, "snews while down")
    cluster.inject_fault("kill", "process/snews-0", "process/snews-1")
    cluster.restore("all")
    wait_until(lambda: all(count_output(cluster, f"snews-{index}", "] offset") == 19 for index in range(2)))
    assert list_alerts(cluster, "snews") == [*expected, ("snews while down", False)]


def test_silent_feeds_raise_alarms_until_they_return(cluster, broker):
    def has_received_heartbeat():
        broker.publish("gcn.heartbeat", b"{}")
        return find_alarm(cluster, "gcn") is None

    for topic in ("snews2.alert", GCN_TOPIC, "gcn.notices.snews2.coincidence", "gcn.heartbeat"):
        broker.publish(topic, b"{}")
    declare_processes(cluster, broker.build_listener("gcn"), broker.build_listener("snews"))
    assert "gcn.heartbeat (no message arrives)" in wait_until(lambda: find_alarm(cluster, "gcn")).cause
    assert find_alarm(cluster, "snews") is None
    wait_until(has_received_heartbeat)

    broker.process.send_signal(signal.SIGSTOP)
    assert "snews2.alert" in wait_until(lambda: find_alarm(cluster, "gcn") and find_alarm(cluster, "snews")).cause
    broker.process.send_signal(signal.SIGCONT)
    broker.publish_gcn(GCN_TOPIC, id="SN.41", alert_tense="test")
    broker.publish_gcn(GCN_TOPIC)
    wait_until(lambda: has_received_heartbeat() and not find_alarm(cluster, "snews"))
    assert wait_until(lambda: list_alerts(cluster, "Sample")) == [("Sample/SN.42", False)]
    assert {replica.restart_count for replica in wait_for_replicas(cluster).values()} == {0}
