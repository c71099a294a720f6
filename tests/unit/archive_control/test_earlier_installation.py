"""The archive of an earlier installation, beside files of a new one that list its ticks as `not_requested`."""

import pytest
from msgspec.structs import replace

from runctl.model.gaps import Gap, GapReason, LogGap
from runctl.protocol.archive import CopyState, LocateArchivedTick
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import Surface, build_file
from tests.unit.archive_control.test_archive_recovery import set_file_losses, start_recovery

OLD_FILE = build_file("old.hdf5", 100, 200)
NEW_FILE = replace(build_file("new.hdf5", 0, 400), start_tick=300, sha256="b")
# Its `start_tick` is the end of its first log, which can precede the end of another.
UNREQUESTED_FILE = replace(NEW_FILE, start_tick=190, stop_tick=190)


async def create_surface(new_file):
    surface = Surface()
    surface.catalogue.loaded.set()
    for view in surface.views:
        view.report.directory = "files"
    await surface.report_copies(new_file, CopyState.PUBLISHED, CopyState.PUBLISHED)
    surface.trim_file(new_file)
    return surface


async def locate_tick(surface, tick):
    """Return the name of the file, or None if it is released, and the tick up to which that answer holds."""
    reply = await surface.router.dispatch_message(None, LocateArchivedTick(0, OLD_FILE.stream, tick))
    if reply.location is None:
        return None, reply.next_stored_tick
    return reply.location.file.name, reply.location.file.end_tick


async def read_skipped_ranges(surface, file):
    recovery = await start_recovery(surface)
    set_file_losses(surface, [LogGap(0, file.stream, Gap(0, 300, GapReason.NOT_REQUESTED))])
    return [(row.gap.start_tick, row.gap.end_tick) for row in await recovery._read_file_losses(file, surface.views)]


@pytest.mark.parametrize("new_file", [NEW_FILE, UNREQUESTED_FILE])
@pytest.mark.parametrize("is_released", [False, True])
@run_in_loop
async def test_old_data_takes_precedence_over_not_requested_records(new_file, is_released):
    surface = await create_surface(new_file)
    if is_released:
        surface.reconciler.releases.add_files([OLD_FILE])
    else:
        await surface.report_copies(OLD_FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    expected = [(new_file.name, 100), (None if is_released else OLD_FILE.name, 200), (new_file.name, 400)]
    assert [await locate_tick(surface, tick) for tick in (0, 150, 200)] == expected
    assert await read_skipped_ranges(surface, new_file) == [(0, 100), (200, 300)]


@run_in_loop
async def test_old_file_is_catalogued_although_the_new_one_was_released():
    surface = Surface()
    surface.reconciler.trimmed_ticks[0, NEW_FILE.stream] = NEW_FILE.end_tick
    surface.reconciler.releases.add_files([NEW_FILE])
    await surface.report_copies(OLD_FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    assert await surface.read_stored_files() == [OLD_FILE]
