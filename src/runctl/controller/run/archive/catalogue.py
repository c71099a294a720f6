"""The file catalogue, as the run controller holds it in memory.

Only the active controller writes the catalogue, so its copy needs no watch. A key exists only while its file does, so
the catalogue's size follows the surface's contents and not the cluster's age.
"""

import asyncio
from bisect import bisect_left, insort
from collections.abc import Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.controller.span_history import iterate_entries
from runctl.controller.term_store import TermStore
from runctl.etcd.archive_tables import CATALOGUE, RESTORED_OFFSITE_COPIES
from runctl.etcd.keys import TRIMS
from runctl.etcd.store import ABSENT_REVISION, Entry, Outcome, StoreUnavailableError, Transaction
from runctl.model.archive import ArchiveFile, FileState
from runctl.model.identifiers import SlotId, Stream
from runctl.model.slot_ranges import expand_slots
from runctl.model.ticks import MAX_TICK, Tick
from runctl.model.timing import SCAN_INTERVAL_S


@dataclass(eq=False)
class Catalogue:
    _store: TermStore

    def __post_init__(self) -> None:
        self._revisions: dict[str, int] = {}
        self._names_by_end_tick: list[tuple[Tick, str]] = []
        self.files: dict[str, ArchiveFile] = {}
        # The files of which some part may still be on the storage nodes.
        self.untrimmed_files: dict[str, ArchiveFile] = {}
        # The stored files that have `restored_ranges`.
        self.restoring_names: set[str] = set()
        self.withdrawn_names: set[str] = set()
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
                async for entry in iterate_entries(self._store.etcd, CATALOGUE, CATALOGUE.prefix):
                    self._apply_entry(entry)
                self.loaded.set()
            except StoreUnavailableError:
                await asyncio.sleep(SCAN_INTERVAL_S)

    async def commit_files(self, files: Mapping[str, ArchiveFile | None], event_puts: Mapping[str, bytes] = {}) -> None:
        """Write or, for None, delete entries. Return only when the catalogue in memory is known to match etcd."""
        values = {CATALOGUE.build_key(name): CATALOGUE.encode(file) if file else None for name, file in files.items()}
        puts = {key: value for key, value in values.items() if value is not None}
        deletes = [key for key in values if key not in puts]
        for name, file in files.items():
            if file is None and name in self.files and self._restored_copies.get(name, self.files[name].sha256):
                deletes.append(RESTORED_OFFSITE_COPIES.build_key(name, self.files[name].sha256))
        while any(self.files.get(name) != file for name, file in files.items()):
            compares = {key: self._revisions.get(key, ABSENT_REVISION) for key in values}
            result = await self._store.commit(Transaction(compares, {**puts, **event_puts}, deletes))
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

    def get_trims_revision(self) -> int:
        """Return the revision of the latest trim. A file leaves `untrimmed_files` only once its trims are stored."""
        return max(self._store.mirror.get_view(TRIMS).revisions.values(), default=ABSENT_REVISION)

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

    def list_stored_files(self, stream: Stream, start_tick: Tick, end_tick: Tick) -> list[ArchiveFile]:
        """Return the stored files that end after `start_tick`, up to the first that lies wholly beyond `end_tick`."""
        first_index, files = bisect_left(self._names_by_end_tick, (start_tick + 1, "")), []
        for index in range(first_index, len(self._names_by_end_tick)):
            file = self.files[self._names_by_end_tick[index][1]]
            if file.stream is stream and file.state is FileState.STORED:
                if all(part.start_tick >= end_tick for part in file.ranges):
                    break
                files.append(file)
        return files

    def list_overlapping_files(self, file: ArchiveFile) -> list[ArchiveFile]:
        """Return the other stored files that hold some tick of `file`."""
        parts = [(part, set(expand_slots(part.slot_ranges))) for part in file.ranges]
        start_tick, end_tick = min(part.start_tick for part in file.ranges), file.end_tick
        # The files tile each log, so the search ends for a slot at its first file that reaches `end_tick`.
        open_slots = set[SlotId]().union(*(slots for _, slots in parts))
        index, overlapping = bisect_left(self._names_by_end_tick, (start_tick + 1, "")), {}
        while open_slots and index < len(self._names_by_end_tick):
            other = self.files[self._names_by_end_tick[index][1]]
            index += 1
            if other.name == file.name:
                continue
            for other_part in other.ranges if other.stream is file.stream and other.state is FileState.STORED else ():
                other_slots = expand_slots(other_part.slot_ranges)
                for part, slots in parts:
                    has_common_ticks = part.start_tick < other_part.end_tick and other_part.start_tick < part.end_tick
                    if has_common_ticks and not slots.isdisjoint(other_slots):
                        overlapping[other.name] = other
                if other_part.end_tick >= end_tick:
                    open_slots.difference_update(other_slots)
        return list(overlapping.values())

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
            self.restoring_names.discard(name)
            self.withdrawn_names.discard(name)
        if entry.value is not None:
            file = self._add_restored_copy(CATALOGUE.decode(entry.value))
            self.files[name] = self.untrimmed_files[name] = file
            self._revisions[entry.key] = entry.revision
            if file.restored_ranges and file.state is FileState.STORED:
                self.restoring_names.add(name)
            if file.state is FileState.WITHDRAWN:
                self.withdrawn_names.add(name)
            insort(self._names_by_end_tick, (file.end_tick, name))
        self.unsettled_names.add(name)
