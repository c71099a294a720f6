"""A file that returns after its ticks were archived again."""

from runctl.protocol.archive import CopyState
from tests.support.storage_node import run_in_loop
from tests.unit.controller.test_archive_copies import FILE, build_file, create_surface_with_trimmed_file

RETURNED_FILE = build_file("returned.hdf5", 0, 150)


@run_in_loop
async def test_returned_file_is_deleted_once_protected_files_hold_all_its_ticks():
    surface, second_file = await create_surface_with_trimmed_file(), build_file("second.hdf5", 100, 200)
    await surface.report_copies(RETURNED_FILE, CopyState.PUBLISHED)
    await surface.report_copies(second_file, CopyState.PUBLISHED)
    await surface.reconciler.reconcile_copies()
    assert await surface.read_stored_files() == [FILE, second_file]
    assert not surface.views[0].delete_names
    await surface.report_copies(second_file, CopyState.PUBLISHED, CopyState.PUBLISHED)
    assert surface.views[0].delete_names == {RETURNED_FILE.name}


@run_in_loop
async def test_returned_file_is_catalogued_if_it_alone_holds_trimmed_ticks():
    surface = await create_surface_with_trimmed_file()
    await surface.report_copies(FILE, None, None)
    await surface.report_copies(RETURNED_FILE, CopyState.PUBLISHED)
    assert RETURNED_FILE in await surface.read_stored_files()
    assert not surface.views[0].delete_names
