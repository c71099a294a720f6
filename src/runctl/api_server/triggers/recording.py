"""Has the recorders hold a round of decisions. A recorder is a front-end whose `decisions` stream a run saves.

1. All recorders look the IDs up, so a repeat is a duplicate whatever the rate, and keeps its first tick.
2. The rate limits admit the new decisions.
3. The first recorder holds or refuses each. It orders concurrent requests for one ID, and a refusal leaves no trace.
4. A second recorder gets a copy, so that the decision survives any one failure. Refusals are recorded in the same way.

Invariant: a decision is reported as refused only if no front-end may hold it because of this round.
"""

import asyncio
import hashlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from runctl.api.errors import ApiError, OutcomeUnknownError, UnavailableError
from runctl.api.schemas.triggers import TriggerDisposition
from runctl.api_server.triggers.frontend_links import CONFIRMED_STATUSES, SUSPICION_TIMEOUT_S, FrontendLinks
from runctl.api_server.triggers.planner import PlannedTrigger, Refusal, TriggerPlanner, list_recorders
from runctl.api_server.triggers.rate_limits import RateLimits, compute_burst_count
from runctl.model.decisions import Decision, RefusedTriggers
from runctl.model.identifiers import Address
from runctl.model.ticks import Tick
from runctl.protocol.frontend import Submission, SubmissionResult, SubmissionResults, SubmissionStatus, SubmitDecisions

COPY_COUNT = 2

_REFUSALS = {
    SubmissionStatus.EXPIRED: (TriggerDisposition.EXPIRED, "the window has left the ring of front-end {}"),
    SubmissionStatus.EARLY: (TriggerDisposition.FUTURE_TICK, "the tick is too far ahead of the clock of front-end {}"),
    SubmissionStatus.FULL: (TriggerDisposition.BUSY, "the memory for triggers of front-end {} is full"),
}


@dataclass
class TriggerState:
    """The progress of one ID in a round."""

    plan: PlannedTrigger
    # For a duplicate, the first decision.
    outcome: Decision | Refusal | ApiError
    is_duplicate: bool = False
    # The recorders that have confirmed it.
    recorders: set[Address] = field(default_factory=set)
    # A recorder was sent the decision, and has not answered.
    may_be_held: bool = False
    # Its refusal is part of a RefusedTriggers entry.
    is_counted: bool = False


