"""What a power loss leaves of an archiver's deletions."""

import os
import shutil
from random import Random

from runctl.archive.repository import FileRepository
from runctl.node.files import sync_directory
from tests.simulation.archive_disk import ArchiveDisk, get_scenario_directory
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import FILE
from tests.unit.archive_control.test_archive_history import publish_file


@run_in_loop
async def test_released_file_does_not_outlast_its_manifest(monkeypatch, request):
    request.addfinalizer(lambda: shutil.rmtree(get_scenario_directory(os.getpid())))
    disk = ArchiveDisk("archiver", Random(0))
    monkeypatch.setattr(os, "fsync", disk.sync_descriptor)
    repository = FileRepository(disk.directory)
    await publish_file(repository, FILE)
    await repository.delete_copy(FILE.name, is_released=True)
    sync_directory(disk.directory / "manifests")
    disk.restore_snapshot(disk.take_snapshot())
    FileRepository(disk.directory).load_copies()
    assert disk.list_file_names() == []
