"""Finds out what an ended dump has saved: from the control plane, or else from the writers themselves."""

import asyncio
import contextlib

from runctl.api.errors import ApiError
from runctl.api_server.context import ApiContext
from runctl.api_server.control_commands import get_mirrored_control
from runctl.api_server.notifications.dumps import DumpEvent, DumpOutcome, KnownDump
from runctl.api_server.run_registry import read_numbered_record, read_snapshot
from runctl.api_server.run_views import count_missing_ticks
from runctl.etcd.store import StoreUnavailableError
from runctl.followers.writer_directory import WriterDirectory
from runctl.model.blocks import LogId
from runctl.model.identifiers import Stream
from runctl.model.ticks import TickRange, count_ticks, merge_ranges, subtract_ranges
from runctl.runs.coverage import compute_coverage, get_group_slots
from runctl.runs.dumps import collect_required_slots
from runctl.runs.tables import DUMPS
from runctl.transport.errors import TransportError

CONTROL_PLANE_TIMEOUT_S = 0.6


class OutcomeReader:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._writers = WriterDirectory(lambda: context.spec, context.node_context.network, context.peers)

    def prepare_reading(self) -> None:
        """Find the writers in the background."""
        self._writers.request_search()

    async def read_outcome(self, dump: KnownDump) -> DumpOutcome:
        """Only the control plane can declare a tick lost (F5), but a writer's word proves that one is saved (F1)."""
        pending_ticks = await self._count_unsaved_ticks(dump)
        recorded = await self._read_recorded_outcome(dump) if pending_ticks else None
        if recorded and (recorded.event is not DumpEvent.PENDING or recorded.pending_ticks < pending_ticks):
            return recorded
        return DumpOutcome(lost_ticks=0, pending_ticks=pending_ticks)

    async def _read_recorded_outcome(self, dump: KnownDump) -> DumpOutcome | None:
        if dump.record is None:
            return None
        with contextlib.suppress(TimeoutError, ApiError, StoreUnavailableError, TransportError):
            async with asyncio.timeout(CONTROL_PLANE_TIMEOUT_S):
                record = await read_numbered_record(self._context, DUMPS, dump.record.number)
                snapshot = await read_snapshot(self._context, [record])
            counts = count_missing_ticks(snapshot.iterate_missing(record))
            has_ended = record.is_settled or snapshot.present_tick >= record.stop_tick
            if record.stop_tick == dump.stop_tick and has_ended and counts.pending_ticks is not None:
                return DumpOutcome(counts.lost_ticks, counts.pending_ticks)
        return None

    async def _count_unsaved_ticks(self, dump: KnownDump) -> int:
        requested_ranges = self._list_requested_ranges(dump)
        tails = await self._writers.fetch_tails(dict.fromkeys(requested_ranges, dump.start_tick))
        tick_count = 0
        for log, ranges in requested_ranges.items():
            saved = [(extent.start_tick, extent.end_tick) for tail in tails.get(log, ()) for extent in tail.extents]
            tick_count += count_ticks(subtract_ranges(ranges, merge_ranges(saved)))
        return tick_count

    def _list_requested_ranges(self, dump: KnownDump) -> dict[LogId, list[TickRange]]:
        record, spec, window = dump.record, self._context.spec, (dump.start_tick, dump.stop_tick)
        if record and window == (record.start_tick, record.stop_tick):
            return {
                (slot, stream): coverage.requested
                for group in record.slot_groups
                for slot in get_group_slots(group)
                for stream, coverage in compute_coverage(record, slot).items()
            }
        slots = collect_required_slots(spec, get_mirrored_control(self._context), dump.first_alert)
        streams = {slot: spec.slots_by_id[slot].streams for slot in slots}
        return {(slot, Stream.RAW if Stream.RAW in streams[slot] else streams[slot][0]): [window] for slot in slots}
