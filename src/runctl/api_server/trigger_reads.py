"""Reads the `decisions` and `triggered` logs of a run in the form that the record assembler takes."""

import asyncio
import math
from collections.abc import AsyncGenerator, Callable, Mapping, Sequence

from runctl.api.errors import UnavailableError
from runctl.api_server.context import ApiContext
from runctl.api_server.read_plans import list_unsaved_ranges
from runctl.api_server.read_queues import ReadQueues
from runctl.archive.source import DataSource, FileLocations, LostRangeError, ReadAhead, SavedLog
from runctl.model.blocks import Block, BlockForm, LogId, LogRange, build_gap_block, mark_requested
from runctl.model.control import RunRecord
from runctl.model.gaps import Gap, GapReason, clip_gaps, list_gap_ranges, select_gaps
from runctl.model.identifiers import Address, NodeKind, SlotId, Stream
from runctl.model.slot_ranges import expand_slots
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    TickSet,
    clip_ranges,
    floor_to_grid,
    intersect_ranges,
    subtract_ranges,
)
from runctl.protocol.archive import FindTriggerTicks, TriggerTicks
from runctl.records.assembly import RecordAssembler, RunLogs
from runctl.runs.coverage import compute_coverage, get_group_slots
from runctl.transport.errors import TransportError

_LOG_CONCURRENCY = 8
# The ticks that no archiver has searched by then are read.
_SEARCH_CONNECT_TIMEOUT_S, _SEARCH_TIMEOUT_S = 0.5, 3.0


def list_run_logs(run: RunRecord) -> RunLogs:
    triggered, recorders = (
        sorted(slot for group in run.slot_groups if stream in group.streams for slot in get_group_slots(group))
        for stream in (Stream.TRIGGERED, Stream.DECISIONS)
    )
    return RunLogs(triggered, recorders, run.trigger_tail_ticks)


