"""An API server's requests to the front-ends: directly, or through a readout process that is cabled to one."""

import asyncio
from collections.abc import Coroutine, Iterable, Sequence
from itertools import islice
from typing import Any, TypeVar

from runctl.api_server.context import ApiContext
from runctl.frontend.routes import build_routes
from runctl.model.decisions import Decision, RefusedTriggers
from runctl.model.identifiers import Address
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MIN_TICK, to_ticks
from runctl.node.signals import Broadcast
from runctl.protocol.base import Request
from runctl.protocol.clock import RelayDecisions
from runctl.protocol.frontend import (
    MAX_SUBMISSION_COUNT,
    Submission,
    SubmissionResults,
    SubmissionStatus,
    SubmitDecisions,
)
from runctl.transport.errors import TransportError
from runctl.transport.hedging import HedgedCaller
from runctl.transport.peers import PeerPool

ResultT = TypeVar("ResultT")

# A front-end that takes longer is suspected: no reply waits for it until it has answered within this time again.
SUSPICION_TIMEOUT_S = 0.12
CALL_TIMEOUT_S = 1.0
RETRY_INTERVAL_S = 0.1
# The readout processes, in distinct racks, that pass on queued entries when the direct route fails.
FALLBACK_RELAY_COUNT = 2
# The most entries that wait for one front-end, of each kind. It bounds the memory that a flood takes in an outage.
MAX_BACKLOG_COUNT = 100_000
CONFIRMED_STATUSES = (SubmissionStatus.HELD, SubmissionStatus.DUPLICATE)


class FrontendLink:
    def __init__(self, links: "FrontendLinks", address: Address) -> None:
        self._links = links
        self._address = address
        self._caller = HedgedCaller(links.select_peers)
        self._fallback_caller = HedgedCaller(links.select_peers)
        self.is_suspected = False
        self._is_delivering = False
        # What the front-end has yet to confirm.
        self._submissions: dict[Decision, bool] = {}
        self._refusals: dict[RefusedTriggers, None] = {}
        # The latest decisions that it has answered as expired.
        self._expired: set[Decision] = set()
        self.call_count = 0

    def has_confirmed(self, decision: Decision) -> bool:
        """Valid for a decision that was just passed to `queue_entries`."""
        return decision not in self._submissions and decision not in self._expired

    def is_waiting_for(self, decision: Decision) -> bool:
        return decision in self._submissions and not self.is_suspected

    def start_call(self, request: SubmitDecisions) -> asyncio.Task[SubmissionResults | None]:
        """The task's result is None if the front-end gives no valid reply."""
        self.call_count += 1
        return self._links.start_task(self._call_frontend(request))

    def queue_entries(self, submissions: Iterable[Submission], refusals: Iterable[RefusedTriggers] = ()) -> None:
        """Deliver them in the background, until the front-end confirms them or they have left its ring."""
        for submission in submissions:
            was_recorded = self._submissions.get(submission.decision, False)
            self._submissions[submission.decision] = submission.is_recorded or was_recorded
        self._refusals |= dict.fromkeys(islice(refusals, max(0, MAX_BACKLOG_COUNT - len(self._refusals))))
        if not self._is_delivering:
            self._is_delivering = True
            self._links.start_task(self._deliver_entries())

    async def _call_frontend(self, request: SubmitDecisions) -> SubmissionResults | None:
        loop = asyncio.get_running_loop()
        suspicion_time = loop.time() + SUSPICION_TIMEOUT_S
        timer = loop.call_at(suspicion_time, self._set_suspected, True)
        try:
            reply, _ = await self._caller.call_any(self._links.build_requests(self._address, request), CALL_TIMEOUT_S)
        except TransportError:
            self._links.close_connection(self._address)
            reply = None
        finally:
            timer.cancel()
            self.call_count -= 1
        is_valid = reply is not None and _is_reply_valid(request, reply)
        self._set_suspected(not is_valid or loop.time() > suspicion_time)
        return reply if is_valid else None

    async def _call_fallback_relays(self, request: SubmitDecisions) -> SubmissionResults | None:
        """Only the link between this server and the front-end may have failed. That link stays suspected."""
        try:
            requests = self._links.build_fallback_requests(self._address, request)
            reply, _ = await self._fallback_caller.call_any(requests, CALL_TIMEOUT_S)
        except TransportError:
            return None
        return reply if _is_reply_valid(request, reply) else None

    def _set_suspected(self, is_suspected: bool) -> None:
        self.is_suspected = is_suspected
        self._links.changed.notify()

    async def _deliver_entries(self) -> None:
        while self._submissions or self._refusals:
            submissions = [Submission(*item) for item in islice(self._submissions.items(), MAX_SUBMISSION_COUNT)]
            refusals = list(islice(self._refusals, MAX_SUBMISSION_COUNT))
            request = SubmitDecisions(submissions, [], refusals)
            reply = await self.start_call(request) or await self._call_fallback_relays(request)
            if not (reply and self._remove_answered(submissions, refusals, reply)):
                await asyncio.sleep(RETRY_INTERVAL_S)
                self._remove_expired()
        self._is_delivering = False

    def _remove_answered(
        self, submissions: Sequence[Submission], refusals: Sequence[RefusedTriggers], reply: SubmissionResults
    ) -> bool:
        """Return False if some submission must be repeated."""
        is_final = True
        for submission, result in zip(submissions, reply.results, strict=True):
            if result.status in (SubmissionStatus.EARLY, SubmissionStatus.FULL):
                is_final = False
            elif self._submissions[submission.decision] == submission.is_recorded:
                del self._submissions[submission.decision]
                if result.status is SubmissionStatus.EXPIRED:
                    self._expired.add(submission.decision)
        for refusal in refusals:
            del self._refusals[refusal]
        if self._expired:
            self._remove_expired()
        self._links.changed.notify()
        return is_final

    def _remove_expired(self) -> None:
        present_tick, depth_ticks = self._links.get_ring_position()
        self._submissions = {key: value for key, value in self._submissions.items() if key.deadline_tick > present_tick}
        self._refusals = {key: None for key in self._refusals if key.tick + depth_ticks > present_tick}
        self._expired = {decision for decision in self._expired if decision.deadline_tick + depth_ticks > present_tick}


