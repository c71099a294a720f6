"""Sends triggers during a chaos trial of a cluster that has `trigger_types`, and checks their records afterwards."""

import random
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import islice
from typing import Any, Self

from msgspec.structs import replace

from runctl.api.errors import OutcomeUnknownError, UnavailableError
from runctl.api.schemas.trigger_records import MissingRange
from runctl.api.schemas.triggers import TriggerDisposition
from runctl.client.triggers import TriggerMethods
from runctl.model.identifiers import SlotId
from runctl.model.ticks import to_ticks
from runctl.sim.bench.experiment import Experiment, wait_until
from runctl.sim.bench.promises import SETTLE_TIMEOUT_S
from runctl.sim.bench.trial import Metrics
from runctl.sim.properties.triggers import SentTrigger, iterate_dead_time_violations, iterate_record_violations

SENDER_COUNT = 2
MEAN_BATCH_INTERVAL_S = 0.25
MAX_BATCH_SIZE = 4
MAX_SLOT_COUNT = 10
# The shares of the batches that are repeated through another server, and of the decisions that must be refused.
REPEATED_FRACTION = 0.2
INVALID_FRACTION = 0.05


class _CountingClient(TriggerMethods):
    attempt_count = 0

    def _send_request(self, endpoint: str, method: str, *arguments: Any, **options: Any) -> Any:
        self.attempt_count += method == "POST"
        return super()._send_request(endpoint, method, *arguments, **options)


class TriggerSenders:
    """They send while this context is open."""

    def __init__(self, experiment: Experiment, seed: int) -> None:
        self._experiment = experiment
        self._seed = seed
        self._executor = ThreadPoolExecutor(SENDER_COUNT)
        self._futures: list[Future[None]] = []
        self._stopped = threading.Event()
        self._sent_triggers: list[SentTrigger] = []

    def __enter__(self) -> Self:
        self._futures = [self._executor.submit(self._send_batches, index) for index in range(SENDER_COUNT)]
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stopped.set()
        self._executor.shutdown()

    def check_promise(self, is_loss_expected: Callable[[SlotId, MissingRange], bool], max_count: int) -> Metrics:
        """Call this when every run has stopped. Each of the two checks lists at most `max_count` violations."""
        for future in self._futures:
            future.result()
        client = self._experiment.client
        numbers = [run.number for run in client.list_runs()]
        wait_until(
            lambda: all(client.get_trigger_totals(number).is_final for number in numbers),
            "every trigger record is final",
            self._experiment.spec.ring_depth_s + SETTLE_TIMEOUT_S,
        )
        records = {number: client.list_triggers(number) for number in numbers}
        refused_counts: Counter[str] = Counter()
        for statistics in filter(None, (client.get_run(number).triggers for number in numbers)):
            refused_counts[TriggerDisposition.PRESCALED] += statistics.prescaled_count
            refused_counts.update({reason: entry.refused_count for reason, entry in statistics.dead_time.items()})
        states = Counter(record.state for run_records in records.values() for record in run_records)
        return {
            "violations": [
                *islice(iterate_record_violations(self._sent_triggers, records, is_loss_expected), max_count),
                *islice(iterate_dead_time_violations(self._sent_triggers, refused_counts), max_count),
            ],
            "trigger_outcomes": dict(
                Counter(sent.result.disposition.value if sent.result else "unknown" for sent in self._sent_triggers)
            ),
            "trigger_record_states": {str(state): count for state, count in states.items()},
        }

    def _send_batches(self, index: int) -> None:
        generator, settings = random.Random(f"{self._seed}/{index}"), self._experiment.client.settings
        while not self._stopped.wait(generator.expovariate(1 / MEAN_BATCH_INTERVAL_S)):
            decisions = [self._draw_decision(generator) for _ in range(generator.randint(1, MAX_BATCH_SIZE))]
            for _ in range(1 + (generator.random() < REPEATED_FRACTION)):
                endpoints = generator.sample(settings.endpoints, len(settings.endpoints))
                # A client of its own keeps an abandoned attempt out of the next batch's count.
                with _CountingClient(replace(settings, endpoints=endpoints)) as client:
                    self._send_batch(client, decisions)

    def _draw_decision(self, generator: random.Random) -> dict[str, Any]:
        spec = self._experiment.spec
        slots = [slot.slot for slot in spec.slots]
        decision: dict[str, Any] = {
            "id": f"{generator.getrandbits(64):x}",
            "type": generator.choice(spec.trigger_types).name,
            "tick": self._experiment.clock.get_present_tick() - to_ticks(generator.uniform(-0.2, 1.0)),
            "slots": generator.sample(slots, generator.randint(1, min(MAX_SLOT_COUNT, len(slots)))),
        }
        invalid_fields = [{"type": "undeclared"}, {"tick": decision["tick"] - to_ticks(2 * spec.ring_depth_s)}]
        return decision | (generator.choice(invalid_fields) if generator.random() < INVALID_FRACTION else {})

    def _send_batch(self, client: _CountingClient, decisions: list[dict[str, Any]]) -> None:
        try:
            results = {result.id: result for result in client.send_triggers(decisions)}
        except (OutcomeUnknownError, UnavailableError):
            results = {}
        self._sent_triggers += [
            SentTrigger(decision["id"], results.get(decision["id"]), client.attempt_count) for decision in decisions
        ]
