"""The alert listener against librdkafka's mock broker. Every address is on loopback, and no real feed is contacted."""

import json
import signal
import subprocess
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest
from confluent_kafka import Producer
from hop.io import Producer as HopProducer

from tests.support.declared_processes import declare_processes, wait_for_output, wait_for_replicas
from tests.support.waiting import wait_until

SAMPLE_DIRECTORY = Path(__file__).parents[2] / "unit" / "runs" / "samples"
GCN_TOPIC = "gcn.notices.superk.sn_alert"
# The broker has a process of its own, so that a test can stop it.
BROKER_PROGRAM = """
import sys
from confluent_kafka import Producer
producer = Producer({"test.mock.num.brokers": 1, "log_level": 0})
[broker] = producer.list_topics(timeout=30).brokers.values()
print(f"{broker.host}:{broker.port}", flush=True)
sys.stdin.read()
"""


class MockBroker:
    def __init__(self, process):
        self.process, self.address = process, process.stdout.readline().strip()
        assert self.address.startswith("127.0.0.1:")
        self._producer = Producer({"bootstrap.servers": self.address, "log_level": 0})

    def publish(self, topic, content, headers=(), age_s=0):
        timestamp = int(1000 * (time.time() - age_s))
        self._producer.produce(topic, content, partition=0, timestamp=timestamp, headers=list(headers))
        assert self._producer.flush(30) == 0

    def publish_snews(self, topic, alert_id, age_s=0, test=False, **fields):
        notice = json.loads((SAMPLE_DIRECTORY / "snews.json").read_bytes())
        notice |= {"id": alert_id, "neutrino_times": [datetime.now(UTC).isoformat()], **fields}
        self.publish(topic, *HopProducer.pack(notice, test=test), age_s)

    def build_listener(self, feed, *arguments, **settings):
        command = ["python3", "-m", "runctl.listener", feed, "--broker", self.address, "--silence-timeout-s", "3"]
        return {"name": feed, "command": [*command, *arguments], "api_role": "alert", **settings}


@pytest.fixture
def broker():
    command = [sys.executable, "-c", BROKER_PROGRAM]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield MockBroker(process)
        finally:
            process.kill()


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
    notice = json.loads((SAMPLE_DIRECTORY / "gcn.json").read_bytes()) | {"trigger_time": datetime.now(UTC).isoformat()}
    broker.publish(GCN_TOPIC, json.dumps(notice | {"id": "SN.41", "alert_tense": "test"}))
    broker.publish(GCN_TOPIC, json.dumps(notice))
    wait_until(lambda: has_received_heartbeat() and not find_alarm(cluster, "snews"))
    assert wait_until(lambda: list_alerts(cluster, "Sample")) == [("Sample/SN.42", False)]
    assert {replica.restart_count for replica in wait_for_replicas(cluster).values()} == {0}
