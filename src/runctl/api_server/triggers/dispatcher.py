"""Plans each request's decisions, has concurrent requests recorded in one round, and passes them on to be cut."""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from typing import NamedTuple

from runctl.api.errors import ApiError, OutcomeUnknownError, UnavailableError
from runctl.api.schemas.triggers import TriggerBatchResult, TriggerDecision, TriggerDisposition, TriggerResult
from runctl.api_server.context import ApiContext
from runctl.api_server.triggers.frontend_links import SUSPICION_TIMEOUT_S, FrontendLinks
from runctl.api_server.triggers.planner import PlannedTrigger, Refusal, TriggerPlanner
from runctl.api_server.triggers.rate_limits import RateLimits
from runctl.api_server.triggers.recording import RecordingRound, TriggerState
from runctl.api_server.triggers.run_state import RunStateSource
from runctl.model.control import ControlRecord
from runctl.model.decisions import Decision
from runctl.model.identifiers import Address
from runctl.model.ticks import Tick
from runctl.node.signals import Signal
from runctl.protocol.frontend import MAX_SUBMISSION_COUNT, Submission

MAX_QUEUED_DECISION_COUNT = 10_000
# Planning yields to the event loop this often, so that a large batch does not delay an alert.
PLANNING_SLICE_S = 0.002
DIAL_INTERVAL_S = 0.5


class _QueuedBatch(NamedTuple):
    planner: TriggerPlanner
    plans: list[PlannedTrigger]
    states: asyncio.Future[dict[str, TriggerState]]


class TriggerDispatcher:
    """Call `run` in a task."""

    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._run_state = RunStateSource(context)
        self._links = FrontendLinks(context)
        self._limits = RateLimits()
        self._planner = TriggerPlanner(context.spec, ControlRecord(), frozenset())
        self._queue: deque[_QueuedBatch] = deque()
        self._queued_count = 0
        self._queued = Signal()
        # This server's results since its start, by type and disposition.
        self.result_counts: Counter[tuple[str, TriggerDisposition]] = Counter()

    async def run(self) -> None:
        with contextlib.closing(self._links):
            async with asyncio.TaskGroup() as group:
                group.create_task(self._run_state.run())
                group.create_task(self._run_rounds())
                while True:
                    if self._context.spec.trigger_types:
                        self._links.open_connections()
                    await asyncio.sleep(DIAL_INTERVAL_S)

    async def dispatch_triggers(self, requests: Sequence[TriggerDecision], is_muted: bool) -> TriggerBatchResult:
        planner, plans = await self._plan_triggers(requests, is_muted, needs_refresh=False)
        if any(plan.outcome[0] is TriggerDisposition.NO_RUN for plan in plans if isinstance(plan.outcome, Refusal)):
            # A run may just have been started through another server.
            planner, plans = await self._plan_triggers(requests, is_muted, needs_refresh=True)
        if self._queued_count + len(plans) > MAX_QUEUED_DECISION_COUNT:
            raise UnavailableError(f"{self._queued_count} trigger decisions are already queued; try again later")
        batch = _QueuedBatch(planner, plans, asyncio.get_running_loop().create_future())
        self._queue.append(batch)
        self._queued_count += len(plans)
        self._queued.notify()
        states = await asyncio.shield(batch.states)
        outcomes = [states[plan.id].outcome for plan in plans]
        decisions = [outcome for outcome in outcomes if isinstance(outcome, Decision)]
        if errors := [outcome for outcome in outcomes if isinstance(outcome, ApiError)]:
            is_unchanged = not decisions and all(isinstance(error, UnavailableError) for error in errors)
            raise (UnavailableError if is_unchanged else OutcomeUnknownError)(str(errors[0]))
        waits = [(self._links.get_link(key), item) for item in decisions for key in planner.group_slots(item.slots)]
        await self._links.changed.wait_until(
            lambda: not any(link.is_waiting_for(decision) for link, decision in waits), SUSPICION_TIMEOUT_S
        )
        results = [self._build_result(planner, plan, states[plan.id]) for plan in plans]
        self.result_counts.update((plan.type, result.disposition) for plan, result in zip(plans, results, strict=True))
        return TriggerBatchResult(results=results, present_tick=self._get_present_tick())

    def _get_present_tick(self) -> Tick:
        if (present_tick := self._context.clock.get_present_tick()) is None:
            raise UnavailableError("the detector time is unknown because no front-end has answered")
        return present_tick

    async def _plan_triggers(
        self, requests: Sequence[TriggerDecision], is_muted: bool, needs_refresh: bool
    ) -> tuple[TriggerPlanner, list[PlannedTrigger]]:
        context, planner = self._context, self._planner
        control = await self._run_state.read_control(needs_refresh) if context.spec.trigger_types else ControlRecord()
        uncut_frontends = context.clock.uncut_frontends
        if planner.spec is not context.spec or (planner.control, planner.uncut_frontends) != (control, uncut_frontends):
            planner = self._planner = TriggerPlanner(context.spec, control, frozenset(uncut_frontends))
        plans, present_tick, slice_time = [], self._get_present_tick(), time.monotonic()
        for request in requests:
            plans.append(planner.plan_trigger(request, present_tick, is_muted))
            if time.monotonic() - slice_time > PLANNING_SLICE_S:
                await asyncio.sleep(0)
                slice_time = time.monotonic()
        return planner, plans

    async def _run_rounds(self) -> None:
        while True:
            await self._queued.wait()
            while self._queue:
                batches = [self._queue.popleft()]
                count = len(batches[0].plans)
                while self._queue and count + len(self._queue[0].plans) <= MAX_SUBMISSION_COUNT:
                    batches.append(self._queue.popleft())
                    count += len(batches[-1].plans)
                self._queued_count -= count
                await self._run_round(batches)

    async def _run_round(self, batches: list[_QueuedBatch]) -> None:
        planner = batches[-1].planner
        recording = RecordingRound(self._links, self._limits, planner, self._get_present_tick())
        states = await recording.record_batches([batch.plans for batch in batches])
        submissions: defaultdict[Address, list[Submission]] = defaultdict(list)
        for state in states.values():
            if isinstance(state.outcome, Decision):
                for address in planner.group_slots(state.outcome.slots).keys() - state.recorders:
                    submissions[address].append(Submission(state.outcome, False))
        for address, entries in submissions.items():
            self._links.get_link(address).queue_entries(entries)
        for batch in batches:
            batch.states.set_result(states)

    def _build_result(self, planner: TriggerPlanner, plan: PlannedTrigger, state: TriggerState) -> TriggerResult:
        if isinstance(outcome := state.outcome, Refusal):
            refusal = plan.outcome if isinstance(plan.outcome, Refusal) else outcome
            return TriggerResult(id=plan.id, disposition=refusal.disposition, message=refusal.message)
        assert isinstance(outcome, Decision)
        is_first = state.plan is plan and not state.is_duplicate
        return TriggerResult(
            id=plan.id,
            disposition=TriggerDisposition.ACCEPTED if is_first else TriggerDisposition.DUPLICATE,
            run_number=outcome.run_number,
            start_tick=outcome.start_tick,
            end_tick=outcome.end_tick,
            slots=outcome.slots,
            unconfirmed_slots=sorted(
                slot
                for address, slots in planner.group_slots(outcome.slots).items()
                if address not in state.recorders and not self._links.get_link(address).has_confirmed(outcome)
                for slot in slots
            ),
        )
