"""Tells the run controller which of this cell's ticks are due for the archive, and which may be trimmed.

Only ticks before a log's final tick are archived or trimmed (F8). The run controller commits the trims itself, under
the same lock as its decisions about the catalogue, so it never withdraws a file whose ticks are about to be trimmed.

The run controller asks at least once a second, but a steady run completes one file a minute. So a plan is reused until
the cell's files, the runs or the dumps change, or the settled tick reaches the next file's end or size. That prediction
covers the logs that keep up with the detector. Any other log is watched, and a change of it also outdates the plan.
"""

import asyncio
from dataclasses import dataclass
from typing import NamedTuple

from runctl.archive_control.cell.finality import FinalityGate
from runctl.archive_control.cell.removed_logs import RemovedLogRestorer
from runctl.archive_control.planning import FIRST_DUMP_FILE_S, FilePlanner, LogBacklog, Span, collect_log_ranges
from runctl.archive_control.span_history import SpanHistory
from runctl.etcd.archive_tables import ARCHIVE_REBUILD
from runctl.etcd.keys import DIRECTIVES, TRIMS, parse_log_key
from runctl.etcd.store import StoreUnavailableError
from runctl.frontend.clock import DetectorClock, get_monotonic_time
from runctl.model.archive import find_file_range, iterate_log_ranges
from runctl.model.blocks import LogId
from runctl.model.identifiers import SlotId, Stream
from runctl.model.leases import SlotRecord
from runctl.model.slot_ranges import expand_slots
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    ceil_to_grid,
    clip_ranges,
    find_overlap,
    floor_to_grid,
    merge_ranges,
    subtract_ranges,
    to_seconds,
    to_ticks,
)
from runctl.protocol.archive import (
    ArchivePlan,
    CheckArchived,
    GetUndergroundStatus,
    PlanArchive,
    PlannedFile,
    ReportArchivedSkips,
    RestoreRemovedLogs,
    StreamRanges,
    UndergroundStatus,
)
from runctl.protocol.leases import ReportProgress
from runctl.protocol.storage import Trim
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.slot_control.logs.log_facts import RecoveredRanges
from runctl.slot_control.logs.sweeps import CommitSweeper
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError

# A hole in a log closes this long after it has left the ring, at the latest, unless storage nodes are missing.
_HOLE_CLOSING_TIMEOUT_S = 5.0
_MIRROR_TIMEOUT_S = 1.0
# The run controller asks for a plan about once a second.
_MAX_CATALOGUE_AGE_S = 3.0
# A growing log may stall or change its rate, so its growth is predicted for at most this long.
_MAX_PREDICTION_S = 10.0


class _PlanInputs(NamedTuple):
    spans: list[Span]
    assigned: list[StreamRanges]
    protected: list[StreamRanges]
    file_ticks: int
    first_dump_file_ticks: int
    file_bytes: float
    archiver_count: int


@dataclass
class _Plan:
    inputs: _PlanInputs
    # It applies to the settled ticks in [settled_tick, expiry_tick).
    settled_tick: Tick
    expiry_tick: Tick
    files: list[PlannedFile]
    trims: list[Trim]
    backlog_bytes: float
    backlog_bytes_per_s: float
    oldest_backlog_tick: Tick

    def is_valid(self, inputs: _PlanInputs, settled_tick: Tick) -> bool:
        return self.settled_tick <= settled_tick < self.expiry_tick and inputs == self.inputs


