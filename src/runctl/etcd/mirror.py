"""An in-memory copy of the keys under a prefix, kept current by one watch.

It may lag, so a decision made from it must be committed with a compare on the revisions that it gave.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable
from typing import Any, Generic

from runctl.etcd.keys import Table, ValueT
from runctl.etcd.store import (
    ABSENT_REVISION,
    DEFAULT_TIMEOUT_S,
    LIST_TIMEOUT_S,
    STORE_RETRY_INTERVAL_S,
    Entry,
    Outcome,
    Store,
    StoreUnavailableError,
    Transaction,
    TransactionResult,
    compute_prefix_end,
)
from runctl.node.signals import Broadcast, Signal

logger = logging.getLogger(__name__)

WATCH_DELAY_LIMIT_S = 0.02

KeyFilter = Callable[[str], bool]


class TableView(Generic[ValueT]):
    def __init__(self, table: Table[ValueT]) -> None:
        self.table = table
        self.values: dict[str, ValueT] = {}
        self.revisions: dict[str, int] = {}
        # If set, a refused commit leaves the values to the watch, and only records the revisions that it saw. This is
        # for keys that are wrong without the others of their transaction, which the refusal does not return.
        self.refused_revisions: dict[str, int] | None = None
        # Each is called with the key, the old value and the new value. It must not commit or await.
        self.listeners: list[Callable[[str, ValueT | None, ValueT | None], None]] = []

    def get(self, *parts: str | int) -> ValueT | None:
        return self.values.get(self.table.build_key(*parts))

    def get_revision(self, *parts: str | int) -> int:
        return self.revisions.get(self.table.build_key(*parts), ABSENT_REVISION)

    def apply_entry(self, entry: Entry) -> None:
        old_value = self.values.get(entry.key)
        if entry.value is None and self.refused_revisions:
            self.refused_revisions.pop(entry.key, None)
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

    def __init__(self, store: Store, prefix: str, on_rollback: Callable[[], None] = lambda: None) -> None:
        self.store = store
        self._prefix = prefix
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
        # The filter of the latest listing, which the watch continues, and the one for the next listing.
        self._key_filter: KeyFilter = lambda key: True
        self._next_key_filter: KeyFilter = self._key_filter

    @property
    def is_complete(self) -> bool:
        """Whether the keys that the latest `set_key_filter` selects have been listed."""
        return self.revision > 0 and self._key_filter is self._next_key_filter

    def set_key_filter(self, key_filter: KeyFilter) -> None:
        """Hold only the keys for which `key_filter` is true. If the mirror is running, it lists them again."""
        self._next_key_filter = key_filter
        if self.revision:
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
        """`revision` must be that of a change under the prefix, or 1 to wait for the first listing."""
        return await self.changed.wait_until(lambda: self.revision >= revision, timeout_s)

    async def commit(self, transaction: Transaction, timeout_s: float = DEFAULT_TIMEOUT_S) -> TransactionResult:
        """Commit, and apply what the result shows without waiting for the watch."""
        result = await self.store.commit(transaction, timeout_s)
        entries = [entry for entry in result.current if not self._defer_to_watch(entry)]
        if result.outcome is Outcome.APPLIED:
            entries = [Entry(key, value, result.revision) for key, value in transaction.puts.items()]
            entries += [Entry(key, None, result.revision) for key in transaction.deletes]
        for entry in entries:
            if entry.key.startswith(self._prefix) and result.revision > self._ahead.get(entry.key, self.revision):
                self._ahead[entry.key] = result.revision
                self._apply_entry(entry)
        self.changed.notify()
        return result

    def _defer_to_watch(self, entry: Entry) -> bool:
        for prefix, view in self._views.items():
            if view.refused_revisions is not None and entry.key.startswith(prefix):
                view.refused_revisions[entry.key] = entry.revision
                return True
        return False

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
                async for entries, revision in self.store.watch_prefix(self._prefix, self.revision):
                    self._apply_batch(
                        [entry for entry in entries if entry.revision > self._ahead.get(entry.key, 0)], revision
                    )
            except StoreUnavailableError as error:
                logger.debug("listing prefix=%s again: %s", self._prefix, error)
            await asyncio.sleep(STORE_RETRY_INTERVAL_S)

    async def _list_keys(self) -> None:
        # The listing is linearizable, so it supersedes earlier commits even if a restore has lowered the revisions.
        superseded, shown = dict(self._ahead), dict(self._entries)
        prefix_end = compute_prefix_end(self._prefix)
        entries, revision = await self.store.get_range(self._prefix, prefix_end, timeout_s=LIST_TIMEOUT_S)
        if revision < self.revision or any(entry.revision < shown.get(entry.key, entry).revision for entry in entries):
            self._on_rollback()
        self._ahead = {key: known for key, known in self._ahead.items() if superseded.get(key) != known}
        self._key_filter = self._next_key_filter
        listed = {key: Entry(key, None, revision) for key in self._entries} | {entry.key: entry for entry in entries}
        self._apply_batch([entry for key, entry in listed.items() if revision >= self._ahead.get(key, 0)], revision)

    def _apply_batch(self, entries: Iterable[Entry], revision: int) -> None:
        for entry in entries:
            self._apply_entry(entry)
        self.revision = revision
        self._ahead = {key: known for key, known in self._ahead.items() if known > revision}
        self.changed.notify()

    def _apply_entry(self, entry: Entry) -> None:
        if not self._key_filter(entry.key):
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
