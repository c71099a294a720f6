"""Releases archive files, and records their off-site copies."""

import asyncio
import math
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.archive_control.planning import Span, list_overlapping_spans
from runctl.archive_control.run.lookup import FileLookup
from runctl.archive_control.run.losses import ArchiveLossRecorder
from runctl.archive_control.span_history import KEYS_PER_TRANSACTION
from runctl.frontend.clock import DetectorClock
from runctl.model.archive import ArchiveFile, FileState, is_rewritten_name, iterate_log_ranges
from runctl.model.health import format_names
from runctl.model.schedule import compute_max_lookback_s
from runctl.model.spec import FIRST_CELL
from runctl.model.ticks import Tick, to_seconds
from runctl.protocol.archive import (
    CheckArchived,
    FilePlan,
    FileSelection,
    MarkedFiles,
    MarkFilesCopied,
    ReleaseArchiveFiles,
    ReleasedFiles,
    list_stream_ranges,
)
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.command_guard import begin_command
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.run_control.alerts import AlertRecorder
from runctl.runs.tables import DUMPS, RUNS
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError


@dataclass(eq=False)
class ReleaseService:
    _store: TermStore
    _membership: Membership
    _cells: CellMonitor
    _clock: DetectorClock
    _lookup: FileLookup
    _losses: ArchiveLossRecorder
    _alerts: AlertRecorder

    def __post_init__(self) -> None:
        self._catalogue, self._history = self._lookup.catalogue, self._lookup.history

    def add_handlers(self, router: Router) -> None:
        router.add(ReleaseArchiveFiles, self._release_files)
        router.add(MarkFilesCopied, self._mark_files_copied)

    async def _select_files_to_change(self, selection: FileSelection, plan: FilePlan | None) -> list[ArchiveFile]:
        """Call this with the catalogue's lock."""
        if plan:
            await begin_command(self._store.etcd, plan.command_key)
            # An earlier attempt may have released some of the files.
            selection = FileSelection(tuple(name for name in plan.names if name in self._catalogue.files))
        spans = await self._lookup.select_spans(selection)
        for span in spans:
            await self._check_archived(span)
        return [file for _, file in sorted((await self._lookup.select_files(selection)).items())]

    async def _wait_until_writable(self) -> None:
        await self._catalogue.loaded.wait()
        if not self._store.is_reachable:
            raise RefusedError(
                "etcd has no quorum, so the file catalogue cannot change; try again later", "unavailable"
            )

    async def _commit_files(self, files: list[ArchiveFile], kind: str, actor: str, prefix: str, suffix: str) -> None:
        """Commit those of `files` that differ from the catalogue. Each transaction's event has their names."""
        files = [file for file in files if file != self._catalogue.files.get(file.name)]
        for index in range(0, len(files), KEYS_PER_TRANSACTION):
            batch = {file.name: file for file in files[index : index + KEYS_PER_TRANSACTION]}
            event_puts = self._store.build_event_put(kind, prefix + ", ".join(batch) + suffix, actor=actor)
            await self._catalogue.commit_files(batch, event_puts)

    async def _mark_files_copied(self, _: Connection, request: MarkFilesCopied) -> MarkedFiles:
        await self._wait_until_writable()
        async with self._catalogue.lock:
            selected = await self._select_files_to_change(request.selection, request.plan)
            files = [replace(file, offsite_copy=request.copy) for file in selected if file.state is FileState.STORED]
            if not request.is_dry_run:
                suffix = f" copied to {request.copy.location}"
                await self._commit_files(files, "files_copied", request.copy.operator, "", suffix)
            return MarkedFiles([file.name for file in files])

    async def _release_files(self, _: Connection, request: ReleaseArchiveFiles) -> ReleasedFiles:
        await self._wait_until_writable()
        # The look-back hold covers the alerts that are accepted after this tick, and so may miss the query.
        query_tick = self._clock.get_confirmed_tick()
        silent_servers = await self._alerts.find_silent_holders()
        async with self._catalogue.lock:
            # An alert that has waited for etcd can reach further back than the look-back hold.
            if self._alerts.may_have_unrecorded_alerts():
                raise RefusedError("an alert may not be recorded yet, and may need the files; try again", "unavailable")
            result = ReleasedFiles([], {})
            uncopied_names, unchecked_names = [], []
            files = await self._select_files_to_change(request.selection, request.plan)
            # A release of all the files that share a tick leaves none whose gap records could hide that release.
            forced_names = {file.name for file in files} if request.is_forced else set()
            marked_run_numbers = {
                number for file in self._catalogue.files.values() if file.offsite_copy for number in file.run_numbers
            }
            for file in files:
                if names := sorted(set(self._lookup.list_conflicting_names(file)) - forced_names):
                    raise RefusedError(
                        f"{file.name} shares ticks with {format_names(names)}; wait until they have been rewritten, "
                        "and download the new files, or release them all together with --force"
                    )
                spans = list_overlapping_spans(file, self._history.spans)
                reason = _describe_unselected_span(file, spans, request.selection)
                if not reason and _lacks_offsite_copy(file, spans, marked_run_numbers):
                    uncopied_names.append(file.name)
                if reason := reason or self._describe_lookback_hold(file, query_tick):
                    result.kept[file.name] = reason
                elif file.state is not FileState.WITHDRAWN:
                    result.released.append(replace(file, state=self._losses.choose_release_state(file.name)))
                    if self._losses.is_loss_unproven(file):
                        unchecked_names.append(file.name)
                await asyncio.sleep(0)
            if uncopied_names and not request.is_forced:
                raise RefusedError(
                    f"no off-site copy is recorded of {format_names(uncopied_names)}, with data of a real dump, of a "
                    "partly copied run, or that an earlier download may lack; use `runctl download` and "
                    "`runctl mark-copied`, or --force to delete them"
                )
            if unchecked_names and not request.is_forced:
                raise RefusedError(
                    f"no copy of {format_names(unchecked_names)} can be checked, but one may be intact, and a release "
                    "would record the data as lost; see `runctl status`, or use --force to give the files up"
                )
            may_miss_alert = bool(silent_servers) and any(map(self._has_dump_stream, result.released))
            if may_miss_alert and not request.is_forced:
                raise RefusedError(
                    f"the agents of {format_names(silent_servers)} do not answer, and may hold an alert whose dump "
                    "needs the files; restore those servers or `runctl declare-lost` them, or use --force"
                )
            note = " (forced, without a recorded off-site copy)" if uncopied_names else ""
            note += " (forced, although an unchecked copy may be intact)" if unchecked_names else ""
            note += " (forced, although silent agents may hold an alert)" if may_miss_alert else ""
            if not request.is_dry_run:
                suffix = f": {request.reason}{note}"
                await self._commit_files(result.released, "files_released", request.operator, "released ", suffix)
            return result

    async def _check_archived(self, span: Span) -> None:
        """Refuse to release a run or dump to which files will still be added."""
        label = _describe_span(span)
        if (
            DUMPS.build_key(span.number) if span.is_dump else RUNS.build_key(span.number)
        ) in self._history.unsettled_keys:
            raise RefusedError(f"{label} has not ended, or has pending ticks; wait, or give its files by name")
        request = CheckArchived(
            label=label,
            slots=span.slots,
            stream=span.stream,
            start_tick=span.start_tick,
            stop_tick=span.stop_tick,
            trims_revision=self._catalogue.get_trims_revision(),
            catalogued=list_stream_ranges(self._catalogue.list_untrimmed_files()),
        )
        for cell in sorted({self._membership.spec.cells_by_slot.get(slot, FIRST_CELL) for slot in span.slots}):
            await self._cells.call_cell(cell, request)

    def _describe_lookback_hold(self, file: ArchiveFile, present_tick: Tick | None) -> str:
        age_s = to_seconds((present_tick or file.end_tick) - file.end_tick)
        remaining_s = compute_max_lookback_s(self._membership.spec) - age_s
        if remaining_s > 0 and self._has_dump_stream(file):
            return f"the look-back of a late alert can reach it for another {math.ceil(remaining_s)} s"
        return ""

    def _has_dump_stream(self, file: ArchiveFile) -> bool:
        slots_by_id = self._membership.spec.slots_by_id
        slots = (slots_by_id.get(log_range.slot) for log_range in iterate_log_ranges(file.stream, file.ranges))
        return any(slot and slot.dump_stream is file.stream for slot in slots)


