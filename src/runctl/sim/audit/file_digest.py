"""Compares every byte of one log file or archive file with the generators', and keeps only tick ranges."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

import h5py
import numpy as np

from runctl.archive.tables import CHUNK_INDEX_DTYPE, Table
from runctl.model.blocks import LogId, LogRange
from runctl.model.chunks import Chunk, is_chunk_intact
from runctl.model.gaps import GapReason
from runctl.model.identifiers import SlotId, Stream
from runctl.sim.audit.content import ContentRange, merge_content
from runctl.sim.audit.report import Violation, ViolationKind, build_violation
from runctl.sim.frontend.generator import CHUNK_BYTES, StreamGenerator
from runctl.sim.frontend.settings import StreamTraffic
from runctl.storage.log_format import Commit, iterate_chunks
from runctl.storage.offline import read_log_file


@dataclass
class FileDigest:
    name: str
    compared_bytes: int = 0
    violations: list[Violation] = field(default_factory=list)
    # A log file's content omits the chunks whose checksum fails.
    logs: list[tuple[LogId, list[ContentRange]]] = field(default_factory=list)


class FileComparer:
    def __init__(self, traffic: Iterable[StreamTraffic]) -> None:
        self._generators = {(plan.slot, plan.stream): StreamGenerator(plan) for plan in traffic}
        self._dump_streams = {
            slot: stream for slot, stream in self._generators if (slot, Stream.RAW) not in self._generators
        }

    def digest_file(self, path: Path) -> FileDigest:
        return self._digest_archive_file(path) if path.suffix == ".hdf5" else self._digest_log_file(path)

    def _digest_log_file(self, path: Path) -> FileDigest:
        digest = FileDigest(path.name)
        content: dict[LogId, list[ContentRange]] = defaultdict(list)
        commits = (record for record in read_log_file(path, self._dump_streams) if isinstance(record, Commit))
        for log, chunk, _ in (record for commit in commits for record in iterate_chunks(commit)):
            if not self._is_chunk_expected(log, chunk):
                # Readers detect a failed checksum, so it is a missing copy and not wrong data.
                if not is_chunk_intact(chunk):
                    continue
                digest.violations.append(_build_alteration(LogRange(*log, chunk.start_tick, chunk.end_tick), path))
            digest.compared_bytes += len(chunk.data.view)
            content[log].append(ContentRange(chunk.start_tick, chunk.end_tick, None, chunk.epoch))
        digest.logs = [(log, merge_content(parts)) for log, parts in content.items()]
        return digest

    def _is_chunk_expected(self, log: LogId, chunk: Chunk) -> bool:
        generator = self._generators.get(log)
        expected = generator.build_chunk(chunk.start_tick, chunk.end_tick, len(chunk.data.view)) if generator else None
        return expected is not None and _extract_content(chunk) == _extract_content(expected)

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
        for rows in _split_rows(group["fragments"][:]):
            part = ContentRange(
                rows["start_tick"][0].item(), rows["end_tick"][-1].item(), None, rows["epoch"][0].item()
            )
            content.append(part)
            digest.compared_bytes += int(rows["size"].sum())
            if not self._are_rows_expected(log, rows, group["payload"]):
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


def _extract_content(chunk: Chunk) -> tuple[object, ...]:
    # Comparing bytes uses memcmp; comparing memoryviews unpacks every element.
    return chunk.start_tick, chunk.end_tick, chunk.fragment_count, chunk.checksum, bytes(chunk.data.view)


def _split_rows(rows: Table) -> Iterator[Table]:
    """Yield the maximal sequences of consecutive fragments with one epoch."""
    is_boundary = (rows["start_tick"][1:] != rows["end_tick"][:-1]) | (rows["epoch"][1:] != rows["epoch"][:-1])
    for first, last in pairwise([0, *(np.flatnonzero(is_boundary) + 1), len(rows)]):
        if first < last:
            yield rows[first:last]


def _build_alteration(log_range: LogRange, path: Path) -> Violation:
    return build_violation(ViolationKind.ALTERED, log_range, f"{path} differs from what the front-end produced")
