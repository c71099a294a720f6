"""A compact form of a set of slots."""

from collections.abc import Iterable

from runctl.model.identifiers import SlotId

# Inclusive pairs of first and last slot.
SlotRanges = tuple[tuple[int, int], ...]


def compress_slots(slots: Iterable[int]) -> SlotRanges:
    ranges: list[tuple[int, int]] = []
    for slot in sorted(slots):
        first = ranges.pop()[0] if ranges and ranges[-1][1] + 1 == slot else slot
        ranges.append((first, slot))
    return tuple(ranges)


def expand_slots(slot_ranges: SlotRanges) -> list[SlotId]:
    return [SlotId(slot) for first, last in slot_ranges for slot in range(first, last + 1)]
