"""A storage node's disk that keeps only checksums and metadata, so that one machine can take the detector's rate.

It gives a CPU ceiling, and nothing on it is durable data. A log file has its real layout and size, with a hole in place
of each commit's payloads:

    descriptor | records | one checksum per chunk | hole | records | descriptor

Each checksum is computed from the bytes that the node asked to write. A read regenerates a chunk, and returns it only
if it has that checksum, so wrong bytes read as damage. All state is in the files: none is in the node's memory.
"""

import mmap
import os
import struct
import time
from collections import deque
from collections.abc import Iterator, Sequence
from functools import cache, partial
from io import FileIO
from pathlib import Path

from runctl.model.blocks import LogId
from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import Chunk
from runctl.node.files import write_file_atomically
from runctl.sim.frontend.generator import StreamGenerator
from runctl.sim.frontend.noise import generate_noise
from runctl.sim.frontend.settings import index_traffic, read_plans
from runctl.storage import daemon
from runctl.storage.disk import Buffer, DiskSpan, FileSystemSpace
from runctl.storage.file_disk import FileDisk, sync_data, write_fully
from runctl.storage.group_commit import MAX_QUEUED_BYTES
from runctl.storage.log_format import (
    DESCRIPTOR_FIELDS,
    DESCRIPTOR_SIZE,
    LOG_SUFFIX,
    Commit,
    Descriptor,
    iterate_chunks,
    parse_commit,
    parse_descriptor,
)
from runctl.storage.records import Record
from runctl.transport.codec import decode_value

# It marks a log directory, and holds the CPU seconds that the disk's writes have taken.
MARKER_FILE = "checksum-disk"
CPU_TIME = struct.Struct("d")
CAPACITY_BYTES = 30 * 10**12


def install_checksum_disks(frontends_directory: Path) -> None:
    """Give a ChecksumDisk to the storage nodes that are forked from this process."""
    vars(daemon)[FileDisk.__name__] = partial(ChecksumDisk, frontends_directory=frontends_directory)


def is_checksum_disk(log_directory: Path) -> bool:
    return (log_directory / MARKER_FILE).exists()


def sum_disk_cpu_time(directory: Path) -> float:
    """Return the CPU seconds of the writes of all checksum disks under `directory`."""
    return float(sum(CPU_TIME.unpack(path.read_bytes())[0] for path in directory.rglob(MARKER_FILE)))


def iterate_kept_chunks(path: Path, span: DiskSpan | None = None) -> Iterator[tuple[LogId, Chunk, int, int]]:
    """Yield what `iterate_chunks` does and the kept checksum, for the commits of a log file that overlap `span`.

    Only the length of a chunk's data is valid.
    """
    with FileIO(path) as file:
        if not os.fstat(file.fileno()).st_size:
            return
        data = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
    start_offset, size = span or (0, len(data))
    offset = 0
    while offset < start_offset + size and (descriptor := parse_descriptor(int(path.stem), data, offset)):
        offset += descriptor.size
        if offset > start_offset and (commit := parse_commit(descriptor, data, {})):
            chunks = list(iterate_chunks(commit))
            checksums = struct.unpack_from(f"{len(chunks)}I", data, commit.payload_offset)
            yield from ((*item, checksum) for item, checksum in zip(chunks, checksums, strict=True))


class BufferReader:
    """Reads the concatenation of buffers without joining them."""

    def __init__(self, buffers: Sequence[Buffer]) -> None:
        self._views = deque(memoryview(buffer) for buffer in buffers)
        self.offset = 0

    def read_views(self, size: int) -> list[memoryview]:
        self.offset += size
        views = []
        while size:
            view = self._views.popleft()
            if len(view) > size:
                self._views.appendleft(view[size:])
            views.append(view[:size])
            size -= len(views[-1])
        return views


