"""The run controller's view of the cells: the latest summary of each, and how old it is.

Invariant: a cell without a recent summary counts as unknown, never as healthy. A summary's age is counted from this
controller's own request, so one that was delayed in the network or in a paused process cannot pass for a new one.

One iteration of a starved controller's event loop can outlast a summary's freshness. So no iteration passes between
building a summary and sending it, nor between receiving it and answering the health queries that wait for it.
"""

import asyncio
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from runctl.etcd.keys import CELL_RECOVERIES, CELL_TERMS, DIRECTIVES, SPEC, TermRecord
from runctl.frontend.clock import get_monotonic_time
from runctl.model.alarms import CELL_UNAVAILABLE_KEY, CONTROLLER_BEHIND_KEY
from runctl.model.control import ControlRecord
from runctl.model.health import Condition, Health, format_names, format_slots
from runctl.model.identifiers import CellId, NodeKind
from runctl.model.losses import LossSummary
from runctl.model.spec import NodeSpec
from runctl.model.timing import MIN_TIMER_DELAY_S, STALL_TOLERANCE_S
from runctl.node.cell_client import CellClient, build_cell_directory
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.cells import STANDBY_HOLD_S, CellSummary, GetCellSummary, GetMissingRedundancy
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.exclusions import collect_slots, list_active_exclusions
from runctl.runs.tables import CONTROL
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, TransportError, UnreachableError
from runctl.transport.peers import PeerPool

# An ordinary change of a cell's controller is shorter, and queries wait for it.
MAX_ELECTION_WAIT_S = 1.25
POLL_TIMEOUT_S = 2 * STANDBY_HOLD_S
POLL_RETRY_INTERVAL_S = 0.05
# Below the timeout of the API's calls, so that the caller learns which cell did not answer.
CELL_CALL_TIMEOUT_S = 1.5


class ReceivedSummary(NamedTuple):
    summary: CellSummary
    sender: NodeSpec
    # On the monotonic clock. It was not built before this time.
    build_time: float


def describe_outdated_controller(subject: str, spec_generation: int) -> Condition:
    return Condition(
        key=CONTROLLER_BEHIND_KEY,
        health=Health.AT_RISK,
        cause=f"the controller of {subject} has not confirmed generation {spec_generation} of the configuration",
        remedy="check the load of its server, and its connection to the servers that have the etcd role",
        subjects=(subject,),
    )


@dataclass(eq=False)
class SummaryWaiter:
    callback: Callable[[], None]
    deadline: float
    # The cells that have had no fresh summary since the wait began.
    cells: list[CellId]
    spec_generation: int


