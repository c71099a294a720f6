"""Alerts, and the dumps that they start or extend. Nothing here shortens a dump that is not a drill."""

from collections.abc import Iterable, Sequence
from functools import partial

from msgspec.structs import astuple, replace

from runctl.model.control import Alert, AlertRecord, ControlRecord, DumpRecord
from runctl.model.formatting import format_tick
from runctl.model.health import format_names
from runctl.model.identifiers import DumpNumber, SlotId
from runctl.model.schedule import MAX_TRIGGER_AGE_S, list_timely_ranges
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick, ceil_to_grid, floor_to_grid, subtract_ranges, to_ticks
from runctl.runs.change import ControlChange
from runctl.runs.coverage import build_slot_groups, list_record_modules, list_record_slots
from runctl.runs.exclusions import collect_slots, defer_later_exclusions, is_later_exclusion
from runctl.transport.errors import RefusedError

MAX_LISTED_ALERT_COUNT = 20
MAX_TRANSIT_S = 0.5
# How far one API server's estimate of the detector time may be behind another's.
MAX_CLOCK_LAG_S = 0.05
# Twice the time that an API server can wait for etcd before it admits an alert.
EXPIRING_HEADROOM_S = 1.0


def build_alert(
    spec: ClusterSpec, alert_id: str, source: str, trigger_tick: Tick | None, present_tick: Tick, is_drill: bool
) -> Alert:
    """`trigger_tick=None` means `present_tick`."""
    trigger_tick = present_tick if trigger_tick is None else trigger_tick
    oldest_tick = present_tick - to_ticks(max(MAX_TRIGGER_AGE_S, spec.ring_depth_s))
    clamped_tick = min(max(trigger_tick, oldest_tick), present_tick)
    return Alert(
        id=alert_id,
        source=source,
        is_drill=is_drill,
        trigger_tick=trigger_tick,
        # The estimate of the present tick lags slightly, so a difference within one grid interval is not flagged.
        is_clamped=abs(clamped_tick - trigger_tick) > spec.grid_ticks,
        accepted_tick=present_tick,
        start_tick=floor_to_grid(max(0, clamped_tick - to_ticks(spec.dump.pretrigger_s)), spec.grid_ticks),
        stop_tick=ceil_to_grid(present_tick + to_ticks(spec.dump.duration_s), spec.grid_ticks),
    )


def choose_accepted_tick(issued_tick: Tick, present_tick: Tick) -> Tick:
    """A request that arrives promptly is accepted as of `issued_tick`, so all API servers give it the same window."""
    return (
        issued_tick
        if -to_ticks(MAX_CLOCK_LAG_S) <= present_tick - issued_tick <= to_ticks(MAX_TRANSIT_S)
        else present_tick
    )


def renew_acceptance(spec: ClusterSpec, alert: Alert, accepted_tick: Tick) -> Alert:
    renewed = build_alert(spec, alert.id, alert.source, alert.trigger_tick, accepted_tick, alert.is_drill)
    delay_ticks = alert.delay_ticks + accepted_tick - alert.accepted_tick
    return replace(renewed, delay_ticks=delay_ticks, request_id=alert.request_id, is_provisional=alert.is_provisional)


def build_expiring_alert(spec: ClusterSpec, alert: Alert) -> Alert | None:
    """Return a provisional alert for the ticks of `alert` that leave the ring within EXPIRING_HEADROOM_S, if any."""
    safe_tick = alert.accepted_tick - to_ticks(max(0.0, spec.ring_depth_s - EXPIRING_HEADROOM_S))
    stop_tick = min(ceil_to_grid(safe_tick, spec.grid_ticks), alert.stop_tick)
    return replace(alert, stop_tick=stop_tick, is_provisional=True) if alert.start_tick < stop_tick else None


def sort_acceptances(alerts: Iterable[Alert]) -> list[Alert]:
    """Return `alerts` in the order of recording, which is the same in every process."""
    return sorted(alerts, key=lambda alert: (alert.is_provisional, alert.accepted_tick, astuple(alert)))


def move_bridges_first(control: ControlRecord, alerts: Sequence[Alert]) -> list[Alert]:
    """Put those of `alerts` first that connect an open dump with earlier ones, which would else start another dump."""
    bridges = []
    for dump in control.dumps.values():
        if dump.is_closed or dump.cancelled_by:
            continue
        candidates = [alert for alert in alerts if alert.is_drill == dump.is_drill and not alert.is_provisional]
        start_tick = dump.start_tick
        while overlapping := [alert for alert in candidates if alert.start_tick < start_tick < alert.stop_tick]:
            bridges.append(min(overlapping, key=lambda alert: alert.start_tick))
            start_tick = bridges[-1].start_tick
    return list(dict.fromkeys([*bridges, *alerts]))


