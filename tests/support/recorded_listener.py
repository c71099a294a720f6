"""Runs the listener with a client that prints each request as a line of JSON, and takes as long as a real one."""

import json
import os
import time
from types import SimpleNamespace

from runctl.api.schemas.dumps import AlertResult, ClockReading, Disposition
from runctl.api.schemas.tokens import Role
from runctl.client.client import Client
from runctl.listener import __main__, feeds


def print_request(kind, text):
    os.write(1, f"{json.dumps([kind, text])}\n".encode())


class PrintingClient:
    def get_identity(self):
        return SimpleNamespace(role=Role.ALERT)

    def get_clock(self):
        print_request("clock", "")
        return ClockReading(present_tick=None)

    def send_notice(self, content, is_drill):
        print_request("drill" if is_drill else "alert", content.decode(errors="replace"))
        time.sleep(0.05)
        return AlertResult(alert_id="", disposition=Disposition.ACCEPTED)

    def set_replica_alarm(self, cause, remedy, is_feed_silent=False):
        print_request("alarm", cause)


if __name__ == "__main__":
    Client.from_file = PrintingClient
    feeds._CONSUMER_CONFIG.update(json.loads(os.environ["KAFKA_CONFIG"]))
    __main__.main()
