"""Bounds the history tables that grow with time, so that etcd's size levels off.

The limits are counts, not ages, so a wrong wall clock cannot empty a table.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from runctl.etcd.command_history import read_command_history
from runctl.etcd.keys import EVENTS, Table
from runctl.etcd.shift_tables import ALARM_HISTORY, COMMAND_INDEX, COMMANDS, SAMPLES
from runctl.etcd.store import LIST_TIMEOUT_S, Entry, StoreUnavailableError, Transaction
from runctl.model.history import HistoryPosition
from runctl.reconciliation.batching import merge_transactions
from runctl.reconciliation.term_store import TermStore
from runctl.runs.live_time_records import LIVE_TIME

PRUNE_INTERVAL_S = 900.0
PAGE_SIZE = 500
PAGE_INTERVAL_S = 0.05
RETRY_INTERVAL_S = 1.0
MAX_RECORD_COUNTS: dict[Table[Any], int] = {
    EVENTS: 100_000,
    ALARM_HISTORY: 10_000,
    COMMAND_INDEX: 50_000,
    SAMPLES: 20_000,
    # One record for each day.
    LIVE_TIME: 3_660,
}


@dataclass(eq=False)
class HistoryPruner:
    _store: TermStore

    async def run(self) -> None:
        while True:
            await asyncio.sleep(PRUNE_INTERVAL_S)
            for table, max_count in MAX_RECORD_COUNTS.items():
                await self.prune_table(table, max_count)

    async def prune_table(self, table: Table[Any], max_count: int) -> None:
        """Delete all but the `max_count` highest keys. Small pages keep the controller's loop responsive."""
        end_key, highest_key = table.prefix_end, ""
        while entries := await self._read_page(table.prefix, end_key):
            highest_key = highest_key or entries[0].key
            if expired := entries[max_count:]:
                with contextlib.suppress(StoreUnavailableError):
                    await self._delete_entries(table, expired, highest_key)
            max_count = max(0, max_count - len(entries))
            end_key = entries[-1].key
            await asyncio.sleep(PAGE_INTERVAL_S)

    async def _read_page(self, start_key: str, end_key: str) -> list[Entry]:
        """A pass reads hundreds of pages before it deletes any, so one that ended at a timeout might never delete."""
        while True:
            with contextlib.suppress(StoreUnavailableError):
                return (
                    await self._store.etcd.get_range(
                        start_key, end_key, limit=PAGE_SIZE, descending=True, timeout_s=LIST_TIMEOUT_S
                    )
                ).entries
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _delete_entries(self, table: Table[Any], entries: Sequence[Entry], highest_key: str) -> None:
        keys = [entry.key for entry in entries]
        transaction = Transaction({entries[0].key: entries[0].revision}, deletes=keys)
        if table is COMMAND_INDEX:
            results = Transaction({}, deletes=[COMMANDS.build_key(table.split_key(key)[1]) for key in keys])
            transaction = merge_transactions([transaction, results, await self._plan_horizon(entries, highest_key)])
        await self._store.commit(transaction)

    async def _plan_horizon(self, entries: Sequence[Entry], highest_key: str) -> Transaction:
        """A request that is older than one of `entries` may lose its result, and must then not be applied again."""
        history = await read_command_history(self._store.etcd)
        horizon = HistoryPosition(history.position.recovery_count, max(entry.revision for entry in entries))
        # A restore can add keys with a later time than the head's.
        return history.build_advance(int(COMMAND_INDEX.split_key(highest_key)[0]), horizon)