def _is_reply_valid(request: SubmitDecisions, reply: object) -> bool:
    if not isinstance(reply, SubmissionResults):
        return False
    found_decisions = [*reply.found_decisions, *(result.held_decision for result in reply.results)]
    expected_ids = [*request.lookup_ids, *(submission.decision.id for submission in request.submissions)]
    return (len(reply.results), len(found_decisions)) == (len(request.submissions), len(expected_ids)) and all(
        found is None or found.id == expected for found, expected in zip(found_decisions, expected_ids, strict=True)
    )


class FrontendLinks:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._frontend_peers = PeerPool(context.node_context.frontend_network)
        self._links: dict[Address, FrontendLink] = {}
        self._tasks: set[asyncio.Task[Any]] = set()
        self._routes_spec: ClusterSpec | None = None
        self._routes: dict[Address, list[Address]] = {}
        self._fallback_relays: dict[Address, list[Address]] = {}
        # Notified when a front-end has answered, or has become suspected.
        self.changed = Broadcast()

    def get_link(self, address: Address) -> FrontendLink:
        if address not in self._links:
            self._links[address] = FrontendLink(self, address)
        return self._links[address]

    def build_requests(self, frontend: Address, request: SubmitDecisions) -> dict[Address, Request[SubmissionResults]]:
        return {
            address: request if address == frontend else RelayDecisions(frontend, request)
            for address in self._get_routes().get(frontend, ())
        }

    def build_fallback_requests(
        self, frontend: Address, request: SubmitDecisions
    ) -> dict[Address, Request[SubmissionResults]]:
        """Return none if the usual routes to `frontend` have relays already."""
        relays = self._fallback_relays[frontend] if self._get_routes().get(frontend) == [frontend] else []
        return dict.fromkeys(relays, RelayDecisions(frontend, request))

    def select_peers(self, address: Address) -> PeerPool:
        return self._frontend_peers if address in self._get_routes() else self._context.peers

    def open_connections(self) -> None:
        """Dial the front-ends in advance, so that no decision waits for a handshake."""
        for addresses in self._get_routes().values():
            for address in addresses[:1]:
                self.select_peers(address).get_connection(address)

    def close_connection(self, frontend: Address) -> None:
        """After a network partition, a new connection works sooner than TCP retransmits on the old one."""
        if frontend in self._get_routes().get(frontend, ()) and (
            connection := self._frontend_peers.get_connection(frontend)
        ):
            connection.close("a submission failed")

    def get_ring_position(self) -> tuple[int, int]:
        """Return the present tick and the ring's depth in ticks."""
        return self._context.clock.get_present_tick() or MIN_TICK, to_ticks(self._context.spec.ring_depth_s)

    def start_task(self, coroutine: Coroutine[None, None, ResultT]) -> asyncio.Task[ResultT]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._frontend_peers.close()

    def _get_routes(self) -> dict[Address, list[Address]]:
        if self._routes_spec is not (spec := self._context.spec):
            server_name = self._context.node_context.node.server.name
            routes = build_routes(spec, server_name)
            self._routes_spec, self._routes = spec, {frontend: list(hops) for frontend, hops in routes.items()}
            self._fallback_relays = {
                frontend: [address for address in hops if address != frontend][:FALLBACK_RELAY_COUNT]
                for frontend, hops in build_routes(spec, server_name, always_relay=True).items()
            }
        return self._routes
