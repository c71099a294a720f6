"""Finds archive files and their copies, by tick, name, run or dump."""

import zlib
from collections.abc import Callable
from dataclasses import dataclass

from runctl.archive_control.planning import Span, list_overlapping_spans
from runctl.archive_control.run.archivers import ArchiverPool
from runctl.archive_control.run.catalogue import Catalogue
from runctl.archive_control.run.earlier_files import EarlierFiles
from runctl.archive_control.run.losses import ArchiveLossRecorder
from runctl.archive_control.span_history import SpanHistory
from runctl.etcd.store import StoreUnavailableError
from runctl.model.archive import ArchiveFile, FileState
from runctl.model.health import format_names
from runctl.protocol.archive import (
    CopyLocation,
    CopyState,
    FileLocation,
    FileLocationList,
    FileSelection,
    GetArchiveFiles,
    LocateArchivedTick,
    TickLocation,
)
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.runs.tables import DUMPS, RUNS
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError

_PAGE_SIZE = 500


@dataclass(eq=False)
class FileLookup:
    catalogue: Catalogue
    history: SpanHistory
    _pool: ArchiverPool
    _losses: ArchiveLossRecorder
    _work: WorkQueue
    _earlier_files: EarlierFiles
    _is_catalogue_complete: Callable[[], bool] = lambda: True

    def add_handlers(self, router: Router) -> None:
        router.add(LocateArchivedTick, self._locate_tick)
        router.add(GetArchiveFiles, self._list_files)

    async def _locate_tick(self, _: Connection, request: LocateArchivedTick) -> TickLocation:
        await self.catalogue.loaded.wait()
        await self._pool.wait_for_first_inventories()
        lost_names = self._losses.get_losses()
        file, next_tick = self.catalogue.locate_tick(request.slot, request.stream, request.tick, lost_names)
        if file:
            file, next_tick = self._earlier_files.locate_tick(file, request.slot, request.tick)
        if file and self._losses.has_unlisted_loss(request.slot, request.stream, request.tick):
            self._check_returned_file(file)
        next_loss = self._losses.find_next_loss(request.slot, request.stream, request.tick, has_file=file is not None)
        is_lost = next_loss is not None and next_loss.start_tick <= request.tick
        if file and file.name not in lost_names and is_lost:
            # The loss is that of another file, which has been released. `file` has only a gap record there.
            file = None
        elif file and file.name in lost_names and not is_lost:
            end_tick = self._losses.find_release_end(file, request.slot, request.tick)
            file, next_tick = (file, next_tick) if end_tick is None else (None, end_tick)
        undecided_tick = self._losses.find_undecided_tick(request.slot, request.stream, request.tick)
        return TickLocation(self._locate_file(file) if file else None, next_tick, next_loss, undecided_tick)

    async def _list_files(self, _: Connection, request: GetArchiveFiles) -> FileLocationList:
        await self.catalogue.loaded.wait()
        await self._pool.wait_for_first_inventories()
        self._check_catalogue()
        files = await self.select_files(request.selection) if request.selection else self.catalogue.files
        names = sorted(
            name for name, file in files.items() if name > request.after_name and file.state is FileState.STORED
        )
        locations = [self._locate_file(files[name]) for name in names[:_PAGE_SIZE]]

        def add_overlapping_files(index: int) -> None:
            locations[index].overlapping_files = self.list_conflicting_names(locations[index].file)

        await self._work.run_for_keys(add_overlapping_files, range(len(locations)), WorkPriority.ARCHIVE)
        return FileLocationList(locations)

    def list_conflicting_names(self, file: ArchiveFile) -> list[str]:
        """Return the files with which `file` is to be rewritten. A lost file cannot be."""
        conflicts = self.catalogue.list_conflicts(file) if file.state is FileState.STORED else []
        lost_names = self._losses.get_losses() if conflicts else ()
        return [other.name for other in conflicts if other.name not in lost_names and file.name not in lost_names]

    def _check_catalogue(self) -> None:
        if not self._is_catalogue_complete():
            raise RefusedError(
                "the files are not known yet, because etcd was older than the cluster and too few archivers have "
                "answered since; see `runctl status`",
                "unavailable",
            )

    def _check_returned_file(self, file: ArchiveFile) -> None:
        """Refuse a read of `file`, whose losses are not indexed yet, unless every copy has failed its check."""
        copies = [view.copies[file.name] for view in self._pool.views.values() if file.name in view.copies]
        if any(copy.state is not CopyState.DAMAGED or copy.read_error for copy in copies):
            raise RefusedError(
                f"archive file {file.name} has returned after a recovery of etcd, and has not been checked yet; "
                "try again, or see `runctl status`",
                "unavailable",
            )

    def _locate_file(self, file: ArchiveFile) -> FileLocation:
        copies = []
        for view in self._pool.list_holders(file):
            assert view.report
            node = view.member.node
            copies.append(
                CopyLocation(node.server.name, node.address, f"{view.report.directory}/{file.name}", view.is_current)
            )
        if not copies and (servers := self._pool.list_loading_servers()):
            raise RefusedError(
                f"the copies of {file.name} are not known yet, because the archivers of servers "
                f"{format_names(servers)} have sent no inventory to this controller; try again",
                "unavailable",
            )
        # Readers try the first copy first, so the order spreads the files over their holders.
        first_index = zlib.crc32(file.name.encode()) % max(1, len(copies))
        return FileLocation(file, copies[first_index:] + copies[:first_index])

    async def select_spans(self, selection: FileSelection) -> list[Span]:
        records = [("run", number, RUNS.build_key(number)) for number in sorted(set(selection.run_numbers))]
        records += [("dump", number, DUMPS.build_key(number)) for number in sorted(set(selection.dump_numbers))]
        try:
            await self.history.refresh_spans()
        except StoreUnavailableError as error:
            raise RefusedError(f"cannot read the run records from etcd: {error}", "unavailable") from error
        selected: list[Span] = []
        for kind, number, key in records:
            spans = self.history.get_spans(key)
            if spans is None:
                raise RefusedError(f"there is no {kind} {number}; see `runctl get {kind}s`", "not_found")
            selected += spans
        return selected

    async def select_files(self, selection: FileSelection) -> dict[str, ArchiveFile]:
        self._check_catalogue()
        spans = await self.select_spans(selection)
        files = self.catalogue.files
        for name in selection.names:
            if name not in files:
                raise RefusedError(f"the catalogue has no file {name[:200]!r}; see `runctl get files`", "not_found")
        selected = {name: files[name] for name in selection.names}

        def select_if_overlapping(name: str) -> None:
            if name in files and list_overlapping_spans(files[name], spans):
                selected[name] = files[name]

        await self._work.run_for_keys(select_if_overlapping, files if spans else (), WorkPriority.ARCHIVE)
        return selected
