"""Gives idle archivers their next task.

Files at risk come first, because all other data still has its copies underground. Then dumps come before runs, and a
missing copy before a new file.
"""

import asyncio
import itertools
from collections.abc import Hashable

from runctl.archive_control.run.archivers import ArchiverPool, ArchiverView
from runctl.model.archive import ArchiveFile, FileRange
from runctl.model.slot_ranges import expand_slots
from runctl.model.ticks import TICKS_PER_SECOND
from runctl.protocol.archive import CopyState, CopyTask, PlannedFile, WriteTask

_RETRY_DELAY_S = 3.0
# A file may exceed its task's `max_bytes` by one read, and by the HDF5 metadata of its logs.
_READ_MARGIN_BYTES = 9 * 2**18
_METADATA_BYTES_PER_LOG = 4096
# Sizes are estimated from rates, so a file may grow to this multiple of the intended size.
_MAX_SIZE_FACTOR = 4


def compute_available_bytes(view: ArchiverView, ranges: tuple[FileRange, ...]) -> int:
    """Return the highest `max_bytes` with which a file of `ranges` fits on the archiver's disk."""
    log_count = sum(len(expand_slots(file_range.slot_ranges)) for file_range in ranges)
    return view.free_bytes - _READ_MARGIN_BYTES - log_count * _METADATA_BYTES_PER_LOG


class TaskAssigner:
    def __init__(self, pool: ArchiverPool, term: int) -> None:
        self._pool = pool
        self._term = term
        self._sequence_numbers = itertools.count(1)
        # Work that is offered again soon after its assignment has failed, and must not displace the rest.
        self._retry_times: dict[Hashable, float] = {}
        self.planned_files: list[PlannedFile] = []
        # If False, files at risk come last: repairing them frees no underground space, and can take hours.
        self.is_repair_first = True
        # The tasks then share a low rate limit, so a dump's later file would only delay its earlier ones.
        self.is_yielding_to_dump = False

    def assign_tasks(
        self, underreplicated_files: list[ArchiveFile], at_risk_files: list[ArchiveFile], file_bytes: float
    ) -> None:
        now = asyncio.get_running_loop().time()
        self._retry_times = {key: time for key, time in self._retry_times.items() if time > now}
        idle = [view for view in self._pool.list_available_views() if not view.task]
        idle.sort(key=lambda view: (view.has_failed_recently, view.is_slow, -view.free_bytes, view.member.node.name))
        work: list[ArchiveFile | PlannedFile] = [*underreplicated_files, *self.planned_files] if idle else []
        at_risk_names = {file.name for file in at_risk_files}
        work.sort(key=lambda file: self._compute_sort_key(file, at_risk_names))
        for file in work:
            key = (file.key.stream, file.ranges) if isinstance(file, PlannedFile) else file.name
            if not idle:
                return
            if key in self._retry_times or (isinstance(file, PlannedFile) and self._is_deferred(file)):
                continue
            if (
                view := self._assign_write(file, idle, file_bytes)
                if isinstance(file, PlannedFile)
                else self._assign_copy(file, idle)
            ):
                idle.remove(view)
                self._retry_times[key] = now + _RETRY_DELAY_S

    def _compute_sort_key(self, file: ArchiveFile | PlannedFile, at_risk_names: set[str]) -> tuple[bool, bool]:
        is_repair = isinstance(file, ArchiveFile) and file.name in at_risk_names
        dump_numbers = (file.key if isinstance(file, PlannedFile) else file).dump_numbers
        return is_repair != self.is_repair_first, not dump_numbers

    def _is_deferred(self, planned: PlannedFile) -> bool:
        """Return whether `planned` must wait for a task that writes earlier ticks of the same dump."""
        start_tick = min(file_range.start_tick for file_range in planned.ranges)
        return self.is_yielding_to_dump and any(
            isinstance(task, WriteTask)
            and not set(task.dump_numbers).isdisjoint(planned.key.dump_numbers)
            and all(file_range.end_tick <= start_tick for file_range in task.ranges)
            for task in self._pool.list_awaited_tasks()
        )

    def _assign_write(self, planned: PlannedFile, idle: list[ArchiverView], file_bytes: float) -> ArchiverView | None:
        view = idle[0]
        available_bytes = compute_available_bytes(view, planned.ranges)
        if available_bytes <= min(planned.estimated_bytes, file_bytes):
            return None
        stream, _, run_numbers, dump_numbers = planned.key
        labels = [*(f"dump{number:06d}" for number in dump_numbers), *(f"run{number:06d}" for number in run_numbers)]
        label = labels[0] if labels else "unrequested"
        # The term makes the name unique within an installation. A new installation repeats terms and run numbers
        # beside the old archive, but its data is later.
        end_s = max(file_range.end_tick for file_range in planned.ranges) // TICKS_PER_SECOND
        task = WriteTask(
            name=f"{label}_{stream}_{self._term:04d}-{next(self._sequence_numbers):06d}-{end_s}.hdf5",
            stream=stream,
            ranges=planned.ranges,
            run_numbers=run_numbers,
            dump_numbers=dump_numbers,
            max_bytes=int(min(available_bytes, _MAX_SIZE_FACTOR * file_bytes)),
        )
        view.assign_task(task)
        self.planned_files.remove(planned)
        return view

    def _assign_copy(self, file: ArchiveFile, idle: list[ArchiverView]) -> ArchiverView | None:
        candidates = [
            view
            for view in self._pool.list_available_views()
            if view.free_bytes >= file.size_bytes
            and (file.name not in view.copies or view.copies[file.name].state is CopyState.DAMAGED)
        ]
        targets = [view for view in idle if view in candidates]
        sources = [view for view in self._pool.list_holders(file) if view.is_current] if targets else []
        if not sources or any(task.name == file.name for task in self._pool.list_awaited_tasks()):
            return None
        racks = {view.member.node.server.rack for view in sources}

        def rank_target(view: ArchiverView) -> tuple[bool, bool, bool]:
            return view.has_failed_recently, view.is_slow, view.member.node.server.rack in racks

        target = min(targets, key=rank_target)
        # A failed disk is always idle. Its failures would count against the source, whose file would be withdrawn.
        if target.has_failed_recently and not all(
            view.has_failed_recently or view.is_task_overdue for view in candidates
        ):
            return None
        # A busy archiver in another rack is worth the wait, unless it is slow or failing.
        if target.member.node.server.rack in racks and not all(any(rank_target(view)) for view in candidates):
            return None
        # The sources take turns, because the previous one may be the cause of a failure.
        source = sources[self._pool.copy_attempt_counts[file.name] % len(sources)]
        self._pool.copy_attempt_counts[file.name] += 1
        target.assign_task(CopyTask(file, source.member.node.address))
        return target
