"""An archiver relies neither on a file that changed while it was down, nor on bytes whose sync has failed."""

import asyncio
import errno
import os

import pytest

from runctl.archive import scrub
from runctl.archive.repository import read_released_files
from runctl.archive.scrub import Scrubber
from runctl.protocol.archive import CopyState
from tests.support.page_cache import FailingWriteback
from tests.support.storage_node import run_in_loop
from tests.unit.archive.test_scrub import fetch_reported_state, scrub_until_reported
from tests.unit.archive.test_transfers import (
    NAME,
    corrupt_payload,
    open_repository,
    serve_published_file,
    stage_from_logs,
)


@pytest.fixture(autouse=True)
def disable_periodic_scrub(monkeypatch):
    """In a large archive, it reaches a file after weeks."""
    monkeypatch.setattr(Scrubber, "_scrub_periodically", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(scrub, "_MIN_LISTING_INTERVAL_S", 0.01)


def truncate_with_same_time(path):
    status = path.stat()
    os.truncate(path, status.st_size - 1)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@run_in_loop
async def test_file_that_was_truncated_before_the_start_is_never_reported_as_intact(tmp_path):
    repository, _ = await serve_published_file(tmp_path)
    truncate_with_same_time(repository.get_path(NAME))
    assert await fetch_reported_state(open_repository(tmp_path)) is CopyState.DAMAGED


@run_in_loop
async def test_file_that_is_truncated_while_the_archiver_runs_is_checked_at_once(tmp_path):
    repository, _ = await serve_published_file(tmp_path)
    truncate_with_same_time(repository.get_path(NAME))
    await scrub_until_reported(repository, CopyState.DAMAGED)


@run_in_loop
async def test_file_that_returns_truncated_is_never_reported_as_intact(tmp_path):
    repository, _ = await serve_published_file(tmp_path)
    moved_path = repository.get_path(NAME).rename(tmp_path / "moved")
    await Scrubber(repository).start_check(NAME)
    truncate_with_same_time(moved_path)
    moved_path.rename(repository.get_path(NAME))
    await repository.load_returned_copies()
    assert await fetch_reported_state(repository) is CopyState.DAMAGED


@run_in_loop
async def test_file_that_was_modified_before_the_start_is_checked_at_once(tmp_path):
    repository, _ = await serve_published_file(tmp_path)
    corrupt_payload(repository.get_path(NAME))
    modification_time = repository.read_check_time(NAME) + 10**9
    os.utime(repository.get_path(NAME), ns=(modification_time, modification_time))
    await scrub_until_reported(open_repository(tmp_path), CopyState.DAMAGED)


@run_in_loop
async def test_unchanged_file_needs_no_check_after_the_start(tmp_path):
    await serve_published_file(tmp_path)
    repository = open_repository(tmp_path)
    assert await fetch_reported_state(repository) is CopyState.PUBLISHED
    assert repository.verified_modification_times[NAME] == repository.get_path(NAME).stat().st_mtime_ns


@run_in_loop
async def test_staged_file_is_checked_on_the_disk_and_not_in_the_page_cache(tmp_path, monkeypatch):
    repository = open_repository(tmp_path)
    await stage_from_logs(repository)
    FailingWriteback(monkeypatch).lose_content(repository.get_path(NAME, CopyState.STAGED))
    assert not open_repository(tmp_path).copies


@run_in_loop
async def test_release_record_whose_sync_has_failed_does_not_count_as_logged(tmp_path, monkeypatch):
    repository, _ = await serve_published_file(tmp_path)
    file = repository.copies[NAME].file
    FailingWriteback(monkeypatch)
    with pytest.raises(OSError, match="Input/output error"):
        await repository.extend_release_log([file])
    assert read_released_files(tmp_path) == []


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EMFILE])
@run_in_loop
async def test_transient_error_of_every_open_condemns_no_copy(tmp_path, monkeypatch, error_number):
    def raise_error(*_, **__):
        raise OSError(error_number, os.strerror(error_number))

    repository, _ = await serve_published_file(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr("pathlib.Path.open", raise_error)
        assert not await Scrubber(repository).start_check(NAME)
        restarted_repository = open_repository(tmp_path)
    assert os.listdir(repository.directory) == [NAME]
    await scrub_until_reported(repository, CopyState.PUBLISHED)
    await scrub_until_reported(restarted_repository, CopyState.PUBLISHED)
