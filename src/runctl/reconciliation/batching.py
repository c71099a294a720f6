"""Group commit of independent transactions: etcd takes about as long for 100 keys as for one."""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Container, Iterable
from typing import Any, NamedTuple

from runctl.etcd.store import Outcome, Transaction, TransactionResult, validate_transaction
from runctl.node.signals import Broadcast

# A transaction that exceeds either limit is a batch of its own.
MAX_BATCH_KEYS = 300
MAX_BATCH_VALUE_BYTES = 2**20
CONCURRENT_BATCHES = 4
# A busy event loop makes each round trip slow, so more batches run while the queue is this long.
BACKLOG_LENGTH = 150
EXTRA_BACKLOG_BATCHES = 8
# etcd still executes a commit that has timed out, so retrying at the same rate would keep a slow store overloaded.
# After a timeout, only this many keys are in flight. Each answer raises the limit by its own number of keys.
MIN_WINDOW_KEYS = 60

EventBuilder = Callable[[list[Any]], dict[str, bytes]]


class EventPart(NamedTuple):
    """What a transaction adds to the event log. `build_puts` gets the values of all its parts in one batch."""

    build_puts: EventBuilder
    value: Any


class QueuedTransaction(NamedTuple):
    transaction: Transaction
    outcome: asyncio.Future[Outcome]
    event_part: EventPart | None


def merge_transactions(transactions: Iterable[Transaction]) -> Transaction:
    compares: dict[str, int] = {}
    puts: dict[str, bytes] = {}
    deletes: list[str] = []
    for transaction in transactions:
        compares.update(transaction.compares)
        puts.update(transaction.puts)
        deletes.extend(transaction.deletes)
    return Transaction(compares, puts, deletes)


def _merge_batch(batch: list[QueuedTransaction]) -> Transaction:
    values: defaultdict[EventBuilder, list[Any]] = defaultdict(list)
    for part in filter(None, (queued.event_part for queued in batch)):
        values[part.build_puts].append(part.value)
    events = [Transaction({}, build_puts(values[build_puts])) for build_puts in values]
    return merge_transactions([*(queued.transaction for queued in batch), *events])


class BatchCommitter:
    def __init__(self, commit: Callable[[Transaction], Awaitable[TransactionResult]]) -> None:
        self._commit = commit
        self._queue: deque[QueuedTransaction] = deque()
        self._queued = Broadcast()
        self._unfinished: dict[asyncio.Future[Outcome], None] = {}
        self._is_stopped = False
        self._window_keys, self._sent_keys = math.inf, 0

    def submit(
        self, transaction: Transaction, *, is_urgent: bool = False, event_part: EventPart | None = None
    ) -> asyncio.Future[Outcome]:
        """`transaction` is refused only if one of its own compares fails, or the term has ended.

        Raise ValueError if it exceeds etcd's limits, so that it fails alone and not with its batch.
        """
        validate_transaction(transaction)
        future: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        if self._is_stopped:
            future.set_result(Outcome.REFUSED)
            return future
        self._unfinished[future] = None
        self._queue.insert(0 if is_urgent else len(self._queue), QueuedTransaction(transaction, future, event_part))
        self._queued.notify()
        return future

    def prioritize_commits(self, futures: Container[asyncio.Future[Outcome]]) -> None:
        self._queue = deque(sorted(self._queue, key=lambda queued: queued.outcome not in futures))

    async def run(self) -> None:
        try:
            min_queue_lengths = [1] * CONCURRENT_BATCHES + [BACKLOG_LENGTH] * EXTRA_BACKLOG_BATCHES
            await asyncio.gather(*map(self._commit_batches, min_queue_lengths))
        finally:
            self._is_stopped = True
            for future in list(self._unfinished):
                self._finish(future, Outcome.UNKNOWN)

    async def _commit_batches(self, min_queue_length: int) -> None:
        while True:
            await self._queued.wait_until(
                lambda: len(self._queue) >= min_queue_length and self._sent_keys < self._window_keys
            )
            batch = self._take_batch()
            merged = _merge_batch(batch)
            key_count = len(merged.puts) + len(merged.deletes)
            self._sent_keys += key_count
            result = await self._commit(merged)
            self._sent_keys -= key_count
            self._window_keys = MIN_WINDOW_KEYS if result.outcome is Outcome.UNKNOWN else self._window_keys + key_count
            self._queued.notify()
            conflicts = {key for key, _, revision in result.current if merged.compares.get(key, revision) != revision}
            for queued in batch:
                is_conflicting = not conflicts.isdisjoint(queued.transaction.compares)
                if result.outcome is Outcome.REFUSED and conflicts and not is_conflicting:
                    self._queue.append(queued)
                else:
                    self._finish(queued.outcome, result.outcome)

    def _take_batch(self) -> list[QueuedTransaction]:
        batch: list[QueuedTransaction] = []
        batch_keys: set[str] = set()
        value_bytes = 0
        while self._queue and len(batch_keys) < min(MAX_BATCH_KEYS, self._window_keys - self._sent_keys):
            transaction = self._queue[0].transaction
            keys = {*transaction.compares, *transaction.puts, *transaction.deletes}
            value_bytes += sum(map(len, transaction.puts.values()))
            is_full = len(batch_keys) + len(keys) > MAX_BATCH_KEYS or value_bytes > MAX_BATCH_VALUE_BYTES
            if (batch and is_full) or not batch_keys.isdisjoint(keys):
                break
            batch_keys |= keys
            batch.append(self._queue.popleft())
        return batch

    def _finish(self, future: asyncio.Future[Outcome], outcome: Outcome) -> None:
        self._unfinished.pop(future, None)
        if not future.done():
            future.set_result(outcome)
