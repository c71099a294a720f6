"""Answers requests about the file catalogue, and releases files."""

import asyncio
import math
import zlib
from collections.abc import AsyncIterator
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.controller.archive.archivers import ArchiverPool
from runctl.controller.archive.catalogue import KEYS_PER_TRANSACTION, Catalogue, SpanHistory
from runctl.controller.archive.copies import CopyReconciler
from runctl.controller.archive.losses import ArchiveLossRecorder
from runctl.controller.archive.planning import Span, collect_log_ranges, list_overlapping_spans
from runctl.controller.servers.membership import Membership
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.table import SlotTable
from runctl.controller.term_store import TermStore
from runctl.etcd.store import StoreUnavailableError
from runctl.frontend.clock import DetectorClock
from runctl.model.archive import ArchiveFile, FileState, iterate_log_ranges
from runctl.model.blocks import LogId
from runctl.model.health import format_names
from runctl.model.schedule import compute_max_lookback_s
from runctl.model.ticks import MIN_TICK, TickRange, subtract_ranges, to_seconds
from runctl.protocol.archive import (
    CopyLocation,
    FileLocation,
    FileLocationList,
    FileSelection,
    GetArchiveFiles,
    LocateArchivedTick,
    MarkedFiles,
    MarkFilesCopied,
    ReleaseArchiveFiles,
    ReleasedFiles,
    TickLocation,
)
from runctl.runs.tables import DUMPS, RUNS
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError

_PAGE_SIZE = 500
# Of a file with a span, between two turns of the event loop. A controller that stalls loses its term.
_COMPARISONS_PER_STEP = 500


