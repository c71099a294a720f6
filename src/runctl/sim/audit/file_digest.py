"""Compares every byte of one log file or archive file with the generators', and keeps only tick ranges.

A checksum disk has no bytes, so the checksums that it computed from them are compared instead.
"""

import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from io import FileIO
from itertools import pairwise
from pathlib import Path

import h5py
import numpy as np

from runctl.archive.tables import CHUNK_INDEX_DTYPE, Table
from runctl.model.blocks import LogId, LogRange
from runctl.model.chunks import Chunk, Fragment, is_chunk_intact, is_stored_gap, iterate_fragments
from runctl.model.gaps import GapReason
from runctl.model.identifiers import TRIGGER_STREAMS, SlotId, Stream
from runctl.sim.audit.content import ContentRange, merge_content
from runctl.sim.audit.report import Violation, ViolationKind, build_violation
from runctl.sim.audit.trigger_checks import EntryDigest, is_entry_valid
from runctl.sim.checksum_disk import is_checksum_disk, iterate_kept_chunks
from runctl.sim.frontend.generator import CHUNK_BYTES, StreamGenerator
from runctl.sim.frontend.settings import StreamTraffic
from runctl.storage.log_format import Commit, iterate_chunks, parse_log


@dataclass
class FileDigest:
    name: str
    compared_bytes: int = 0
    violations: list[Violation] = field(default_factory=list)
    # A log file's content omits the chunks whose checksum fails.
    logs: list[tuple[LogId, list[ContentRange]]] = field(default_factory=list)
    # Of each trigger stream in `logs`, unless the file has no payloads.
    entries: list[tuple[LogId, list[EntryDigest]]] = field(default_factory=list)


