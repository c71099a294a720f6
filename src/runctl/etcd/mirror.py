"""An in-memory copy of a range of keys, kept current by one watch.

It may lag, so a decision made from it must be committed with a compare on the revisions that it gave.

It can also hold unwatched keys, which only its owner writes. The results of the owner's commits keep those current.
After a commit that is refused or has an unknown outcome, they are listed again: the refusal returns a slot's record
without the extents of the same transaction, and a record without its extents would show saved ticks as skipped.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Generic, NamedTuple

from runctl.etcd.keys import Table, ValueT
from runctl.etcd.store import (
    ABSENT_REVISION,
    DEFAULT_TIMEOUT_S,
    LIST_TIMEOUT_S,
    STORE_RETRY_INTERVAL_S,
    Entry,
    KeyRange,
    Outcome,
    Store,
    StoreUnavailableError,
    Transaction,
    TransactionResult,
)
from runctl.node.signals import Broadcast, Signal

logger = logging.getLogger(__name__)

WATCH_DELAY_LIMIT_S = 0.02


class KeySelection(NamedTuple):
    """The keys that a mirror holds."""

    # It applies to watched and unwatched keys alike.
    includes_key: Callable[[str], bool] = lambda key: True
    unwatched_ranges: Sequence[KeyRange] = ()


class TableView(Generic[ValueT]):
    def __init__(self, table: Table[ValueT]) -> None:
        self.table = table
        self.values: dict[str, ValueT] = {}
        self.revisions: dict[str, int] = {}
        # Each is called with the key, the old value and the new value. It must not commit or await.
        self.listeners: list[Callable[[str, ValueT | None, ValueT | None], None]] = []

    def get(self, *parts: str | int) -> ValueT | None:
        return self.values.get(self.table.build_key(*parts))

    def get_revision(self, *parts: str | int) -> int:
        return self.revisions.get(self.table.build_key(*parts), ABSENT_REVISION)

    def apply_entry(self, entry: Entry) -> None:
        old_value = self.values.get(entry.key)
        if entry.value is None:
            self.values.pop(entry.key, None)
            self.revisions.pop(entry.key, None)
        else:
            self.values[entry.key] = self.table.decode(entry.value)
            self.revisions[entry.key] = entry.revision
        for listener in self.listeners:
            listener(entry.key, old_value, self.values.get(entry.key))


class Mirror:
    """Call `run` in a task."""

    def __init__(self, store: Store, watched_range: KeyRange, on_rollback: Callable[[], None] = lambda: None) -> None:
        self.store = store
        self._watched_range = watched_range
        self._entries: dict[str, Entry] = {}
        # Keys that a commit updated ahead of the watch, with the store revision at which they were known.
        self._ahead: dict[str, int] = {}
        self._views: dict[str, TableView[Any]] = {}
        # Every change up to this revision is applied. It is 0 until the first listing.
        self.revision = 0
        self.changed = Broadcast()
        # Called before the mirror adopts a listing that is older than what it has shown.
        self._on_rollback = on_rollback
        self._restart_requested = Signal()
        self._selection = KeySelection()
        self._listing_revision = 0
        # The calls of `request_listing` so far, and how many of them preceded the start of the latest listing.
        self._request_count, self._served_request_count = 1, 0
        self._is_watching = False

    @property
    def is_complete(self) -> bool:
        """Whether every requested listing has been applied."""
        return self._served_request_count == self._request_count

    def select_keys(self, selection: KeySelection) -> None:
        self._selection = selection
        self.request_listing()

    def request_listing(self) -> None:
        """A listing in progress is finished first, so that a series of failed commits cannot prevent all of them."""
        self._request_count += 1
        if self._is_watching:
            self._restart_requested.notify()

    def get_view(self, table: Table[ValueT]) -> TableView[ValueT]:
        if table.prefix not in self._views:
            view = self._views[table.prefix] = TableView(table)
            for key, entry in self._entries.items():
                if key.startswith(table.prefix):
                    view.apply_entry(entry)
        return self._views[table.prefix]

    def clear_listeners(self) -> None:
        for view in self._views.values():
            view.listeners.clear()

    async def wait_for_revision(self, revision: int, timeout_s: float | None = None) -> bool:
        """`revision` must be that of a change of a watched key, or 1 to wait for the first listing."""
        return await self.changed.wait_until(lambda: self.revision >= revision, timeout_s)

    async def commit(self, transaction: Transaction, timeout_s: float = DEFAULT_TIMEOUT_S) -> TransactionResult:
        """Commit, and apply what the result shows without waiting for the watch."""
        result = await self.store.commit(transaction, timeout_s)
        entries = [entry for entry in result.current if self._watched_range.contains_key(entry.key)]
        if result.outcome is Outcome.APPLIED:
            entries = [Entry(key, value, result.revision) for key, value in transaction.puts.items()]
            entries += [Entry(key, None, result.revision) for key in transaction.deletes]
        elif any(map(self._is_unwatched, transaction.compares)):
            self.request_listing()
        for entry in entries:
            if self._watched_range.contains_key(entry.key):
                known_revision = self.revision
            elif self._is_unwatched(entry.key):
                known_revision = self._listing_revision
            else:
                continue
            if result.revision > self._ahead.get(entry.key, known_revision):
                self._ahead[entry.key] = result.revision
                self._apply_entry(entry)
        self.changed.notify()
        return result

    def _is_unwatched(self, key: str) -> bool:
        return any(key_range.contains_key(key) for key_range in self._selection.unwatched_ranges)

    async def catch_up(self, revision: int) -> None:
        """Wait for `revision`. If the watch is late, its member may be dead, and listing again is quicker."""
        if not await self.wait_for_revision(revision, WATCH_DELAY_LIMIT_S):
            self._restart_requested.notify()
            await self.wait_for_revision(revision)

    async def run(self) -> None:
        while True:
            async with asyncio.TaskGroup() as group:
                follower = group.create_task(self._follow_store())
                await self._restart_requested.wait()
                follower.cancel()

    async def _follow_store(self) -> None:
        while True:
            try:
                await self._list_keys()
                while not self.is_complete:
                    await self._list_keys()
                self._is_watching = True
                async for entries, revision in self.store.watch_range(self._watched_range, self.revision):
                    self._apply_batch(
                        [entry for entry in entries if entry.revision > self._ahead.get(entry.key, 0)], revision
                    )
            except StoreUnavailableError as error:
                logger.debug("listing %s again: %s", self._watched_range, error)
            finally:
                self._is_watching = False
            await asyncio.sleep(STORE_RETRY_INTERVAL_S)

    async def _list_keys(self) -> None:
        # The listing is linearizable, so it supersedes earlier commits even if a restore has lowered the revisions.
        superseded, shown = dict(self._ahead), dict(self._entries)
        selection, request_count = self._selection, self._request_count
        entries, revision = await self.store.get_ranges(
            [*selection.unwatched_ranges, self._watched_range], LIST_TIMEOUT_S
        )
        if revision < self.revision or any(entry.revision < shown.get(entry.key, entry).revision for entry in entries):
            self._on_rollback()
        self._ahead = {key: known for key, known in self._ahead.items() if superseded.get(key) != known}
        self._served_request_count, self._listing_revision = request_count, revision
        listed = {key: Entry(key, None, revision) for key in self._entries} | {entry.key: entry for entry in entries}
        self._apply_batch([entry for key, entry in listed.items() if revision >= self._ahead.get(key, 0)], revision)

    def _apply_batch(self, entries: Iterable[Entry], revision: int) -> None:
        for entry in entries:
            self._apply_entry(entry)
        self.revision = revision
        self._ahead = {key: known for key, known in self._ahead.items() if known > revision}
        self.changed.notify()

    def _apply_entry(self, entry: Entry) -> None:
        if not self._selection.includes_key(entry.key):
            entry = Entry(entry.key, None, entry.revision)
        if entry.value is None:
            if self._entries.pop(entry.key, None) is None:
                return
        elif self._entries.get(entry.key) == entry:
            return
        else:
            self._entries[entry.key] = entry
        for view in [view for prefix, view in self._views.items() if entry.key.startswith(prefix)]:
            view.apply_entry(entry)
