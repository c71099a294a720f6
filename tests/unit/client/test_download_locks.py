"""A download on a file system that has no flock(2), such as NFS without a lock manager."""

import errno
import fcntl
import hashlib
import os
from types import SimpleNamespace

import pytest

from runctl.api.errors import UnavailableError
from runctl.client import download

CONTENT = bytes(range(100))
FILE = SimpleNamespace(name="m1.hdf5", size_bytes=100, sha256=hashlib.sha256(CONTENT).hexdigest(), copies=[])


@pytest.fixture(autouse=True, params=[errno.ENOLCK, errno.ENOSYS, errno.EOPNOTSUPP])
def refuse_locks(request, monkeypatch):
    def raise_error(*_):
        raise OSError(request.param, os.strerror(request.param))

    monkeypatch.setattr(fcntl, "flock", raise_error)


def download_file(output_directory, report_offset=lambda _: None):
    """Return the number of transferred bytes. Each request gets 10."""
    client = SimpleNamespace(get_bytes=lambda _, parameters: CONTENT[parameters["offset"] :][:10])
    transfer = download.Download(client, FILE, report_offset)
    transfer.write_file(output_directory)
    return transfer.transferred_bytes


def read_directory(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_interrupted_download_is_resumed(tmp_path):
    def fail_at_offset_30(offset):
        if offset == 30:
            raise UnavailableError("no API server answers")

    with pytest.raises(UnavailableError):
        download_file(tmp_path, fail_at_offset_30)
    assert download_file(tmp_path) == 70
    assert read_directory(tmp_path) == {FILE.name: CONTENT}


def test_concurrent_downloads_do_not_mix_their_bytes(tmp_path):
    download_file(tmp_path, lambda offset: offset == 30 and download_file(tmp_path))
    assert read_directory(tmp_path) == {FILE.name: CONTENT}
