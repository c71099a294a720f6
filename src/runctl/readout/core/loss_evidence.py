"""Which reason a writer gives to the ticks of one slot that have left the ring unsaved."""

from runctl.frontend.outages import RESUME_DELAY_S
from runctl.frontend.replies import RingGeometry
from runctl.log.requests import LogRequest
from runctl.log.shortages import ShortageTracker
from runctl.model.gaps import Gap, GapReason, intersect_gaps, select_gaps
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, ceil_to_grid, floor_to_grid, to_ticks
from runctl.protocol.leases import CaptureState
from runctl.protocol.storage import Priority

# Of the ring's depth. The state is normally recorded with every progress report.
MAX_OBSERVATION_GAP_FRACTION = 0.45


class LossEvidence:
    def __init__(self, is_rebuilding: bool) -> None:
        # See `SlotProgress.outages`.
        self.outages: list[Gap] = []
        self.shortage = ShortageTracker()
        # Of the latest `record_state`.
        self._state_tick = MIN_TICK
        # What full disks last admitted, and the tick before which they explain a loss.
        self._min_priority, self._refusal_tick = Priority.RUN, MIN_TICK
        # The disks are full at present, so they explain any loss.
        self._is_storage_full = False
        # A rebuilt log does not tell a new writer what became of the ticks that had left the ring by then. This is the
        # first later tick, or None until the clock is known.
        self.first_observed_tick: Tick | None = None if is_rebuilding else MIN_TICK

    def record_state(
        self,
        state: CaptureState,
        min_priority: Priority,
        frontend_outages: list[Gap],
        present_tick: Tick,
        ring: RingGeometry,
    ) -> None:
        """`present_tick` is MIN_TICK while the clock is unknown."""
        if self.first_observed_tick is None and present_tick:
            self.first_observed_tick = floor_to_grid(present_tick - ring.depth_ticks, ring.grid_ticks)
        # A process that is stopped or starved hears no other writer, however well those work.
        if present_tick - self._state_tick > MAX_OBSERVATION_GAP_FRACTION * ring.depth_ticks:
            self.shortage.discard_shortage()
        self._state_tick = present_tick
        self.shortage.record_state(state is CaptureState.NO_CAPACITY, present_tick)
        self._is_storage_full = state is CaptureState.STORAGE_FULL
        if self._is_storage_full:
            resume_tick = present_tick - ring.depth_ticks + to_ticks(RESUME_DELAY_S)
            self._min_priority = max(min_priority, Priority.DUMP)
            self._refusal_tick = ceil_to_grid(resume_tick, ring.grid_ticks)
        self.outages = frontend_outages + self.shortage.list_gaps(*ring)

    def attribute_losses(self, request: LogRequest, lost_ranges: list[TickRange]) -> list[Gap]:
        refusal_tick = MAX_TICK if self._is_storage_full else self._refusal_tick
        unsavable = request.list_unsavable_ranges(self.outages, self._min_priority, refusal_tick)
        return intersect_gaps(select_gaps([*unsavable, Gap(MIN_TICK, MAX_TICK, GapReason.RING_OVERRUN)]), lost_ranges)
