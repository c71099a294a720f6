"""Archives saved data at the surface, and trims it underground.

Invariant: a log's trimmed tick passes only ticks that are in a catalogued file, which either has verified copies on
`replica_count` archivers that are answering, or was released by an operator. Only ticks before the log's final tick
are archived (F8).
"""

import asyncio
import contextlib
import functools
import math
from dataclasses import dataclass

from runctl.controller.archive.archivers import ArchiverPool
from runctl.controller.archive.catalogue import KEYS_PER_TRANSACTION, Catalogue, SpanHistory
from runctl.controller.archive.copies import CopyReconciler
from runctl.controller.archive.finality import FinalityGate
from runctl.controller.archive.health import ArchiveHealth
from runctl.controller.archive.lookup import FileLookup
from runctl.controller.archive.losses import ArchiveLossRecorder
from runctl.controller.archive.planning import FilePlanner, LogBacklog, collect_log_ranges
from runctl.controller.archive.requests import ReleaseService
from runctl.controller.archive.tasks import TaskAssigner
from runctl.controller.servers.membership import Membership
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.table import SlotTable
from runctl.controller.storage.health import classify_disk
from runctl.controller.term_store import TermStore
from runctl.controller.watchdog import Watchdog
from runctl.controller.work_queue import WorkPriority, WorkQueue
from runctl.etcd.keys import TRIMS
from runctl.etcd.store import ABSENT_REVISION, Outcome, StoreUnavailableError, Transaction
from runctl.frontend.clock import DetectorClock
from runctl.model.archive import ArchiveFile, SlotRanges, expand_slots
from runctl.model.blocks import LogId
from runctl.model.identifiers import NodeKind, SlotId, Stream
from runctl.model.ticks import MIN_TICK, Tick, ceil_to_grid, floor_to_grid, subtract_ranges, to_ticks
from runctl.protocol.archive import WriteTask
from runctl.protocol.maintenance import DiskState
from runctl.protocol.membership import StorageReport
from runctl.transport.connection import Router

# A new controller first deals with the failure that made it active.
_START_DELAY_S = 1.0
_PASS_INTERVAL_S = 1.0
# A hole in a log closes this long after it has left the ring, at the latest, unless storage nodes are missing.
_HOLE_CLOSING_TIMEOUT_S = 5.0
# The first pass examines the whole catalogue.
_PASS_TIMEOUT_S = 600.0
# Files are due by time and span many logs, so each pass plans all logs with untrimmed data. This limits its cost.
_PLANNED_LOGS_PER_S = 1200
# A file is at most this fraction of the underground's or one archiver's capacity, so small disks are freed in time.
_CAPACITY_FRACTION_PER_FILE = 1 / 32
_MIN_FILE_BYTES = 2**18
# The archivers' joint write rate per copy, as a multiple of the capture rate and at least.
_RATE_FACTOR, _MIN_BYTES_PER_S = 1.5, 50e6
_DUMP_RATE_FACTOR, _DUMP_MIN_BYTES_PER_S = 0.05, 5e6
# Each archiver's copy rate while files are at risk. A copy uses neither the storage nodes nor the surface link.
_REPAIR_BYTES_PER_S = 500e6
_LOW_SPACE_STATES = (DiskState.FILLING, DiskState.RESERVE, DiskState.FULL)


