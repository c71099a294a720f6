"""The removal of archivers and of surplus copies keeps a run's only intact copies."""

import json
import os
from pathlib import Path

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.api.schemas.data import DataSelection
from tests.cluster.archive.test_retention import has_checksum, wait_until_trimmed
from tests.support.archive import list_surface_paths, wait_until_archived
from tests.support.controllers import format_targets, wait_for_active_controllers
from tests.support.waiting import wait_until


def remove_archiver(cluster, server_name, **options):
    config = cluster.read_config()
    for server in (server for site in config["sites"] for rack in site["racks"] for server in rack["servers"]):
        if server["name"] == server_name:
            server["roles"] = [role for role in server["roles"] if role != "archiver"]
    cluster.client.apply_config(json.dumps(config), **options)


def test_silent_archiver_can_be_removed_only_once_it_is_declared_lost(start_cluster):
    cluster = start_cluster("small", {"processes": []})
    client = cluster.client
    client.start_run()
    run = client.stop_run()
    wait_until_archived(cluster, run.stop_tick)
    wait_until_trimmed(cluster)

    cluster.inject_fault("power-loss", "site/surface")
    old_controllers = wait_for_active_controllers(cluster)[:1]
    cluster.inject_fault("pause", *format_targets(old_controllers))
    wait_for_active_controllers(cluster, old_controllers)
    cluster.restore(*format_targets(old_controllers))
    client.drain_server("surface-s1")
    wait_until(lambda: client.get_drain("surface-s1").state != "pending")
    assert not client.get_drain("surface-s1").can_reboot
    with pytest.raises(CommandRefusedError, match="may hold data"):
        remove_archiver(cluster, "surface-s1")

    wait_until(lambda: all(disk.state == "down" for disk in client.list_storage() if disk.kind == "archiver"))
    wait_until(lambda: client.declare_lost("surface-s1"))
    wait_until(lambda: client.declare_lost("surface-s2"))
    remove_archiver(cluster, "surface-s1", dry_run=True)
    wait_until(lambda: client.get_run(run.number).lost_ticks)

    cluster.restore("site/surface")
    wait_until(lambda: not client.get_run(run.number).lost_ticks, 60)
    assert client.verify_data(DataSelection(run=run.number)).ok


def archive_run_with_decayed_copy(cluster):
    """Return a file and the paths of its copies. The first is damaged, and has its original modification time."""
    cluster.client.start_run()
    [file, *_] = wait_until_archived(cluster, cluster.client.stop_run().stop_tick)
    wait_until_trimmed(cluster)
    paths = sorted(Path(copy.path) for copy in file.copies)
    decayed_path, status = paths[0].with_name("decayed"), paths[0].stat()
    decayed_path.write_bytes(bytes(file.size_bytes))
    os.utime(decayed_path, ns=(status.st_atime_ns, status.st_mtime_ns))
    decayed_path.replace(paths[0])
    return file, paths


def test_drained_archiver_leaves_an_intact_copy(start_cluster):
    cluster = start_cluster("small", {"processes": []})
    file, paths = archive_run_with_decayed_copy(cluster)
    cluster.client.drain_server("surface-s2")
    wait_until(lambda: cluster.client.get_drain("surface-s2").can_reboot, 60)
    assert has_checksum(paths[0], file.sha256)


def test_lower_replica_count_keeps_an_intact_copy(start_cluster):
    cluster = start_cluster("small", {"processes": []})
    file, paths = archive_run_with_decayed_copy(cluster)
    cluster.apply_config(cluster.read_config() | {"replica_count": 1})
    wait_until(lambda: len(list_surface_paths(cluster, f"{file.name}*")) == 1)
    assert has_checksum(paths[1], file.sha256)


def test_archiver_without_one_of_its_directories_is_shown_as_failed(start_cluster):
    cluster = start_cluster("small", {"processes": []})

    def get_state():
        return next(disk.state for disk in cluster.client.list_storage() if disk.server == "surface-s1")

    manifest_directory = wait_until(
        lambda: next(cluster.layout.directory.glob("servers/surface-s1/**/manifests"), None)
    )
    wait_until(lambda: all(disk.free_bytes for disk in cluster.client.list_storage()))
    for directory in (manifest_directory.with_name("files"), manifest_directory):
        unmounted_directory = directory.rename(directory.with_name("unmounted"))
        wait_until(lambda: get_state() == "failed")
        unmounted_directory.rename(directory)
        wait_until(lambda: get_state() == "ready")
