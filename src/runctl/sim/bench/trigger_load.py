"""Open-loop triggers: each has its planned time and tick, however long the earlier ones take.

Like a trigger process, a source has one request in flight, and sends all that have become due meanwhile as one batch.
"""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from runctl.api.errors import ApiError
from runctl.api.schemas.triggers import TriggerDecision, TriggerResult
from runctl.client.client import Client
from runctl.model.ticks import to_ticks
from runctl.sim.bench.experiment import Experiment


class TriggerSource(NamedTuple):
    type_name: str
    # Returns the seconds until the next trigger.
    draw_interval: Callable[[random.Random], float]
    # Drawn at random for each trigger. None means all slots.
    slot_count: int | None


class Reply(NamedTuple):
    type_name: str
    tick: int
    # From the trigger's planned time, so it includes the wait for the previous request.
    latency_s: float
    # The error, if the request has failed.
    result: TriggerResult | str


class TriggerSender:
    def __init__(self, experiment: Experiment, client: Client, generator: random.Random) -> None:
        self._experiment, self._client, self._generator = experiment, client, generator
        self._slots = list(experiment.spec.slots_by_id)
        self.replies: list[Reply] = []

    @contextlib.contextmanager
    def send_triggers(self, source: TriggerSource) -> Iterator[None]:
        """Send during the block. At its end, `replies` has one for each trigger."""
        is_stopped, generator = threading.Event(), random.Random(self._generator.getrandbits(64))
        with ThreadPoolExecutor(1) as executor:
            sender = executor.submit(self._send_batches, source, generator, is_stopped)
            try:
                yield
            finally:
                is_stopped.set()
            sender.result()

    def _send_batches(self, source: TriggerSource, generator: random.Random, is_stopped: threading.Event) -> None:
        next_time = start_time = time.monotonic()
        start_tick = self._experiment.clock.get_present_tick()
        while not is_stopped.wait(next_time - time.monotonic()):
            planned_times, decisions, now = [], [], time.monotonic()
            while next_time <= now:
                slots = source.slot_count and sorted(generator.sample(self._slots, source.slot_count))
                fields = {"type": source.type_name, "tick": start_tick + to_ticks(next_time - start_time)}
                decisions.append(TriggerDecision.model_validate(fields | {"slots": slots}))
                planned_times.append(next_time)
                next_time += source.draw_interval(generator)
            results: list[TriggerResult | str]
            try:
                results = [*self._client.send_triggers(decisions)]
            except ApiError as error:
                results = [str(error)] * len(decisions)
            reply_time = time.monotonic()
            self.replies += [
                Reply(source.type_name, decision.tick or 0, reply_time - planned_time, result)
                for decision, planned_time, result in zip(decisions, planned_times, results, strict=True)
            ]
