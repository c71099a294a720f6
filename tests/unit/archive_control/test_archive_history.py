"""What a recovery learns from the manifests and release logs in real archiver directories."""

import asyncio
import shutil
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from runctl.archive.daemon import Archiver
from runctl.archive.hdf5_reader import Hdf5Reader
from runctl.archive.history_server import HistoryServer
from runctl.archive.repository import read_released_files
from runctl.archive_control.run.recovery import ArchiveRecovery
from runctl.archive_control.run.release_logs import ReleaseLogs
from runctl.etcd.keys import LOSSES
from runctl.model.archive import ArchiveLoss, ArchiveRebuild
from runctl.model.gaps import Gap, GapReason
from runctl.protocol.archive import CheckArchiveVolume, CopyState, RestoredLogs
from runctl.transport.connection import Router
from runctl.transport.errors import RefusedError
from tests.support.storage_node import run_in_loop
from tests.unit.archive.test_transfers import NAME, open_repository, serve_published_file
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file
from tests.unit.archive_control.test_archive_drain import drain_servers
from tests.unit.archive_control.test_archive_recovery import add_copies, set_file_losses, start_recovery


def connect_archiver(view, directory):
    repository, router = open_repository(directory), Router()
    HistoryServer(repository, None).add_handlers(router)
    view.member.connection = SimpleNamespace(call=lambda request, _: router.dispatch_message(None, request))
    return repository


def connect_archivers(surface, directory):
    return [connect_archiver(view, directory / view.member.node.server.name) for view in surface.views]


async def publish_file(repository, file):
    repository.get_path(file.name, CopyState.STAGED).touch()
    await repository.stage_copy(file)
    await repository.change_state(file.name, CopyState.STAGED, CopyState.PUBLISHED)


@run_in_loop
async def test_recovery_catalogues_a_vanished_file_unless_it_was_replaced_or_released(tmp_path):
    surface, replaced, released = Surface(), build_file("old.hdf5", 100, 200), build_file("released.hdf5", 200, 300)
    first, second, _ = connect_archivers(surface, tmp_path)
    for file in (FILE, replaced, released):
        await publish_file(first, file)
        first.get_path(file.name).unlink()
        first.forget_vanished_copy(file.name)
    await publish_file(second, released)
    await second.delete_copy(released.name, is_released=True)
    add_copies(surface, build_file("new.hdf5", 100, 200))
    recovery = await start_recovery(surface)
    await recovery._releases.read_logs()
    for _ in range(2):
        await recovery.reconcile_catalogue()
    assert sorted(surface.catalogue.files) == [FILE.name, "new.hdf5"]
    assert surface.list_loss_reasons() == [GapReason.STORAGE_LOST]
    add_copies(surface, FILE)
    set_file_losses(surface, [])
    await recovery.reconcile_catalogue()
    assert surface.list_loss_reasons() == []


@run_in_loop
async def test_release_records_reach_other_archivers_before_a_drain_ends_and_reach_a_new_disk(tmp_path):
    async def wait_for_condition(is_met):
        deadline = asyncio.get_running_loop().time() + 30
        while not is_met():
            assert asyncio.get_running_loop().time() < deadline
            await asyncio.sleep(0.02)

    surface = Surface()
    repository, *_ = connect_archivers(surface, tmp_path)
    await publish_file(repository, FILE)
    await repository.delete_copy(FILE.name, is_released=True)
    parts = surface.store, surface.membership, surface.catalogue, surface.pool, surface.reconciler, surface.losses
    recovery = ArchiveRecovery(*parts, AsyncMock(return_value=RestoredLogs(0)))
    await recovery._releases.read_logs()
    assert await drain_servers(surface, "a")
    task = asyncio.create_task(recovery.run())
    await wait_for_condition(lambda: not list(surface.reconciler.list_drain_blockers("a")))
    assert [read_released_files(tmp_path / name) for name in "abc"] == 3 * [[FILE]]
    connect_archiver(surface.views[1], tmp_path / "new")
    await wait_for_condition(lambda: read_released_files(tmp_path / "new") == [FILE])
    task.cancel()


