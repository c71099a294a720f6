"""The states of a trigger record."""

from enum import StrEnum


class RecordState(StrEnum):
    COMPLETE = "complete"
    # Some ticks of the window are missing on some slots, and none of them can still arrive.
    INCOMPLETE = "incomplete"
    PENDING = "pending"
