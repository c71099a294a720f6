"""A slot that leaves the configuration has no ring and no writers, but it keeps its log."""

from collections.abc import Iterable

from runctl.api_server.context import ApiContext
from runctl.archive.source import DataSource, SavedLog
from runctl.followers.background_reads import BackgroundReads
from runctl.followers.following import SavedBatchReader
from runctl.followers.live import STORAGE_WAIT_S
from runctl.model.blocks import Block, LogId, LogRange, build_gap_block
from runctl.model.control import ControlRecord
from runctl.model.followers import UnreadRanges, clip_unread
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import FRONTEND_STREAMS, SlotId, Stream
from runctl.model.names import MAX_SLOT_ID
from runctl.model.ticks import MAX_TICK, MIN_TICK, TickRange, floor_to_grid, merge_ranges, subtract_ranges, to_ticks
from runctl.protocol.frontend import MAX_LATENCY_TICKS
from runctl.protocol.queries import LogLayout
from runctl.runs.coverage import compute_coverage
from runctl.runs.tables import CONTROL

# A checkpoint or a follower's read waits this long for the controller.
REMOVED_SLOTS_TIMEOUT_S = 0.5


async def resolve_removed_streams(context: ApiContext, slots: Iterable[SlotId], stream: Stream) -> dict[SlotId, Stream]:
    """Return the stream that served `stream`, for each of `slots` that the configuration lacks and that has a log."""
    layouts = await fetch_layouts(context, [slot for slot in slots if slot not in context.spec.slots_by_id], stream)
    return {slot: layout.stream for slot, layout in layouts.items()}


async def fetch_layouts(context: ApiContext, slots: Iterable[SlotId], stream: Stream) -> dict[SlotId, LogLayout]:
    ranges = [LogRange(slot, other, MAX_TICK, MAX_TICK) for slot in slots for other in FRONTEND_STREAMS]
    return {slot: log.layout for (slot, _), log in (await _open_logs(context, ranges, stream)).items()}


async def _open_logs(context: ApiContext, ranges: list[LogRange], stream: Stream) -> dict[LogId, SavedLog]:
    """Return each slot's log of `stream`, or else its only log: a front-end with one stream uses it for both."""
    ranges = [log_range for log_range in ranges if 0 <= log_range.slot <= MAX_SLOT_ID]
    logs = await DataSource(context.controller, context.peers).open_logs(ranges) if ranges else {}
    return {(slot, other): log for (slot, other), log in logs.items() if other is stream or (slot, stream) not in logs}


def list_unsettled_ranges(context: ApiContext, slot: SlotId) -> list[TickRange]:
    """Return the ticks of `slot` that unsettled runs and dumps request. Its log's `saved_tick` may precede them."""
    records = (context.mirror.get_view(CONTROL).get() or ControlRecord()).list_records()
    coverages = (coverage for record in records for coverage in compute_coverage(record, slot).values())
    return merge_ranges(part for coverage in coverages for part in coverage.requested)


class RemovedSlotReader:
    """Reads removed slots for live followers. It needs a controller, so it reads in the background."""

    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._reads = {stream: BackgroundReads(STORAGE_WAIT_S) for stream in FRONTEND_STREAMS}
        self._batches = SavedBatchReader()

    def close(self) -> None:
        for reads in self._reads.values():
            reads.close()
        self._batches.close()

    async def take_blocks(self, unread: UnreadRanges, stream: Stream) -> list[Block]:
        """Return parts of `unread` up to each slot's departure: its log, and then a gap for what only the ring had."""
        spec, present_tick = self._context.spec, self._context.clock.get_present_tick() or MIN_TICK
        # A slot without a recorded departure may be one that this server has yet to learn of, and have a ring.
        expired_tick = floor_to_grid(present_tick - to_ticks(spec.ring_depth_s) - MAX_LATENCY_TICKS, spec.grid_ticks)
        end_ticks = {slot: spec.departure_ticks.get(slot, expired_tick) for slot in unread}
        # The stream that serves `stream` is known only once the controller has answered.
        ranges = [
            LogRange(slot, other, *part)
            for slot, parts in clip_unread(unread, end_ticks).items()
            for other in FRONTEND_STREAMS
            for part in parts
        ]
        return await self._reads[stream].take_blocks(ranges, lambda: self._read_blocks(ranges, stream))

    async def _read_blocks(self, ranges: list[LogRange], stream: Stream) -> list[Block]:
        context = self._context
        logs = await _open_logs(context, ranges, stream)
        ranges = [log_range for log_range in ranges if (log_range.slot, log_range.stream) in logs]
        blocks = (await self._batches.read_batch(logs, ranges)).blocks
        for slot, log_stream, start_tick, end_tick in ranges:
            if slot in context.spec.departure_ticks:
                possibly_saved = [
                    (MIN_TICK, logs[slot, log_stream].layout.saved_tick),
                    *list_unsettled_ranges(context, slot),
                ]
                gaps = (
                    Gap(*part, GapReason.NOT_REQUESTED)
                    for part in subtract_ranges([(start_tick, end_tick)], possibly_saved)
                )
                blocks += [build_gap_block(slot, log_stream, gap) for gap in gaps]
        return blocks
