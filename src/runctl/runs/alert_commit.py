"""Recording alerts in etcd. Whoever does so, an alert's key makes it apply once.

Every such transaction compares the control record, and makes all others in flight fail. So the run controller records
alerts in batches, with pauses in which commands commit. An API server records only an alert that opens a dump, those
that a command must follow, and its own while no controller answers.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Outcome, StoreUnavailableError, Transaction, TransactionResult
from runctl.model.control import Alert, AlertRecord, ControlRecord, DumpRecord
from runctl.model.identifiers import DumpNumber
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick, to_ticks
from runctl.runs.change import ControlChange
from runctl.runs.dumps import covers_alert, is_duplicate, move_bridges_first, record_alert
from runctl.runs.tables import ALERTS, CONTROL, DUMPS, build_alert_key

MAX_ATTEMPT_COUNT = 50
ALERT_ID_RETENTION_S = 30 * 86400.0
_DUMP_PAGE_SIZE = 100
# The most alerts in one transaction. It bounds the transaction's size, and the time for which it blocks the event loop.
MAX_BATCH_SIZE = 50
# A pause fits two attempts of a command, each with its reads, because the batch has made the first one fail.
PAUSE_PER_COMMIT_LATENCY = 8
MIN_PAUSE_S, MAX_PAUSE_S = 0.15, 4.0

Committer = Callable[[Transaction], Awaitable[TransactionResult]]


class AlertBatch(NamedTuple):
    """Alerts in the order of recording, with one read of everything that their recording depends on."""

    alerts: Sequence[Alert]
    control: ControlRecord | None
    control_revision: int
    records_by_key: Mapping[str, AlertRecord]

    def record_alerts(self, change: ControlChange) -> dict[Alert, AlertRecord]:
        """Add the alerts that have no record to `change`, which starts from `control`. Return the records of all."""
        records, records_by_key = {}, dict(self.records_by_key)
        for alert in self.alerts:
            alert_id = _choose_alert_id(alert, records_by_key)
            if (key := build_alert_key(alert_id, alert.is_drill)) not in records_by_key:
                record_alert(change, replace(alert, id=alert_id, is_provisional=False))
                records_by_key[key] = change.alert_records[-1]
            records[alert] = records_by_key[key]
        return records


class PacedCommitter:
    """For a loop that commits batches, and calls `pause` after each."""

    def __init__(self, commit: Committer) -> None:
        self._commit = commit
        self._pause_s = 0.0

    async def commit(self, transaction: Transaction) -> TransactionResult:
        start_time = asyncio.get_running_loop().time()
        result = await self._commit(transaction)
        latency_s = asyncio.get_running_loop().time() - start_time
        self._pause_s = min(max(MIN_PAUSE_S, PAUSE_PER_COMMIT_LATENCY * latency_s), MAX_PAUSE_S)
        return result

    async def pause(self) -> None:
        """Return at once if the batch needed no commit."""
        pause_s, self._pause_s = self._pause_s, 0.0
        await asyncio.sleep(pause_s)


async def find_old_records(
    mirror: Mirror, alerts: Sequence[Alert], present_tick: Tick | None
) -> dict[Alert, AlertRecord]:
    """Return the records of the alerts that a server has held for so long that their IDs' keys may be deleted."""
    records = {}
    for alert in alerts:
        is_old = present_tick is not None and alert.stop_tick < present_tick - to_ticks(ALERT_ID_RETENTION_S)
        if is_old and (dump := await _find_dump(mirror, alert)):
            records[alert] = AlertRecord(alert, dump.number)
    return records


async def _find_dump(mirror: Mirror, alert: Alert) -> DumpRecord | None:
    start_key = DUMPS.prefix
    while entries := (await mirror.store.get_range(start_key, DUMPS.prefix_end, limit=_DUMP_PAGE_SIZE)).entries:
        for dump in (DUMPS.decode(entry.value) for entry in entries if entry.value):
            if _includes_alert(dump, alert):
                return dump
        start_key = entries[-1].key + "\0"
    return None


def _includes_alert(dump: DumpRecord, alert: Alert) -> bool:
    """A dump lists only its first alerts, and a cancelled drill does not cover their windows."""
    is_listed = any(listed.key == alert.key and is_duplicate(alert, listed) for listed in dump.alerts)
    return is_listed or covers_alert(dump, alert)


