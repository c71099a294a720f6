"""The listener against mock brokers that fail in part. Every address is on loopback, and no real feed is contacted."""

import contextlib
import json
import os
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from confluent_kafka import KafkaError

from runctl.listener.service import REJECTION_TIMEOUT_S
from tests.support.kafka_broker import start_mock_broker
from tests.support.sasl_proxy import CLIENT_CONFIG, AuthenticationFault, SaslProxy
from tests.support.waiting import wait_until

TOPIC = "snews2.alert"
GCN_TOPIC = "gcn.notices.superk.sn_alert"
FETCH_API_KEY = 1


class RecordedListener:
    def __init__(self, directory):
        self.request_path, self.log_path = directory / "requests", directory / "log"

    def list_requests(self, *kinds):
        requests = map(json.loads, self.request_path.read_text().splitlines())
        return [text for kind, text in requests if kind in kinds]

    def wait_for_request(self, kind, substring):
        wait_until(lambda: any(substring in text for text in self.list_requests(kind)), timeout_s=45)

    def wait_for_cleared_alarm(self):
        wait_until(lambda: self.list_requests("alarm")[-1:] == [""])

    def count_requests_before(self, substring):
        self.wait_for_request("alert", substring)
        return [substring in text for text in self.list_requests("alert", "clock")].index(True)


@pytest.fixture
def broker():
    with start_mock_broker(broker_count=2) as broker:
        broker.call_mock("topic_create", TOPIC, 2, 2)
        yield broker


@pytest.fixture
def start_listener(broker, tmp_path):
    def start_listener(feed, *arguments, kafka_config=None):
        listener = RecordedListener(tmp_path)
        command = [sys.executable, "-m", "tests.support.recorded_listener"]
        command += broker.build_listener(feed, *arguments)["command"][3:]
        environment = os.environ | {"KAFKA_CONFIG": json.dumps(kafka_config or {}), "no_proxy": "127.0.0.1"}
        with listener.request_path.open("a") as stdout, listener.log_path.open("a") as stderr:
            process = stack.enter_context(subprocess.Popen(command, stdout=stdout, stderr=stderr, env=environment))
        stack.callback(process.kill)
        stack.callback(lambda: print(listener.log_path.read_text()[-3000:]))
        return listener

    with contextlib.ExitStack() as stack:
        yield start_listener


def refuse_fetches(broker, error_code):
    errors = 10_000 * [error_code]
    broker.call_mock("push_request_errors_array", FETCH_API_KEY, len(errors), errors)


def wait_for_reconnection(listener):
    wait_until(lambda: listener.log_path.read_text().count(f"reading {TOPIC}") > 1, timeout_s=45)


def test_refused_fetches_raise_the_alarm_before_a_notice_is_published(broker, start_listener):
    listener = start_listener("snews")
    listener.wait_for_cleared_alarm()
    refuse_fetches(broker, KafkaError.TOPIC_AUTHORIZATION_FAILED)
    listener.wait_for_request("alarm", TOPIC)
    broker.publish_snews(TOPIC, "while deaf")
    broker.call_mock("clear_request_errors", FETCH_API_KEY)
    listener.wait_for_request("alert", "while deaf")
    listener.wait_for_cleared_alarm()


def test_a_notice_behind_a_broker_that_denies_leadership_causes_an_alarm_and_a_reconnection(broker, start_listener):
    """The client retries this error without reporting it, so only the consumer's position reveals it."""
    listener = start_listener("snews")
    listener.wait_for_cleared_alarm()
    refuse_fetches(broker, KafkaError.NOT_LEADER_FOR_PARTITION)
    broker.publish_snews(TOPIC, "while deaf")
    listener.wait_for_request("alarm", TOPIC)
    wait_for_reconnection(listener)
    assert listener.list_requests("alert") == []
    broker.call_mock("clear_request_errors", FETCH_API_KEY)
    listener.wait_for_request("alert", "while deaf")
    listener.wait_for_cleared_alarm()