@dataclass(eq=False)
class ArchivePlanner:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _clock: DetectorClock
    _work: WorkQueue
    _sweeper: CommitSweeper

    def __post_init__(self) -> None:
        self._history = SpanHistory(self._store.mirror)
        self._gate = FinalityGate(lambda slot, stream: self._table.get_log_state(slot, stream).final_tick)
        # The last non-zero rate of each log that declares none.
        self._measured_rates: dict[LogId, float] = {}
        self._latest_request: PlanArchive | None = None
        self._request_time = 0.0
        self._plan: _Plan | None = None
        self._has_log_changed = False
        self._planning_lock = asyncio.Lock()
        # Only these may have saved ticks that are not trimmed.
        self._untrimmed_logs = {
            (slot, stream) for slot, record in self._table.records.items() for stream in record.logs
        }
        # The saved tick and the final tick of each watched log, when it was last planned.
        self._watched_logs: dict[LogId, tuple[Tick, Tick]] = {}
        self._table.record_listeners.append(self._observe_record)
        self._progress.listeners.append(self._observe_report)
        self._store.mirror.get_view(TRIMS).listeners.append(self._observe_trim)

    def add_handlers(self, router: Router) -> None:
        router.add(PlanArchive, self._plan_files)
        router.add(CheckArchived, self._check_archived)
        router.add(ReportArchivedSkips, self._add_archived_skips)
        router.add(GetUndergroundStatus, self._get_underground_status)
        router.add(RestoreRemovedLogs, RemovedLogRestorer(self._store, self._membership, self._table).restore_logs)

    def list_archived_ranges(self, slot: SlotId, stream: Stream, ticks: TickRange) -> list[TickRange] | None:
        """Return None unless the run controller has described the whole catalogue recently, since any declaration."""
        request, revision = self._latest_request, self._store.mirror.get_view(DIRECTIVES).get_revision()
        is_recent = get_monotonic_time() - self._request_time < _MAX_CATALOGUE_AGE_S
        if request is None or request.directives_revision < revision or not is_recent:
            return None
        if request.rebuild_revision < self._store.mirror.get_view(ARCHIVE_REBUILD).get_revision():
            return None
        ranges = [(MIN_TICK, self._table.get_trimmed_tick(slot, stream))]
        ranges += _list_log_ranges(request.catalogued, slot, stream)
        return clip_ranges(merge_ranges(ranges), *ticks)

    def list_recovered_ranges(self, slot: SlotId, stream: Stream) -> RecoveredRanges:
        if self._store.mirror.get_view(ARCHIVE_REBUILD).get() is None:
            return RecoveredRanges(False, [])
        ranges = self.list_archived_ranges(slot, stream, (MIN_TICK, MAX_TICK))
        if ranges is None or self._latest_request is None:
            return RecoveredRanges(True, None)
        claimed = _list_log_ranges(self._latest_request.claimed_releases, slot, stream)
        return RecoveredRanges(True, merge_ranges([*ranges, *claimed]))

    async def _wait_for_trims(self, revision: int) -> None:
        """A request omits the files that are trimmed, so with older trims their ticks would seem not to be archived."""
        if not await self._store.mirror.wait_for_revision(revision, _MIRROR_TIMEOUT_S):
            raise RefusedError(f"{self._store.controller_name} has not caught up with etcd; try again", "unavailable")

    async def _check_archived(self, _: Connection, request: CheckArchived) -> None:
        await self._wait_for_trims(request.trims_revision)
        archived = collect_log_ranges(request.catalogued)
        for slot in sorted(self._table.records.keys() & request.slots):
            log = (slot, request.stream)
            start_tick = max(request.start_tick, self._table.get_trimmed_tick(*log))
            end_tick = min(request.stop_tick, self._progress.get_saved_tick(*log))
            skipped = self._table.get_log_state(*log).skipped
            if start_tick < end_tick and subtract_ranges([(start_tick, end_tick)], [*archived.get(log, ()), *skipped]):
                raise RefusedError(
                    f"slot {slot} of {request.label} is not archived yet; see `runctl get storage`, and try again"
                )

    def _add_archived_skips(self, _: Connection, request: ReportArchivedSkips) -> None:
        self._table.archived_skips.add_answer(request.examined, request.skipped)
        self._table.request_commit({part.slot for part in request.skipped})

    def _get_underground_status(self, _: Connection, request: GetUndergroundStatus) -> UndergroundStatus:
        """A log that has forgotten the file's ticks has either not decided them, or has skipped them."""
        file, table = request.file, self._table
        has_records = file.start_tick == file.stop_tick
        for slot, stream, start_tick, end_tick in iterate_log_ranges(file.stream, file.ranges):
            if table.get_log_state(slot, stream).final_tick < end_tick:
                return UndergroundStatus(has_records=False)
            extents = table.extents.list_values(slot, stream)
            has_extent = bool(extents[find_overlap(extents, start_tick, end_tick)])
            has_records |= has_extent or bool(table.losses.list_losses(slot, stream, start_tick, end_tick))
        return UndergroundStatus(has_records)

    async def _plan_files(self, _: Connection, request: PlanArchive) -> ArchivePlan:
        await self._wait_for_trims(request.trims_revision)
        self._latest_request, self._request_time = request, get_monotonic_time()
        try:
            await self._history.refresh_spans()
        except StoreUnavailableError as error:
            raise RefusedError(f"cannot read the run records from etcd: {error}", "unavailable") from error
        spec, present_tick = self._membership.spec, self._clock.get_confirmed_tick()
        if present_tick is None:
            raise RefusedError("the detector time is not confirmed", "unavailable")
        settled_tick = floor_to_grid(
            present_tick - to_ticks(1 + 2 * self._membership.timing.progress_interval_s), spec.grid_ticks
        )
        # A due file costs a fence and a commit of each log, so none is due early unless an archiver can write it.
        first_dump_file_s = FIRST_DUMP_FILE_S if request.archiver_count else spec.archive.file_duration_s
        inputs = _PlanInputs(
            self._history.spans,
            self._select_own_files([*request.catalogued, *request.unfinished]),
            self._select_own_files(request.protected),
            ceil_to_grid(to_ticks(spec.archive.file_duration_s), spec.grid_ticks),
            ceil_to_grid(to_ticks(first_dump_file_s), spec.grid_ticks),
            request.file_bytes,
            request.archiver_count,
        )
        # A request that has timed out may still be planning.
        async with self._planning_lock:
            planned_tick = self._gate.start_pass(settled_tick, to_ticks(spec.ring_depth_s + _HOLE_CLOSING_TIMEOUT_S))
            if self._plan is None or self._has_log_changed or not self._plan.is_valid(inputs, planned_tick):
                self._plan, self._has_log_changed = None, False
                self._plan = await self._build_plan(inputs, planned_tick)
        plan = self._plan
        return ArchivePlan(
            files=plan.files,
            trims=plan.trims,
            backlog_bytes=plan.backlog_bytes + plan.backlog_bytes_per_s * to_seconds(planned_tick - plan.settled_tick),
            backlog_age_ticks=max(0, present_tick - plan.oldest_backlog_tick),
            skip_questions=self._table.archived_skips.list_questions(),
        )

    def _select_own_files(self, files: list[StreamRanges]) -> list[StreamRanges]:
        slots = self._table.records.keys()
        return [
            file for file in files if not all(slots.isdisjoint(expand_slots(part.slot_ranges)) for part in file.ranges)
        ]

    async def _build_plan(self, inputs: _PlanInputs, settled_tick: Tick) -> _Plan:
        planner = FilePlanner(
            inputs.spans, settled_tick, inputs.file_ticks, inputs.first_dump_file_ticks, inputs.file_bytes
        )
        assigned, protected = collect_log_ranges(inputs.assigned), collect_log_ranges(inputs.protected)
        trims: list[Trim] = []
        growth_rates: list[float] = []

        def plan_log(log: LogId) -> None:
            trimmed_tick, saved_tick = self._table.get_trimmed_tick(*log), self._progress.get_saved_tick(*log)
            if saved_tick <= trimmed_tick or log[0] not in self._table.records:
                self._untrimmed_logs.discard(log)
                self._watch_log(log)
                return
            state, bytes_per_s = self._table.get_log_state(*log), self._estimate_rate(*log)
            unprotected = subtract_ranges([(trimmed_tick, saved_tick)], protected.get(log, ()))
            protected_tick = min(state.final_tick, unprotected[0][0] if unprotected else saved_tick)
            if protected_tick > trimmed_tick:
                trims.append(Trim(*log, protected_tick))
            unassigned = subtract_ranges(unprotected, [*assigned.get(log, ()), *self._gate.list_stalled_ranges(log)])
            if unprotected:
                planner.add_log(LogBacklog(*log, bytes_per_s, unassigned, unprotected, state.skipped))
            if unassigned and unassigned[-1][1] == saved_tick > settled_tick:
                growth_rates.append(bytes_per_s)
                self._watched_logs.pop(log, None)
            else:
                self._watch_log(log)

        await self._work.run_for_keys(plan_log, sorted(self._untrimmed_logs), WorkPriority.ARCHIVE)
        due_files = planner.list_due_files(inputs.archiver_count)
        files, awaited_ranges = self._gate.select_final_files(due_files)
        dump_streams = {file.key.stream for file in due_files if file.key.dump_numbers}
        for slot, stream, _start_tick, end_tick in awaited_ranges:
            (self._table if stream in dump_streams else self._sweeper).await_ranges(
                slot, stream, [(MIN_TICK, end_tick)]
            )
            self._watch_log((slot, stream))
        expiry_tick: int = planner.find_expiry_tick()
        if awaited_ranges:
            # The gate holds the settled tick until they are final or it gives up on them.
            expiry_tick = settled_tick
        elif growth_rates:
            expiry_tick = min(expiry_tick, settled_tick + to_ticks(_MAX_PREDICTION_S))
        return _Plan(
            inputs,
            settled_tick,
            Tick(max(expiry_tick, settled_tick + 1)),
            files,
            trims,
            planner.backlog_bytes,
            sum(growth_rates),
            planner.oldest_backlog_tick,
        )

    def _get_log_ticks(self, log: LogId) -> tuple[Tick, Tick]:
        return self._progress.get_saved_tick(*log), self._table.get_log_state(*log).final_tick

    def _watch_log(self, log: LogId) -> None:
        self._watched_logs[log] = self._get_log_ticks(log)

    def _check_log(self, log: LogId) -> None:
        if log in self._watched_logs and self._watched_logs[log] != self._get_log_ticks(log):
            self._record_change(log)

    def _record_change(self, log: LogId) -> None:
        self._watched_logs.pop(log, None)
        self._untrimmed_logs.add(log)
        self._has_log_changed = True

    def _observe_report(self, report: ReportProgress) -> None:
        for progress in report.slots:
            for stream_progress in progress.streams:
                if stream_progress.extents:
                    self._check_log((progress.slot, stream_progress.stream))

    def _observe_record(self, old: SlotRecord, new: SlotRecord) -> None:
        for stream in old.logs.keys() ^ new.logs.keys():
            self._record_change((new.slot, stream))
        for stream in new.logs:
            self._check_log((new.slot, stream))

    def _observe_trim(self, key: str, _old: Tick | None, _new: Tick | None) -> None:
        log = parse_log_key(TRIMS, key)
        if log[0] in self._table.records:
            self._record_change(log)

    def _estimate_rate(self, slot: SlotId, stream: Stream) -> float:
        spec = self._membership.spec.slots_by_id.get(slot)
        if spec and (declared_rate := spec.get_declared_rate(stream)):
            return declared_rate
        report = self._progress.reports.get(slot)
        if report:
            for progress in report.streams:
                if progress.bytes_per_s:
                    self._measured_rates[slot, progress.stream] = progress.bytes_per_s
        return self._measured_rates.get((slot, stream), 0.0)


def _list_log_ranges(files: list[StreamRanges], slot: SlotId, stream: Stream) -> list[TickRange]:
    parts = (find_file_range(file.ranges, slot) for file in files if file.stream is stream)
    return [(part.start_tick, part.end_tick) for part in parts if part]
