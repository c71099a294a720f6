"""Rewrites the files that share ticks, and withdraws each file whose fragments the others have.

Files overlap when a disk returns after its ticks were archived again. Each can then have fragments that the other
lacks, and files are immutable. The work follows from the catalogue and the gap records, so a new term resumes it.
"""

import asyncio
import contextlib
import itertools
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.archive_control.run.archivers import ArchiverPool, ArchiverView
from runctl.archive_control.run.catalogue import Catalogue
from runctl.archive_control.run.copies import CopyReconciler
from runctl.archive_control.run.overlap_planning import (
    FileContent,
    RewritePlan,
    assume_content,
    is_newer,
    list_missing_records,
    list_unique_ticks,
    plan_rewrite,
)
from runctl.archive_control.run.tasks import compute_available_bytes
from runctl.etcd.archive_tables import ARCHIVE_REBUILD
from runctl.etcd.store import StoreUnavailableError
from runctl.model.archive import (
    ArchiveFile,
    FileState,
    build_file_ranges,
    build_rewritten_name,
    expand_losses,
    get_creation_order,
    is_rewritten_name,
    iterate_log_ranges,
)
from runctl.model.health import format_names
from runctl.model.ticks import MIN_TICK
from runctl.model.timing import DISK_CALL_TIMEOUT_S, FILE_CHECK_TIMEOUT_S
from runctl.protocol.archive import CopyState, FileSource, WriteTask
from runctl.protocol.archive_history import FileLosses, ReadFileLosses
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.transport.errors import TransportError

_PASS_INTERVAL_S = 2.0
# The passes take at most this fraction of the time, however many files wait for an archiver.
_MAX_BUSY_FRACTION = 0.2


class _UndecidedError(Exception):
    """A file on which the decision depends is untrimmed or unreadable."""


