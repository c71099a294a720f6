"""Getting an accepted alert to the slots by two independent paths: through etcd, and straight to the agents.

Invariant: an acceptance is acknowledged only when writers hold its window and etcd or an agent has synced it. It is
then no longer provisional, so it becomes part of a dump even if its ID is recorded with another window.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Collection, Mapping
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from runctl.api.errors import OutcomeUnknownError
from runctl.api_server.confirmation import Confirmation
from runctl.api_server.context import ApiContext
from runctl.api_server.known_alerts import KnownAlerts
from runctl.api_server.store_guard import StoreGuard
from runctl.api_server.window_delivery import RETRY_INTERVAL_S, WindowDelivery
from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.store import StoreUnavailableError, Transaction, TransactionResult
from runctl.model.control import Alert, AlertRecord, ControlRecord
from runctl.model.directives import Directives
from runctl.model.identifiers import DumpNumber, SlotId
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick, to_seconds, to_ticks
from runctl.node.held_alerts import CALL_TIMEOUT_S, list_possible_holders
from runctl.node.signals import Signal
from runctl.protocol.runs import AlertLookup, LookUpAlert, RecordAlerts
from runctl.runs.alert_commit import (
    MAX_BATCH_SIZE,
    AlertBatch,
    Committer,
    PacedCommitter,
    commit_alerts,
    commit_first_alert,
    find_old_records,
    read_alert_batch,
)
from runctl.runs.dumps import (
    build_expiring_alert,
    collect_required_slots,
    follows_open_dump,
    has_dump_ended,
    renew_acceptance,
    sort_acceptances,
)
from runctl.runs.tables import CONTROL
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

# The audit reads the lines with this prefix.
LOG_PREFIX = "acknowledged alert: "
# Only etcd knows all old alert IDs, so it gets this long to answer before the agents are told.
DIRECT_PATH_DELAY_S = 0.25
# If etcd is silent for this long, it may be reachable from the controller, which gets the rest of that delay.
LOOKUP_DELAY_S = 0.05
# Longer than an etcd election, so that the response normally has the dump's number.
RECORD_TIMEOUT_S = 1.25
# Longer than a failover, so that a slot whose writer has just failed is confirmed by its successor.
CONFIRMATION_TIMEOUT_S = 1.5
# The first applies if no run controller answers a probe, and the second while one does.
CONTROLLER_TIMEOUT_S, MAX_CONTROLLER_TIMEOUT_S = 0.5, 5.0

TokenCheck = Callable[[], Awaitable[object]]


class AcceptanceReplacedError(Exception):
    pass


class SourceMutedError(Exception):
    """etcd has a mute that this server's mirror lacks."""


class Acknowledgement(NamedTuple):
    alert: Alert
    # None until etcd records the alert.
    dump_number: DumpNumber | None
    unconfirmed_slots: list[SlotId]


class HeldAlertQuery(NamedTuple):
    """The alerts that a command must follow, because they were acknowledged before etcd recorded them."""

    batch: AlertBatch
    # The servers that did not answer, if they may hold further ones.
    unchecked_servers: list[str]


class PendingAlert:
    """An acceptance that no other process knows is renewed once its look-back has left the ring.

    Otherwise a frozen API server that wakes would capture less than a whole dump, and report a stall.
    """

    def __init__(self, spec: ClusterSpec, alert: Alert) -> None:
        self._spec = spec
        self._alert = alert
        self._accepted_time = time.monotonic()
        self._is_shared = False
        self.request_count = 0
        # Set once etcd has confirmed a sender of this ID, or has not answered in time. Nothing is committed before.
        self.admitted = asyncio.Event()

    def admit_alert(self, alert: Alert) -> None:
        """The first admitted request decides the window, because the sender of an earlier one may be refused."""
        if not self.admitted.is_set():
            if (alert.source, alert.request_id) != (self._alert.source, self._alert.request_id):
                self._alert = alert
            self.admitted.set()

    def get_alert(self) -> Alert:
        spec, age_s = self._spec, time.monotonic() - self._accepted_time
        headroom_s = spec.ring_depth_s - spec.dump.pretrigger_s - CALL_TIMEOUT_S
        if not self._is_shared and age_s > max(RECORD_TIMEOUT_S, headroom_s):
            self._alert = renew_acceptance(spec, self._alert, Tick(self._alert.accepted_tick + to_ticks(age_s)))
            self._accepted_time += age_s
        return self._alert

    def set_shared_alert(self, alert: Alert) -> None:
        self._alert, self._is_shared = alert, True


