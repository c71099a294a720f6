"""Open bugs in which the archive acts on insufficient evidence."""

import contextlib

import pytest

from runctl.model.archive import FileState
from runctl.model.identifiers import Stream
from runctl.protocol.archive import CopyState, FileCopy, FileSelection, ReleaseArchiveFiles
from runctl.transport.errors import RefusedError
from tests.support.storage_node import run_in_loop
from tests.unit.controller.test_archive_copies import FILE, Surface


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="release gives up a file whose copies are only unreadable"
)
@run_in_loop
async def test_unforced_release_keeps_a_file_whose_copies_are_unreadable():
    surface = Surface()
    await surface.catalogue.load_files()
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    surface.trim_file(FILE)
    for view in surface.views[:2]:
        view.copies[FILE.name] = FileCopy(FILE, CopyState.DAMAGED, "Permission denied")
    await surface.report_copies(FILE)
    if (state := surface.catalogue.files[FILE.name].state) is not FileState.STORED:
        pytest.fail(f"the file has state={state} before the release")
    with contextlib.suppress(RefusedError):
        await surface.router.dispatch_message(None, ReleaseArchiveFiles(FileSelection((FILE.name,)), "admin", "test"))
    assert surface.catalogue.files[FILE.name].state is FileState.STORED


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="after a loss of etcd, a file's last copy is deleted if it is staged"
)
@run_in_loop
async def test_staged_copy_of_trimmed_ticks_is_kept_if_no_other_file_has_them():
    surface = Surface()
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = FILE.end_tick
    await surface.report_copies(FILE, CopyState.STAGED)
    assert FILE.name not in surface.views[0].delete_names
