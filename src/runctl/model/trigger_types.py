"""The declared types of triggered readout."""

from msgspec import Struct

from runctl.model.slot_ranges import SlotRanges
from runctl.model.ticks import Tick, TickRange, to_ticks

# The default `max_rate_hz` is the lower of this rate and the rate at which the windows cover this share of the time.
DEFAULT_MAX_RATE_HZ = 100.0
DEFAULT_MAX_DUTY_CYCLE = 0.5
# The limit of `before_s + after_s`, as a share of `ring_depth_s`. The rest of the ring is for the decision's latency.
MAX_WINDOW_RING_FRACTION = 0.25


class TriggerTypeSpec(Struct, frozen=True, kw_only=True):
    name: str
    before_s: float
    after_s: float
    # The slots of a decision that names none. None means every slot.
    slots: SlotRanges | None = None
    # One decision in `prescale` is read out.
    prescale: int = 1
    # The limit of the decisions that pass the prescale, for the whole cluster.
    max_rate_hz: float = DEFAULT_MAX_RATE_HZ

    @property
    def window_s(self) -> float:
        return self.before_s + self.after_s

    def compute_window(self, tick: int) -> TickRange:
        return Tick(tick - to_ticks(self.before_s)), Tick(tick + to_ticks(self.after_s))


def compute_default_max_rate(window_s: float) -> float:
    return min(DEFAULT_MAX_RATE_HZ, DEFAULT_MAX_DUTY_CYCLE / window_s)
