"""The spans of all runs and dumps, as a controller holds them in memory."""

import asyncio
from collections.abc import AsyncIterator

from runctl.archive_control.planning import Span, build_spans
from runctl.etcd.keys import Table, ValueT
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Entry, Store
from runctl.model.control import CaptureRecord, ControlRecord, DumpRecord
from runctl.runs.tables import CONTROL, DUMPS, REGISTRY_VERSION, RUNS

# Small transactions do not delay the commits of a failover.
KEYS_PER_TRANSACTION = 100

_PAGE_SIZE = 200


async def iterate_entries(store: Store, table: Table[ValueT], start_key: str) -> AsyncIterator[Entry]:
    while True:
        entries = (await store.get_range(start_key, table.prefix_end, limit=_PAGE_SIZE)).entries
        for entry in entries:
            yield entry
        if len(entries) < _PAGE_SIZE:
            return
        start_key = entries[-1].key + "\0"


class SpanHistory:
    def __init__(self, mirror: Mirror) -> None:
        self._store = mirror.store
        self._control = mirror.get_view(CONTROL)
        self._control_revision = -1
        self._registry_version = mirror.get_view(REGISTRY_VERSION)
        self._read_registry_version: str | None = None
        # Of two concurrent refreshes, the older read could otherwise be applied last, and never be repeated.
        self._refresh_lock = asyncio.Lock()
        self._spans_by_key: dict[str, list[Span]] = {}
        self._last_numbers = {RUNS.prefix: 0, DUMPS.prefix: 0}
        # The keys in RUNS and DUMPS of the records that may still change.
        self.unsettled_keys: set[str] = set()
        # Sorted by stop_tick.
        self.spans: list[Span] = []

    def get_spans(self, key: str) -> list[Span] | None:
        return self._spans_by_key.get(key)

    async def refresh_spans(self) -> None:
        """Read the records that are new or were unsettled. Raise StoreUnavailableError if etcd does not answer."""
        async with self._refresh_lock:
            await self._read_changed_records()

    async def _read_changed_records(self) -> None:
        if (version := self._registry_version.get()) != self._read_registry_version:
            # A restore adds records below the highest number that has been read.
            self._read_registry_version, self._control_revision = version, -1
            self._last_numbers = dict.fromkeys(self._last_numbers, 0)
        revision = self._control.get_revision()
        if revision == self._control_revision:
            return
        keys = sorted(self.unsettled_keys)
        for index in range(0, len(keys), KEYS_PER_TRANSACTION):
            for entry in (await self._store.get_keys(keys[index : index + KEYS_PER_TRANSACTION])).entries:
                self._apply_entry(entry)
        async for entry in iterate_entries(self._store, RUNS, RUNS.build_key(self._last_numbers[RUNS.prefix] + 1)):
            self._apply_entry(entry)
        async for entry in iterate_entries(self._store, DUMPS, DUMPS.build_key(self._last_numbers[DUMPS.prefix] + 1)):
            self._apply_entry(entry)
        spans = (span for spans in self._spans_by_key.values() for span in spans)
        self.spans = sorted(spans, key=lambda span: span.stop_tick)
        self._control_revision = revision

    def is_dump_capturing(self) -> bool:
        return any(not dump.is_closed for dump in (self._control.get() or ControlRecord()).dumps.values())

    def _apply_entry(self, entry: Entry) -> None:
        self.unsettled_keys.discard(entry.key)
        if entry.value is None:
            return
        record: CaptureRecord = (
            RUNS.decode(entry.value) if entry.key.startswith(RUNS.prefix) else DUMPS.decode(entry.value)
        )
        prefix = DUMPS.prefix if isinstance(record, DumpRecord) else RUNS.prefix
        self._last_numbers[prefix] = max(self._last_numbers[prefix], record.number)
        self._spans_by_key[entry.key] = build_spans(record)
        if not record.is_settled:
            self.unsettled_keys.add(entry.key)
