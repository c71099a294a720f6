"""Lets any number of followers wait for newly saved data at the cost of one periodic query to its writers."""

import asyncio
import heapq
import logging
import math
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import NamedTuple

from runctl.archive.source import DataSource, LostRangeError, ReleasedRangeError, SavedLog, UnreadableFileError
from runctl.followers.background_reads import BackgroundReads
from runctl.log.reader import UnreadableRangeError
from runctl.model.archive import ArchiveFile
from runctl.model.blocks import Block, LogId, LogRange, build_gap_block
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import MAX_TICK, Tick, clip_ranges, subtract_ranges
from runctl.node.signals import Signal
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

_POLL_INTERVAL_S = 0.2
# No read of a batch starts once it has this size.
BATCH_BYTES = 8 * 2**20
_BATCH_CONCURRENCY = 32
# After this long, a batch goes on without its archived ranges.
ARCHIVE_WAIT_S = 2.0
# The same for the reads from storage nodes that have not finished. They go on in the background.
UNDERGROUND_WAIT_S = 1.0
_MAX_OVERDUE_READ_COUNT = 8 * _BATCH_CONCURRENCY

Logs = Mapping[LogId, SavedLog]
PrefixReader = Callable[[SavedLog, LogRange], Awaitable[list[Block]]]


class SavedTickWatcher:
    """Call `run` in a task."""

    def __init__(self, source: DataSource) -> None:
        self.source = source
        self._waiters: dict[asyncio.Future[Logs], tuple[list[LogRange], Callable[[Logs], bool]]] = {}
        # For each waiter, the latest logs that it did not accept.
        self._latest_logs: dict[asyncio.Future[Logs], Logs] = {}
        self._waiter_added = Signal()

    async def wait_for_data(
        self, log_range: LogRange, timeout_s: float, include_pending: bool = False
    ) -> SavedLog | None:
        """Return the log once the start of `log_range` is saved, or after `timeout_s`. None means it was not located.

        With `include_pending`, the start may also be pending, if a later tick is saved.
        """
        slot, stream, start_tick, _ = log_range

        def has_data(logs: Logs) -> bool:
            if (log := logs.get((slot, stream))) is None:
                return False
            return start_tick < (log.layout.saved_tick if include_pending else log.layout.find_readable_end(start_tick))

        return (await self.wait_for_logs([log_range], has_data, timeout_s)).get((slot, stream))

    async def wait_for_logs(self, ranges: list[LogRange], is_ready: Callable[[Logs], bool], timeout_s: float) -> Logs:
        """Return at least the logs of `ranges` once `is_ready` accepts them, or the latest after `timeout_s`."""
        future: asyncio.Future[Logs] = asyncio.get_running_loop().create_future()
        if ranges:
            self._waiters[future] = ranges, is_ready
            self._waiter_added.notify()
        try:
            await asyncio.wait([future], timeout=timeout_s)
        finally:
            self._waiters.pop(future, None)
            latest_logs = self._latest_logs.pop(future, {})
        return future.result() if future.done() else latest_logs

    async def run(self) -> None:
        while True:
            while not self._waiters:
                await self._waiter_added.wait()
            waiters = dict(self._waiters)
            try:
                logs = await self.source.open_logs(
                    [log_range for ranges, _ in waiters.values() for log_range in ranges]
                )
            except TransportError as error:
                # This server may be the one that is cut off. The error sends its followers to another API server.
                for future in waiters.keys() & self._waiters.keys():
                    future.set_exception(error)
            else:
                for future, (_, is_ready) in waiters.items():
                    if not future.done() and is_ready(logs):
                        future.set_result(logs)
                    elif future in self._waiters:
                        self._latest_logs[future] = logs
            await asyncio.sleep(_POLL_INTERVAL_S)


def iterate_readable_ranges(logs: Logs, unread: Iterable[LogRange]) -> Iterator[LogRange]:
    """Yield the parts of `unread` that can be read now, also those behind a pending or unavailable range."""
    for slot, stream, start_tick, end_tick in unread:
        if (log := logs.get((slot, stream))) and start_tick < log.layout.saved_tick:
            extents = (
                extent for extent in log.layout.extents if extent.end_tick > max(start_tick, log.layout.trimmed_tick)
            )
            unavailable = [
                (extent.start_tick, extent.end_tick)
                for extent in extents
                if not log.has_available_replica(extent.start_tick)
            ]
            unreadable = [*unavailable, *log.layout.pending, (log.layout.saved_tick, MAX_TICK)]
            for tick_range in subtract_ranges([(start_tick, end_tick)], unreadable):
                yield LogRange(slot, stream, *tick_range)


def has_unlocated_range(logs: Logs, unread: Iterable[LogRange]) -> bool:
    """Return whether a part of `unread` needs a controller that this API server has not reached."""
    return any(
        (log := logs.get((slot, stream))) is None or clip_ranges(log.unlocated_ranges, start_tick, end_tick)
        for slot, stream, start_tick, end_tick in unread
    )


class SavedBatch(NamedTuple):
    blocks: list[Block]
    # A read failed or is overdue, or a range was not located. Another API server may reach its copies or controller.
    is_partial: bool


