"""A file system that has free blocks, but no free inode for the next log file."""

import os
from contextlib import closing
from types import SimpleNamespace

import pytest

from runctl.storage.file_disk import FileDisk
from tests.support.storage_node import run_in_loop, start_storage


@pytest.mark.xfail(
    reason="`FileDisk.get_space` counts only blocks",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the node reports room for a dump without a free inode"),
)
@run_in_loop
async def test_disk_without_free_inodes_has_no_room_for_a_dump(tmp_path, monkeypatch):
    status = SimpleNamespace(
        f_frsize=4096, f_blocks=2**14, f_bavail=2**14, f_files=2**14, f_ffree=2**14, f_favail=2**14
    )
    monkeypatch.setattr(os, "statvfs", lambda _: status)
    with closing(FileDisk(tmp_path / "log")) as disk:
        node = await start_storage(disk)
        await node.service.maintain_files()
        assert node.service.log.space.has_room_for_dump
        status.f_ffree = status.f_favail = 0
        await node.service.maintain_files()
        await node.stop()
    assert not node.service.log.space.has_room_for_dump, "the node reports room for a dump without a free inode"
