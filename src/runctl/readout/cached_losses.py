"""Carries the reasons of uncommitted losses over a restart. It does no I/O.

Once a gap has left the ring, a new writer cannot learn its reason from the front-end. Without a controller, only the
slot's writers know it, and they can all restart.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from weakref import WeakSet

from runctl.log.writer import LogWriter
from runctl.model.blocks import LogId
from runctl.model.gaps import Gap, GapReason, LogGap, clip_gaps
from runctl.model.identifiers import SlotId
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.protocol.leases import Assignment
from runctl.readout.core.slot import CapturedSlot


class CachedLosses:
    def __init__(self, cached: Iterable[LogGap]) -> None:
        self._losses: dict[LogId, list[Gap]] = defaultdict(list)
        for slot, stream, gap in cached:
            self._losses[slot, stream].append(gap)
        self._restored_writers: WeakSet[LogWriter] = WeakSet()

    def list_unrestored_losses(self, captures: Mapping[SlotId, CapturedSlot], present_tick: Tick) -> list[LogGap]:
        """Return the cached losses of the writers that are new since the previous call."""
        losses = []
        for (slot, stream), gaps in self._losses.items():
            writer = captures[slot].writers.get(stream) if slot in captures else None
            if writer and writer not in self._restored_writers:
                # The previous process may have had a clock that was ahead.
                losses += [LogGap(slot, stream, gap) for gap in clip_gaps(gaps, MIN_TICK, present_tick)]
        return losses

    def collect_losses(self, assignment: Assignment, captures: Mapping[SlotId, CapturedSlot]) -> list[LogGap]:
        """Return what the cache must hold. The writers must have the result of `list_unrestored_losses`.

        A slot of `assignment` has no capture until its lease has been resumed.
        """
        previous, self._losses = self._losses, {}
        for slot in assignment.slots:
            capture = captures.get(slot.spec.slot)
            for stream, first_tick in slot.first_ticks.items():
                losses = previous.get(log := (slot.spec.slot, stream), [])
                if capture and (writer := capture.writers.get(stream)):
                    self._restored_writers.add(writer)
                    # A new writer gives this reason to any tick that has left the ring.
                    losses = [loss for loss in writer.losses if loss.reason is not GapReason.RING_OVERRUN]
                if losses:
                    self._losses[log] = clip_gaps(losses, first_tick, MAX_TICK)
        return [LogGap(*log, loss) for log, losses in self._losses.items() for loss in losses]
