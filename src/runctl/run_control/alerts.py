"""Records the alerts of the API servers and the agents in batches, and deletes old alert IDs."""

import asyncio
import contextlib
import math
from collections.abc import Iterable
from dataclasses import dataclass

from runctl.etcd.store import StoreUnavailableError, Transaction
from runctl.frontend.clock import DetectorClock
from runctl.model.control import Alert, AlertRecord, ControlRecord
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MAX_TICK, MIN_TICK, to_ticks
from runctl.node.held_alerts import CALL_TIMEOUT_S, call_agent, fetch_unrecorded_alerts, list_possible_holders
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.runs import (
    AlertLookup,
    AlertRecordList,
    AlertStatusList,
    GetUnrecordedAlerts,
    LookUpAlert,
    RecordAlerts,
    ReportAlerts,
)
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.alert_commit import ALERT_ID_RETENTION_S, PacedCommitter, commit_alerts, find_old_records
from runctl.runs.dumps import follows_open_dump, sort_acceptances
from runctl.runs.tables import ALERTS, CONTROL, build_alert_key
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError
from runctl.transport.peers import PeerPool

PRUNE_INTERVAL_S = 60.0
PRUNE_PAGE_SIZE = 200
# The time that agents need to report their unrecorded alerts to a new controller.
FIRST_REPORT_DELAY_S = 1.0
# Agents hold an alert for longer than this before an API server acknowledges it without etcd.
MAX_QUERY_AGE_S = 0.75
RECORD_REPLY_TIMEOUT_S = 2.0
# An alert that is this old is left from an outage, and each agent may hold other ones.
BACKLOG_AGE_S = 2.0
# A dump that lasts at least this much longer does not end while a decision is being committed.
MIN_REMAINING_S = 2.0


