"""Which writers must confirm a transition, because they would lose data if they did not learn of it."""

from runctl.model.control import ControlRecord
from runctl.model.identifiers import SlotId, Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, Tick
from runctl.runs.coverage import derive_schedule


def list_opened_slots(spec: ClusterSpec, old: ControlRecord, new: ControlRecord) -> list[SlotId]:
    """Return the slots that a run's window includes in `new` but not in `old`: after a start, resume or include."""
    old_slots = _collect_slots_by_open_window(spec, old)
    opened_slots: set[SlotId] = set()
    for window_key, slots in _collect_slots_by_open_window(spec, new).items():
        opened_slots |= slots - old_slots.get(window_key, set())
    return sorted(opened_slots)


def _collect_slots_by_open_window(spec: ClusterSpec, control: ControlRecord) -> dict[tuple[Stream, Tick], set[SlotId]]:
    """The key is a window's stream and start tick."""
    excluded = {slot for exclusion in control.exclusions if exclusion.stop_tick == MAX_TICK for slot in exclusion.slots}
    slots_by_window: dict[tuple[Stream, Tick], set[SlotId]] = {}
    for window in derive_schedule(control).windows:
        if window.stop_tick == MAX_TICK and window.modules:
            slots = {slot.slot for slot in spec.slots if slot.module in window.modules}
            slots_by_window.setdefault((window.stream, window.start_tick), set()).update(slots - excluded)
    return slots_by_window
