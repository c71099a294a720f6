"""Records the trimmed ticks of archive files that have no intact copy, so that views of runs and dumps list them (P1).

The ticks are `storage_lost` once every archiver has reported that it has no copy, or an operator has released the file.
A damaged copy or a silent archiver proves nothing, so until then they are `pending`. The records are kept apart
from the loss index, because an intact copy that returns, on a disk that is mounted again, cancels them.
"""

from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.archive_control.planning import subtract_log_ranges
from runctl.archive_control.run.archivers import ArchiverPool
from runctl.archive_control.run.catalogue import Catalogue
from runctl.archive_control.run.copies import CopyReconciler
from runctl.archive_control.run.overlap_planning import group_log_ranges
from runctl.archive_control.span_history import KEYS_PER_TRANSACTION
from runctl.etcd.archive_tables import ARCHIVE_REBUILD, UNLISTED_PREFIX
from runctl.etcd.keys import ARCHIVE_LOSSES
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Outcome, Transaction
from runctl.model.archive import (
    ArchiveFile,
    ArchiveLoss,
    FileState,
    build_file_ranges,
    find_file_range,
    iterate_log_ranges,
)
from runctl.model.blocks import LogRange
from runctl.model.gaps import Gap, GapReason
from runctl.model.health import format_names
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue


