"""Recording an alert in etcd. An API server and the controller may both do so; the alert's key makes it apply once."""

from collections.abc import Awaitable, Callable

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


async def commit_held_alert(
    mirror: Mirror,
    commit: Callable[[Transaction], Awaitable[TransactionResult]],
    spec: ClusterSpec,
    alert: Alert,
    present_tick: Tick | None,
) -> AlertRecord:
    """Like `commit_alert`, for an alert that a server may have held for so long that the key of its ID is deleted."""
    if present_tick is not None and alert.stop_tick < present_tick - to_ticks(ALERT_ID_RETENTION_S):
        start_key = DUMPS.prefix
        while entries := (await mirror.store.get_range(start_key, DUMPS.prefix_end, limit=_DUMP_PAGE_SIZE)).entries:
            for dump in (DUMPS.decode(entry.value) for entry in entries if entry.value):
                if _includes_alert(dump, alert):
                    return AlertRecord(alert, dump.number)
            start_key = entries[-1].key + "\0"
    return await commit_alert(mirror, commit, spec, alert)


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
) -> AlertRecord:
    """Return the record of the alert's ID, or raise StoreUnavailableError. `spec` applies if etcd holds none."""
    spec_view = mirror.get_view(SPEC)
    for _ in range(MAX_ATTEMPT_COUNT):
        keys = [CONTROL.build_key(), build_alert_key(alert.id, alert.is_drill)]
        mirrored = mirror.get_view(CONTROL).get()
        control_entry, alert_entry = (await mirror.store.get_keys(keys)).entries
        control = CONTROL.decode(control_entry.value) if control_entry.value else None
        # The mirror notices a rollback late. A dump that began in the older store would be cut short by the recovery.
        if mirrored and (control.schedule_version if control else 0) < mirrored.schedule_version:
            raise StoreUnavailableError("it is older than the cluster, and is being recovered")
        if alert_entry.value:
            if is_duplicate(alert, (recorded := ALERTS.decode(alert_entry.value)).alert):
                return recorded
            # The ID was acknowledged with a second window while etcd was unreachable.
            alert = replace(alert, id=f"{alert.id}@{alert.accepted_tick}")
            continue
        change = ControlChange(control, spec_view.get() or spec, None, alert.source)
        record_alert(change, replace(alert, is_provisional=False))
        transaction = change.build_transaction(control_entry.revision, spec_view.get_revision())
        if (await commit(transaction)).outcome is Outcome.APPLIED:
            return change.alert_records[0]
    raise StoreUnavailableError(f"alert {alert.id!r} was not recorded in {MAX_ATTEMPT_COUNT} attempts")
