"""How many unsaved bytes one process may hold. Time is passed in; there is no I/O.

A process claims about as much as it saves in CLAIM_S. The rest of a backlog stays in the ring, where a faster writer
can take it. Each save enlarges the window by its size, so the window doubles with each round trip until the link or
the disks are saturated.
"""

import math

CLAIM_S = 0.3
# While no other writer helps, claiming less gains nothing, so the window is at least this large.
MIN_UNSHARED_WINDOW_BYTES = 2**20
MIN_WINDOW_BYTES = 2**16
# Each log of a claim costs more CPU time than this much data. A process that is short of CPU time is helped too, and
# with smaller claims it would save less for the same cost, and so need ever more help.
MIN_WINDOW_PER_LOG_BYTES = 10 * 2**10
# Beyond what the latency requires, this much in flight keeps 5 GB/s flowing. More only adds buffers, and a new one
# costs several times as much CPU time as saving its content does.
MAX_PIPELINED_BYTES = 288 * 2**20


class SaveWindow:
    def __init__(self) -> None:
        # What an append takes however small it is. Without it, slow syncs would shrink the window forever.
        self.latency_s = 0.0
        self._min_bytes: float = MIN_UNSHARED_WINDOW_BYTES
        self._recent_bytes = self._save_time = 0.0

    @property
    def duration_s(self) -> float:
        """The time in which a saturated process saves a full window."""
        return CLAIM_S + self.latency_s

    def set_latency(self, latency_s: float) -> None:
        self.latency_s = latency_s

    def set_minimum(self, log_count: int, bytes_per_s: float, flush_interval_s: float, is_helped: bool) -> None:
        """`log_count` and `bytes_per_s` are the number and the rate of the process's own logs.

        At an alert the process has saved nothing yet, and a window that had to grow from there would waste a second of
        the look-back's headroom. So a process is assumed to keep up with its logs until another writer has to help.
        """
        if is_helped:
            self._min_bytes = max(bytes_per_s * flush_interval_s, MIN_WINDOW_BYTES)
        else:
            self._min_bytes = max(bytes_per_s * max(CLAIM_S, flush_interval_s), MIN_UNSHARED_WINDOW_BYTES)
        self._min_bytes = max(self._min_bytes, log_count * MIN_WINDOW_PER_LOG_BYTES)

    def record_save(self, byte_count: int, now: float) -> None:
        self._recent_bytes, self._save_time = self._count_recent_bytes(now) + byte_count, now

    def get_size(self, now: float) -> float:
        return max(self._min_bytes, self._count_recent_bytes(now))

    def get_memory_limit(self, now: float) -> float:
        """Return the part of `get_size` that may be read at once. The rest can be claimed, but stays in the ring."""
        size = self.get_size(now)
        return min(size, MAX_PIPELINED_BYTES + size * self.latency_s / self.duration_s)

    def _count_recent_bytes(self, now: float) -> float:
        return self._recent_bytes * math.exp((self._save_time - now) / self.duration_s)
