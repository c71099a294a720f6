"""Health is `at_risk` while a trimmed archive file has fewer than `replica_count` confirmed copies."""

import asyncio
import errno
import os
import shutil
from unittest.mock import patch

import pytest

from runctl.etcd.keys import TRIMS
from runctl.model.health import Health
from runctl.model.identifiers import NodeKind
from runctl.protocol.maintenance import DiskState, GetDisks
from tests.simulation import faults
from tests.simulation.health_checks import restart_active_controllers, run_health_script, sample_health
from tests.simulation.scenario import wait_until
from tests.simulation.virtual_cluster import add_archivers, use_two_replicas


def run_archive_script(play_script):
    run_health_script(play_script, edit_spec=lambda spec: add_archivers(use_two_replicas(spec)))


async def archive_run(cluster, operator):
    """Return the archivers that hold files."""
    await operator.start_run()
    await asyncio.sleep(2)
    await operator.stop_run()
    await asyncio.sleep(15)
    assert cluster.read_table(TRIMS)
    return [name for name, disk in cluster.archive_disks.items() if disk.list_file_names()]


async def list_risks(cluster, operator, duration_s):
    """Return the distinct sets of the keys of the archive's `at_risk` conditions."""
    return {
        tuple(
            item.key for item in sample.conditions if item.key.startswith("archive") and item.health is Health.AT_RISK
        )
        for sample in await sample_health(cluster, operator, duration_s)
    }


async def get_disk_state(cluster, operator, name):
    server = cluster.spec.nodes_by_name[name].server.name
    return next(disk.state for disk in (await operator.controller.call(GetDisks())).disks if disk.server == server)


def fail_syncs(disk, error_number=errno.EIO):
    return patch.object(disk, "sync_descriptor", side_effect=OSError(error_number, os.strerror(error_number)))


def test_archiver_without_an_inventory_hides_no_missing_copy():
    async def play_script(cluster, operator):
        silent_name, *names = cluster.list_names(NodeKind.ARCHIVER)
        cluster.kill_node(silent_name)
        restart_active_controllers(cluster, [None])
        await asyncio.sleep(5)
        assert await archive_run(cluster, operator) == names
        assert await list_risks(cluster, operator, 1) == {()}
        disk = cluster.archive_disks[names[0]]
        with fail_syncs(disk, errno.ENOSPC):
            for name in disk.list_file_names():
                (disk.directory / "files" / name).unlink()
            await asyncio.sleep(5)
            assert await list_risks(cluster, operator, 5) == {("archive_copy_unreachable",)}
        await asyncio.sleep(20)
        assert await list_risks(cluster, operator, 1) == {()}

    run_archive_script(play_script)


@pytest.mark.parametrize("fault", [faults.kill_nodes, faults.pause_nodes, faults.cut_power])
def test_silent_holder_is_a_risk_before_its_repair_and_across_a_failover(fault):
    async def play_script(cluster, operator):
        # A new controller would restore the copies on the spare archiver at once.
        cluster.kill_node(cluster.list_names(NodeKind.ARCHIVER)[-1])
        name, _ = await archive_run(cluster, operator)
        for _ in fault(cluster, [name]):
            await asyncio.sleep(5)
            assert await list_risks(cluster, operator, 15) == {("archive_copy_unreachable",)}
            restart_active_controllers(cluster, [None])
            assert await list_risks(cluster, operator, 15) == {("archive_copy_unreachable",)}
        await asyncio.sleep(10)
        assert await list_risks(cluster, operator, 1) == {()}

    run_archive_script(play_script)


def test_restart_of_a_controller_or_an_archiver_is_no_risk():
    async def play_script(cluster, operator):
        names = await archive_run(cluster, operator)
        restart_active_controllers(cluster, [None])
        assert await list_risks(cluster, operator, 15) == {()}
        faults.restart_nodes(cluster, names)
        assert await list_risks(cluster, operator, 15) == {()}

    run_archive_script(play_script)


def test_holder_without_its_directories_is_a_risk():
    async def play_script(cluster, operator):
        name, *_ = await archive_run(cluster, operator)
        shutil.rmtree(cluster.archive_disks[name].directory / "manifests")
        await asyncio.sleep(2)
        assert await get_disk_state(cluster, operator, name) is DiskState.FAILED
        assert await list_risks(cluster, operator, 5) == {("archive_copy_unreachable",)}

    run_archive_script(play_script)


@pytest.mark.parametrize("error_number", [errno.EROFS, errno.EIO])
def test_idle_holder_that_cannot_write_is_a_risk_until_it_can(error_number):
    async def play_script(cluster, operator):
        name, *_ = await archive_run(cluster, operator)
        with fail_syncs(cluster.archive_disks[name], error_number):
            await asyncio.sleep(4)
            assert await get_disk_state(cluster, operator, name) is DiskState.FAILED
            assert await list_risks(cluster, operator, 5) == {("archive_copy_unreachable",)}
            conditions = (await sample_health(cluster, operator, 0.1))[-1].conditions
            assert any(item.key == "archive_failed" and os.strerror(error_number) in item.cause for item in conditions)
        await asyncio.sleep(4)
        assert await get_disk_state(cluster, operator, name) is DiskState.READY
        assert await list_risks(cluster, operator, 1) == {()}

    run_archive_script(play_script)


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EMFILE])
def test_lack_of_resources_is_no_failure_of_the_volume(error_number):
    async def play_script(cluster, operator):
        name, *_ = await archive_run(cluster, operator)
        with fail_syncs(cluster.archive_disks[name], error_number):
            assert await list_risks(cluster, operator, 6) == {()}
            assert await get_disk_state(cluster, operator, name) is DiskState.READY

    run_archive_script(play_script)


def test_idle_holder_whose_disk_hangs_is_a_risk():
    async def play_script(cluster, operator):
        name, *_ = await archive_run(cluster, operator)
        cluster.archive_disks[name].latency_s = 1e9
        await asyncio.sleep(35)
        assert await list_risks(cluster, operator, 1) == {("archive_copy_unreachable",)}

    run_archive_script(play_script)


def test_files_are_not_trimmed_while_a_holder_cannot_write():
    async def play_script(cluster, operator):
        first_name, *other_names = cluster.list_names(NodeKind.ARCHIVER)
        for name in other_names:
            cluster.kill_node(name)
        await operator.start_run()
        await asyncio.sleep(2)
        await operator.stop_run()
        await asyncio.sleep(15)
        with fail_syncs(cluster.archive_disks[first_name]):
            await asyncio.sleep(4)
            cluster.start_node(other_names[0])
            await wait_until(cluster.archive_disks[other_names[0]].list_file_names, 10)
            await asyncio.sleep(15)
            assert not cluster.read_table(TRIMS)
            cluster.start_node(other_names[1])
            await wait_until(lambda: cluster.read_table(TRIMS), 20)

    run_archive_script(play_script)
