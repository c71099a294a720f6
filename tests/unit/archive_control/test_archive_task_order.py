"""While a dump limits the archivers' rate, its oldest ticks get that rate."""

import pytest

from runctl.model.archive import FileRange
from runctl.model.identifiers import Stream
from runctl.protocol.archive import FileKey, PlannedFile
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import Surface


def build_planned_file(start_tick, end_tick, slot=0, dump_numbers=(1,)):
    key = FileKey(Stream.RAW, end_tick, (), dump_numbers)
    return PlannedFile(key, (FileRange(start_tick, end_tick, ((slot, slot),)),), 1)


def assign_files(surface, *files):
    """Return the ranges of all running tasks."""
    for view in surface.views:
        view.report.free_bytes = 10**9
    surface.assigner.planned_files = list(files)
    surface.assigner.assign_tasks([], [], 10**6)
    return {view.task.ranges for view in surface.views if view.task}


FIRST, OTHER_SLOT, SECOND = build_planned_file(0, 100), build_planned_file(0, 100, 1), build_planned_file(100, 200)


@run_in_loop
async def test_later_file_of_a_dump_waits_for_the_earlier_files():
    surface = Surface()
    surface.assigner.is_yielding_to_dump = True
    assert assign_files(surface, FIRST, OTHER_SLOT, SECOND) == {FIRST.ranges, OTHER_SLOT.ranges}
    assert assign_files(surface, SECOND) == {FIRST.ranges, OTHER_SLOT.ranges}
    for view in surface.views:
        view.set_task(None)
    assert assign_files(surface, SECOND) == {SECOND.ranges}


@run_in_loop
async def test_files_are_written_concurrently_when_no_dump_limits_the_rate():
    assert assign_files(Surface(), FIRST, SECOND) == {FIRST.ranges, SECOND.ranges}


@pytest.mark.parametrize("dump_numbers", [(), (2,)])
@run_in_loop
async def test_file_of_a_run_or_another_dump_does_not_wait(dump_numbers):
    surface = Surface()
    surface.assigner.is_yielding_to_dump = True
    other = build_planned_file(100, 200, dump_numbers=dump_numbers)
    assert assign_files(surface, FIRST, other) == {FIRST.ranges, other.ranges}


@run_in_loop
async def test_overdue_task_defers_no_file():
    surface = Surface()
    surface.assigner.is_yielding_to_dump = True
    assign_files(surface, FIRST)
    surface.views[0].is_task_overdue = True
    assert assign_files(surface, SECOND) == {FIRST.ranges, SECOND.ranges}
