"""Writes a read plan as HDF5 files on the client's machine.

Each file keeps a temporary name until all are complete and synced.
"""

import contextlib
import hashlib
import os
import secrets
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from runctl.api.errors import CommandRefusedError
from runctl.api.schemas.data import DataSelection, ExportReport, ReadPlan
from runctl.client.export_progress import WrittenBlock
from runctl.client.export_workers import run_workers
from runctl.client.log_reads import LogReader
from runctl.client.settings import ClientSettings
from runctl.model.archive import WRITING_SUFFIX
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId
from runctl.model.ticks import to_ticks
from runctl.node.files import sync_directory

# Summed over all logs. For a smaller export, spawned workers would take longer to start than they save.
MIN_PARALLEL_TICKS = to_ticks(1000)
_MAX_SLOT_LABEL_LENGTH = 24


class Export:
    def __init__(
        self,
        plan: ReadPlan,
        settings: ClientSettings,
        read_logs: LogReader,
        on_progress: Callable[[float, int], None] | None,
        can_fork: bool = False,
    ) -> None:
        self._plan = plan
        self._settings = settings
        self._read_logs = read_logs
        self._on_progress = on_progress
        self._can_fork = can_fork
        self._total_ticks = (plan.stop_tick - plan.start_tick) * len(plan.logs)
        self._written_ticks = 0
        self._payload_bytes = 0
        self._lost_ticks = 0
        self._corrupt_fragment_counts: Counter[SlotId] = Counter()

    def write_files(self, selection: DataSelection, output_directory: Path) -> ExportReport:
        plan = self._plan
        modules = sorted({log.module for log in plan.logs})
        paths = [output_directory.absolute() / build_file_name(plan, selection, module) for module in modules]
        with publish_files(output_directory, paths) as temporary_paths:
            self._write_modules(dict(zip(modules, temporary_paths, strict=True)))
        return ExportReport(
            files=list(map(str, paths)),
            start_tick=plan.start_tick,
            stop_tick=plan.stop_tick,
            is_final=plan.is_final,
            payload_bytes=self._payload_bytes,
            lost_ticks=self._lost_ticks,
            pending_ticks=plan.count_pending_ticks(),
            corrupt_fragment_count=self._corrupt_fragment_counts.total(),
            corrupt_slots=sorted(self._corrupt_fragment_counts),
            omits_trigger_records=any(run.get("trigger_tail_ticks") for run in plan.record.get("runs", [plan.record])),
        )

    def _write_modules(self, paths: dict[str, Path]) -> None:
        if self._can_fork or self._total_ticks >= MIN_PARALLEL_TICKS:
            run_workers(self._settings, self._plan, paths, self._record_blocks, self._can_fork)
        else:
            from runctl.client.export_module import ModuleExport

            for module, path in paths.items():
                ModuleExport(self._plan, self._read_logs, self._record_blocks).write_file(module, path)

    def _record_blocks(self, blocks: list[WrittenBlock]) -> None:
        for block in blocks:
            self._written_ticks += block.tick_count
            self._payload_bytes += block.payload_bytes
            if block.is_loss:
                self._lost_ticks += block.tick_count
            if block.corrupt_fragment_count:
                self._corrupt_fragment_counts[block.slot] += block.corrupt_fragment_count
        if self._on_progress:
            self._on_progress(self._written_ticks / self._total_ticks, self._payload_bytes)


def build_file_name(plan: ReadPlan, selection: DataSelection, module: str) -> str:
    """The name shows every way in which the file is less than the module's whole run or dump."""
    parts = [plan.kind if plan.number is None else f"{plan.kind}{plan.number:06d}", module]
    if selection.slots is not None:
        parts.append(build_slots_label(log.slot for log in plan.logs if log.module == module))
    if (selection.start_tick, selection.end_tick, selection.first_s) != (None, None, None) or not plan.is_final:
        parts.append(f"ticks{plan.start_tick}-{plan.stop_tick}")
    if plan.count_pending_ticks():
        parts.append("pending")
    return "_".join(parts) + ".hdf5"


def build_slots_label(slots: Iterable[SlotId]) -> str:
    label = format_slots(slots)
    return f"slots{label if len(label) <= _MAX_SLOT_LABEL_LENGTH else hashlib.sha256(label.encode()).hexdigest()[:8]}"


@contextlib.contextmanager
def publish_files(output_directory: Path, paths: list[Path]) -> Iterator[list[Path]]:
    """Yield a temporary path for each of `paths`. Rename them all if the body returns, and delete them otherwise."""
    temporary_paths = [Path(f"{path}.{secrets.token_hex(4)}{WRITING_SUFFIX}") for path in paths]
    unsynced_paths: list[Path] = []
    try:
        _refuse_existing_files(paths)
        output_directory.mkdir(parents=True, exist_ok=True)
        yield temporary_paths
        _refuse_existing_files(paths)
        for temporary_path, path in zip(temporary_paths, paths, strict=True):
            unsynced_paths.append(temporary_path.rename(path))
        sync_directory(output_directory)
        unsynced_paths.clear()
    except (OSError, RuntimeError) as error:
        # h5py raises RuntimeError when it cannot flush a file.
        raise CommandRefusedError(f"cannot write to {output_directory}: {error}") from error
    finally:
        for path in [*temporary_paths, *unsynced_paths]:
            with contextlib.suppress(OSError):
                path.unlink()


def _refuse_existing_files(paths: list[Path]) -> None:
    for path in paths:
        if os.path.lexists(path):
            raise CommandRefusedError(f"{path} already exists; remove it or choose another output directory")
