"""A copy is given up only on evidence, and is used again when it proves to be intact."""

import asyncio
import contextlib
import errno
import os
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.archive import scrub
from runctl.archive.daemon import Archiver
from runctl.archive.scrub import Scrubber
from runctl.protocol.archive import CopyState, CopyTask, PollArchiver
from tests.support.storage_node import run_in_loop
from tests.unit.archive.test_transfers import (
    NAME,
    corrupt_payload,
    open_repository,
    serve_published_file,
    stage_from_logs,
)


@pytest.fixture(autouse=True)
def shorten_listing_interval(monkeypatch):
    monkeypatch.setattr(scrub, "_MIN_LISTING_INTERVAL_S", 0.01)


def raise_io_error(*_):
    raise OSError(errno.EIO, "Input/output error")


def build_poll(**orders):
    return PollArchiver(session="1.0", max_bytes_per_s=1e9, disk_capacity_bytes=None, task_wait_s=0, **orders)


async def fetch_reported_state(repository):
    copy = (await Archiver(repository, None).handle_poll(None, build_poll())).changes.get(NAME)
    return copy and copy.state


async def scrub_until_reported(repository, expected_state):
    task, loop = asyncio.create_task(Scrubber(repository).run()), asyncio.get_running_loop()
    deadline = loop.time() + 20
    try:
        while await fetch_reported_state(repository) is not expected_state:
            assert loop.time() < deadline and not task.done()
            await asyncio.sleep(0.01)
    finally:
        task.cancel()


@run_in_loop
async def test_failing_sync_does_not_condemn_a_copy(tmp_path, monkeypatch):
    repository, _ = await serve_published_file(tmp_path)
    monkeypatch.setattr(os, "fsync", raise_io_error)
    with contextlib.suppress(OSError):
        await Scrubber(repository).start_check(NAME)
    assert repository.get_path(NAME).exists()
    assert await fetch_reported_state(repository) is CopyState.PUBLISHED