class AlertDispatcher:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._delivery = context.get_service(WindowDelivery)
        self._known_alerts = KnownAlerts(context.mirror)
        self._recordings: dict[tuple[str, bool], tuple[PendingAlert, asyncio.Task[AlertRecord | None]]] = {}
        # The admitted alerts whose first attempts have failed.
        self._retries: dict[PendingAlert, asyncio.Future[AlertRecord]] = {}
        self._retry_requested = Signal()

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._known_alerts.load_records())
                await self._retry_recordings()
        finally:
            for _, task in self._recordings.values():
                task.cancel()

    async def dispatch_alert(
        self, alert: Alert, confirm_token: TokenCheck | None = None, is_admitted: bool = False, was_muted: bool = False
    ) -> Acknowledgement:
        """Return the first acceptance of the alert's ID. Raise OutcomeUnknownError if no writer confirms it.

        Unless `is_admitted`, raise SourceMutedError or the refusal of `confirm_token`. These checks share
        DIRECT_PATH_DELAY_S with the recording, so they do not delay the direct path. `was_muted` is the source's last
        known state, which decides if neither etcd nor the controller answers.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + DIRECT_PATH_DELAY_S
        self.capture_expiring_ticks(alert)
        provisional_alert = replace(alert, is_provisional=True)
        pending, recording = self._start_recording(provisional_alert)
        pending.request_count += 1
        lookup = asyncio.create_task(self._look_up_alert(alert, recording, was_muted))
        try:
            if is_admitted or await self._confirm_sender(alert.source, confirm_token, deadline):
                pending.admit_alert(provisional_alert)
                await asyncio.wait([recording], timeout=deadline - loop.time())
            elif lookup.result().is_muted if lookup.done() else was_muted:
                raise SourceMutedError
            else:
                pending.admit_alert(provisional_alert)
            return await self._dispatch_pending_alert(pending, recording, lookup)
        finally:
            lookup.cancel()
            pending.request_count -= 1
            if not (pending.request_count or pending.admitted.is_set()):
                recording.cancel()
                self._remove_recording(alert.key, recording)

    def capture_expiring_ticks(self, alert: Alert, equivalent_ids: Collection[str] = ()) -> None:
        """Have the writers save what would leave the ring while etcd is asked whether to accept `alert`."""
        if expiring_alert := build_expiring_alert(self._context.spec, alert):
            candidates = (replace(alert, id=alert_id) for alert_id in (alert.id, *equivalent_ids))
            if not any(map(self._known_alerts.find_record, candidates)):
                self._delivery.send_expiring_alert(expiring_alert)

    async def _confirm_sender(self, source: str, confirm_token: TokenCheck | None, deadline: float) -> bool:
        """Return False if etcd has not answered by the loop time `deadline`. A new server's mirror is empty."""
        context = self._context
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                while True:
                    with contextlib.suppress(StoreUnavailableError):
                        if confirm_token:
                            await confirm_token()
                        (entry,) = (await context.mirror.store.get_keys([CONTROL.build_key()])).entries
                        if not entry.value or source not in CONTROL.decode(entry.value).muted_sources:
                            return True
                        # A store that is older than the cluster may lack an unmute.
                        await context.get_service(StoreGuard).verify_store()
                        raise SourceMutedError
                    await asyncio.sleep(RETRY_INTERVAL_S)
        return False

    async def _look_up_alert(
        self, alert: Alert, recording: asyncio.Task[AlertRecord | None], was_muted: bool
    ) -> AlertLookup:
        """A server that is cut off from etcd would otherwise start a dump for an old ID or a muted source."""
        if not (await asyncio.wait([recording], timeout=LOOKUP_DELAY_S))[0]:
            with contextlib.suppress(TransportError):
                return await self._context.controller.call(LookUpAlert(alert))
        return AlertLookup(None, was_muted)

    async def _dispatch_pending_alert(
        self, pending: PendingAlert, recording: asyncio.Task[AlertRecord | None], lookup: asyncio.Task[AlertLookup]
    ) -> Acknowledgement:
        def get_record() -> AlertRecord | None:
            if record := _get_record(recording) or (lookup.result().record if lookup.done() else None):
                self._known_alerts.add_record(record)
            return record or self._known_alerts.find_record(pending.get_alert())

        if record := get_record():
            return await self._acknowledge_alert(record.alert, record.dump_number)
        pending.set_shared_alert(pending.get_alert())
        confirmation, _ = await asyncio.gather(
            self._propose_alert(pending), asyncio.wait([recording], timeout=RECORD_TIMEOUT_S)
        )
        if record := get_record():
            return await self._acknowledge_alert(record.alert, record.dump_number)
        if not confirmation.is_capturing:
            raise self._build_error(pending.get_alert(), "neither etcd nor any slot's writer confirmed it")
        pending.set_shared_alert(replace(pending.get_alert(), is_provisional=False))
        return await self._acknowledge_alert(pending.get_alert(), None, confirmation.list_unconfirmed_slots())

    def list_unrecorded_alerts(self) -> list[Alert]:
        """Return the alerts that this server has acknowledged without etcd, and whose windows have not ended."""
        alerts = (pending.get_alert() for pending, _ in self._recordings.values())
        return [alert for alert in alerts if not alert.is_provisional and self._get_remaining_s(alert) > 0]

    async def fetch_held_alerts(self) -> HeldAlertQuery:
        """Ask the agents, and then read the control record. The caller adds the batch to its own transaction."""
        context, mirror = self._context, self._context.mirror
        held_alerts, silent_servers = await self._delivery.fetch_unrecorded_alerts()
        alerts = sort_acceptances(held_alerts.union(self.list_unrecorded_alerts()))
        old_records = await find_old_records(mirror, alerts, context.clock.get_present_tick())
        alerts = [alert for alert in alerts if alert not in old_records]
        if len(alerts) > MAX_BATCH_SIZE:
            await commit_alerts(mirror, context.get_service(StoreGuard).commit_verified, context.spec, alerts)
            alerts = []
        absent_nodes = (mirror.get_view(DIRECTIVES).get() or Directives()).absent_nodes
        unchecked_servers = list_possible_holders(context.spec, silent_servers, absent_nodes)
        return HeldAlertQuery(await read_alert_batch(mirror, alerts), unchecked_servers)

    async def record_held_alerts(self) -> None:
        """For a command that depends on the dumps, and whose transaction does not write the control record."""
        context, alerts = self._context, (await self.fetch_held_alerts()).batch.alerts
        await commit_alerts(context.mirror, context.get_service(StoreGuard).commit_verified, context.spec, alerts)

    def _start_recording(self, alert: Alert) -> tuple[PendingAlert, asyncio.Task[AlertRecord | None]]:
        """Concurrent and repeated requests for one ID share one acceptance and one task."""
        if alert.key not in self._recordings:
            pending = PendingAlert(self._context.spec, alert)
            task = asyncio.create_task(self._record_alert(pending))
            self._recordings[alert.key] = pending, task
            task.add_done_callback(partial(self._remove_recording, alert.key))
        return self._recordings[alert.key]

    def _remove_recording(self, key: tuple[str, bool], task: asyncio.Task[AlertRecord | None]) -> None:
        if key in self._recordings and self._recordings[key][1] is task:
            del self._recordings[key]

    async def _record_alert(self, pending: PendingAlert) -> AlertRecord | None:
        """Try until the window has ended. The first attempts, here and by the controller, wait for no other alert."""
        context, alert = self._context, pending.get_alert()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DIRECT_PATH_DELAY_S + RECORD_TIMEOUT_S + self._get_remaining_s(alert)):
                commit_verified = context.get_service(StoreGuard).commit_verified
                with contextlib.suppress(AcceptanceReplacedError, StoreUnavailableError):
                    commit = partial(self._commit_unless_replaced, commit_verified, {pending: alert})
                    if record := await commit_first_alert(context.mirror, commit, context.spec, alert):
                        return record
                await pending.admitted.wait()
                with contextlib.suppress(TransportError):
                    for record in (await self._request_records([pending.get_alert()])).values():
                        return record
                self._retries[pending] = asyncio.get_running_loop().create_future()
                self._retry_requested.notify()
                try:
                    return await self._retries[pending]
                finally:
                    del self._retries[pending]
        return None

    async def _request_records(self, alerts: list[Alert]) -> dict[Alert, AlertRecord]:
        """Return the records of those of `alerts` that the run controller has recorded in time."""
        reply = await self._context.run_controller.call(
            RecordAlerts(alerts), CONTROLLER_TIMEOUT_S, MAX_CONTROLLER_TIMEOUT_S
        )
        return {alert: record for alert, record in zip(alerts, reply.records, strict=True) if record}

    async def _retry_recordings(self) -> None:
        """Repeat all alerts in one request. While no controller answers, this server commits them in its place."""
        context = self._context
        committer = PacedCommitter(context.get_service(StoreGuard).commit_verified)
        while True:
            await self._retry_requested.wait()
            alerts = {pending: pending.get_alert() for pending, future in self._retries.items() if not future.done()}
            sorted_alerts, records = sort_acceptances(alerts.values()), {}
            try:
                records = await self._request_records(sorted_alerts) if alerts else {}
            except TransportError:
                with contextlib.suppress(AcceptanceReplacedError, StoreUnavailableError):
                    if any(follows_open_dump(self._get_control(), alert) for alert in sorted_alerts):
                        # The read keeps the agents from being asked again and again while etcd is down.
                        await read_alert_batch(context.mirror, [])
                        await self.record_held_alerts()
                    commit = partial(self._commit_unless_replaced, committer.commit, alerts)
                    records = await commit_alerts(context.mirror, commit, context.spec, sorted_alerts)
            for pending, alert in alerts.items():
                if alert in records and (future := self._retries.get(pending)) and not future.done():
                    future.set_result(records[alert])
            await committer.pause()
            if len(records) < len(alerts):
                await asyncio.sleep(RETRY_INTERVAL_S)
                self._retry_requested.notify()

    async def _commit_unless_replaced(
        self, commit: Committer, alerts: Mapping[PendingAlert, Alert], transaction: Transaction
    ) -> TransactionResult:
        for pending, alert in alerts.items():
            await pending.admitted.wait()
            if pending.get_alert() != alert:
                raise AcceptanceReplacedError
        return await commit(transaction)

    async def _propose_alert(self, pending: PendingAlert) -> Confirmation:
        """Start the capture, and adopt the acceptance that every server which hears the same agents adopts."""
        confirmation = await self._deliver_alert(pending.get_alert(), needs_sync=False)
        if held_alerts := {reply.alert for reply in confirmation.replies.values() if reply.alert}:
            pending.set_shared_alert(sort_acceptances(held_alerts)[0])
        return confirmation

    async def _acknowledge_alert(
        self, alert: Alert, number: DumpNumber | None, timed_out_slots: Collection[SlotId] = ()
    ) -> Acknowledgement:
        """`timed_out_slots` have already had CONFIRMATION_TIMEOUT_S, so the reply does not wait for them again."""
        if number and (self._get_remaining_s(alert) <= 0 or has_dump_ended(self._get_control(), number)):
            return Acknowledgement(alert, number, [])
        confirmation = await self._deliver_alert(alert, needs_sync=number is None, timed_out_slots=timed_out_slots)
        if not confirmation.is_capturing:
            recorded = f"etcd records it as dump {number}" if number else "etcd did not answer"
            raise self._build_error(alert, f"{recorded}, and no slot's writer confirmed it")
        if number is None and not confirmation.is_synced:
            raise self._build_error(alert, "writers hold it, but neither etcd nor any agent has synced it to disk")
        unconfirmed_slots = sorted([*confirmation.list_unconfirmed_slots(), *timed_out_slots])
        acknowledgement = Acknowledgement(alert, number, unconfirmed_slots)
        logger.info("%s%s", LOG_PREFIX, msgspec.json.encode(acknowledgement).decode())
        return acknowledgement

    async def _deliver_alert(
        self, alert: Alert, needs_sync: bool, timed_out_slots: Collection[SlotId] = ()
    ) -> Confirmation:
        slots = collect_required_slots(self._context.spec, self._get_control(), alert) - set(timed_out_slots)
        remaining_s = self._get_remaining_s(alert)
        return await self._delivery.deliver_alert(alert, needs_sync, slots, CONFIRMATION_TIMEOUT_S, remaining_s)

    def _get_control(self) -> ControlRecord:
        return self._context.mirror.get_view(CONTROL).get() or ControlRecord()

    def _get_remaining_s(self, alert: Alert) -> float:
        return to_seconds(alert.stop_tick - (self._context.clock.get_present_tick() or alert.accepted_tick))

    def _build_error(self, alert: Alert, cause: str) -> OutcomeUnknownError:
        server = self._context.node_context.node.server.name
        return OutcomeUnknownError(f"the API on {server} keeps trying to deliver alert {alert.id}: {cause}")


def _get_record(recording: asyncio.Task[AlertRecord | None]) -> AlertRecord | None:
    return recording.result() if recording.done() else None
