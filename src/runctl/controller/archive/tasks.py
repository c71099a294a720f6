"""Gives archivers their next tasks.

Files at risk come first, because all other data still has its copies underground. Then dumps come before runs, and a
missing copy before a new file.
"""

import asyncio
import itertools
from collections.abc import Hashable

from runctl.controller.archive.archivers import TASKS_PER_ARCHIVER, ArchiverPool, ArchiverView
from runctl.controller.archive.planning import PlannedFile
from runctl.model.archive import ArchiveFile, expand_slots
from runctl.protocol.archive import CopyState, CopyTask, WriteTask

_RETRY_DELAY_S = 3.0
# A file may exceed its task's `max_bytes` by one read, and by the HDF5 metadata of its logs.
_READ_MARGIN_BYTES = 9 * 2**18
_METADATA_BYTES_PER_LOG = 4096
# Sizes are estimated from rates, so a file may grow to this multiple of the intended size.
_MAX_SIZE_FACTOR = 4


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

    def assign_tasks(
        self, underreplicated_files: list[ArchiveFile], at_risk_files: list[ArchiveFile], file_bytes: float
    ) -> None:
        now = asyncio.get_running_loop().time()
        self._retry_times = {key: time for key, time in self._retry_times.items() if time > now}
        available = self._list_available_archivers()
        work: list[ArchiveFile | PlannedFile] = [*underreplicated_files, *self.planned_files] if available else []
        at_risk_names = {file.name for file in at_risk_files}
        work.sort(key=lambda file: self._compute_sort_key(file, at_risk_names))
        for file in work:
            key = (file.key.stream, file.ranges) if isinstance(file, PlannedFile) else file.name
            if not available:
                return
            if key in self._retry_times:
                continue
            if (
                self._assign_write(file, available, file_bytes)
                if isinstance(file, PlannedFile)
                else self._assign_copy(file, available)
            ):
                available = self._list_available_archivers()
                self._retry_times[key] = now + _RETRY_DELAY_S

    def _list_available_archivers(self) -> list[ArchiverView]:
        """Return those that can take another task, in order of preference."""
        views = [view for view in self._pool.views.values() if view.is_current and not view.is_draining]
        views.sort(
            key=lambda view: (view.has_failed_recently, len(view.tasks), -view.free_bytes, view.member.node.name)
        )
        return [view for view in views if len(view.tasks) < TASKS_PER_ARCHIVER]

    def _compute_sort_key(self, file: ArchiveFile | PlannedFile, at_risk_names: set[str]) -> tuple[bool, bool]:
        is_repair = isinstance(file, ArchiveFile) and file.name in at_risk_names
        dump_numbers = (file.key if isinstance(file, PlannedFile) else file).dump_numbers
        return is_repair != self.is_repair_first, not dump_numbers

    def _assign_write(self, planned: PlannedFile, available: list[ArchiverView], file_bytes: float) -> bool:
        log_count = sum(len(expand_slots(file_range.slot_ranges)) for file_range in planned.ranges)
        margin_bytes = _READ_MARGIN_BYTES + log_count * _METADATA_BYTES_PER_LOG
        required_bytes = margin_bytes + min(planned.estimated_bytes, file_bytes)
        view = next((view for view in available if view.unreserved_bytes > required_bytes), None)
        if view is None:
            return False
        stream, _, run_numbers, dump_numbers = planned.key
        labels = [*(f"dump{number:06d}" for number in dump_numbers), *(f"run{number:06d}" for number in run_numbers)]
        label = labels[0] if labels else "unrequested"
        task = WriteTask(
            # The term makes the name unique even after etcd is restored from a backup.
            name=f"{label}_{stream}_{self._term:04d}-{next(self._sequence_numbers):06d}.hdf5",
            stream=stream,
            ranges=planned.ranges,
            run_numbers=run_numbers,
            dump_numbers=dump_numbers,
            max_bytes=int(min(view.unreserved_bytes - margin_bytes, _MAX_SIZE_FACTOR * file_bytes)),
        )
        view.assign_task(task)
        self.planned_files.remove(planned)
        return True

    def _assign_copy(self, file: ArchiveFile, available: list[ArchiverView]) -> bool:
        targets = [
            view
            for view in available
            if view.unreserved_bytes >= file.size_bytes
            and (file.name not in view.copies or view.copies[file.name].state is CopyState.DAMAGED)
        ]
        sources = [view for view in self._pool.list_holders(file) if view.is_current] if targets else []
        if not sources or any(task.name == file.name for view in self._pool.views.values() for task in view.tasks):
            return False
        racks = {view.member.node.server.rack for view in sources}
        target = min(targets, key=lambda view: (view.has_failed_recently, view.member.node.server.rack in racks))
        target.assign_task(CopyTask(file, sources[0].member.node.address))
        return True