@run_in_loop
async def test_copy_is_not_relied_on_during_a_read_error_and_is_intact_afterwards(tmp_path, monkeypatch):
    repository, _ = await serve_published_file(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(scrub, "compute_sha256", raise_io_error)
        assert not await Scrubber(repository).start_check(NAME)
    assert await fetch_reported_state(repository) is CopyState.DAMAGED
    assert repository.get_path(NAME).exists()
    await scrub_until_reported(repository, CopyState.PUBLISHED)


@run_in_loop
async def test_unreadable_copy_is_replaced_from_another_archiver(tmp_path, monkeypatch):
    source, server = await serve_published_file(tmp_path / "source")
    repository, _ = await serve_published_file(tmp_path / "target")
    monkeypatch.setattr(scrub, "compute_sha256", raise_io_error)
    await Scrubber(repository).start_check(NAME)
    peers = SimpleNamespace(call=lambda _address, request, _timeout_s: server.dispatch_message(None, request))
    poll = build_poll(task=CopyTask(source.copies[NAME].file, None))
    poll.task_wait_s = 60
    report = await Archiver(repository, SimpleNamespace(peers=peers)).handle_poll(None, poll)
    assert report.changes[NAME].state is CopyState.STAGED
    assert os.listdir(repository.directory) == [f"{NAME}.writing"]


@run_in_loop
async def test_intact_copy_that_is_named_as_damaged_is_published_again(tmp_path):
    repository, _ = await serve_published_file(tmp_path)
    await repository.change_state(NAME, CopyState.PUBLISHED, CopyState.DAMAGED)
    await scrub_until_reported(open_repository(tmp_path), CopyState.PUBLISHED)
    assert repository.get_path(NAME).exists()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("expected_state", [CopyState.PUBLISHED, CopyState.DAMAGED])
@run_in_loop
async def test_vanished_copy_is_checked_when_it_returns(tmp_path, is_restarted, expected_state):
    repository, _ = await serve_published_file(tmp_path)
    moved_path = repository.get_path(NAME).rename(tmp_path / "moved")
    await Scrubber(repository).start_check(NAME)
    assert await fetch_reported_state(repository) is None
    if is_restarted:
        repository = open_repository(tmp_path)
    if expected_state is CopyState.DAMAGED:
        corrupt_payload(moved_path)
        os.utime(moved_path, (1, 1))
    moved_path.rename(repository.get_path(NAME))
    await scrub_until_reported(repository, expected_state)


@run_in_loop
async def test_copy_survives_a_failed_sync_after_its_publication(tmp_path, monkeypatch):
    repository = open_repository(tmp_path)
    await stage_from_logs(repository)
    with monkeypatch.context() as patch, contextlib.suppress(OSError):
        patch.setattr(os, "fsync", raise_io_error)
        await repository.change_state(NAME, CopyState.STAGED, CopyState.PUBLISHED)
    await repository.change_state(NAME, CopyState.STAGED, CopyState.PUBLISHED)
    assert await fetch_reported_state(repository) is CopyState.PUBLISHED


@run_in_loop
async def test_partial_replacement_of_a_vanished_copy_is_not_staged_after_a_crash(tmp_path):
    repository, _ = await serve_published_file(tmp_path)
    repository.get_path(NAME).unlink()
    repository.get_path(NAME, CopyState.STAGED).write_bytes(b"partial")
    assert not open_repository(tmp_path).copies


@pytest.mark.parametrize("expected_state", [CopyState.PUBLISHED, CopyState.DAMAGED])
@run_in_loop
async def test_data_file_without_a_manifest_is_checked_against_the_catalogue(tmp_path, expected_state):
    repository, _ = await serve_published_file(tmp_path)
    file = repository.copies[NAME].file
    (tmp_path / "manifests" / f"{NAME}.json").write_text("{")
    if expected_state is CopyState.DAMAGED:
        corrupt_payload(repository.get_path(NAME))
    repository = open_repository(tmp_path)
    report = await Archiver(repository, None).handle_poll(None, build_poll(missing_files=[file]))
    assert not report.changes
    await scrub_until_reported(repository, expected_state)
    await Scrubber(repository).start_check(NAME)
    assert repository.get_path(NAME, expected_state).exists()


@run_in_loop
async def test_damaged_copy_does_not_become_intact_by_a_rename(tmp_path):
    repository, _ = await serve_published_file(tmp_path)
    corrupt_payload(repository.get_path(NAME))
    await Scrubber(repository).start_check(NAME)
    repository.get_path(NAME, CopyState.DAMAGED).rename(repository.get_path(NAME))
    await Scrubber(repository).start_check(NAME)
    await repository.load_returned_copies()
    assert await fetch_reported_state(repository) is CopyState.DAMAGED


@run_in_loop
async def test_scrub_reaches_every_copy_although_each_restart_interrupts_it(tmp_path, monkeypatch):
    repository, _ = await serve_published_file(tmp_path)
    repository.get_path("second.hdf5", CopyState.STAGED).write_bytes(repository.get_path(NAME).read_bytes())
    await repository.stage_copy(replace(repository.copies[NAME].file, name="second.hdf5"))
    await repository.change_state("second.hdf5", CopyState.STAGED, CopyState.PUBLISHED)
    for path in (tmp_path / "manifests").iterdir():
        os.utime(path, (1, 1))

    async def scrub_first_copy():
        names, second_check_started = [], asyncio.Event()

        async def compute_sha256(path, _limiter):
            if names:
                second_check_started.set()
                await asyncio.Future()
            names.append(path.name)
            return repository.copies[NAME].file.sha256

        monkeypatch.setattr(scrub, "compute_sha256", compute_sha256)
        task = asyncio.create_task(Scrubber(open_repository(tmp_path)).run())
        await second_check_started.wait()
        task.cancel()
        return names[0]

    assert {await scrub_first_copy(), await scrub_first_copy()} == set(repository.copies)


@pytest.mark.parametrize("state", [CopyState.STAGED, CopyState.PUBLISHED])
@run_in_loop
async def test_unreadable_manifest_neither_prevents_a_start_nor_costs_its_data_file(tmp_path, monkeypatch, state):
    repository = open_repository(tmp_path)
    await stage_from_logs(repository)
    await repository.change_state(NAME, CopyState.STAGED, state)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", raise_io_error)
        repository = open_repository(tmp_path)
        await repository.load_returned_copies()
        assert not repository.copies and not await repository.list_vanished_files()
    assert open_repository(tmp_path).copies[NAME].state is state


@run_in_loop
async def test_copy_with_a_wrong_manifest_is_checked_against_the_catalogue(tmp_path):
    repository, _ = await serve_published_file(tmp_path)
    file, manifest_path = repository.copies[NAME].file, tmp_path / "manifests" / f"{NAME}.json"
    manifest_path.write_text(manifest_path.read_text().replace(file.sha256, "0" * 64))
    repository = open_repository(tmp_path)
    assert not await Scrubber(repository).start_check(NAME)
    await Archiver(repository, None).handle_poll(None, build_poll(missing_files=[file]))
    await scrub_until_reported(repository, CopyState.PUBLISHED)
    assert open_repository(tmp_path).get_published_file(NAME) == file


@run_in_loop
async def test_report_distinguishes_an_unreadable_copy_from_a_damaged_one(tmp_path, monkeypatch):
    repository, _ = await serve_published_file(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(scrub, "compute_sha256", raise_io_error)
        await Scrubber(repository).start_check(NAME)
    report = await Archiver(repository, None).handle_poll(None, build_poll())
    assert "Input/output error" in report.changes[NAME].read_error
    corrupt_payload(repository.get_path(NAME))
    await Scrubber(repository).start_check(NAME)
    copy = (await Archiver(repository, None).handle_poll(None, build_poll())).changes[NAME]
    assert (copy.state, copy.read_error) == (CopyState.DAMAGED, "")


@pytest.mark.parametrize("damage", [None, "no manifest", "truncated"])
@run_in_loop
async def test_staged_file_that_returns_after_the_start_is_adopted_or_deleted(tmp_path, damage):
    await stage_from_logs(open_repository(tmp_path))
    for name in ("files", "manifests"):
        (tmp_path / name).rename(tmp_path / f"unmounted-{name}")
    repository = open_repository(tmp_path)
    path = repository.get_path(NAME, CopyState.STAGED)
    (tmp_path / "unmounted-files").replace(tmp_path / "files")
    # The manifest may return a moment after the data file.
    await repository.load_returned_copies()
    if damage != "no manifest":
        (tmp_path / "unmounted-manifests").replace(tmp_path / "manifests")
    if damage == "truncated":
        path.write_bytes(path.read_bytes()[:-1])
    await repository.load_returned_copies()
    assert (path.exists(), NAME in repository.copies) == (damage is None, damage is None)


@run_in_loop
async def test_file_that_is_being_written_is_no_remainder_of_a_crash(tmp_path):
    repository = open_repository(tmp_path)
    async with repository.reserve_staged_path(NAME) as path:
        path.write_bytes(b"unfinished")
        for _ in range(3):
            await repository.load_returned_copies()
        assert path.exists()
