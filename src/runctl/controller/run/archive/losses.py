"""Records the trimmed ticks of archive files that have no intact copy, so that views of runs and dumps list them (P1).

The ticks are `storage_lost` once every archiver has reported that it has no copy, or an operator has released the file.
A damaged copy or a silent archiver proves nothing, so until then they are `pending`. The records are kept apart
from the loss index, because an intact copy that returns, on a disk that is mounted again, cancels them.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.controller.run.archive.archivers import ArchiverPool
from runctl.controller.run.archive.catalogue import Catalogue
from runctl.controller.run.archive.copies import CopyReconciler
from runctl.controller.span_history import KEYS_PER_TRANSACTION
from runctl.controller.term_store import TermStore
from runctl.controller.work_queue import WorkPriority, WorkQueue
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
from runctl.model.ticks import MIN_TICK, Tick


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

    async def reconcile_losses(self) -> None:
        """Commit one transaction of changes. Call it after `reconcile_copies`."""
        names = {file.name for file in self._copies.underreplicated_files if self._copies.has_no_usable_copy(file)}
        names.update(key.removeprefix(ARCHIVE_LOSSES.prefix) for key in self._view.values)
        changes: dict[str, ArchiveLoss | None] = {}

        def collect_change(name: str) -> None:
            if len(changes) < KEYS_PER_TRANSACTION and (loss := self._assess_file(name)) != self._view.get(name):
                changes[name] = loss

        await self._work.run_for_keys(collect_change, sorted(names), WorkPriority.ARCHIVE)
        if changes:
            await self._commit_losses(changes)

    def find_next_loss(self, slot: SlotId, stream: Stream, tick: Tick) -> Gap | None:
        """Return the log's first `storage_lost` range that ends after `tick`."""
        gaps = (
            Gap(file_range.start_tick, file_range.end_tick, loss.reason)
            for loss in self._view.values.values()
            if loss.stream is stream and loss.reason.is_loss and (file_range := find_file_range(loss.ranges, slot))
        )
        return min((gap for gap in gaps if gap.end_tick > tick), default=None)

    def choose_release_state(self, name: str) -> FileState:
        """A lost file is withdrawn, so that its ticks that are still underground are archived again, not trimmed."""
        return FileState.WITHDRAWN if self._view.get(name) else FileState.RELEASED

    def _assess_file(self, name: str) -> ArchiveLoss | None:
        file, loss = self._catalogue.files.get(name), self._view.get(name)
        if file is None or file.state is not FileState.STORED:
            return loss and replace(loss, reason=GapReason.STORAGE_LOST)
        if any(view.is_current for view in self._pool.list_holders(file)):
            return None
        if loss is None and self._copies.is_partly_trimmed(file):
            loss = ArchiveLoss(file.stream, build_file_ranges(self._iterate_trimmed_ranges(file)), GapReason.PENDING)
        is_absent = self._pool.has_all_inventories() and all(
            view.is_current and name not in view.copies and not (view.task and view.task.name == name)
            for view in self._pool.views.values()
        )
        return replace(loss, reason=GapReason.STORAGE_LOST) if loss and is_absent else loss

    def _iterate_trimmed_ranges(self, file: ArchiveFile) -> Iterator[LogRange]:
        for slot, stream, start_tick, end_tick in iterate_log_ranges(file.stream, file.ranges):
            if start_tick < (trimmed_tick := self._copies.trimmed_ticks.get((slot, stream), MIN_TICK)):
                yield LogRange(slot, stream, start_tick, min(end_tick, trimmed_tick))

    async def _commit_losses(self, changes: dict[str, ArchiveLoss | None]) -> None:
        compares = {ARCHIVE_LOSSES.build_key(name): self._view.get_revision(name) for name in changes}
        puts = {ARCHIVE_LOSSES.build_key(name): ARCHIVE_LOSSES.encode(loss) for name, loss in changes.items() if loss}
        result = await self._store.commit(Transaction(compares, puts, [key for key in compares if key not in puts]))
        if result.outcome is Outcome.APPLIED:
            await self._mirror.catch_up(result.revision)
        lost_names = [name for name, loss in changes.items() if loss and loss.reason.is_loss]
        if lost_names and result.outcome is Outcome.APPLIED:
            self._store.record_event("storage_lost", f"the archived data in {format_names(lost_names)} is lost")
