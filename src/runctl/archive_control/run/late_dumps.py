"""Tells the cells which of their trimmed ticks the archive has as `not_requested`.

A cell asks when a dump is recorded after its logs have forgotten that, and does not settle the dump without the answer.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from runctl.archive_control.planning import subtract_log_ranges
from runctl.archive_control.run.archivers import ArchiverPool
from runctl.archive_control.run.catalogue import Catalogue
from runctl.archive_control.run.copies import CopyReconciler
from runctl.archive_control.run.overlap_planning import FileContent, group_log_ranges
from runctl.model.archive import ArchiveFile, FileState, expand_losses, iterate_log_ranges
from runctl.model.blocks import LogRange
from runctl.model.identifiers import CellId
from runctl.model.ticks import clip_ranges
from runctl.model.timing import DISK_CALL_TIMEOUT_S, SCAN_INTERVAL_S
from runctl.protocol.archive import ReportArchivedSkips
from runctl.protocol.archive_history import ReadFileLosses
from runctl.reconciliation.servers.membership import Membership
from runctl.transport.errors import TransportError, UnreachableError


@dataclass(eq=False)
class SkipFinder:
    """Call `run` in a task."""

    _membership: Membership
    _catalogue: Catalogue
    _pool: ArchiverPool
    _copies: CopyReconciler
    _is_catalogue_complete: Callable[[], bool]
    _call_cell: Callable[[CellId, ReportArchivedSkips], Awaitable[object]]

    def __post_init__(self) -> None:
        # A cell repeats its questions in each plan.
        self.questions: dict[CellId, list[LogRange]] = {}

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SCAN_INTERVAL_S)
            questions, self.questions = self.questions, {}
            for cell, ranges in sorted(questions.items()):
                if ranges and self._is_catalogue_complete() and not self._copies.is_awaiting_release_logs():
                    with contextlib.suppress(TransportError):
                        await self._call_cell(cell, ReportArchivedSkips(ranges, await self._find_skips(ranges)))

    async def _find_skips(self, ranges: list[LogRange]) -> list[LogRange]:
        """A file without a copy has its own loss record, and a release record may lack its gaps. Neither is a skip."""
        asked, start_tick = group_log_ranges(ranges), min(part.start_tick for part in ranges)
        end_tick, contents = max(part.end_tick for part in ranges), []

        def is_asked(file: ArchiveFile) -> bool:
            return any(part.start_tick < end_tick and start_tick < part.end_tick for part in file.ranges) and any(
                clip_ranges(asked.get((slot, stream), ()), *ticks)
                for slot, stream, *ticks in iterate_log_ranges(file.stream, file.ranges)
            )

        records = self._copies.releases.logged_files
        for name, file in (records | self._catalogue.files).items():
            if file.state is not FileState.WITHDRAWN and name not in self._copies.lost_names and is_asked(file):
                is_logged = name in records and (name not in self._catalogue.files or file.state is FileState.RELEASED)
                record = records[name] if is_logged else None
                contents.append(
                    FileContent(record, list(expand_losses(record.losses))) if record else await self._read_file(file)
                )
            await asyncio.sleep(0)
        held = [part for content in contents for part in content.ranges]
        unskipped = subtract_log_ranges(ranges, group_log_ranges(held))
        unskipped += [part for content in contents for part in content.requested]
        return subtract_log_ranges(ranges, group_log_ranges(unskipped))

    async def _read_file(self, file: ArchiveFile) -> FileContent:
        for view in self._pool.list_holders(file):
            with contextlib.suppress(TransportError):
                request = ReadFileLosses(file.name)
                reply = await self._membership.call_member(view.member.node.name, request, DISK_CALL_TIMEOUT_S)
                return FileContent(file, reply.losses)
        raise UnreachableError(f"no archiver has returned the gap records of {file.name}")