@dataclass(eq=False)
class OverlapResolver:
    """Call `run` in a task."""

    _store: TermStore
    _membership: Membership
    _catalogue: Catalogue
    _pool: ArchiverPool
    _copies: CopyReconciler

    def __post_init__(self) -> None:
        self._sequence_numbers = itertools.count(1)
        # By name and SHA-256.
        self._contents: dict[tuple[str, str], FileContent] = {}

    async def run(self) -> None:
        await self._catalogue.find_conflicts()
        loop = asyncio.get_running_loop()
        while True:
            start_time = loop.time()
            with contextlib.suppress(StoreUnavailableError):
                await self.resolve_overlaps()
            await asyncio.sleep(
                min(DISK_CALL_TIMEOUT_S, _PASS_INTERVAL_S + (loop.time() - start_time) / _MAX_BUSY_FRACTION)
            )

    async def resolve_overlaps(self) -> None:
        # Each file that may need work, with the unlisted files that share its ticks.
        work: dict[ArchiveFile, list[ArchiveFile]] = {
            file: [] for file in await self._catalogue.list_conflicting_files()
        }
        for unlisted_file in self._copies.list_replaced_files():
            work[unlisted_file] = []
            for file in self._catalogue.list_conflicts(unlisted_file):
                work.setdefault(file, []).append(unlisted_file)
            await asyncio.sleep(0)
        work |= {file: [] for file in self._copies.list_damaged_replaced_files()}
        if not work:
            self._contents.clear()
        for file in sorted(work, key=lambda file: get_creation_order(file.name), reverse=True):
            with contextlib.suppress(_UndecidedError):
                if not await self._withdraw_if_redundant(file) and self._is_listed(file):
                    await self._rewrite_if_needed(file, work[file])
            await asyncio.sleep(0)

    def _is_listed(self, file: ArchiveFile) -> bool:
        return self._catalogue.files.get(file.name) == file

    def _list_neighbours(self, file: ArchiveFile) -> list[ArchiveFile]:
        """A lost file is left to its loss record, which a withdrawal would make final."""
        conflicts = self._catalogue.list_conflicts(file)
        return [
            other
            for other in self._catalogue.list_overlapping_files(file)
            if (other in conflicts or is_rewritten_name(other.name) or not self._is_listed(file))
            and other.name not in self._copies.lost_names
        ]

    async def _withdraw_if_redundant(self, file: ArchiveFile) -> bool:
        """The listed files that have worse records for some of its ticks must be withdrawn with it."""
        records = () if self._is_listed(file) else self._copies.releases.list_replacements(file)
        released = [FileContent(record, list(expand_losses(record.losses))) for record in records]
        withdrawn, contents, neighbours = [file], {}, {}
        for member in withdrawn:
            neighbours[member] = [await self._read_content(other) for other in self._list_neighbours(member)]
            if member in self._copies.list_damaged_replaced_files():
                content = contents[member] = assume_content(member, neighbours[member] + released)
            else:
                content = contents[member] = await self._read_content(member)
            withdrawn += [
                other.file
                for other in neighbours[member]
                if other.file not in withdrawn and list_missing_records(other, content)
            ]
        kept: dict[str, ArchiveFile] = {}
        for member in withdrawn:
            content, is_listed = contents[member], self._is_listed(member)
            holders = [
                other
                for other in neighbours[member]
                if other.file not in withdrawn
                and self._copies.is_protected(other.file)
                and (is_newer(other.file, member) or not is_listed)
            ]
            complete = [other for other in released if not is_listed and not list_missing_records(other, content)]
            if list_unique_ticks(content, holders + complete):
                return False
            kept |= {other.file.name: other.file for other in holders}
        return await self._commit_withdrawal(withdrawn, list(kept.values()))

    async def _commit_withdrawal(self, withdrawn: list[ArchiveFile], kept: list[ArchiveFile]) -> bool:
        """The copies that stay are read first, because they may have decayed since their last scrub."""
        for file in kept:
            views = [view for view in self._pool.list_holders(file) if view.is_current]
            if None in await asyncio.gather(*(self._read_gaps(view, file, needs_check=True) for view in views)):
                return False
        async with self._catalogue.lock:
            unlisted = self._copies.list_replaced_files() + self._copies.list_damaged_replaced_files()
            if not all(self._is_listed(file) and self._copies.is_protected(file) for file in kept):
                return False
            if not all((self._is_listed(file) or file in unlisted) and self._is_settled(file) for file in withdrawn):
                return False
            message = f"other files have the data of {format_names([file.name for file in withdrawn])}"
            await self._catalogue.commit_files(
                {file.name: replace(file, state=FileState.WITHDRAWN) for file in withdrawn},
                self._store.build_event_put("file_replaced", message),
            )
        return True

    async def _rewrite_if_needed(self, file: ArchiveFile, unlisted: list[ArchiveFile]) -> None:
        if self._is_rewriting():
            return
        neighbours = self._list_neighbours(file)
        newer = [await self._read_content(other) for other in neighbours if is_newer(other, file)]
        older = [await self._read_content(other) for other in neighbours if not is_newer(other, file)]
        older += [await self._read_content(other) for other in unlisted]
        if plan := plan_rewrite(await self._read_content(file), newer, older):
            async with self._catalogue.lock:
                if neighbours == self._list_neighbours(file) and not self._is_rewriting():
                    self._assign_rewrite(file, plan)

    def _is_rewriting(self) -> bool:
        """A plan depends on the result of the previous one."""
        return any(isinstance(task, WriteTask) and task.sources for task in self._pool.list_awaited_tasks()) or any(
            view.is_current and name in view.copies and view.copies[name].state is CopyState.STAGED
            for name in filter(is_rewritten_name, self._catalogue.unsettled_names)
            for view in self._pool.views.values()
        )

    def _assign_rewrite(self, file: ArchiveFile, plan: RewritePlan) -> None:
        ranges, source_files = build_file_ranges(plan.ranges), {source for source, _ in plan.sources}
        idle = [view for view in self._pool.list_available_views() if not view.task]
        view = min(idle, key=lambda view: (view.has_failed_recently, view.is_slow, -view.free_bytes), default=None)
        if view is None or view.free_bytes < file.size_bytes:
            return
        sources = tuple(
            FileSource(
                source.name,
                tuple(holder.member.node.address for holder in self._pool.list_holders(source) if holder.is_current),
                build_file_ranges(source_ranges),
            )
            for source, source_ranges in plan.sources
        )
        task = WriteTask(
            name=build_rewritten_name(file.name, self._store.term, next(self._sequence_numbers)),
            stream=file.stream,
            ranges=ranges,
            run_numbers=tuple(sorted({number for source in source_files for number in source.run_numbers})),
            dump_numbers=tuple(sorted({number for source in source_files for number in source.dump_numbers})),
            max_bytes=min(compute_available_bytes(view, ranges), 2 * sum(source.size_bytes for source in source_files)),
            sources=sources,
        )
        if task.max_bytes > 0:
            view.assign_task(task)

    def _is_settled(self, file: ArchiveFile) -> bool:
        """Until its ticks are trimmed, readers take them from the logs, which can still record them as lost."""
        copies, is_recovering = self._copies, self._store.mirror.get_view(ARCHIVE_REBUILD).get() is not None
        return (
            not is_recovering
            and file.name not in copies.lost_names
            and all(
                end_tick <= copies.trimmed_ticks.get((slot, stream), MIN_TICK)
                for slot, stream, _, end_tick in iterate_log_ranges(file.stream, file.ranges)
            )
        )

    async def _read_content(self, file: ArchiveFile) -> FileContent:
        key, holders = (file.name, file.sha256), [view for view in self._pool.list_holders(file) if view.is_current]
        if not holders or not self._is_settled(file):
            raise _UndecidedError
        for view in holders:
            if key not in self._contents and (reply := await self._read_gaps(view, file, needs_check=False)):
                self._contents[key] = FileContent(file, reply.losses)
        if key not in self._contents:
            raise _UndecidedError
        # The entry can have gained a mark or restored ranges.
        self._contents[key].file = file
        await asyncio.sleep(0)
        return self._contents[key]

    async def _read_gaps(self, view: ArchiverView, file: ArchiveFile, needs_check: bool) -> FileLosses | None:
        request = ReadFileLosses(file.name, needs_check)
        timeout_s = FILE_CHECK_TIMEOUT_S if needs_check else DISK_CALL_TIMEOUT_S
        try:
            return await self._membership.call_member(view.member.node.name, request, timeout_s)
        except TransportError:
            return None
