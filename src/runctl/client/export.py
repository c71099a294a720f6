"""Writes a read plan as HDF5 files on the client's machine.

Each file keeps a temporary name until all are complete and synced.
"""

import contextlib
import hashlib
import json
import os
import secrets
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path

from runctl.api.errors import CommandRefusedError, UnavailableError
from runctl.api.schemas.data import DataSelection, ExportReport, PlannedLog, ReadPlan
from runctl.archive.disk import sync_and_evict
from runctl.archive.hdf5_writer import WRITING_SUFFIX, Hdf5Writer
from runctl.model.blocks import Block, LogRange, build_gap_block, mark_requested
from runctl.model.gaps import Gap
from runctl.model.health import format_slots
from runctl.node.files import sync_directory

_THREAD_COUNT = 4
# Writeback overlaps the transfer, instead of stalling the disk at the end of each file.
_SYNC_INTERVAL_S = 0.1
_TAKEOVER_WAIT_S = 10.0
_MAX_SLOT_LABEL_LENGTH = 24


class Export:
    def __init__(
        self,
        plan: ReadPlan,
        read_log: Callable[[LogRange, float], list[Block]],
        on_progress: Callable[[float, int], None] | None,
    ) -> None:
        self._plan = plan
        self._read_log = read_log
        self._on_progress = on_progress
        self._lock = threading.Lock()
        self._is_cancelled = False
        self._written_ticks = 0
        self._payload_bytes = 0
        self._lost_ticks = 0

    def write_files(self, selection: DataSelection, output_directory: Path) -> ExportReport:
        plan = self._plan
        modules = sorted({log.module for log in plan.logs})
        paths = [output_directory.absolute() / build_file_name(plan, selection, module) for module in modules]
        temporary_paths = [Path(f"{path}.{secrets.token_hex(4)}{WRITING_SUFFIX}") for path in paths]
        try:
            _refuse_existing_files(paths)
            output_directory.mkdir(parents=True, exist_ok=True)
            for module, temporary_path in zip(modules, temporary_paths, strict=True):
                self._write_module(module, temporary_path)
            _refuse_existing_files(paths)
            for temporary_path, path in zip(temporary_paths, paths, strict=True):
                temporary_path.rename(path)
            sync_directory(output_directory)
        except (OSError, RuntimeError) as error:
            # h5py raises RuntimeError when it cannot flush a file.
            raise CommandRefusedError(f"cannot write to {output_directory}: {error}") from error
        finally:
            for temporary_path in temporary_paths:
                with contextlib.suppress(OSError):
                    temporary_path.unlink()
        return ExportReport(
            files=list(map(str, paths)),
            start_tick=plan.start_tick,
            stop_tick=plan.stop_tick,
            is_final=plan.is_final,
            payload_bytes=self._payload_bytes,
            lost_ticks=self._lost_ticks,
            pending_ticks=plan.count_pending_ticks(),
        )

    def _write_module(self, module: str, path: Path) -> None:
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
        total_ticks = (plan.stop_tick - plan.start_tick) * len(plan.logs)
        for block in self._iterate_blocks(log):
            if self._is_cancelled:
                return
            with self._lock:
                writer.append_block(block)
                self._written_ticks += block.end_tick - block.start_tick
                self._payload_bytes += len(block.payload)
                if block.gap_reason is not None and block.gap_reason.is_loss:
                    self._lost_ticks += block.end_tick - block.start_tick
                if block.end_tick == plan.stop_tick:
                    writer.finish_log(log.slot, log.stream)
                if self._on_progress:
                    self._on_progress(self._written_ticks / total_ticks, self._payload_bytes)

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


def build_file_name(plan: ReadPlan, selection: DataSelection, module: str) -> str:
    """The name shows every way in which the file is less than the module's whole run or dump."""
    parts = [f"{plan.kind}{plan.number:06d}", module]
    if selection.slots is not None:
        label = format_slots(log.slot for log in plan.logs if log.module == module)
        is_short = len(label) <= _MAX_SLOT_LABEL_LENGTH
        parts.append(f"slots{label if is_short else hashlib.sha256(label.encode()).hexdigest()[:8]}")
    if selection.start_tick is not None or selection.end_tick is not None or not plan.is_final:
        parts.append(f"ticks{plan.start_tick}-{plan.stop_tick}")
    if plan.count_pending_ticks():
        parts.append("pending")
    return "_".join(parts) + ".hdf5"


def _refuse_existing_files(paths: list[Path]) -> None:
    for path in paths:
        if os.path.lexists(path):
            raise CommandRefusedError(f"{path} already exists; remove it or choose another output directory")
