"""Takes a file out of the catalogue once the files that replaced it are known.

A recovery lists a withdrawn file if the holders of its replacements are silent. When they answer, `download` would have
its fragments twice. Until `OverlapResolver` withdraws the file, it is listed again if a replacement is lost.
"""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass

from runctl.archive_control.run.archivers import ArchiverPool
from runctl.archive_control.run.catalogue import Catalogue
from runctl.archive_control.run.copies import CopyReconciler
from runctl.archive_control.run.losses import ArchiveLossRecorder
from runctl.archive_control.run.overlap_planning import is_newer
from runctl.model.archive import ArchiveFile, FileState, get_creation_order, has_common_ticks


@dataclass(eq=False)
class DuplicateRemover:
    _catalogue: Catalogue
    _pool: ArchiverPool
    _copies: CopyReconciler
    _losses: ArchiveLossRecorder

    async def remove_duplicates(self, names: Iterable[str]) -> None:
        """Call it with the catalogue's lock."""
        for name in sorted(names, key=get_creation_order):
            if (file := self._catalogue.files.get(name)) and file.state is FileState.STORED:
                await self._remove_if_replaced(file)
            await asyncio.sleep(0)

    async def remove_released_duplicates(self) -> None:
        """A recovery may have listed a file before it read the release of its replacements."""
        for file in list(self._catalogue.files.values()):
            if self._copies.releases.list_replacements(file):
                await self.remove_duplicates([file.name])
            await asyncio.sleep(0)

    async def _remove_if_replaced(self, file: ArchiveFile) -> None:
        others = self._catalogue.list_overlapping_files(file)
        released = self._copies.releases.list_replacements(file)
        if not others and not released:
            self._copies.overlapping_names.discard(file.name)
            return
        # Without the entry, a loss that is recorded for the file would become final.
        if file.name in self._losses.get_losses():
            return
        # Its replacements have gap records for some of its fragments.
        if file.restored_ranges:
            return
        listed = [other for other in others if is_newer(other, file) and self._has_current_copy(other)]
        unlisted = self._select_unlisted_replacements(file)
        if not self._copies.list_uncovered_ranges(file, [*listed, *released, *unlisted], may_be_released=False):
            await self._catalogue.commit_files({file.name: None, **{other.name: other for other in unlisted}})

    def _select_unlisted_replacements(self, file: ArchiveFile) -> list[ArchiveFile]:
        """Return the newer files that only `file` keeps out of the catalogue."""
        selected: list[ArchiveFile] = []
        replaced = self._copies.list_replaced_files()
        for other in sorted(replaced, key=lambda other: get_creation_order(other.name), reverse=True):
            if (
                is_newer(other, file)
                and self._catalogue.list_overlapping_files(other) == [file]
                and not any(has_common_ticks(other, newer) for newer in selected)
                and self._copies.list_uncovered_ranges(other, [], may_be_released=True)
            ):
                selected.append(other)
        return selected

    def _has_current_copy(self, file: ArchiveFile) -> bool:
        return any(view.is_current for view in self._pool.list_holders(file))
