"""The text that names what was at fault in a dead interval, such as "slots 0-3; storage". Its length is bounded."""

import re
from collections.abc import Iterable, Set

from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId
from runctl.model.names import parse_slots

# A longer list of slots is stored as their count.
MAX_SLOT_LIST_LENGTH = 40
MAX_NAME_COUNT = 4
OMITTED_NAMES = "and others"
SEPARATOR = "; "


def format_slot_subject(slots: Set[SlotId]) -> str:
    ranges = format_slots(slots)
    return f"slots {ranges}" if len(ranges) <= MAX_SLOT_LIST_LENGTH else f"{len(slots)} slots"


def merge_subjects(subjects: Iterable[str]) -> str:
    """Return a subject that covers all of `subjects`. Slots that were only counted give a lower bound."""
    distinct_subjects = set(filter(None, subjects))
    if len(distinct_subjects) <= 1:
        return "".join(distinct_subjects)
    slots, names, slot_counts = set[SlotId](), set[str](), []
    for part in SEPARATOR.join(distinct_subjects).split(SEPARATOR):
        if match := re.fullmatch(r"slots ([0-9,-]+)", part):
            slots.update(parse_slots(match[1]))
        elif match := re.fullmatch(r"(?:at least )?([0-9]+) slots", part):
            slot_counts.append(int(match[1]))
        else:
            names.add(part)
    parts = sorted(names - {OMITTED_NAMES})[:MAX_NAME_COUNT]
    if len(parts) < len(names):
        parts.append(OMITTED_NAMES)
    if slot_counts:
        parts.insert(0, f"at least {max(len(slots), *slot_counts)} slots")
    elif slots:
        parts.insert(0, format_slot_subject(slots))
    return SEPARATOR.join(parts)
