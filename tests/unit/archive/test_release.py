"""A release frees a full disk, and is recorded all the same."""

import contextlib
import errno
import os
import stat
from pathlib import Path

from runctl.archive.daemon import Archiver
from runctl.archive.repository import RELEASE_LOG_NAME, read_released_files
from tests.support.storage_node import run_in_loop
from tests.unit.archive.test_scrub import build_poll, raise_io_error
from tests.unit.archive.test_transfers import NAME, open_repository, serve_published_file


def discard_written_data(descriptor):
    if stat.S_ISREG(os.fstat(descriptor).st_mode):
        os.ftruncate(descriptor, 0)
        raise OSError(errno.ENOSPC, "No space left on device")


def list_released_names(directory):
    return [file.name for file in read_released_files(directory)]


@run_in_loop
async def test_release_deletes_a_copy_on_a_disk_that_stays_full(tmp_path, monkeypatch):
    repository, _ = await serve_published_file(tmp_path)
    with monkeypatch.context() as patch, contextlib.suppress(OSError):
        patch.setattr(os, "fsync", discard_written_data)
        await Archiver(repository, None).handle_poll(None, build_poll(release_names=[NAME]))
    assert not os.listdir(repository.directory)
    assert list_released_names(tmp_path) == [NAME]
    open_repository(tmp_path)
    assert list_released_names(tmp_path) == [NAME] and not os.listdir(tmp_path / "manifests")


def test_start_completes_an_interrupted_release(tmp_path):
    sample = (Path(__file__).with_name("samples") / "manifest_v1.json").read_text()
    open_repository(tmp_path).get_path(NAME).touch()
    (tmp_path / "manifests" / f"{NAME}.released").write_text(sample)
    assert not os.listdir(open_repository(tmp_path).directory)
    assert NAME in (tmp_path / RELEASE_LOG_NAME).read_text()


@run_in_loop
async def test_failed_deletion_is_reported_and_does_not_fail_the_poll(tmp_path, monkeypatch):
    repository, _ = await serve_published_file(tmp_path)
    archiver = Archiver(repository, None)
    with monkeypatch.context() as patch:
        patch.setattr(os, "unlink", raise_io_error)
        report = await archiver.handle_poll(None, build_poll(release_names=[NAME]))
    assert report.changes[NAME] and f"cannot delete {NAME}" in report.error
    assert (await archiver.handle_poll(None, build_poll(release_names=[NAME]))).changes == {NAME: None}
    assert list_released_names(tmp_path) == [NAME]
