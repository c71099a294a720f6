"""Brings the catalogue and the archivers' disks into agreement, one file at a time.

A published file is deleted only if it is released, withdrawn and archived again, damaged or surplus. One that the
catalogue lacks, as after a restore of etcd, is added unless other files hold its ticks, or those were released.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.archive_control.planning import collect_log_ranges
from runctl.archive_control.run.archivers import ArchiverPool, ArchiverView
from runctl.archive_control.run.catalogue import Catalogue
from runctl.archive_control.run.earlier_files import EarlierFiles
from runctl.archive_control.run.release_logs import ReleaseLogs
from runctl.archive_control.run.shortages import CopyShortages
from runctl.etcd.archive_tables import ARCHIVE_REBUILD
from runctl.etcd.keys import TRIMS, parse_log_key
from runctl.etcd.process_tables import RESTART
from runctl.model.archive import (
    ArchiveFile,
    FileState,
    clip_file_ranges,
    get_creation_order,
    is_rewritten_name,
    iterate_log_ranges,
)
from runctl.model.blocks import LogId, LogRange
from runctl.model.formatting import format_count
from runctl.model.ticks import MIN_TICK, Tick, clip_ranges, subtract_ranges
from runctl.protocol.archive import CopyState, FileCopy, StreamRanges
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore

# For this long, the copies of a silent or failed archiver are not made again, so that a reboot copies nothing.
ABSENCE_TOLERANCE_S = 300.0
# The same for a file that holds up trims.
_UNTRIMMED_ABSENCE_TOLERANCE_S = 10.0
# An untrimmed file whose only copy has failed as a source this often is archived again.
_MAX_COPY_ATTEMPTS = 3
_FILES_PER_STEP = 50


@dataclass(eq=False)
class CopyReconciler:
    _store: TermStore
    _membership: Membership
    _catalogue: Catalogue
    _pool: ArchiverPool
    # Returns whether the logs have a file's records, or None if its cell does not answer.
    is_underground: Callable[[ArchiveFile], Awaitable[bool | None]]

    def __post_init__(self) -> None:
        self.trimmed_ticks: dict[LogId, Tick] = {}
        self.releases = ReleaseLogs(self._pool)
        self.earlier_files = EarlierFiles(self._catalogue, self.releases)
        # False while a cell has not confirmed that etcd has all its trims, which a rollback would have lowered.
        self.are_trims_known = False
        # Whether every cell has also confirmed that all its untrimmed ticks have a readable copy.
        self.is_underground_readable = False
        # The stored files that need another copy.
        self.underreplicated_files: list[ArchiveFile] = []
        # Those of them that are trimmed underground and have lost a copy, or are partly trimmed and have lost all.
        self.at_risk_files: list[ArchiveFile] = []
        # It is None before the first pass.
        self.shortages: CopyShortages | None = None
        # The number of files that this term has catalogued although some of their ticks were trimmed already.
        self.returned_file_count = 0
        # The number of published files that this term has added to the catalogue.
        self.found_file_count = 0
        # The untrimmed files that cannot be archived again, because the logs have forgotten their records.
        self._forgotten_names: set[str] = set()
        # The published files that stay on their disks, but out of the catalogue while others hold their ticks.
        self._replaced_names: set[str] = set()
        # The withdrawn files whose ticks are trimmed, and none of whose fragments was recorded as lost before that.
        self.redundant_names: set[str] = set()
        # The files that have a loss record. Such a file is withdrawn only if an operator has given it up.
        self.lost_names: set[str] = set()
        # The files that may share ticks with a catalogued one.
        self.overlapping_names: set[str] = set()
        trims = self._store.mirror.get_view(TRIMS)
        trims.listeners.append(self._record_trim)
        for key, tick in trims.values.items():
            self._record_trim(key, None, tick)

    def is_protected(self, file: ArchiveFile) -> bool:
        """Return whether the ticks of `file` may be trimmed underground."""
        if file.state is not FileState.STORED:
            return file.state is FileState.RELEASED
        holders = [view for view in self._pool.list_holders(file) if view.is_writable]
        # A drained server may be switched off at any time, so a trim must not leave the only copies on such servers.
        return len(holders) >= self._membership.spec.replica_count and not all(view.is_draining for view in holders)

    def list_replaced_files(self) -> list[ArchiveFile]:
        """Return the files outside the catalogue that have a published copy on an archiver that answers."""
        views = [view for view in self._pool.views.values() if view.is_current]
        copies = (view.copies.get(name) for name in sorted(self._replaced_names) for view in views)
        return list(
            {copy.file.name: copy.file for copy in copies if copy and copy.state is CopyState.PUBLISHED}.values()
        )

    def list_damaged_replaced_files(self) -> list[ArchiveFile]:
        """Return the files outside the catalogue all of whose copies have failed their check."""
        copies = (view.copies.get(name) for name in sorted(self._replaced_names) for view in self._pool.views.values())
        files = {copy.file.name: copy.file for copy in copies if copy}
        return [file for file in files.values() if not self.may_have_intact_copy(file)]

    def may_have_intact_copy(self, file: ArchiveFile) -> bool:
        views = self._pool.views.values()
        return any(file.name in view.copies and _may_be_intact(view.copies[file.name]) for view in views)

    def has_no_usable_copy(self, file: ArchiveFile, tolerance_s: float = ABSENCE_TOLERANCE_S) -> bool:
        views = self._pool.views.values()
        for view in (view for view in views if _is_expected_back(view, tolerance_s)):
            copy = view.copies.get(file.name)
            if view.report is None or view.has_intact_copy(file) or (copy and copy.state is CopyState.STAGED):
                return False
        # With every archiver silent, the link is down and the file is not lost.
        return any(view.is_current for view in views) or not self._pool.list_members()

    async def reconcile_copies(self) -> None:
        underreplicated_files: list[ArchiveFile] = []
        shortages = CopyShortages(list(self._pool.views.values()), self._membership)
        names = self._catalogue.unsettled_names | self._replaced_names
        # An archiver stays current until its poll times out, so its files may not be unsettled yet.
        names.update(*(view.copies for view in shortages.unavailable_views if view.is_writable))
        # After a loss of the catalogue, a withdrawn file must be compared with its replacements, which are newer.
        new_names = sorted(names - self._catalogue.files.keys(), key=get_creation_order, reverse=True)
        for index, name in enumerate([*sorted(names.difference(new_names)), *new_names]):
            self._catalogue.unsettled_names.discard(name)
            self._replaced_names.discard(name)
            holders = [view for view in self._pool.views.values() if name in view.copies]
            if holders and name not in self._catalogue.files:
                await self._catalogue_file(name, holders)
            elif holders:
                await self._correct_sha256(self._catalogue.files[name], holders)
            holders = [view for view in holders if name in view.copies]
            if file := self._catalogue.files.get(name):
                holders = self._rename_other_files(file, holders)
            if file and self._is_failed_rewrite(file):
                await self._catalogue.commit_files({name: None})
            elif file and file.state is FileState.STORED:
                if self._reconcile_stored_file(file, holders) and not await self._withdraw_if_lost(file):
                    underreplicated_files.append(file)
                if shortages.has_shortage(file, holders) and self._is_irreplaceable(file):
                    shortages.add_file(file, holders)
            elif file:
                await self._remove_file(file, holders)
            if index % _FILES_PER_STEP == 0:
                await asyncio.sleep(0)
        self.underreplicated_files = sorted(underreplicated_files, key=lambda file: file.name)
        for name in self._pool.copy_attempt_counts.keys() - {file.name for file in underreplicated_files}:
            del self._pool.copy_attempt_counts[name]
        self.at_risk_files = list(filter(self._is_at_risk, underreplicated_files))
        self.shortages = shortages

    def _is_failed_rewrite(self, file: ArchiveFile) -> bool:
        """While its sources are listed, the loss of a rewritten file loses no data."""
        if file.state is not FileState.STORED or not is_rewritten_name(file.name) or file.name in self.lost_names:
            return False
        if not self.has_no_usable_copy(file, _UNTRIMMED_ABSENCE_TOLERANCE_S):
            return False
        others = self._catalogue.list_overlapping_files(file)
        return not self.list_uncovered_ranges(file, others, may_be_released=False)

    def _is_irreplaceable(self, file: ArchiveFile) -> bool:
        """Return whether the storage nodes lack some ticks of `file`."""
        is_trimmed = file.name not in self._catalogue.untrimmed_files
        return is_trimmed or file.name in self._forgotten_names or self.is_partly_trimmed(file)

    def _is_at_risk(self, file: ArchiveFile) -> bool:
        if file.name in self._catalogue.untrimmed_files:
            return self.has_no_usable_copy(file) and self._is_irreplaceable(file)
        return sum(map(_is_repair_deferred, self._pool.list_holders(file))) < self._membership.spec.replica_count

    def list_drain_blockers(self, server: str) -> Iterator[str]:
        for member in self._pool.list_members():
            if member.node.server.name != server:
                continue
            # An archiver is polled only once the catalogue is loaded. After a rollback, it can hold other files too.
            view = self._pool.views.get(member.node.name)
            remedy = f"; if its disk is destroyed, use `runctl declare-lost {server}`"
            if view is None or view.report is None:
                yield f"its archiver has not reported which files it holds{'' if member.is_alive else remedy}"
            elif count := self._count_required_copies(view):
                copies = f"the only copy of {format_count(count, 'archive file')}"
                yield f"it holds {copies}" if view.is_current else f"it may hold {copies}{remedy}"
            elif count := self._count_unevacuated_files(view):
                copies = format_count(self._count_expected_copies(), "checked copy", "checked copies")
                yield f"it waits for {copies} of {format_count(count, 'archive file')} on other archivers"
            elif view.is_current and self._is_leaving(view) and not self._is_release_log_replicated(view):
                yield "it waits until other archivers have its records of released files"

    def _is_release_log_replicated(self, view: ArchiverView) -> bool:
        names = view.logged_release_names
        others = [other.logged_release_names or set() for other in self._list_remaining_views()]
        return names is not None and (not names or sum(map(names.issubset, others)) >= self._count_expected_copies())

    def _is_leaving(self, view: ArchiverView) -> bool:
        """An operator's drain may precede a removal. A server that `runctl reboot` drains returns with its files."""
        restart = self._store.mirror.get_view(RESTART).get()
        return not (restart and restart.has_drained_server(view.member.node.server.name))

    def _count_expected_copies(self) -> int:
        servers = {member.node.server.name for member in self._pool.list_members()}
        remaining_count = len(servers.difference(self._store.directives.draining_servers))
        return min(self._membership.spec.replica_count, remaining_count)

    def _count_unevacuated_files(self, view: ArchiverView) -> int:
        """An inventory lists a copy that has decayed since its last scrub, so only a copy that was just read counts."""
        remaining, expected_count = self._list_remaining_views(), self._count_expected_copies()
        files = (self._get_entry(copy.file) for name, copy in view.copies.items() if name not in self._replaced_names)
        return sum(
            sum(other.has_intact_copy(file) and file.name in other.verified_names for other in remaining)
            < expected_count
            for file in (files if self._is_leaving(view) else ())
            if file.state is FileState.STORED
        )

    def _list_remaining_views(self) -> list[ArchiverView]:
        draining_servers = self._store.directives.draining_servers
        return [
            other
            for other in self._pool.views.values()
            if other.is_writable and other.member.node.server.name not in draining_servers
        ]

    def _count_required_copies(self, view: ArchiverView) -> int:
        remaining = self._list_remaining_views()

        def is_required(file: ArchiveFile) -> bool:
            if file.state is not FileState.STORED or any(other.has_intact_copy(file) for other in remaining):
                return False
            # A trim that was planned before the drain began may still be committed.
            may_be_trimmed = len(self._pool.list_holders(file)) >= self._membership.spec.replica_count
            # The underground copies are relied on only if no archiver can take the file.
            can_be_copied = any(other.free_bytes >= file.size_bytes for other in remaining)
            return can_be_copied or may_be_trimmed or self.is_partly_trimmed(file) or not self.is_underground_readable

        # A silent archiver may have gained a copy of any file since its last inventory.
        files = self._catalogue.files
        names = view.copies.keys() if view.is_current else view.copies.keys() | files.keys()
        return sum(
            is_required(self._get_entry(view.copies[name].file) if name in view.copies else files[name])
            for name in names - self._replaced_names
        )

    def _get_entry(self, file: ArchiveFile) -> ArchiveFile:
        """Return the catalogue's entry of a copy's `file`, or `file` if there is none, or only another file's."""
        entry = self._catalogue.files.get(file.name, file)
        return entry if entry.sha256 == file.sha256 or entry.ranges == file.ranges else file

    async def _catalogue_file(self, name: str, holders: list[ArchiverView]) -> None:
        file = holders[0].copies[name].file
        is_staged = all(view.copies[name].state is CopyState.STAGED for view in holders)
        # A recovery does not know whether the file was listed, so only the release of its replacements counts. The
        # released file itself is listed again, because an operator may have put it back.
        is_recovering = self._store.mirror.get_view(ARCHIVE_REBUILD).get() is not None
        may_be_released = not is_recovering and name not in self.releases.files and self.is_partly_trimmed(file)
        if (may_be_released and self.is_awaiting_release_logs()) or (not is_staged and self._is_awaiting_inventories()):
            self._catalogue.unsettled_names.add(name)
            return
        others = self._catalogue.list_overlapping_files(file)
        if others and not is_staged:
            self.overlapping_names.update(other.name for other in [file, *others])
        if is_recovering and not is_staged:
            others += self.releases.list_replacements(file)
        uncovered = self.list_uncovered_ranges(file, others, may_be_released)
        has_own_trimmed_ticks = any(
            part.start_tick < self.trimmed_ticks.get((part.slot, part.stream), MIN_TICK) for part in uncovered
        )
        may_be_needed = has_own_trimmed_ticks or (bool(uncovered) and not self.are_trims_known)
        if is_staged and is_rewritten_name(name):
            # Without other files, its sources have been released.
            is_replaced = not others
        elif is_staged:
            # It is either the result of a task that another has overtaken, or a repair copy that etcd has forgotten.
            is_replaced = self._overlaps_archive(file) and not has_own_trimmed_ticks
        else:
            # A disk can return with a file that was withdrawn and archived again while the disk was away.
            is_replaced = (bool(others) or self.is_partly_trimmed(file)) and not may_be_needed
        if not is_replaced:
            await self._catalogue.commit_files({name: file})
            self.returned_file_count += has_own_trimmed_ticks
            self.found_file_count += not is_staged
            return
        self._replaced_names.add(name)
        # A published file is left to `OverlapResolver`, because the others may have gaps where it has fragments.
        if is_staged and not may_be_needed:
            for view in holders:
                view.add_order(view.delete_names, name)

    def list_uncovered_ranges(
        self, file: ArchiveFile, others: list[ArchiveFile], may_be_released: bool
    ) -> list[LogRange]:
        usable = [other for other in others if other.state is FileState.RELEASED or not self.has_no_usable_copy(other)]
        released = self.releases.list_ranges() if may_be_released else []
        # The `not_requested` records with which a new installation's file begins replace no data.
        data = StreamRanges(file.stream, clip_file_ranges(file.ranges, file.start_tick, file.stop_tick))
        other_data = [StreamRanges(other.stream, other.data_ranges) for other in usable]
        if may_be_released:
            other_data += self.releases.list_data_ranges(file.stream, file.start_tick, file.stop_tick)
        # One log can end in such records within `data`, so a replaced file may be covered only in part.
        data_ranges = list(iterate_log_ranges(data.stream, data.ranges))
        is_unique = list(_iterate_uncovered_ranges(data, other_data)) == data_ranges
        return [*_iterate_uncovered_ranges(file, [*usable, *released]), *(data_ranges if is_unique else ())]

    def _is_awaiting_inventories(self) -> bool:
        views = self._pool.views.values()
        return any(view.report is None and _is_expected_back(view, _UNTRIMMED_ABSENCE_TOLERANCE_S) for view in views)

    def is_awaiting_release_logs(self) -> bool:
        return any(
            view.logged_release_names is None
            and not self.releases.has_read_log(view)
            and _is_expected_back(view, _UNTRIMMED_ABSENCE_TOLERANCE_S)
            for view in self._pool.views.values()
        )

    def _overlaps_archive(self, file: ArchiveFile) -> bool:
        archived = collect_log_ranges(self._catalogue.list_untrimmed_files())
        return self.is_partly_trimmed(file) or any(
            clip_ranges(archived.get((slot, stream), ()), start_tick, end_tick)
            for slot, stream, start_tick, end_tick in iterate_log_ranges(file.stream, file.ranges)
        )

    def is_partly_trimmed(self, file: ArchiveFile) -> bool:
        ranges = iterate_log_ranges(file.stream, file.ranges)
        return any(start < self.trimmed_ticks.get((slot, stream), MIN_TICK) for slot, stream, start, _ in ranges)

    async def _correct_sha256(self, file: ArchiveFile, holders: list[ArchiverView]) -> None:
        """An entry that a recovery took from a corrupt manifest gives way to a manifest that its data has confirmed."""
        if any(view.has_intact_copy(file) for view in holders):
            return
        for checked in [view.copies[file.name].file for view in holders if file.name in view.verified_names]:
            if (checked.ranges, checked.size_bytes) == (file.ranges, file.size_bytes):
                await self._catalogue.commit_files({file.name: replace(file, sha256=checked.sha256)})
                return

    def _rename_other_files(self, file: ArchiveFile, holders: list[ArchiverView]) -> list[ArchiverView]:
        """Return the `holders` whose copy may be one of `file`. Installations of release 0.3.0 reused names."""
        has_intact_copy, remaining = any(view.has_intact_copy(file) for view in holders), []
        for view in holders:
            copy = view.copies[file.name]
            # With equal ranges, only a check of the data excludes a wrong SHA-256 in the manifest.
            is_distinct = copy.file.ranges != file.ranges or (has_intact_copy and file.name in view.verified_names)
            if copy.file.sha256 != file.sha256 and is_distinct and copy.state is not CopyState.STAGED:
                view.add_order(view.rename_names, file.name)
                self._catalogue.unsettled_names.add(file.name)
            else:
                remaining.append(view)
        return remaining

    def _reconcile_stored_file(self, file: ArchiveFile, holders: list[ArchiverView]) -> bool:
        """Publish staged copies and delete needless ones. Return whether `file` needs another copy."""
        replica_count = self._membership.spec.replica_count
        intact = [view for view in holders if view.has_intact_copy(file) and not view.is_draining]
        current = sorted((view for view in intact if view.is_writable), key=lambda view: view.member.node.name)
        staged = [view for view in holders if view.is_current and view.copies[file.name].state is CopyState.STAGED]
        if len(current) >= replica_count and sum(view.is_writable for view in holders) > replica_count:
            self._delete_surplus_copies(file, holders, _order_by_rack_diversity(current)[:replica_count])
            return False
        is_evacuating = any(view.is_draining and self._is_leaving(view) for view in holders)
        # Only the data shows whether the catalogue or such a holder's manifest has the wrong SHA-256.
        mismatched = [view for view in holders if view.copies[file.name].file.sha256 != file.sha256]
        for view in holders:
            is_published = view.is_current and view.copies[file.name].state is CopyState.PUBLISHED
            if not is_evacuating and not mismatched:
                view.cancel_verification(file.name)
            elif (is_published if mismatched else view in current) and file.name not in view.verified_names:
                view.verify_names.add(file.name)
        if len(current) >= replica_count:
            return False
        self._catalogue.unsettled_names.add(file.name)
        for view in () if intact or staged else self._pool.views.values():
            if view.is_current and (view not in holders or view in mismatched):
                view.missing_files[file.name] = file
        for view in staged:
            view.add_order(view.publish_names, file.name)
        is_untrimmed = file.name in self._catalogue.untrimmed_files
        tolerance_s = _UNTRIMMED_ABSENCE_TOLERANCE_S if is_untrimmed else ABSENCE_TOLERANCE_S
        # An archiver whose disk hangs in a publication stays current until its poll times out.
        staged_count = sum(_measure_silence(view) < tolerance_s for view in staged)
        return staged_count + sum(_is_repair_deferred(view, tolerance_s) for view in intact) < replica_count

    def _delete_surplus_copies(self, file: ArchiveFile, holders: list[ArchiverView], kept: list[ArchiverView]) -> None:
        """The kept copies are read first. The scrub may have last read them weeks ago, and they may have decayed.

        So is a published copy with another SHA-256, which then is either damaged or another file.
        """
        name = file.name
        self._catalogue.unsettled_names.add(name)
        mismatched = [
            view
            for view in holders
            if view.is_current and view.has_intact_copy(view.copies[name].file) and not view.has_intact_copy(file)
        ]
        unverified = [view for view in [*kept, *mismatched] if name not in view.verified_names]
        for view in unverified:
            view.verify_names.add(name)
        for view in () if unverified else holders:
            if view not in kept:
                view.add_order(view.delete_names, name)

    async def _withdraw_if_lost(self, file: ArchiveFile) -> bool:
        """Have the ticks of a file that has no copy archived again, if the storage nodes still hold them all."""
        if file.name not in self._catalogue.untrimmed_files or not self.are_trims_known:
            return False
        if file.name in self._forgotten_names or not self._should_archive_again(file) or self.is_partly_trimmed(file):
            return False
        # The lack of a trim proves nothing: a new installation has neither the trims nor the data.
        if (is_underground := await self.is_underground(file)) is False:
            self._forgotten_names.add(file.name)
        if not is_underground or not self._should_archive_again(file):
            return False
        message = f"{file.name} has no usable copy, so its data is archived again"
        event_puts = self._store.build_event_put("file_withdrawn", message)
        await self._catalogue.commit_files({file.name: replace(file, state=FileState.WITHDRAWN)}, event_puts)
        # Otherwise the archiver from which the file could not be copied might also write its replacement.
        for view in self._pool.list_holders(file):
            view.mark_slow()
        return True

    def _should_archive_again(self, file: ArchiveFile) -> bool:
        pool = self._pool
        if not self.is_underground_readable:
            # A withdrawn file is deleted, and a copy that is merely unreachable may be the last one of some ticks.
            copies = [view.copies[file.name] for view in pool.views.values() if file.name in view.copies]
            is_certain = all(view.is_current for view in pool.views.values()) and not any(
                copy.read_error for copy in copies
            )
            return is_certain and self.has_no_usable_copy(file)
        targets = [view for view in pool.list_available_views() if not view.has_intact_copy(file)]
        if sum(view.free_bytes >= file.size_bytes for view in targets) < self._membership.spec.replica_count:
            return self.has_no_usable_copy(file)
        # The other archivers can protect the ticks by themselves, so the trims need not wait for the holder.
        is_uncopyable = pool.copy_attempt_counts[file.name] > _MAX_COPY_ATTEMPTS and len(pool.list_holders(file)) == 1
        return is_uncopyable or self.has_no_usable_copy(file, _UNTRIMMED_ABSENCE_TOLERANCE_S)

    async def _remove_file(self, file: ArchiveFile, holders: list[ArchiverView]) -> None:
        is_released = file.state is FileState.RELEASED
        if is_released:
            self.releases.add_files([file])
        # Until its fragments have been archived again, an intact copy may be their last one.
        is_replaced = file.name in self.redundant_names
        is_trimmed = file.name not in self._catalogue.untrimmed_files
        if holders and is_trimmed and not is_released and file.name not in self.lost_names:
            others = self._catalogue.list_overlapping_files(file)
            is_replaced &= not self.list_uncovered_ranges(
                file, list(filter(self.is_protected, others)), may_be_released=True
            )
            has_intact_copy = any(view.is_current and view.has_intact_copy(file) for view in holders)
            if (
                has_intact_copy
                and not self.is_awaiting_release_logs()
                and self.list_uncovered_ranges(file, others, may_be_released=True)
            ):
                # A replacement is lost. Without an entry, the file is catalogued like any that returns.
                await self._catalogue.commit_files({file.name: None})
                return
        for view in holders:
            if is_released:
                if file.name not in view.release_names and self._catalogue.list_overlapping_files(file):
                    view.duplicate_names.add(file.name)
                view.add_order(view.release_names, file.name)
            elif is_replaced or not _may_be_intact(view.copies[file.name]):
                view.add_order(view.delete_names, file.name)
        # Without its entry, the untrimmed ticks of a released file would be archived again.
        is_needed = is_released and file.name in self._catalogue.untrimmed_files
        if holders or is_needed or not self._pool.has_all_inventories():
            self._catalogue.unsettled_names.add(file.name)
        else:
            await self._catalogue.commit_files({file.name: None})

    def _record_trim(self, key: str, _old: Tick | None, tick: Tick | None) -> None:
        self.trimmed_ticks[parse_log_key(TRIMS, key)] = tick or MIN_TICK


