"""The store as one term uses it. Every commit compares the term, so a replaced controller changes nothing."""

import asyncio
import logging
import time
from typing import Any

from msgspec.structs import replace

from runctl.etcd.event_outbox import EventOutbox
from runctl.etcd.keys import CELL_TERMS, DIRECTIVES, EVENTS, PENDING_EVENTS, TERM, TermRecord, build_event_key
from runctl.etcd.mirror import Mirror, TableView
from runctl.etcd.store import (
    ABSENT_REVISION,
    STORE_PROBE_INTERVAL_S,
    Outcome,
    StoreUnavailableError,
    Transaction,
    TransactionResult,
    compute_prefix_end,
)
from runctl.model.control import ControlRecord
from runctl.model.directives import Directives
from runctl.model.events import Event
from runctl.model.identifiers import CellId
from runctl.reconciliation.batching import BatchCommitter
from runctl.reconciliation.servers.detector import ObserverClock
from runctl.runs.tables import CONTROL

logger = logging.getLogger(__name__)

# Each check is a linearizable read, which involves every member.
TERM_CHECK_INTERVAL_S = 0.5
# Longer than an etcd election.
STORE_PROBE_TIMEOUT_S = 1.0
SLOW_STORE_TIMEOUT_S = 2.5
# A commit that is abandoned is decided and sent again, which adds to the load that made it slow.
COMMIT_TIMEOUT_S = 6.0


def get_term_entry(mirror: Mirror, cell: CellId | None) -> tuple[TableView[TermRecord], str]:
    """Return the view and the key of the term of `cell`, or else of the run controllers."""
    return (
        (mirror.get_view(TERM), TERM.build_key())
        if cell is None
        else (mirror.get_view(CELL_TERMS), CELL_TERMS.build_key(cell))
    )


def _log_event(event: Event) -> None:
    logger.info("%s: %s", event.kind, event.message)


class TermStore:
    def __init__(self, mirror: Mirror, term: int, controller_name: str, cell: CellId | None = None) -> None:
        self.mirror = mirror
        self.etcd = mirror.store
        self.term = term
        self.controller_name = controller_name
        self.batches = BatchCommitter(self.commit)
        self._events = EventOutbox(mirror.store)
        self._cell = cell
        # By kind: the slots and servers of the commits that no summary has reported yet.
        self._pending_events: dict[str, Event] = {}
        self.is_reachable = True
        # Setting this ends the term. The next one starts by recovering the store.
        self.is_rolled_back = False
        self._terms, self._term_key = get_term_entry(mirror, cell)
        self._term_revision = self._terms.revisions.get(self._term_key, ABSENT_REVISION)
        # Every commit compares these keys.
        self.guards = {self._term_key: self._term_revision}

    @property
    def directives(self) -> Directives:
        return self.mirror.get_view(DIRECTIVES).get() or Directives()

    @property
    def control(self) -> ControlRecord:
        return self.mirror.get_view(CONTROL).get() or ControlRecord()

    async def commit(self, transaction: Transaction) -> TransactionResult:
        """Commit under the guard of this term. The mirror shows the result when this returns."""
        compares = {**transaction.compares, **self.guards}
        guarded = Transaction(compares, transaction.puts, transaction.deletes)
        result = await self.mirror.commit(guarded, COMMIT_TIMEOUT_S)
        if result.outcome is Outcome.APPLIED:
            for key, value in transaction.puts.items():
                if key.startswith(EVENTS.prefix):
                    _log_event(EVENTS.decode(value))
        return result

    def build_event_put(
        self, kind: str, message: str, *, actor: str | None = None, is_pending: bool = False, **subjects: Any
    ) -> dict[str, bytes]:
        """Return an event for the transaction of the change that it reports, so that etcd has both or neither.

        `subjects` are the optional fields of Event. If `is_pending`, the event is logged only by a later term, and only
        if this one does not call `record_event` for `kind`. It gets the slots and servers of all calls until then.
        """
        event = self._build_event(kind, message, actor, subjects)
        if is_pending:
            old = self._pending_events.get(kind, event)
            slots, servers = sorted({*old.slots, *event.slots}), sorted({*old.servers, *event.servers})
            event = self._pending_events[kind] = replace(event, slots=tuple(slots), servers=tuple(servers))
            return {self._build_pending_key(kind): PENDING_EVENTS.encode(event)}
        return {build_event_key(event): EVENTS.encode(event)}

    def record_event(self, kind: str, message: str, *, actor: str | None = None, **subjects: Any) -> None:
        """Log a summary of several commits, in place of their pending event."""
        event = self._build_event(kind, message, actor, subjects)
        _log_event(event)
        self._pending_events.pop(kind, None)
        self._events.add_event(event, self._build_pending_key(kind))

    async def record_pending_events(self) -> None:
        """Log the pending events of earlier terms."""
        prefix = self._build_pending_key("")
        while True:
            try:
                snapshot = await self.etcd.get_range(prefix, compute_prefix_end(prefix))
                break
            except StoreUnavailableError:
                await asyncio.sleep(STORE_PROBE_INTERVAL_S)
        for key, value, revision in snapshot.entries:
            if value and revision < self._term_revision:
                event = replace(PENDING_EVENTS.decode(value), time=time.time())
                _log_event(event)
                self._events.add_event(event, key)

    def _build_pending_key(self, kind: str) -> str:
        return PENDING_EVENTS.build_key("run" if self._cell is None else self._cell, kind)

    def _build_event(self, kind: str, message: str, actor: str | None, subjects: dict[str, Any]) -> Event:
        return Event(time=time.time(), kind=kind, actor=actor or self.controller_name, message=message, **subjects)

    def has_term_ended(self) -> bool:
        return self.is_rolled_back or self._terms.revisions.get(self._term_key, ABSENT_REVISION) != self._term_revision

    async def monitor_reachability(self, clock: ObserverClock) -> None:
        while True:
            await asyncio.sleep(TERM_CHECK_INTERVAL_S if self.is_reachable else STORE_PROBE_INTERVAL_S)
            loop = asyncio.get_running_loop()
            previous_stall_s = loop.time() - clock.time
            is_reachable = await self._probe_store()
            # A probe that timed out while this process was stalled says nothing about etcd.
            if is_reachable or loop.time() - clock.time - previous_stall_s < STORE_PROBE_TIMEOUT_S / 4:
                self.is_reachable = is_reachable

    async def _probe_store(self) -> bool:
        """Return whether etcd has a quorum and still records this term."""
        probe = asyncio.create_task(self._confirm_term())
        try:
            await asyncio.wait([probe], timeout=STORE_PROBE_TIMEOUT_S)
            # While its leader answers, etcd is only slow, and it would be no faster for a standby.
            while not probe.done() and self.etcd.get_leader_server() in self.etcd.list_voting_servers():
                await asyncio.wait([probe], timeout=STORE_PROBE_INTERVAL_S)
            return probe.done() and probe.result()
        finally:
            probe.cancel()

    async def _confirm_term(self) -> bool:
        try:
            snapshot = await self.etcd.get_keys([self._term_key], SLOW_STORE_TIMEOUT_S)
        except StoreUnavailableError:
            return False
        return snapshot.entries[0].revision == self._term_revision
