"""Entries that other programs leave in a data directory are neither read, counted nor deleted."""

import os
from contextlib import closing

import pytest

from runctl.archive.repository import read_released_files
from runctl.etcd_supervisor.wal import FRAME_HEADER, METADATA_RECORD_PREFIX, WAL_DIRECTORY, read_cluster_id
from runctl.install.doctor import Verdict, _check_credentials
from runctl.storage.file_disk import FileDisk
from tests.support.storage_node import build_chunk, run_in_loop, start_storage
from tests.unit.archive.test_transfers import NAME, open_repository, serve_published_file

ENTRY_CREATORS = {
    "directory": lambda path: path.mkdir(),
    "file": lambda path: path.write_text('{"format_version": 99}'),
    "dangling_link": lambda path: path.symlink_to("missing"),
    "link_loop": lambda path: path.symlink_to(path.name),
}
SUFFIXES = ("", ".json", ".released", ".writing", ".damaged", ".log", ".index", ".reserve", ".wal")
FOREIGN_NAMES = [".snapshot", "x" * 255, *(stem + suffix for stem in ("notes", f"._{NAME}") for suffix in SUFFIXES)]

for_each_entry_kind = pytest.mark.parametrize("kind", ENTRY_CREATORS)


def create_foreign_entries(kind, *directories):
    paths = [directory / name for directory in directories for name in FOREIGN_NAMES]
    for path in paths:
        ENTRY_CREATORS[kind](path)
    return paths


@for_each_entry_kind
@run_in_loop
async def test_archiver_ignores_foreign_entries(tmp_path, kind):
    expected = dict((await serve_published_file(tmp_path))[0].copies)
    paths = create_foreign_entries(kind, tmp_path / "files", tmp_path / "manifests")
    repository = open_repository(tmp_path)
    assert repository.copies == expected
    repository.forget_vanished_copy(NAME)
    assert await repository.list_vanished_files() == (expected[NAME].file,)
    await repository.load_returned_copies()
    assert repository.copies == expected
    await repository.delete_copy(NAME, is_released=True)
    assert [file.name for file in read_released_files(tmp_path)] == [NAME]
    assert all(map(os.path.lexists, paths))


def test_archiver_deletes_its_own_temporary_manifest(tmp_path):
    open_repository(tmp_path)
    path = tmp_path / "manifests" / f".{NAME}.json.a1b2c3_4"
    path.touch()
    open_repository(tmp_path)
    assert not path.exists()


@for_each_entry_kind
@run_in_loop
async def test_storage_node_ignores_foreign_entries(tmp_path, kind):
    with closing(FileDisk(tmp_path)) as disk:
        node = await start_storage(disk)
        await node.append_chunks(build_chunk(0, 1, 10))
        expected = {path.name for path in tmp_path.iterdir()}
        create_foreign_entries(kind, tmp_path)
        assert (await disk.list_files()).keys() == expected
        await node.restart()
        assert len(await node.read_fragments(0, 1)) == 1


@for_each_entry_kind
def test_cluster_id_is_read_from_the_log_of_etcd_only(tmp_path, kind):
    directory = tmp_path / WAL_DIRECTORY
    directory.mkdir(parents=True)
    create_foreign_entries(kind, directory)
    assert read_cluster_id(tmp_path) is None
    # The payload has member_id=1 and cluster_id=7.
    record = METADATA_RECORD_PREFIX + b"\x1a\x04\x08\x01\x10\x07"
    (directory / f"{0:016x}-{0:016x}.wal").write_bytes(FRAME_HEADER.pack(len(record)) + record)
    assert read_cluster_id(tmp_path) == 7


@pytest.mark.parametrize("kind", ["directory", "dangling_link", "link_loop"])
def test_only_files_count_as_exposed_credentials(tmp_path, kind):
    create_foreign_entries(kind, tmp_path)
    assert _check_credentials(tmp_path).result is Verdict.OK