async def commit_alerts(
    mirror: Mirror, commit: Committer, spec: ClusterSpec, alerts: Sequence[Alert]
) -> dict[Alert, AlertRecord]:
    """Return the record of each alert's ID, or raise StoreUnavailableError. `spec` applies if etcd holds none."""
    alerts = move_bridges_first(mirror.get_view(CONTROL).get() or ControlRecord(), alerts)
    records: dict[Alert, AlertRecord] = {}
    for index in range(0, len(alerts), MAX_BATCH_SIZE):
        for _ in range(MAX_ATTEMPT_COUNT):
            batch = await read_alert_batch(mirror, alerts[index : index + MAX_BATCH_SIZE])
            if batch_records := await _commit_batch(mirror, commit, spec, batch):
                records |= batch_records
                break
        else:
            raise StoreUnavailableError(f"alert {alerts[index].id!r} was not recorded in {MAX_ATTEMPT_COUNT} attempts")
    return records


async def commit_first_alert(mirror: Mirror, commit: Committer, spec: ClusterSpec, alert: Alert) -> AlertRecord | None:
    """Return the record of the alert's ID. If there is none, make one attempt, unless a dump of its kind is open."""
    batch = await read_alert_batch(mirror, [alert])
    dumps = batch.control.dumps.values() if batch.control else ()
    if not any(dump.is_drill == alert.is_drill and not (dump.is_closed or dump.cancelled_by) for dump in dumps):
        if records := await _commit_batch(mirror, commit, spec, batch):
            return records[alert]
        # Normally another API server has just recorded the same alert.
        batch = await read_alert_batch(mirror, [alert])
    return batch.records_by_key.get(build_alert_key(_choose_alert_id(alert, batch.records_by_key), alert.is_drill))


async def read_alert_batch(mirror: Mirror, alerts: Sequence[Alert]) -> AlertBatch:
    alert_keys = {build_alert_key(*alert.key) for alert in alerts}
    while True:
        mirrored = mirror.get_view(CONTROL).get()
        control_entry, *entries = (await mirror.store.get_keys([CONTROL.build_key(), *sorted(alert_keys)])).entries
        control = CONTROL.decode(control_entry.value) if control_entry.value else None
        # The mirror notices a rollback late. A dump that began in the older store would be cut short by the recovery.
        if alerts and mirrored and (control.schedule_version if control else 0) < mirrored.schedule_version:
            raise StoreUnavailableError("it is older than the cluster, and is being recovered")
        records_by_key = {entry.key: ALERTS.decode(entry.value) for entry in entries if entry.value}
        alerts = move_bridges_first(control or ControlRecord(), alerts)
        # The key of a second window is known only now, and may exist.
        if (used_keys := _collect_used_keys(alerts, records_by_key)) <= alert_keys:
            return AlertBatch(alerts, control, control_entry.revision, records_by_key)
        alert_keys |= used_keys


def _collect_used_keys(alerts: Sequence[Alert], records_by_key: Mapping[str, AlertRecord]) -> set[str]:
    records_by_key = dict(records_by_key)
    for alert in alerts:
        key = build_alert_key(_choose_alert_id(alert, records_by_key), alert.is_drill)
        records_by_key.setdefault(key, AlertRecord(alert, DumpNumber(0)))
    return set(records_by_key)


async def _commit_batch(
    mirror: Mirror, commit: Committer, spec: ClusterSpec, batch: AlertBatch
) -> dict[Alert, AlertRecord] | None:
    """Return None unless the transaction is known to be applied."""
    spec_view = mirror.get_view(SPEC)
    change = ControlChange(batch.control, spec_view.get() or spec, None, batch.alerts[0].source)
    records = batch.record_alerts(change)
    if change.is_empty:
        return records
    transaction = change.build_transaction(batch.control_revision, spec_view.get_revision())
    return records if (await commit(transaction)).outcome is Outcome.APPLIED else None


def _choose_alert_id(alert: Alert, records_by_key: Mapping[str, AlertRecord]) -> str:
    """Return an ID that has no record, or whose record `alert` duplicates."""
    alert_id = alert.id
    while record := records_by_key.get(build_alert_key(alert_id, alert.is_drill)):
        if is_duplicate(alert, record.alert):
            break
        # The ID was acknowledged with a second window while etcd was unreachable.
        alert_id = f"{alert_id}@{alert.accepted_tick}"
    return alert_id
