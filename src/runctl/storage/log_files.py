"""The files of a node's log: loading, appending, indexing and deleting them.

No file is truncated or appended to after a restart or a failed write: the next commit starts a new file. So a torn
write is always the last in its file. Concurrent commits go to different files.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress

from runctl.model.checksums import compute_crc32c
from runctl.node.signals import Signal
from runctl.storage.disk import Disk, DiskSpan, NoSpaceError
from runctl.storage.file_index import HEADER, INDEX_SUFFIX, ChunkSequence, FileIndex, parse_summary, parse_tables_offset
from runctl.storage.log_format import (
    LOG_SUFFIX,
    Commit,
    build_file_name,
    encode_commit,
    find_torn_metadata,
    iterate_chunks,
    parse_file_number,
    parse_log,
)
from runctl.storage.node_index import NodeIndex
from runctl.storage.records import DataRecord, MetadataRecord, Record
from runctl.storage.salvage import read_around_bad_blocks
from runctl.storage.space import RESERVE_FILE_COUNT, SpaceAccount
from runctl.storage.version_1 import DumpStreams

logger = logging.getLogger(__name__)

RESERVE_SUFFIX = ".reserve"
# Bounds the time to scan a file at a restart, and to sort its rows in a scrub.
MAX_FILE_CHUNK_COUNT = 32_768
# A slowly growing file is closed at this age once trimming reaches it, so that its space can be freed.
MAX_TRIMMED_FILE_AGE_S = 30.0


class LogFiles:
    def __init__(self, disk: Disk, space: SpaceAccount, dump_streams: DumpStreams) -> None:
        self.disk = disk
        self.space = space
        self._dump_streams = dump_streams
        self.index = NodeIndex()
        self.files: dict[int, FileIndex] = {}
        # The files in which a read has failed. The scrub soon reads their damaged ticks again.
        self.unreadable_file_numbers: set[int] = set()
        self.read_failed = Signal()
        self.written_bytes = 0
        self._sizes: dict[str, int] = {}
        self._pending_index_sizes: dict[int, int] = {}
        self._reserve_names: list[str] = []
        self._next_file_number = 1
        # The creation time of each file that takes further commits, by number. They are always the newest files.
        self._open_times: dict[int, float] = {}
        self._writing_numbers: set[int] = set()
        self._rebuild_lock = asyncio.Lock()

    async def load_files(self) -> None:
        self._sizes = dict(sorted((await self.disk.list_files()).items()))
        self.space.used_bytes = sum(self._sizes.values())
        await self.sample_space()
        for file_number in self._list_numbers(LOG_SUFFIX):
            self._next_file_number = file_number + 1
            if not await self._load_index_file(file_number):
                # After a process crash the last commit may be readable without being durable.
                await self.disk.sync_file(name := build_file_name(file_number))
                data = await read_around_bad_blocks(self.disk, name, self._sizes[name])
                self.files[file_number] = await self._scan_log_file(file_number, data, self.index)
        self.index.drop_trimmed()
        for file_number in self._list_numbers(INDEX_SUFFIX):
            if file_number not in self.files:
                await self._delete_file(build_file_name(file_number, INDEX_SUFFIX))
        self._reserve_names = [name for name, size in self._sizes.items() if name.endswith(RESERVE_SUFFIX) and size]
        self.space.reserve_file_count = len(self._reserve_names)
        await self.replenish_reserve()

    def _list_numbers(self, suffix: str) -> list[int]:
        return [number for name in self._sizes if (number := parse_file_number(name, suffix)) is not None]

    async def _load_index_file(self, file_number: int) -> bool:
        name = build_file_name(file_number, INDEX_SUFFIX)
        try:
            [header] = await self.disk.read_spans(name, [DiskSpan(0, HEADER.size)], bypass_cache=False)
            tables_offset = min(parse_tables_offset(header), self._sizes[name])
            [data] = await self.disk.read_spans(name, [DiskSpan(0, tables_offset)], bypass_cache=False)
        except OSError:
            return False
        summary = parse_summary(data)
        if summary is None or summary.log_size > self._sizes[build_file_name(file_number)]:
            return False
        file = self.files[file_number] = FileIndex(file_number)
        file.log_size, file.sequences = summary.log_size, summary.sequences
        file.release_tables(tables_offset)
        for record in summary.records:
            self.index.apply_record(record)
        for sequence in summary.sequences:
            self.index.add_location(sequence, sequence.start_tick, sequence.end_tick)
        return True

    async def _scan_log_file(self, file_number: int, data: memoryview, index: NodeIndex) -> FileIndex:
        name = build_file_name(file_number)
        file = FileIndex(file_number)
        for item_index, item in enumerate(parse_log(file_number, data, self._dump_streams)):
            if isinstance(item, Commit):
                index_commit(item, file, index)
            elif not item.is_final:
                logger.error("log file=%s has %d unreadable bytes at offset=%d", name, item.size, item.offset)
            elif metadata := find_torn_metadata(file_number, data, item.offset):
                index_commit(metadata, file, index)
            if item_index % 64 == 0:
                await asyncio.sleep(0)
        return file

    async def write_commit(self, records: Sequence[Record]) -> None:
        """Append and sync `records` to the newest open file that is not being written, then index them."""
        # A restart serves a tick from the file with the highest number, so a repair must not go to an older one.
        if len(self._open_times) > 1 and any(
            isinstance(record, DataRecord) and record.log_id in self.index.damaged_ranges for record in records
        ):
            self._open_times.clear()
        file_number = max(self._open_times.keys() - self._writing_numbers, default=self._next_file_number)
        self._writing_numbers.add(file_number)
        try:
            file = self.files.get(file_number) or await self._start_file()
            name = build_file_name(file.file_number)
            commit, buffers = encode_commit(file.file_number, file.log_size, records)
            await self.disk.append_durably(name, commit.offset, buffers)
        except NoSpaceError:
            self._open_times.clear()
            self.space.is_exhausted = True
            self.space.update_min_priority()
            raise
        finally:
            self._writing_numbers.remove(file_number)
        index_commit(commit, file, self.index)
        self.written_bytes += commit.size
        self._set_size(name, max(file.log_size, self._sizes.get(name, 0)))
        self._set_pending_index_size(file.file_number, file.estimate_index_size())
        if file.log_size >= self.space.max_file_bytes or file.chunk_count >= MAX_FILE_CHUNK_COUNT:
            self._close_files(file_number)

    def _close_files(self, last_number: int) -> None:
        self._open_times = {number: time for number, time in self._open_times.items() if number > last_number}

    def _is_closed(self, file_number: int) -> bool:
        return file_number not in self._open_times and file_number not in self._writing_numbers

    async def _start_file(self) -> FileIndex:
        file = self.files[self._next_file_number] = FileIndex(self._next_file_number)
        self._next_file_number += 1
        self._open_times[file.file_number] = asyncio.get_running_loop().time()
        if self.space.is_exhausted and self._reserve_names:
            reserve_name, name = self._reserve_names[-1], build_file_name(file.file_number)
            await self.disk.rename_file(reserve_name, name)
            self._reserve_names.remove(reserve_name)
            self.space.reserve_file_count -= 1
            self._sizes[name] = self._sizes.pop(reserve_name)
        return file

    async def read_table(self, sequence: ChunkSequence, bypass_cache: bool = False) -> bytes | memoryview:
        """Return the rows of `sequence`, which are empty if they cannot be recovered. Raise OSError."""
        file = self.files.get(sequence.file_number)
        if file is None:
            return b""
        if file.tables is None:
            with suppress(OSError):
                name = build_file_name(file.file_number, INDEX_SUFFIX)
                span = DiskSpan(file.tables_offset + sequence.table_offset, sequence.table_size)
                [table] = await self.disk.read_spans(name, [span], bypass_cache)
                if compute_crc32c(table) == sequence.table_checksum:
                    return table
            async with self._rebuild_lock:
                if file.tables is None:
                    logger.warning("rebuilding the unreadable index of file_number=%d", file.file_number)
                    name = build_file_name(file.file_number)
                    span = DiskSpan(0, self._sizes.get(name, 0))
                    [data] = await self.disk.read_spans(name, [span], bypass_cache=True)
                    file.restore_tables(await self._scan_log_file(file.file_number, data, NodeIndex()))
        assert file.tables is not None
        return bytes(file.tables[sequence.index])

    async def write_index_files(self) -> None:
        if len(self._open_times) > 1 and not self._writing_numbers:
            self._close_files(max(self._open_times) - 1)
        for file in list(self.files.values()):
            if file.tables is not None and self._is_closed(file.file_number) and not self.space.is_exhausted:
                name, data = build_file_name(file.file_number, INDEX_SUFFIX), file.encode_index()
                try:
                    await self.disk.write_file(name, data)
                except NoSpaceError:
                    return
                self._set_pending_index_size(file.file_number, 0)
                self._set_size(name, len(data))
                file.release_tables(parse_tables_offset(data))

    def close_trimmed_file(self) -> None:
        for number, open_time in self._open_times.items():
            is_old = asyncio.get_running_loop().time() - open_time > MAX_TRIMMED_FILE_AGE_S
            is_unused = not (self.index.location_counts[number] or number in self._writing_numbers)
            is_closable = (is_old or is_unused) and not self.space.is_exhausted
            if is_closable and self.index.is_any_trimmed(self.files[number].sequences):
                self._close_files(number)

    def compute_backlog_bytes(self) -> int:
        return sum(self.files[number].log_size for number, count in self.index.location_counts.items() if count)

    def list_unused_files(self) -> list[FileIndex]:
        return [
            file
            for file_number, file in self.files.items()
            if self._is_closed(file_number) and not self.index.location_counts[file_number]
        ]

    async def delete_log_file(self, file_number: int) -> None:
        del self.files[file_number], self.index.location_counts[file_number]
        self._set_pending_index_size(file_number, 0)
        await self._delete_file(build_file_name(file_number))
        await self._delete_file(build_file_name(file_number, INDEX_SUFFIX))

    async def sample_space(self) -> None:
        self.space.file_system_total_bytes, self.space.file_system_free_bytes = await self.disk.get_space()
        self.space.update_min_priority()

    async def replenish_reserve(self) -> None:
        space = self.space
        size = space.reserve_file_bytes
        if space.file_system_free_bytes < (RESERVE_FILE_COUNT - space.reserve_file_count + 1) * size:
            return
        for name in (f"{index}{RESERVE_SUFFIX}" for index in range(RESERVE_FILE_COUNT)):
            if not self._sizes.get(name):
                try:
                    await self.disk.allocate_file(name, size)
                except NoSpaceError:
                    await self._delete_file(name)
                    return
                self._set_size(name, size)
                self._reserve_names.append(name)
                space.reserve_file_count += 1
        space.is_exhausted = False
        space.update_min_priority()

    async def _delete_file(self, name: str) -> None:
        await self.disk.delete_file(name)
        self.space.add_usage(-self._sizes.pop(name, 0))

    def _set_pending_index_size(self, file_number: int, size: int) -> None:
        self.space.pending_index_bytes += size - self._pending_index_sizes.pop(file_number, 0)
        if size:
            self._pending_index_sizes[file_number] = size

    def _set_size(self, name: str, size: int) -> None:
        self.space.add_usage(size - self._sizes.get(name, 0))
        self._sizes[name] = size


def index_commit(commit: Commit, file: FileIndex, index: NodeIndex) -> None:
    file.log_size = commit.offset + commit.size
    for record in commit.records:
        if isinstance(record, MetadataRecord):
            file.add_record(record)
            index.apply_record(record)
    for log_id, chunk, offset in iterate_chunks(commit):
        index.add_location(file.add_chunk(log_id, chunk, offset), chunk.start_tick, chunk.end_tick)
