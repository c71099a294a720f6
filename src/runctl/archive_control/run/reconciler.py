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

from msgspec.structs import astuple

from runctl.archive_control.run.archivers import ArchiverPool
from runctl.archive_control.run.catalogue import Catalogue
from runctl.archive_control.run.copies import CopyReconciler
from runctl.archive_control.run.health import ArchiveHealth
from runctl.archive_control.run.late_dumps import SkipFinder
from runctl.archive_control.run.lookup import FileLookup
from runctl.archive_control.run.losses import ArchiveLossRecorder
from runctl.archive_control.run.overlaps import OverlapResolver
from runctl.archive_control.run.recovery import ArchiveRecovery
from runctl.archive_control.run.requests import ReleaseService
from runctl.archive_control.run.tasks import TaskAssigner
from runctl.archive_control.span_history import KEYS_PER_TRANSACTION, SpanHistory
from runctl.etcd.keys import DIRECTIVES, TRIMS
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import ABSENT_REVISION, Outcome, StoreUnavailableError, Transaction
from runctl.frontend.clock import DetectorClock
from runctl.health.disks import classify_disk
from runctl.model.alarms import ISOLATION_KEY
from runctl.model.archive import ArchiveFile, iterate_log_ranges
from runctl.model.blocks import LogId
from runctl.model.identifiers import CellId, NodeKind, Stream
from runctl.model.slot_ranges import SlotRanges, expand_slots
from runctl.model.ticks import MIN_TICK, Tick
from runctl.protocol.archive import GetUndergroundStatus, PlanArchive, WriteTask, list_stream_ranges
from runctl.protocol.maintenance import DiskState
from runctl.protocol.membership import StorageReport
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.watchdog import Watchdog
from runctl.reconciliation.work_queue import WorkQueue
from runctl.run_control.alerts import AlertRecorder
from runctl.transport.connection import Router
from runctl.transport.errors import TransportError

# A new controller first deals with the failure that made it active.
_START_DELAY_S = 1.0
_PASS_INTERVAL_S = 1.0
# Planning is the least urgent work of a cell, so it waits for a failover.
_PLAN_TIMEOUT_S = 5.0
# The first pass examines the whole catalogue.
_PASS_TIMEOUT_S = 600.0
# A file is at most this fraction of the underground's or one archiver's capacity, so small disks are freed in time.
_CAPACITY_FRACTION_PER_FILE = 1 / 32
_MIN_FILE_BYTES = 2**18
# The archivers' joint write rate per copy, as a multiple of the capture rate and at least.
_RATE_FACTOR, _MIN_BYTES_PER_S = 1.5, 50e6
_DUMP_RATE_FACTOR, _DUMP_MIN_BYTES_PER_S = 0.05, 5e6
# Each archiver's copy rate while files are at risk. A copy uses neither the storage nodes nor the surface link.
_REPAIR_BYTES_PER_S = 500e6
# With these conditions, a cell cannot confirm that its storage nodes hold every untrimmed tick.
_UNREADABLE_KEYS = ("storage_unreadable", ISOLATION_KEY)
_LOW_SPACE_STATES = (DiskState.FILLING, DiskState.RESERVE, DiskState.FULL)


