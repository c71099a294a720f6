"""The files that were released, according to the archivers. etcd keeps no record of such a file."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.archive_control.run.archivers import ArchiverPool, ArchiverView
from runctl.model.archive import (
    ArchiveFile,
    FileRange,
    FileState,
    build_file_ranges,
    clip_file_ranges,
    get_creation_order,
    has_common_ticks,
    iterate_log_ranges,
    rename_by_content,
)
from runctl.model.blocks import LogRange
from runctl.model.identifiers import Stream
from runctl.model.slot_ranges import SlotRanges
from runctl.model.ticks import MIN_TICK, Tick, TickRange, TickSet, clip_ranges, merge_ranges
from runctl.model.timing import DISK_CALL_TIMEOUT_S
from runctl.protocol.archive import StreamRanges
from runctl.protocol.archive_history import ExtendReleaseLog, ReadReleaseLog
from runctl.transport.connection import Connection
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

_FILES_PER_REQUEST = 500


@dataclass(eq=False)
class ReleaseLogs:
    _pool: ArchiverPool

    def __post_init__(self) -> None:
        self.files: dict[str, ArchiveFile] = {}
        # The records in the archivers' logs. Unlike catalogue entries, they have the files' losses.
        self.logged_files: dict[str, ArchiveFile] = {}
        self.vanished_files: dict[str, ArchiveFile] = {}
        self._ranges: defaultdict[tuple[Stream, SlotRanges], list[TickRange]] = defaultdict(list)
        # The same without the `not_requested` records that precede each file's data, and an index that is built on use.
        self._data_ranges: defaultdict[tuple[Stream, SlotRanges], list[TickRange]] = defaultdict(list)
        self._data_ticks: dict[tuple[Stream, SlotRanges], TickSet] = {}
        # No released range counts beyond this tick, so a damaged `end_tick` cannot claim later data.
        self._confirmed_ticks: defaultdict[Stream, Tick] = defaultdict(lambda: MIN_TICK)
        # The files whose record has a checksum, or is confirmed by another archiver's.
        self._verified_names: set[str] = set()
        self._verified_ranges: defaultdict[tuple[Stream, SlotRanges], list[TickRange]] = defaultdict(list)
        # The files that may have been released as duplicates. Records of release 0.3.0 do not say.
        self._duplicate_names: set[str] = set()
        # By archiver, the connection over which its log was read. One that reconnects may have another disk.
        self._read_connections: dict[str, Connection] = {}

    def has_read_log(self, view: ArchiverView) -> bool:
        connection = self._read_connections.get(view.member.node.name)
        return connection is not None and connection is view.member.connection

    def has_record(self, file: ArchiveFile) -> bool:
        return file.name in self.files and self.files[file.name].sha256 == file.sha256

    def add_files(self, files: Iterable[ArchiveFile]) -> None:
        """Records of release 0.3.0 have no checksum. Where two of one file differ, only their common ticks count."""
        for file in files:
            # A record with `losses` has a checksum. In any other, `stop_tick` is the only check of the ranges' ends.
            confirmed_tick = file.end_tick if file.losses else file.stop_tick
            self._confirmed_ticks[file.stream] = max(self._confirmed_ticks[file.stream], confirmed_tick)
            known = self.files.get(file.name)
            if known is None:
                self.files[file.name] = file
                self._add_ranges(file)
            elif known.sha256 != file.sha256 and known.ranges != file.ranges:
                # Another installation has released another file of this name.
                self.add_files([rename_by_content(file)])
                continue
            elif known.ranges != file.ranges:
                logger.error("the release records of %s differ: %s and %s", file.name, known.ranges, file.ranges)
                # If they share no tick, the damaged record is the one that omits its own data.
                ranges = _intersect_file_ranges(known, file) or max(known, file, key=_count_data_ranges).ranges
                self.files[file.name] = replace(known, ranges=ranges)
                self._ranges.clear()
                self._data_ranges.clear()
                self._verified_ranges.clear()
                for other in self.files.values():
                    self._add_ranges(other)
            is_confirmed = known is not None and known.unchecked_source != file.unchecked_source
            if (is_confirmed or not file.unchecked_source) and file.name not in self._verified_names:
                self._verified_names.add(file.name)
                self._add_ranges(self.files[file.name])

    def list_verified_files(self) -> list[ArchiveFile]:
        """Return the files whose ticks may be deleted underground. One wrong digit can claim unarchived data."""
        return [self.files[name] for name in sorted(self._verified_names)]

    def list_replacements(self, file: ArchiveFile) -> list[ArchiveFile]:
        """Return the released files that took the place of `file`, which the catalogue then did not list."""
        if file.name in self.files or not self.list_data_ranges(file.stream, file.start_tick, file.stop_tick):
            return []
        return [
            replace(other, state=FileState.RELEASED)
            for name, other in self.logged_files.items()
            if name not in self._duplicate_names
            and get_creation_order(name) > get_creation_order(file.name)
            and has_common_ticks(file, other)
        ]

    def _add_ranges(self, file: ArchiveFile) -> None:
        for part in file.ranges:
            self._ranges[file.stream, part.slot_ranges].append((part.start_tick, part.end_tick))
            if file.name in self._verified_names:
                self._verified_ranges[file.stream, part.slot_ranges].append((part.start_tick, part.end_tick))
        for part in file.data_ranges:
            self._data_ranges[file.stream, part.slot_ranges].append((part.start_tick, part.end_tick))
        self._data_ticks.clear()

    def clip_file(self, file: ArchiveFile) -> ArchiveFile:
        """Return the released `file` with only the ranges that may be trimmed. There may be none."""
        ranges = clip_file_ranges(file.ranges, MIN_TICK, self._confirmed_ticks[file.stream])
        return replace(file, ranges=ranges, unchecked_source="")

    def list_ranges(self) -> list[StreamRanges]:
        return self._join_ranges(self._ranges)

    def list_verified_ranges(self) -> list[StreamRanges]:
        return self._join_ranges(self._verified_ranges)

    def _join_ranges(self, index: dict[tuple[Stream, SlotRanges], list[TickRange]]) -> list[StreamRanges]:
        """Consecutive files are joined, so the result does not grow with the cluster's age."""
        index.update({key: merge_ranges(ranges) for key, ranges in index.items()})
        return [
            StreamRanges(stream, (FileRange(*ticks, slot_ranges),))
            for (stream, slot_ranges), ranges in index.items()
            for ticks in clip_ranges(ranges, MIN_TICK, self._confirmed_ticks[stream])
        ]

    def list_data_ranges(self, stream: Stream, start_tick: Tick, end_tick: Tick) -> list[StreamRanges]:
        """Return the released ranges in [start_tick, end_tick), each file's from its own `start_tick` on."""
        self._data_ticks = self._data_ticks or {key: TickSet(ranges) for key, ranges in self._data_ranges.items()}
        return [
            StreamRanges(stream, (FileRange(*ticks, slot_ranges),))
            for (other_stream, slot_ranges), data_ticks in self._data_ticks.items()
            if other_stream is stream
            for ticks in data_ticks.list_present_ranges(start_tick, min(end_tick, self._confirmed_ticks[stream]))
        ]

    async def read_logs(self) -> None:
        views = [
            view
            for view in self._pool.views.values()
            if view.is_current and (view.logged_release_names is None or not self.has_read_log(view))
        ]
        await asyncio.gather(*map(self._read_log, views))

    async def replicate_logs(self) -> None:
        """Give every archiver every record. Otherwise a release is forgotten with the disks that held the file."""
        views = [view for view in self._pool.views.values() if view.is_current and self.has_read_log(view)]
        await asyncio.gather(*map(self._extend_log, views))

    async def _extend_log(self, view: ArchiverView) -> None:
        connection, logged_names = self._read_connections[view.member.node.name], view.logged_release_names
        if logged_names is None or len(logged_names) == len(self.logged_files):
            return
        # A holder logs the release when it deletes its copy.
        names = sorted(self.logged_files.keys() - logged_names - view.copies.keys())
        try:
            for index in range(0, len(names), _FILES_PER_REQUEST):
                batch = names[index : index + _FILES_PER_REQUEST]
                await connection.call(
                    ExtendReleaseLog([self.logged_files[name] for name in batch]), DISK_CALL_TIMEOUT_S
                )
                logged_names.update(batch)
        except TransportError as error:
            logger.info("cannot extend the release log of %s: %s", view.member.node.name, error)

    async def _read_log(self, view: ArchiverView) -> None:
        if (connection := view.member.connection) is None:
            return
        names: list[str] = []
        release_poll_count = view.release_poll_count
        try:
            while (page := await connection.call(ReadReleaseLog(len(names)), DISK_CALL_TIMEOUT_S)).files:
                files = [
                    replace(file, unchecked_source=view.member.node.name) if index in page.unchecked_indexes else file
                    for index, file in enumerate(page.files)
                ]
                self.add_files(files)
                self.logged_files |= {
                    file.name: file
                    for file in files
                    if file.losses or file.was_duplicate or file.name not in self.logged_files
                }
                self._duplicate_names.update(file.name for file in files if file.was_duplicate or file.unchecked_source)
                names += [file.name for file in files]
        except TransportError as error:
            logger.info("cannot read the release log of %s: %s", view.member.node.name, error)
        else:
            view.logged_release_names = set(names) if view.release_poll_count == release_poll_count else None
            self.vanished_files.update({file.name: file for file in page.vanished_files})
            self._read_connections[view.member.node.name] = connection


def _intersect_file_ranges(file: ArchiveFile, other: ArchiveFile) -> tuple[FileRange, ...]:
    return build_file_ranges(
        LogRange(slot, stream, *ticks)
        for slot, stream, start_tick, end_tick in iterate_log_ranges(file.stream, file.ranges)
        if (part := other.find_range(slot))
        for ticks in clip_ranges([(start_tick, end_tick)], part.start_tick, part.end_tick)
    )


def _count_data_ranges(file: ArchiveFile) -> int:
    return len(clip_file_ranges(file.ranges, file.start_tick, file.stop_tick))
