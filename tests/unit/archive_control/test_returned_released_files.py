"""An archiver's disk returns with ticks that were released. journal/bugs/released-ticks-return.md has the seeds."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from runctl.archive_control.run.recovery import ArchiveRecovery
from runctl.model.archive import FileState
from runctl.model.identifiers import Stream
from runctl.protocol.archive import CopyState
from runctl.protocol.archive_history import ReleaseLogPage
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file

LOSS_BEFORE_RELEASE_LOGS = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="released ticks are recorded as lost"),
    reason="outside a recovery, losses are recorded before the release logs have been read",
)
RELEASE_BEFORE_TRIM = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="released ticks are listed again"),
    reason="only a file with trimmed ticks is compared with the released ranges",
)


@pytest.mark.parametrize("are_logs_read", [True, pytest.param(False, marks=LOSS_BEFORE_RELEASE_LOGS)])
@run_in_loop
async def test_new_controller_records_no_loss_for_a_released_file_that_vanishes_again(are_logs_read):
    surface = Surface()
    await surface.catalogue.commit_files({FILE.name: FILE})
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = FILE.end_tick
    parts = surface.store, surface.membership, surface.catalogue, surface.pool, surface.reconciler, surface.losses
    recovery = ArchiveRecovery(*parts, AsyncMock())
    for view in surface.views:
        view.logged_release_names = None
        pages = [ReleaseLogPage([FILE]), ReleaseLogPage([])]
        view.member.connection = SimpleNamespace(call=AsyncMock(side_effect=pages))
    if are_logs_read:
        await surface.reconciler.releases.read_logs()
    await recovery.reconcile_catalogue()
    assert surface.list_loss_reasons() == [], "released ticks are recorded as lost"


@pytest.mark.parametrize("is_trimmed", [True, pytest.param(False, marks=RELEASE_BEFORE_TRIM)])
@run_in_loop
async def test_replaced_file_stays_unlisted_after_its_replacement_is_released(is_trimmed):
    surface, replaced_file = Surface(), build_file("replaced.hdf5", 0, 100)
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    await surface.report_copies(replaced_file, None, None, CopyState.PUBLISHED)
    assert await surface.read_stored_files() == [FILE]
    await surface.catalogue.commit_files({FILE.name: replace(FILE, state=FileState.RELEASED)})
    if is_trimmed:
        surface.trim_file(FILE)
    await surface.report_copies(FILE, None, None)
    assert replaced_file not in await surface.read_stored_files(), "released ticks are listed again"
