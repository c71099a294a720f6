"""A recovery finds a withdrawn file beside the files that replaced it."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from runctl.archive.repository import RELEASE_LOG_NAME, read_released_files
from runctl.archive_control.run.copies import ABSENCE_TOLERANCE_S
from runctl.archive_control.run.recovery import ArchiveRecovery
from runctl.model.archive import FileState
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.protocol.archive import CopyState, FileCopy, LocateArchivedTick
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file, create_surface_with_trimmed_file
from tests.unit.archive_control.test_archive_history import connect_archivers, publish_file
from tests.unit.archive_control.test_archive_recovery import add_copies, start_recovery
from tests.unit.archive_control.test_damaged_release_records import encode_without_checksum

WITHDRAWN_FILE = build_file("run000001_raw_0001-000001.hdf5", 0, 60)
REPLACEMENTS = [
    build_file("run000001_raw_0001-000002.hdf5", 0, 40),
    build_file("run000001_raw_0001-000003.hdf5", 40, 100),
]


@pytest.mark.parametrize("delay_s", [None, 0, ABSENCE_TOLERANCE_S])
@run_in_loop
async def test_recovery_lists_only_the_replacements_of_a_withdrawn_file(delay_s):
    """The holders of the replacements report `delay_s` after that of the withdrawn file, or with it."""
    surface = Surface()
    recovery = await start_recovery(surface)
    surface.views[2].copies[WITHDRAWN_FILE.name] = FileCopy(WITHDRAWN_FILE, CopyState.PUBLISHED)
    surface.catalogue.unsettled_names.add(WITHDRAWN_FILE.name)
    if delay_s is not None:
        for view in surface.views[:2]:
            view.report, view.is_current = None, False
            view.last_heartbeat_time -= delay_s
        await surface.reconciler.reconcile_copies()
        for view in surface.views[:2]:
            view.report, view.is_current = surface.views[2].report, True
    for file in REPLACEMENTS:
        add_copies(surface, file)
    if delay_s != ABSENCE_TOLERANCE_S:
        # The withdrawn file must not be listed even until the duplicates are removed.
        await surface.reconciler.reconcile_copies()
        assert await surface.read_stored_files() == REPLACEMENTS
    for _ in range(2):
        await recovery.reconcile_catalogue()
        assert await surface.read_stored_files() == REPLACEMENTS


@run_in_loop
async def test_withdrawn_file_stays_listed_while_one_replacement_is_missing():
    surface = Surface()
    recovery = await start_recovery(surface)
    for file in (WITHDRAWN_FILE, REPLACEMENTS[1]):
        add_copies(surface, file)
        await recovery.reconcile_catalogue()
    assert await surface.read_stored_files() == [WITHDRAWN_FILE, REPLACEMENTS[1]]


@pytest.mark.parametrize("is_listed_first", [False, True])
@pytest.mark.parametrize("was_duplicate", [False, True])
@run_in_loop
async def test_recovery_lists_an_older_file_only_if_the_release_has_kept_it(tmp_path, was_duplicate, is_listed_first):
    surface = Surface()
    repository, *_ = connect_archivers(surface, tmp_path)
    for file in REPLACEMENTS:
        await publish_file(repository, file)
        await repository.delete_copy(file.name, is_released=True, was_duplicate=was_duplicate)
    recovery = await start_recovery(surface)
    add_copies(surface, WITHDRAWN_FILE)
    if is_listed_first:
        await recovery.reconcile_catalogue()
    await recovery._releases.read_logs()
    for _ in range(2):
        await recovery.reconcile_catalogue()
        assert await surface.read_stored_files() == ([WITHDRAWN_FILE] if was_duplicate else [])
    assert not any(view.delete_names for view in surface.views)


@run_in_loop
async def test_recovery_lists_and_keeps_a_file_whose_replacements_were_released_by_0_3_0(tmp_path):
    """A release record of 0.3.0 does not say whether its file was a duplicate, so the older file may be needed."""
    surface = Surface()
    connect_archivers(surface, tmp_path)
    for name in "ab":
        (tmp_path / name / RELEASE_LOG_NAME).write_bytes(b"".join(map(encode_without_checksum, REPLACEMENTS)))
    recovery = await start_recovery(surface)
    await recovery._releases.read_logs()
    assert len(recovery._releases.list_verified_files()) == len(REPLACEMENTS)
    add_copies(surface, WITHDRAWN_FILE)
    for _ in range(2):
        await recovery.reconcile_catalogue()
        assert await surface.read_stored_files() == [WITHDRAWN_FILE]
    assert not any(view.delete_names or view.release_names for view in surface.views)
    assert surface.list_loss_reasons() == []


@pytest.mark.parametrize("state", [None, CopyState.DAMAGED])
@run_in_loop
async def test_released_file_that_returns_and_is_destroyed_again_is_no_loss(state):
    surface = await create_surface_with_trimmed_file()
    surface.reconciler.releases.add_files([FILE])
    await surface.report_copies(FILE, state, None)
    assert surface.list_loss_reasons() == []
    parts = surface.store, surface.membership, surface.catalogue, surface.pool, surface.reconciler, surface.losses
    await ArchiveRecovery(*parts, None).reconcile_catalogue()
    assert (surface.catalogue.files[FILE.name].state, surface.list_loss_reasons()) == (FileState.RELEASED, [])


@pytest.mark.parametrize("is_log_read_first", [False, True])
@pytest.mark.parametrize("was_duplicate", [False, True])
@run_in_loop
async def test_destroyed_file_loses_no_tick_that_was_released_with_its_replacement(
    tmp_path, was_duplicate, is_log_read_first
):
    """The release of a duplicate keeps the older file on purpose, so all its ticks are lost with it."""
    surface = Surface()
    repository, *_ = connect_archivers(surface, tmp_path)
    await publish_file(repository, REPLACEMENTS[0])
    await repository.delete_copy(REPLACEMENTS[0].name, is_released=True, was_duplicate=was_duplicate)
    await surface.catalogue.load_files()
    await surface.report_copies(WITHDRAWN_FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    surface.trim_file(WITHDRAWN_FILE)
    if is_log_read_first:
        await surface.reconciler.releases.read_logs()
    await surface.report_copies(WITHDRAWN_FILE, None, None)
    await surface.reconciler.releases.read_logs()
    await surface.losses.reconcile_losses()

    located = await surface.router.dispatch_message(None, LocateArchivedTick(0, Stream.RAW, 0))
    lost_tick = 0 if was_duplicate else REPLACEMENTS[0].end_tick
    assert located.next_loss == Gap(lost_tick, WITHDRAWN_FILE.end_tick, GapReason.STORAGE_LOST)
    assert (located.location is not None, located.next_stored_tick) == (was_duplicate, lost_tick)


@pytest.mark.parametrize("is_older_file_listed", [False, True])
@run_in_loop
async def test_release_order_says_whether_another_listed_file_has_the_ticks(is_older_file_listed):
    surface, released = Surface(), replace(REPLACEMENTS[0], state=FileState.RELEASED)
    older_file = WITHDRAWN_FILE if is_older_file_listed else None
    await surface.catalogue.commit_files({released.name: released, WITHDRAWN_FILE.name: older_file})
    if older_file:
        add_copies(surface, older_file)
    await surface.report_copies(REPLACEMENTS[0], CopyState.PUBLISHED)
    poll = surface.pool._build_poll(surface.views[0], "session")
    assert (poll.release_names, poll.duplicate_names) == ([released.name], [released.name] if older_file else [])


def test_sample_of_the_release_record_of_a_duplicate_opens(tmp_path):
    shutil.copy(Path(__file__).parents[1] / "archive/samples/released_duplicate_v1.jsonl", tmp_path / RELEASE_LOG_NAME)
    assert [file.was_duplicate for file in read_released_files(tmp_path)] == [True]
