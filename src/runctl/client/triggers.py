"""Client methods that send trigger decisions."""

import shlex
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import httpx

from runctl.api.errors import OutcomeUnknownError, UnavailableError
from runctl.api.schemas.dumps import ClockReading
from runctl.api.schemas.triggers import (
    TriggerBatch,
    TriggerBatchResult,
    TriggerDecision,
    TriggerDisposition,
    TriggerResult,
)
from runctl.client.alerts import ClockOffset
from runctl.client.base import DEFAULT_FAILOVER_TIMEOUT_S, INITIAL_PROBE_TIMEOUT_S, ClientBase
from runctl.client.combining import CallCombiner
from runctl.client.hedging import HedgedRequest
from runctl.client.settings import ClientSettings
from runctl.model.ticks import Tick, to_ticks

DecisionFields = TriggerDecision | Mapping[str, Any]

# Many times a normal reply's latency, and short enough for a reply within 0.2 s when a server loses power.
HEDGE_DELAY_S = 0.1
# Added for each decision, so that a large batch is not sent twice only because it takes longer.
_HEDGE_DELAY_PER_DECISION_S = 0.0005
# Further concurrent calls share a request. Otherwise a slow process would hedge each of them, and become slower.
MAX_REQUEST_COUNT = 2
# Well below the limit of a request's body.
_MAX_BATCH_BYTES = 2**19
# An upper bound of a decision's JSON without its slots. It also keeps a batch below the limit of decisions.
_DECISION_BYTES = 1500
# Another attempt may have been accepted just before or after one of these refusals.
_TIME_DEPENDENT_REFUSALS = (
    TriggerDisposition.RATE_LIMITED,
    TriggerDisposition.BUSY,
    TriggerDisposition.EXPIRED,
    TriggerDisposition.FUTURE_TICK,
    TriggerDisposition.NO_RUN,
)


