"""Reads every stored chunk from the disk itself, slowly, to find damage while another copy still exists."""

import asyncio
from collections.abc import Awaitable, Callable
from itertools import groupby

from runctl.storage.disk import DiskSpan
from runctl.storage.file_index import ChunkSequence, FileIndex, Row
from runctl.storage.log_files import LogFiles
from runctl.storage.log_format import build_file_name
from runctl.storage.reader import is_row_intact, iterate_rows, report_damage, report_read_error

WINDOW_BYTES = 2**19
MIN_SCRUB_BYTES_PER_S = 2**19
MAX_PASS_DURATION_S = 7 * 86_400
PASS_INTERVAL_S = 5.0
STARTUP_SCRUB_BYTES = 128 * 2**20
READ_RETRY_INTERVAL_S = 1.0


async def run_scrub(log: LogFiles, read_interval_s: float = 0.0) -> None:
    """Reads are `read_interval_s` apart, however small, unless a pass would then outlast MAX_PASS_DURATION_S."""

    async def limit_rate(byte_count: int) -> None:
        bytes_per_s = max(MIN_SCRUB_BYTES_PER_S, log.space.used_bytes / MAX_PASS_DURATION_S)
        await asyncio.sleep(max(min_delay_s, byte_count / bytes_per_s))

    # A restart often follows a disk fault, so the newest data is verified at once.
    remaining_bytes = STARTUP_SCRUB_BYTES
    for file in reversed(list(log.files.values())):
        remaining_bytes -= file.log_size
        if remaining_bytes >= 0:
            await scrub_file(log, file, lambda _: asyncio.sleep(0))
    while True:
        await asyncio.sleep(PASS_INTERVAL_S)
        sequence_count = sum(len(file.sequences) for file in log.files.values())
        min_delay_s = min(
            read_interval_s, MAX_PASS_DURATION_S / (1 + sequence_count + log.space.used_bytes / WINDOW_BYTES)
        )
        for file in list(log.files.values()):
            await scrub_file(log, file, limit_rate)


async def retry_failed_reads(log: LogFiles) -> None:
    """Clear the damage that a temporary error has marked, before an operator gives its ticks up."""
    while True:
        await log.read_failed.wait()
        await asyncio.sleep(READ_RETRY_INTERVAL_S)
        file_numbers, log.unreadable_file_numbers = log.unreadable_file_numbers, set()
        for file_number in sorted(file_numbers):
            if file := log.files.get(file_number):
                await scrub_file(log, file, lambda _: asyncio.sleep(0), is_retry=True)


async def scrub_file(
    log: LogFiles, file: FileIndex, limit_rate: Callable[[int], Awaitable[None]], is_retry: bool = False
) -> None:
    """`limit_rate` is awaited with the size of each read before it. A retry reads only damaged ticks."""

    def is_selected(sequence: ChunkSequence, part: Row | ChunkSequence) -> bool:
        return not is_retry or bool(log.index.list_damaged_ranges(sequence.log_id, part.start_tick, part.end_tick))

    entries: list[tuple[Row, ChunkSequence]] = []
    for sequence in list(file.sequences):
        trimmed_tick = log.index.get_trimmed_tick(sequence.log_id)
        if sequence.end_tick <= trimmed_tick or not is_selected(sequence, sequence):
            continue
        await limit_rate(sequence.table_size)
        try:
            table = await log.read_table(sequence, bypass_cache=True)
        except OSError as error:
            report_read_error(log, sequence, (sequence.start_tick, sequence.end_tick), error)
            continue
        if not table:
            report_damage(log, sequence, (sequence.start_tick, sequence.end_tick))
        entries += [(row, sequence) for row in iterate_rows(table, trimmed_tick) if is_selected(sequence, row)]
    entries.sort(key=lambda entry: entry[0].offset)
    for _, group in groupby(entries, key=lambda entry: entry[0].offset // WINDOW_BYTES):
        window = list(group)
        first_row, last_row = window[0][0], window[-1][0]
        span = DiskSpan(first_row.offset, last_row.offset + last_row.size - first_row.offset)
        await limit_rate(span.size)
        if file.file_number not in log.files:
            return
        try:
            [data] = await log.disk.read_spans(build_file_name(file.file_number), [span], bypass_cache=True)
        except OSError as error:
            for row, sequence in window:
                report_read_error(log, sequence, (row.start_tick, row.end_tick), error)
            continue
        for row, sequence in window:
            if is_row_intact(row, data[row.offset - span.offset :][: row.size]):
                log.index.record_verification(sequence, (row.start_tick, row.end_tick), is_intact=True)
            else:
                report_damage(log, sequence, (row.start_tick, row.end_tick))
