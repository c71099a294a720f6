"""The agent's part of the direct alert path, which needs neither etcd nor a controller.

Invariant: an acknowledged alert stays on disk until a controller confirms that etcd records it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from runctl.model.control import Alert
from runctl.model.formats import decode_versioned
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import ClusterSpec, iterate_server_nodes
from runctl.node.context import NodeContext
from runctl.node.files import write_file_atomically
from runctl.node.link import ControllerLink
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.membership import HeldSlots, SetAlertWindows
from runctl.protocol.runs import (
    DeliverAlert,
    GetUnrecordedAlerts,
    HeldAlert,
    ReportAlerts,
    SetKeepalive,
    UnrecordedAlerts,
)
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

FILE_NAME = "alerts.json"
FORMAT_VERSION = 1
CALL_TIMEOUT_S = 0.5
# The windows are sent repeatedly, so that a restarted readout process receives them too.
RESEND_INTERVAL_S = 1.0
RETRY_INTERVAL_S = 0.25
REPORT_TIMEOUT_S = 2.0
# A recorded alert is reported only to learn of its expiry, so a larger cluster does that less often.
PROGRESS_INTERVALS_PER_REPORT = 8


class AlertFile(msgspec.Struct):
    format_version: int
    alerts: list[Alert]


def load_alerts(path: Path) -> list[Alert]:
    try:
        return decode_versioned(path.read_bytes(), AlertFile, FORMAT_VERSION, path).alerts
    except FileNotFoundError:
        return []
    except msgspec.DecodeError as error:
        logger.error("ignoring the damaged file %s, whose alerts the other agents hold too: %s", path, error)
        return []


class AlertRelay:
    """Call `run` in a task."""

    def __init__(self, context: NodeContext, link: ControllerLink, get_spec: Callable[[], ClusterSpec]) -> None:
        self._server = context.node.server
        self._link = link
        self._get_spec = get_spec
        self._path = context.directory / FILE_NAME
        self._peers = PeerPool(context.network)
        self._windows_changed = Signal()
        self._alert_added = Signal()
        self._alerts = load_alerts(self._path)
        self._synced_alerts = list(self._alerts)
        self._recorded_alerts: list[Alert] = []
        # Whether a readout process may hold windows, and so must be told when none is left.
        self._may_hold_windows = False
        self._save_requested = Signal()
        self._saved = Broadcast()

    def add_handlers(self, router: Router) -> None:
        router.add(DeliverAlert, self._accept_alert)
        router.add(GetUnrecordedAlerts, self._list_unrecorded_alerts)
        router.add(SetKeepalive, _set_keepalive)

    def notify(self) -> None:
        """Send the windows now, because a readout process has started."""
        self._windows_changed.notify()

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._send_windows())
                group.create_task(self._report_alerts())
                group.create_task(self._save_alerts())
        finally:
            self._peers.close()

    async def _accept_alert(self, _: Connection, request: DeliverAlert) -> HeldAlert:
        alert = self._add_alert(request.alert)
        # Capture starts before the sync, so that a slow or full disk costs none of the look-back.
        replies, _is_synced = await asyncio.gather(
            self._call_readouts(),
            self._saved.wait_until(lambda: not request.needs_sync or alert in self._synced_alerts, CALL_TIMEOUT_S),
        )
        slots = [slot for reply in replies if isinstance(reply, HeldSlots) for slot in reply.slots]
        return HeldAlert(alert, slots, alert in self._synced_alerts)

    def _add_alert(self, alert: Alert) -> Alert:
        """Return the acceptance to capture. One that is not provisional is never replaced: a client may rely on it."""
        if alert in self._alerts:
            return alert
        if alert.is_provisional and (held := next((other for other in self._alerts if other.key == alert.key), None)):
            return held
        self._alerts = [
            *(other for other in self._alerts if not (other.is_provisional and other.key == alert.key)),
            alert,
        ]
        self._may_hold_windows = True
        for signal in (self._windows_changed, self._alert_added, self._save_requested):
            signal.notify()
        return alert

    def _list_unrecorded_alerts(self, _connection: Connection, _request: GetUnrecordedAlerts) -> UnrecordedAlerts:
        return UnrecordedAlerts(list(set(self._alerts).difference(self._recorded_alerts)))

    async def _call_readouts(self) -> list[HeldSlots | BaseException]:
        server = self._get_spec().servers_by_name.get(self._server.name, self._server)

        async def call_readout(address: Address) -> HeldSlots:
            connection = await self._peers.connect(address, CALL_TIMEOUT_S)
            # The list is built after the wait, so that a concurrent call cannot send an older one later.
            request = SetAlertWindows([alert.build_window() for alert in self._alerts])
            return await connection.call(request, CALL_TIMEOUT_S)

        addresses = [node.address for node in iterate_server_nodes(server) if node.kind is NodeKind.READOUT]
        return await asyncio.gather(*map(call_readout, addresses), return_exceptions=True)

    async def _send_windows(self) -> None:
        while True:
            timeout_s = None
            if self._alerts or self._may_hold_windows:
                self._may_hold_windows = bool(self._alerts)
                has_failed = any(isinstance(reply, Exception) for reply in await self._call_readouts())
                self._may_hold_windows |= has_failed
                timeout_s = RETRY_INTERVAL_S if has_failed else RESEND_INTERVAL_S
            await self._windows_changed.wait(timeout_s)

    async def _report_alerts(self) -> None:
        while True:
            timeout_s = RETRY_INTERVAL_S if self._alerts else None
            if reported := self._alerts:
                with contextlib.suppress(TransportError):
                    status = await self._link.call(ReportAlerts(reported), REPORT_TIMEOUT_S)
                    if status.are_recorded:
                        self._recorded_alerts = reported
                        timeout_s = PROGRESS_INTERVALS_PER_REPORT * self._link.timing.progress_interval_s
                    if expired := set(status.expired):
                        self._alerts = [alert for alert in self._alerts if alert not in expired]
                        self._windows_changed.notify()
                        self._save_requested.notify()
            await self._alert_added.wait(timeout_s)

    async def _save_alerts(self) -> None:
        while True:
            await self._save_requested.wait(None if self._alerts == self._synced_alerts else RESEND_INTERVAL_S)
            alerts = self._alerts
            content = msgspec.json.encode(AlertFile(FORMAT_VERSION, alerts))
            try:
                await asyncio.to_thread(write_file_atomically, self._path, content)
            except OSError as error:
                logger.error("cannot write %s: %s", self._path, error)
            else:
                self._synced_alerts = alerts
                self._saved.notify()


def _set_keepalive(connection: Connection, message: SetKeepalive) -> None:
    connection.keepalive_interval_s = message.interval_s