@run_in_loop
async def test_losses_of_a_released_file_are_recovered_from_an_archiver_that_never_held_it(tmp_path, monkeypatch):
    surface, loss = Surface(), Gap(10, 20, GapReason.RING_OVERRUN)
    repository, _ = await serve_published_file(tmp_path / "a")
    file = repository.get_published_file(NAME)
    monkeypatch.setattr(Hdf5Reader, "list_gaps", lambda _, slot, _stream: [loss] if slot == 0 else [])
    await repository.delete_copy(NAME, is_released=True)
    connect_archivers(surface, tmp_path)
    releases = ReleaseLogs(surface.pool)
    releases.add_files([file])
    await releases.read_logs()
    await releases.replicate_logs()

    connect_archiver(surface.views[0], tmp_path / "new")
    recovery = await start_recovery(surface)
    await recovery._releases.read_logs()
    await recovery._examine_trimmed_ticks(ArchiveRebuild())
    entries = (await surface.store.etcd.get_range(LOSSES.prefix, LOSSES.prefix_end)).entries
    assert [LOSSES.decode(value) for _, value, _ in entries] == [loss]


def test_sample_of_a_release_record_with_losses_opens(tmp_path):
    shutil.copy(
        Path(__file__).parents[1] / "archive/samples/released_with_losses_v1.jsonl", tmp_path / "released.jsonl"
    )
    [file] = read_released_files(tmp_path)
    assert [loss.reason for loss in file.losses] == [GapReason.RING_OVERRUN]


@run_in_loop
async def test_vanished_file_stays_catalogued_if_its_first_ticks_were_archived_during_the_recovery(tmp_path):
    surface = Surface()
    repository, *_ = connect_archivers(surface, tmp_path)
    await publish_file(repository, FILE)
    repository.get_path(FILE.name).unlink()
    repository.forget_vanished_copy(FILE.name)
    add_copies(surface, build_file("unrequested.hdf5", 0, 10))
    recovery = await start_recovery(surface)
    await recovery._releases.read_logs()
    for trimmed_tick in (10, 10, 100):
        surface.reconciler.trimmed_ticks[0, FILE.stream] = trimmed_tick
        surface.reconciler.are_trims_known = trimmed_tick == 100
        await recovery.reconcile_catalogue()
        assert surface.catalogue.files.get(FILE.name) == FILE
    assert surface.losses.find_next_loss(0, FILE.stream, 10).end_tick == 100


@run_in_loop
async def test_damaged_release_record_is_skipped_and_copied_again(tmp_path):
    surface = Surface()
    for repository in connect_archivers(surface, tmp_path):
        await repository.extend_release_log([FILE])
    path = tmp_path / "a" / "released.jsonl"
    path.write_bytes(path.read_bytes().replace(b"first", b"\xffirst"))
    releases = ReleaseLogs(surface.pool)
    await releases.read_logs()
    assert all(map(releases.has_read_log, surface.views))
    await releases.replicate_logs()
    assert read_released_files(tmp_path / "a") == [FILE]


@run_in_loop
async def test_archiver_with_an_unreadable_release_log_fails_the_volume_check(tmp_path):
    archiver = Archiver(open_repository(tmp_path), None)
    await archiver.check_volume(None, CheckArchiveVolume())
    (tmp_path / "released.jsonl").mkdir()
    with pytest.raises(RefusedError, match=r"released\.jsonl"):
        await archiver.check_volume(None, CheckArchiveVolume())


@run_in_loop
async def test_restored_loss_of_a_file_that_was_released_since_is_dropped(tmp_path):
    surface = Surface()
    repository, *_ = connect_archivers(surface, tmp_path)
    await publish_file(repository, FILE)
    await repository.delete_copy(FILE.name, is_released=True)
    loss = ArchiveLoss(FILE.stream, FILE.ranges, GapReason.STORAGE_LOST)
    await surface.losses.commit_losses({FILE.name: loss, "destroyed.hdf5": loss})
    recovery = await start_recovery(surface)
    await recovery._releases.read_logs()
    await recovery.reconcile_catalogue()
    assert list(surface.losses.get_losses()) == ["destroyed.hdf5"]
