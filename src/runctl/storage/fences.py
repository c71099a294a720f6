"""Decides which appends a node admits (F2, F3), and which restarted writer gets a reserved epoch.

Fences only accumulate, and no append changes them. They need no disk: an epoch lists its nodes' boot IDs, so after a
restart the boot ID refuses every epoch that an earlier fence applied to.
"""

from typing import cast

from runctl.model.blocks import LogId
from runctl.model.identifiers import Epoch, Incarnation, SlotId
from runctl.model.leases import EpochRange
from runctl.model.ticks import MIN_TICK, Tick, TickRange, merge_ranges
from runctl.protocol.storage import AppendEntry, AppendResult, ClaimResult, FenceEntry


class FenceTable:
    def __init__(self, boot_id: Incarnation) -> None:
        self._boot_id = boot_id
        self._retired_epochs: dict[SlotId, list[EpochRange]] = {}
        self._fence_ticks: dict[LogId, Tick] = {}
        # The incarnation to which each claimed epoch is granted, until the epoch is retired.
        self._claimants: dict[SlotId, dict[Epoch, Incarnation]] = {}

    def add_fence(self, entry: FenceEntry) -> None:
        ranges = cast(list[TickRange], self._retired_epochs.get(entry.slot, []) + entry.retired_epochs)
        self._retired_epochs[entry.slot] = cast(list[EpochRange], merge_ranges(ranges))
        for stream, tick in entry.fence_ticks.items():
            self.raise_fence_tick((entry.slot, stream), tick)
        claimants = self._claimants.get(entry.slot, {})
        for epoch in [epoch for epoch in claimants if self.is_retired(entry.slot, epoch)]:
            del claimants[epoch]

    def claim_epoch(self, slot: SlotId, epoch: Epoch, incarnation: Incarnation) -> ClaimResult:
        if self.is_retired(slot, epoch):
            return ClaimResult.RETIRED
        claimant = self._claimants.setdefault(slot, {}).setdefault(epoch, incarnation)
        return ClaimResult.GRANTED if claimant == incarnation else ClaimResult.TAKEN

    def raise_fence_tick(self, log_id: LogId, tick: Tick) -> None:
        self._fence_ticks[log_id] = max(tick, self.get_fence_tick(log_id))

    def get_fence_tick(self, log_id: LogId) -> Tick:
        return self._fence_ticks.get(log_id, MIN_TICK)

    def is_retired(self, slot: SlotId, epoch: Epoch) -> bool:
        return any(first_epoch <= epoch < end_epoch for first_epoch, end_epoch in self._retired_epochs.get(slot, ()))

    def find_refusal(self, entry: AppendEntry) -> AppendResult | None:
        if self.is_retired(entry.slot, entry.epoch):
            return AppendResult.STALE_EPOCH
        if entry.boot_id != self._boot_id:
            return AppendResult.WRONG_BOOT_ID
        if entry.chunks and entry.chunks[0].start_tick < self.get_fence_tick((entry.slot, entry.stream)):
            return AppendResult.BELOW_FENCE
        return None
