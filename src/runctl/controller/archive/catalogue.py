"""The file catalogue and the spans of all runs and dumps, as the active controller holds them in memory.

Only the active controller writes the catalogue, so its copy needs no watch. A key exists only while its file does, so
the catalogue's size follows the surface's contents and not the cluster's age.
"""

import asyncio
from bisect import bisect_left, insort
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.controller.archive.planning import Span, build_spans
from runctl.controller.term_store import TermStore
from runctl.etcd.archive_tables import CATALOGUE, RESTORED_OFFSITE_COPIES
from runctl.etcd.keys import Table, ValueT
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import ABSENT_REVISION, Entry, Outcome, Store, StoreUnavailableError, Transaction
from runctl.model.archive import ArchiveFile, FileState
from runctl.model.control import CaptureRecord, ControlRecord, DumpRecord
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MAX_TICK, Tick
from runctl.model.timing import SCAN_INTERVAL_S
from runctl.runs.tables import CONTROL, DUMPS, RUNS

# Small transactions do not delay the commits of a failover.
KEYS_PER_TRANSACTION = 100
_PAGE_SIZE = 200


async def _iterate_entries(store: Store, table: Table[ValueT], start_key: str) -> AsyncIterator[Entry]:
    while True:
        entries = (await store.get_range(start_key, table.prefix_end, limit=_PAGE_SIZE)).entries
        for entry in entries:
            yield entry
        if len(entries) < _PAGE_SIZE:
            return
        start_key = entries[-1].key + "\0"


@dataclass(eq=False)
class Catalogue:
    _store: TermStore

    def __post_init__(self) -> None:
        self._revisions: dict[str, int] = {}
        self._names_by_end_tick: list[tuple[Tick, str]] = []
        self.files: dict[str, ArchiveFile] = {}
        # The files of which some part may still be on the storage nodes.
        self.untrimmed_files: dict[str, ArchiveFile] = {}
        # The names whose entry or copies may need an action.
        self.unsettled_names: set[str] = set()
        self.loaded = asyncio.Event()
        # Held from a decision about the catalogue or the trims until its commit.
        self.lock = asyncio.Lock()
        self._restored_copies = self._store.mirror.get_view(RESTORED_OFFSITE_COPIES)
        self._restored_copies.listeners.append(self._observe_restored_copy)

    async def load_files(self) -> None:
        while not self.loaded.is_set():
            try:
                async for entry in _iterate_entries(self._store.etcd, CATALOGUE, CATALOGUE.prefix):
                    self._apply_entry(entry)
                self.loaded.set()
            except StoreUnavailableError:
                await asyncio.sleep(SCAN_INTERVAL_S)

    async def commit_files(self, files: Mapping[str, ArchiveFile | None]) -> None:
        """Write or, for None, delete entries. Return only when the catalogue in memory is known to match etcd."""
        values = {CATALOGUE.build_key(name): CATALOGUE.encode(file) if file else None for name, file in files.items()}
        puts = {key: value for key, value in values.items() if value is not None}
        deletes = [key for key in values if key not in puts]
        for name, file in files.items():
            if file is None and name in self.files and self._restored_copies.get(name, self.files[name].sha256):
                deletes.append(RESTORED_OFFSITE_COPIES.build_key(name, self.files[name].sha256))
        while any(self.files.get(name) != file for name, file in files.items()):
            compares = {key: self._revisions.get(key, ABSENT_REVISION) for key in values}
            result = await self._store.commit(Transaction(compares, puts, deletes))
            if result.outcome is Outcome.APPLIED:
                for key, value in values.items():
                    self._apply_entry(Entry(key, value, result.revision))
                return
            for entry in result.current:
                if entry.key in values:
                    self._apply_entry(entry)
            await asyncio.sleep(SCAN_INTERVAL_S)

    def list_untrimmed_files(self) -> list[ArchiveFile]:
        """Return the files that, with the trimmed prefixes, hold every archived tick."""
        return [file for file in self.untrimmed_files.values() if file.state is not FileState.WITHDRAWN]

    def locate_tick(self, slot: SlotId, stream: Stream, tick: Tick) -> tuple[ArchiveFile | None, Tick]:
        """Return the stored file that holds `tick`, and the first tick from `tick` on that a stored file holds."""
        next_tick = MAX_TICK
        for _, name in self._names_by_end_tick[bisect_left(self._names_by_end_tick, (tick + 1, "")) :]:
            file = self.files[name]
            file_range = file.find_range(slot) if file.stream is stream and file.state is FileState.STORED else None
            if file_range and file_range.end_tick > tick:
                if file_range.start_tick <= tick:
                    return file, tick
                next_tick = min(next_tick, file_range.start_tick)
        return None, next_tick

    def _add_restored_copy(self, file: ArchiveFile) -> ArchiveFile:
        """A mark in the catalogue is at least as new as the backup's."""
        return replace(file, offsite_copy=file.offsite_copy or self._restored_copies.get(file.name, file.sha256))

    def _observe_restored_copy(self, key: str, *_: object) -> None:
        name = key.removeprefix(RESTORED_OFFSITE_COPIES.prefix).rpartition("/")[0]
        for files in (self.files, self.untrimmed_files):
            if name in files:
                files[name] = self._add_restored_copy(files[name])

    def _apply_entry(self, entry: Entry) -> None:
        name = entry.key.removeprefix(CATALOGUE.prefix)
        if old_file := self.files.pop(name, None):
            del self._names_by_end_tick[bisect_left(self._names_by_end_tick, (old_file.end_tick, name))]
            del self._revisions[entry.key]
            self.untrimmed_files.pop(name, None)
        if entry.value is not None:
            file = self._add_restored_copy(CATALOGUE.decode(entry.value))
            self.files[name] = self.untrimmed_files[name] = file
            self._revisions[entry.key] = entry.revision
            insort(self._names_by_end_tick, (file.end_tick, name))
        self.unsettled_names.add(name)


class SpanHistory:
    def __init__(self, mirror: Mirror) -> None:
        self._store = mirror.store
        self._control = mirror.get_view(CONTROL)
        self._control_revision = -1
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
        revision = self._control.get_revision()
        if revision == self._control_revision:
            return
        keys = sorted(self.unsettled_keys)
        for index in range(0, len(keys), KEYS_PER_TRANSACTION):
            for entry in (await self._store.get_keys(keys[index : index + KEYS_PER_TRANSACTION])).entries:
                self._apply_entry(entry)
        async for entry in _iterate_entries(self._store, RUNS, RUNS.build_key(self._last_numbers[RUNS.prefix] + 1)):
            self._apply_entry(entry)
        async for entry in _iterate_entries(self._store, DUMPS, DUMPS.build_key(self._last_numbers[DUMPS.prefix] + 1)):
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