@dataclass(eq=False)
class AlertRecorder:
    _store: TermStore
    _membership: Membership
    _clock: DetectorClock
    _router: Router
    _peers: PeerPool

    def __post_init__(self) -> None:
        self._unrecorded: dict[Alert, None] = {}
        # A cache, because every agent reports the same alerts.
        self._records: dict[Alert, AlertRecord] = {}
        self._reported, self._recorded = Signal(), Broadcast()
        self._first_report_deadline = asyncio.get_running_loop().time() + FIRST_REPORT_DELAY_S
        self._last_query_time = -math.inf
        self._router.add(ReportAlerts, self._handle_report)
        self._router.add(RecordAlerts, self._wait_for_records)
        self._router.add(LookUpAlert, self._look_up_alert)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._record_alerts())
            group.create_task(self._prune_alerts())

    def may_have_unrecorded_alerts(self) -> bool:
        is_term_new = asyncio.get_running_loop().time() < self._first_report_deadline
        return is_term_new or bool(self._list_decisive_alerts()) or not self._store.is_reachable

    async def fetch_held_alerts(self, max_age_s: float = 0.0) -> list[Alert] | None:
        """Return the decisive alerts that the agents held at most `max_age_s` ago, or None if that is unknown.

        Their reports are not enough: a controller that resumes after a stall can decide before it has read them.
        """
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        if start_time - self._last_query_time >= max_age_s:
            alerts, silent_servers = await fetch_unrecorded_alerts(self._peers, self._membership.spec)
            self._add_alerts(sort_acceptances(alerts))
            # A call that timed out while this process was stalled says nothing about its agent.
            if silent_servers and loop.time() - start_time > 2 * CALL_TIMEOUT_S:
                return None
            self._last_query_time = start_time
        return self._list_decisive_alerts()

    def _list_decisive_alerts(self) -> list[Alert]:
        """Return the unrecorded alerts, except those that only move the end of a dump which is not about to end.

        Frequent alerts always leave some of those waiting for the next batch, which must not delay a rollover.
        """
        min_stop_tick = (self._clock.get_confirmed_tick() or MAX_TICK) + to_ticks(MIN_REMAINING_S)
        dumps = [dump for dump in self._store.control.dumps.values() if dump.stop_tick > min_stop_tick]
        return [
            alert
            for alert in self._unrecorded
            if not any(
                dump.is_drill == alert.is_drill and dump.start_tick <= alert.start_tick < dump.stop_tick
                for dump in dumps
            )
        ]

    async def find_silent_holders(self) -> list[str]:
        """Return the servers that may together hold an acknowledged alert of which no other agent knows."""
        spec, absent_nodes = self._membership.spec, self._store.directives.absent_nodes
        servers = {node.server.name for node in spec.list_nodes(NodeKind.STORAGE) if node.name not in absent_nodes}
        agents = [agent for agent in spec.list_nodes(NodeKind.AGENT) if agent.server.name in servers]
        calls = (call_agent(self._peers, agent.address, GetUnrecordedAlerts()) for agent in agents)
        replies = await asyncio.gather(*calls)
        self._add_alerts(sort_acceptances({alert for reply in replies if reply for alert in reply.alerts}))
        silent = [agent.server for agent, reply in zip(agents, replies, strict=True) if reply is None]
        return list_possible_holders(spec, silent, absent_nodes)

    async def may_have_dump(self) -> bool:
        """Return whether maintenance must wait for a dump, which etcd may not have recorded yet."""
        if self._store.control.is_dump_in_progress:
            return True
        alerts = await self.fetch_held_alerts(MAX_QUERY_AGE_S)
        return alerts is None or not all(alert.is_drill for alert in alerts) or self._store.control.is_dump_in_progress

    def _add_alerts(self, alerts: Iterable[Alert]) -> list[Alert]:
        """Return those of `alerts` that are not recorded yet."""
        unrecorded = [alert for alert in alerts if alert not in self._records]
        if unrecorded:
            self._unrecorded |= dict.fromkeys(unrecorded)
            self._reported.notify()
        return unrecorded

    def _handle_report(self, _: Connection, report: ReportAlerts) -> AlertStatusList:
        unrecorded = self._add_alerts(report.alerts)
        return AlertStatusList(unrecorded, [alert for alert in report.alerts if self._is_expired(alert)])

    async def _wait_for_records(self, _: Connection, request: RecordAlerts) -> AlertRecordList:
        self._add_alerts(request.alerts)
        await self._recorded.wait_until(
            lambda: self._unrecorded.keys().isdisjoint(request.alerts), RECORD_REPLY_TIMEOUT_S
        )
        return AlertRecordList([self._records.get(alert) for alert in request.alerts])

    async def _look_up_alert(self, _: Connection, request: LookUpAlert) -> AlertLookup:
        """The read is linearizable, because a stale mute would discard a real alert. So would an older store's."""
        mirrored_version = self._store.control.schedule_version
        keys = [CONTROL.build_key(), build_alert_key(request.alert.id, request.alert.is_drill)]
        try:
            value, record = (entry.value for entry in (await self._store.etcd.get_keys(keys)).entries)
        except StoreUnavailableError as error:
            raise RefusedError(f"the controller cannot read etcd: {error}", "unavailable") from error
        control = CONTROL.decode(value) if value else ControlRecord()
        is_current = control.schedule_version >= mirrored_version and not self._store.is_rolled_back
        is_muted = is_current and request.alert.source in control.muted_sources
        return AlertLookup(ALERTS.decode(record) if record else None, is_muted)

    def _is_expired(self, alert: Alert) -> bool:
        """Return whether `alert` is recorded, and its dump is settled or its window has left the rings."""
        record, control = self._records.get(alert), self._store.mirror.get_view(CONTROL).get()
        if record is None or control is None or control.last_dump_number < record.dump_number:
            return False
        oldest_tick = (self._clock.get_confirmed_tick() or MIN_TICK) - to_ticks(self._membership.spec.ring_depth_s)
        return record.dump_number not in control.dumps or alert.stop_tick < oldest_tick

    async def _record_alerts(self) -> None:
        mirror, committer = self._store.mirror, PacedCommitter(self._store.commit)
        while True:
            await self._reported.wait()
            present_tick = self._clock.get_present_tick()
            backlog_tick = (present_tick or MIN_TICK) - to_ticks(BACKLOG_AGE_S)
            # Two alerts that are recorded without the one between them would start two dumps.
            if any(
                alert.accepted_tick < backlog_tick or follows_open_dump(self._store.control, alert)
                for alert in self._list_decisive_alerts()
            ):
                await self.fetch_held_alerts(MAX_QUERY_AGE_S)
            # Agents and API servers repeat their requests, which retries a failure.
            with contextlib.suppress(StoreUnavailableError):
                alerts = sort_acceptances(self._unrecorded)
                records = await find_old_records(mirror, alerts, present_tick)
                alerts = [alert for alert in alerts if alert not in records]
                records |= await commit_alerts(mirror, committer.commit, self._membership.spec, alerts)
                self._records |= records
                self._unrecorded = {alert: None for alert in self._unrecorded if alert not in records}
                self._recorded.notify()
            await committer.pause()

    async def _prune_alerts(self) -> None:
        start_key = ALERTS.prefix
        while True:
            await asyncio.sleep(PRUNE_INTERVAL_S)
            self._records = {alert: record for alert, record in self._records.items() if not self._is_expired(alert)}
            horizon_tick = (self._clock.get_confirmed_tick() or MIN_TICK) - to_ticks(ALERT_ID_RETENTION_S)
            with contextlib.suppress(StoreUnavailableError):
                entries, _ = await self._store.etcd.get_range(start_key, ALERTS.prefix_end, limit=PRUNE_PAGE_SIZE)
                start_key = entries[-1].key if len(entries) == PRUNE_PAGE_SIZE else ALERTS.prefix
                for key, value, revision in entries:
                    if value and ALERTS.decode(value).alert.stop_tick < horizon_tick:
                        self._store.batches.submit(Transaction({key: revision}, deletes=[key]))