class TriggerMethods(ClientBase):
    def __init__(
        self,
        settings: ClientSettings,
        *,
        failover_timeout_s: float = DEFAULT_FAILOVER_TIMEOUT_S,
        settings_path: Path | None = None,
    ) -> None:
        super().__init__(settings, failover_timeout_s=failover_timeout_s, settings_path=settings_path)
        self._trigger_clock = ClockOffset()
        self._trigger_calls = CallCombiner(self._send_batch, _MAX_BATCH_BYTES, MAX_REQUEST_COUNT)

    def send_trigger(
        self,
        trigger_type: str,
        tick: int | None = None,
        slots: str | Iterable[int] | None = None,
        trigger_id: str | None = None,
    ) -> TriggerResult:
        fields = {"type": trigger_type, "tick": tick, "slots": slots}
        return self.send_triggers([fields if trigger_id is None else fields | {"id": trigger_id}])[0]

    def send_triggers(self, decisions: Iterable[DecisionFields]) -> list[TriggerResult]:
        """Return each decision's result, in order. A refusal is a result, and raises nothing.

        A decision has `type`, and optionally `id`, `tick` and `slots`. The default tick is the time of this call.
        Raise OutcomeUnknownError if no server gives a result. It is safe to repeat decisions that have IDs and ticks.
        """
        return self._send_decisions(decisions, time.monotonic())

    async def send_triggers_async(self, decisions: Iterable[DecisionFields]) -> list[TriggerResult]:
        """Like `send_triggers`, without blocking the event loop."""
        import asyncio

        return await asyncio.to_thread(self._send_decisions, list(decisions), time.monotonic())

    def _send_decisions(self, decision_fields: Iterable[DecisionFields], call_time: float) -> list[TriggerResult]:
        decisions = list(map(TriggerDecision.model_validate, decision_fields))
        if any(decision.tick is None for decision in decisions):
            update = {"tick": self._estimate_tick(call_time)}
            decisions = [item.model_copy(update=update) if item.tick is None else item for item in decisions]
        results: list[TriggerResult] = []
        for batch in _split_batches(decisions):
            try:
                results += self._trigger_calls.submit_items(batch, sum(map(_estimate_size, batch)))
            except (OutcomeUnknownError, UnavailableError) as error:
                if isinstance(error, UnavailableError) and not results:
                    raise
                remedy = _describe_repeat(batch[0]) if len(decisions) == 1 else "Repeat the same IDs and ticks"
                raise OutcomeUnknownError(f"the outcome of the trigger is unknown: {error}. {remedy}") from error
        return results

    def _send_batch(self, decisions: list[TriggerDecision]) -> list[TriggerResult]:
        """A refusal is returned only if no attempt may have made a record."""
        content = TriggerBatch.model_construct(decisions=decisions).model_dump_json(exclude_none=True).encode()
        request_time = time.monotonic()
        hedge_delay_s = HEDGE_DELAY_S + len(decisions) * _HEDGE_DELAY_PER_DECISION_S
        request, reply_content = self._send_hedged("POST", "/triggers", content, hedge_delay_s)
        reply = TriggerBatchResult.model_validate_json(reply_content)
        self._trigger_clock.add_reading(reply.present_tick, request_time, time.monotonic())
        results, later_replies = reply.results, request.iterate_later_replies()
        while any(result.disposition in _TIME_DEPENDENT_REFUSALS for result in results):
            if (later_content := next(later_replies, None)) is None:
                break
            pairs = zip(results, TriggerBatchResult.model_validate_json(later_content).results, strict=True)
            results = [max(pair, key=lambda result: result.disposition.has_record) for pair in pairs]
        for decision, result in zip(decisions, results, strict=True):
            # Only this call knows an ID that it has generated, so a duplicate of it is one of its own attempts.
            is_own_repeat = request.attempt_count > 1 and "id" not in decision.model_fields_set
            if result.disposition is TriggerDisposition.DUPLICATE and is_own_repeat:
                result.disposition = TriggerDisposition.ACCEPTED
            elif result.disposition in _TIME_DEPENDENT_REFUSALS and request.has_unknown_attempt:
                result.message = (
                    f"an attempt got no result, and another was refused ({result.disposition}): {result.message}. "
                    + _describe_repeat(decision)
                )
                result.disposition = TriggerDisposition.OUTCOME_UNKNOWN
        return results

    def _estimate_tick(self, call_time: float) -> Tick:
        """Return the detector time at the monotonic time `call_time`. Each reply renews the estimate."""
        if (bounds := self._trigger_clock.get_bounds(time.monotonic())) is None:
            request_time = time.monotonic()
            try:
                _, content = self._send_hedged("GET", "/clock", None, HEDGE_DELAY_S)
            except OutcomeUnknownError as error:
                raise UnavailableError(str(error)) from error
            if (present_tick := ClockReading.model_validate_json(content).present_tick) is None:
                raise UnavailableError("the detector time is unknown because no front-end has answered")
            bounds = self._trigger_clock.add_reading(present_tick, request_time, time.monotonic())
        return Tick(max(0, to_ticks(call_time) + bounds[0]))

    def _send_hedged(
        self, method: str, target: str, content: bytes | None, hedge_delay_s: float
    ) -> tuple[HedgedRequest, bytes]:
        """Return the request and its first successful reply's body, and prefer that server from now on."""

        def send_request(endpoint: str) -> httpx.Response:
            timeout_s = 2 * self.failover_timeout_s
            return self._send_request(endpoint, method, target, content, INITIAL_PROBE_TIMEOUT_S, timeout_s)

        request = HedgedRequest(send_request, self._iterate_endpoints, hedge_delay_s)
        endpoint, reply_content = request.fetch_first_reply(self.failover_timeout_s)
        self._preferred_index = self._endpoints.index(endpoint)
        return request, reply_content


def _describe_repeat(decision: TriggerDecision) -> str:
    return f"Repeat it with --id {shlex.quote(decision.id)} --tick {decision.tick}"


def _estimate_size(decision: TriggerDecision) -> int:
    return _DECISION_BYTES + len(decision.slots or "")


def _split_batches(decisions: list[TriggerDecision]) -> list[list[TriggerDecision]]:
    batches: list[list[TriggerDecision]] = []
    batch_bytes = 0
    for decision in decisions:
        if not batches or batch_bytes + _estimate_size(decision) > _MAX_BATCH_BYTES:
            batches.append([])
            batch_bytes = 0
        batches[-1].append(decision)
        batch_bytes += _estimate_size(decision)
    return batches
