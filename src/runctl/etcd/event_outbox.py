"""Delivers events to the event log, however long etcd is unavailable.

An event states what has already happened, so its commit compares no term: a controller that is replaced just after a
decision still records it. Each event has one key, so a repeated commit stores no duplicate.
"""

import asyncio
import logging
from itertools import islice

from runctl.etcd.keys import EVENTS, build_event_key
from runctl.etcd.store import ABSENT_REVISION, Outcome, Store, Transaction
from runctl.model.events import Event

logger = logging.getLogger(__name__)

MAX_EVENTS_PER_COMMIT = 50
MAX_QUEUED_EVENT_COUNT = 10_000
RETRY_INTERVAL_S = 0.5


class EventOutbox:
    def __init__(self, store: Store) -> None:
        self._store = store
        # The encoded events, by key.
        self._queue: dict[str, bytes] = {}
        # By the key of a queued event: the key that its commit deletes.
        self._pending_keys: dict[str, str] = {}
        self._delivery: asyncio.Task[None] | None = None

    def add_event(self, event: Event, pending_key: str | None = None) -> asyncio.Task[None]:
        """Queue `event`. The returned task ends when the queue is empty, and outlives the caller's task group."""
        if len(self._queue) < MAX_QUEUED_EVENT_COUNT:
            self._queue[key := build_event_key(event)] = EVENTS.encode(event)
            if pending_key:
                self._pending_keys[key] = pending_key
        else:
            logger.warning("dropped %r, because %d events already wait for etcd", event, len(self._queue))
        if self._delivery is None or self._delivery.done():
            self._delivery = asyncio.create_task(self._deliver_events())
        return self._delivery

    async def _deliver_events(self) -> None:
        while self._queue:
            puts = dict(islice(self._queue.items(), MAX_EVENTS_PER_COMMIT))
            deletes = sorted({self._pending_keys.pop(key) for key in puts if key in self._pending_keys})
            transaction = Transaction(dict.fromkeys(puts, ABSENT_REVISION), puts, deletes)
            # A refusal means that an earlier attempt was applied.
            while (await self._store.commit(transaction)).outcome is Outcome.UNKNOWN:
                await asyncio.sleep(RETRY_INTERVAL_S)
            for key in puts:
                del self._queue[key]
