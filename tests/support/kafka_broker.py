"""librdkafka's mock brokers on loopback. They have a process of their own, so that a test can stop them."""

import contextlib
import ctypes
import json
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psutil
from confluent_kafka import Producer
from hop.io import Producer as HopProducer

SAMPLE_DIRECTORY = Path(__file__).parents[1] / "unit" / "runs" / "samples"


class MockBroker:
    def __init__(self, process):
        self.process, self.address = process, process.stdout.readline().strip()
        assert self.address.startswith("127.0.0.1:")
        self.connect_producer()

    def connect_producer(self):
        self._producer = Producer({"bootstrap.servers": self.address, "log_level": 0})

    def call_mock(self, function_name, *arguments):
        """Call `rd_kafka_mock_FUNCTION_NAME`. Each argument is an integer, a string or a list of integers."""
        print(json.dumps([function_name, arguments]), file=self.process.stdin, flush=True)
        assert self.process.stdout.readline() == "done\n"

    def publish(self, topic, content, headers=(), age_s=0, copy_count=1, partition=0):
        timestamp = int(1000 * (time.time() - age_s))
        for _ in range(copy_count):
            self._producer.produce(topic, content, partition=partition, timestamp=timestamp, headers=list(headers))
        assert self._producer.flush(30) == 0

    def publish_snews(self, topic, alert_id, age_s=0, test=False, clock_lag_s=0, copy_count=1, **fields):
        notice = json.loads((SAMPLE_DIRECTORY / "snews.json").read_bytes())
        trigger_time = datetime.now(UTC) - timedelta(seconds=age_s)
        notice |= {"id": alert_id, "neutrino_times": [trigger_time.isoformat()], **fields}
        self.publish(topic, *HopProducer.pack(notice, test=test), age_s + clock_lag_s, copy_count)

    def publish_gcn(self, topic, **fields):
        notice = json.loads((SAMPLE_DIRECTORY / "gcn.json").read_bytes())
        self.publish(topic, json.dumps(notice | {"trigger_time": datetime.now(UTC).isoformat(), **fields}))

    def build_listener(self, feed, *arguments, **settings):
        command = ["python3", "-m", "runctl.listener", feed, "--broker", self.address, "--silence-timeout-s", "3"]
        return {"name": feed, "command": [*command, *arguments], "api_role": "alert", **settings}


@contextlib.contextmanager
def start_mock_broker(broker_count=1):
    command = [sys.executable, __file__, str(broker_count)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield MockBroker(process)
        finally:
            process.kill()


def convert_argument(value):
    if isinstance(value, list):
        return (ctypes.c_int * len(value))(*value)
    return value.encode() if isinstance(value, str) else ctypes.c_long(value)


def serve_mock_calls(broker_count):
    """The Python binding lacks the mock's fault injection, so this calls the library that the binding has loaded."""
    library = ctypes.CDLL(next(area.path for area in psutil.Process().memory_maps() if "librdkafka" in area.path))
    library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
    library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
    handle = ctypes.c_void_p(library.rd_kafka_new(0, None, None, ctypes.c_size_t(0)))
    cluster = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(handle, broker_count))
    print(library.rd_kafka_mock_cluster_bootstraps(cluster).decode().split(",")[0], flush=True)
    for function_name, arguments in map(json.loads, sys.stdin):
        library[f"rd_kafka_mock_{function_name}"](cluster, *map(convert_argument, arguments))
        print("done", flush=True)


if __name__ == "__main__":
    serve_mock_calls(int(sys.argv[1]))
