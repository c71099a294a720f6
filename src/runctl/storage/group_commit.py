"""Turns all waiting requests into one commit with one sync, or a large backlog into several concurrent commits."""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from operator import attrgetter
from statistics import median_low
from typing import Any, NamedTuple, TypeVar

from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.model.timing import DISK_CALL_TIMEOUT_S, JITTER_S, MIN_TIMER_DELAY_S
from runctl.node.signals import Broadcast
from runctl.node.spans import SpanKind, record_span
from runctl.protocol.storage import AppendResult
from runctl.storage.batch import CommitBatch
from runctl.storage.disk import MAX_CONCURRENT_COMMITS, DiskFailedError, NoSpaceError
from runctl.storage.log_files import LogFiles
from runctl.transport.errors import RefusedError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

# Bounds the time for which the first append of a backlog waits for the later ones.
MAX_COMMIT_BYTES = 12 * 2**20
# No urgent append can overtake a running commit, so together they hold what the disk writes in JITTER_S, or this.
MIN_WRITE_LIMIT_BYTES = 4 * 2**20
MAX_QUEUED_BYTES = 512 * 2**20
# A small commit costs the same CPU time for one append as for several, so it waits for `commit_delay_s`.
MAX_DEFERRED_BYTES = 2**20
OVERLOADED = "overloaded"
# A single commit that takes longer than this counts in the reported latency.
SLOW_COMMIT_S = 0.5
# The time that a large commit needs at this rate is not latency, or every saturated disk would count as slow.
MIN_DISK_BYTES_PER_S = 10e6
LATENCY_WINDOW_S = 30.0
SLOW_DISK_SAMPLE_INTERVAL_S = 2.0
LATENCY_SAMPLE_COUNT = 5
# A sync has no timeout, so a fence waits only for writes that are younger. Its controller is then still waiting.
HUNG_WRITE_AGE_S = 2 / 3 * DISK_CALL_TIMEOUT_S


class Rank(NamedTuple):
    """In a backlog, the lowest is written first."""

    can_wait: bool
    start_tick: Tick


FIRST_RANK = Rank(False, MIN_TICK)
LAST_RANK = Rank(True, MAX_TICK)


class PendingWrite(NamedTuple):
    rank: Rank
    add_records: Callable[[CommitBatch], Any]
    payload_bytes: int
    future: asyncio.Future[Any]
    submit_time: float


@dataclass(eq=False, slots=True)
class RunningCommit:
    start_time: float
    writes: list[PendingWrite] = field(default_factory=list)
    payload_bytes: int = 0
    reserved_bytes: int = 0


