"""Excluding slots from runs and dumps, and including them again."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from runctl.model.control import Alert, ControlRecord
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId
from runctl.model.schedule import Exclusion, Schedule, Window
from runctl.model.ticks import MAX_TICK, Tick
from runctl.runs.change import ControlChange
from runctl.transport.errors import RefusedError

# The reason of the exclusion, without an operator, that covers a slot before its addition and after its removal.
NOT_IN_CONFIGURATION = "not in the configuration"
MAX_EXCLUSION_COUNT = 500


def list_active_exclusions(control: ControlRecord) -> list[Exclusion]:
    """Return the exclusions that operators have made and not ended."""
    return [exclusion for exclusion in control.exclusions if exclusion.stop_tick == MAX_TICK and exclusion.operator]


def collect_fully_excluded_slots(exclusions: Iterable[Exclusion]) -> frozenset[SlotId]:
    """Return the slots that are excluded from runs and dumps until an operator includes them."""
    return collect_slots(entry for entry in exclusions if entry.stop_tick == MAX_TICK and entry.applies_to_dumps)


def exclude_slots(change: ControlChange, slots: frozenset[SlotId], applies_to_dumps: bool, reason: str) -> None:
    """Replaces any earlier exclusion of `slots`."""
    if len(change.control.exclusions) + len(change.control.deferred_exclusions) >= MAX_EXCLUSION_COUNT:
        raise RefusedError(f"the limit of {MAX_EXCLUSION_COUNT} recent exclusions is reached; exclude slots in groups")
    exclusion = Exclusion(
        slots=slots, start_tick=MAX_TICK, applies_to_dumps=applies_to_dumps, operator=change.actor, reason=reason
    )
    _cancel_deferred_exclusions(change, slots)
    if change.must_defer:
        change.update_control(deferred_exclusions=(*change.control.deferred_exclusions, exclusion))
    else:
        begin_exclusion(change, replace(exclusion, start_tick=change.take_tick()))
    scope = ("runs and dumps" if applies_to_dumps else "runs") + (" after the dump" if change.must_defer else "")
    message = f"excluded slots {format_slots(slots)} from {scope}: {reason}"
    change.add_event("slots_excluded", message, slots=tuple(sorted(slots)))


def include_slots(change: ControlChange, slots: frozenset[SlotId], reason: str) -> None:
    exclusions = [*list_active_exclusions(change.control), *change.control.deferred_exclusions]
    excluded_slots = slots & collect_slots(exclusions)
    if not excluded_slots:
        raise RefusedError(f"slots {format_slots(slots)} are not excluded; see `runctl get exclusions`")
    end_exclusions(change, excluded_slots, change.take_tick())
    message = f"included slots {format_slots(excluded_slots)}" + (f": {reason}" if reason else "")
    change.add_event("slots_included", message, slots=tuple(sorted(excluded_slots)))


def apply_deferred_exclusions(change: ControlChange) -> None:
    if change.present_tick is not None and not change.must_defer:
        for exclusion in change.control.deferred_exclusions:
            begin_exclusion(change, replace(exclusion, start_tick=change.take_tick(change.get_dump_stop_tick())))


def is_later_exclusion(exclusion: Exclusion, alert: Alert | Window, grid_ticks: int) -> bool:
    """An earlier command's tick can exceed `accepted_tick`: it is rounded up, and another server's clock gave it."""
    return exclusion.start_tick > alert.accepted_tick + 2 * grid_ticks


def defer_later_exclusions(change: ControlChange, alert: Alert) -> None:
    """Make the exclusions that began between the acceptance of `alert` and its recording wait for its dump."""
    exclusions, deferred = [], []
    alerts = [other for dump in change.control.dumps.values() for other in dump.alerts]
    passed_tick = max([change.control.last_tick, *(other.accepted_tick for other in alerts)])
    for exclusion in change.control.exclusions:
        is_later = is_later_exclusion(exclusion, alert, change.spec.grid_ticks)
        shortens_dump = (
            is_later and exclusion.operator and exclusion.applies_to_dumps and exclusion.start_tick < alert.stop_tick
        )
        # A slot that has left the configuration stays excluded, because nothing would save it or record its loss.
        if shortens_dump and (removed_slots := exclusion.slots.difference(change.spec.slots_by_id)):
            exclusions.append(replace(exclusion, slots=removed_slots))
            if not (exclusion := replace(exclusion, slots=exclusion.slots - removed_slots)).slots:
                continue
        # After the window of `alert`, writers were right to skip the slots, and those ticks may have left the ring.
        if shortens_dump and alert.stop_tick < min(passed_tick, exclusion.stop_tick):
            exclusions.append(replace(exclusion, applies_to_dumps=False, stop_tick=alert.stop_tick))
            exclusions.append(replace(exclusion, start_tick=alert.stop_tick))
            continue
        exclusions.append(replace(exclusion, applies_to_dumps=False) if shortens_dump else exclusion)
        if shortens_dump and exclusion.stop_tick == MAX_TICK:
            deferred.append(replace(exclusion, start_tick=MAX_TICK))
    change.update_control(
        exclusions=tuple(exclusions), deferred_exclusions=(*deferred, *change.control.deferred_exclusions)
    )


def add_alert_windows(schedule: Schedule, windows: Sequence[Window], grid_ticks: int) -> Schedule:
    """Return what a writer must capture that holds the `windows` of alerts which etcd may not have recorded.

    An exclusion can commit between an alert's acceptance and its recording, and `defer_later_exclusions` then withdraws
    it from the dump. That can be a ring's depth later, so the writer must not obey such an exclusion meanwhile.
    """
    exclusions = []
    for exclusion in schedule.exclusions:
        deferred = exclusion
        # Once it waits for one alert's window, it also begins after each alert that was accepted within that window.
        for window in sorted(windows, key=lambda window: window.accepted_tick):
            if exclusion.operator and is_later_exclusion(deferred, window, grid_ticks):
                start_tick = min(max(deferred.start_tick, window.stop_tick), exclusion.stop_tick)
                deferred = replace(deferred, start_tick=start_tick)
        if deferred != exclusion:
            exclusions.append(replace(exclusion, applies_to_dumps=False, stop_tick=deferred.start_tick))
        exclusions.append(deferred)
    return replace(schedule, windows=(*schedule.windows, *windows), exclusions=tuple(exclusions))


def begin_exclusion(change: ControlChange, exclusion: Exclusion) -> None:
    end_exclusions(change, exclusion.slots, exclusion.start_tick)
    change.update_control(exclusions=(*change.control.exclusions, exclusion))


def end_exclusions(change: ControlChange, slots: frozenset[SlotId], stop_tick: Tick) -> None:
    """End the open and deferred exclusions of `slots`. An exclusion that also lists other slots is split."""
    parts: list[Exclusion] = []
    for exclusion in change.control.exclusions:
        if exclusion.stop_tick == MAX_TICK:
            parts.append(replace(exclusion, slots=exclusion.slots & slots, stop_tick=stop_tick))
            parts.append(replace(exclusion, slots=exclusion.slots - slots))
        else:
            parts.append(exclusion)
    change.update_control(
        exclusions=tuple(
            exclusion for exclusion in parts if exclusion.slots and exclusion.start_tick < exclusion.stop_tick
        )
    )
    _cancel_deferred_exclusions(change, slots)


def collect_slots(exclusions: Iterable[Exclusion]) -> frozenset[SlotId]:
    return frozenset(slot for exclusion in exclusions for slot in exclusion.slots)


def _cancel_deferred_exclusions(change: ControlChange, slots: frozenset[SlotId]) -> None:
    remaining = (replace(exclusion, slots=exclusion.slots - slots) for exclusion in change.control.deferred_exclusions)
    change.update_control(deferred_exclusions=tuple(exclusion for exclusion in remaining if exclusion.slots))
