"""Omits from a slot's progress the extents and losses that its recipient already has.

A late writer changes copysets, is helped and loses ticks, and each of these adds an entry to its logs. If every report
repeated them all, being late would make each report more expensive, and so the writers and the controller later still.
"""

from collections.abc import Hashable
from typing import TypeVar

from msgspec.structs import replace

from runctl.protocol.leases import SlotProgress

EntryT = TypeVar("EntryT", bound=Hashable)

# Up to this many extents and losses of a slot are always repeated, so that an idle standby needs only the last report.
MAX_REPEATED_COUNT = 4


def list_new_entries(entries: list[EntryT], known_entries: list[EntryT]) -> list[EntryT]:
    """Return the `entries` that `known_entries` lacks. It is quick if only the last of those has changed."""
    if entries is known_entries:
        return []
    prefix_length = max(0, len(known_entries) - 1)
    if entries[:prefix_length] == known_entries[:prefix_length]:
        entries, known_entries = entries[prefix_length:], known_entries[prefix_length:]
    known = set(known_entries)
    return [entry for entry in entries if entry not in known]


def subtract_progress(progress: SlotProgress, known: SlotProgress | None) -> SlotProgress:
    """Both arguments are complete. The recipient has `known`, which is None if it has nothing of the slot."""
    if known is None or sum([len(log.extents) + len(log.losses) for log in progress.streams]) <= MAX_REPEATED_COUNT:
        return progress
    if [log.stream for log in progress.streams] != [log.stream for log in known.streams]:
        return progress
    streams = [
        replace(
            log, extents=list_new_entries(log.extents, old.extents), losses=list_new_entries(log.losses, old.losses)
        )
        for log, old in zip(progress.streams, known.streams, strict=True)
    ]
    return replace(progress, streams=streams, is_partial=True)
