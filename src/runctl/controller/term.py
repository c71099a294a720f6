"""What one term of either kind of controller consists of."""

import asyncio
import contextlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from typing import Protocol

from runctl.frontend.clock import DetectorClock
from runctl.health.controllers import list_controller_conditions, select_known_conditions
from runctl.model.health import Condition
from runctl.node.context import NodeContext
from runctl.protocol.base import Message
from runctl.protocol.membership import NOT_ACTIVE, GetLeadership
from runctl.reconciliation.publisher import DesiredStatePublisher
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.watchdog import Watchdog
from runctl.reconciliation.work_queue import WorkQueue
from runctl.transport.connection import Connection, HandlerResult, Router
from runctl.transport.errors import RefusedError


class Reconciler(Protocol):
    async def run(self) -> None: ...


class TermRouter(Router):
    """The reconcilers add their handlers only after the store has been checked. Until then, callers must retry."""

    is_complete = False

    def handle_unrouted(self, connection: Connection, message: Message, /) -> HandlerResult:
        if not self.is_complete:
            raise RefusedError("the active controller is still checking or recovering the store", NOT_ACTIVE)
        return super().handle_unrouted(connection, message)


class ActiveTerm(ABC):
    """Listeners run in the order in which their owners are constructed, and are removed when the term ends."""

    def __init__(
        self,
        node: NodeContext,
        store: TermStore,
        membership: Membership,
        clock: DetectorClock,
        record_message: Callable[[], None],
    ) -> None:
        self._context = node
        self._node = node.node
        self._clock = clock
        self.membership = membership
        # Receives every request and notification that reaches this controller.
        self.router = TermRouter()
        self.store = store
        self.work = WorkQueue(node.read_work_clock)
        self.watchdog = Watchdog(membership.clock)
        self.publisher = DesiredStatePublisher(store, membership, clock, self.work, record_message)
        # Queries are answered while the store is recovered, so these lists grow when the reconcilers are created.
        self._condition_sources: list[Callable[[], Iterable[Condition]]] = [self.work.list_conditions]
        self._drain_blocker_sources: list[Callable[[str], Iterable[str]]] = []
        self.router.add(GetLeadership, lambda *_: self.publisher.build_leadership())

    @abstractmethod
    async def _prepare_reconcilers(self, group: asyncio.TaskGroup, activate: Callable[[], None]) -> list[Reconciler]:
        """Recover the store if it is older than the cluster, and create the reconcilers."""

    async def run_reconcilers(self, activate: Callable[[], None]) -> None:
        """An exception in any reconciler ends the process, and a standby takes over."""
        with contextlib.closing(self.work):
            async with asyncio.TaskGroup() as group:
                group.create_task(self.store.batches.run())
                group.create_task(self.store.monitor_reachability(self.membership.clock))
                group.create_task(self.store.record_pending_events())
                # Each constructor adds its handlers and listeners before `activate` sends the desired state.
                reconcilers = await self._prepare_reconcilers(group, activate)
                self._condition_sources.append(lambda: list_controller_conditions(self.store, self.membership))
                self.router.is_complete = True
                activate()
                for reconciler in reconcilers:
                    group.create_task(reconciler.run())

    def is_replaced(self) -> bool:
        has_stalled = bool(self.watchdog.list_stalled_reconcilers())
        return self.store.has_term_ended() or self.publisher.has_seen_higher_term or has_stalled

    def is_claiming_term(self) -> bool:
        """A controller resigns by ceasing to claim its term. It answers queries until a standby has taken over."""
        node = self._node
        is_leaving = (
            node.server.name in self.store.directives.draining_servers or node.name not in self.membership.members
        )
        has_successor = any(other.is_alive and other.node.name != node.name for other in self.membership.peers)
        return self.store.is_reachable and not (is_leaving and has_successor)

    def _list_conditions(self) -> list[Condition]:
        return select_known_conditions([condition for source in self._condition_sources for condition in source()])

    def _list_drain_blockers(self, server: str) -> list[str]:
        """Return why the draining `server` cannot be rebooted yet, for example "it owns slots 0-3"."""
        if not self.router.is_complete:
            return ["the controller has not loaded the cluster's state"]
        return [blocker for source in self._drain_blocker_sources for blocker in source(server)]
