"""The single writer of the log: it turns all waiting requests into one commit with one sync."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from operator import attrgetter
from statistics import median_low
from typing import Any, NamedTuple, TypeVar

from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.storage import AppendResult
from runctl.storage.batch import Batch
from runctl.storage.disk import DiskFailedError, NoSpaceError
from runctl.storage.log_files import LogFiles
from runctl.transport.errors import RefusedError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

# Bounds the time for which the first append of a backlog waits for the later ones.
MAX_COMMIT_BYTES = 32 * 2**20
MAX_QUEUED_BYTES = 512 * 2**20
# A small commit costs the same CPU time for one append as for several, so it waits for `commit_interval_s`.
MAX_DEFERRED_BYTES = 2**20
MIN_DEFERRAL_S = 0.002
OVERLOADED = "overloaded"
# A single commit that takes longer than this counts in the reported latency.
SLOW_COMMIT_S = 0.5
LATENCY_WINDOW_S = 30.0
LATENCY_SAMPLE_COUNT = 5


class Rank(NamedTuple):
    """In a backlog, the lowest is written first."""

    can_wait: bool
    start_tick: Tick


FIRST_RANK = Rank(False, MIN_TICK)
LAST_RANK = Rank(True, MAX_TICK)


class PendingWrite(NamedTuple):
    rank: Rank
    add_records: Callable[[Batch], Any]
    payload_bytes: int
    future: asyncio.Future[Any]


class GroupCommitter:
    """Call `run` in a task."""

    def __init__(self, log: LogFiles) -> None:
        self._log = log
        self._loop = asyncio.get_running_loop()
        self._queue: list[PendingWrite] = []
        self._committing: list[PendingWrite] = []
        self._commit_finished = Broadcast()
        self._queued_bytes = 0
        self._has_work = asyncio.Event()
        self._write_start_time: float | None = None
        # The end time and the duration of the latest commits.
        self._latencies: deque[tuple[float, float]] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        self.commit_interval_s = 0.0
        self._next_commit_time = 0.0
        self._deferral_interrupted = Signal()
        self.is_disk_failed = False
        # Called after each commit, before its requests are answered.
        self.on_commit: Callable[[], None] = lambda: None

    def submit_write(
        self, add_records: Callable[[Batch], ResultT], payload_bytes: int = 0, rank: Rank = FIRST_RANK
    ) -> asyncio.Future[ResultT]:
        """Resolve to the result of `add_records` once its batch is synced. After a failed write, it is called again."""
        if self._queued_bytes + payload_bytes > MAX_QUEUED_BYTES:
            raise RefusedError(f"queued_bytes={self._queued_bytes} are waiting for the disk", OVERLOADED)
        self._queued_bytes += payload_bytes
        future: asyncio.Future[ResultT] = self._loop.create_future()
        self._queue.append(PendingWrite(rank, add_records, payload_bytes, future))
        self._has_work.set()
        if self._queued_bytes >= MAX_DEFERRED_BYTES:
            self._deferral_interrupted.notify()
        return future

    async def flush_writes(self) -> None:
        """Wait until every write that has been submitted is synced or has failed."""
        if writes := [*self._committing, *self._queue]:
            self._queue.sort(key=attrgetter("rank"))
            self._queue = [write._replace(rank=FIRST_RANK) for write in self._queue]
            pending = {write.future for write in writes}
            self.expedite_commit()
            await self._commit_finished.wait_until(
                lambda: not any(write.future in pending for write in (*self._committing, *self._queue))
            )

    @property
    def is_busy(self) -> bool:
        return self._queued_bytes >= MAX_DEFERRED_BYTES and self.get_sync_latency() <= SLOW_COMMIT_S

    async def yield_to_backlog(self) -> None:
        """Delay a read while more than one commit is waiting, but never enough to time it out."""
        if self._queued_bytes > MAX_COMMIT_BYTES:
            await self._commit_finished.wait_until(lambda: self._queued_bytes <= MAX_COMMIT_BYTES, SLOW_COMMIT_S)

    def expedite_commit(self) -> None:
        """Start the next commit without waiting for `commit_interval_s`."""
        self._next_commit_time = 0.0
        self._deferral_interrupted.notify()

    def mark_disk_failed(self, error: Exception) -> None:
        logger.error("the disk is out of service until this node restarts: %s", error)
        self.is_disk_failed = True

    def get_sync_latency(self) -> float:
        """Return the median duration of the latest commits, or the duration of a slow one if that is longer.

        A slow commit counts while it is in progress, and then until the next one ends or its duration has passed again.
        """
        now = self._loop.time()
        durations = [duration_s for end_time, duration_s in self._latencies if now - end_time < LATENCY_WINDOW_S]
        pending_s = 0.0 if self._write_start_time is None else now - self._write_start_time
        end_time, last_s = self._latencies[-1] if self._latencies else (now, 0.0)
        peak_s = max(pending_s, last_s if now - end_time < last_s else 0.0)
        return max(median_low(durations or [0.0]), peak_s if peak_s > SLOW_COMMIT_S else 0.0)

    def needs_latency_sample(self) -> bool:
        """Writers leave a disk after one late commit, which is too few to raise the median."""
        end_time, last_s = self._latencies[-1] if self._latencies else (0.0, 0.0)
        idle_s = self._loop.time() - end_time
        # The median may be the commit during which the disk became slow, so lateness is judged by the fastest.
        is_late = any(last_s > 2 * duration_s for _, duration_s in self._latencies)
        return SLOW_COMMIT_S < idle_s < LATENCY_WINDOW_S and is_late and last_s > 1.1 * self.get_sync_latency()

    async def run(self) -> None:
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            while self._queue:
                delay_s = self._next_commit_time - self._loop.time()
                if self._queued_bytes < MAX_DEFERRED_BYTES and delay_s > MIN_DEFERRAL_S:
                    await self._deferral_interrupted.wait(delay_s)
                else:
                    self._next_commit_time = self._loop.time() + self.commit_interval_s
                    await self._commit_next_batch()

    async def _commit_next_batch(self) -> None:
        writes, payload_bytes = self._committing, 0
        if self._queued_bytes > MAX_COMMIT_BYTES:
            self._queue.sort(key=attrgetter("rank"))
        while self._queue and payload_bytes < MAX_COMMIT_BYTES:
            writes.append(self._queue.pop(0))
            payload_bytes += writes[-1].payload_bytes
        results = await self._commit_writes(writes)
        self._queued_bytes -= payload_bytes
        self._committing = []
        self.on_commit()
        for write, result in zip(writes, results, strict=True):
            if not write.future.done():
                write.future.set_result(result)
        self._commit_finished.notify()

    async def _commit_writes(self, writes: list[PendingWrite]) -> list[Any]:
        no_space_count = 0
        while True:
            # After the first ENOSPC, what is essential is added again and goes to a reserve file.
            refusal = AppendResult.NO_SPACE if no_space_count > 1 else None
            batch = Batch(
                self._log.index, self._log.space, AppendResult.DISK_FAILED if self.is_disk_failed else refusal
            )
            results = [write.add_records(batch) for write in writes]
            records = batch.list_records()
            if not records:
                return results
            start_time = self._write_start_time = self._loop.time()
            try:
                await self._log.write_commit(records)
            except NoSpaceError as error:
                logger.warning("%s", error)
                no_space_count += 1
            except DiskFailedError as error:
                self.mark_disk_failed(error)
            else:
                self._latencies.append((self._loop.time(), self._loop.time() - start_time))
                return results
            finally:
                self._write_start_time = None
