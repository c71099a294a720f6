"""How many trigger records to hold in memory at once. Their sizes range from a kilobyte to gigabytes."""

from runctl.model.ticks import to_ticks

# A batch reads each of its slots for its whole duration, so a longer one would read mostly empty fragments.
MAX_BATCH_TICKS = to_ticks(60)
BATCH_BYTES = 64 * 2**20
# The memory of a fragment's Python objects.
_FRAGMENT_OVERHEAD_BYTES = 500
# Fewer than `decode_cut` caches decisions.
MAX_BATCH_RECORD_COUNT = 4096
# It grows gradually, because the first records may be of a smaller type than the next.
_MAX_GROWTH_FACTOR = 4


class BatchSizer:
    def __init__(self) -> None:
        self.record_count = 1

    def observe_batch(self, record_count: int, fragment_count: int, payload_bytes: int) -> None:
        byte_count = max(1, payload_bytes + fragment_count * _FRAGMENT_OVERHEAD_BYTES)
        limit = min(_MAX_GROWTH_FACTOR * self.record_count, MAX_BATCH_RECORD_COUNT)
        self.record_count = max(1, min(limit, record_count * BATCH_BYTES // byte_count))