class FileComparer:
    def __init__(self, traffic: Iterable[StreamTraffic]) -> None:
        self._generators = {(plan.slot, plan.stream): StreamGenerator(plan) for plan in traffic}
        self._dump_streams = {
            slot: stream for slot, stream in self._generators if (slot, Stream.RAW) not in self._generators
        }
        # It is reused, because the page faults of a new buffer cost more than reading and comparing a file.
        self._buffer = bytearray()

    def preload_noise(self) -> None:
        for generator in self._generators.values():
            generator.preload_noise()

    def digest_file(self, path: Path) -> FileDigest:
        try:
            return self._digest_archive_file(path) if path.suffix == ".hdf5" else self._digest_log_file(path)
        except FileNotFoundError:
            # Trimming has deleted it.
            return FileDigest(path.name)

    def _digest_log_file(self, path: Path) -> FileDigest:
        digest = FileDigest(path.name)
        content: dict[LogId, list[ContentRange]] = defaultdict(list)
        entries: dict[LogId, list[EntryDigest]] = defaultdict(list)
        has_payloads = not is_checksum_disk(path.parent)
        for log, chunk, is_expected in self._compare_bytes(path) if has_payloads else self._compare_checksums(path):
            if log[1] in TRIGGER_STREAMS and has_payloads:
                fragments = [fragment for fragment in iterate_fragments(chunk) if fragment.payload]
                entries[log] += self._digest_entries(path, log, fragments, digest)
            gap_reason = GapReason.PACKET_LOSS if is_stored_gap(chunk) else None
            if not is_expected and not gap_reason:
                digest.violations.append(_build_alteration(LogRange(*log, chunk.start_tick, chunk.end_tick), path))
            digest.compared_bytes += len(chunk.data)
            content[log].append(ContentRange(chunk.start_tick, chunk.end_tick, gap_reason, chunk.epoch))
        digest.logs = [(log, merge_content(parts)) for log, parts in content.items()]
        digest.entries = list(entries.items())
        return digest

    def _digest_entries(
        self, path: Path, log: LogId, entries: Iterable[Fragment], digest: FileDigest
    ) -> Iterator[EntryDigest]:
        raw_generator = self._generators.get((log[0], self._dump_streams.get(log[0], Stream.RAW)))
        for entry in entries:
            if not is_entry_valid(log, entry, raw_generator):
                digest.violations.append(_build_alteration(LogRange(*log, *entry[:2]), path))
            yield entry.start_tick, entry.crc32c

    def _compare_bytes(self, path: Path) -> Iterator[tuple[LogId, Chunk, bool]]:
        """Yield each chunk and whether it is right. Readers detect a failed checksum, so that is a missing copy."""
        with FileIO(path) as file:
            if len(self._buffer) < (size := os.fstat(file.fileno()).st_size):
                self._buffer = bytearray(size)
            data = memoryview(self._buffer)[: file.readinto(self._buffer)]
        for commit in parse_log(int(path.stem), data, self._dump_streams):
            if isinstance(commit, Commit):
                for log, chunk, offset in iterate_chunks(commit):
                    expected = self._find_expected_chunk(log, chunk)
                    if expected and _has_buffers(self._buffer, offset, expected.data.list_buffers()):
                        yield log, chunk, True
                    elif is_chunk_intact(chunk):
                        # The entries of a trigger stream are compared one by one.
                        yield log, chunk, log[1] in TRIGGER_STREAMS

    def _compare_checksums(self, path: Path) -> Iterator[tuple[LogId, Chunk, bool]]:
        """No fault damages a checksum disk, so bytes that fail their checksum were wrong when they were written."""
        for log, chunk, _, checksum in iterate_kept_chunks(path):
            is_expected = log[1] in TRIGGER_STREAMS or self._find_expected_chunk(log, chunk) is not None
            yield log, chunk, checksum == chunk.checksum and is_expected

    def _find_expected_chunk(self, log: LogId, chunk: Chunk) -> Chunk | None:
        """Return the generator's chunk that has the ticks, the sizes and the checksum of `chunk`, if there is one."""
        generator = self._generators.get(log)
        expected = generator.build_chunk(chunk.start_tick, chunk.end_tick, len(chunk.data)) if generator else None
        return expected if expected and _describe_chunk(expected) == _describe_chunk(chunk) else None

    def _digest_archive_file(self, path: Path) -> FileDigest:
        digest = FileDigest(path.name)
        try:
            with h5py.File(path, "r", locking=False) as file:
                for slot_name, slot_group in file["slots"].items():
                    for stream_name, group in slot_group.items():
                        self._digest_group(path, (SlotId(int(slot_name)), Stream(stream_name)), group, digest)
        except (OSError, KeyError, ValueError, RuntimeError, AttributeError, TypeError):
            # The file was deleted meanwhile or its structure is damaged. Either way it is not a copy.
            return FileDigest(path.name)
        return digest

    def _digest_group(self, path: Path, log: LogId, group: h5py.Group, digest: FileDigest) -> None:
        gap_rows = group["gaps"][:].tolist()
        content = [ContentRange(start, end, GapReason(reason.decode())) for start, end, reason in gap_rows]
        table = group["fragments"][:]
        if log[1] in TRIGGER_STREAMS:
            entries = _read_entries(table, group["payload"])
            digest.entries.append((log, list(self._digest_entries(path, log, entries, digest))))
        for rows in _split_rows(table):
            part = ContentRange(
                rows["start_tick"][0].item(), rows["end_tick"][-1].item(), None, rows["epoch"][0].item()
            )
            content.append(part)
            digest.compared_bytes += int(rows["size"].sum())
            if log[1] not in TRIGGER_STREAMS and not self._are_rows_expected(log, rows, group["payload"]):
                digest.violations.append(_build_alteration(LogRange(*log, *part[:2]), path))
        digest.logs.append((log, sorted(content, key=lambda part: part.start_tick)))

    def _are_rows_expected(self, log: LogId, rows: Table, payload: h5py.Dataset) -> bool:
        generator = self._generators.get(log)
        end_tick = int(rows["end_tick"][-1])
        while generator and len(rows):
            start_tick, offset = int(rows["start_tick"][0]), int(rows["offset"][0])
            expected = generator.build_chunk(start_tick, end_tick, CHUNK_BYTES)
            if expected is None or expected.start_tick != start_tick:
                return False
            index = np.frombuffer(expected.data.view, CHUNK_INDEX_DTYPE, expected.fragment_count)
            expected_payload = bytes(expected.data.view[index.nbytes :])
            batch, rows = rows[: len(index)], rows[len(index) :]
            if not (
                all(np.array_equal(batch[column], index[column]) for column in ("end_tick", "size", "crc32c"))
                and np.array_equal(batch["offset"], offset + np.cumsum(index["size"]) - index["size"])
                and payload[offset : offset + len(expected_payload)].tobytes() == expected_payload
            ):
                return False
        return generator is not None


def _read_entries(table: Table, payload: h5py.Dataset) -> Iterator[Fragment]:
    rows = table[table["size"] > 0][["start_tick", "end_tick", "crc32c", "offset", "size"]].tolist()
    for start_tick, end_tick, checksum, offset, size in rows:
        yield Fragment(start_tick, end_tick, checksum, payload[offset : offset + size].tobytes())


def _describe_chunk(chunk: Chunk) -> tuple[int, ...]:
    return chunk.start_tick, chunk.end_tick, chunk.fragment_count, chunk.checksum, len(chunk.data)


def _has_buffers(data: bytearray, offset: int, buffers: list[memoryview]) -> bool:
    """Return whether `buffers` follow each other in `data` from `offset` on."""
    for buffer in buffers:
        # This uses memcmp and copies nothing. Comparing memoryviews unpacks every element.
        if not data.startswith(buffer, offset):
            return False
        offset += len(buffer)
    return True


def _split_rows(rows: Table) -> Iterator[Table]:
    """Yield the maximal sequences of consecutive fragments with one epoch."""
    is_boundary = (rows["start_tick"][1:] != rows["end_tick"][:-1]) | (rows["epoch"][1:] != rows["epoch"][:-1])
    for first, last in pairwise([0, *(np.flatnonzero(is_boundary) + 1), len(rows)]):
        if first < last:
            yield rows[first:last]


def _build_alteration(log_range: LogRange, path: Path) -> Violation:
    return build_violation(ViolationKind.ALTERED, log_range, f"{path} differs from what the front-end produced")