@dataclass(eq=False)
class ArchiveReconciler:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _clock: DetectorClock
    _router: Router
    _watchdog: Watchdog
    _work: WorkQueue

    def __post_init__(self) -> None:
        store, membership, table, progress = self._store, self._membership, self._table, self._progress
        self._catalogue = Catalogue(store)
        self._history = SpanHistory(store.mirror)
        self._pool = ArchiverPool(store, membership, progress, self._catalogue.unsettled_names)
        self.copies = CopyReconciler(store, membership, self._catalogue, self._pool)
        self._assigner = TaskAssigner(self._pool, store.term)
        self.health = ArchiveHealth(store, membership, table, progress, self._pool, self.copies)
        self._losses = ArchiveLossRecorder(store, self._catalogue, self._pool, self.copies, self._work)
        lookup = FileLookup(self._catalogue, self._history, self._pool, self._losses, self._work)
        lookup.add_handlers(self._router)
        ReleaseService(store, membership, table, progress, self._clock, lookup, self._losses).add_handlers(self._router)
        self._gate = FinalityGate(lambda slot, stream: self._table.get_log_state(slot, stream).final_tick)
        # The last non-zero rate of each log that declares none.
        self._measured_rates: dict[LogId, float] = {}

    async def run(self) -> None:
        await asyncio.sleep(_START_DELAY_S)
        await self._catalogue.load_files()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._pool.run())
            await self._reconcile_forever()

    async def _reconcile_forever(self) -> None:
        loop = asyncio.get_running_loop()
        next_planning_time = 0.0
        while True:
            await self._pool.changed.wait(_PASS_INTERVAL_S)
            with (
                contextlib.suppress(StoreUnavailableError),
                self._watchdog.monitor_pass("archive", _PASS_TIMEOUT_S),
            ):
                async with self._catalogue.lock:
                    await self._history.refresh_spans()
                    await self.copies.reconcile_copies()
                    await self._losses.reconcile_losses()
                    if loop.time() >= next_planning_time:
                        next_planning_time = loop.time() + 2 * len(self._table.records) / _PLANNED_LOGS_PER_S
                        await self._commit_trims(await self._plan_files())
                        self._forget_trimmed_files()
                        self._pool.max_bytes_per_s = self._compute_rate_limit()
                        self._assigner.is_repair_first = not self._is_underground_filling()
                    self._pool.min_copy_bytes_per_s = self._compute_repair_rate()
                    self._assigner.assign_tasks(
                        self.copies.underreplicated_files, self.copies.at_risk_files, self._compute_file_bytes()
                    )

    async def _plan_files(self) -> dict[LogId, Tick]:
        """Plan the next files, and return the logs' new trimmed ticks."""
        spec = self._membership.spec
        present_tick = self._clock.get_confirmed_tick()
        if present_tick is None:
            return {}
        settled_tick = floor_to_grid(
            present_tick - to_ticks(1 + 2 * self._membership.timing.progress_interval_s), spec.grid_ticks
        )
        settled_tick = self._gate.start_pass(settled_tick, to_ticks(spec.ring_depth_s + _HOLE_CLOSING_TIMEOUT_S))
        file_ticks = ceil_to_grid(to_ticks(spec.archive.file_duration_s), spec.grid_ticks)
        planner = FilePlanner(self._history.spans, settled_tick, file_ticks, self._compute_file_bytes())
        assigned = collect_log_ranges(self._list_assigned())
        untrimmed_files = self._catalogue.untrimmed_files.values()
        protected = collect_log_ranges(file for file in untrimmed_files if self.copies.is_protected(file))
        trims: dict[LogId, Tick] = {}

        def plan_log(log: LogId) -> None:
            trimmed_tick, saved_tick = self.copies.trimmed_ticks.get(log, MIN_TICK), self._progress.get_saved_tick(*log)
            if saved_tick <= trimmed_tick:
                return
            state = self._table.get_log_state(*log)
            unprotected = subtract_ranges([(trimmed_tick, saved_tick)], protected.get(log, ()))
            protected_tick = min(state.final_tick, unprotected[0][0] if unprotected else saved_tick)
            if protected_tick > trimmed_tick:
                trims[log] = protected_tick
            if unprotected:
                unassigned = subtract_ranges(
                    unprotected, [*assigned.get(log, ()), *self._gate.list_stalled_ranges(log)]
                )
                planner.add_log(LogBacklog(*log, self._estimate_rate(*log), unassigned, unprotected, state.skipped))

        logs = [(slot, stream) for slot, record in self._table.records.items() for stream in record.logs]
        await self._work.run_for_keys(plan_log, logs, WorkPriority.ARCHIVE)
        archiver_count = sum(view.is_current and not view.is_draining for view in self._pool.views.values())
        due_files = planner.list_due_files(archiver_count)
        self._assigner.planned_files, awaited_ranges = self._gate.select_final_files(due_files)
        for slot, stream, _, end_tick in awaited_ranges:
            self._table.await_ranges(slot, stream, [(MIN_TICK, end_tick)])
        self.health.set_backlog(planner.backlog_bytes, present_tick - planner.oldest_backlog_tick)
        return trims

    def _list_assigned(self) -> list[ArchiveFile | WriteTask]:
        """Return the untrimmed files, the staged files that await the catalogue, and the running tasks."""
        catalogue, views = self._catalogue, self._pool.views.values()
        new_names = catalogue.unsettled_names - catalogue.files.keys()
        return [
            *catalogue.list_untrimmed_files(),
            *(view.copies[name].file for name in new_names for view in views if name in view.copies),
            *(view.task for view in views if isinstance(view.task, WriteTask)),
        ]

    async def _commit_trims(self, trims: dict[LogId, Tick]) -> None:
        revisions = self._store.mirror.get_view(TRIMS).revisions
        logs = sorted(trims)
        for index in range(0, len(logs), KEYS_PER_TRANSACTION):
            puts = {
                TRIMS.build_key(*log): TRIMS.encode(trims[log])
                for log in logs[index : index + KEYS_PER_TRANSACTION]
                if trims[log] > self.copies.trimmed_ticks.get(log, MIN_TICK)
            }
            compares = {key: revisions.get(key, ABSENT_REVISION) for key in puts}
            if puts and (await self._store.commit(Transaction(compares, puts))).outcome is not Outcome.APPLIED:
                return

    def _forget_trimmed_files(self) -> None:
        @functools.cache
        def get_lowest_trim(stream: Stream, slot_ranges: SlotRanges) -> Tick:
            return min(self.copies.trimmed_ticks.get((slot, stream), MIN_TICK) for slot in expand_slots(slot_ranges))

        for file in list(self._catalogue.untrimmed_files.values()):
            if all(
                file_range.end_tick <= get_lowest_trim(file.stream, file_range.slot_ranges)
                for file_range in file.ranges
            ):
                del self._catalogue.untrimmed_files[file.name]

    def _estimate_rate(self, slot: SlotId, stream: Stream) -> float:
        spec = self._membership.spec.slots_by_id.get(slot)
        if spec and (declared_rate := spec.raw_bytes_per_s if stream is Stream.RAW else spec.reduced_bytes_per_s):
            return declared_rate
        report = self._progress.reports.get(slot)
        for progress in report.streams if report else ():
            if progress.bytes_per_s:
                self._measured_rates[slot, progress.stream] = progress.bytes_per_s
        return self._measured_rates.get((slot, stream), 0.0)

    def _list_storage_reports(self) -> list[StorageReport]:
        members = self._membership.list_members(NodeKind.STORAGE)
        return [member.storage_report for member in members if member.storage_report and member.is_serving_storage]

    def _compute_file_bytes(self) -> float:
        spec = self._membership.spec
        underground_bytes = sum(report.capacity_bytes for report in self._list_storage_reports()) / spec.replica_count
        capacities = [view.member.node.server.disk_capacity_bytes for view in self._pool.views.values()]
        capacity_bytes = min(filter(None, [underground_bytes, *capacities]), default=math.inf)
        return min(spec.archive.file_bytes, max(_MIN_FILE_BYTES, capacity_bytes * _CAPACITY_FRACTION_PER_FILE))

    def _is_yielding_to_dump(self) -> bool:
        """Archiving yields to a dump, unless the dump needs the space that archiving frees."""
        has_room = all(report.free_bytes > 2 * report.dump_reserve_bytes for report in self._list_storage_reports())
        return self._history.is_dump_capturing() and has_room

    def _is_underground_filling(self) -> bool:
        members = self._membership.list_members(NodeKind.STORAGE)
        return any(
            classify_disk(self._membership, self._store.directives, member) in _LOW_SPACE_STATES for member in members
        )

    def _compute_repair_rate(self) -> float:
        is_limited = self._membership.spec.archive.max_bytes_per_s or self._history.is_dump_capturing()
        return _REPAIR_BYTES_PER_S if self.copies.at_risk_files and not is_limited else 0.0

    def _compute_rate_limit(self) -> float:
        capture_rate = sum(map(self._progress.get_rate, self._table.records))
        if self._is_yielding_to_dump():
            return self._membership.spec.replica_count * max(_DUMP_MIN_BYTES_PER_S, _DUMP_RATE_FACTOR * capture_rate)
        rate = self._membership.spec.archive.max_bytes_per_s or max(_MIN_BYTES_PER_S, _RATE_FACTOR * capture_rate)
        return self._membership.spec.replica_count * rate
