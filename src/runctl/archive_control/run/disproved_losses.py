"""Cancels the indexed losses of ticks whose fragments an archive file has.

Suppose that etcd and the storage disks are lost while a file's archivers lack their volumes. The rebuilt log records
the file's ticks as lost, and a new file gets those gap records. When the volumes return, the old file is catalogued
with these ticks as its `restored_ranges`, so readers prefer it. The losses leave the index once they are trimmed,
because until then readers take them from the log. `OverlapResolver` then rewrites the two files.

The same applies to a withdrawn file whose ticks are lost underground before they are archived again. So its copies are
deleted only after it has been compared with the losses that the index had at its trim.

Nothing of this is remembered except `restored_ranges`, so a new term, a recovery and a restore all repeat the check.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from runctl.archive_control.planning import collect_log_ranges, subtract_log_ranges
from runctl.archive_control.run.archivers import ArchiverPool
from runctl.archive_control.run.catalogue import Catalogue
from runctl.archive_control.run.copies import CopyReconciler
from runctl.archive_control.run.overlap_planning import group_log_ranges
from runctl.archive_control.span_history import iterate_entries
from runctl.etcd.archive_tables import ARCHIVE_REBUILD
from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.etcd.store import ABSENT_REVISION, StoreUnavailableError, Transaction
from runctl.model.archive import ArchiveFile, FileState, build_file_ranges, iterate_log_ranges
from runctl.model.blocks import LogId, LogRange
from runctl.model.gaps import Gap, list_gap_ranges, remove_overlaps
from runctl.model.identifiers import Stream
from runctl.model.ticks import MIN_TICK, TickRange, TickSet, clip_ranges, subtract_ranges
from runctl.model.timing import DISK_CALL_TIMEOUT_S, FILE_CHECK_TIMEOUT_S, SCAN_INTERVAL_S
from runctl.protocol.archive import StreamRanges
from runctl.protocol.archive_history import ReadFileLosses
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.tables import REGISTRY_VERSION
from runctl.transport.errors import TransportError

# While a withdrawn file is untrimmed, its ticks can be recorded as lost at any time.
_WITHDRAWN_CHECK_INTERVAL_S = 5.0


class _IndexedLoss(NamedTuple):
    gap: Gap
    revision: int


@dataclass(eq=False)
class LossCanceller:
    """Call `run` in a task."""

    _store: TermStore
    _membership: Membership
    _catalogue: Catalogue
    _pool: ArchiverPool
    _copies: CopyReconciler

    def __post_init__(self) -> None:
        self._losses: dict[LogId, list[_IndexedLoss]] = {}
        # By file name, the indexed losses within the file's ranges that it may still disprove.
        self._candidates: dict[str, list[LogRange]] = {}
        # The gap records of each file that has been read, by name and SHA-256.
        self._file_gaps: dict[tuple[str, str], dict[LogId, list[TickRange]]] = {}
        # The state for which `_candidates` was computed.
        self._inputs: object = None

    def request_check(self) -> None:
        self._inputs = None
        self._copies.redundant_names = set()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SCAN_INTERVAL_S)
            with contextlib.suppress(StoreUnavailableError):
                await self.cancel_losses()

    async def cancel_losses(self) -> None:
        mirror = self._store.mirror
        if mirror.get_view(ARCHIVE_REBUILD).get() is not None:
            # The recovery is still adding losses.
            self.request_check()
            return
        replaced = {file.name: file for file in self._copies.list_replaced_files()}
        withdrawn_names = self._list_withdrawn_names()
        trimmed_names = withdrawn_names - self._catalogue.untrimmed_files.keys()
        period = (
            asyncio.get_running_loop().time() // _WITHDRAWN_CHECK_INTERVAL_S
            if withdrawn_names != trimmed_names
            else None
        )
        inputs = (
            mirror.get_view(REGISTRY_VERSION).get(),
            self._copies.found_file_count,
            set(replaced),
            trimmed_names,
            period,
        )
        if inputs != self._inputs:
            self._inputs = inputs
            try:
                await self._find_candidates(replaced.values())
            except StoreUnavailableError:
                self.request_check()
                raise
        for name in sorted(self._candidates):
            file = self._catalogue.files.get(name) or replaced.get(name)
            if file is None or file.state is FileState.RELEASED or await self._examine_file(file):
                del self._candidates[name]
            if self._inputs is None:
                return
            await asyncio.sleep(0)
        if self._inputs == inputs:
            self._copies.redundant_names = trimmed_names - self._candidates.keys()

    def _list_withdrawn_names(self) -> set[str]:
        return {
            name
            for name in self._catalogue.withdrawn_names
            if any(name in view.copies for view in self._pool.views.values())
        }

    async def _find_candidates(self, replaced: Iterable[ArchiveFile]) -> None:
        losses: defaultdict[LogId, list[_IndexedLoss]] = defaultdict(list)
        async for key, value, revision in iterate_entries(self._store.etcd, LOSSES, LOSSES.prefix):
            if not (loss := LOSSES.decode(value or b"")).lost_ticks:
                losses[parse_log_key(LOSSES, key)].append(_IndexedLoss(loss, revision))
        lost_ticks = {log: TickSet(list_gap_ranges(loss.gap for loss in entries)) for log, entries in losses.items()}
        stream_ticks = {
            stream: TickSet(part for log, ticks in lost_ticks.items() if log[1] is stream for part in ticks.ranges)
            for stream in Stream
        }
        self._losses, self._candidates = losses, {}
        if not losses:
            return
        for file in [*self._catalogue.files.values(), *replaced]:
            if stream_ticks[file.stream].list_present_ranges(file.start_tick, file.stop_tick):
                self._candidates[file.name] = [
                    LogRange(slot, stream, *ticks)
                    for slot, stream, start_tick, end_tick in iterate_log_ranges(file.stream, file.ranges)
                    if (slot, stream) in lost_ticks
                    for ticks in lost_ticks[slot, stream].list_present_ranges(start_tick, end_tick)
                ]
            await asyncio.sleep(0)

    async def _examine_file(self, file: ArchiveFile) -> bool:
        """Return whether `file` needs no further examination."""
        disproved = await self._list_disproved_ranges(file, needs_check=False) if self._candidates[file.name] else []
        restored = collect_log_ranges([StreamRanges(file.stream, file.restored_ranges)])
        if disproved and (file.state is FileState.WITHDRAWN or subtract_log_ranges(disproved, restored)):
            # A damaged table of gap records must not cancel a real loss.
            disproved = await self._list_disproved_ranges(file, needs_check=True)
            if disproved and not await self._commit_restored_ranges(file, disproved):
                return False
        if disproved:
            await self._remove_trimmed_losses(disproved)
        return disproved == []

    async def _list_disproved_ranges(self, file: ArchiveFile, needs_check: bool) -> list[LogRange] | None:
        """Return None if no archiver returns the file's gap records."""
        key = file.name, file.sha256
        if needs_check:
            self._file_gaps.pop(key, None)
        request, timeout_s = (
            ReadFileLosses(file.name, needs_check),
            FILE_CHECK_TIMEOUT_S if needs_check else DISK_CALL_TIMEOUT_S,
        )
        for view in self._pool.list_holders(file):
            if view.is_current and key not in self._file_gaps:
                with contextlib.suppress(TransportError):
                    reply = await self._membership.call_member(view.member.node.name, request, timeout_s)
                    self._file_gaps[key] = group_log_ranges(
                        LogRange(slot, stream, gap.start_tick, gap.end_tick)
                        for slot, stream, gap in reply.losses
                        if not gap.lost_ticks
                    )
        if key not in self._file_gaps:
            return None
        return subtract_log_ranges(self._candidates[file.name], self._file_gaps[key])

    async def _commit_restored_ranges(self, file: ArchiveFile, disproved: list[LogRange]) -> bool:
        """Return False if the file's entry has changed since it was read."""
        restored = group_log_ranges([*iterate_log_ranges(file.stream, file.restored_ranges), *disproved])
        ranges = build_file_ranges(LogRange(*log, *ticks) for log, parts in restored.items() for ticks in parts)
        async with self._catalogue.lock:
            entry = self._catalogue.files.get(file.name)
            if entry != file and (entry or file not in self._copies.list_replaced_files()):
                return False
            message = f"{file.name} has data that was recorded as lost, so that loss is cancelled"
            event_puts = self._store.build_event_put("loss_cancelled", message)
            await self._catalogue.commit_files(
                {file.name: replace(file, state=FileState.STORED, restored_ranges=ranges)}, event_puts
            )
        return True

    async def _remove_trimmed_losses(self, disproved: list[LogRange]) -> None:
        commits = []
        for log, ranges in group_log_ranges(disproved).items():
            if trimmed := clip_ranges(ranges, MIN_TICK, self._copies.trimmed_ticks.get(log, MIN_TICK)):
                commits.append(self._store.commit(_build_removal(log, self._losses[log], trimmed)))
        if commits:
            # Whatever the outcomes are, the index is read again.
            self.request_check()
            await asyncio.gather(*commits)


def _build_removal(log: LogId, losses: list[_IndexedLoss], ranges: list[TickRange]) -> Transaction:
    """Return the transaction that removes the ticks of the sorted `ranges` from the log's entries."""
    touched = [loss for loss in losses if loss.gap.start_tick <= ranges[-1][1] and ranges[0][0] < loss.gap.end_tick]
    revisions = {LOSSES.build_key(*log, loss.gap.start_tick): loss.revision for loss in touched}
    puts = {
        LOSSES.build_key(*log, ticks[0]): LOSSES.encode(Gap(*ticks, gap.reason))
        for gap in remove_overlaps(sorted(loss.gap for loss in touched))
        for ticks in subtract_ranges([(gap.start_tick, gap.end_tick)], ranges)
    }
    compares = dict.fromkeys(puts, ABSENT_REVISION) | revisions
    return Transaction(compares, puts, [key for key in revisions if key not in puts])
