"""Recovers from the archivers what an older store has forgotten about trimmed ticks: their releases and their losses.

Invariant: a trimmed tick that ARCHIVE_REBUILD does not leave unexamined is in a catalogued file, in ARCHIVE_LOSSES, or
was released. The losses that its file lists are in the loss index.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.archive_control.planning import collect_log_ranges, subtract_log_ranges
from runctl.archive_control.run.archivers import ArchiverPool, ArchiverView
from runctl.archive_control.run.catalogue import Catalogue
from runctl.archive_control.run.copies import CopyReconciler
from runctl.archive_control.run.disproved_losses import LossCanceller
from runctl.archive_control.run.duplicates import DuplicateRemover
from runctl.archive_control.run.losses import ArchiveLossRecorder
from runctl.archive_control.run.overlap_planning import FileContent, group_log_ranges
from runctl.archive_control.run.skipped_ticks import derive_losses
from runctl.archive_control.span_history import KEYS_PER_TRANSACTION
from runctl.etcd.archive_tables import ARCHIVE_REBUILD, UNLISTED_PREFIX
from runctl.etcd.store import ABSENT_REVISION, Outcome, StoreUnavailableError, Transaction
from runctl.model.archive import (
    ArchiveFile,
    ArchiveLoss,
    ArchiveRebuild,
    FileState,
    build_archive_rebuild,
    build_file_ranges,
    expand_losses,
    has_common_ticks,
    is_rewritten_name,
    iterate_log_ranges,
)
from runctl.model.blocks import LogId, LogRange
from runctl.model.gaps import GapReason, LogGap
from runctl.model.identifiers import CellId, Stream
from runctl.model.ticks import MIN_TICK, TickRange, clip_ranges
from runctl.model.timing import DISK_CALL_TIMEOUT_S, SCAN_INTERVAL_S
from runctl.protocol.archive import CopyState, RestoredLogs, RestoreRemovedLogs, StreamRanges
from runctl.protocol.archive_history import ReadFileLosses
from runctl.protocol.storage import Trim
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.restoration import plan_missing_losses
from runctl.runs.tables import REBUILD
from runctl.transport.errors import TransportError, UnreachableError


@dataclass(eq=False)
class ArchiveRecovery:
    """Call `run` in a task."""

    _store: TermStore
    _membership: Membership
    _catalogue: Catalogue
    _pool: ArchiverPool
    _copies: CopyReconciler
    _losses: ArchiveLossRecorder
    _call_cell: Callable[[CellId, RestoreRemovedLogs], Awaitable[RestoredLogs]]

    def __post_init__(self) -> None:
        self._view = self._store.mirror.get_view(ARCHIVE_REBUILD)
        self._releases = self._copies.releases
        self._duplicates = DuplicateRemover(self._catalogue, self._pool, self._copies, self._losses)
        self.loss_canceller = LossCanceller(self._store, self._membership, self._catalogue, self._pool, self._copies)
        self._losses_by_file: dict[str, list[LogGap]] = {}
        # The files whose ticks have been removed from the losses without a file.
        self._subtracted_names: set[str] = set()
        # The untrimmed files that need no further recovery.
        self._examined_names: set[str] = set()
        self._has_catalogued_files = False
        self._compared_return_count: int | None = None

    @property
    def is_catalogue_complete(self) -> bool:
        return self._has_catalogued_files or self._view.get() is None

    def get_rebuild_revision(self) -> int:
        return self._view.get_revision() if self.is_catalogue_complete else ABSENT_REVISION

    def list_released_ranges(self) -> list[StreamRanges]:
        return [] if self._view.get() is None else self._releases.list_verified_ranges()

    def list_claimed_ranges(self) -> list[StreamRanges]:
        return [] if self._view.get() is None else self._releases.list_ranges()

    async def reconcile_catalogue(self) -> None:
        """Reconcile the files with their copies, releases and losses. Call it with the catalogue's lock."""
        member_count = len(self._pool.list_members())
        current = [view for view in self._pool.views.values() if view.is_current]
        read_count = self._count_read_logs()
        files = [file for name in sorted(self._catalogue.unsettled_names) if (file := self._catalogue.files.get(name))]
        self._releases.add_files(file for file in files if file.state is FileState.RELEASED)
        await self._repeat_releases(files)
        self._copies.lost_names = set(self._losses.get_losses())
        await self._copies.reconcile_copies()
        await self._duplicates.remove_duplicates(self._copies.overlapping_names)
        # One silent archiver may hold a file's last copy, if another has lost its disk.
        if not self.is_catalogue_complete and read_count >= member_count:
            await self._duplicates.remove_released_duplicates()
            await self._catalogue_vanished_files()
            self._has_catalogued_files = True
        # The cells restore trims from a vanished file's entry. Before that, it can seem replaced, or only partly lost.
        can_assess_files = self._view.get() is None or self._copies.are_trims_known or not self._releases.vanished_files
        if can_assess_files and self._needs_releases() and read_count >= member_count:
            await self._withdraw_replaced_files()
        if can_assess_files and (self._view.get() is None or read_count == len(current)):
            await self._losses.reconcile_losses(self._restore_returned_losses)
        await self._update_unlisted_losses(have_all_answered=read_count >= member_count)

    async def run(self) -> None:
        while True:
            await self._releases.read_logs()
            await self._releases.replicate_logs()
            if (rebuild := self._view.get()) is not None and self._has_catalogued_files:
                with contextlib.suppress(StoreUnavailableError, TransportError):
                    await self._examine_trimmed_ticks(rebuild)
            elif rebuild is None and self._copies.are_trims_known:
                await self._resume_for_removed_logs()
            await asyncio.sleep(SCAN_INTERVAL_S)

    async def _resume_for_removed_logs(self) -> None:
        """Repeat the archive's recovery if a file has returned whose slots are removed, and have no log any more."""
        self._examined_names.intersection_update(self._catalogue.untrimmed_files)
        for name in sorted(self._catalogue.untrimmed_files.keys() - self._examined_names):
            file = self._catalogue.untrimmed_files.get(name)
            if file and file.state is FileState.STORED and self._has_untrimmed_removed_log(file):
                is_underground = await self._copies.is_underground(file)
                if is_underground is None:
                    return
                # A trim during the query also takes the records out of the log.
                if not is_underground and self._has_untrimmed_removed_log(file):
                    key, rebuild = ARCHIVE_REBUILD.prefix, build_archive_rebuild(self._copies.trimmed_ticks)
                    transaction = Transaction({key: ABSENT_REVISION}, {key: ARCHIVE_REBUILD.encode(rebuild)})
                    if (await self._store.commit(transaction)).outcome is Outcome.APPLIED:
                        self._examined_names.add(name)
                    return
            self._examined_names.add(name)
            await asyncio.sleep(0)

    def _has_untrimmed_removed_log(self, file: ArchiveFile) -> bool:
        slots = self._membership.spec.slots_by_id
        return any(
            slot not in slots and start_tick >= self._copies.trimmed_ticks.get((slot, stream), MIN_TICK)
            for slot, stream, start_tick, _ in iterate_log_ranges(file.stream, file.ranges)
        )

    def _count_read_logs(self) -> int:
        return sum(view.is_current and self._releases.has_read_log(view) for view in self._pool.views.values())

    def _needs_releases(self) -> bool:
        """An archiver that returns can show that a lost file, or ticks without a file, were released."""
        return self._view.get() is not None or bool(self._losses.get_losses())

    async def _repeat_releases(self, files: list[ArchiveFile]) -> None:
        """A copy that may be intact is kept, because an operator may have put it back since."""
        released = [
            file
            for file in files
            if file.state is FileState.STORED
            and self._releases.has_record(file)
            and not self._copies.may_have_intact_copy(file)
            and (self._needs_releases() or self._copies.has_no_usable_copy(file))
        ]
        await self._commit_states(released, FileState.RELEASED)

    async def _catalogue_vanished_files(self) -> None:
        """Without an entry, the ticks of a file on an unmounted volume become losses that its return cannot cancel."""
        released = collect_log_ranges(self._releases.list_ranges())
        for _, file in sorted(self._releases.vanished_files.items(), reverse=True):
            unreleased = subtract_log_ranges(iterate_log_ranges(file.stream, file.ranges), released)
            uncovered = _subtract_files(unreleased, self._catalogue.list_overlapping_files(file))
            if uncovered and file.name not in self._catalogue.files:
                await self._catalogue.commit_files({file.name: file})
            await asyncio.sleep(0)

    async def _withdraw_replaced_files(self) -> None:
        """An older catalogue can list a file that has since been withdrawn, and archived under another name."""
        # The comparison is expensive, so it is repeated for a lost file only when it can have another result.
        return_count = self._copies.returned_file_count
        is_compared = self._view.get() is None and return_count == self._compared_return_count
        losses = self._losses.get_losses() if is_compared else {}
        files = [
            file
            for file in self._copies.underreplicated_files
            if self._has_no_copy(file) and not (file.name in losses and losses[file.name].reason.is_loss)
        ]
        if not files:
            return
        copies = [copy for view in self._pool.views.values() for copy in view.copies.values()]
        published = [copy.file for copy in copies if copy.state is CopyState.PUBLISHED]
        covered, replaced = collect_log_ranges([*published, *self._releases.list_ranges()]), []
        for file in filter(self._copies.is_partly_trimmed, files):
            is_covered = not subtract_log_ranges(self._losses.iterate_trimmed_ranges(file), covered)
            if is_covered and await self._are_restored_fragments_copied(file, published):
                replaced.append(file)
            await asyncio.sleep(0)
        await self._commit_states(replaced, FileState.WITHDRAWN)
        self._compared_return_count = return_count

    async def _are_restored_fragments_copied(self, file: ArchiveFile, published: list[ArchiveFile]) -> bool:
        """Until a rewrite has copied the fragments of `file.restored_ranges`, other files have gap records for them."""
        remaining = list(iterate_log_ranges(file.stream, file.restored_ranges))
        if not remaining:
            return True
        # A release record of 0.3.0 has no gap records, and that release rewrote no file.
        released = [record for record in self._releases.logged_files.values() if is_rewritten_name(record.name)]
        for other in {other.name: other for other in (*released, *published) if has_common_ticks(file, other)}.values():
            gaps: list[LogGap] | None = list(expand_losses(other.losses))
            if other in published:
                gaps = await self._read_gap_records(other, self._pool.list_holders(other))
            if gaps is not None:
                remaining = subtract_log_ranges(remaining, group_log_ranges(FileContent(other, gaps).fragments))
        return not remaining

    def _has_no_copy(self, file: ArchiveFile) -> bool:
        return not any(file.name in view.copies for view in self._pool.views.values())

    async def _commit_states(self, files: list[ArchiveFile], state: FileState) -> None:
        for index in range(0, len(files), KEYS_PER_TRANSACTION):
            batch, losses = files[index : index + KEYS_PER_TRANSACTION], self._losses.get_losses()
            # In the opposite order, the release would make a `pending` loss final.
            await self._commit_losses({file.name: None for file in batch if file.name in losses})
            await self._catalogue.commit_files({file.name: replace(file, state=state) for file in batch})

    async def _examine_trimmed_ticks(self, rebuild: ArchiveRebuild) -> None:
        revision, has_all_trims = self._view.get_revision(), self._store.mirror.get_view(REBUILD).get() is None
        if has_all_trims:
            await self._restore_removed_logs()
        trimmed_ticks = dict(self._copies.trimmed_ticks)
        if unexamined := rebuild.list_unexamined_ranges(trimmed_ticks):
            await self._restore_file_losses({(part.slot, part.stream): [part[2:]] for part in unexamined})
            async with self._catalogue.lock:
                await self._record_unlisted_ticks(unexamined)
        key = ARCHIVE_REBUILD.prefix
        if has_all_trims:
            async with self._catalogue.lock:
                await self._catalogue_untrimmed_releases()
                # After the recovery, `verify` would report the ticks of a `pending` loss as unreadable.
                await self._update_unlisted_losses(self._count_read_logs() >= len(self._pool.list_members()))
            await self._store.commit(Transaction({key: revision}, deletes=[key]))
        elif unexamined:
            value = ARCHIVE_REBUILD.encode(build_archive_rebuild(trimmed_ticks))
            await self._store.commit(Transaction({key: revision}, {key: value}))
        self._losses_by_file.clear()

    async def _restore_removed_logs(self) -> None:
        """No cell rebuilds a log that is neither in a recent run or dump nor on a storage node."""
        files = [file for file in self._catalogue.untrimmed_files.values() if file.state is not FileState.WITHDRAWN]
        spec, trims = self._membership.spec, defaultdict[CellId, list[Trim]](list)
        for log, ranges in sorted(collect_log_ranges([*files, *self._releases.list_ranges()]).items()):
            tick = max(end_tick for _, end_tick in ranges)
            if tick > self._copies.trimmed_ticks.get(log, MIN_TICK):
                trims[spec.find_slot_cell(log[0])].append(Trim(*log, tick))
        for cell, cell_trims in trims.items():
            reply = await self._call_cell(cell, RestoreRemovedLogs(cell_trims))
            await self._store.mirror.wait_for_revision(reply.trims_revision)

    async def _restore_file_losses(self, ranges_by_log: Mapping[LogId, list[TickRange]]) -> None:
        for file in list(self._catalogue.files.values()):
            is_unread = file.state is FileState.STORED and file.name not in self._losses_by_file
            if is_unread and _has_overlap(file, ranges_by_log):
                file_losses = await self._read_file_losses(file, self._pool.list_holders(file))
                if file_losses is None and file.name not in self._losses.get_losses():
                    raise UnreachableError(f"no archiver has returned the losses of {file.name}")
                self._losses_by_file[file.name] = file_losses or []
            await asyncio.sleep(0)
        losses = [loss for losses in self._losses_by_file.values() for loss in losses]
        released = [loss for file in self._releases.logged_files.values() for loss in self._list_logged_losses(file)]
        losses += [
            loss
            for loss in released
            if clip_ranges(ranges_by_log.get((loss.slot, loss.stream), ()), loss.gap.start_tick, loss.gap.end_tick)
        ]
        await self._index_losses(losses)

    async def _restore_returned_losses(self, file: ArchiveFile) -> bool:
        """Index the losses of a file that a recovery could not read. Return False if it cannot be read now either."""
        if file.name in self._catalogue.files and file.state is FileState.STORED:
            holders = [view for view in self._pool.list_holders(file) if view.is_current]
            losses = await self._read_file_losses(file, holders)
        else:
            losses = self._list_logged_losses(self._releases.logged_files.get(file.name, file))
        await self._index_losses(losses or [])
        return losses is not None

    def _list_logged_losses(self, file: ArchiveFile) -> list[LogGap]:
        return self._copies.earlier_files.remove_disproved_gaps(file, expand_losses(file.losses)) if file.losses else []

    async def _index_losses(self, gaps: list[LogGap]) -> None:
        provisional = [row for row in gaps if row.gap.reason.is_provisional]
        losses = [row for row in gaps if not row.gap.reason.is_provisional]
        losses += await derive_losses(self._store.etcd, self._membership.spec, provisional, GapReason.CAUSE_UNKNOWN)
        puts = sorted((await plan_missing_losses(self._store.etcd, losses)).items())
        for index in range(0, len(puts), KEYS_PER_TRANSACTION):
            batch = dict(puts[index : index + KEYS_PER_TRANSACTION])
            result = await self._store.commit(Transaction(dict.fromkeys(batch, ABSENT_REVISION), batch))
            self.loss_canceller.request_check()
            if result.outcome is not Outcome.APPLIED:
                raise StoreUnavailableError(f"the commit of archived losses has outcome={result.outcome.name}")

    async def _read_file_losses(self, file: ArchiveFile, holders: list[ArchiverView]) -> list[LogGap] | None:
        gaps = await self._read_gap_records(file, holders)
        return None if gaps is None else self._copies.earlier_files.remove_disproved_gaps(file, gaps)

    async def _read_gap_records(self, file: ArchiveFile, holders: list[ArchiverView]) -> list[LogGap] | None:
        request = ReadFileLosses(file.name)
        for view in sorted(holders, key=lambda view: (not view.is_current, view.is_slow)):
            with contextlib.suppress(TransportError):
                reply = await self._membership.call_member(view.member.node.name, request, DISK_CALL_TIMEOUT_S)
                return reply.losses
        return None

    async def _record_unlisted_ticks(self, ranges: list[LogRange]) -> None:
        losses = [StreamRanges(loss.stream, loss.ranges) for loss in self._losses.get_losses().values()]
        unlisted: defaultdict[Stream, list[LogRange]] = defaultdict(list)
        for part in _subtract_files(ranges, [*self._list_archived_files(), *losses]):
            unlisted[part.stream].append(part)
        for stream, parts in unlisted.items():
            name = f"{UNLISTED_PREFIX}{stream}-{parts[0].slot}-{parts[0].start_tick}"
            await self._commit_losses({name: ArchiveLoss(stream, build_file_ranges(parts), GapReason.PENDING)})

    async def _update_unlisted_losses(self, have_all_answered: bool) -> None:
        losses = {name: loss for name, loss in self._losses.get_losses().items() if name.startswith(UNLISTED_PREFIX)}
        if not losses:
            return
        unlisted = collect_log_ranges(StreamRanges(loss.stream, loss.ranges) for loss in losses.values())
        files = [
            file
            for file in self._list_archived_files()
            if file.name not in self._subtracted_names
            and (not _has_overlap(file, unlisted) or await self._restore_returned_losses(file))
        ]
        for name, loss in losses.items():
            ranges = loss.ranges
            if files:
                ranges = build_file_ranges(_subtract_files(iterate_log_ranges(loss.stream, ranges), files))
            # The file may have had data or gap records for these ticks, or may never have existed.
            is_proven = have_all_answered and not loss.reason.is_loss
            updated = ArchiveLoss(loss.stream, ranges, GapReason.CAUSE_UNKNOWN if is_proven else loss.reason)
            if updated != loss:
                await self._commit_losses({name: updated if ranges else None})
        self._subtracted_names.update(file.name for file in files)

    def _list_archived_files(self) -> list[ArchiveFile]:
        catalogued = [file for file in self._catalogue.files.values() if file.state is not FileState.WITHDRAWN]
        return [*catalogued, *self._releases.files.values()]

    async def _catalogue_untrimmed_releases(self) -> None:
        """Without an entry, the untrimmed ticks of a released file would be archived again."""
        untrimmed, trimmed_ticks = [], self._copies.trimmed_ticks
        for file in map(self._releases.clip_file, self._releases.list_verified_files()):
            if file.name not in self._catalogue.files and any(
                end_tick > trimmed_ticks.get((slot, stream), MIN_TICK)
                for slot, stream, _, end_tick in iterate_log_ranges(file.stream, file.ranges)
            ):
                untrimmed.append(file)
            await asyncio.sleep(0)
        await self._commit_states(untrimmed, FileState.RELEASED)

    async def _commit_losses(self, changes: dict[str, ArchiveLoss | None]) -> None:
        if changes and not await self._losses.commit_losses(changes):
            raise StoreUnavailableError("etcd did not confirm a change of the archive's losses")


def _has_overlap(file: ArchiveFile, ranges_by_log: Mapping[LogId, list[TickRange]]) -> bool:
    return any(
        clip_ranges(ranges_by_log.get((slot, stream), ()), start_tick, end_tick)
        for slot, stream, start_tick, end_tick in iterate_log_ranges(file.stream, file.ranges)
    )


def _subtract_files(ranges: Iterable[LogRange], files: Iterable[ArchiveFile | StreamRanges]) -> list[LogRange]:
    return subtract_log_ranges(ranges, collect_log_ranges(files))
