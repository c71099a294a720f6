"""The rates of one slot, and who saves it, as one of its writers sees them. Time is passed in; there is no I/O."""

import math
from collections.abc import Iterable

from runctl.model.identifiers import Stream

AVERAGING_S = 1.0


class SlotStatistics:
    def __init__(self, streams: Iterable[Stream]) -> None:
        # What this writer saves, by stream: since the last update, and per second.
        self.saved_bytes = dict.fromkeys(streams, 0)
        self.bytes_per_s = dict.fromkeys(self.saved_bytes, 0.0)
        # The recent bytes that this writer, and that any writer, saved first, as of `_share_time`.
        self._own_bytes = self._total_bytes = 0.0
        self._share_time = -math.inf

    def update_rates(self, elapsed_s: float) -> None:
        for stream, byte_count in self.saved_bytes.items():
            expected_bytes = self.bytes_per_s[stream] * elapsed_s
            self.bytes_per_s[stream] += (byte_count - expected_bytes) / max(elapsed_s, AVERAGING_S)
            self.saved_bytes[stream] = 0

    def record_shares(self, own_bytes: float, peer_bytes: float, now: float) -> None:
        if own_bytes or peer_bytes:
            decay = math.exp(2 * (self._share_time - now) / AVERAGING_S)
            self._own_bytes = decay * self._own_bytes + own_bytes
            self._total_bytes = decay * self._total_bytes + own_bytes + peer_bytes
            self._share_time = now

    def get_saved_share(self, now: float) -> float:
        return self._own_bytes / self._total_bytes if now - self._share_time < 2 * AVERAGING_S else 0.0
