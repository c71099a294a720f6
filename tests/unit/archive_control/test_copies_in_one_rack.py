"""Copies that an earlier release has put into one rack are spread over two."""

import pytest

from runctl.protocol.archive import CopyState
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import FILE
from tests.unit.archive_control.test_archive_racks import create_surface_with_two_racks
from tests.unit.archive_control.test_archive_stalls import assign_tasks


@pytest.mark.xfail(
    reason="existing copies are not moved; see journal/bugs/archive-copies-in-one-rack.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^both copies stay in one rack"),
)
@run_in_loop
async def test_file_with_both_copies_in_one_rack_is_copied_to_another():
    surface = create_surface_with_two_racks()
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    assert surface.catalogue.files.keys() == {FILE.name}
    assert assign_tasks(surface) == [False, False, True], "both copies stay in one rack"