def _iterate_uncovered_ranges(
    file: ArchiveFile | StreamRanges, others: Iterable[ArchiveFile | StreamRanges]
) -> Iterator[LogRange]:
    covered = collect_log_ranges(others)
    for slot, stream, start_tick, end_tick in iterate_log_ranges(file.stream, file.ranges):
        for ticks in subtract_ranges([(start_tick, end_tick)], covered.get((slot, stream), ())):
            yield LogRange(slot, stream, *ticks)


def _order_by_rack_diversity(views: list[ArchiverView]) -> list[ArchiverView]:
    """Move the first of `views` in each rack ahead of the others."""
    racks = [view.member.node.server.rack for view in views]
    return sorted(views, key=lambda view: view is not views[racks.index(view.member.node.server.rack)])


def _may_be_intact(copy: FileCopy) -> bool:
    return copy.state is not CopyState.DAMAGED or bool(copy.read_error)


def _measure_silence(view: ArchiverView) -> float:
    return asyncio.get_running_loop().time() - view.last_heartbeat_time


def _is_expected_back(view: ArchiverView, tolerance_s: float = ABSENCE_TOLERANCE_S) -> bool:
    return view.is_current or _measure_silence(view) < tolerance_s


def _is_repair_deferred(view: ArchiverView, tolerance_s: float = ABSENCE_TOLERANCE_S) -> bool:
    if view.volume_error_time is None:
        return _is_expected_back(view, tolerance_s)
    return asyncio.get_running_loop().time() - view.volume_error_time < tolerance_s
