"""Reads verified chunks from the log files, and records the damage that it meets."""

import logging
from bisect import bisect_right
from collections.abc import Iterator

from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import Blob, Chunk, clip_chunk
from runctl.model.decisions import strip_cut_payloads
from runctl.model.ticks import Tick, TickRange
from runctl.protocol.storage import ReadLog
from runctl.storage.disk import DiskSpan, is_resource_shortage
from runctl.storage.file_index import ROW, ChunkSequence, Row
from runctl.storage.log_files import LogFiles
from runctl.storage.log_format import build_file_name

logger = logging.getLogger(__name__)

MAX_READ_BYTES = 32 * 2**20
# Bounds the time for which one reply occupies the event loop.
MAX_READ_CHUNK_COUNT = 1024


def iterate_rows(table: bytes | memoryview, start_tick: Tick) -> Iterator[Row]:
    """Yield the rows that end after `start_tick`."""
    offsets = range(0, len(table), ROW.size)
    first = bisect_right(offsets, start_tick, key=lambda offset: Row(*ROW.unpack_from(table, offset)).end_tick)
    return map(Row._make, ROW.iter_unpack(table[first * ROW.size :]))


def is_row_intact(row: Row, data: memoryview) -> bool:
    return len(data) == row.size and (not data or compute_crc32c(data) == row.checksum)


def report_damage(log: LogFiles, sequence: ChunkSequence, tick_range: TickRange) -> None:
    known = log.index.list_damaged_ranges(sequence.log_id, *tick_range)
    log.index.record_verification(sequence, tick_range, is_intact=False)
    if log.index.list_damaged_ranges(sequence.log_id, *tick_range) != known:
        name = build_file_name(sequence.file_number)
        logger.error(
            "ticks [%d, %d) of slot=%d stream=%s are unreadable in file=%s", *tick_range, *sequence.log_id, name
        )


def report_read_error(log: LogFiles, sequence: ChunkSequence, tick_range: TickRange, error: OSError) -> None:
    """The bytes may be intact, so the ticks count as damaged only until a later read of them succeeds."""
    log.unreadable_file_numbers.add(sequence.file_number)
    log.read_failed.notify()
    if not is_resource_shortage(error):
        report_damage(log, sequence, tick_range)


async def read_chunks(log: LogFiles, request: ReadLog) -> list[Chunk]:
    """Return the readable prefix of the requested range."""
    chunks: list[Chunk] = []
    position = request.start_tick
    remaining_bytes = max(1, min(request.max_bytes, MAX_READ_BYTES))
    while position < request.end_tick and remaining_bytes > 0 and len(chunks) < MAX_READ_CHUNK_COUNT:
        location = log.index.find_location((request.slot, request.stream), position)
        if location is None:
            break
        sequence, end_tick = location.sequence, min(location.end_tick, request.end_tick)
        sequence_range = sequence.start_tick, sequence.end_tick
        rows: list[Row] = []
        try:
            for row in iterate_rows(await log.read_table(sequence), position):
                rows.append(row)
                remaining_bytes -= row.size
                if row.end_tick >= end_tick or remaining_bytes <= 0 or len(chunks) + len(rows) >= MAX_READ_CHUNK_COUNT:
                    break
            spans = [DiskSpan(row.offset, row.size) for row in rows]
            payloads = await log.disk.read_spans(build_file_name(sequence.file_number), spans, bypass_cache=False)
        except OSError as error:
            if sequence.file_number in log.files:
                failed_range = (rows[0].start_tick, rows[-1].end_tick) if rows else sequence_range
                report_read_error(log, sequence, failed_range, error)
                break
            payloads = []
        if not payloads and sequence.file_number not in log.files:
            # The file was trimmed during the read.
            continue
        if not payloads:
            report_damage(log, sequence, sequence_range)
            break
        for row, payload in zip(rows, payloads, strict=True):
            if not is_row_intact(row, payload):
                report_damage(log, sequence, (row.start_tick, row.end_tick))
                return chunks
            if chunk := clip_chunk(build_chunk(sequence, row, payload), position, end_tick):
                chunks.append(strip_cut_payloads(chunk) if request.is_header_only else chunk)
            position = min(row.end_tick, end_tick)
    return chunks


def build_chunk(sequence: ChunkSequence, row: Row, payload: memoryview) -> Chunk:
    return Chunk(row.start_tick, row.end_tick, sequence.epoch, None, row.fragment_count, row.checksum, Blob(payload))
