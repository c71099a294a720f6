"""Which slots have the streams `triggered` and `decisions`."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from operator import itemgetter

from msgspec.structs import replace

from runctl.model.identifiers import Address, SlotId, Stream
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
        domains = spec.failure_domains_by_frontend
        # Streams cannot change during a run, so the recorders stay until too few of them, or of their domains, remain.
        recorders = [slot for slot in slots if Stream.DECISIONS in streams[slot.slot]]
        used_domains = {domains[slot.frontend] for slot in recorders}
        added_slots = []
        if len(recorders) < MIN_RECORDER_COUNT:
            added_slots = _select_recorders(slots, domains)
        elif len(used_domains) < MIN_RECORDER_COUNT:
            added_slots = [slot.slot for slot in slots if domains[slot.frontend] not in used_domains][:1]
        for slot_id in added_slots:
            streams[slot_id].add(Stream.DECISIONS)
    return replace(spec, slots=tuple(_set_trigger_streams(slot, streams.get(slot.slot, ())) for slot in spec.slots))


def spread_frontends(slots: Iterable[SlotSpec], domains: Mapping[Address, str]) -> list[SlotSpec]:
    """Return the first of `slots` on each front-end, in an order that begins with one from each domain."""
    domain_sizes: Counter[str] = Counter()
    ranked_slots: dict[Address, tuple[int, SlotSpec]] = {}
    for slot in slots:
        if slot.frontend not in ranked_slots:
            ranked_slots[slot.frontend] = domain_sizes[domains[slot.frontend]], slot
            domain_sizes[domains[slot.frontend]] += 1
    return [slot for _, slot in sorted(ranked_slots.values(), key=itemgetter(0))]


def _select_recorders(slots: Sequence[SlotSpec], domains: Mapping[Address, str]) -> list[SlotId]:
    """Return the lowest slot of each of the chosen front-ends, and the highest slot too if there is only one."""
    first_slots = [slot.slot for slot in spread_frontends(slots, domains)[:MAX_RECORDER_COUNT]]
    return first_slots if len(first_slots) >= MIN_RECORDER_COUNT else [*first_slots, slots[-1].slot]


def _set_trigger_streams(slot: SlotSpec, streams: Collection[Stream]) -> SlotSpec:
    return replace(slot, streams=(*slot.declared_streams, *(stream for stream in Stream if stream in streams)))
