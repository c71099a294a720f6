"""Open bugs in which the archive acts on insufficient evidence."""


import pytest

from runctl.model.identifiers import Stream
from runctl.protocol.archive import CopyState
from tests.support.storage_node import run_in_loop
from tests.unit.controller.test_archive_copies import FILE, Surface


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="after a loss of etcd, a file's last copy is deleted if it is staged"
)
@run_in_loop
async def test_staged_copy_of_trimmed_ticks_is_kept_if_no_other_file_has_them():
    surface = Surface()
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = FILE.end_tick
    await surface.report_copies(FILE, CopyState.STAGED)
    assert FILE.name not in surface.views[0].delete_names