def follows_open_dump(control: ControlRecord, alert: Alert) -> bool:
    """Return whether `alert` begins after an open dump, to which alerts that only the agents hold may connect it."""
    return any(
        dump.is_drill == alert.is_drill and dump.stop_tick <= alert.start_tick
        for dump in control.dumps.values()
        if not (dump.is_closed or dump.cancelled_by)
    )


def is_duplicate(alert: Alert, recorded: Alert) -> bool:
    """A window that a client may have been given is a duplicate only if the `recorded` acceptance covers it."""
    return alert.is_provisional or (recorded.start_tick <= alert.start_tick and alert.stop_tick <= recorded.stop_tick)


def covers_alert(dump: DumpRecord, alert: Alert) -> bool:
    return dump.is_drill == alert.is_drill and dump.start_tick <= alert.start_tick and alert.stop_tick <= dump.stop_tick


def collect_required_slots(spec: ClusterSpec, control: ControlRecord, alert: Alert) -> set[SlotId]:
    """Return the slots that were not excluded from dumps when `alert` was accepted."""
    return spec.slots_by_id.keys() - collect_slots(
        exclusion
        for exclusion in control.exclusions
        if exclusion.applies_to_dumps
        and exclusion.stop_tick >= alert.stop_tick
        and not is_later_exclusion(exclusion, alert, spec.grid_ticks)
    )


def has_dump_ended(control: ControlRecord, number: DumpNumber) -> bool:
    """`control` may be from before the dump began."""
    dump = control.dumps.get(number)
    return bool(dump.is_closed or dump.cancelled_by) if dump else number <= control.last_dump_number


def record_alert(change: ControlChange, alert: Alert) -> DumpNumber:
    """Extend the open dump of the same kind that `alert` overlaps, or else start a dump."""
    overlapping = [
        dump
        for _, dump in sorted(change.control.dumps.items())
        if dump.is_drill == alert.is_drill
        and not (dump.is_closed or dump.cancelled_by)
        and max(dump.start_tick, alert.start_tick) < min(dump.stop_tick, alert.stop_tick)
        and not _requests_removed_slot(change, dump, alert)
    ]
    dump = _extend_dump(change.spec, overlapping[-1], alert) if overlapping else _start_dump(change, alert)
    change.put_record(dump)
    change.update_control(last_alert_tick=max(change.control.last_alert_tick, alert.accepted_tick))
    if not alert.is_drill:
        defer_later_exclusions(change, alert)
    change.alert_records.append(AlertRecord(alert, dump.number))
    verb = "extended" if overlapping else "started"
    message = f"alert {alert.id} {verb} {'drill' if alert.is_drill else 'dump'} {dump.number}"
    if alert.is_clamped:
        message += f"; its trigger time of {format_tick(alert.trigger_tick, change.spec.utc_offset_s)} was clamped"
    change.add_event(f"dump_{verb}", message, actor=alert.source, dump_number=dump.number)
    return dump.number


def cancel_drill(change: ControlChange, number: DumpNumber) -> None:
    dump = change.control.dumps.get(number)
    if dump is None or dump.is_closed or dump.cancelled_by:
        raise RefusedError(f"dump {number} is not in progress; see `runctl get dumps`")
    if not dump.is_drill:
        raise RefusedError(f"dump {number} is not a drill, and only a drill can be cancelled")
    stop_tick = min(dump.stop_tick, change.take_tick(min_tick=dump.start_tick + 1))
    windows = tuple(
        replace(window, stop_tick=min(window.stop_tick, stop_tick))
        for window in dump.windows
        if window.start_tick < stop_tick
    )
    change.put_record(replace(dump, stop_tick=stop_tick, windows=windows, cancelled_by=change.actor))
    change.add_event("drill_cancelled", f"cancelled drill {number}", dump_number=number)


def close_dump(change: ControlChange, number: DumpNumber, is_settled: bool) -> None:
    dump = change.control.dumps[number]
    if (dump.is_closed, dump.is_settled) != (True, is_settled):
        change.put_record(replace(dump, is_closed=True, is_settled=is_settled))
        suffix = "" if is_settled else f" with pending ticks; `runctl get gaps --dump {number}` lists them"
        kind = "dump_settled" if dump.is_closed else "dump_ended"
        change.add_event(kind, f"dump {number} has ended{suffix}", dump_number=number)


