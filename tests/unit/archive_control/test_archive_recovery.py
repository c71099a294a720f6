"""The catalogue of an older store, compared with what the archivers have now."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from runctl.archive_control.run.recovery import ArchiveRecovery
from runctl.etcd.archive_tables import ARCHIVE_REBUILD
from runctl.etcd.keys import LOSSES
from runctl.etcd.store import Transaction
from runctl.model.archive import ArchiveRebuild
from runctl.model.gaps import Gap, GapReason, LogGap
from runctl.model.identifiers import Stream
from runctl.protocol.archive import CopyState, FileCopy, LocateArchivedTick, RestoredLogs, RestoreRemovedLogs
from runctl.protocol.archive_history import FileLosses, ReleaseLogPage
from runctl.protocol.storage import Trim
from runctl.transport.errors import RefusedError, UnreachableError
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file, create_surface_with_trimmed_file


async def start_recovery(surface):
    await surface.store.commit(Transaction({}, {ARCHIVE_REBUILD.prefix: ARCHIVE_REBUILD.encode(ArchiveRebuild())}))
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = FILE.end_tick
    parts = surface.store, surface.membership, surface.catalogue, surface.pool, surface.reconciler, surface.losses
    return ArchiveRecovery(*parts, AsyncMock(return_value=RestoredLogs(0)))


def set_file_losses(surface, losses):
    surface.membership.call_member = AsyncMock(return_value=FileLosses(losses))


def add_copies(surface, file):
    for view in surface.views[:2]:
        view.copies[file.name] = FileCopy(file, CopyState.PUBLISHED)
    surface.catalogue.unsettled_names.add(file.name)


@run_in_loop
async def test_entry_of_a_file_that_was_archived_again_records_no_loss():
    surface, replacement = Surface(), build_file("second.hdf5", 0, 100)
    await surface.catalogue.commit_files({FILE.name: FILE})
    recovery = await start_recovery(surface)
    for view in surface.views:
        view.member.connection = SimpleNamespace(call=AsyncMock(return_value=ReleaseLogPage([])))
    await recovery._releases.read_logs()
    add_copies(surface, replacement)
    for _ in range(2):
        await recovery.reconcile_catalogue()
        assert surface.list_loss_reasons() == []
    assert surface.catalogue.locate_tick(0, Stream.RAW, 0)[0] == replacement


@run_in_loop
async def test_file_that_returns_removes_its_ticks_from_a_loss_without_a_file():
    surface = Surface()
    recovery = await start_recovery(surface)
    set_file_losses(surface, [])
    await recovery._examine_trimmed_ticks(ArchiveRebuild())
    assert surface.list_loss_reasons() == [GapReason.PENDING]
    add_copies(surface, build_file("middle.hdf5", 40, 60))
    await recovery.reconcile_catalogue()
    assert [surface.losses.find_undecided_tick(0, Stream.RAW, tick) for tick in (0, 40)] == [0, 60]


UNKNOWN_CAUSE = pytest.mark.xfail(
    reason="a recovery has no evidence that trimmed ticks without a file were ever saved",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^reasons=cause_unknown\\n"),
)


@pytest.mark.parametrize(
    "expected_reason", [GapReason.CAUSE_UNKNOWN, pytest.param(GapReason.STORAGE_LOST, marks=UNKNOWN_CAUSE)]
)
@run_in_loop
async def test_recovery_ends_with_no_pending_tick_if_every_archiver_has_answered(expected_reason):
    surface = Surface()
    recovery = await start_recovery(surface)
    for view in surface.views:
        view.member.connection = SimpleNamespace(call=AsyncMock(return_value=ReleaseLogPage([])))
    await recovery._releases.read_logs()
    await recovery._examine_trimmed_ticks(ArchiveRebuild())
    assert surface.store.mirror.get_view(ARCHIVE_REBUILD).get() is None
    reasons = surface.list_loss_reasons()
    assert reasons == [expected_reason], f"reasons={','.join(reasons)}"


@run_in_loop
async def test_catalogue_is_incomplete_while_one_archiver_is_silent():
    surface = Surface()
    recovery = await start_recovery(surface)
    for view in surface.views:
        view.member.connection = SimpleNamespace(call=AsyncMock(return_value=ReleaseLogPage([])))
    for is_current in (False, True):
        surface.views[2].is_current = is_current
        await recovery._releases.read_logs()
        await recovery.reconcile_catalogue()
        assert recovery.is_catalogue_complete == is_current


@run_in_loop
async def test_catalogue_entry_from_a_wrong_manifest_is_corrected_by_a_checked_copy():
    surface, wrong_file = Surface(), replace(FILE, sha256="b")
    first, second, _ = surface.views
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = FILE.end_tick
    second.copies[FILE.name] = FileCopy(FILE, CopyState.PUBLISHED)
    await surface.report_copies(wrong_file, CopyState.PUBLISHED)
    assert first.verify_names == second.verify_names == {FILE.name}
    second.verified_names.add(FILE.name)
    await surface.report_copies(wrong_file, CopyState.DAMAGED)
    assert await surface.read_stored_files() == [FILE]
    assert surface.list_loss_reasons() == []


@pytest.mark.parametrize("is_catalogued", [False, True])
@run_in_loop
async def test_returned_file_cancels_a_loss_only_once_its_own_losses_are_indexed(is_catalogued):
    surface, loss = Surface(), Gap(10, 20, GapReason.FRONTEND_DOWN)
    recovery = await start_recovery(surface)
    for view in surface.views:
        view.member.connection = SimpleNamespace(call=AsyncMock(return_value=ReleaseLogPage([])))
    await recovery._releases.read_logs()
    if is_catalogued:
        await surface.catalogue.commit_files({FILE.name: FILE})
        await recovery.reconcile_catalogue()
    await recovery._examine_trimmed_ticks(ArchiveRebuild())
    add_copies(surface, FILE)
    surface.membership.call_member = AsyncMock(side_effect=UnreachableError("timeout"))
    await recovery.reconcile_catalogue()
    assert surface.list_loss_reasons() == [GapReason.STORAGE_LOST if is_catalogued else GapReason.CAUSE_UNKNOWN]
    set_file_losses(surface, [LogGap(0, Stream.RAW, loss)])
    await recovery.reconcile_catalogue()
    entries = (await surface.store.etcd.get_range(LOSSES.prefix, LOSSES.prefix_end)).entries
    assert ([LOSSES.decode(value) for _, value, _ in entries], surface.list_loss_reasons()) == ([loss], [])


@pytest.mark.parametrize("is_intact", [False, True])
@run_in_loop
async def test_returned_file_is_not_read_as_lost_while_it_is_checked(is_intact):
    surface, request = Surface(), LocateArchivedTick(0, Stream.RAW, 0)
    await surface.catalogue.load_files()
    recovery = await start_recovery(surface)
    for view in surface.views:
        view.member.connection = SimpleNamespace(call=AsyncMock(return_value=ReleaseLogPage([])))
        view.report.directory = "files"
    await recovery._releases.read_logs()
    await recovery._examine_trimmed_ticks(ArchiveRebuild())
    assert (await surface.router.dispatch_message(None, request)).next_loss == Gap(0, 100, GapReason.CAUSE_UNKNOWN)

    async def report_copy(copy):
        surface.views[0].copies[FILE.name] = copy
        surface.catalogue.unsettled_names.add(FILE.name)
        await recovery.reconcile_catalogue()

    await report_copy(FileCopy(FILE, CopyState.DAMAGED, "it has returned, and has not been checked yet"))
    with pytest.raises(RefusedError, match="has not been checked yet") as error:
        await surface.router.dispatch_message(None, request)
    assert error.value.code == "unavailable"

    set_file_losses(surface, [])
    await report_copy(FileCopy(FILE, CopyState.PUBLISHED if is_intact else CopyState.DAMAGED))
    reply = await surface.router.dispatch_message(None, request)
    assert (reply.next_loss, len(reply.location.copies)) == (None, int(is_intact))


@run_in_loop
async def test_older_file_that_returns_cancels_the_loss_of_its_replacement():
    surface, older_file = await create_surface_with_trimmed_file(), build_file("older.hdf5", 0, 100)
    parts = surface.store, surface.membership, surface.catalogue, surface.pool, surface.reconciler, surface.losses
    recovery = ArchiveRecovery(*parts, AsyncMock(return_value=RestoredLogs(0)))
    for view in surface.views:
        view.member.connection = SimpleNamespace(call=AsyncMock(return_value=ReleaseLogPage([])))
    await recovery._releases.read_logs()
    await surface.report_copies(FILE, None, None)
    await recovery.reconcile_catalogue()
    assert surface.list_loss_reasons() == [GapReason.STORAGE_LOST]
    add_copies(surface, older_file)
    await recovery.reconcile_catalogue()
    assert surface.list_loss_reasons() == []
    assert surface.catalogue.locate_tick(0, Stream.RAW, 0)[0] == older_file


@run_in_loop
async def test_log_of_a_removed_slot_is_restored_by_the_cell_that_keeps_the_slot():
    surface = Surface()
    await surface.catalogue.commit_files({FILE.name: FILE})
    recovery = await start_recovery(surface)
    surface.reconciler.trimmed_ticks.clear()
    recovery._membership = SimpleNamespace(spec=SimpleNamespace(slots_by_id={}, find_slot_cell=lambda _: 1))
    await recovery._examine_trimmed_ticks(ArchiveRebuild())
    recovery._call_cell.assert_awaited_once_with(1, RestoreRemovedLogs([Trim(0, Stream.RAW, FILE.end_tick)]))
