"""Writes the logs of one module of a read plan as one HDF5 file."""

import contextlib
import json
import math
import threading
from collections import deque
from collections.abc import Iterator
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from itertools import islice
from pathlib import Path

import numpy as np

from runctl.api.schemas.data import PlannedLog, ReadPlan
from runctl.archive.disk import sync_and_evict
from runctl.archive.hdf5_writer import Hdf5Writer
from runctl.client.export_progress import BlockReporter, summarize_block
from runctl.client.export_slices import SliceReader
from runctl.client.log_reads import LogReader
from runctl.model.blocks import Block, LogRange, build_gap_block, mark_requested
from runctl.model.gaps import Gap
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import Tick

THREAD_COUNT = 4
# More than one per thread, because some logs are far larger than others.
_BATCH_COUNT = 2 * THREAD_COUNT
# Writeback overlaps the transfer, instead of stalling the disk at the end of each file.
_SYNC_INTERVAL_S = 0.1
_MAX_RANGES_PER_READ = 128
# The running batches share this many slices. With THREAD_COUNT of them, each reads page by page.
_SLICE_COUNT = THREAD_COUNT + 2


class ModuleExport:
    def __init__(self, plan: ReadPlan, read_logs: LogReader, report_blocks: BlockReporter) -> None:
        self._plan = plan
        self._read_logs = read_logs
        self._report_blocks = report_blocks
        self._lock = threading.Lock()
        self._is_cancelled = False
        self._running_batch_count = 0

    def write_file(self, module: str, path: Path) -> None:
        """h5py would lose or replace the exception of a signal handler, so it stays out of the main thread."""
        with ThreadPoolExecutor(1) as executor:
            try:
                executor.submit(self._write_module, module, path).result()
            except BaseException:
                self._is_cancelled = True
                raise

    def _write_module(self, module: str, path: Path) -> None:
        plan = self._plan
        # An archive file holds consecutive slots of one stream.
        logs = sorted((log for log in plan.logs if log.module == module), key=lambda log: (log.stream, log.slot))
        batch_size = math.ceil(len(logs) / _BATCH_COUNT)
        batches = [logs[index : index + batch_size] for index in range(0, len(logs), batch_size)]
        self._running_batch_count = len(batches)
        with (
            contextlib.closing(Hdf5Writer(path)) as writer,
            ThreadPoolExecutor(_SLICE_COUNT) as slice_executor,
            ThreadPoolExecutor(THREAD_COUNT) as executor,
        ):
            writer.set_attributes(_build_attributes(plan, module))
            slices = SliceReader(self._read_logs, slice_executor, plan.grid_ticks or 0, self._get_slice_count)
            try:
                unfinished = {executor.submit(self._write_logs, writer, slices, batch) for batch in batches}
                while unfinished:
                    self._running_batch_count = len(unfinished)
                    finished, unfinished = wait(unfinished, _SYNC_INTERVAL_S, FIRST_EXCEPTION)
                    for future in finished:
                        future.result()
                    sync_and_evict(path)
            except BaseException:
                self._is_cancelled = True
                executor.shutdown(cancel_futures=True)
                raise
        sync_and_evict(path)

    def _get_slice_count(self) -> int:
        return _SLICE_COUNT // self._running_batch_count if self._plan.grid_ticks else 0

    def _write_logs(self, writer: Hdf5Writer, slices: SliceReader, logs: list[PlannedLog]) -> None:
        for blocks in self._iterate_pages(slices, logs):
            if self._is_cancelled:
                return
            summaries = list(map(summarize_block, blocks))
            with self._lock:
                for block in blocks:
                    writer.append_block(block)
                    if block.end_tick == self._plan.stop_tick:
                        writer.finish_log(block.slot, block.stream)
                self._report_blocks(summaries)

    def _iterate_pages(self, slices: SliceReader, logs: list[PlannedLog]) -> Iterator[list[Block]]:
        """Yield the saved blocks and the masked gaps of `logs`, in tick order within each log."""
        plan = self._plan
        gaps = {(log.slot, log.stream, gap.start_tick): gap for log in logs for gap in log.masked_gaps}

        def iterate_gap_blocks(slot: SlotId, stream: Stream, tick: Tick) -> Iterator[Block]:
            while gap := gaps.get((slot, stream, tick)):
                yield build_gap_block(slot, stream, Gap(gap.start_tick, gap.end_tick, gap.reason))
                tick = gap.end_tick

        yield [block for log in logs for block in iterate_gap_blocks(log.slot, log.stream, plan.start_tick)]
        ranges = deque(LogRange(log.slot, log.stream, *ticks) for log in logs for ticks in plan.list_saved_ranges(log))

        def consume_blocks(blocks: list[Block]) -> list[Block]:
            page = []
            for block in blocks:
                page += [mark_requested(block), *iterate_gap_blocks(block.slot, block.stream, block.end_tick)]
                remaining = ranges.popleft()._replace(start_tick=block.end_tick)
                if remaining.start_tick < remaining.end_tick:
                    ranges.appendleft(remaining)
            return page

        range_count = _MAX_RANGES_PER_READ
        while ranges:
            blocks = self._read_logs(list(islice(ranges, range_count)))
            yield consume_blocks(blocks)
            # The controller locates every requested log, including those for which the page has no space.
            range_count = min(_MAX_RANGES_PER_READ, 2 * len(blocks))
            if ranges and ranges[0][:3] == (blocks[0].slot, blocks[0].stream, blocks[-1].end_tick):
                yield from map(consume_blocks, slices.iterate_pages(ranges[0], blocks))


def _build_attributes(plan: ReadPlan, module: str) -> dict[str, object]:
    attributes: dict[str, object] = {"start_tick": plan.start_tick, "stop_tick": plan.stop_tick, "module": module}
    if plan.kind != "range":
        return attributes | {f"{plan.kind}_number": plan.number, plan.kind: json.dumps(plan.record)}
    for kind in ("run", "dump"):
        records = plan.record[f"{kind}s"]
        attributes[f"{kind}s"] = json.dumps(records)
        attributes[f"{kind}_numbers"] = np.array([record["number"] for record in records], np.int64)
    return attributes