@dataclass(eq=False)
class CatalogueService:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _clock: DetectorClock
    _router: Router
    _catalogue: Catalogue
    _history: SpanHistory
    _pool: ArchiverPool
    _copies: CopyReconciler
    _losses: ArchiveLossRecorder

    def __post_init__(self) -> None:
        self._router.add(LocateArchivedTick, self._locate_tick)
        self._router.add(GetArchiveFiles, self._list_files)
        self._router.add(ReleaseArchiveFiles, self._release_files)
        self._router.add(MarkFilesCopied, self._mark_files_copied)

    async def _locate_tick(self, _: Connection, request: LocateArchivedTick) -> TickLocation:
        await self._catalogue.loaded.wait()
        file, next_tick = self._catalogue.locate_tick(request.slot, request.stream, request.tick)
        next_loss = self._losses.find_next_loss(request.slot, request.stream, request.tick)
        return TickLocation(self._locate_file(file) if file else None, next_tick, next_loss)

    async def _list_files(self, _: Connection, request: GetArchiveFiles) -> FileLocationList:
        await self._catalogue.loaded.wait()
        files = await self._select_files(request.selection) if request.selection else self._catalogue.files
        names = sorted(
            name for name, file in files.items() if name > request.after_name and file.state is FileState.STORED
        )
        return FileLocationList([self._locate_file(files[name]) for name in names[:_PAGE_SIZE]])

    def _locate_file(self, file: ArchiveFile) -> FileLocation:
        copies = []
        for view in self._pool.list_holders(file):
            assert view.report
            node = view.member.node
            copies.append(
                CopyLocation(node.server.name, node.address, f"{view.report.directory}/{file.name}", view.is_current)
            )
        # Readers try the first copy first, so the order spreads the files over their holders.
        first_index = zlib.crc32(file.name.encode()) % max(1, len(copies))
        return FileLocation(file, copies[first_index:] + copies[:first_index])

    async def _select_spans(self, selection: FileSelection) -> list[Span]:
        records = [("run", number, RUNS.build_key(number)) for number in sorted(set(selection.run_numbers))]
        records += [("dump", number, DUMPS.build_key(number)) for number in sorted(set(selection.dump_numbers))]
        try:
            await self._history.refresh_spans()
        except StoreUnavailableError as error:
            raise RefusedError(f"cannot read the run records from etcd: {error}", "unavailable") from error
        selected: list[Span] = []
        for kind, number, key in records:
            spans = self._history.get_spans(key)
            if spans is None:
                raise RefusedError(f"there is no {kind} {number}; see `runctl get {kind}s`", "not_found")
            selected += spans
        return selected

    async def _select_files(self, selection: FileSelection) -> dict[str, ArchiveFile]:
        spans = await self._select_spans(selection)
        files = self._catalogue.files
        for name in selection.names:
            if name not in files:
                raise RefusedError(f"the catalogue has no file {name[:200]!r}; see `runctl get files`", "not_found")
        selected = {name: files[name] for name in selection.names}
        candidates = list(files.values()) if spans else []
        step = 1 + _COMPARISONS_PER_STEP // max(1, len(spans))
        for index in range(0, len(candidates), step):
            batch = candidates[index : index + step]
            selected |= {file.name: file for file in batch if list_overlapping_spans(file, spans)}
            await asyncio.sleep(0)
        return selected

    async def _select_files_to_change(self, selection: FileSelection) -> list[ArchiveFile]:
        """Call this with the catalogue's lock."""
        spans = await self._select_spans(selection)
        archived = collect_log_ranges(self._catalogue.list_untrimmed_files())
        for span in spans:
            self._check_archived(span, archived)
            await asyncio.sleep(0)
        return [file for _, file in sorted((await self._select_files(selection)).items())]

    async def _wait_until_writable(self) -> None:
        await self._catalogue.loaded.wait()
        if not self._store.is_reachable:
            raise RefusedError(
                "etcd has no quorum, so the file catalogue cannot change; try again later", "unavailable"
            )

    async def _iterate_committed_names(self, files: list[ArchiveFile]) -> AsyncIterator[str]:
        """Commit `files`, and yield the names in each transaction as text."""
        for index in range(0, len(files), KEYS_PER_TRANSACTION):
            batch = {file.name: file for file in files[index : index + KEYS_PER_TRANSACTION]}
            await self._catalogue.commit_files(batch)
            yield ", ".join(batch)

    async def _mark_files_copied(self, _: Connection, request: MarkFilesCopied) -> MarkedFiles:
        await self._wait_until_writable()
        async with self._catalogue.lock:
            selected = await self._select_files_to_change(request.selection)
            files = [replace(file, offsite_copy=request.copy) for file in selected if file.state is FileState.STORED]
            async for names in self._iterate_committed_names(files):
                message = f"{names} copied to {request.copy.location}"
                self._store.record_event("files_copied", message, actor=request.copy.operator)
            return MarkedFiles([file.name for file in files])

    async def _release_files(self, _: Connection, request: ReleaseArchiveFiles) -> ReleasedFiles:
        await self._wait_until_writable()
        async with self._catalogue.lock:
            result = ReleasedFiles([], {})
            uncopied_names = []
            for file in await self._select_files_to_change(request.selection):
                spans = list_overlapping_spans(file, self._history.spans)
                reason = _describe_unselected_span(file, spans, request.selection)
                if not reason and self._lacks_offsite_copy(file, spans):
                    uncopied_names.append(file.name)
                if reason := reason or self._describe_lookback_hold(file):
                    result.kept[file.name] = reason
                elif file.state is not FileState.WITHDRAWN:
                    result.released.append(replace(file, state=self._losses.choose_release_state(file.name)))
                await asyncio.sleep(0)
            if uncopied_names and not request.is_forced:
                raise RefusedError(
                    f"no off-site copy is recorded of the real dump data in {format_names(uncopied_names)}; "
                    "use `runctl download` and `runctl mark-copied`, or --force to delete the only copies"
                )
            note = " (forced, without a recorded off-site copy)" if uncopied_names else ""
            async for names in self._iterate_committed_names([] if request.is_dry_run else result.released):
                message = f"released {names}: {request.reason}{note}"
                self._store.record_event("files_released", message, actor=request.operator)
            return result

    def _lacks_offsite_copy(self, file: ArchiveFile, spans: list[Span]) -> bool:
        """A dump without a record, as after the restore of an older backup, counts as real."""
        has_real_dump = any(span.is_dump and not span.is_drill for span in spans) or any(
            self._history.get_spans(DUMPS.build_key(number)) is None for number in file.dump_numbers
        )
        return has_real_dump and file.state is FileState.STORED and file.offsite_copy is None

    def _check_archived(self, span: Span, archived: dict[LogId, list[TickRange]]) -> None:
        """Refuse to release a run or dump to which files will still be added."""
        label = _describe_span(span)
        if (
            DUMPS.build_key(span.number) if span.is_dump else RUNS.build_key(span.number)
        ) in self._history.unsettled_keys:
            raise RefusedError(f"{label} has not ended, or has pending ticks; wait, or give its files by name")
        for slot in sorted(span.slots):
            log = (slot, span.stream)
            start_tick = max(span.start_tick, self._copies.trimmed_ticks.get(log, MIN_TICK))
            end_tick = min(span.stop_tick, self._progress.get_saved_tick(*log))
            skipped = self._table.get_log_state(*log).skipped
            if start_tick < end_tick and subtract_ranges([(start_tick, end_tick)], [*archived.get(log, ()), *skipped]):
                raise RefusedError(
                    f"slot {slot} of {label} is not archived yet; see `runctl get storage`, and try again"
                )

    def _describe_lookback_hold(self, file: ArchiveFile) -> str:
        spec = self._membership.spec
        present_tick = self._clock.get_present_tick() or file.stop_tick
        remaining_s = compute_max_lookback_s(spec) - to_seconds(present_tick - file.stop_tick)
        slots = (spec.slots_by_id.get(log_range.slot) for log_range in iterate_log_ranges(file.stream, file.ranges))
        if remaining_s > 0 and any(slot and slot.dump_stream is file.stream for slot in slots):
            return f"the look-back of a late alert can reach it for another {math.ceil(remaining_s)} s"
        return ""


def _describe_unselected_span(file: ArchiveFile, spans: list[Span], selection: FileSelection) -> str:
    for span in () if file.name in selection.names else spans:
        if span.number not in (selection.dump_numbers if span.is_dump else selection.run_numbers):
            return f"it also holds {_describe_span(span)}; release both together, or release it by name"
    return ""


def _describe_span(span: Span) -> str:
    return f"{'dump' if span.is_dump else 'run'} {span.number}"
