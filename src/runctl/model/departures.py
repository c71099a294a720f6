"""When slots left the configuration or their partition. A follower that had them reads them up to that tick.

The record is a part of the spec, so it needs no generation numbers, and a recovery restores it with the spec.
"""

from msgspec.structs import replace

from runctl.model.identifiers import SlotId
from runctl.model.slot_ranges import compress_slots, expand_slots
from runctl.model.spec import ClusterSpec, SlotDeparture
from runctl.model.ticks import MIN_TICK, Tick


def extend_departures(old_spec: ClusterSpec, new_spec: ClusterSpec, tick: Tick) -> tuple[SlotDeparture, ...]:
    """Return the `departures` of `new_spec`, which replaces `old_spec` at `tick`.

    Each slot keeps only its latest departure, and its latest from the partition of each declared process.
    """
    new_partitions = _map_slot_partitions(new_spec)
    old_partitions = _map_slot_partitions(old_spec)
    slots = {slot for slot, partition in old_partitions.items() if new_partitions.get(slot) != partition}
    old_names = {process.name: process.partition for process in old_spec.processes}
    slots_by_process: dict[str | None, set[SlotId]] = {None: slots}
    for process in new_spec.processes:
        slots_by_process[process.name] = {
            slot
            for slot in slots
            if old_partitions[slot] == old_names.get(process.name) and new_partitions.get(slot) != process.partition
        }
    departures = [
        replace(
            entry, slot_ranges=compress_slots(set(expand_slots(entry.slot_ranges)) - slots_by_process[entry.process])
        )
        for entry in old_spec.departures
        if entry.process in slots_by_process
    ]
    order_tick = Tick(max(tick, find_latest_departure_tick(old_spec) + 1))
    departures += [
        SlotDeparture(compress_slots(group), tick, name, order_tick) for name, group in slots_by_process.items()
    ]
    return tuple(entry for entry in departures if entry.slot_ranges)


def find_latest_departure_tick(spec: ClusterSpec) -> Tick:
    return max((entry.order_tick for entry in spec.departures), default=MIN_TICK)


def list_departed_slots(spec: ClusterSpec, process_name: str | None, after_tick: Tick) -> set[SlotId]:
    """Return the slots that left the partition of `process_name`, or with None any, after `after_tick`.

    That is an `order_tick`, as is the result of `find_latest_departure_tick`.
    """
    entries = (entry for entry in spec.departures if entry.process == process_name and entry.order_tick > after_tick)
    return {slot for entry in entries for slot in expand_slots(entry.slot_ranges)}


def _map_slot_partitions(spec: ClusterSpec) -> dict[SlotId, str]:
    names = {module: partition.name for partition in spec.partitions for module in partition.modules}
    return {slot.slot: names.get(slot.module, "") for slot in spec.slots}
