"""Tells the run controller which of this cell's ticks are due for the archive, and which may be trimmed.

Only ticks before a log's final tick are archived or trimmed (F8). The run controller commits the trims itself, under
the same lock as its decisions about the catalogue, so it never withdraws a file whose ticks are about to be trimmed.
"""

from dataclasses import dataclass

from runctl.controller.archive.finality import FinalityGate
from runctl.controller.archive.planning import FilePlanner, LogBacklog, collect_log_ranges
from runctl.controller.servers.membership import Membership
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.table import SlotTable
from runctl.controller.span_history import SpanHistory
from runctl.controller.term_store import TermStore
from runctl.controller.work_queue import WorkPriority, WorkQueue
from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.store import StoreUnavailableError
from runctl.frontend.clock import DetectorClock, get_monotonic_time
from runctl.model.archive import find_file_range
from runctl.model.blocks import LogId
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import (
    MIN_TICK,
    TickRange,
    ceil_to_grid,
    clip_ranges,
    floor_to_grid,
    merge_ranges,
    subtract_ranges,
    to_ticks,
)
from runctl.protocol.archive import ArchivePlan, CheckArchived, PlanArchive
from runctl.protocol.storage import Trim
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError

# A hole in a log closes this long after it has left the ring, at the latest, unless storage nodes are missing.
_HOLE_CLOSING_TIMEOUT_S = 5.0
_MIRROR_TIMEOUT_S = 1.0
# The run controller asks for a plan about once a second.
_MAX_CATALOGUE_AGE_S = 3.0


@dataclass(eq=False)
class ArchivePlanner:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _clock: DetectorClock
    _work: WorkQueue

    def __post_init__(self) -> None:
        self._history = SpanHistory(self._store.mirror)
        self._gate = FinalityGate(lambda slot, stream: self._table.get_log_state(slot, stream).final_tick)
        # The last non-zero rate of each log that declares none.
        self._measured_rates: dict[LogId, float] = {}
        self._latest_request: PlanArchive | None = None
        self._request_time = 0.0

    def add_handlers(self, router: Router) -> None:
        router.add(PlanArchive, self._plan_files)
        router.add(CheckArchived, self._check_archived)

    def list_archived_ranges(self, slot: SlotId, stream: Stream, ticks: TickRange) -> list[TickRange] | None:
        """Return None unless the run controller has described the catalogue recently, and after any `declare-lost`."""
        request, revision = self._latest_request, self._store.mirror.get_view(DIRECTIVES).get_revision()
        is_recent = get_monotonic_time() - self._request_time < _MAX_CATALOGUE_AGE_S
        if request is None or request.directives_revision < revision or not is_recent:
            return None
        ranges = [(MIN_TICK, self._table.get_trimmed_tick(slot, stream))]
        for file in request.catalogued:
            if file.stream is stream and (file_range := find_file_range(file.ranges, slot)):
                ranges.append((file_range.start_tick, file_range.end_tick))
        return clip_ranges(merge_ranges(ranges), *ticks)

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
        settled_tick = self._gate.start_pass(settled_tick, to_ticks(spec.ring_depth_s + _HOLE_CLOSING_TIMEOUT_S))
        file_ticks = ceil_to_grid(to_ticks(spec.archive.file_duration_s), spec.grid_ticks)
        planner = FilePlanner(self._history.spans, settled_tick, file_ticks, request.file_bytes)
        assigned = collect_log_ranges([*request.catalogued, *request.unfinished])
        protected = collect_log_ranges(request.protected)
        trims: list[Trim] = []

        def plan_log(log: LogId) -> None:
            trimmed_tick, saved_tick = self._table.get_trimmed_tick(*log), self._progress.get_saved_tick(*log)
            if saved_tick <= trimmed_tick:
                return
            state = self._table.get_log_state(*log)
            unprotected = subtract_ranges([(trimmed_tick, saved_tick)], protected.get(log, ()))
            protected_tick = min(state.final_tick, unprotected[0][0] if unprotected else saved_tick)
            if protected_tick > trimmed_tick:
                trims.append(Trim(*log, protected_tick))
            if unprotected:
                unassigned = subtract_ranges(
                    unprotected, [*assigned.get(log, ()), *self._gate.list_stalled_ranges(log)]
                )
                planner.add_log(LogBacklog(*log, self._estimate_rate(*log), unassigned, unprotected, state.skipped))

        logs = [(slot, stream) for slot, record in self._table.records.items() for stream in record.logs]
        await self._work.run_for_keys(plan_log, logs, WorkPriority.ARCHIVE)
        due_files = planner.list_due_files(request.archiver_count)
        files, awaited_ranges = self._gate.select_final_files(due_files)
        for slot, stream, _start_tick, end_tick in awaited_ranges:
            self._table.await_ranges(slot, stream, [(MIN_TICK, end_tick)])
        age_ticks = max(0, present_tick - planner.oldest_backlog_tick)
        return ArchivePlan(files=files, trims=trims, backlog_bytes=planner.backlog_bytes, backlog_age_ticks=age_ticks)

    def _estimate_rate(self, slot: SlotId, stream: Stream) -> float:
        spec = self._membership.spec.slots_by_id.get(slot)
        if spec and (declared_rate := spec.raw_bytes_per_s if stream is Stream.RAW else spec.reduced_bytes_per_s):
            return declared_rate
        report = self._progress.reports.get(slot)
        for progress in report.streams if report else ():
            if progress.bytes_per_s:
                self._measured_rates[slot, progress.stream] = progress.bytes_per_s
        return self._measured_rates.get((slot, stream), 0.0)
