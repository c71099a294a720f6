"""The file catalogue, as the run controller holds it in memory.

Only the active controller writes the catalogue, so its copy needs no watch. A key exists only while its file does, so
the catalogue's size follows the surface's contents and not the cluster's age.
"""

import asyncio
from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Container, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.archive_control.span_history import iterate_entries
from runctl.etcd.archive_tables import CATALOGUE, RESTORED_OFFSITE_COPIES
from runctl.etcd.keys import TRIMS
from runctl.etcd.store import ABSENT_REVISION, Entry, Outcome, StoreUnavailableError, Transaction
from runctl.model.archive import ArchiveFile, FileState, has_common_ticks, has_conflict, is_rewritten_name
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MAX_TICK, Tick
from runctl.model.timing import SCAN_INTERVAL_S
from runctl.reconciliation.term_store import TermStore


@dataclass(eq=False)
class Catalogue:
    _store: TermStore

    def __post_init__(self) -> None:
        self._revisions: dict[str, int] = {}
        self._names_by_end_tick: list[tuple[Tick, str]] = []
        # The same entries by `_count_length_bits`, which bounds how long after a tick a file that holds it can end.
        self._names_by_length: defaultdict[int, list[tuple[Tick, str]]] = defaultdict(list)
        self.files: dict[str, ArchiveFile] = {}
        # The files of which some part may still be on the storage nodes.
        self.untrimmed_files: dict[str, ArchiveFile] = {}
        # The stored files that have `restored_ranges`.
        self.restoring_names: set[str] = set()
        self.withdrawn_names: set[str] = set()
        # Once `find_conflicts` has returned, they include every stored file that has a conflict with another.
        self._conflicting_names: set[str] = set()
        self._are_conflicts_known = False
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
                break
            for entry in result.current:
                if entry.key in values:
                    self._apply_entry(entry)
            await asyncio.sleep(SCAN_INTERVAL_S)
        for name in files:
            self._update_conflicts(name)

    async def find_conflicts(self) -> None:
        for name in list(self.files):
            self._update_conflicts(name)
            await asyncio.sleep(0)
        self._are_conflicts_known = True

    async def list_conflicting_files(self) -> list[ArchiveFile]:
        for name in sorted(self._conflicting_names):
            self._update_conflicts(name)
            await asyncio.sleep(0)
        return [self.files[name] for name in sorted(self._conflicting_names) if name in self.files]

    def list_conflicts(self, file: ArchiveFile) -> list[ArchiveFile]:
        """Return the other stored files that account for some tick of `file`."""
        is_stored = file.name in self.files and file.state is FileState.STORED
        if is_stored and self._are_conflicts_known and file.name not in self._conflicting_names:
            return []
        return [other for other in self.list_overlapping_files(file) if has_conflict(file, other)]

    def _update_conflicts(self, name: str) -> None:
        self._conflicting_names.discard(name)
        if (file := self.files.get(name)) and file.state is FileState.STORED:
            for other in self.list_overlapping_files(file):
                if has_conflict(file, other):
                    self._conflicting_names |= {name, other.name}

    def list_untrimmed_files(self) -> list[ArchiveFile]:
        """Return the files that, with the trimmed prefixes, hold every archived tick."""
        return [file for file in self.untrimmed_files.values() if file.state is not FileState.WITHDRAWN]

    def get_trims_revision(self) -> int:
        """Return the revision of the latest trim. A file leaves `untrimmed_files` only once its trims are stored."""
        return max(self._store.mirror.get_view(TRIMS).revisions.values(), default=ABSENT_REVISION)

    def locate_tick(
        self, slot: SlotId, stream: Stream, tick: Tick, lost_names: Container[str] = ()
    ) -> tuple[ArchiveFile | None, Tick]:
        """Return the stored file that holds `tick`, and the first tick from `tick` on that a stored file holds.

        A file of `lost_names` is returned only if no other holds `tick`.
        """
        next_tick, rewritten_file, lost_file = MAX_TICK, None, None
        for _, name in self._names_by_end_tick[bisect_left(self._names_by_end_tick, (tick + 1, "")) :]:
            file = self.files[name]
            file_range = file.find_range(slot) if file.stream is stream and file.state is FileState.STORED else None
            if file_range and file_range.end_tick > tick:
                # A rewritten file may still lack its copies while its sources are listed.
                if file_range.start_tick > tick:
                    next_tick = min(next_tick, file_range.start_tick)
                elif name in lost_names:
                    lost_file = lost_file or file
                elif name in self._conflicting_names and is_rewritten_name(name):
                    rewritten_file = rewritten_file or file
                else:
                    return file, tick
        fallback_file = rewritten_file or lost_file
        return fallback_file, tick if fallback_file else next_tick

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
        start_tick, end_tick = min(part.start_tick for part in file.ranges), file.end_tick
        candidates: list[tuple[Tick, str]] = []
        for bit_count, entries in self._names_by_length.items():
            first_index = bisect_left(entries, (start_tick + 1, ""))
            candidates += entries[first_index : bisect_left(entries, (end_tick + 2**bit_count, ""))]
        others = (self.files[name] for _, name in sorted(candidates) if name != file.name)
        return [other for other in others if other.state is FileState.STORED and has_common_ticks(file, other)]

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
            for entries in (self._names_by_end_tick, self._names_by_length[_count_length_bits(old_file)]):
                del entries[bisect_left(entries, (old_file.end_tick, name))]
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
            for entries in (self._names_by_end_tick, self._names_by_length[_count_length_bits(file)]):
                insort(entries, (file.end_tick, name))
        self.unsettled_names.add(name)


def _count_length_bits(file: ArchiveFile) -> int:
    return (file.end_tick - min(part.start_tick for part in file.ranges)).bit_length()
