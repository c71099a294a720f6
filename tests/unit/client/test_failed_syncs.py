"""A command confirms only what is on its disk, and leaves no file whose sync has failed."""

import errno
import os
import stat
from types import SimpleNamespace

import pytest

from runctl.api.errors import BadInputError, CommandRefusedError
from runctl.client import store
from runctl.client.download import PARTIAL_SUFFIX
from runctl.client.settings import ClientSettings, write_client_settings
from tests.support.page_cache import FailingWriteback
from tests.unit.client.test_download_locks import CONTENT, FILE, download_file, read_directory
from tests.unit.client.test_export import export_dump


def back_up_store(output_directory):
    client = SimpleNamespace(get_bytes=lambda *_, **__: b"backup")
    store.StoreMethods.back_up_store(client, output_directory / "backup")


def write_token(output_directory):
    write_client_settings(output_directory / "client.yaml", ClientSettings(endpoints=[], token="t", ca_certificate="c"))


COMMANDS = [download_file, export_dump, back_up_store, write_token]
COMMAND_ERRORS = (CommandRefusedError, BadInputError, OSError)


@pytest.fixture(autouse=True)
def accept_any_backup(monkeypatch):
    monkeypatch.setattr(store, "decode_backup", lambda *_: SimpleNamespace(revision=1, values={}))


def fail_directory_syncs(monkeypatch, error_number):
    def sync_descriptor(descriptor):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(os, "fsync", sync_descriptor)


@pytest.mark.parametrize("run_command", COMMANDS)
def test_failed_sync_of_the_content_leaves_no_file(tmp_path, monkeypatch, run_command):
    page_cache = FailingWriteback(monkeypatch)
    with pytest.raises(COMMAND_ERRORS, match="Input/output error"):
        run_command(tmp_path)
    page_cache.evict_all_pages()
    assert read_directory(tmp_path) == {}


@pytest.mark.parametrize("run_command", COMMANDS)
def test_failed_sync_of_the_directory_leaves_no_file(tmp_path, monkeypatch, run_command):
    fail_directory_syncs(monkeypatch, errno.EIO)
    with pytest.raises(COMMAND_ERRORS, match="Input/output error"):
        run_command(tmp_path)
    assert read_directory(tmp_path) == {}


@pytest.mark.parametrize("run_command", COMMANDS)
def test_file_system_without_directory_syncs_is_usable(tmp_path, monkeypatch, run_command):
    fail_directory_syncs(monkeypatch, errno.EINVAL)
    run_command(tmp_path)
    assert read_directory(tmp_path)


def test_partial_file_is_checked_on_the_disk_and_not_in_the_page_cache(tmp_path, monkeypatch):
    page_cache, path = FailingWriteback(monkeypatch), tmp_path / (FILE.name + PARTIAL_SUFFIX)
    path.write_bytes(CONTENT[:30])
    page_cache.lose_content(path)
    with pytest.raises(CommandRefusedError, match="no copy"):
        download_file(tmp_path)
    download_file(tmp_path)
    page_cache.evict_all_pages()
    assert read_directory(tmp_path) == {FILE.name: CONTENT}


def test_complete_file_is_checked_on_the_disk_and_not_in_the_page_cache(tmp_path, monkeypatch):
    (tmp_path / FILE.name).write_bytes(CONTENT)
    FailingWriteback(monkeypatch).lose_content(tmp_path / FILE.name)
    with pytest.raises(CommandRefusedError, match="does not match"):
        download_file(tmp_path)


@pytest.mark.parametrize("error_number", [errno.EINVAL, errno.EROFS])
def test_complete_file_on_a_read_only_medium_is_verified(tmp_path, monkeypatch, error_number):
    def raise_error(_):
        raise OSError(error_number, os.strerror(error_number))

    (tmp_path / FILE.name).write_bytes(CONTENT)
    monkeypatch.setattr(os, "fsync", raise_error)
    assert download_file(tmp_path) == 0
