"""The recorded alerts that this server remembers, so that it recognizes a duplicate while etcd does not answer."""

import asyncio
import contextlib

from runctl.etcd.mirror import Mirror
from runctl.etcd.store import StoreUnavailableError
from runctl.model.control import Alert, AlertRecord, ControlRecord
from runctl.model.ticks import to_ticks
from runctl.runs.alert_commit import ALERT_ID_RETENTION_S
from runctl.runs.tables import ALERTS, CONTROL

MAX_ALERT_COUNT = 10_000
_RETRY_INTERVAL_S = 1.0


class KnownAlerts:
    """It may lack any record, so only a match is evidence."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._records: dict[tuple[str, bool], AlertRecord] = {}
        mirror.get_view(CONTROL).listeners.append(self._observe_control)

    def find_record(self, alert: Alert) -> AlertRecord | None:
        record = self._records.get(alert.key)
        if record and record.alert.stop_tick >= alert.accepted_tick - to_ticks(ALERT_ID_RETENTION_S):
            return record
        return None

    def add_record(self, record: AlertRecord) -> None:
        self._records[record.alert.key] = record
        if len(self._records) > MAX_ALERT_COUNT:
            del self._records[next(iter(self._records))]

    async def load_records(self) -> None:
        """Read those from before this server started."""
        while True:
            with contextlib.suppress(StoreUnavailableError):
                snapshot = await self._mirror.store.get_range(ALERTS.prefix, ALERTS.prefix_end, limit=MAX_ALERT_COUNT)
                for entry in snapshot.entries:
                    if entry.value:
                        self.add_record(ALERTS.decode(entry.value))
                return
            await asyncio.sleep(_RETRY_INTERVAL_S)

    def _observe_control(self, _key: str, old: ControlRecord | None, new: ControlRecord | None) -> None:
        # A store that has returned to an older state may have lost any of the dumps.
        if old and (new is None or new.schedule_version < old.schedule_version):
            self._records.clear()
        if not new:
            return
        for dump in new.dumps.values():
            for alert in dump.alerts:
                self.add_record(AlertRecord(alert, dump.number))