def test_the_replay_after_a_reconnection_repeats_no_request_and_revives_no_old_notice(broker, start_listener):
    broker.publish_snews(TOPIC, "an hour old", age_s=3600)
    broker.publish(TOPIC, b"unreadable")
    listener = start_listener("snews")
    listener.wait_for_request("alert", "unreadable")
    listener.wait_for_cleared_alarm()
    refuse_fetches(broker, KafkaError.NOT_LEADER_FOR_PARTITION)
    # Only the listener's own observation shows that this notice is recent.
    broker.publish_snews(TOPIC, "all times are slow", age_s=3600)
    wait_for_reconnection(listener)
    broker.call_mock("clear_request_errors", FETCH_API_KEY)
    listener.wait_for_request("alert", "all times are slow")
    wait_until(lambda: "offset 2" in listener.log_path.read_text())
    assert len(listener.list_requests("alert")) == 2
    assert listener.log_path.read_text().count("] offset") == 3


def test_a_topic_that_is_recreated_with_a_lower_leader_epoch_is_read(broker, start_listener):
    for leader in 5 * (2, 1):
        broker.call_mock("partition_set_leader", TOPIC, 0, leader)
    broker.publish_snews(TOPIC, "first", copy_count=3)
    listener = start_listener("snews")
    listener.wait_for_request("alert", "first")
    broker.call_mock("topic_delete", TOPIC)
    broker.call_mock("topic_create", TOPIC, 1, 2)
    broker.call_mock("partition_set_leader", TOPIC, 0, 2)
    broker.connect_producer()
    broker.publish_snews(TOPIC, "after the recreation")
    listener.wait_for_request("alert", "after the recreation")
    listener.wait_for_cleared_alarm()


def test_old_messages_and_copies_cost_no_request(broker, start_listener):
    broker.publish_snews(TOPIC, "old", age_s=3600, copy_count=1000)
    broker.publish_snews(TOPIC, "repeated", copy_count=140)
    broker.publish_snews(TOPIC, "the newest")
    assert start_listener("snews").count_requests_before("the newest") <= 3


def test_a_partition_without_a_broker_delays_no_other(broker, start_listener):
    broker.call_mock("partition_set_leader", TOPIC, 0, 2)
    broker.call_mock("partition_set_leader", TOPIC, 1, 1)
    broker.publish(TOPIC, b'{"id": "reachable", "alert_type": "COINC_MSG"}', partition=1)
    broker.call_mock("broker_set_down", 2)
    listener = start_listener("snews")
    listener.wait_for_request("alarm", TOPIC)
    assert "reachable" in listener.list_requests("alert", "alarm")[0]


def test_a_producer_with_a_slow_clock_is_heard_before_and_after_the_start(broker, start_listener):
    broker.publish_snews(TOPIC, "before the start", clock_lag_s=360)
    listener = start_listener("snews")
    listener.wait_for_request("alert", "before the start")
    listener.wait_for_cleared_alarm()
    broker.publish_snews(TOPIC, "all times are slow", age_s=360)
    listener.wait_for_request("alert", "all times are slow")


def test_a_topic_that_is_skipped_for_its_name_raises_the_alarm_unless_it_is_declared(broker, start_listener):
    for topic in ("test-guessed", "test-real", "test-declared"):
        broker.publish_snews(topic, f"from {topic}")
    listener = start_listener("snews", "--topic=test-guessed", "--real-topic=test-real", "--test-topic=test-declared")
    listener.wait_for_request("alarm", "notices on test-guessed are skipped")
    wait_until(lambda: listener.log_path.read_text().count("] offset") == 3)
    assert [json.loads(text)["id"] for text in listener.list_requests("alert", "drill")] == ["from test-real"]


