"""The single writer of the log: it turns all waiting requests into one commit with one sync."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from statistics import median_low
from typing import Any, NamedTuple, TypeVar

from runctl.node.signals import Signal
from runctl.protocol.storage import SLOW_COMMIT_S, AppendResult
from runctl.storage.admission import Batch
from runctl.storage.disk import DiskFailedError, NoSpaceError
from runctl.storage.log_files import LogFiles
from runctl.transport.errors import RefusedError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

# Bounds the time that a fence waits for the commit in progress.
MAX_COMMIT_BYTES = 32 * 2**20
MAX_QUEUED_BYTES = 512 * 2**20
# A small commit costs the same CPU time for one append as for several, so it waits for `commit_interval_s`.
MAX_DEFERRED_BYTES = 2**20
MIN_DEFERRAL_S = 0.002
OVERLOADED = "overloaded"
STUCK_COMMIT_S = 1.0
LATENCY_WINDOW_S = 30.0
LATENCY_SAMPLE_COUNT = 5


class PendingWrite(NamedTuple):
    admit: Callable[[Batch], Any]
    payload_bytes: int
    is_fence: bool
    future: asyncio.Future[Any]


class GroupCommitter:
    """Call `run` in a task."""

    def __init__(self, log: LogFiles) -> None:
        self._log = log
        self._loop = asyncio.get_running_loop()
        self._metadata_writes: deque[PendingWrite] = deque()
        self._data_writes: deque[PendingWrite] = deque()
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
        self,
        admit: Callable[[Batch], ResultT],
        payload_bytes: int = 0,
        is_metadata: bool = False,
        is_fence: bool = False,
    ) -> asyncio.Future[ResultT]:
        """Resolve to the result of `admit` once its batch is synced. After a failed write, `admit` is called again."""
        if self._queued_bytes + payload_bytes > MAX_QUEUED_BYTES:
            raise RefusedError(f"queued_bytes={self._queued_bytes} are waiting for the disk", OVERLOADED)
        self._queued_bytes += payload_bytes
        future: asyncio.Future[ResultT] = self._loop.create_future()
        queue = self._metadata_writes if is_metadata else self._data_writes
        queue.append(PendingWrite(admit, payload_bytes, is_fence, future))
        self._has_work.set()
        if is_metadata or self._queued_bytes >= MAX_DEFERRED_BYTES:
            self._deferral_interrupted.notify()
        return future

    def expedite_commit(self) -> None:
        """Start the next data commit without waiting for `commit_interval_s`."""
        self._next_commit_time = 0.0
        self._deferral_interrupted.notify()

    def mark_disk_failed(self, error: Exception) -> None:
        logger.error("the disk is out of service until this node restarts: %s", error)
        self.is_disk_failed = True

    def get_sync_latency(self) -> float:
        """Return the median duration of the latest commits, or the age of the one in progress if it is stuck."""
        pending_s = self._get_pending_duration()
        if pending_s > STUCK_COMMIT_S:
            return pending_s
        # The median takes three commits to rise, by when owners are evicted for lag. So a slow commit counts at once,
        # until the next one ends or its own duration has passed again.
        end_time, last_s = self._latencies[-1] if self._latencies else (0.0, 0.0)
        is_last_slow = last_s > max(SLOW_COMMIT_S, self._loop.time() - end_time)
        return max(median_low(self._list_durations() or [0.0]), last_s if is_last_slow else 0.0)

    def get_peak_latency(self) -> float:
        """Return the longest duration of the latest commits and the one in progress."""
        return max([self._get_pending_duration(), *self._list_durations()])

    def _list_durations(self) -> list[float]:
        now = self._loop.time()
        return [duration_s for end_time, duration_s in self._latencies if now - end_time < LATENCY_WINDOW_S]

    def _get_pending_duration(self) -> float:
        return 0.0 if self._write_start_time is None else self._loop.time() - self._write_start_time

    async def run(self) -> None:
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            # Fences and checkpoints overtake appends that are not admitted yet. A commit of their own has no chunk
            # data, so it is quick, and a damaged chunk cannot make it look torn.
            while queue := self._metadata_writes or self._data_writes:
                if queue is self._data_writes and self.commit_interval_s:
                    delay_s = self._next_commit_time - self._loop.time()
                    if self._queued_bytes < MAX_DEFERRED_BYTES and delay_s > MIN_DEFERRAL_S:
                        await self._deferral_interrupted.wait(delay_s)
                        continue
                    self._next_commit_time = self._loop.time() + self.commit_interval_s
                writes: list[PendingWrite] = []
                if queue is self._metadata_writes and self._should_share_commit():
                    writes += queue
                    queue.clear()
                    queue = self._data_writes
                payload_bytes = 0
                while queue and payload_bytes < MAX_COMMIT_BYTES:
                    writes.append(queue.popleft())
                    payload_bytes += writes[-1].payload_bytes
                results = await self._commit_writes(writes)
                self._queued_bytes -= payload_bytes
                self.on_commit()
                for write, result in zip(writes, results, strict=True):
                    if not write.future.done():
                        write.future.set_result(result)

    def _should_share_commit(self) -> bool:
        """On a slow disk, a separate commit for fences would delay every append, the new owner's included."""
        return all(write.is_fence for write in self._metadata_writes) and self.get_peak_latency() > SLOW_COMMIT_S

    async def _commit_writes(self, writes: list[PendingWrite]) -> list[Any]:
        no_space_count = 0
        while True:
            # After the first ENOSPC, what is essential is admitted again and goes to a reserve file.
            refusal = AppendResult.NO_SPACE if no_space_count > 1 else None
            batch = Batch(
                self._log.index, self._log.space, AppendResult.DISK_FAILED if self.is_disk_failed else refusal
            )
            results = [write.admit(batch) for write in writes]
            if not batch.records:
                return results
            start_time = self._write_start_time = self._loop.time()
            try:
                await self._log.write_commit(batch.records)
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
