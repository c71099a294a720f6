"""Keeps the summaries of each run's trigger records, in memory and in etcd.

Every API server computes the same summary from the saved data, so none needs to be elected. The first one stores each
summary when it is final, and the others do so only if it is late. etcd gets one write per minute of a run.
"""

import asyncio
import contextlib
from bisect import bisect_left
from collections import Counter
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.api.errors import ApiError, UnavailableError
from runctl.api_server.context import ApiContext
from runctl.api_server.control_commands import get_mirrored_control
from runctl.api_server.error_translation import translate_exception
from runctl.api_server.loss_cache import LossCache
from runctl.api_server.run_registry import expand_archive_losses, read_numbered_record
from runctl.api_server.store_guard import RecoveryState, StoreGuard
from runctl.api_server.trigger_reads import TriggerReader, list_run_logs
from runctl.archive.source import DataSource, ReleasedRangeError
from runctl.etcd.keys import ARCHIVE_LOSSES, HISTORY_PREFIX, Table
from runctl.etcd.store import LIST_TIMEOUT_S, Outcome, StoreUnavailableError, Transaction, compute_prefix_end
from runctl.log.reader import UnreadableRangeError
from runctl.model.control import RunRecord
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MAX_TICK, Tick, to_seconds, to_ticks
from runctl.records.assembly import USUAL_CUT_DELAY_TICKS, RecordAssembler
from runctl.records.segments import (
    Segment,
    SegmentSummary,
    compute_loss_checksums,
    find_segment_index,
    get_segment_ticks,
    summarize_segment,
)
from runctl.runs.tables import RUNS

# Keyed by the run's partition and start tick, which a restore does not change, and by the page's index. A page maps
# the index of each final segment to its summary.
SUMMARY_PAGES = Table(HISTORY_PREFIX + "trigger-index/", dict[int, SegmentSummary])
PAGE_SEGMENT_COUNT = 60
SCAN_INTERVAL_S = 2.0
# Each further API server lets a final segment wait this much longer.
TAKEOVER_DELAY_S = 15.0
# Counts are refreshed at most this often, and for at most this fraction of the time.
MIN_COUNT_INTERVAL_S = 1.0
MAX_COUNT_DUTY = 0.1
# Older counts are not returned.
MAX_COUNT_AGE_S = 10.0
COUNT_TIMEOUT_S = 2.0
RATE_WINDOW_S = 10.0


@dataclass(frozen=True)
class TriggerCounts:
    complete_count: int
    incomplete_count: int
    pending_count: int
    # By reason.
    refused_counts: dict[str, int]
    # Of the records in the latest seconds. It is 0 for a run that has stopped.
    rate_hz: float
    # No count can change, unless saved data is lost.
    is_final: bool


