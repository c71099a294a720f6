"""Follows each change of owner until the ring headroom of its slots has stopped falling.

An owner reports the lowest headroom since its previous report, so the minimum over the reports is exact.
"""

from dataclasses import dataclass, field

from runctl.model.identifiers import Epoch, SlotId
from runctl.protocol.leases import CaptureState, SlotProgress


@dataclass
class Failover:
    """The changes of owner that overlap in time."""

    start_time: float
    min_ring_headroom_s: float
    # False if a slot's lag was unknown at some time, so that its headroom may have been lower.
    is_headroom_known: bool = True
    slots: set[SlotId] = field(default_factory=set)
    servers: set[str] = field(default_factory=set)
    # The new epoch of each slot whose headroom may still be falling.
    unfinished_epochs: dict[SlotId, Epoch] = field(default_factory=dict)
    _previous_headrooms_s: dict[SlotId, float] = field(default_factory=dict)

    def record_move(self, slot: SlotId, epoch: Epoch, servers: list[str]) -> None:
        self.slots.add(slot)
        self.servers.update(servers)
        self.unfinished_epochs[slot] = epoch
        self._previous_headrooms_s.pop(slot, None)

    def record_report(self, report: SlotProgress) -> None:
        slot, headroom_s = report.slot, report.ring_headroom_s
        if slot not in self.unfinished_epochs or report.epoch < self.unfinished_epochs[slot]:
            return
        self.min_ring_headroom_s = min(self.min_ring_headroom_s, headroom_s)
        if report.state is CaptureState.RECOVERING:
            return
        if headroom_s >= self._previous_headrooms_s.get(slot, float("inf")):
            del self.unfinished_epochs[slot]
        self._previous_headrooms_s[slot] = headroom_s