def warn_of_unchecked_servers(change: ControlChange, servers: Sequence[str]) -> list[str]:
    """Log and return a warning if `change` ends a run's capture now, although a dump may be in progress."""
    warnings = []
    for number, old in change.original.runs.items():
        new = change.control.runs[number]
        is_rollover = change.control.get_partition(new.partition).run_number != number
        if not is_rollover and (new.stop_tick < old.stop_tick or len(new.pauses) > len(old.pauses)):
            warnings.append(
                f"the agents of {format_names(servers)} did not answer; if only they hold an alert, run {number} has "
                "not waited for its dump, which is still captured"
            )
            change.add_event("alerts_unchecked", warnings[-1], run_number=number, servers=tuple(servers))
    return warnings


def mute_source(change: ControlChange, source: str, reason: str) -> None:
    change.update_control(muted_sources={**change.control.muted_sources, source: reason})
    change.add_event("source_muted", f"muted the alerts of {source}: {reason}")


def unmute_source(change: ControlChange, source: str) -> None:
    muted_sources = dict(change.control.muted_sources)
    if muted_sources.pop(source, None) is None:
        raise RefusedError(f"alert source {source!r} is not muted; muted sources: {', '.join(muted_sources) or 'none'}")
    change.update_control(muted_sources=muted_sources)
    change.add_event("source_unmuted", f"unmuted the alerts of {source}")


def _requests_removed_slot(change: ControlChange, dump: DumpRecord, alert: Alert) -> bool:
    """Return whether extending `dump` by `alert` would request ticks of a slot that has left the configuration.

    Such a slot has no writer and no controller, so those ticks would be neither saved nor recorded as lost.
    """
    exclusions = [exclusion for exclusion in change.control.exclusions if exclusion.applies_to_dumps]
    for slot in set(list_record_slots(dump)) - change.spec.slots_by_id.keys():
        excluded = [(exclusion.start_tick, exclusion.stop_tick) for exclusion in exclusions if slot in exclusion.slots]
        if subtract_ranges([(alert.start_tick, alert.stop_tick)], [(dump.start_tick, dump.stop_tick), *excluded]):
            return True
    return False


def _start_dump(change: ControlChange, alert: Alert) -> DumpRecord:
    number = DumpNumber(change.control.last_dump_number + 1)
    change.update_control(last_dump_number=number)
    slot_groups = build_slot_groups(change.spec.slots)
    run_types: dict[str, str | None] = dict.fromkeys(group.module for group in slot_groups)
    # The sender's estimate of the tick can precede a run that had already started. The earliest such run counts.
    accepted_tick = ceil_to_grid(alert.accepted_tick, change.spec.grid_ticks)
    for _, run in sorted(change.control.runs.items(), reverse=True):
        if run.start_tick - to_ticks(MAX_TRANSIT_S) <= accepted_tick < run.stop_tick:
            run_types |= dict.fromkeys(list_record_modules(run), run.settings.run_type)
    return DumpRecord(
        number=number,
        start_tick=alert.start_tick,
        stop_tick=alert.stop_tick,
        is_drill=alert.is_drill,
        alerts=(alert,),
        alert_count=1,
        windows=(alert.build_window(),),
        slot_groups=slot_groups,
        run_types=run_types,
    )


def _extend_dump(spec: ClusterSpec, dump: DumpRecord, alert: Alert) -> DumpRecord:
    windows = list(dump.windows)
    if alert.start_tick < dump.start_tick:
        windows.insert(0, replace(alert.build_window(), stop_tick=dump.start_tick))
    if alert.accepted_tick > dump.stop_tick:
        windows.append(replace(alert.build_window(), start_tick=dump.stop_tick))
    elif alert.stop_tick > dump.stop_tick:
        windows[-1] = replace(windows[-1], stop_tick=alert.stop_tick)
    # An alert that is recorded after a later one can be in time for ticks that the later one requested too late.
    list_timely = partial(list_timely_ranges, ring_depth_ticks=to_ticks(spec.ring_depth_s), grid_ticks=spec.grid_ticks)
    if subtract_ranges(list_timely([alert.build_window()]), list_timely(windows)):
        windows.insert(0, alert.build_window())
    # `apply` adds no slot to a dump whose window has ended.
    added_slots = sorted(spec.slots_by_id.keys() - set(list_record_slots(dump)))
    return replace(
        dump,
        slot_groups=dump.slot_groups + build_slot_groups(spec.slots_by_id[slot] for slot in added_slots),
        start_tick=min(dump.start_tick, alert.start_tick),
        stop_tick=windows[-1].stop_tick,
        alerts=(*dump.alerts, alert)[:MAX_LISTED_ALERT_COUNT],
        alert_count=dump.alert_count + 1,
        windows=tuple(windows),
    )
