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
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, iterate_server_nodes
from runctl.node.context import NodeContext
from runctl.node.files import write_file_atomically
from runctl.node.link import ControllerLink
from runctl.node.signals import Signal
from runctl.protocol.membership import SetAlertWindows
from runctl.protocol.runs import DeliverAlert, HeldAlert, ReportAlerts
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, TransportError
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
        self._write_lock = asyncio.Lock()
        self._windows_changed = Signal()
        self._alert_added = Signal()
        self._alerts = {(alert.id, alert.is_drill): alert for alert in load_alerts(self._path)}

    def add_handlers(self, router: Router) -> None:
        router.add(DeliverAlert, self._accept_alert)

    def notify(self) -> None:
        """Send the windows now, because a readout process has started."""
        self._windows_changed.notify()

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._send_windows())
                group.create_task(self._report_alerts())
        finally:
            self._peers.close()

    async def _accept_alert(self, _: Connection, request: DeliverAlert) -> HeldAlert:
        key = request.alert.id, request.alert.is_drill
        alert = min(self._alerts.get(key, request.alert), request.alert, key=lambda alert: alert.accepted_tick)
        self._alerts[key] = alert
        # Capture starts before the sync, so that a slow or full disk costs none of the look-back.
        self._windows_changed.notify()
        self._alert_added.notify()
        try:
            await self._save_alerts()
        except OSError as error:
            raise RefusedError(f"cannot write {self._path}: {error}") from error
        return HeldAlert(alert)

    async def _send_windows(self) -> None:
        may_hold_windows = False
        while True:
            timeout_s = None
            if self._alerts or may_hold_windows:
                request = SetAlertWindows([alert.build_window() for alert in self._alerts.values()])
                server = self._get_spec().servers_by_name.get(self._server.name, self._server)
                addresses = [node.address for node in iterate_server_nodes(server) if node.kind is NodeKind.READOUT]
                calls = [self._peers.call(address, request, CALL_TIMEOUT_S) for address in addresses]
                results = await asyncio.gather(*calls, return_exceptions=True)
                has_failed = any(isinstance(result, Exception) for result in results)
                may_hold_windows = has_failed or bool(request.windows)
                timeout_s = RETRY_INTERVAL_S if has_failed else RESEND_INTERVAL_S
            await self._windows_changed.wait(timeout_s)

    async def _report_alerts(self) -> None:
        while True:
            timeout_s = RETRY_INTERVAL_S if self._alerts else None
            if self._alerts:
                with contextlib.suppress(TransportError, OSError):
                    status = await self._link.call(ReportAlerts(list(self._alerts.values())), REPORT_TIMEOUT_S)
                    if status.are_recorded:
                        timeout_s = PROGRESS_INTERVALS_PER_REPORT * self._link.timing.progress_interval_s
                    if expired := set(status.expired):
                        self._alerts = {key: alert for key, alert in self._alerts.items() if alert not in expired}
                        self._windows_changed.notify()
                        await self._save_alerts()
            await self._alert_added.wait(timeout_s)

    async def _save_alerts(self) -> None:
        async with self._write_lock:
            content = msgspec.json.encode(AlertFile(FORMAT_VERSION, list(self._alerts.values())))
            await asyncio.to_thread(write_file_atomically, self._path, content)