def test_a_gcn_topic_is_awaited_without_an_alarm_and_its_test_notice_starts_a_drill(broker, start_listener):
    def has_reported_alarm_state():
        broker.publish("gcn.heartbeat", b"{}")
        return listener.list_requests("alarm")

    broker.call_mock("topic_set_error", GCN_TOPIC, KafkaError.UNKNOWN_TOPIC_OR_PART)
    listener = start_listener("gcn", "--drills", f"--topic={GCN_TOPIC}")
    assert wait_until(has_reported_alarm_state) == [""]
    broker.call_mock("topic_set_error", GCN_TOPIC, KafkaError.NO_ERROR)
    broker.publish_gcn(GCN_TOPIC, id="rehearsal", alert_tense="test")
    listener.wait_for_request("drill", "rehearsal")


def test_rejected_credentials_are_named_and_retried_with_a_backoff(start_listener, tmp_path):
    request_paths = []

    class TokenHandler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            request_paths.append(self.path)
            self.send_response(400)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(b'{"error":"invalid_client"}')

    (credentials_path := tmp_path / "gcn.toml").write_text('client_id = "wrong"\nclient_secret = "wrong"\n')
    with ThreadingHTTPServer(("127.0.0.1", 0), TokenHandler) as server:
        thread = threading.Thread(target=server.serve_forever, daemon=True)
        thread.start()
        config = {"sasl.oauthbearer.token.endpoint.url": f"http://127.0.0.1:{server.server_port}/token"}
        listener = start_listener("gcn", f"--credentials={credentials_path}", kafka_config=config)
        listener.wait_for_request("alarm", "invalid_client")
        # Both consumers try after 0, 15 and 40 s. Without a backoff, librdkafka tries every 10 s.
        thread.join(25)
        server.shutdown()
    assert 2 <= len(request_paths) <= 4
    assert all("rejects the credentials" in cause for cause in listener.list_requests("alarm"))


@pytest.fixture
def proxy(broker):
    for partition in range(2):
        broker.call_mock("partition_set_leader", TOPIC, partition, 1)
    broker.call_mock("broker_set_down", 2)
    with SaslProxy(broker) as proxy:
        broker.connect_producer()
        yield proxy
        proxy.shutdown()


@pytest.mark.parametrize("fault", [AuthenticationFault.DISCONNECT, AuthenticationFault.TRUNCATE])
def test_a_transport_error_during_authentication_is_no_rejection(broker, proxy, start_listener, fault):
    listener = start_listener("snews", kafka_config=CLIENT_CONFIG)
    listener.wait_for_cleared_alarm()
    proxy.fault = fault
    proxy.close_connections()
    wait_until(lambda: proxy.fault_count >= 4)
    proxy.fault = None
    broker.publish_snews(TOPIC, "after the fault")
    listener.wait_for_request("alert", "after the fault")
    assert not any("rejects" in cause for cause in listener.list_requests("alarm"))


def test_a_rejection_is_named_and_closes_no_connection_that_fetches(broker, proxy, start_listener):
    listener = start_listener("snews", kafka_config=CLIENT_CONFIG)
    listener.wait_for_cleared_alarm()
    proxy.fault = AuthenticationFault.REJECT
    proxy.close_connections(keeps_fetching=True)
    listener.wait_for_request("alarm", "wrong password")
    time.sleep(REJECTION_TIMEOUT_S + 1)
    broker.publish_snews(TOPIC, "during the rejection")
    listener.wait_for_request("alert", "during the rejection")
    assert "rejects the credentials" in listener.list_requests("alarm")[-1]
    proxy.fault = None
    listener.wait_for_cleared_alarm()


def test_the_listener_returns_after_a_rejection_of_every_connection(broker, proxy, start_listener):
    proxy.fault = AuthenticationFault.REJECT
    listener = start_listener("snews", kafka_config=CLIENT_CONFIG)
    listener.wait_for_request("alarm", "rejects the credentials")
    wait_until(lambda: "disconnecting for 10 s" in listener.log_path.read_text())
    proxy.fault = None
    broker.publish_snews(TOPIC, "during the backoff")
    listener.wait_for_request("alert", "during the backoff")
    listener.wait_for_cleared_alarm()
