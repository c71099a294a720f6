"""Decides which appends a node admits (F2, F3), and which restarted writer gets a reserved epoch.

Fences and grants only accumulate, and no append changes them. They are not on the disk, which may return with older
contents. Instead, an append names a boot ID, and a writer names a restarted node's only once that is ready for the
lease: it has merged the fences and grants of enough ready peers (`log/rejoin.py`).
"""

from dataclasses import dataclass, field
from typing import cast

from runctl.log.rejoin import has_rejoin_quorum
from runctl.model.blocks import LogId
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Epoch, Incarnation, SlotId, Stream
from runctl.model.leases import EpochRange, Lease
from runctl.model.ticks import MIN_TICK, Tick, TickRange, merge_ranges
from runctl.protocol.rejoin import LeaseState
from runctl.protocol.storage import AppendEntry, AppendResult, ClaimResult, FenceEntry


@dataclass(slots=True)
class LeaseEntry:
    # The highest epoch that is known to be granted, and its claimant if this node has granted it.
    granted_epoch: Epoch
    claimant: Incarnation | None = None
    # The nodes that were ready when this node merged their state.
    ready_peers: set[str] = field(default_factory=set)


class FenceTable:
    def __init__(self, boot_id: Incarnation) -> None:
        self._boot_id = boot_id
        self._retired_epochs: dict[SlotId, list[EpochRange]] = {}
        self._fence_ticks: dict[LogId, Tick] = {}
        # The leases that a writer has claimed or this node has merged, until they are retired.
        self._leases: dict[SlotId, dict[tuple[Epoch, tuple[StorageReplica, ...]], LeaseEntry]] = {}

    def add_fence(self, entry: FenceEntry) -> None:
        ranges = cast(list[TickRange], self._retired_epochs.get(entry.slot, []) + entry.retired_epochs)
        self._retired_epochs[entry.slot] = cast(list[EpochRange], merge_ranges(ranges))
        for stream, tick in entry.fence_ticks.items():
            self.raise_fence_tick((entry.slot, stream), tick)
        leases = self._leases.get(entry.slot, {})
        for key in [key for key in leases if self.is_retired(entry.slot, key[0])]:
            del leases[key]

    def is_ready(self, slot: SlotId, lease: Lease) -> bool:
        """Return whether this node may admit and vote for `lease`."""
        if any(replica.boot_id == self._boot_id for replica in lease.nodeset):
            return True
        return has_rejoin_quorum(lease, self._get_entry(slot, lease).ready_peers)

    def describe_lease(self, slot: SlotId, lease: Lease) -> LeaseState:
        ticks = {stream: self._fence_ticks[slot, stream] for stream in Stream if (slot, stream) in self._fence_ticks}
        fence = FenceEntry(slot, self._retired_epochs.get(slot, []), ticks, {})
        return LeaseState(fence, self.get_granted_epoch(slot, lease), self.is_ready(slot, lease))

    def merge_lease(self, lease: Lease, peer: str, state: LeaseState) -> None:
        """`state` is the reply of the node `peer` to a request of this boot."""
        entry = self._add_entry(state.fence.slot, lease)
        if state.granted_epoch > entry.granted_epoch:
            entry.granted_epoch, entry.claimant = state.granted_epoch, None
        if state.is_ready:
            entry.ready_peers.add(peer)
        self.add_fence(state.fence)

    def claim_epoch(self, slot: SlotId, lease: Lease, epoch: Epoch, incarnation: Incarnation) -> ClaimResult:
        if self.is_retired(slot, epoch):
            return ClaimResult.RETIRED
        if not self.is_ready(slot, lease):
            return ClaimResult.REJOINING
        entry = self._add_entry(slot, lease)
        if epoch > entry.granted_epoch:
            entry.granted_epoch, entry.claimant = epoch, incarnation
        is_granted = (entry.granted_epoch, entry.claimant) == (epoch, incarnation)
        return ClaimResult.GRANTED if is_granted else ClaimResult.TAKEN

    def get_granted_epoch(self, slot: SlotId, lease: Lease) -> Epoch:
        return self._get_entry(slot, lease).granted_epoch

    def _get_entry(self, slot: SlotId, lease: Lease) -> LeaseEntry:
        return self._leases.get(slot, {}).get((lease.epoch, lease.nodeset)) or LeaseEntry(lease.epoch)

    def _add_entry(self, slot: SlotId, lease: Lease) -> LeaseEntry:
        return self._leases.setdefault(slot, {}).setdefault((lease.epoch, lease.nodeset), LeaseEntry(lease.epoch))

    def raise_fence_tick(self, log_id: LogId, tick: Tick) -> None:
        self._fence_ticks[log_id] = max(tick, self.get_fence_tick(log_id))

    def get_fence_tick(self, log_id: LogId) -> Tick:
        return self._fence_ticks.get(log_id, MIN_TICK)

    def is_retired(self, slot: SlotId, epoch: Epoch) -> bool:
        # This runs for each entry of each append, so it avoids a generator.
        for first_epoch, end_epoch in self._retired_epochs.get(slot, ()):  # noqa: SIM110
            if first_epoch <= epoch < end_epoch:
                return True
        return False

    def find_refusal(self, entry: AppendEntry) -> AppendResult | None:
        if self.is_retired(entry.slot, entry.epoch):
            return AppendResult.STALE_EPOCH
        if entry.boot_id != self._boot_id:
            return AppendResult.WRONG_BOOT_ID
        if entry.chunks and entry.chunks[0].start_tick < self.get_fence_tick((entry.slot, entry.stream)):
            return AppendResult.BELOW_FENCE
        return None
