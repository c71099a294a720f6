"""The background load of a control room: clients that poll the status."""

import gc
import threading
import time
from typing import NamedTuple, Self

from msgspec.structs import replace

from runctl.api.errors import ApiError
from runctl.client.base import DEFAULT_TIMEOUT_S
from runctl.client.client import Client
from runctl.client.settings import ClientSettings
from runctl.model.health import Health

CLIENT_COUNT = 50
POLL_INTERVAL_S = 0.5


class HealthReply(NamedTuple):
    partition: str
    health: Health
    request_time: float
    reply_time: float


class StatusPollers:
    """Each client has its own thread and connection. They are spread over the API servers and over the interval."""

    def __init__(self, settings: ClientSettings, client_count: int = CLIENT_COUNT) -> None:
        self.latencies_s: list[float] = []
        self.errors: list[ApiError] = []
        self.health_replies: list[HealthReply] = []
        self._settings = settings
        self._stopped = threading.Event()
        self._first_polls = threading.Semaphore(0)
        self._threads = [
            threading.Thread(target=self._poll_status, args=(index,), daemon=True) for index in range(client_count)
        ]

    def __enter__(self) -> Self:
        # A full collection of the benchmark's heap would stop all clients for about 50 ms.
        gc.freeze()
        for thread in self._threads:
            thread.start()
            time.sleep(POLL_INTERVAL_S / len(self._threads))
        # The TLS handshakes would otherwise delay the caller's next steps.
        for _ in self._threads:
            self._first_polls.acquire(timeout=DEFAULT_TIMEOUT_S)
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        self._stopped.set()
        gc.unfreeze()
        if exception_type is None:
            for thread in self._threads:
                thread.join()

    def _poll_status(self, index: int) -> None:
        endpoints = self._settings.endpoints
        offset = index % len(endpoints)
        with Client(replace(self._settings, endpoints=endpoints[offset:] + endpoints[:offset])) as client:
            next_time = first_time = time.monotonic()
            while not self._stopped.wait(next_time - time.monotonic()):
                start_time = time.monotonic()
                try:
                    partitions = client.get_status().partitions
                except ApiError as error:
                    self.errors.append(error)
                else:
                    times = start_time, time.monotonic()
                    self.health_replies.extend([HealthReply(entry.name, entry.health, *times) for entry in partitions])
                self.latencies_s.append(time.monotonic() - start_time)
                if next_time == first_time:
                    self._first_polls.release()
                next_time = start_time + POLL_INTERVAL_S
