"""What one writer knows of one log, and the data that it has yet to save. It does no I/O.

Invariant: a batch becomes an extent only when `replica_count` nodes of its lease's nodeset, in distinct racks, have
synced it (F1), and no batch has a tick below `first_tick`, except one that was saved before.
"""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from runctl.log.batches import Batch, BatchPart, Copyset, queue_parts
from runctl.log.refused import RefusedParts
from runctl.model.chunks import Chunk, clip_chunk
from runctl.model.extents import Extent, clip_extents, extend_extents
from runctl.model.gaps import (
    Gap,
    GapReason,
    clip_gaps,
    intersect_gaps,
    list_gap_ranges,
    merge_observed_losses,
    subtract_gaps,
)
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
# earlier one may span saved ticks. Its reason applies to the ticks for which a fence finds no data. If the earlier ones
# are still too many, those with different reasons are joined as `cause_unknown`.
EXACT_LOSS_COUNT = 500


def _join_losses(losses: list[Gap], saved_ticks: TickSet) -> list[Gap]:
    """Join the neighbours among the sorted `losses` that have one reason and only `saved_ticks` between them."""
    joined = losses[:1]
    for loss in losses[1:]:
        previous = joined[-1]
        if loss.reason is previous.reason and not saved_ticks.list_missing_ranges(previous.end_tick, loss.start_tick):
            joined[-1] = replace(previous, end_tick=loss.end_tick)
        else:
            joined.append(loss)
    return joined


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
        # The unsaved batches, each with this log's part.
        self.queue: dict[Batch, BatchPart] = {}
        self.refused = RefusedParts()
        # It includes every stored gap that this writer has read, or that is in the extents of another's report.
        self.stored_gap_range: TickRange | None = None
        # The latest result of `list_unsaved_ranges`, which each flush needs several times, and what it derives from.
        self._unsaved_ranges: list[TickRange] = []
        self._unsaved_inputs: object = None
        # How many ticks this writer, and the others, were the first to save since `take_tick_counts`.
        self.own_tick_count = self.peer_tick_count = 0

    def count_queued_bytes(self) -> int:
        return sum([part.byte_count for part in self.queue.values()]) if self.queue else 0

    def list_queued_ranges(self) -> list[TickRange]:
        return merge_ranges([batch.tick_range for batch in self.queue]) if self.queue else []

    def list_refused_ranges(self) -> list[TickRange]:
        return subtract_ranges(self.refused.list_ranges(), self.saved_ranges) if self.refused else []

    def list_held_ranges(self) -> list[TickRange]:
        """Return the unsaved ticks that are in memory."""
        queued = self.list_queued_ranges()
        return merge_ranges(queued + self.list_refused_ranges()) if self.refused else queued

    def list_unsaved_ranges(self, requested: list[TickRange]) -> list[TickRange]:
        """Return the ticks of `requested` that are neither saved nor lost. They may be queued."""
        if not requested:
            return []
        if (inputs := (requested, self.saved_ranges, self.losses)) != self._unsaved_inputs:
            decided = self.saved_ranges + list_gap_ranges(self.losses) if self.losses else self.saved_ranges
            self._unsaved_inputs, self._unsaved_ranges = inputs, subtract_ranges(requested, decided)
        return self._unsaved_ranges

    def set_lease(self, lease: Lease, first_tick: Tick, saved_ranges: Iterable[TickRange] = ()) -> None:
        """Queued data is sent again if it belongs to another epoch or nodeset."""
        self.lease, self.first_tick = lease, max(self.first_tick, first_tick)
        self.extents = clip_extents(self.extents, self.first_tick, MAX_TICK)
        self.losses = clip_gaps(self.losses, self.first_tick, MAX_TICK)
        if self.stored_gap_range:
            self.add_stored_gap_range(self.stored_gap_range)
        self.saved_ranges = merge_ranges([(MIN_TICK, self.first_tick), *self.saved_ranges, *saved_ranges])
        self._prune_queue(self.first_tick)

    def set_unavailable_ranges(self, ranges: list[TickRange]) -> None:
        finished = subtract_ranges(self._unavailable_ranges, self.resave_ranges)
        self._unavailable_ranges, self.resave_ranges = ranges, subtract_ranges(ranges, finished)

    def set_stored_ranges(self, ranges: list[TickRange]) -> None:
        self.stored_ranges = ranges

    def take_tick_counts(self) -> tuple[int, int]:
        """Return `own_tick_count` and `peer_tick_count`, and reset them."""
        counts = self.own_tick_count, self.peer_tick_count
        self.own_tick_count = self.peer_tick_count = 0
        return counts

    def skip_ticks(self, fence_tick: Tick) -> None:
        """Give up the ticks that storage refuses. The controller decides them."""
        self.saved_ranges = merge_ranges([(MIN_TICK, fence_tick), *self.saved_ranges])
        self.resave_ranges = clip_ranges(self.resave_ranges, fence_tick, MAX_TICK)
        self._prune_queue(fence_tick)

    def leave_ranges(self, ranges: list[TickRange]) -> None:
        """Neither save nor report the ticks of `ranges`. The controller's fence finds out whether they are lost."""
        self.saved_ranges = merge_ranges([*self.saved_ranges, *ranges])

    def add_peer_progress(self, extents: list[Extent], losses: list[Gap]) -> None:
        if extents:
            self.peer_tick_count += self._add_extents(clip_extents(extents, self.first_tick, MAX_TICK))
            self._prune_queue(self.first_tick)
        if losses:
            self.add_losses(losses)

    def add_stored_gap_range(self, tick_range: TickRange) -> None:
        start_ticks, end_ticks = zip(tick_range, self.stored_gap_range or tick_range, strict=True)
        start_tick, end_tick = max(self.first_tick, min(start_ticks)), max(end_ticks)
        self.stored_gap_range = (start_tick, end_tick) if start_tick < end_tick else None

    def add_losses(self, losses: Iterable[Gap]) -> None:
        """The ticks of `stored_ranges` are not known to be lost, so they are left to the controller's fence."""
        losses = clip_gaps(losses, self.first_tick, MAX_TICK)
        if stored := self.stored_ranges and intersect_gaps(losses, self.stored_ranges):
            self.leave_ranges(list_gap_ranges(stored))
            losses = subtract_gaps(losses, stored)
        self.losses = merge_observed_losses([*self.losses, *losses])
        if len(self.losses) > EXACT_LOSS_COUNT:
            self._join_old_losses()

    def _join_old_losses(self) -> None:
        """Join the old losses that have only saved ticks between them, and leave them to the controller.

        Another writer may have reported the loss of ticks that this one has queued, so those are not given up.
        """
        old_losses = self.losses[:-EXACT_LOSS_COUNT]
        settled_ranges = subtract_ranges(list_gap_ranges(old_losses), self.list_held_ranges())
        self.leave_ranges(settled_ranges)
        saved_ticks = TickSet(self.saved_ranges)
        joined = _join_losses(old_losses, saved_ticks)
        if (excess_count := len(joined) - EXACT_LOSS_COUNT) > 0:
            oldest = [replace(loss, reason=GapReason.CAUSE_UNKNOWN) for loss in joined[: excess_count + 1]]
            joined[: excess_count + 1] = _join_losses(oldest, saved_ticks)
        self.losses = [*joined, *self.losses[-EXACT_LOSS_COUNT:]]

    def build_parts(self, chunks: list[Chunk], priority: Priority) -> list[BatchPart]:
        """Return the unsaved ticks of the consecutive data `chunks`, for `queue_parts`."""
        whole = chunks[0].start_tick, chunks[-1].end_tick
        if not self.resave_ranges and self.saved_ranges and self.saved_ranges[-1][1] <= whole[0]:
            return [self._build_part(chunks, priority, is_duplicate=False)]
        duplicates = self.resave_ranges and clip_ranges(self.resave_ranges, *whole)
        parts = []
        for tick_range in subtract_ranges([whole], self.saved_ranges) + duplicates:
            if clipped := list(filter(None, (clip_chunk(chunk, *tick_range) for chunk in chunks))):
                parts.append(self._build_part(clipped, priority, tick_range in duplicates))
        return parts

    def _build_part(self, chunks: list[Chunk], priority: Priority, is_duplicate: bool) -> BatchPart:
        stamped, byte_count = [], 0
        for chunk in chunks:
            stamped.append(replace(chunk, epoch=self.lease.epoch))
            byte_count += len(chunk.data)
        bounds = chunks[0].start_tick, chunks[-1].end_tick
        return BatchPart(self, self.lease, stamped, bounds, byte_count, priority, is_duplicate)

    def add_batch(self, batch: Batch, part: BatchPart) -> None:
        self.queue[batch] = part

    def replace_batch(self, old_batch: Batch, new_batch: Batch) -> None:
        if old_batch in self.queue:
            self.queue[new_batch] = self.queue.pop(old_batch)

    def record_save(self, batch: Batch, part: BatchPart, copyset: Copyset) -> Extent:
        """Return the extent of this log's `part` of `batch`. It counts even if its ticks have been queued again."""
        self.resave_ranges = self.resave_ranges and subtract_ranges(self.resave_ranges, [part.tick_range])
        extent = Extent(*part.tick_range, part.lease.epoch, copyset)
        self.own_tick_count += self._continue_last_extent(extent) or self._add_extents([extent])
        if self.queue.pop(batch, None) is None:
            self._prune_queue(self.first_tick)
        return extent

    def raise_priorities(self, get_priority: Callable[[Tick, Tick], Priority]) -> None:
        """An alert can request ticks that are already queued for a drill or a raw run."""
        for batch in list(self.queue):
            if (priority := get_priority(*batch.tick_range)) > batch.priority:
                self._isolate_part(batch).raise_priority(priority)

    def apply_min_priority(self, min_priority: Priority, get_priority: Callable[[Tick, Tick], Priority]) -> None:
        """Move the data for which storage has no space from `queue` to `refused`, and all other data back."""
        for batch in [batch for batch in self.queue if batch.priority < min_priority]:
            self.refused.add_part(self.queue.pop(self._isolate_part(batch)), batch.claim_time)
        self.refused.take_parts(lambda tick_range: not subtract_ranges([tick_range], self.saved_ranges))
        for part, claim_time in self.refused.take_parts(lambda tick_range: get_priority(*tick_range) >= min_priority):
            queue_parts(self.build_parts(part.chunks, get_priority(*part.tick_range)), claim_time)

    def clear_queue(self) -> None:
        for batch in list(self.queue):
            del self.queue[self._isolate_part(batch)]

    def _isolate_part(self, batch: Batch) -> Batch:
        """Split the queued `batch`, and return the batch that has only this log's part of it."""
        return next(single for single in batch.split_parts() if single in self.queue)

    def _continue_last_extent(self, extent: Extent) -> int:
        """Do what `_add_extents` does if `extent` continues all that is saved, as in a steady flush. Else return 0."""
        start_tick, end_tick, last = extent.start_tick, extent.end_tick, self.extents[-1] if self.extents else None
        if not last or last.end_tick != start_tick or self.saved_ranges[-1][1] != start_tick:
            return 0
        if last.epoch != extent.epoch or last.replicas != extent.replicas:
            return 0
        # Reports that have been sent share the old lists.
        self.extents = [*self.extents[:-1], Extent(last.start_tick, end_tick, last.epoch, last.replicas)]
        self.saved_ranges = [*self.saved_ranges[:-1], (self.saved_ranges[-1][0], end_tick)]
        return end_tick - start_tick

    def _add_extents(self, extents: list[Extent]) -> int:
        """Return how many of their ticks were not known to be saved."""
        known_tick_count = count_ticks(self.saved_ranges)
        self.extents = extend_extents(self.extents, extents)[-MAX_EXTENT_COUNT:]
        self.saved_ranges = merge_ranges(
            self.saved_ranges + [(extent.start_tick, extent.end_tick) for extent in extents]
        )
        return count_ticks(self.saved_ranges) - known_tick_count

    def _prune_queue(self, first_tick: Tick) -> None:
        for batch, part in list(self.queue.items()):
            if part.is_duplicate:
                is_needed = not subtract_ranges([part.tick_range], self.resave_ranges)
            else:
                is_needed = (
                    part.tick_range[0] >= first_tick and subtract_ranges([part.tick_range], self.saved_ranges) != []
                )
            if part.is_outdated or not is_needed:
                del self.queue[self._isolate_part(batch)]
                queue_parts(self.build_parts(part.chunks, batch.priority), batch.claim_time)
