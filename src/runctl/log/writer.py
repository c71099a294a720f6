"""What one writer knows of one log, and the data that it has yet to save. It does no I/O.

Invariant: a batch becomes an extent only when `replica_count` nodes of its lease's nodeset, in distinct racks, have
synced it (F1), and no batch has a tick below `first_tick`, except one that was saved before.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from runctl.model.chunks import Chunk, clip_chunk
from runctl.model.extents import Extent, StorageReplica, clip_extents, extend_extents
from runctl.model.gaps import Gap, clip_gaps, intersect_gaps, list_gap_ranges, merge_observed_losses, subtract_gaps
from runctl.model.identifiers import SlotId, Stream
from runctl.model.leases import Lease
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    TickSet,
    clip_ranges,
    count_ticks,
    merge_ranges,
    subtract_ranges,
)
from runctl.protocol.storage import Priority

# Each change of writer or copyset starts an extent, and every report carries all of them. While the final tick stands
# still, they would grow until the reports use all CPU time. A fence finds the data of those that are forgotten (F5).
MAX_EXTENT_COUNT = 500
# Losses would grow likewise, but nothing else knows their reasons. So only this many of the latest are exact, and an
# earlier one may span saved ticks. Its reason applies to the ticks for which a fence finds no data.
EXACT_LOSS_COUNT = 500


@dataclass(eq=False, slots=True)
class Batch:
    """Consecutive data chunks that are sent together."""

    writer: "LogWriter"
    lease: Lease
    chunks: list[Chunk]
    priority: Priority
    tick_range: TickRange
    byte_count: int
    # The ticks were saved before, on nodes that are all down.
    is_duplicate: bool = False
    # When the writer began to read these ticks from the ring.
    claim_time: float = 0.0
    # By rack.
    synced_replicas: dict[str, StorageReplica] = field(default_factory=dict)


class LogWriter:
    def __init__(self, slot: SlotId, stream: Stream, lease: Lease) -> None:
        self.slot = slot
        self.stream = stream
        self.lease = lease
        self.first_tick = MIN_TICK
        # Both include what other writers have reported. Extents may overlap, and the oldest may be forgotten.
        self.extents: list[Extent] = []
        self.losses: list[Gap] = []
        # The ticks that are known to be saved, or left to the controller because they are refused or old.
        self.saved_ranges: list[TickRange] = []
        # The saved ticks that the controller last reported as unavailable, and those that are still to be saved again.
        self._unavailable_ranges: list[TickRange] = []
        self.resave_ranges: list[TickRange] = []
        # The ticks of which storage has a copy, and which an earlier incarnation of this writer may have saved.
        self.stored_ranges: list[TickRange] = []
        self.queue: dict[Batch, None] = {}
        # The latest result of `list_unsaved_ranges`, which each flush needs several times, and what it derives from.
        self._unsaved_ranges: list[TickRange] = []
        self._unsaved_inputs: object = None
        # How many ticks this writer, and the others, were the first to save.
        self.own_tick_count = self.peer_tick_count = 0

    def count_queued_bytes(self) -> int:
        return sum([batch.byte_count for batch in self.queue]) if self.queue else 0

    def list_queued_ranges(self) -> list[TickRange]:
        return merge_ranges([batch.tick_range for batch in self.queue]) if self.queue else []

    def list_unsaved_ranges(self, requested: list[TickRange]) -> list[TickRange]:
        """Return the ticks of `requested` that are neither saved nor lost. They may be queued."""
        if not requested:
            return []
        if (inputs := (requested, self.saved_ranges, self.losses)) != self._unsaved_inputs:
            decided = self.saved_ranges + list_gap_ranges(self.losses) if self.losses else self.saved_ranges
            self._unsaved_inputs, self._unsaved_ranges = inputs, subtract_ranges(requested, decided)
        return self._unsaved_ranges

    def set_lease(self, lease: Lease, first_tick: Tick, saved_ranges: Iterable[TickRange] = ()) -> None:
        """Queued data is sent again if it belongs to another epoch."""
        self.lease, self.first_tick = lease, max(self.first_tick, first_tick)
        self.extents = clip_extents(self.extents, self.first_tick, MAX_TICK)
        self.losses = clip_gaps(self.losses, self.first_tick, MAX_TICK)
        self.saved_ranges = merge_ranges([(MIN_TICK, self.first_tick), *self.saved_ranges, *saved_ranges])
        self._prune_queue(self.first_tick)

    def set_unavailable_ranges(self, ranges: list[TickRange]) -> None:
        finished = subtract_ranges(self._unavailable_ranges, self.resave_ranges)
        self._unavailable_ranges, self.resave_ranges = ranges, subtract_ranges(ranges, finished)

    def skip_ticks(self, fence_tick: Tick) -> None:
        """Give up the ticks that storage refuses. The controller decides them."""
        self.saved_ranges = merge_ranges([(MIN_TICK, fence_tick), *self.saved_ranges])
        self.resave_ranges = clip_ranges(self.resave_ranges, fence_tick, MAX_TICK)
        self._prune_queue(fence_tick)

    def add_peer_progress(self, extents: list[Extent], losses: list[Gap]) -> None:
        if extents:
            self.peer_tick_count += self._add_extents(clip_extents(extents, self.first_tick, MAX_TICK))
            self._prune_queue(self.first_tick)
        if losses:
            self.add_losses(losses)

    def add_losses(self, losses: Iterable[Gap]) -> None:
        """The ticks of `stored_ranges` are not known to be lost, so they are left to the controller's fence."""
        losses = clip_gaps(losses, self.first_tick, MAX_TICK)
        if stored := self.stored_ranges and intersect_gaps(losses, self.stored_ranges):
            self.saved_ranges = merge_ranges([*self.saved_ranges, *list_gap_ranges(stored)])
            losses = subtract_gaps(losses, stored)
        self.losses = merge_observed_losses([*self.losses, *losses])
        if len(self.losses) > EXACT_LOSS_COUNT:
            self._join_old_losses()

    def _join_old_losses(self) -> None:
        """Join the old losses that have one reason and only saved ticks between them, and leave them to the controller.

        Another writer may have reported the loss of ticks that this one has queued, so those are not given up.
        """
        old_losses, joined = self.losses[:-EXACT_LOSS_COUNT], self.losses[:1]
        settled_ranges = subtract_ranges(list_gap_ranges(old_losses), self.list_queued_ranges())
        self.saved_ranges = merge_ranges([*self.saved_ranges, *settled_ranges])
        saved_ticks = TickSet(self.saved_ranges)
        for loss in old_losses[1:]:
            previous = joined[-1]
            if loss.reason is previous.reason and not saved_ticks.list_missing_ranges(
                previous.end_tick, loss.start_tick
            ):
                joined[-1] = replace(previous, end_tick=loss.end_tick)
            else:
                joined.append(loss)
        self.losses = [*joined, *self.losses[-EXACT_LOSS_COUNT:]]

    def queue_chunks(self, chunks: list[Chunk], priority: Priority, claim_time: float = 0.0) -> None:
        """Queue the unsaved parts of the consecutive data `chunks`."""
        whole = chunks[0].start_tick, chunks[-1].end_tick
        duplicates = self.resave_ranges and clip_ranges(self.resave_ranges, *whole)
        for tick_range in subtract_ranges([whole], self.saved_ranges) + duplicates:
            parts = (
                chunks if tick_range == whole else filter(None, (clip_chunk(chunk, *tick_range) for chunk in chunks))
            )
            if stamped := [replace(part, epoch=self.lease.epoch) for part in parts]:
                bounds, size = (stamped[0].start_tick, stamped[-1].end_tick), sum([len(part.data) for part in stamped])
                batch = Batch(self, self.lease, stamped, priority, bounds, size, tick_range in duplicates, claim_time)
                self.queue[batch] = None

    def record_sync(self, batch: Batch, replica: StorageReplica) -> Extent | None:
        """Return the batch's extent if this acknowledgement has saved it, even if it has been queued again."""
        is_new = replica.rack not in batch.synced_replicas
        batch.synced_replicas[replica.rack] = replica
        if not is_new or len(batch.synced_replicas) != batch.lease.replica_count:
            return None
        self.resave_ranges = self.resave_ranges and subtract_ranges(self.resave_ranges, [batch.tick_range])
        extent = Extent(*batch.tick_range, batch.lease.epoch, tuple(sorted(batch.synced_replicas.values())))
        self.own_tick_count += self._add_extents([extent])
        if batch in self.queue:
            del self.queue[batch]
        else:
            self._prune_queue(self.first_tick)
        return extent

    def discard_batches(self, min_priority: Priority) -> None:
        """Data for which storage has no space waits in the ring, so that its loss can be committed."""
        self.queue = {batch: None for batch in self.queue if batch.priority >= min_priority}

    def _add_extents(self, extents: list[Extent]) -> int:
        """Return how many of their ticks were not known to be saved."""
        known_tick_count = count_ticks(self.saved_ranges)
        self.extents = extend_extents(self.extents, extents)[-MAX_EXTENT_COUNT:]
        self.saved_ranges = merge_ranges(
            self.saved_ranges + [(extent.start_tick, extent.end_tick) for extent in extents]
        )
        return count_ticks(self.saved_ranges) - known_tick_count

    def _prune_queue(self, first_tick: Tick) -> None:
        for batch in list(self.queue):
            if batch.is_duplicate:
                is_needed = not subtract_ranges([batch.tick_range], self.resave_ranges)
            else:
                is_needed = (
                    batch.tick_range[0] >= first_tick and subtract_ranges([batch.tick_range], self.saved_ranges) != []
                )
            if batch.lease.epoch != self.lease.epoch or not is_needed:
                del self.queue[batch]
                self.queue_chunks(batch.chunks, batch.priority, batch.claim_time)
