from runctl.model.archive import FileRange
from runctl.model.identifiers import Stream
from runctl.model.ticks import to_ticks
from runctl.protocol.archive import FileKey, PlannedFile
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import Surface


def assign_first_file(end_s):
    """Return the name of the first file of run 1 in term 1 of a new installation."""
    surface, end_tick = Surface(), to_ticks(end_s)
    for view in surface.views:
        view.report.free_bytes = 2**30
    ranges = (FileRange(0, end_tick, ((0, 0),)),)
    surface.assigner.planned_files = [PlannedFile(FileKey(Stream.REDUCED, end_tick, (1,), ()), ranges, 1)]
    surface.assigner.assign_tasks([], [], 2**20)
    [name] = [view.task.name for view in surface.views if view.task]
    return name


@run_in_loop
async def test_new_installation_repeats_no_file_name_of_the_old_one():
    assert assign_first_file(1_800_000_000) != assign_first_file(1_800_000_060)
