"""Writes the logs of one module of a read plan as one HDF5 file."""

import contextlib
import json
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path
from typing import NamedTuple

from runctl.api.errors import UnavailableError
from runctl.api.schemas.data import PlannedLog, ReadPlan
from runctl.archive.disk import sync_and_evict
from runctl.archive.hdf5_writer import Hdf5Writer
from runctl.model.blocks import Block, LogRange, build_gap_block, iterate_corrupt_fragments, mark_requested
from runctl.model.gaps import Gap
from runctl.model.identifiers import SlotId

_THREAD_COUNT = 4
# Writeback overlaps the transfer, instead of stalling the disk at the end of each file.
_SYNC_INTERVAL_S = 0.1
_TAKEOVER_WAIT_S = 10.0

LogReader = Callable[[LogRange, float], list[Block]]


class WrittenBlock(NamedTuple):
    slot: SlotId
    tick_count: int
    payload_bytes: int
    is_loss: bool
    corrupt_fragment_count: int


class ModuleExport:
    def __init__(self, plan: ReadPlan, read_log: LogReader, report_block: Callable[[WrittenBlock], None]) -> None:
        self._plan = plan
        self._read_log = read_log
        self._report_block = report_block
        self._lock = threading.Lock()
        self._is_cancelled = False

    def write_file(self, module: str, path: Path) -> None:
        plan = self._plan
        with contextlib.closing(Hdf5Writer(path)) as writer, ThreadPoolExecutor(_THREAD_COUNT) as executor:
            writer.set_attributes(
                {
                    "start_tick": plan.start_tick,
                    "stop_tick": plan.stop_tick,
                    "module": module,
                    f"{plan.kind}_number": plan.number,
                    plan.kind: json.dumps(plan.record),
                }
            )
            try:
                futures = [executor.submit(self._write_log, writer, log) for log in plan.logs if log.module == module]
                unfinished = set(futures)
                while unfinished:
                    finished, unfinished = wait(unfinished, _SYNC_INTERVAL_S, FIRST_EXCEPTION)
                    for future in finished:
                        future.result()
                    sync_and_evict(path)
            except BaseException:
                self._is_cancelled = True
                executor.shutdown(cancel_futures=True)
                raise
        sync_and_evict(path)

    def _write_log(self, writer: Hdf5Writer, log: PlannedLog) -> None:
        plan = self._plan
        for block in self._iterate_blocks(log):
            if self._is_cancelled:
                return
            corrupt_count = len(list(iterate_corrupt_fragments(block)))
            with self._lock:
                writer.append_block(block)
                if block.end_tick == plan.stop_tick:
                    writer.finish_log(log.slot, log.stream)
                is_loss = block.gap_reason is not None and block.gap_reason.is_loss
                self._report_block(
                    WrittenBlock(
                        log.slot, block.end_tick - block.start_tick, len(block.payload), is_loss, corrupt_count
                    )
                )

    def _iterate_blocks(self, log: PlannedLog) -> Iterator[Block]:
        position = self._plan.start_tick
        for gap in log.masked_gaps:
            yield from self._read_saved_range(LogRange(log.slot, log.stream, position, gap.start_tick))
            yield build_gap_block(log.slot, log.stream, Gap(gap.start_tick, gap.end_tick, gap.reason))
            position = gap.end_tick
        yield from self._read_saved_range(LogRange(log.slot, log.stream, position, self._plan.stop_tick))

    def _read_saved_range(self, remaining: LogRange) -> Iterator[Block]:
        while remaining.start_tick < remaining.end_tick:
            # A controller that has just taken over reports a lower saved_tick until the owners report to it.
            blocks = self._read_log(remaining, 0.0) or self._read_log(remaining, _TAKEOVER_WAIT_S)
            if not blocks:
                raise UnavailableError(f"the controller no longer reports {remaining} as saved; try again")
            yield from map(mark_requested, blocks)
            remaining = remaining._replace(start_tick=blocks[-1].end_tick)
