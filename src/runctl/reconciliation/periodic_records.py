"""Stores the records that change every second, even in an idle cluster, with one read and one commit."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from runctl.etcd.store import Outcome, StoreUnavailableError, Transaction
from runctl.reconciliation.term_store import TermStore

COMMIT_INTERVAL_S = 1.0


class RecordUpdate(NamedTuple):
    puts: dict[str, bytes]
    # Called once `puts` are known to be committed.
    on_applied: Callable[[], None]


class PeriodicRecord(Protocol):
    def list_keys(self) -> list[str]:
        """Return the keys that `build_update` reads. Those that it also writes are compared."""

    def build_update(self, values: Mapping[str, bytes | None]) -> RecordUpdate | None: ...


@dataclass(eq=False)
class PeriodicCommitter:
    _store: TermStore
    _records: Sequence[PeriodicRecord]
    # Called before each commit, because a failure of the controller loses whatever the last commit has omitted.
    _refresh_records: Callable[[], None]

    async def run(self) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await self._commit_updates()
            await asyncio.sleep(COMMIT_INTERVAL_S)

    async def _commit_updates(self) -> None:
        self._refresh_records()
        keys = [key for record in self._records for key in record.list_keys()]
        entries = (await self._store.etcd.get_keys(keys)).entries
        values = {entry.key: entry.value for entry in entries}
        updates = [update for record in self._records if (update := record.build_update(values))]
        if not updates:
            return
        puts = {key: value for update in updates for key, value in update.puts.items()}
        transaction = Transaction({entry.key: entry.revision for entry in entries if entry.key in puts}, puts)
        # While etcd is slow this commit is always in flight, so it must not occupy one of the few concurrent batches.
        if (await self._store.commit(transaction)).outcome is Outcome.APPLIED:
            for update in updates:
                update.on_applied()
