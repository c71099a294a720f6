"""Tells a partition's new records from those that a consumer reads for a second time. It does no I/O.

Each connection replays the end of the partition, and after a truncation of the broker's log, the consumer reads it from
its start. That the listener saw the partition's end a moment ago says nothing about the age of those records.
"""

import math
from typing import NamedTuple

# A connection starts this many messages back in each partition. Their age then decides which of them count.
REPLAYED_MESSAGE_COUNT = 1000


class RecordIdentity(NamedTuple):
    """The offset alone is ambiguous, because a recreated topic starts at offset 0 again."""

    offset: int
    timestamp_ms: int
    content_hash: int


class PartitionHistory:
    """It outlives the connections."""

    def __init__(self) -> None:
        # The most recently read records, oldest first. The values are unused.
        self._recent_records: dict[RecordIdentity, None] = {}
        self._newest_timestamp_ms = -math.inf
        # Both are from the last time that the partition was fetched up to its end.
        self._end_offset = 0
        self._end_timestamp_ms = -math.inf

    def add_record(self, record: RecordIdentity) -> bool:
        """Return False if `record` has been read before."""
        is_first_read = record not in self._recent_records
        self._recent_records.pop(record, None)
        self._recent_records[record] = None
        if len(self._recent_records) > REPLAYED_MESSAGE_COUNT:
            del self._recent_records[next(iter(self._recent_records))]
        self._newest_timestamp_ms = max(self._newest_timestamp_ms, record.timestamp_ms)
        return is_first_read

    def record_end(self, end_offset: int) -> None:
        self._end_offset, self._end_timestamp_ms = end_offset, self._newest_timestamp_ms

    def is_after_end(self, record: RecordIdentity) -> bool:
        """Return whether `record` was appended after the last `record_end`.

        Below `_end_offset`, it is either older than the first replay or in a recreated topic. Its timestamp decides.
        """
        return record.offset >= self._end_offset or record.timestamp_ms > self._end_timestamp_ms
