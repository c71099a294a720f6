"""The alerts that an agent holds, so that a dump needs neither etcd nor a controller.

Invariant: an acknowledged alert stays on disk until a controller confirms that etcd records it. Its window stays
until it has expired, for a restarted writer and for a rollback of etcd, but other recorded alerts may cover it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from runctl.model.control import Alert
from runctl.model.formats import decode_versioned
from runctl.model.schedule import Window
from runctl.node.files import read_json_file, write_json_file
from runctl.node.link import ControllerLink
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.runs import AlertStatusList, ReportAlerts
from runctl.runs.covering import select_covering, select_covering_alerts
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

FILE_NAME = "alerts.json"
FORMAT_VERSION = 1
SAVE_RETRY_INTERVAL_S = 1.0
RETRY_INTERVAL_S = 0.25
REPORT_TIMEOUT_S = 2.0
# A recorded alert is reported only to learn of its expiry, so a larger cluster does that less often.
PROGRESS_INTERVALS_PER_REPORT = 8
# This many of the latest alerts are held even if others cover them, because further copies of them are on their way.
RECENT_ALERT_COUNT = 8


class AlertFile(msgspec.Struct):
    format_version: int
    alerts: list[Alert]


def load_alerts(path: Path) -> list[Alert]:
    try:
        return decode_versioned(read_json_file(path), AlertFile, FORMAT_VERSION, path).alerts
    except FileNotFoundError:
        return []
    except ValueError as error:
        logger.error("ignoring the damaged file %s, whose alerts the other agents hold too: %s", path, error)
        return []


class HeldAlerts:
    """Call `run` in a task."""

    def __init__(
        self, directory: Path, link: ControllerLink, on_alert: Callable[[Alert], None], on_change: Callable[[], None]
    ) -> None:
        """`on_alert` is called with each new alert, and `on_change` whenever one is added or expires."""
        self._link = link
        self._on_alert = on_alert
        self._on_change = on_change
        # Called with each alert that is no longer held: it has expired, or other acceptances replace it.
        self.on_expiry: Callable[[Alert], None] = lambda alert: None
        self._path = directory / FILE_NAME
        self._alert_added = Signal()
        self._alerts = load_alerts(self._path)
        self._synced_alerts = list(self._alerts)
        self._recorded_alerts: set[Alert] = set()
        self._save_requested = Signal()
        self._saved = Broadcast()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._report_alerts())
            group.create_task(self._save_alerts())

    def add_alert(self, alert: Alert) -> Alert:
        """Return the acceptance to capture. One that is not provisional is never replaced: a client may rely on it."""
        if alert in self._alerts:
            return alert
        if alert.is_provisional and (held := next((other for other in self._alerts if other.key == alert.key), None)):
            return held
        replaced = [other for other in self._alerts if other.is_provisional and other.key == alert.key]
        self._alerts = [*(other for other in self._alerts if other not in replaced), alert]
        self._alert_added.notify()
        self._save_requested.notify()
        self._on_change()
        self._on_alert(alert)
        for other in replaced:
            self.on_expiry(other)
        return alert

    def list_alerts(self) -> list[Alert]:
        return list(self._alerts)

    def list_windows(self) -> list[Window]:
        return [alert.build_window() for alert in select_covering(self._alerts)]

    def list_unrecorded_alerts(self) -> list[Alert]:
        return list(set(self._alerts).difference(self._recorded_alerts))

    async def wait_until_synced(self, alert: Alert | None, timeout_s: float) -> bool:
        return await self._saved.wait_until(lambda: alert is None or alert in self._synced_alerts, timeout_s)

    async def _report_alerts(self) -> None:
        while True:
            timeout_s = RETRY_INTERVAL_S if self._alerts else None
            if reported := self._alerts:
                with contextlib.suppress(TransportError):
                    status = await self._link.call(ReportAlerts(reported), REPORT_TIMEOUT_S)
                    self._apply_status(reported, status)
                    if not status.unrecorded:
                        timeout_s = PROGRESS_INTERVALS_PER_REPORT * self._link.timing.progress_interval_s
            await self._alert_added.wait(timeout_s)

    def _apply_status(self, reported: list[Alert], status: AlertStatusList) -> None:
        self._recorded_alerts = set(reported).difference(status.unrecorded)
        open_alerts = self._recorded_alerts.difference(status.expired)
        covered_alerts = open_alerts.difference(select_covering_alerts(open_alerts), self._alerts[-RECENT_ALERT_COUNT:])
        if removed_alerts := covered_alerts.union(status.expired):
            self._alerts = [alert for alert in self._alerts if alert not in removed_alerts]
            self._on_change()
            self._save_requested.notify()
            for alert in reported:
                if alert in removed_alerts:
                    self.on_expiry(alert)

    async def _save_alerts(self) -> None:
        while True:
            await self._save_requested.wait(None if self._alerts == self._synced_alerts else SAVE_RETRY_INTERVAL_S)
            alerts = self._alerts
            content = msgspec.json.encode(AlertFile(FORMAT_VERSION, alerts))
            try:
                await asyncio.to_thread(write_json_file, self._path, content)
            except OSError as error:
                logger.error("cannot write %s: %s", self._path, error)
            else:
                self._synced_alerts = alerts
                self._saved.notify()
