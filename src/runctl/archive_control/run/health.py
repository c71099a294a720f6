"""The archive's part of `get storage`, and its conditions. None of them is `degraded`, so none refuses a run."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from runctl.archive_control.run.archivers import ArchiverPool, ArchiverView
from runctl.archive_control.run.copies import CopyReconciler
from runctl.archive_control.run.shortages import CopyShortages
from runctl.etcd.shift_tables import ALARMS
from runctl.frontend.clock import get_monotonic_time
from runctl.health.disks import classify_silent_disk
from runctl.model.formatting import format_bytes, format_count, format_duration
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import CellId, NodeKind
from runctl.model.ticks import to_seconds
from runctl.protocol.maintenance import DiskState, DiskStatus
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore

# Beyond the duration of one file, which is the backlog's normal age.
_BACKLOG_TOLERANCE_FILES = 5
_FILLING_FREE_FRACTION = 0.15
# Bounds the size of an alarm record.
_MAX_SUBJECT_COUNT = 1000
_INVENTORY_CONDITION_KEYS = (
    "surface_filling",
    "archive_failed",
    "archive_file_lost",
    "archive_copy_missing",
    "archive_copy_unreachable",
    "archive_copy_unreadable",
)


class _Backlog(NamedTuple):
    byte_count: int
    # When its oldest tick was captured, on the monotonic clock. It is infinite if nothing waits.
    start_time: float


@dataclass(eq=False)
class ArchiveHealth:
    _store: TermStore
    _membership: Membership
    _cells: CellMonitor
    _pool: ArchiverPool
    _copies: CopyReconciler

    def __post_init__(self) -> None:
        # Each cell's latest report. Nothing of a cell is archived while it has no controller, so its backlog stays.
        self._backlogs: dict[CellId, _Backlog] = {}

    @property
    def _backlog_bytes(self) -> int:
        return sum(backlog.byte_count for backlog in self._backlogs.values())

    @property
    def _backlog_age_s(self) -> float:
        return max([0.0, *(get_monotonic_time() - backlog.start_time for backlog in self._backlogs.values())])

    def set_backlog(self, cell: CellId, byte_count: float, age_ticks: int) -> None:
        start_time = get_monotonic_time() - to_seconds(age_ticks) if age_ticks > 0 else math.inf
        self._backlogs[cell] = _Backlog(round(byte_count), start_time)

    def list_disks(self) -> Iterator[DiskStatus]:
        members = self._membership.list_members(NodeKind.ARCHIVER)
        capture_rate = self._cells.sum_capture_rates()
        for member in members:
            server, view = member.node.server, self._pool.views.get(member.node.name)
            report = view.report if view else None
            # Files arrive in bursts, so a disk's rate and backlog are its expected share of the cluster's.
            share = min(1.0, self._membership.spec.replica_count / len(members))
            yield DiskStatus(
                server=server.name,
                site=server.site,
                rack=server.rack,
                kind=NodeKind.ARCHIVER,
                state=self._classify_disk(member, view),
                capacity_bytes=report.capacity_bytes if report else 0,
                used_bytes=report.used_bytes if report else 0,
                free_bytes=report.free_bytes if report else 0,
                backlog_bytes=round(share * self._backlog_bytes),
                write_bytes_per_s=share * capture_rate if member.is_alive and report else None,
            )

    def _classify_disk(self, member: Member, view: ArchiverView | None) -> DiskState:
        if member.node.name in self._store.directives.lost_nodes:
            return DiskState.LOST
        if not member.is_alive:
            return classify_silent_disk(self._membership, member)
        if view and (view.has_failed_volume or view.poll_error):
            return DiskState.FAILED if view.has_failed_volume else DiskState.UNKNOWN
        if view and view.is_draining:
            return DiskState.DRAINING
        if view and view.report and view.free_bytes <= _FILLING_FREE_FRACTION * view.report.capacity_bytes:
            return DiskState.FILLING if view.free_bytes else DiskState.FULL
        return DiskState.READY

    def list_conditions(self) -> list[Condition]:
        """A new controller keeps each alarm of its predecessor until it can assess that condition itself."""
        conditions = {condition.key: condition for condition in self._assess_conditions()}
        unknown_keys = [] if len(self._backlogs) == len(self._membership.spec.cells) else ["archive_backlog"]
        if self._copies.shortages is None or self._copies.shortages.awaited_count:
            unknown_keys += _INVENTORY_CONDITION_KEYS
        for alarm in self._store.mirror.get_view(ALARMS).values.values() if unknown_keys else ():
            for condition in (alarm.condition, *alarm.condition.consequences):
                if alarm.cleared_time is None and condition.key in unknown_keys:
                    conditions.setdefault(condition.key, condition)
        return list(conditions.values())

    def _assess_conditions(self) -> Iterator[Condition]:
        replica_count = self._membership.spec.replica_count
        archiver_count = len(self._membership.list_members(NodeKind.ARCHIVER))
        if self._backlog_age_s > _BACKLOG_TOLERANCE_FILES * self._membership.spec.archive.file_duration_s:
            yield Condition(
                key="archive_backlog",
                health=Health.HEALTHY,
                cause=f"about {format_bytes(self._backlog_bytes)} of data, "
                f"up to {format_duration(self._backlog_age_s)} old, "
                f"is not archived on {format_count(replica_count, 'server')}, so its underground space is not freed",
                remedy=f"declare at least {format_count(replica_count, 'archiver')}"
                if archiver_count < replica_count
                else self._suggest_backlog_remedy(),
            )
        reports = [view.report for view in self._pool.views.values() if view.report]
        free_bytes = sum(report.free_bytes for report in reports)
        if reports and free_bytes <= _FILLING_FREE_FRACTION * sum(report.capacity_bytes for report in reports):
            yield Condition(
                key="surface_filling",
                health=Health.HEALTHY,
                cause=f"the archivers have only {format_bytes(free_bytes)} free",
                remedy="copy files off site (`runctl download`), then free them with `runctl release`",
            )
        if failed := [view for view in self._pool.views.values() if view.member.is_alive and view.has_failed_volume]:
            servers = [view.member.node.server.name for view in failed]
            error = failed[0].poll_error or (failed[0].report.volume_error if failed[0].report else "")
            yield Condition(
                key="archive_failed",
                health=Health.HEALTHY,
                cause=f"the archive disks of servers {format_names(servers)} have failed: {error}",
                remedy="repair or remount each disk, or replace it once no copy is missing",
                subjects=tuple(servers),
            )
        if self._copies.shortages:
            yield from self._list_missing_copies(self._copies.shortages)

    def _suggest_backlog_remedy(self) -> str:
        views = self._pool.views.values()
        if silent := [view.member.node.server.name for view in views if not view.is_current]:
            return f"restore the surface link, or the archivers on {format_names(silent)}"
        reports = [view.report for view in views if view.report]
        if errors := [error for report in reports if (error := report.volume_error or report.error)]:
            return f"resolve this error: {errors[0]}"
        return "see `runctl get storage`; after a dump, the backlog shrinks by itself"

    def _list_missing_copies(self, shortages: CopyShortages) -> Iterator[Condition]:
        if read_errors := shortages.read_errors:
            yield Condition(
                key="archive_copy_unreadable",
                health=Health.AT_RISK,
                cause=f"no copy of {format_names(list(read_errors))} can be checked: "
                f"{next(iter(read_errors.values()))}",
                remedy="resolve that error, and do not release the files: their copies may be intact",
                subjects=tuple(read_errors)[-_MAX_SUBJECT_COUNT:],
            )
        if lost_names := shortages.lost_names:
            yield Condition(
                key="archive_file_lost",
                health=Health.AT_RISK,
                cause=f"no intact copy remains of {format_names(lost_names)}",
                remedy="use the off-site copy if there is one, and give the file up with `runctl release NAME --force`",
                subjects=tuple(lost_names[-_MAX_SUBJECT_COUNT:]),
            )
        replica_count = self._membership.spec.replica_count
        if unreachable_count := shortages.unconfirmed_count:
            servers = sorted(view.member.node.server.name for view in shortages.unavailable_views)
            yield Condition(
                key="archive_copy_unreachable",
                health=Health.AT_RISK,
                cause=f"the archivers on {format_names(servers)} do not answer or have failed, so "
                f"{format_count(unreachable_count, 'archive file has', 'archive files have')} fewer than "
                f"{format_count(replica_count, 'confirmed copy', 'confirmed copies')}",
                remedy="restore the surface link, or those archivers",
                subjects=tuple(servers),
            )
        if missing_count := shortages.missing_count:
            yield Condition(
                key="archive_copy_missing",
                health=Health.AT_RISK,
                cause=f"{format_count(missing_count, 'archive file has', 'archive files have')} fewer than "
                f"{format_count(replica_count, 'intact copy', 'intact copies')}",
                remedy="the copies are restored automatically if another archiver is up and has space",
            )