class CellMonitor:
    """Call `run` in a task."""

    def __init__(self, store: TermStore, membership: Membership, peers: PeerPool, router: Router) -> None:
        self._store = store
        self._mirror = store.mirror
        self._membership = membership
        self._received: dict[CellId, ReceivedSummary] = {}
        # By the key of each cell's term: the latest that the store or a summary has shown.
        self._latest_terms = {key: record.term for key, record in self._mirror.get_view(CELL_TERMS).values.items()}
        self._start_time = get_monotonic_time()
        self._waiter_timers: dict[SummaryWaiter, asyncio.TimerHandle] = {}
        # The control revision of the latest change of exclusions, which status must reflect as soon as it is made.
        self._exclusions_revision = self._mirror.get_view(CONTROL).get_revision()
        # By draining server, a revision of the directives from which on it has been draining without interruption.
        self._drain_revisions: dict[str, int] = {}
        self._observe_directives()
        self._mirror.get_view(DIRECTIVES).listeners.append(self._observe_directives)
        self.client = CellClient(peers, membership.spec)
        # Each is called with every new summary.
        self.listeners: list[Callable[[CellId, CellSummary], None]] = []
        router.add(CellSummary, self._receive_summary)
        self._mirror.get_view(CONTROL).listeners.append(self._observe_control)
        self._mirror.get_view(CELL_TERMS).listeners.append(self._observe_term)
        self._mirror.get_view(SPEC).listeners.append(
            lambda *_: self.client.set_directory(build_cell_directory(membership.spec))
        )

    @property
    def cell_ids(self) -> list[CellId]:
        return self._membership.spec.cell_ids

    async def run(self) -> None:
        pollers: dict[Member, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                for member in self._membership.list_members(NodeKind.CONTROLLER):
                    if member.node.controlled_cell is not None and member not in pollers:
                        pollers[member] = group.create_task(self._poll_controller(member))
                self._forget_unknown_members()
                await asyncio.sleep(self._membership.timing.progress_interval_s)

    def list_current_summaries(self) -> dict[CellId, CellSummary]:
        min_time = get_monotonic_time() - self._get_fresh_age() - MAX_ELECTION_WAIT_S
        return {cell: entry.summary for cell, entry in sorted(self._received.items()) if entry.build_time > min_time}

    def find_decisive_summary(self, cell: CellId, min_control_revision: int) -> CellSummary | None:
        """Return a summary from which a run or dump may be closed: its sender knew that revision of the same store."""
        if cell not in self._received or self._mirror.get_view(CELL_RECOVERIES).get(cell):
            return None
        summary, term = self._received[cell].summary, self._mirror.get_view(CELL_TERMS).get(cell)
        is_decisive = (
            summary.is_reconciling
            and term is not None
            and summary.term >= term.term
            and min_control_revision <= summary.control_revision <= self._mirror.get_view(CONTROL).get_revision()
            and summary.spec_revision == self._mirror.get_view(SPEC).get_revision()
        )
        return summary if is_decisive else None

    def sum_capture_rates(self) -> float:
        return sum(summary.bytes_per_s for summary in self.list_current_summaries().values())

    def join_losses(self) -> dict[tuple[str, int], LossSummary]:
        """Return the losses of each run and dump, by kind and number. A loss stays true when its summary is old."""
        joined: dict[tuple[str, int], LossSummary] = {}
        for entry in self._received.values():
            for part in entry.summary.losses:
                key = part.kind, part.number
                joined[key] = joined[key].add_summary(part) if key in joined else part
        return joined

    def find_active_server(self, cell: CellId) -> str | None:
        return self._received[cell].sender.server.name if cell in self.list_current_summaries() else None

    def call_after_summaries(self, callback: Callable[[], None], spec_generation: int = 0) -> None:
        """Wait out a cell's election, or its delay in seeing a command. An unknown cell delays nothing.

        `spec_generation` is one that the caller has seen, and that this controller may not have received yet.
        """
        deadline = get_monotonic_time() + MAX_ELECTION_WAIT_S
        self._check_waiter(SummaryWaiter(callback, deadline, self.cell_ids, spec_generation))

    async def wait_for_summaries(self) -> None:
        wait_ended = asyncio.Event()
        self.call_after_summaries(wait_ended.set)
        await wait_ended.wait()

    def has_outdated_summary(self) -> bool:
        """Return whether a summary is current but not fresh, as after a wait that has timed out."""
        return not all(map(self._is_fresh, self.list_current_summaries()))

    async def call_cell(self, cell: CellId, request: Request[ReplyT]) -> ReplyT:
        """Call `cell` on behalf of a client, which gets a refusal that names the cell if it does not answer."""
        try:
            return await self.client.call_cell(cell, request, CELL_CALL_TIMEOUT_S)
        except UnreachableError as error:
            raise RefusedError(f"in cell {cell}, {error}; see `runctl status`", "unavailable") from error

    async def find_missing_redundancy(self) -> str | None:
        """Return what maintenance must wait for."""
        try:
            replies = await self.client.call_all_cells(GetMissingRedundancy(), CELL_CALL_TIMEOUT_S)
        except TransportError:
            return "an active controller in every cell"
        return next((cause for reply in replies for cause in reply.causes), None)

    def list_conditions(self) -> Iterator[Condition]:
        summaries = self.list_current_summaries()
        for cell in self.cell_ids:
            conditions = summaries[cell].conditions if cell in summaries else [self._describe_unavailable_cell(cell)]
            if cell in summaries and summaries[cell].spec_revision < self._mirror.get_view(SPEC).get_revision():
                outdated = describe_outdated_controller(f"cell {cell}", self._membership.spec.generation)
                conditions = [*conditions, outdated]
            yield from self._limit_to_included_modules(cell, conditions)

    def _describe_unavailable_cell(self, cell: CellId) -> Condition:
        spec = self._membership.spec
        slots = [slot for slot, slot_cell in spec.cells_by_slot.items() if slot_cell == cell]
        names = [node.name for node in spec.list_controllers(cell)]
        return Condition(
            key=CELL_UNAVAILABLE_KEY,
            health=Health.DEGRADED,
            cause=f"no controller of cell {cell} answers, so nothing confirms that slots "
            f"{format_slots(spec.slots_by_id.keys() & slots)} are being saved",
            remedy=f"check the processes {format_names(names)} with `runctl get processes` and `runctl logs`",
            subjects=(f"cell {cell}",),
        )

    def _limit_to_included_modules(self, cell: CellId, conditions: list[Condition]) -> list[Condition]:
        """What affects a whole cell, such as a lack of storage, stops only the partitions with included slots in it."""
        spec = self._membership.spec
        if len(spec.cells) == 1 or all(condition.modules is not None for condition in conditions):
            return conditions
        excluded_slots = collect_slots(list_active_exclusions(self._store.control))
        slots = [slot for slot in spec.slots if spec.cells_by_slot[slot.slot] == cell]
        modules = tuple(sorted({slot.module for slot in slots if slot.slot not in excluded_slots}))

        def limit_condition(condition: Condition) -> Condition:
            health = Health.AT_RISK if condition.health is Health.DEGRADED and not modules else condition.health
            return replace(condition, modules=modules, health=health)

        return [limit_condition(condition) if condition.modules is None else condition for condition in conditions]

    def list_drain_blockers(self, server: str) -> Iterator[str]:
        summaries = self.list_current_summaries()
        if any(self._received[cell].sender.server.name == server for cell in summaries):
            yield "it runs the active controller of a cell"
        if server not in self._membership.spec.cells_by_server:
            return
        # An older summary may describe an earlier drain, after which the server has taken work again.
        drain_revision = self._drain_revisions.get(server, 0)
        # Only a cell's own controller knows whether its leases or extents name the server. While it rebuilds the logs
        # after a loss of etcd's state, the server can hold extents that it does not know yet.
        for cell in self.cell_ids:
            summary, blockers = summaries.get(cell), {}
            if summary and not summary.is_rebuilding and summary.directives_revision >= drain_revision:
                blockers = summary.drain_blockers
            yield from blockers.get(server, [f"the controller of cell {cell} has not confirmed the drain"])

    def send_directory(self, member: Member) -> None:
        if member.connection and member.node.kind is NodeKind.ARCHIVER:
            member.connection.send(build_cell_directory(self._membership.spec))

    def _get_fresh_age(self) -> float:
        return 2 * self._membership.timing.summary_interval_s + STALL_TOLERANCE_S

    def _is_fresh(self, cell: CellId, spec_generation: int = 0) -> bool:
        entry = self._received.get(cell)
        return (
            entry is not None
            and self._membership.spec.generation >= spec_generation
            and get_monotonic_time() - entry.build_time <= self._get_fresh_age()
            and entry.summary.control_revision >= self._exclusions_revision
            and entry.summary.spec_revision >= self._mirror.get_view(SPEC).get_revision()
            and entry.summary.directives_revision >= self._mirror.get_view(DIRECTIVES).get_revision()
        )

    def _observe_control(self, _key: str, old: ControlRecord | None, new: ControlRecord | None) -> None:
        if (old and old.exclusions) != (new and new.exclusions):
            self._exclusions_revision = self._mirror.get_view(CONTROL).get_revision()

    def _observe_directives(self, *_: object) -> None:
        revision, servers = self._mirror.get_view(DIRECTIVES).get_revision(), self._store.directives.draining_servers
        self._drain_revisions = {server: self._drain_revisions.get(server, revision) for server in servers}

    def _observe_term(self, key: str, _old: TermRecord | None, record: TermRecord | None) -> None:
        """The new term is lower than an earlier one if etcd and all of the cell's processes have forgotten that."""
        self._latest_terms[key] = record.term if record else 0

    async def _poll_controller(self, member: Member) -> None:
        is_first = True
        while self._membership.members.get(member.node.name) is member:
            request = GetCellSummary(is_first, self._store.control.schedule_version, get_monotonic_time())
            try:
                await self._membership.call_member(member.node.name, request, POLL_TIMEOUT_S)
            except TransportError:
                is_first = True
                await asyncio.sleep(POLL_RETRY_INTERVAL_S)
            else:
                is_first = False

    def _receive_summary(self, connection: Connection, summary: CellSummary) -> None:
        member = self._membership.find_member(connection)
        if member and (cell := member.node.controlled_cell) is not None:
            self._accept_summary(cell, ReceivedSummary(summary, member.node, summary.request_time + summary.held_s))

    def _accept_summary(self, cell: CellId, entry: ReceivedSummary) -> None:
        # A controller that is cut off from etcd goes on answering until it learns of its successor.
        term_key = CELL_TERMS.build_key(cell)
        if entry.summary.term < self._latest_terms.get(term_key, 0):
            return
        # One that has not seen its order to recover can commit nothing, however healthy its slots look to it.
        if entry.summary.is_reconciling and self._mirror.get_view(CELL_RECOVERIES).get(cell):
            return
        self._received[cell], self._latest_terms[term_key] = entry, entry.summary.term
        for state in entry.summary.members:
            if member := self._membership.members.get(state.node):
                self._membership.record_cell_state(member, state)
        for listener in self.listeners:
            listener(cell, entry.summary)
        for waiter in list(self._waiter_timers):
            self._check_waiter(waiter)

    def _check_waiter(self, waiter: SummaryWaiter) -> None:
        if timer := self._waiter_timers.pop(waiter, None):
            timer.cancel()
        now = get_monotonic_time()
        waiter.cells = [
            cell
            for cell in waiter.cells
            if not self._is_fresh(cell, waiter.spec_generation) and now < self._get_expiry_time(cell)
        ]
        if waiter.cells and now < waiter.deadline:
            delay_s = min(waiter.deadline, *map(self._get_expiry_time, waiter.cells)) - now + MIN_TIMER_DELAY_S
            self._waiter_timers[waiter] = asyncio.get_running_loop().call_later(delay_s, self._check_waiter, waiter)
        else:
            waiter.callback()

    def _get_expiry_time(self, cell: CellId) -> float:
        entry = self._received.get(cell)
        return (entry.build_time + self._get_fresh_age() if entry else self._start_time) + MAX_ELECTION_WAIT_S

    def _forget_unknown_members(self) -> None:
        membership = self._membership
        if unknown_cells := set(self.cell_ids) - self.list_current_summaries().keys():
            for member in membership.members.values():
                if member.cell_state and membership.spec.find_node_cell(member.node) in unknown_cells:
                    membership.record_cell_state(member, None)