@dataclass(eq=False)
class ArchiveReconciler:
    _store: TermStore
    _membership: Membership
    _cells: CellMonitor
    _clock: DetectorClock
    _router: Router
    _watchdog: Watchdog
    _work: WorkQueue
    # It holds ARCHIVE_LOSSES.
    _loss_mirror: Mirror
    _alerts: AlertRecorder

    def __post_init__(self) -> None:
        store, membership, cells = self._store, self._membership, self._cells
        self._catalogue = Catalogue(store)
        self._history = SpanHistory(store.mirror)
        self._pool = ArchiverPool(store, membership, cells, self._catalogue.unsettled_names)
        self.copies = CopyReconciler(store, membership, self._catalogue, self._pool, self._is_underground)
        self._assigner = TaskAssigner(self._pool, store.term)
        self._overlaps = OverlapResolver(store, membership, self._catalogue, self._pool, self.copies)
        self.health = ArchiveHealth(store, membership, cells, self._pool, self.copies)
        self._losses = ArchiveLossRecorder(
            store, self._catalogue, self._pool, self.copies, self._work, self._loss_mirror
        )
        self._recovery = recovery = ArchiveRecovery(
            store,
            membership,
            self._catalogue,
            self._pool,
            self.copies,
            self._losses,
            cells.call_cell,
        )
        self._skip_finder = SkipFinder(
            membership,
            self._catalogue,
            self._pool,
            self.copies,
            lambda: recovery.is_catalogue_complete,
            cells.call_cell,
        )
        lookup = FileLookup(
            self._catalogue,
            self._history,
            self._pool,
            self._losses,
            self._work,
            self.copies.earlier_files,
            lambda: recovery.is_catalogue_complete,
        )
        lookup.add_handlers(self._router)
        ReleaseService(store, membership, cells, self._clock, lookup, self._losses, self._alerts).add_handlers(
            self._router
        )

    async def run(self) -> None:
        await asyncio.sleep(_START_DELAY_S)
        await self._catalogue.load_files()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._pool.run())
            group.create_task(self._recovery.run())
            group.create_task(self._recovery.loss_canceller.run())
            group.create_task(self._overlaps.run())
            group.create_task(self._skip_finder.run())
            await self._reconcile_forever()

    async def _reconcile_forever(self) -> None:
        while True:
            await self._pool.changed.wait(_PASS_INTERVAL_S)
            with (
                contextlib.suppress(StoreUnavailableError),
                self._watchdog.monitor_pass("archive", _PASS_TIMEOUT_S),
            ):
                async with self._catalogue.lock:
                    await self._history.refresh_spans()
                    self._assess_underground()
                    self._pool.mark_overdue_tasks()
                    await self._recovery.reconcile_catalogue()
                    # A plan has only each log's next file. With an old one, a run would overtake a dump.
                    await self._commit_trims(await self._plan_files())
                    self._forget_trimmed_files()
                    self._pool.max_bytes_per_s = self._compute_rate_limit()
                    self._assigner.is_repair_first = not self._is_underground_filling()
                    self._assigner.is_yielding_to_dump = self._is_yielding_to_dump()
                    self._pool.min_copy_bytes_per_s = self._compute_repair_rate()
                    self._assigner.assign_tasks(
                        self.copies.underreplicated_files, self.copies.at_risk_files, self._compute_file_bytes()
                    )

    def _assess_underground(self) -> None:
        summaries = [self._cells.find_decisive_summary(cell, 0) for cell in self._cells.list_current_summaries()]
        complete = [summary for summary in summaries if summary and not summary.is_rebuilding]
        keys = {condition.key for summary in complete for condition in summary.conditions}
        self.copies.are_trims_known = len(complete) == len(self._cells.cell_ids)
        self.copies.is_underground_readable = self.copies.are_trims_known and keys.isdisjoint(_UNREADABLE_KEYS)

    async def _is_underground(self, file: ArchiveFile) -> bool | None:
        """A file holds the slots of one cell."""
        cell = self._membership.spec.find_slot_cell(next(iterate_log_ranges(file.stream, file.ranges)).slot)
        try:
            return (await self._cells.call_cell(cell, GetUndergroundStatus(file))).has_records
        except TransportError:
            # Otherwise each further file of this pass would cost a timeout.
            self.copies.are_trims_known = self.copies.is_underground_readable = False
            return None

    async def _plan_files(self) -> dict[LogId, Tick]:
        """Have the cells plan the next files, and return the logs' new trimmed ticks."""
        protected = list(filter(self.copies.is_protected, self._catalogue.untrimmed_files.values()))
        request, plans = self._build_plan_request(protected), []

        async def fetch_plan(cell: CellId) -> None:
            with contextlib.suppress(TransportError):
                plan = await self._cells.client.call_cell(cell, request, _PLAN_TIMEOUT_S)
                plans.append(plan)
                self._skip_finder.questions[cell] = plan.skip_questions
                self.health.set_backlog(cell, plan.backlog_bytes, plan.backlog_age_ticks)

        summaries = self._cells.list_current_summaries()
        await asyncio.gather(*(fetch_plan(cell) for cell, summary in summaries.items() if summary.is_reconciling))
        files = [file for plan in plans for file in plan.files]
        self._assigner.planned_files = sorted(files, key=lambda file: (not file.key.dump_numbers, file.key.stop_tick))
        # A copy can fail while the cells plan.
        if not all(map(self.copies.is_protected, protected)):
            return {}
        return {(slot, stream): tick for plan in plans for slot, stream, tick in map(astuple, plan.trims)}

    def _build_plan_request(self, protected: list[ArchiveFile]) -> PlanArchive:
        catalogue, views = self._catalogue, self._pool.views.values()
        new_names = catalogue.unsettled_names - catalogue.files.keys()
        staged = [view.copies[name].file for name in new_names for view in views if name in view.copies]
        tasks = [task for task in self._pool.list_awaited_tasks() if isinstance(task, WriteTask)]
        released = self._recovery.list_released_ranges()
        return PlanArchive(
            trims_revision=catalogue.get_trims_revision(),
            directives_revision=self._store.mirror.get_view(DIRECTIVES).get_revision(),
            rebuild_revision=self._recovery.get_rebuild_revision(),
            catalogued=list_stream_ranges(catalogue.list_untrimmed_files()) + released,
            # A release log that has not been read yet may contradict the others.
            protected=list_stream_ranges(protected) + (released if self._recovery.is_catalogue_complete else []),
            claimed_releases=self._recovery.list_claimed_ranges(),
            unfinished=list_stream_ranges([*staged, *tasks]),
            file_bytes=self._compute_file_bytes(),
            archiver_count=sum(view.is_current and not view.is_draining for view in views),
        )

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
        # Without declared rates the reserve is half of each disk, and twice that is never free.
        factor = 1 if self._membership.spec.is_dump_size_unknown else 2
        has_room = all(
            report.free_bytes > factor * report.dump_reserve_bytes for report in self._list_storage_reports()
        )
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
        capture_rate = self._cells.sum_capture_rates()
        if self._is_yielding_to_dump():
            return self._membership.spec.replica_count * max(_DUMP_MIN_BYTES_PER_S, _DUMP_RATE_FACTOR * capture_rate)
        rate = self._membership.spec.archive.max_bytes_per_s or max(_MIN_BYTES_PER_S, _RATE_FACTOR * capture_rate)
        return self._membership.spec.replica_count * rate