class SavedBatchReader:
    """Reads in the background what is slow. A cut surface link or a dead storage node costs seconds for each range."""

    def __init__(self) -> None:
        self._archive_reads = BackgroundReads(ARCHIVE_WAIT_S)
        self._overdue_reads = BackgroundReads(0.0, _MAX_OVERDUE_READ_COUNT)

    def close(self) -> None:
        self._overdue_reads.close()
        self._archive_reads.close()

    async def read_batch(self, logs: Logs, unread: Iterable[LogRange]) -> SavedBatch:
        """Return prefixes of the readable parts of `unread`. Later ticks pass an archived range only if that fails."""

        async def read_archived_ranges() -> list[Block]:
            return (await _read_oldest_ranges(logs, archived, partial(_read_past_unreadable_files, []))).blocks

        archived: list[LogRange] = []
        underground: list[LogRange] = []
        for log_range in iterate_readable_ranges(logs, unread):
            is_archived = log_range.start_tick < logs[log_range.slot, log_range.stream].layout.trimmed_tick
            (archived if is_archived else underground).append(log_range)
        archived_blocks = await self._archive_reads.take_blocks(archived, read_archived_ranges)
        if is_archive_overdue := bool(archived) and not archived_blocks:
            for log_range in archived:
                trimmed_tick = logs[log_range.slot, log_range.stream].layout.trimmed_tick
                if trimmed_tick < log_range.end_tick:
                    underground.append(log_range._replace(start_tick=trimmed_tick))
        deadline = asyncio.get_running_loop().time() + UNDERGROUND_WAIT_S
        read_prefix = partial(self._read_prefix_until, deadline)
        blocks, is_partial = await _read_oldest_ranges(logs, underground, read_prefix, deadline)
        return SavedBatch(sort_blocks([*archived_blocks, *blocks]), is_partial or is_archive_overdue)

    async def _read_prefix_until(self, deadline: float, log: SavedLog, log_range: LogRange) -> list[Block]:
        if self._overdue_reads.has_read(log_range):
            return await self._overdue_reads.take_blocks([log_range], partial(_read_prefix, log, log_range))
        read = asyncio.create_task(_read_prefix(log, log_range))
        await asyncio.wait([read], timeout=max(0.0, deadline - asyncio.get_running_loop().time()))
        return read.result() if read.done() else await self._overdue_reads.take_blocks([log_range], lambda: read)


def sort_blocks(blocks: Iterable[Block]) -> list[Block]:
    return sorted(blocks, key=lambda block: (block.slot, block.start_tick))


async def _read_oldest_ranges(
    logs: Logs, ranges: Iterable[LogRange], read_prefix: PrefixReader, deadline: float = math.inf
) -> SavedBatch:
    """Return a prefix of each of the oldest `ranges`. One that cannot be read is left out.

    Each reader starts one read, and further ones only before `deadline`.
    """

    def rank_range(log_range: LogRange) -> tuple[bool, Tick, LogRange]:
        """The ranges of dead nodes are the oldest, and would occupy all readers of every batch."""
        slot, stream, start_tick, _ = log_range
        return logs[slot, stream].has_only_suspected_replicas(start_tick), start_tick, log_range

    remaining = list(map(rank_range, ranges))
    heapq.heapify(remaining)
    batch: list[Block] = []
    byte_count, is_partial = 0, False

    async def read_remaining_ranges() -> None:
        nonlocal byte_count, is_partial
        while remaining and byte_count < BATCH_BYTES:
            *_, log_range = heapq.heappop(remaining)
            blocks = await read_prefix(logs[log_range.slot, log_range.stream], log_range)
            batch.extend(blocks)
            is_partial |= not blocks
            byte_count += sum(block.size_bytes for block in blocks)
            if blocks and (next_tick := blocks[-1].end_tick) < log_range.end_tick:
                heapq.heappush(remaining, rank_range(log_range._replace(start_tick=next_tick)))
            if asyncio.get_running_loop().time() >= deadline:
                return

    async with asyncio.TaskGroup() as group:
        for _ in range(min(_BATCH_CONCURRENCY, len(remaining))):
            group.create_task(read_remaining_ranges())
    return SavedBatch(batch, is_partial)


async def _read_past_unreadable_files(
    unreadable_files: list[ArchiveFile], log: SavedLog, log_range: LogRange
) -> list[Block]:
    """Return the first readable blocks. A batch's logs share `unreadable_files`, so each file costs one timeout."""
    slot, stream, start_tick, end_tick = log_range
    while True:
        parts = (file.find_range(slot) for file in unreadable_files if file.stream is stream)
        remaining = subtract_ranges(
            [(start_tick, end_tick)], [(part.start_tick, part.end_tick) for part in parts if part]
        )
        if not remaining:
            return []
        file_count = len(unreadable_files)
        blocks = await _read_prefix(log, LogRange(slot, stream, *remaining[0]), unreadable_files.append)
        if blocks or len(unreadable_files) == file_count:
            return blocks


async def _read_prefix(
    log: SavedLog, log_range: LogRange, on_unreadable_file: Callable[[ArchiveFile], None] = lambda _: None
) -> list[Block]:
    slot, stream, start_tick, end_tick = log_range
    try:
        return await log.read_blocks(start_tick, end_tick)
    except LostRangeError as error:
        return [error.block]
    except ReleasedRangeError as error:
        return [build_gap_block(slot, stream, Gap(start_tick, error.end_tick, GapReason.RELEASED))]
    except (UnreadableRangeError, TransportError) as error:
        logger.warning("a follower cannot read %s yet: %s", log_range, error)
        if isinstance(error, UnreadableFileError):
            on_unreadable_file(error.file)
        return []
