"""Remembers the newest command results, so that a recovery can write them back together with the commands' effects.

A Mirror is unsuitable: it would list all 50,000 results after each loss of contact, and adopt those of an older store.
"""

import asyncio
import contextlib
from collections.abc import Iterable

from runctl.etcd.shift_tables import COMMAND_INDEX, COMMANDS, CommandRecord
from runctl.etcd.store import (
    LIST_TIMEOUT_S,
    STORE_RETRY_INTERVAL_S,
    Entry,
    KeyRange,
    Store,
    StoreUnavailableError,
    Transaction,
)

MAX_RESULT_COUNT = 500
# The two tables are adjacent, so one watch delivers a result together with its index entry.
_WATCHED_RANGE = KeyRange(COMMAND_INDEX.prefix, COMMANDS.prefix_end)


class CommandCache:
    """Call `run` in a task."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # Both are keyed by the key in COMMANDS.
        self._index_entries: dict[str, tuple[str, bytes]] = {}
        self._records: dict[str, CommandRecord] = {}

    async def run(self) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await self._follow_store()
            await asyncio.sleep(STORE_RETRY_INTERVAL_S)

    async def build_restoring_transactions(self) -> list[Transaction]:
        """Return one transaction for each result that the store lacks, or has in an earlier form."""
        records, index_entries = dict(self._records), dict(self._index_entries)
        stored = (await self._store.get_keys(list(records), LIST_TIMEOUT_S)).entries if records else []
        transactions = []
        for key, value, revision in stored:
            puts = {key: COMMANDS.encode(records[key])}
            if value is None:
                index_key, index_value = index_entries[key]
                transactions.append(Transaction({key: revision}, {**puts, index_key: index_value}))
            elif _is_later_form(records[key], COMMANDS.decode(value)):
                transactions.append(Transaction({key: revision}, puts))
        return transactions

    async def _follow_store(self) -> None:
        index_entries, revision = await self._store.get_range(
            COMMAND_INDEX.prefix,
            COMMAND_INDEX.prefix_end,
            limit=MAX_RESULT_COUNT,
            descending=True,
            timeout_s=LIST_TIMEOUT_S,
        )
        if keys := [_build_result_key(entry.key) for entry in index_entries]:
            self._remember_entries([*index_entries, *(await self._store.get_keys(keys, LIST_TIMEOUT_S)).entries])
        async for entries, _ in self._store.watch_range(_WATCHED_RANGE, revision):
            self._remember_entries(entries)

    def _remember_entries(self, entries: Iterable[Entry]) -> None:
        values = {key: value for key, value, _ in entries if value is not None}
        for key, value in values.items():
            if key.startswith(COMMAND_INDEX.prefix):
                self._index_entries[_build_result_key(key)] = key, value
        for key in sorted(self._index_entries, key=self._index_entries.__getitem__)[:-MAX_RESULT_COUNT]:
            del self._index_entries[key]
            self._records.pop(key, None)
        for key in filter(self._index_entries.__contains__, values):
            record = COMMANDS.decode(values[key])
            if not _is_later_form(self._records.get(key, record), record):
                self._records[key] = record


def _build_result_key(index_key: str) -> str:
    return COMMANDS.build_key(COMMAND_INDEX.split_key(index_key)[1])


def _is_later_form(record: CommandRecord, other: CommandRecord) -> bool:
    """Return whether `record` is of the same command as `other`, and has been begun or finished since."""
    if record.fingerprint != other.fingerprint or other.is_finished:
        return False
    return record.is_finished or len(record.begun_by) > len(other.begun_by)
