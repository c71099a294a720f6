"""Which slots have the streams `triggered` and `decisions`."""

from collections import defaultdict
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from runctl.model.identifiers import SlotId, Stream
from runctl.model.spec import ClusterSpec, SlotSpec

# The slots of one module that have `decisions`. With two, one may be excluded. With three on distinct front-ends, two
# record each decision while one is down. More would only make the index of a run slower to build.
MIN_RECORDER_COUNT, MAX_RECORDER_COUNT = 2, 3


def assign_trigger_streams(spec: ClusterSpec, previous: ClusterSpec | None = None) -> ClusterSpec:
    """Return `spec` with the streams that its `trigger_types` need. Each slot keeps those of `previous`."""
    streams = {slot.slot: set(slot.trigger_streams) for slot in (previous.slots if previous else ())}
    slots_by_module: defaultdict[str, list[SlotSpec]] = defaultdict(list)
    if spec.trigger_types:
        for slot in spec.slots:
            streams.setdefault(slot.slot, set()).add(Stream.TRIGGERED)
            slots_by_module[slot.module].append(slot)
    for slots in slots_by_module.values():
        # Streams cannot change during a run, so the recorders stay until too few of them remain.
        if sum(Stream.DECISIONS in streams[slot.slot] for slot in slots) < MIN_RECORDER_COUNT:
            for slot_id in _select_recorders(slots):
                streams[slot_id].add(Stream.DECISIONS)
    return replace(spec, slots=tuple(_set_trigger_streams(slot, streams.get(slot.slot, ())) for slot in spec.slots))


def _select_recorders(slots: Sequence[SlotSpec]) -> list[SlotId]:
    """Return the lowest slot of each of the first front-ends, and the highest slot too if there is only one."""
    first_slots = sorted({slot.frontend: slot.slot for slot in reversed(slots)}.values())[:MAX_RECORDER_COUNT]
    return first_slots if len(first_slots) >= MIN_RECORDER_COUNT else [*first_slots, slots[-1].slot]


def _set_trigger_streams(slot: SlotSpec, streams: Collection[Stream]) -> SlotSpec:
    return replace(slot, streams=(*slot.declared_streams, *(stream for stream in Stream if stream in streams)))