class RecordingRound:
    """The rounds of one server follow one another, which keeps `limits` exact."""

    def __init__(self, links: FrontendLinks, limits: RateLimits, planner: TriggerPlanner, present_tick: Tick) -> None:
        self._links = links
        self._limits = limits
        self._planner = planner
        self._present_tick = present_tick
        self._states: dict[str, TriggerState] = {}
        self._recorders: dict[int, list[Address]] = {}

    async def record_batches(self, batches: Sequence[Sequence[PlannedTrigger]]) -> dict[str, TriggerState]:
        """Return the state of each ID. Of several triggers with one ID, the first that is not refused counts."""
        for plan in (plan for batch in batches for plan in batch):
            state = self._states.get(plan.id)
            if state is None or (isinstance(state.outcome, Refusal) and isinstance(plan.outcome, Decision)):
                self._states[plan.id] = TriggerState(plan, plan.outcome)
        runs = {state.plan.run.number: state.plan.run for state in self._states.values() if state.plan.run}
        for run in (runs | self._planner.control.runs).values():
            if run.trigger_tail_ticks and self._present_tick - run.trigger_tail_ticks < run.stop_tick:
                recorders = list_recorders(self._planner.spec, run, self._present_tick)
                self._recorders[run.number] = [key for key in recorders if key not in self._planner.uncut_frontends]
        replies = await self._look_up_ids()
        self._admit_decisions(replies)
        await asyncio.gather(*(self._record_run(number, replies, batches) for number in self._recorders))
        return self._states

    async def _look_up_ids(self) -> dict[Address, SubmissionResults]:
        request = SubmitDecisions(lookup_ids=list(self._states))
        links = {key: self._links.get_link(key) for recorders in self._recorders.values() for key in recorders}
        is_any_trusted = not all(link.is_suspected for link in links.values())
        calls = {
            address: link.start_call(request)
            for address, link in links.items()
            if not (link.is_suspected and link.call_count and is_any_trusted)
        }

        def collect_replies() -> dict[Address, SubmissionResults]:
            return {address: reply for address, call in calls.items() if call.done() and (reply := call.result())}

        if trusted_calls := [call for address, call in calls.items() if not links[address].is_suspected]:
            await asyncio.wait(trusted_calls, timeout=SUSPICION_TIMEOUT_S)
        for number in {outcome.run_number for _, outcome in self._iterate_decisions()}:
            recorders = self._recorders.get(number, [])
            while collect_replies().keys().isdisjoint(recorders):
                if not (pending := [calls[key] for key in recorders if key in calls and not calls[key].done()]):
                    break
                await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        return collect_replies()

    def _iterate_decisions(self) -> Iterator[tuple[TriggerState, Decision]]:
        return ((state, state.outcome) for state in self._states.values() if isinstance(state.outcome, Decision))

    def _admit_decisions(self, replies: dict[Address, SubmissionResults]) -> None:
        spec = self._planner.spec
        counts = {address: reply.recorded_counts for address, reply in replies.items()}
        self._limits.refill_buckets(spec.trigger_types, counts, asyncio.get_running_loop().time())
        for reply in replies.values():
            for decision in filter(None, reply.found_decisions):
                if not (state := self._states[decision.id]).is_duplicate:
                    state.outcome, state.is_duplicate = decision, True
        for state, decision in self._iterate_decisions():
            if state.is_duplicate:
                continue
            recorders = self._recorders.get(decision.run_number)
            trigger_type = spec.trigger_types_by_name.get(decision.type)
            if trigger_type is None:
                state.outcome = Refusal(TriggerDisposition.UNKNOWN_TYPE, f"type {decision.type} was just removed")
            elif not recorders:
                state.outcome = Refusal(
                    TriggerDisposition.CANNOT_CUT,
                    f"no front-end can record the decisions of run {decision.run_number}: each of those that may "
                    "either cannot cut, or has its lowest slot excluded",
                )
            elif replies.keys().isdisjoint(recorders):
                state.outcome = UnavailableError(f"no front-end that records decisions answers: {_join(recorders)}")
            elif not self._limits.take_token(decision.type):
                state.outcome = Refusal(
                    TriggerDisposition.RATE_LIMITED,
                    f"the rate of type {decision.type} exceeds max_rate_hz={trigger_type.max_rate_hz:g}, with bursts "
                    f"of {compute_burst_count(trigger_type):g}",
                )

    async def _record_run(
        self, run_number: int, replies: dict[Address, SubmissionResults], batches: Sequence[Sequence[PlannedTrigger]]
    ) -> None:
        candidates = self._recorders[run_number]
        responsive = [address for address in candidates if address in replies]
        # By entry, the recorders that have confirmed it.
        refusal_copies: dict[RefusedTriggers, set[Address]] = {}

        def list_missing_entries() -> tuple[list[tuple[TriggerState, Decision]], list[RefusedTriggers]]:
            decisions = [
                (state, decision)
                for state, decision in self._iterate_decisions()
                if decision.run_number == run_number and len(state.recorders) < COPY_COUNT
            ]
            for batch in batches:
                refusal_copies.update((entry, set()) for entry in self._count_new_refusals(run_number, batch))
            return decisions, [entry for entry, copies in refusal_copies.items() if len(copies) < COPY_COUNT]

        for address in responsive:
            decisions, refusals = list_missing_entries()
            if not (decisions or refusals):
                return
            is_last_chance = address == responsive[-1] and not all(state.recorders for state, _ in decisions)
            if await self._submit_entries(address, decisions, refusals, is_last_chance):
                for entry in refusals:
                    refusal_copies[entry].add(address)
        decisions, refusals = list_missing_entries()
        for state, _ in decisions:
            if not (state.recorders or state.is_duplicate):
                state.outcome = OutcomeUnknownError(f"no front-end has confirmed the decision: {_join(responsive)}")
        # Fewer than COPY_COUNT recorders answer now. The others get their copies when they return.
        for address in candidates:
            submissions = [
                Submission(decision, True)
                for state, decision in decisions
                if (state.recorders or state.is_duplicate) and address not in state.recorders
            ]
            entries = [entry for entry in refusals if address not in refusal_copies[entry]]
            if submissions or entries:
                self._links.get_link(address).queue_entries(submissions, entries)

    async def _submit_entries(
        self,
        address: Address,
        decisions: Sequence[tuple[TriggerState, Decision]],
        refusals: list[RefusedTriggers],
        is_last_chance: bool,
    ) -> bool:
        """Return whether the recorder has answered."""
        submissions = [Submission(decision, True) for _, decision in decisions]
        call = self._links.get_link(address).start_call(SubmitDecisions(submissions, [], refusals))
        await asyncio.wait([call], timeout=None if is_last_chance else SUSPICION_TIMEOUT_S)
        if not (call.done() and (reply := call.result())):
            self._limits.forget_recorder(address)
            for state, _ in decisions:
                state.may_be_held = True
            return False
        for (state, decision), result in zip(decisions, reply.results, strict=True):
            self._apply_result(address, state, decision, result)
        return True

    def _apply_result(
        self, address: Address, state: TriggerState, decision: Decision, result: SubmissionResult
    ) -> None:
        is_undecided = not (state.recorders or state.is_duplicate)
        if result.status is SubmissionStatus.HELD:
            self._limits.count_own_decision(address, decision.type)
        elif result.status is SubmissionStatus.DUPLICATE and is_undecided:
            state.outcome, state.is_duplicate = result.held_decision or decision, True
        if result.status in CONFIRMED_STATUSES:
            state.recorders.add(address)
        elif is_undecided:
            disposition, message = _REFUSALS[result.status]
            state.outcome = Refusal(disposition, message.format(address))
            if state.may_be_held:
                state.outcome = OutcomeUnknownError(f"a front-end did not answer, and {state.outcome.message}")

    def _count_new_refusals(self, run_number: int, batch: Sequence[PlannedTrigger]) -> Iterator[RefusedTriggers]:
        """An entry's ID derives from its triggers, so a batch that also reaches another server counts once."""
        groups: defaultdict[tuple[str, str], list[PlannedTrigger]] = defaultdict(list)
        for plan in batch:
            state = self._states[plan.id]
            is_uncounted = state.plan is plan and not state.is_counted
            if is_uncounted and isinstance(state.outcome, Refusal) and plan.run and plan.run.number == run_number:
                state.is_counted = True
                groups[plan.type, state.outcome.disposition].append(plan)
        for (type_name, reason), plans in groups.items():
            content = "\n".join([type_name, reason, *(f"{plan.tick} {plan.id}" for plan in plans)])
            entry_id = hashlib.blake2b(content.encode(), digest_size=8).hexdigest()
            yield RefusedTriggers(entry_id, type_name, str(reason), self._present_tick, len(plans), run_number)


def _join(addresses: Sequence[Address]) -> str:
    return ", ".join(map(str, addresses))
