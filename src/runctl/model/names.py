"""Names and slot lists as users write them."""

import difflib
import re
import unicodedata
from collections.abc import Iterable

from runctl.model.identifiers import SlotId

MAX_NAME_BYTES = 63
MAX_SLOT_ID = 2**32 - 1
MAX_SLOT_COUNT = 20_000
# With a replica's name, it names that replica as an operator or as a source of alerts.
REPLICA_PRINCIPAL_PREFIX = "process/"
_MAX_LISTED_NAMES = 12


def validate_name(name: str) -> str:
    """Return `name` in Unicode NFC form. Raise ValueError unless it is safe as a file name and in an etcd key."""
    name = unicodedata.normalize("NFC", name)
    has_safe_characters = all(character in "._-" or unicodedata.category(character)[0] in "LMN" for character in name)
    if not (name[:1].isalnum() and has_safe_characters and len(name.encode()) <= MAX_NAME_BYTES):
        raise ValueError(
            f"invalid name {name[:100]!r}: a name starts with a letter or digit, contains only letters, digits, "
            f"'.', '_' and '-', and has at most {MAX_NAME_BYTES} bytes"
        )
    return name


def describe_unknown_name(noun: str, name: str, known_names: Iterable[str]) -> str:
    """Return an error message that suggests the closest of `known_names`, or else lists them."""
    candidates = sorted(known_names)
    name = name[:100]
    if matches := difflib.get_close_matches(name, candidates, n=1):
        hint = f"did you mean {matches[0]!r}?"
    elif candidates:
        suffix = ", ..." if len(candidates) > _MAX_LISTED_NAMES else ""
        hint = f"expected one of: {', '.join(candidates[:_MAX_LISTED_NAMES])}{suffix}"
    else:
        hint = "none exists"
    return f"unknown {noun} {name!r}; {hint}"


def parse_slots(text: str) -> list[SlotId]:
    """Parse range notation such as "0-3,7", keeping order and repetitions. Raise ValueError for anything else."""
    slots: list[SlotId] = []
    for part in text.split(","):
        match = re.fullmatch(r"\s*([0-9]{1,10})\s*(?:-\s*([0-9]{1,10})\s*)?", part)
        if match is None:
            raise ValueError(f"invalid slot list {text[:100]!r}: expected slot numbers and ranges, such as 0-3,7")
        first, last = int(match[1]), int(match[2] or match[1])
        if not first <= last <= MAX_SLOT_ID:
            raise ValueError(f"invalid slot range {part.strip()!r}: expected first <= last <= {MAX_SLOT_ID}")
        if len(slots) + last - first >= MAX_SLOT_COUNT:
            raise ValueError(f"slot list {text[:100]!r} exceeds the limit of {MAX_SLOT_COUNT} slots")
        slots += map(SlotId, range(first, last + 1))
    return slots
