"""Finds the frames that a self-triggered source has sent and that never arrived. Its timestamps cannot show them."""

from dataclasses import dataclass

# Above this, the sender has restarted or the link was down, and no reordering can explain the jump.
MAX_AWAITED_COUNT = 1024


@dataclass(slots=True)
class Jump:
    # Between the frames on either side of it.
    start_tick: int
    end_tick: int
    missing_count: int


class SequenceTracker:
    """Datagrams may be reordered, so a jump of the sequence number is a loss only once its ticks are due."""

    def __init__(self, modulus: int) -> None:
        self._modulus = modulus
        self._last: tuple[int, int] | None = None
        self._jumps: list[Jump] = []
        self._awaited: dict[int, Jump] = {}

    @property
    def has_frames(self) -> bool:
        return self._last is not None

    def add_frame(self, sequence: int, tick: int) -> None:
        last_sequence, last_tick = self._last or (sequence - 1, tick)
        skipped_count = (sequence - last_sequence - 1) % self._modulus
        # A frame with an earlier number, and no later tick, was overtaken or is a duplicate.
        if skipped_count >= self._modulus // 2 and tick <= last_tick:
            if jump := self._awaited.pop(sequence, None):
                jump.missing_count -= 1
            return
        self._last = sequence, tick
        if skipped_count:
            self._jumps.append(jump := Jump(min(tick, last_tick), max(tick, last_tick) + 1, skipped_count))
            for distance in range(1, min(skipped_count, MAX_AWAITED_COUNT) + 1):
                self._awaited[(sequence - distance) % self._modulus] = jump

    def pop_losses(self, due_tick: int) -> list[Jump]:
        """Return the jumps that start before `due_tick` and still lack frames."""
        if not (due_jumps := [jump for jump in self._jumps if jump.start_tick < due_tick]):
            return []
        self._jumps = [jump for jump in self._jumps if jump.start_tick >= due_tick]
        self._awaited = {sequence: jump for sequence, jump in self._awaited.items() if jump.start_tick >= due_tick}
        return [jump for jump in due_jumps if jump.missing_count]
