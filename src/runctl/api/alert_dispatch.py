"""Getting an accepted alert to the slots by two independent paths: through etcd, and straight to the agents."""

import asyncio
import contextlib
import time
from collections.abc import Coroutine
from functools import partial
from typing import Any, TypeVar

from runctl.api.context import ApiContext
from runctl.api.errors import OutcomeUnknownError
from runctl.api.store_guard import StoreGuard
from runctl.etcd.store import StoreUnavailableError, Transaction, TransactionResult
from runctl.model.control import Alert, AlertRecord
from runctl.model.identifiers import Address, DumpNumber, NodeKind
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick, to_seconds, to_ticks
from runctl.protocol.runs import DeliverAlert, HeldAlert
from runctl.runs.alert_commit import commit_alert
from runctl.runs.dumps import build_alert

ResultT = TypeVar("ResultT")

# Only etcd knows old alert IDs, so it gets this long to answer before the agents are told.
DIRECT_PATH_DELAY_S = 0.25
# The controller normally delivers a recorded alert. Dialling every agent at once would block this server's event loop.
RECORDED_DELIVERY_SPREAD_S = 0.25
# Longer than an etcd election, so that the response normally has the dump's number.
RECORD_TIMEOUT_S = 1.5
DELIVERY_TIMEOUT_S = 1.0
REDELIVERY_INTERVAL_S = 1.0


class AcceptanceRenewedError(Exception):
    pass


class PendingAlert:
    """An acceptance that no other process knows is renewed once its look-back has left the ring.

    Otherwise a frozen API server that wakes would extend the dump of the client's retry over ticks that are gone.
    """

    def __init__(self, spec: ClusterSpec, alert: Alert) -> None:
        self._spec = spec
        self._alert = alert
        self._accepted_time = time.monotonic()
        self.is_delivered = False

    def get_alert(self) -> Alert:
        spec, old, age_s = self._spec, self._alert, time.monotonic() - self._accepted_time
        headroom_s = spec.ring_depth_s - spec.dump.pretrigger_s - DELIVERY_TIMEOUT_S
        if not self.is_delivered and age_s > max(RECORD_TIMEOUT_S, headroom_s):
            present_tick = Tick(old.accepted_tick + to_ticks(age_s))
            self._alert = build_alert(spec, old.id, old.source, old.trigger_tick, present_tick, old.is_drill)
            self._accepted_time += age_s
        return self._alert


class AlertDispatcher:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._tasks: set[asyncio.Task[Any]] = set()

    async def run(self) -> None:
        try:
            await asyncio.Future()
        finally:
            for task in self._tasks:
                task.cancel()

    async def dispatch_alert(self, alert: Alert) -> tuple[Alert, DumpNumber | None]:
        """Return the first acceptance of the alert's ID once it is durable, with its dump's number if it has one."""
        pending = PendingAlert(self._context.spec, alert)
        recording = self._start_task(self._record_alert(pending))
        delivery = self._start_task(self._deliver_alert(pending, recording))
        await asyncio.wait([recording], timeout=RECORD_TIMEOUT_S)
        held = None if _get_record(recording) else await asyncio.shield(delivery)
        if record := _get_record(recording):
            return record.alert, record.dump_number
        if held is None:
            raise OutcomeUnknownError(f"neither etcd nor any agent confirmed the alert; repeat it with --id {alert.id}")
        return held, None

    def _start_task(self, coroutine: Coroutine[None, None, ResultT]) -> asyncio.Task[ResultT]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _record_alert(self, pending: PendingAlert) -> AlertRecord | None:
        context = self._context

        async def commit_unless_renewed(alert: Alert, transaction: Transaction) -> TransactionResult:
            if pending.get_alert() != alert:
                raise AcceptanceRenewedError
            return await context.get_service(StoreGuard).commit_verified(transaction)

        with contextlib.suppress(StoreUnavailableError):
            while True:
                alert = pending.get_alert()
                commit = partial(commit_unless_renewed, alert)
                with contextlib.suppress(AcceptanceRenewedError):
                    return await commit_alert(context.mirror, commit, context.spec, alert, is_request_open=True)
        return None

    async def _deliver_alert(self, pending: PendingAlert, recording: asyncio.Task[AlertRecord | None]) -> Alert | None:
        """Return what the agents hold. A recorded alert is delivered too, because no controller may be active."""
        await asyncio.sleep(DIRECT_PATH_DELAY_S)
        alert = pending.get_alert()
        pending.is_delivered = True
        if record := _get_record(recording):
            if record.alert.stop_tick <= alert.accepted_tick:
                return None
            alert = record.alert
        agents = self._context.spec.list_nodes(NodeKind.AGENT)
        addresses = [agent.address for agent in agents if agent.server.slot_capacity]
        held = await self._call_agents(alert, addresses, RECORDED_DELIVERY_SPREAD_S if record else 0.0)
        first = min([alert, *held.values()], key=lambda item: item.accepted_tick)
        self._start_task(self._redeliver_alert(first, [address for address in addresses if held.get(address) != first]))
        return first if held else None

    async def _redeliver_alert(self, alert: Alert, addresses: list[Address]) -> None:
        """Retry for the duration of the dump, for agents that were unreachable or held another acceptance."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(to_seconds(alert.stop_tick - alert.accepted_tick)):
                while addresses:
                    held = await self._call_agents(alert, addresses)
                    addresses = [address for address in addresses if address not in held]
                    await asyncio.sleep(REDELIVERY_INTERVAL_S)

    async def _call_agents(self, alert: Alert, addresses: list[Address], spread_s: float = 0.0) -> dict[Address, Alert]:
        """Start the calls at even intervals over `spread_s`."""

        async def call_agent(address: Address, delay_s: float) -> HeldAlert:
            await asyncio.sleep(delay_s)
            return await self._context.peers.call(address, DeliverAlert(alert), DELIVERY_TIMEOUT_S)

        calls = [call_agent(address, spread_s * index / len(addresses)) for index, address in enumerate(addresses)]
        replies = zip(addresses, await asyncio.gather(*calls, return_exceptions=True), strict=True)
        return {address: reply.alert for address, reply in replies if isinstance(reply, HeldAlert)}


def _get_record(recording: asyncio.Task[AlertRecord | None]) -> AlertRecord | None:
    return recording.result() if recording.done() else None