class RunIndex:
    """The segments of one run, as of the latest `refresh_segments`."""

    def __init__(self, context: ApiContext, source: DataSource, run: RunRecord) -> None:
        self._context = context
        self._source = source
        self.run = run
        # None stands for one whose files were released before it had a summary.
        self.segments: list[Segment | None] = []
        # Those of the segments that are not final. They keep what they have read.
        self.assemblers: dict[int, RecordAssembler] = {}
        self.lock = asyncio.Lock()
        self._summaries: dict[int, SegmentSummary] = {}
        self._unstored_indexes: set[int] = set()
        self._loss_checksums: dict[int, int] = {}
        self._recovery_state: RecoveryState | None = None
        self._key_parts = run.partition, run.start_tick
        self._task: asyncio.Task[ApiError | None] | None = None
        self._counts: TriggerCounts | None = None
        # When the latest successful refresh began, and how long it took.
        self._refresh_time = self._refresh_duration_s = 0.0

    @property
    def is_final(self) -> bool:
        return self._counts is not None and self._counts.is_final

    def create_reader(self) -> TriggerReader:
        return TriggerReader(self._context, self._source, self.run)

    async def refresh_segments(self, timeout_s: float) -> None:
        """Return when the segments are as of this call. After a timeout the work goes on."""
        loop = asyncio.get_running_loop()
        call_time = loop.time()
        try:
            async with asyncio.timeout(timeout_s):
                while self._refresh_time < call_time:
                    if error := await asyncio.shield(self._start_refresh()):
                        raise error
        except TimeoutError:
            raise UnavailableError(
                f"the trigger records of run {self.run.number} are being indexed, "
                f"and {len(self._summaries)} minutes of it are done; try again"
            ) from None

    async def count_records(self, run: RunRecord) -> TriggerCounts:
        age_s = asyncio.get_running_loop().time() - self._refresh_time
        is_outdated = (run.state, run.is_settled) != (self.run.state, self.run.is_settled)
        if self._counts is None or is_outdated or age_s > MAX_COUNT_AGE_S:
            await self.refresh_segments(COUNT_TIMEOUT_S)
        elif age_s > max(MIN_COUNT_INTERVAL_S, min(self._refresh_duration_s / MAX_COUNT_DUTY, MAX_COUNT_AGE_S / 2)):
            self._start_refresh()
        assert self._counts
        return self._counts

    async def store_overdue_segments(self, stop_tick: Tick, delay_s: float) -> None:
        def is_overdue() -> bool:
            due_tick = self.get_present_tick() - self.run.trigger_tail_ticks - to_ticks(delay_s)
            due_count = find_segment_index(self.run.start_tick, due_tick)
            return due_tick >= stop_tick or any(index not in self._summaries for index in range(due_count))

        if is_overdue():
            async with self.lock:
                await self._load_summaries()
            if is_overdue():
                await self._start_refresh()

    def _start_refresh(self) -> asyncio.Task[ApiError | None]:
        async def refresh_once() -> ApiError | None:
            try:
                async with self.lock:
                    await self._refresh_segments()
            except UnreadableRangeError as error:
                return UnavailableError(f"{error}; check `runctl get storage`, and try again")
            except Exception as error:
                return translate_exception(error, is_command=False)
            return None

        if self._task is None or self._task.done():
            self._task = asyncio.create_task(refresh_once())
        return self._task

    def cancel_refresh(self) -> None:
        if self._task:
            self._task.cancel()

    async def _refresh_segments(self) -> None:
        start_time = asyncio.get_running_loop().time()
        guard = self._context.get_service(StoreGuard)
        recovery_state = await guard.read_recovery_state()
        self.run = run = await read_numbered_record(self._context, RUNS, self.run.number)
        if (run.partition, run.start_tick) != self._key_parts:
            raise UnavailableError(f"run {run.number} has been replaced by a restore of etcd; try again")
        # A recovery shows saved ticks as gaps until it has found them.
        if recovery_state.is_in_progress or recovery_state != self._recovery_state:
            self.assemblers, self._recovery_state = {}, recovery_state
        segment_count = self._count_segments()
        await self._load_summaries()
        await self._read_loss_checksums(segment_count)
        segments: list[Segment | None] = []
        for index in range(segment_count):
            summary = self._summaries.get(index)
            if summary and summary.loss_checksum == self._loss_checksums.get(index, 0):
                self.assemblers.pop(index, None)
                segments.append(Segment(summary))
                continue
            segment = await self._assemble_segment(index)
            segments.append(segment)
            if segment and segment.is_final and segment.summary != summary:
                self.assemblers.pop(index, None)
                # A stored count never changes.
                if recovery_state.is_in_progress or await guard.read_recovery_state() != recovery_state:
                    raise UnavailableError("etcd is being recovered; see `runctl status`")
                self._summaries[index] = segment.summary
                self._unstored_indexes.add(index)
                await self._store_summaries()
        await self._store_summaries()
        self.segments = segments
        self._counts = self._sum_counts()
        self._refresh_time, self._refresh_duration_s = start_time, asyncio.get_running_loop().time() - start_time

    def get_present_tick(self) -> Tick:
        context = self._context
        return context.clock.get_present_tick() or context.spec.convert_time_to_tick(
            context.node_context.read_wall_clock()
        )

    def _count_segments(self) -> int:
        """A decision can have a tick after its run's stop, if its API server had not learned of the stop."""
        run = self.run
        end_tick = self.get_present_tick() if run.stop_tick == MAX_TICK else run.stop_tick + run.trigger_tail_ticks
        return find_segment_index(run.start_tick, end_tick) + 1 if run.trigger_tail_ticks else 0

    async def _assemble_segment(self, index: int) -> Segment | None:
        reader, logs, ticks = (
            self.create_reader(),
            list_run_logs(self.run),
            get_segment_ticks(self.run.start_tick, index),
        )
        assembler = self.assemblers[index] = self.assemblers.get(index) or reader.create_assembler()
        assembler.forget_pending_ranges()
        try:
            await reader.feed_assembler(
                assembler,
                lambda: (
                    assembler.list_unread_decision_ranges(logs, ticks)
                    or assembler.list_unread_cut_ranges(assembler.list_decisions(ticks))
                ),
            )
        except ReleasedRangeError:
            del self.assemblers[index]
            return Segment(self._summaries[index]) if index in self._summaries else None
        except UnreadableRangeError:
            if index not in self._summaries:
                raise
            # One unreadable file must not hide the run's other records.
            summary = replace(self._summaries[index], is_recorded=False, incomplete_count=0)
            return Segment(summary, summary.record_count, None, (ticks[0], 0))
        return summarize_segment(assembler, logs, ticks, self._loss_checksums.get(index, 0), self._summaries.get(index))

    async def _read_loss_checksums(self, segment_count: int) -> None:
        loss_cache = self._context.get_service(LossCache)
        await loss_cache.refresh_losses()
        entries, _ = await self._context.store.get_range(
            ARCHIVE_LOSSES.prefix, ARCHIVE_LOSSES.prefix_end, timeout_s=LIST_TIMEOUT_S
        )
        losses = loss_cache.list_losses([self.run])
        losses += expand_archive_losses(ARCHIVE_LOSSES.decode(value) for _, value, _ in entries if value)
        checksums = compute_loss_checksums(self.run.start_tick, segment_count, list_run_logs(self.run), losses)
        # What an assembler has read may be lost by now.
        for index in [index for index in self.assemblers if checksums.get(index) != self._loss_checksums.get(index)]:
            del self.assemblers[index]
        self._loss_checksums = checksums

    async def _load_summaries(self) -> None:
        """Read the pages from the first segment that has no summary."""
        index = next(index for index in range(len(self._summaries) + 1) if index not in self._summaries)
        start_key = SUMMARY_PAGES.build_key(*self._key_parts, index // PAGE_SEGMENT_COUNT)
        end_key = compute_prefix_end(SUMMARY_PAGES.build_key(*self._key_parts, ""))
        entries, _ = await self._context.store.get_range(start_key, end_key, timeout_s=LIST_TIMEOUT_S)
        for _, value, _ in entries:
            self._summaries = (SUMMARY_PAGES.decode(value) if value else {}) | self._summaries

    async def _store_summaries(self) -> None:
        """A write that another server overtakes is repeated by the next refresh, if it is still needed."""
        for index in sorted(self._unstored_indexes):
            key_parts = *self._key_parts, index // PAGE_SEGMENT_COUNT
            page, revision = await self._context.read_record(SUMMARY_PAGES, *key_parts)
            if page and page.get(index) == self._summaries[index]:
                self._unstored_indexes.remove(index)
                continue
            key, value = (
                SUMMARY_PAGES.build_key(*key_parts),
                SUMMARY_PAGES.encode((page or {}) | {index: self._summaries[index]}),
            )
            result = await self._context.get_service(StoreGuard).commit_verified(
                Transaction({key: revision}, {key: value})
            )
            if result.outcome is Outcome.APPLIED:
                self._unstored_indexes.remove(index)

    def _sum_counts(self) -> TriggerCounts:
        segments = [segment for segment in self.segments if segment]
        incomplete_count = sum(segment.summary.incomplete_count for segment in segments)
        pending_count = sum(segment.pending_count for segment in segments)
        refused_counts: Counter[str] = Counter()
        for segment in segments:
            refused_counts.update(segment.summary.refused_counts)
        return TriggerCounts(
            complete_count=sum(segment.summary.record_count for segment in segments) - incomplete_count - pending_count,
            incomplete_count=incomplete_count,
            pending_count=pending_count,
            refused_counts=dict(refused_counts),
            rate_hz=self._compute_rate(),
            is_final=self.run.stop_tick != MAX_TICK and all(segment.is_final for segment in segments),
        )

    def _compute_rate(self) -> float:
        """The window lies in segments that are not final, and omits the ticks whose decisions may not be saved yet."""
        run, present_tick = self.run, self.get_present_tick()
        start_tick = Tick(max(run.start_tick, present_tick - min(to_ticks(RATE_WINDOW_S), run.trigger_tail_ticks)))
        end_tick = Tick(present_tick - 2 * USUAL_CUT_DELAY_TICKS)
        if run.stop_tick != MAX_TICK or end_tick <= start_tick:
            return 0.0
        ticks = start_tick, end_tick
        keys = {decision.key for assembler in self.assemblers.values() for decision in assembler.list_decisions(ticks)}
        return len(keys) / to_seconds(end_tick - start_tick)


class TriggerIndex:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._source = DataSource(context.controller, context.peers)
        self._indexes: dict[tuple[int, str, Tick], RunIndex] = {}

    def create_reader(self, run: RunRecord) -> TriggerReader:
        return TriggerReader(self._context, self._source, run)

    def get_run_index(self, run: RunRecord) -> RunIndex:
        key = run.number, run.partition, run.start_tick
        if key not in self._indexes:
            self._indexes[key] = RunIndex(self._context, self._source, run)
        return self._indexes[key]

    async def run(self) -> None:
        context = self._context
        # With the latest stop_tick of its run. A settled run leaves the control record.
        open_indexes: dict[RunIndex, Tick] = {}
        try:
            while True:
                await asyncio.sleep(SCAN_INTERVAL_S)
                runs = [run for run in get_mirrored_control(context).runs.values() if run.trigger_tail_ticks]
                open_indexes |= {self.get_run_index(run): run.stop_tick for run in runs}
                open_indexes = {index: tick for index, tick in open_indexes.items() if not index.is_final}
                names = sorted(node.name for node in context.spec.list_nodes(NodeKind.API))
                delay_s = SCAN_INTERVAL_S + TAKEOVER_DELAY_S * bisect_left(names, context.node_context.node.name)
                for index, stop_tick in open_indexes.items():
                    with contextlib.suppress(StoreUnavailableError):
                        await index.store_overdue_segments(stop_tick, delay_s)
        finally:
            for index in self._indexes.values():
                index.cancel_refresh()


async def count_trigger_records(context: ApiContext, run: RunRecord) -> TriggerCounts:
    """Return counts that are a few seconds old at most, or raise UnavailableError. A repeated call costs no I/O."""
    if not run.trigger_tail_ticks:
        return TriggerCounts(0, 0, 0, {}, 0.0, is_final=True)
    return await context.get_service(TriggerIndex).get_run_index(run).count_records(run)