class ChecksumDisk(FileDisk):
    def __init__(self, directory: Path, frontends_directory: Path) -> None:
        super().__init__(directory)
        self._frontends_directory = frontends_directory
        if not is_checksum_disk(directory):
            write_file_atomically(directory / MARKER_FILE, CPU_TIME.pack(0))
        with (directory / MARKER_FILE).open("r+b") as file:
            self._cpu_time_s = memoryview(mmap.mmap(file.fileno(), 0)).cast("d")

    async def get_space(self) -> FileSystemSpace:
        """The node subtracts its own files too, so listing thousands of them here would change nothing."""
        return FileSystemSpace(CAPACITY_BYTES, CAPACITY_BYTES)

    async def read_spans(self, name: str, spans: Sequence[DiskSpan], bypass_cache: bool) -> list[memoryview]:
        if not name.endswith(LOG_SUFFIX):
            return await super().read_spans(name, spans, bypass_cache)
        return await self._threads.submit_call(partial(self._regenerate_spans, self._directory / name, spans))

    async def append_durably(self, name: str, offset: int, buffers: Sequence[Buffer]) -> None:
        def write_commit() -> None:
            start_cpu_s = time.thread_time()
            head, tail, size = _reduce_commit(buffers)
            with FileIO(os.open(self._directory / name, os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
                # The tail extends the file to the commit's end, so it must come last.
                write_fully(file, [memoryview(head)], offset)
                write_fully(file, [memoryview(tail)], offset + size - len(tail))
                sync_data(file)
            cpu_s = time.thread_time() - start_cpu_s
            self._cpu_time_s[0] += cpu_s

        await self._run_change(write_commit, self._commit_threads)

    def _regenerate_spans(self, path: Path, spans: Sequence[DiskSpan]) -> list[memoryview]:
        traffic = index_traffic(read_plans(self._frontends_directory))
        with FileIO(path) as file:
            results = [memoryview(bytearray(os.pread(file.fileno(), size, offset))) for offset, size in spans]
        start_offset = min((span.offset for span in spans), default=0)
        end_offset = max(map(sum, spans), default=0)
        for log, chunk, offset, checksum in iterate_kept_chunks(
            path, DiskSpan(start_offset, end_offset - start_offset)
        ):
            size = len(chunk.data)
            overlaps = [
                (span.offset, result)
                for span, result in zip(spans, results, strict=True)
                if span.offset < offset + size and offset < span.offset + len(result)
            ]
            if not overlaps or log not in traffic:
                continue
            expected = StreamGenerator(traffic[log], generate_noise).build_chunk(chunk.start_tick, chunk.end_tick, size)
            if expected and (len(expected.data), expected.checksum) == (size, checksum):
                for span_offset, result in overlaps:
                    part = expected.data.view[max(0, span_offset - offset) : span_offset + len(result) - offset]
                    result[max(0, offset - span_offset) :][: len(part)] = part
        return results


@cache
def _map_placeholder() -> memoryview:
    """Return a stand-in for any commit's payloads. Decoding takes only slices, so none of its pages is allocated."""
    return memoryview(mmap.mmap(-1, 2 * MAX_QUEUED_BYTES, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ))


def _reduce_commit(buffers: Sequence[Buffer]) -> tuple[bytes, bytes, int]:
    """Return the bytes to keep at the start and at the end of the commit in `buffers`, and its size."""
    reader = BufferReader(buffers)
    head = b"".join(reader.read_views(DESCRIPTOR_SIZE))
    descriptor = Descriptor(*DESCRIPTOR_FIELDS.unpack_from(head))
    head += b"".join(reader.read_views(descriptor.records_size))
    records = decode_value(list[Record], head[DESCRIPTOR_SIZE:], _map_placeholder())
    checksums = []
    for _, chunk, offset in iterate_chunks(Commit(0, descriptor.size, len(head), records)):
        reader.read_views(offset - reader.offset)
        checksum = 0
        for view in reader.read_views(len(chunk.data)):
            checksum = compute_crc32c(view, checksum)
        checksums.append(checksum)
    reader.read_views(descriptor.size - len(head) - reader.offset)
    tail = b"".join(reader.read_views(len(head)))
    return head + struct.pack(f"{len(checksums)}I", *checksums), tail, descriptor.size
