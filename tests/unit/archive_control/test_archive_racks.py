"""A file's copies are in different racks where possible."""

from msgspec.structs import replace

from runctl.protocol.archive import CopyState, CopyTask
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file
from tests.unit.archive_control.test_archive_stalls import assign_tasks


def create_surface_with_two_racks():
    surface = Surface()
    *servers, last_server = surface.membership.spec.servers
    surface.membership.set_spec(replace(surface.membership.spec, servers=(*servers, replace(last_server, rack="r2"))))
    return surface


@run_in_loop
async def test_copy_waits_for_a_busy_archiver_in_another_rack_unless_it_is_slow():
    surface = create_surface_with_two_racks()
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    surface.views[2].assign_task(CopyTask(build_file("second.hdf5", 100, 200), None))
    assert assign_tasks(surface) == [False, False, True]
    surface.views[2].mark_slow()
    assert assign_tasks(surface) == [False, True, True]


@run_in_loop
async def test_surplus_copy_is_deleted_in_the_rack_that_has_two():
    surface = create_surface_with_two_racks()
    for view in surface.views:
        view.verified_names = {FILE.name}
    await surface.report_copies(FILE, *[CopyState.PUBLISHED] * 3)
    assert [len(view.delete_names) for view in surface.views] == [0, 1, 0]