class TriggerReader:
    """A range whose archive files were released raises ReleasedRangeError."""

    def __init__(self, context: ApiContext, source: DataSource, run: RunRecord) -> None:
        self._context = context
        self._source = source
        self._run = run
        self._locations: FileLocations = {}
        # A resume or an inclusion takes effect at a tick that is chosen before its commit, so `run` may lack one.
        self._certain_tick = MAX_TICK
        if run.stop_tick == MAX_TICK:
            present_tick = context.clock.get_present_tick() or run.start_tick
            self._certain_tick = floor_to_grid(present_tick - run.trigger_tail_ticks // 2, context.spec.grid_ticks)

    def create_assembler(self) -> RecordAssembler:
        run_number = self._run.original_number or self._run.number
        return RecordAssembler(self._context.spec.grid_ticks, run_number, keeps_payloads=False)

    async def feed_assembler(self, assembler: RecordAssembler, list_ranges: Callable[[], list[LogRange]]) -> None:
        """Read until `list_ranges` returns nothing."""

        async def read_ranges(logs: Mapping[LogId, SavedLog], ranges: Sequence[LogRange]) -> None:
            form = BlockForm.CUT_HEADERS if ranges[0].stream is Stream.TRIGGERED else BlockForm.ENTRIES
            async for block in self.iterate_blocks(logs, ranges, form):
                assembler.add_block(block)
                # A log that has been read ahead does not suspend the task.
                await asyncio.sleep(0)
                await self._context.get_service(ReadQueues).priority.wait_for_alerts()

        while ranges := list_ranges():
            logs, size = await self.open_logs(ranges), math.ceil(len(ranges) / _LOG_CONCURRENCY)
            try:
                async with asyncio.TaskGroup() as group:
                    for index in range(0, len(ranges), size):
                        group.create_task(read_ranges(logs, ranges[index : index + size]))
            except ExceptionGroup as errors:
                raise errors.exceptions[0] from None

    async def find_unmatched_ticks(self, trigger_id: str, start_tick: Tick, end_tick: Tick) -> TickSet:
        """Return ticks at which, by the indexes of the archive files, no recorded decision has `trigger_id`."""
        logs, timeout_s = list_run_logs(self._run), _SEARCH_TIMEOUT_S
        ticks = (
            max(start_tick, self._run.start_tick),
            min(Tick(end_tick + logs.lifetime_ticks), self._run.capture_end_tick),
        )
        request = FindTriggerTicks(trigger_id, *ticks, timeout_s)

        async def ask_archiver(address: Address) -> TriggerTicks:
            try:
                connection = await self._context.peers.connect(address, _SEARCH_CONNECT_TIMEOUT_S)
                return await connection.call(request, timeout_s + 1)
            except TransportError:
                return TriggerTicks([], [])

        archivers = self._context.spec.list_nodes(NodeKind.ARCHIVER)
        replies = await asyncio.gather(*(ask_archiver(node.address) for node in archivers))
        searched: dict[SlotId, list[TickRange]] = {slot: [] for slot in logs.recorder_slots}
        for file_range in {file_range for reply in replies for file_range in reply.searched_ranges}:
            for slot in searched.keys() & expand_slots(file_range.slot_ranges):
                searched[slot].append((file_range.start_tick, file_range.end_tick))
        # A decision's entry can follow its tick by its lifetime.
        candidates = [
            (Tick(start - logs.lifetime_ticks), end)
            for slot, ranges in searched.items()
            for start, end in subtract_ranges(compute_coverage(self._run, slot)[Stream.DECISIONS].requested, ranges)
        ]
        candidates += [(tick, Tick(tick + 1)) for reply in replies for tick in reply.ticks]
        return TickSet(subtract_ranges([(MIN_TICK, MAX_TICK)], candidates))

    async def open_logs(self, ranges: Sequence[LogRange]) -> Mapping[LogId, SavedLog]:
        return await self._source.open_logs(ranges)

    async def iterate_blocks(
        self, logs: Mapping[LogId, SavedLog], ranges: Sequence[LogRange], form: BlockForm
    ) -> AsyncGenerator[Block]:
        """Yield blocks that tile `ranges`, which are of one stream, in order. Undecided ticks are `pending` gaps."""
        plans = [(log_range, self._list_unsaved_gaps(logs.get(log_range[:2]), log_range)) for log_range in ranges]
        saved_ranges = [
            LogRange(slot, stream, *ticks)
            for (slot, stream, start_tick, end_tick), gaps in plans
            for ticks in subtract_ranges([(start_tick, end_tick)], list_gap_ranges(gaps))
        ]
        read_ahead = ReadAhead(logs, saved_ranges, self._locations, form)
        for (slot, stream, position, end_tick), gaps in plans:
            for gap in [*gaps, None]:
                saved_end_tick = gap.start_tick if gap else end_tick
                while position < saved_end_tick:
                    try:
                        blocks = await logs[slot, stream].read_blocks(position, saved_end_tick, read_ahead)
                    except LostRangeError as error:
                        blocks = [error.block]
                    for block in blocks:
                        yield mark_requested(block)
                    position = blocks[-1].end_tick
                if gap:
                    yield build_gap_block(slot, stream, gap)
                    position = gap.end_tick

    def _list_unsaved_gaps(self, log: SavedLog | None, log_range: LogRange) -> list[Gap]:
        """Return the pending parts of `log_range`, and those that the run does not request."""
        slot, stream, start_tick, end_tick = log_range
        coverage = compute_coverage(self._run, slot).get(stream)
        requested = clip_ranges(coverage.requested, start_tick, end_tick) if coverage else []
        pending = intersect_ranges(requested, list_unsaved_ranges(log, self._context.spec.grid_ticks))
        if pending and self._run.is_settled:
            raise UnavailableError(f"the controller has not learned the saved tick of slot {slot} yet; try again")
        gaps = [Gap(*ticks, GapReason.PENDING) for ticks in pending]
        if unrequested := subtract_ranges([(start_tick, end_tick)], requested):
            uncertain = Gap(max(self._certain_tick, self._run.start_tick), MAX_TICK, GapReason.PENDING)
            intended = coverage.intended_gaps if coverage else []
            reasons = select_gaps([uncertain, *intended, Gap(MIN_TICK, MAX_TICK, GapReason.NOT_REQUESTED)])
            gaps += [gap for ticks in unrequested for gap in clip_gaps(reasons, *ticks)]
        return sorted(gaps)
