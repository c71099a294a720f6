"""Which dumps a server knows, and what it says about them. Nothing here does I/O.

Without etcd, a dump has no number and consists of the alerts that this server has acknowledged. So a dump is named by
its first alert, and a record or alert that overlaps it is the same dump.
"""

from dataclasses import dataclass, field
from enum import StrEnum
from itertools import chain
from typing import NamedTuple

from runctl.model.control import Alert, DumpRecord
from runctl.model.formatting import format_slot_time, format_tick
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick
from runctl.model.webhooks import Severity
from runctl.node.webhook import Notification


class DumpEvent(StrEnum):
    STARTED = "started"
    # It has ended, and some of its ticks are not known to be saved or lost.
    PENDING = "pending"
    COMPLETE = "complete"
    INCOMPLETE = "incomplete"


class DumpOutcome(NamedTuple):
    """Both are sums over slots."""

    lost_ticks: int
    pending_ticks: int

    @property
    def event(self) -> DumpEvent:
        if self.lost_ticks:
            return DumpEvent.INCOMPLETE
        return DumpEvent.PENDING if self.pending_ticks else DumpEvent.COMPLETE


@dataclass(eq=False)
class KnownDump:
    first_alert: Alert
    start_tick: Tick
    stop_tick: Tick
    record: DumpRecord | None = None
    # Each announced event, with the `stop_tick` that it had. A further alert can extend a dump after its outcome.
    announced_ticks: dict[DumpEvent, Tick] = field(default_factory=dict)

    def has_announced(self, event: DumpEvent) -> bool:
        return self.announced_ticks.get(event) == self.stop_tick

    @property
    def is_decided(self) -> bool:
        return self.has_announced(DumpEvent.COMPLETE) or self.has_announced(DumpEvent.INCOMPLETE)

    def overlaps_window(self, other: Alert | DumpRecord) -> bool:
        is_same_kind = self.first_alert.is_drill == other.is_drill
        return is_same_kind and max(self.start_tick, other.start_tick) < min(self.stop_tick, other.stop_tick)


def add_record(dumps: list[KnownDump], record: DumpRecord) -> KnownDump:
    recorded = (dump for dump in dumps if dump.record and dump.record.alerts[0] == record.alerts[0])
    unrecorded = (dump for dump in dumps if dump.record is None and dump.overlaps_window(record))
    dump = next(chain(recorded, unrecorded), None)
    if dump is None:
        dumps.append(dump := KnownDump(record.alerts[0], record.start_tick, record.stop_tick, record))
    elif dump.record != record:
        dump.start_tick, dump.stop_tick, dump.record = record.start_tick, record.stop_tick, record
    return dump


def add_unrecorded_alert(dumps: list[KnownDump], alert: Alert) -> None:
    open_dumps = (dump for dump in dumps if not (dump.record and (dump.record.is_closed or dump.record.cancelled_by)))
    if dump := next((dump for dump in open_dumps if dump.overlaps_window(alert)), None):
        dump.start_tick, dump.stop_tick = min(dump.start_tick, alert.start_tick), max(dump.stop_tick, alert.stop_tick)
    else:
        dumps.append(KnownDump(alert, alert.start_tick, alert.stop_tick))


def build_dump_notification(
    spec: ClusterSpec, dump: KnownDump, outcome: DumpOutcome | None, now: float
) -> Notification:
    """Without `outcome`, describe the start."""
    alert, event = dump.first_alert, outcome.event if outcome else DumpEvent.STARTED
    number = dump.record.number if dump.record else None
    kind = "drill" if alert.is_drill else "dump"
    name = ("drill" if alert.is_drill else "supernova dump") + (f" {number}" if number else "")
    name += f" of alert {alert.id}"
    remedy = f"see `runctl describe dump {number}`" if number else "restore the control plane; see `runctl get dumps`"
    if outcome is None:
        trigger_time = format_tick(alert.trigger_tick, spec.utc_offset_s)
        cause = f"{name} has started: {alert.source} gave the trigger time {trigger_time}"
        remedy = f"do no maintenance until it has ended; {remedy}"
    elif event is DumpEvent.COMPLETE:
        cause = f"{name} is complete"
    elif event is DumpEvent.INCOMPLETE:
        bound = "at least " if outcome.pending_ticks else ""
        cause = f"{name} is incomplete: it has lost {bound}{format_slot_time(outcome.lost_ticks)}"
    else:
        cause = f"{name} has ended, and {format_slot_time(outcome.pending_ticks)} are not known to be saved yet"
    severity = Severity.CRITICAL
    if alert.is_drill:
        severity = Severity.WARNING if event is DumpEvent.INCOMPLETE else Severity.NOTICE
    fields = {
        "state": "raised",
        "severity": severity,
        "cause": cause,
        "remedy": remedy,
        "raised_time": now,
        "dump": {
            "event": event,
            "number": number,
            "is_drill": alert.is_drill,
            "alert_id": alert.id,
            "trigger_tick": str(alert.trigger_tick),
            "start_tick": str(dump.start_tick),
            "stop_tick": str(dump.stop_tick),
            "lost_ticks": str(outcome.lost_ticks) if outcome else None,
            "pending_ticks": str(outcome.pending_ticks) if outcome else None,
        },
    }
    key = f"{kind}_{event}/{alert.id}/{dump.stop_tick if outcome else alert.trigger_tick}"
    return Notification(key, severity, fields, f"{cause}\nRemedy: {remedy}")
