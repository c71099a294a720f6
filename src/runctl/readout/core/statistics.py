"""The rates and the lag of one slot, and who saves it, as one of its writers sees them."""

import math
from collections.abc import Iterable

from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK, to_seconds

AVERAGING_S = 1.0


class SlotStatistics:
    def __init__(self, streams: Iterable[Stream]) -> None:
        # What this writer saves, by stream: since the last update, and per second.
        self._saved_bytes = dict.fromkeys(streams, 0)
        self.bytes_per_s = dict.fromkeys(self._saved_bytes, 0.0)
        # The recent bytes that this writer, and that any writer, saved first, as of `_share_time`.
        self._own_bytes = self._total_bytes = 0.0
        self._share_time = -math.inf
        # When a helper last saved a tick first, while this writer was leading.
        self.help_time = -math.inf
        # The extremes since `take_lag`.
        self._peak_age_ticks, self._min_headroom_ticks = 0, int(MAX_TICK)

    @property
    def has_lag_sample(self) -> bool:
        return self._min_headroom_ticks != MAX_TICK

    def record_save(self, stream: Stream, byte_count: int) -> None:
        self._saved_bytes[stream] += byte_count

    def record_lag(self, age_ticks: int, headroom_ticks: int) -> None:
        self._peak_age_ticks = max(self._peak_age_ticks, age_ticks)
        self._min_headroom_ticks = min(self._min_headroom_ticks, headroom_ticks)

    def take_lag(self, ring_depth_ticks: int) -> tuple[float, float]:
        """Return the peak unsaved age and the least headroom since the previous call, in seconds."""
        age_ticks, headroom_ticks = self._peak_age_ticks, min(self._min_headroom_ticks, ring_depth_ticks)
        self._peak_age_ticks, self._min_headroom_ticks = 0, MAX_TICK
        return to_seconds(age_ticks), to_seconds(headroom_ticks)

    def update_rates(self, elapsed_s: float) -> None:
        for stream, byte_count in self._saved_bytes.items():
            expected_bytes = self.bytes_per_s[stream] * elapsed_s
            self.bytes_per_s[stream] += (byte_count - expected_bytes) / max(elapsed_s, AVERAGING_S)
            self._saved_bytes[stream] = 0

    def record_shares(self, own_bytes: float, peer_bytes: float, is_helpable: bool, now: float) -> None:
        """`is_helpable` says that `peer_bytes` stem from a helper."""
        if own_bytes or peer_bytes:
            decay = math.exp(2 * (self._share_time - now) / AVERAGING_S)
            self._own_bytes = decay * self._own_bytes + own_bytes
            self._total_bytes = decay * self._total_bytes + own_bytes + peer_bytes
            self._share_time = now
        if peer_bytes and is_helpable:
            self.help_time = now

    def get_saved_share(self, now: float) -> float:
        return self._own_bytes / self._total_bytes if now - self._share_time < 2 * AVERAGING_S else 0.0