@dataclass(eq=False)
class ArchiveLossRecorder:
    _store: TermStore
    _catalogue: Catalogue
    _pool: ArchiverPool
    _copies: CopyReconciler
    _work: WorkQueue
    _mirror: Mirror

    def __post_init__(self) -> None:
        self._view = self._mirror.get_view(ARCHIVE_LOSSES)

    async def reconcile_losses(self, restore_losses: Callable[[ArchiveFile], Awaitable[bool]] | None = None) -> None:
        """Commit one transaction of changes. Call it after `reconcile_copies`.

        A loss is cancelled only once `restore_losses` has indexed the losses that the returned file itself lists.
        """
        names = {file.name for file in self._copies.underreplicated_files if self._copies.has_no_usable_copy(file)}
        names.update(name for name in self.get_losses() if not name.startswith(UNLISTED_PREFIX))
        changes: dict[str, ArchiveLoss | None] = {}

        def collect_change(name: str) -> None:
            if len(changes) < KEYS_PER_TRANSACTION and (loss := self._assess_file(name)) != self._view.get(name):
                changes[name] = loss

        await self._work.run_for_keys(collect_change, sorted(names), WorkPriority.ARCHIVE)
        for name in [name for name, loss in changes.items() if loss is None]:
            file = self._catalogue.files.get(name) or self._copies.releases.logged_files[name]
            if restore_losses and not await restore_losses(file):
                del changes[name]
        if changes:
            await self.commit_losses(changes)

    def get_losses(self) -> dict[str, ArchiveLoss]:
        return {key.removeprefix(ARCHIVE_LOSSES.prefix): loss for key, loss in self._view.values.items()}

    def find_undecided_tick(self, slot: SlotId, stream: Stream, tick: Tick) -> Tick:
        """Return the first tick from `tick` on for which the lack of a file or a loss does not prove a release."""
        ticks = [gap.start_tick for _, gap in self._iterate_gaps(slot, stream, tick) if not gap.reason.is_loss]
        if (rebuild := self._store.mirror.get_view(ARCHIVE_REBUILD).get()) is not None:
            ticks.append(rebuild.get_examined_tick(slot, stream))
        return max(tick, min(ticks, default=MAX_TICK))

    def find_next_loss(self, slot: SlotId, stream: Stream, tick: Tick, has_file: bool = False) -> Gap | None:
        """Return the log's first lost range that ends after `tick`.

        With `has_file`, a stored file holds `tick`. That disproves an unlisted loss, which says only that no file does.
        """
        gaps = (gap for is_unlisted, gap in self._iterate_gaps(slot, stream, tick) if not (has_file and is_unlisted))
        return min((gap for gap in gaps if gap.reason.is_loss), default=None)

    def has_unlisted_loss(self, slot: SlotId, stream: Stream, tick: Tick) -> bool:
        """After the file of `tick` has returned, this is True until the losses that the file lists are indexed."""
        return any(
            is_unlisted and gap.start_tick <= tick for is_unlisted, gap in self._iterate_gaps(slot, stream, tick)
        )

    def _iterate_gaps(self, slot: SlotId, stream: Stream, tick: Tick) -> Iterator[tuple[bool, Gap]]:
        """Yield each range of the log that ends after `tick`, preceded by whether its loss is unlisted."""
        unlisted_key = ARCHIVE_LOSSES.build_key(UNLISTED_PREFIX)
        for key, loss in self._view.values.items():
            if loss.stream is stream:
                for file_range in loss.ranges:
                    if file_range.end_tick > tick and find_file_range([file_range], slot):
                        yield key.startswith(unlisted_key), Gap(file_range.start_tick, file_range.end_tick, loss.reason)

    def choose_release_state(self, name: str) -> FileState:
        """A lost file is withdrawn, so that its ticks that are still underground are archived again, not trimmed."""
        return FileState.WITHDRAWN if self._view.get(name) else FileState.RELEASED

    def is_loss_unproven(self, file: ArchiveFile) -> bool:
        """Return whether a release would make the loss of `file` permanent, although an intact copy may exist."""
        if file.state is not FileState.STORED or any(view.is_current for view in self._pool.list_holders(file)):
            return False
        views, loss = self._pool.views.values(), self._view.get(file.name)
        if any(view.copies[file.name].read_error for view in views if file.name in view.copies):
            return True
        have_all_answered = self._pool.has_all_inventories() and all(view.is_current for view in views)
        return loss is not None and not loss.reason.is_loss and not have_all_answered

    def _assess_file(self, name: str) -> ArchiveLoss | None:
        file, loss = self._catalogue.files.get(name), self._view.get(name)
        if file is None and name in self._copies.releases.logged_files:
            # A lost file is withdrawn instead of released, so this loss was cancelled, and comes from a backup.
            return None
        if file is None or file.state is not FileState.STORED:
            return loss and replace(loss, reason=GapReason.STORAGE_LOST)
        if any(view.is_current for view in self._pool.list_holders(file)):
            return None
        # A released file can return with its disk. If it vanishes again, its release is repeated.
        if loss is None and self._copies.is_partly_trimmed(file) and not self._copies.releases.has_record(file):
            loss = ArchiveLoss(file.stream, build_file_ranges(self._list_lost_ranges(file)), GapReason.PENDING)
        # The release logs can be read after the loss was recorded.
        if loss and (released := self._list_released_ranges(file)):
            lost = subtract_log_ranges(iterate_log_ranges(loss.stream, loss.ranges), group_log_ranges(released))
            loss = replace(loss, ranges=build_file_ranges(lost)) if lost else loss
        is_absent = self._pool.has_all_inventories() and all(
            view.is_current and name not in view.copies and not (view.task and view.task.name == name)
            for view in self._pool.views.values()
        )
        return replace(loss, reason=GapReason.STORAGE_LOST) if loss and is_absent else loss

    def _list_lost_ranges(self, file: ArchiveFile) -> list[LogRange]:
        """Omit the ticks that another listed file has, except where it has gap records for `file.restored_ranges`.

        If that leaves none, the whole file counts as lost until `ArchiveRecovery` has withdrawn it as replaced.
        """
        others = [other for other in self._catalogue.list_conflicts(file) if not self._copies.has_no_usable_copy(other)]
        trimmed = list(self.iterate_trimmed_ranges(file))
        return subtract_log_ranges(trimmed, group_log_ranges(_list_replaced_ranges(file, others))) or trimmed

    def _list_released_ranges(self, file: ArchiveFile) -> list[LogRange]:
        return _list_replaced_ranges(file, self._copies.releases.list_replacements(file))

    def find_release_end(self, file: ArchiveFile, slot: SlotId, tick: Tick) -> Tick | None:
        """If `tick` of `file` was released with a replacement, return the end of that released range."""
        parts = (part for part in self._list_released_ranges(file) if part.slot == slot)
        return next((part.end_tick for part in parts if part.start_tick <= tick < part.end_tick), None)

    def iterate_trimmed_ranges(self, file: ArchiveFile) -> Iterator[LogRange]:
        for slot, stream, start_tick, end_tick in iterate_log_ranges(file.stream, file.ranges):
            if start_tick < (trimmed_tick := self._copies.trimmed_ticks.get((slot, stream), MIN_TICK)):
                yield LogRange(slot, stream, start_tick, min(end_tick, trimmed_tick))

    async def commit_losses(self, changes: dict[str, ArchiveLoss | None]) -> bool:
        """Write or, for None, delete losses. Return whether that is known to have applied."""
        compares = {ARCHIVE_LOSSES.build_key(name): self._view.get_revision(name) for name in changes}
        puts = {ARCHIVE_LOSSES.build_key(name): ARCHIVE_LOSSES.encode(loss) for name, loss in changes.items() if loss}
        if lost_names := [name for name, loss in changes.items() if loss and loss.reason.is_loss]:
            puts |= self._store.build_event_put(
                "storage_lost", f"the archived data in {format_names(lost_names)} is lost"
            )
        result = await self._store.commit(Transaction(compares, puts, [key for key in compares if key not in puts]))
        if result.outcome is Outcome.APPLIED:
            await self._mirror.catch_up(result.revision)
        return result.outcome is Outcome.APPLIED


def _list_replaced_ranges(file: ArchiveFile, others: list[ArchiveFile]) -> list[LogRange]:
    """Return the ticks of `others`, except `file.restored_ranges`, for which they may have only gap records."""
    held = (part for other in others for part in iterate_log_ranges(other.stream, other.data_ranges))
    return subtract_log_ranges(held, group_log_ranges(iterate_log_ranges(file.stream, file.restored_ranges)))