def _list_unmatched_numbers(file: ArchiveFile, spans: list[Span]) -> list[tuple[str, int]]:
    """Return the kind and number of each run and dump that `file` names, but that none of its `spans` belongs to.

    A recovered store lacks the oldest records until a restore. A new installation uses their numbers again, so a record
    with the same number describes the file only if it also overlaps the file.
    """
    matched = {("dump" if span.is_dump else "run", span.number) for span in spans}
    named = [("run", number) for number in file.run_numbers] + [("dump", number) for number in file.dump_numbers]
    return [record for record in named if record not in matched]


def _lacks_offsite_copy(file: ArchiveFile, spans: list[Span], marked_run_numbers: set[int]) -> bool:
    """A dump without a matching record counts as real. A run needs marks once one of its files has one.

    A file that has cancelled a loss, or was rewritten, can have fragments that no earlier download has. The files of
    that download may have left the catalogue with their marks.
    """
    has_real_dump = any(span.is_dump and not span.is_drill for span in spans) or any(
        kind == "dump" for kind, _ in _list_unmatched_numbers(file, spans)
    )
    may_have_new_fragments = bool(file.restored_ranges) or is_rewritten_name(file.name)
    needs_mark = has_real_dump or may_have_new_fragments or not marked_run_numbers.isdisjoint(file.run_numbers)
    return needs_mark and file.state is FileState.STORED and file.offsite_copy is None


def _describe_unselected_span(file: ArchiveFile, spans: list[Span], selection: FileSelection) -> str:
    if file.name in selection.names:
        return ""
    for span in spans:
        if span.number not in (selection.dump_numbers if span.is_dump else selection.run_numbers):
            return f"it also holds {_describe_span(span)}; release both together, or release it by name"
    for kind, number in _list_unmatched_numbers(file, spans):
        return f"it also holds {kind} {number}, whose record is missing or has another number; release it by name"
    return ""


def _describe_span(span: Span) -> str:
    return f"{'dump' if span.is_dump else 'run'} {span.number}"
