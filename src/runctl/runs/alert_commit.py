"""Recording an alert in etcd. An API server and the controller may both do so; the alert's key makes it apply once."""

from collections.abc import Awaitable, Callable, Mapping, Sequence

from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Outcome, StoreUnavailableError, Transaction, TransactionResult
from runctl.model.control import Alert, AlertRecord, DumpRecord
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick, to_ticks
from runctl.runs.change import ControlChange
from runctl.runs.dumps import is_duplicate, record_alert
from runctl.runs.tables import ALERTS, CONTROL, DUMPS, build_alert_key

MAX_ATTEMPT_COUNT = 50
ALERT_ID_RETENTION_S = 30 * 86400.0
_DUMP_PAGE_SIZE = 100
# The most alerts in one transaction. It bounds the transaction's size, and the time for which it blocks the event loop.
MAX_BATCH_SIZE = 50


class AttemptLimitError(StoreUnavailableError):
    """No attempt is known to have applied, normally because other commits changed the control key."""


async def commit_held_alerts(
    mirror: Mirror,
    commit: Callable[[Transaction], Awaitable[TransactionResult]],
    spec: ClusterSpec,
    alerts: Sequence[Alert],
    present_tick: Tick | None,
) -> dict[Alert, AlertRecord]:
    """Like `commit_alerts`, for alerts that a server may have held for so long that their IDs' keys are deleted."""
    records = {}
    for alert in alerts:
        is_old = present_tick is not None and alert.stop_tick < present_tick - to_ticks(ALERT_ID_RETENTION_S)
        if is_old and (dump := await _find_dump(mirror, alert)):
            records[alert] = AlertRecord(alert, dump.number)
    return records | await commit_alerts(mirror, commit, spec, [alert for alert in alerts if alert not in records])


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
    is_covered = (
        dump.is_drill == alert.is_drill and dump.start_tick <= alert.start_tick and alert.stop_tick <= dump.stop_tick
    )
    return is_covered or any(listed.key == alert.key and is_duplicate(alert, listed) for listed in dump.alerts)


async def commit_alert(
    mirror: Mirror,
    commit: Callable[[Transaction], Awaitable[TransactionResult]],
    spec: ClusterSpec,
    alert: Alert,
    max_attempt_count: int = MAX_ATTEMPT_COUNT,
) -> AlertRecord:
    """Return the record of the alert's ID, or raise StoreUnavailableError. `spec` applies if etcd holds none."""
    return (await _commit_batch(mirror, commit, spec, [alert], max_attempt_count))[alert]


async def commit_alerts(
    mirror: Mirror,
    commit: Callable[[Transaction], Awaitable[TransactionResult]],
    spec: ClusterSpec,
    alerts: Sequence[Alert],
) -> dict[Alert, AlertRecord]:
    """Like `commit_alert` for each of `alerts` in order, with up to MAX_BATCH_SIZE of them in one transaction."""
    records: dict[Alert, AlertRecord] = {}
    for index in range(0, len(alerts), MAX_BATCH_SIZE):
        records |= await _commit_batch(mirror, commit, spec, alerts[index : index + MAX_BATCH_SIZE])
    return records


async def _commit_batch(
    mirror: Mirror,
    commit: Callable[[Transaction], Awaitable[TransactionResult]],
    spec: ClusterSpec,
    alerts: Sequence[Alert],
    max_attempt_count: int = MAX_ATTEMPT_COUNT,
) -> dict[Alert, AlertRecord]:
    spec_view = mirror.get_view(SPEC)
    alert_keys = {build_alert_key(*alert.key) for alert in alerts}
    for _ in range(max_attempt_count):
        mirrored = mirror.get_view(CONTROL).get()
        control_entry, *entries = (await mirror.store.get_keys([CONTROL.build_key(), *sorted(alert_keys)])).entries
        control = CONTROL.decode(control_entry.value) if control_entry.value else None
        # The mirror notices a rollback late. A dump that began in the older store would be cut short by the recovery.
        if mirrored and (control.schedule_version if control else 0) < mirrored.schedule_version:
            raise StoreUnavailableError("it is older than the cluster, and is being recovered")
        records_by_key = {entry.key: ALERTS.decode(entry.value) for entry in entries if entry.value}
        change = ControlChange(control, spec_view.get() or spec, None, alerts[0].source)
        records, used_keys = {}, set()
        for alert in alerts:
            alert_id = _choose_alert_id(alert, records_by_key)
            used_keys.add(key := build_alert_key(alert_id, alert.is_drill))
            if key not in records_by_key:
                change.actor = alert.source
                record_alert(change, replace(alert, id=alert_id, is_provisional=False))
                records_by_key[key] = change.alert_records[-1]
            records[alert] = records_by_key[key]
        if not used_keys <= alert_keys:
            # The key of a second window was not read, and may exist.
            alert_keys |= used_keys
            continue
        if change.is_empty:
            return records
        transaction = change.build_transaction(control_entry.revision, spec_view.get_revision())
        if (await commit(transaction)).outcome is Outcome.APPLIED:
            return records
    raise AttemptLimitError(f"alert {alerts[0].id!r} was not recorded in {max_attempt_count} attempts")


def _choose_alert_id(alert: Alert, records_by_key: Mapping[str, AlertRecord]) -> str:
    """Return an ID that has no record, or whose record `alert` duplicates."""
    alert_id = alert.id
    while record := records_by_key.get(build_alert_key(alert_id, alert.is_drill)):
        if is_duplicate(alert, record.alert):
            break
        # The ID was acknowledged with a second window while etcd was unreachable.
        alert_id = f"{alert_id}@{alert.accepted_tick}"
    return alert_id
