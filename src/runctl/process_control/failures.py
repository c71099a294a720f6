"""Turns the failures that agents report into events, and into a notice for each declared process.

An agent repeats a failure until it is told that the event is stored. The event's key derives from the failure, so
each failure has one event, whichever controllers receive it.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from runctl.etcd.keys import EVENTS
from runctl.etcd.store import Outcome, Transaction
from runctl.model.events import Event
from runctl.model.health import Condition, Health
from runctl.node.signals import Signal
from runctl.process_control.agents import AgentTable
from runctl.protocol.processes import FailureReport, FailuresRecorded, ProcessReport
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore

# Keeps the events out of the commits with which a failover begins.
COMMIT_DELAY_S = 0.5
# A declared process has a notice for this long after it failed.
NOTICE_DURATION_S = 60.0


@dataclass(eq=False)
class FailureRecorder:
    _store: TermStore
    _membership: Membership
    _agents: AgentTable
    # Gets each new failure, and the `send_time` of its report.
    _observe_failure: Callable[[FailureReport, float], None]

    def __post_init__(self) -> None:
        self._changed = Signal()
        self._reported_ids: dict[str, set[str]] = {}
        # Keyed by server and failure ID.
        self._uncommitted: dict[tuple[str, str], FailureReport] = {}
        # By process name: its latest two failures, each with the time of its arrival.
        self._latest: defaultdict[str, deque[tuple[float, FailureReport]]] = defaultdict(lambda: deque(maxlen=2))
        self._agents.failure_listeners.append(self._accept_report)

    async def run(self) -> None:
        while True:
            await self._changed.wait(0 if self._uncommitted else None)
            await asyncio.sleep(COMMIT_DELAY_S)
            await asyncio.gather(
                *(self._commit_event(server, failure) for (server, _), failure in self._uncommitted.items())
            )

    def _accept_report(self, server: str, report: ProcessReport) -> None:
        for failure in report.failures:
            self._uncommitted[server, failure.id] = failure
            replica = self._agents.replicas.get(failure.name)
            # The failure of a stale copy says nothing about the replica that has replaced it.
            if replica and replica.server == server and failure.id not in self._reported_ids.get(server, ()):
                self._observe_failure(failure, report.send_time)
                self._latest[replica.process.name].append((self._membership.clock.time, failure))
        self._reported_ids[server] = {failure.id for failure in report.failures}
        self._changed.notify()

    async def _commit_event(self, server: str, failure: FailureReport) -> None:
        message = f"process {failure.name} on server {server} failed: {failure.cause}"
        event = Event(
            time=failure.wall_time, kind="process_failed", actor=f"agent-{server}", message=message, servers=(server,)
        )
        puts = {EVENTS.build_key(int(event.time * 1e6), failure.id): EVENTS.encode(event)}
        if await self._store.batches.submit(Transaction({}, puts)) is Outcome.APPLIED:
            del self._uncommitted[server, failure.id]
            self._agents.send_message(server, FailuresRecorded([failure.id]))

    def list_conditions(self) -> Iterator[Condition]:
        """An optional process gets a notice only if it fails repeatedly."""
        start_time = self._membership.clock.time - NOTICE_DURATION_S
        for process in self._membership.spec.processes:
            recent = [failure for time, failure in self._latest.get(process.name, ()) if time > start_time]
            if len(recent) >= (1 if process.required else 2):
                yield Condition(
                    key=f"process_failed/{process.name}",
                    health=Health.HEALTHY,
                    cause=f"process {recent[-1].name} has failed recently: {recent[-1].cause}",
                    remedy=f"read its output with `runctl logs {recent[-1].name}`",
                    subjects=tuple(sorted({failure.name for failure in recent})),
                )