class GroupCommitter:
    """Call `run` in a task."""

    def __init__(self, log: LogFiles) -> None:
        self._log = log
        self._loop = asyncio.get_running_loop()
        self._queue: list[PendingWrite] = []
        self._commits: list[RunningCommit] = []
        self._commit_finished = Broadcast()
        # `_queued_bytes` counts a write until its sync ends, so it includes `_writing_bytes`.
        self._queued_bytes = self._writing_bytes = 0
        self._write_limit_bytes: float = MIN_WRITE_LIMIT_BYTES
        # While `run` is running. A commit is a task, but starting one needs none, which saves a wake-up per append.
        self._group: asyncio.TaskGroup | None = None
        self._start_handle: asyncio.Handle | None = None
        self._retry_lock = asyncio.Lock()
        # While commits take longer than this, an idle disk goes on being measured.
        self.slow_latency_s = math.inf
        # The end time and the duration of the latest commits.
        self._latencies: deque[tuple[float, float]] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        # The duration of the latest commit, and the payload of all commits that were running when it ended.
        self._last_commit_s, self._last_commit_bytes = 0.0, 0
        self.commit_delay_s = 0.0
        self._is_expedited = False
        self.is_disk_failed = False
        # How often `flush_writes` has returned without a hung write.
        self.incomplete_flush_count = 0
        # Called after each commit, before its requests are answered.
        self.on_commit: Callable[[], None] = lambda: None

    def submit_write(
        self, add_records: Callable[[CommitBatch], ResultT], payload_bytes: int = 0, rank: Rank = FIRST_RANK
    ) -> asyncio.Future[ResultT]:
        """Resolve to the result of `add_records` once its batch is synced. After a failed write, it is called again."""
        if self._queued_bytes + payload_bytes > MAX_QUEUED_BYTES:
            raise RefusedError(f"queued_bytes={self._queued_bytes} are waiting for the disk", OVERLOADED)
        self._queued_bytes += payload_bytes
        future: asyncio.Future[ResultT] = self._loop.create_future()
        self._queue.append(PendingWrite(rank, add_records, payload_bytes, future, self._loop.time()))
        if len(self._queue) == 1 or self._queued_bytes >= MAX_DEFERRED_BYTES:
            self._schedule_commits()
        return future

    async def flush_writes(self) -> None:
        """Wait until every write that has been submitted is synced or has failed, or until one is hung."""
        if pending := self._list_unfinished():
            self._queue.sort(key=attrgetter("rank"))
            self._queue = [write._replace(rank=FIRST_RANK) for write in self._queue]
            self.expedite_commit()
            timeout_s = max(0.0, HUNG_WRITE_AGE_S - self.measure_backlog_age())
            if not await self._commit_finished.wait_until(
                lambda: pending.isdisjoint(self._list_unfinished()), timeout_s
            ):
                self.incomplete_flush_count += 1

    def _list_unfinished(self) -> set[asyncio.Future[Any]]:
        return {write.future for write in self._list_unfinished_writes()}

    def _list_unfinished_writes(self) -> list[PendingWrite]:
        return [*self._queue, *(write for commit in self._commits for write in commit.writes)]

    def measure_backlog_age(self) -> float:
        """Return how long the oldest write that is not synced has been waiting."""
        now = self._loop.time()
        return now - min([write.submit_time for write in self._list_unfinished_writes()], default=now)

    def estimate_drain_time(self) -> float:
        """Return how long the disk needs for one commit, or for all writes that are not synced if that is longer."""
        running_s = self._loop.time() - self._commits[0].start_time if self._commits else 0.0
        return max(running_s, self._last_commit_s * max(1, self._queued_bytes / max(1, self._last_commit_bytes)))

    @property
    def is_busy(self) -> bool:
        return self._queued_bytes >= MAX_DEFERRED_BYTES and self.get_sync_latency() <= SLOW_COMMIT_S

    async def yield_to_backlog(self) -> None:
        """Delay a read while more than one commit is waiting, but never enough to time it out."""
        if self._has_backlog():
            await self._commit_finished.wait_until(lambda: not self._has_backlog(), SLOW_COMMIT_S)

    def _has_backlog(self) -> bool:
        return self._queued_bytes - self._writing_bytes > MAX_COMMIT_BYTES

    def expedite_commit(self) -> None:
        """Start the next commit without waiting for `commit_delay_s`."""
        self._is_expedited = True
        self._schedule_commits()

    def mark_disk_failed(self, error: Exception) -> None:
        logger.error("the disk is out of service until this node restarts: %s", error)
        self.is_disk_failed = True

    def get_sync_latency(self) -> float:
        """Return the median duration of the latest commits, or the duration of a slow one if that is longer.

        A slow commit counts while it is in progress, and then until the next one ends or its duration has passed again.
        """
        now = self._loop.time()
        durations = [duration_s for end_time, duration_s in self._latencies if now - end_time < LATENCY_WINDOW_S]
        pending_s = now - self._commits[0].start_time if self._commits else 0.0
        # On a disk that is known to be fast, no commit is large enough to explain a delay.
        if self._write_limit_bytes < MAX_COMMIT_BYTES:
            pending_s -= self._estimate_transfer_time(pending_s)
        end_time, last_s = self._latencies[-1] if self._latencies else (now, 0.0)
        peak_s = max(pending_s, last_s if now - end_time < last_s else 0.0)
        return max(median_low(durations or [0.0]), peak_s if peak_s > SLOW_COMMIT_S else 0.0)

    def needs_latency_sample(self) -> bool:
        """Writers leave a disk after one late commit, which is too few to raise the median."""
        end_time, last_s = self._latencies[-1] if self._latencies else (0.0, 0.0)
        idle_s = self._loop.time() - end_time
        # Writers avoid a slow disk, so its samples would expire, and it would count as a spare until it was needed.
        if idle_s > SLOW_DISK_SAMPLE_INTERVAL_S and max(last_s, self.get_sync_latency()) > self.slow_latency_s:
            return True
        # The median may be the commit during which the disk became slow, so lateness is judged by the fastest.
        is_late = any(last_s > 2 * duration_s for _, duration_s in self._latencies)
        return SLOW_COMMIT_S < idle_s < LATENCY_WINDOW_S and is_late and last_s > 1.1 * self.get_sync_latency()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as self._group:
            try:
                self._start_commits()
                await self._loop.create_future()
            finally:
                self._group = None

    def _schedule_commits(self) -> None:
        """No commit starts before the next iteration of the loop, so the requests of this one share it."""
        if self._start_handle:
            self._start_handle.cancel()
        if delay_s := self._measure_deferral():
            self._start_handle = self._loop.call_later(delay_s, self._start_commits)
        else:
            self._start_handle = self._loop.call_soon(self._start_commits)

    def _measure_deferral(self) -> float:
        """Return how much longer the queued writes wait for further ones."""
        if self._is_expedited or not self._queue or self._queued_bytes >= MAX_DEFERRED_BYTES:
            return 0.0
        delay_s = self._queue[0].submit_time + self.commit_delay_s - self._loop.time()
        return delay_s if delay_s > MIN_TIMER_DELAY_S else 0.0

    def _start_commits(self) -> None:
        self._start_handle = None
        while self._group and self._queue and (not self._commits or self._can_overlap_commit()):
            if self._measure_deferral():
                self._schedule_commits()
                return
            self._is_expedited = False
            self._group.create_task(self._run_commit(self._start_commit()))

    def _can_overlap_commit(self) -> bool:
        """A second commit keeps the disk busy while the first is indexed and answered, so it may be smaller."""
        min_bytes = MAX_DEFERRED_BYTES if len(self._commits) == 1 else MIN_WRITE_LIMIT_BYTES
        return (
            len(self._commits) < MAX_CONCURRENT_COMMITS
            and min(self._queued_bytes, self._write_limit_bytes) - self._writing_bytes >= min_bytes
            and not self._log.space.is_exhausted
        )

    def _start_commit(self) -> RunningCommit:
        commit = RunningCommit(self._loop.time())
        max_bytes = min(MAX_COMMIT_BYTES, self._write_limit_bytes / 2, self._write_limit_bytes - self._writing_bytes)
        if self._queued_bytes - self._writing_bytes > max_bytes:
            self._queue.sort(key=attrgetter("rank"))
        while self._queue and commit.payload_bytes < max_bytes:
            commit.writes.append(self._queue.pop(0))
            commit.payload_bytes += commit.writes[-1].payload_bytes
        self._writing_bytes += commit.payload_bytes
        self._commits.append(commit)
        return commit

    async def _run_commit(self, commit: RunningCommit) -> None:
        results = await self._commit_writes(commit)
        if results is None:
            # What is essential is added again and goes to a reserve file. The lock lets commits share one.
            async with self._retry_lock:
                results = await self._commit_writes(commit) or await self._commit_writes(commit, AppendResult.NO_SPACE)
        assert results is not None
        self._queued_bytes -= commit.payload_bytes
        self._writing_bytes -= commit.payload_bytes
        self._commits.remove(commit)
        self.on_commit()
        for write, result in zip(commit.writes, results, strict=True):
            if not write.future.done():
                write.future.set_result(result)
        self._commit_finished.notify()
        if self._queue:
            self._schedule_commits()

    async def _commit_writes(self, commit: RunningCommit, refusal: AppendResult | None = None) -> list[Any] | None:
        """Return the result of each write, or None after ENOSPC."""
        refusal = AppendResult.DISK_FAILED if self.is_disk_failed else refusal
        reserved_bytes = sum([other.reserved_bytes for other in self._commits if other is not commit])
        batch = CommitBatch(self._log.index, self._log.space, refusal, reserved_bytes)
        results = [write.add_records(batch) for write in commit.writes]
        records = batch.list_records()
        if not records:
            return results
        commit.reserved_bytes, start_time = batch.required_bytes, self._loop.time()
        try:
            await self._log.write_commit(records)
        except NoSpaceError as error:
            logger.warning("%s", error)
            commit.reserved_bytes = 0
            return None
        except DiskFailedError as error:
            self.mark_disk_failed(error)
            return await self._commit_writes(commit)
        record_span(SpanKind.DISK_WRITE, start_time, self._loop.time())
        self._record_latency(self._loop.time() - start_time)
        return results

    def _estimate_transfer_time(self, duration_s: float) -> float:
        """Return the part of `duration_s` that the size of the running commits explains."""
        bulk_bytes = max(0, self._writing_bytes - MAX_DEFERRED_BYTES)
        return bulk_bytes and bulk_bytes * min(1 / MIN_DISK_BYTES_PER_S, duration_s / self._writing_bytes)

    def _record_latency(self, duration_s: float) -> None:
        self._latencies.append((self._loop.time(), duration_s - self._estimate_transfer_time(duration_s)))
        self._last_commit_s, self._last_commit_bytes = duration_s, self._writing_bytes
        # A quick commit gives only a lower bound on the disk's rate.
        min_bytes = MIN_WRITE_LIMIT_BYTES if duration_s > JITTER_S else self._write_limit_bytes
        bytes_per_s = self._writing_bytes / max(duration_s, MIN_TIMER_DELAY_S)
        self._write_limit_bytes = max(min_bytes, bytes_per_s * JITTER_S)
