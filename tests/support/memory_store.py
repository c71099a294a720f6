"""An in-memory `Store` for unit and simulation tests. The same contract tests run against it and against etcd."""

import asyncio
from bisect import bisect_right

from runctl.etcd.store import (
    ABSENT_REVISION,
    DEFAULT_TIMEOUT_S,
    Entry,
    Outcome,
    RangeChanges,
    Snapshot,
    StoreUnavailableError,
    TransactionResult,
    validate_transaction,
)


class MemoryStore:
    """Faults: clear `is_available`, raise `lost_reply_count`, or replace `get_delay_s`."""

    def __init__(self, get_delay_s=lambda: 0.0):
        self.entries = {}
        self.revision = 1
        self.is_available = True
        self.member_servers = []
        # This many of the next commits take effect but return UNKNOWN.
        self.lost_reply_count = 0
        # Returns the one-way delay of a request, a reply or a watch batch.
        self.get_delay_s = get_delay_s
        self._history = []
        self._compacted_revision = 0
        self._rollback_count = 0
        self._changed = asyncio.Event()

    async def get_keys(self, keys, timeout_s=DEFAULT_TIMEOUT_S):
        return await self._read(lambda: [self.get_entry(key) for key in keys], timeout_s)

    async def get_range(self, start_key, end_key, *, limit=0, descending=False, timeout_s=DEFAULT_TIMEOUT_S):
        def list_entries():
            keys = sorted((key for key in self.entries if start_key <= key < end_key), reverse=descending)
            return [self.entries[key] for key in keys[: limit or None]]

        return await self._read(list_entries, timeout_s)

    async def get_ranges(self, key_ranges, timeout_s=DEFAULT_TIMEOUT_S):
        def list_entries():
            return [self.entries[key] for part in key_ranges for key in sorted(filter(part.contains_key, self.entries))]

        return await self._read(list_entries, timeout_s)

    async def get_changes(self, key_range, after_revision, timeout_s=DEFAULT_TIMEOUT_S):
        entries, revision = await self._read(
            lambda: [self.entries[key] for key in sorted(filter(key_range.contains_key, self.entries))], timeout_s
        )
        return RangeChanges([entry for entry in entries if entry.revision > after_revision], len(entries), revision)

    async def commit(self, transaction, timeout_s=DEFAULT_TIMEOUT_S):
        if not await self._deliver_request(timeout_s):
            return TransactionResult(Outcome.UNKNOWN, 0)
        result = self.apply_transaction(transaction)
        if self.lost_reply_count:
            self.lost_reply_count -= 1
            result = TransactionResult(Outcome.UNKNOWN, 0)
        await asyncio.sleep(self.get_delay_s())
        return result

    async def watch_range(self, key_range, after_revision):
        rollback_count = self._rollback_count
        while True:
            if rollback_count != self._rollback_count or after_revision < self._compacted_revision:
                raise StoreUnavailableError(f"the history after revision {after_revision} is not available")
            index = bisect_right(self._history, after_revision, key=lambda batch: batch.revision)
            if index == len(self._history):
                await self._changed.wait()
                continue
            changes, after_revision = self._history[index]
            if entries := [entry for entry in changes if key_range.contains_key(entry.key)]:
                await asyncio.sleep(self.get_delay_s())
                yield Snapshot(entries, after_revision)

    def get_leader_server(self):
        return next(iter(self.list_voting_servers()), None)

    def list_voting_servers(self):
        return self.member_servers if self.is_available else []

    async def probe_members(self):
        """`list_voting_servers` is always current here."""

    async def count_voters(self):
        return len(self.member_servers)

    def count_discontinuities(self):
        return self._rollback_count

    async def transfer_leadership(self, excluded_servers, timeout_s=DEFAULT_TIMEOUT_S):
        await self.get_keys([], timeout_s)

    def get_entry(self, key):
        return self.entries.get(key, Entry(key, None, ABSENT_REVISION))

    def apply_transaction(self, transaction):
        """Apply `transaction` synchronously, without any fault."""
        validate_transaction(transaction)
        current = [self.get_entry(key) for key in transaction.compares]
        if any(entry.revision != transaction.compares[entry.key] for entry in current):
            return TransactionResult(Outcome.REFUSED, self.revision, current)
        self.revision += 1
        changes = [Entry(key, value, self.revision) for key, value in transaction.puts.items()]
        self.entries.update((entry.key, entry) for entry in changes)
        changes += [Entry(key, None, self.revision) for key in transaction.deletes if self.entries.pop(key, None)]
        self._history.append(Snapshot(changes, self.revision))
        self._notify_watchers()
        return TransactionResult(Outcome.APPLIED, self.revision)

    def compact_history(self):
        """End every watch that has not reached the current revision."""
        self._history.clear()
        self._compacted_revision = self.revision
        self._notify_watchers()

    def take_snapshot(self):
        return Snapshot(list(self.entries.values()), self.revision)

    def restore_snapshot(self, snapshot):
        """Return to `snapshot`, as if every member had an older disk. Later revisions are reused."""
        self.entries = {entry.key: entry for entry in snapshot.entries}
        self.revision = snapshot.revision
        self._rollback_count += 1
        self.compact_history()

    def _notify_watchers(self):
        self._changed.set()
        self._changed = asyncio.Event()

    async def _deliver_request(self, timeout_s):
        await asyncio.sleep(self.get_delay_s())
        if self.is_available:
            return True
        await asyncio.sleep(timeout_s)
        return False

    async def _read(self, list_entries, timeout_s):
        if not await self._deliver_request(timeout_s):
            raise StoreUnavailableError(f"no etcd member answered within {timeout_s} s")
        snapshot = Snapshot(list_entries(), self.revision)
        await asyncio.sleep(self.get_delay_s())
        return snapshot
