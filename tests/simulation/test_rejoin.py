"""Restarted storage nodes rejoin their leases without a control plane. Stale writers are in `test_fencing_rules`."""

import asyncio
from unittest.mock import patch

import pytest

from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.storage.lease_keeper import LeaseKeeper
from tests.simulation import faults
from tests.simulation.restarts import list_rack_nodes
from tests.simulation.scenario import run_random_seed, run_script
from tests.simulation.test_lease_succession import cut_store, find_capture, restart_writers
from tests.simulation.test_leases import use_six_racks
from tests.simulation.virtual_cluster import use_two_replicas


async def restart_storage_in_turn(cluster):
    for name in cluster.list_names(NodeKind.STORAGE):
        faults.restart_nodes(cluster, [name])
        await asyncio.sleep(1.5)


@pytest.mark.parametrize("outage", [faults.pause_control_plane, cut_store])
def test_writers_keep_saving_while_every_storage_node_restarts_twice(outage):
    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        for _ in outage(cluster):
            await restart_storage_in_turn(cluster)
            await restart_storage_in_turn(cluster)

    run_script(play_script, max_age_s=0.5, edit_spec=use_two_replicas)


def test_writers_resume_with_the_votes_of_rejoined_nodes():
    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        for _ in faults.pause_control_plane(cluster):
            for _ in range(2):
                await restart_storage_in_turn(cluster)
                await restart_writers(cluster)
            await asyncio.sleep(4)

    run_script(play_script, edit_spec=use_two_replicas)


def test_nodes_rejoin_the_lease_of_a_writer_that_is_down():
    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        lease = cluster.read_slot_record(1).find_lease(WriterRole.OWNER)
        for _ in faults.pause_control_plane(cluster):
            for _ in faults.cut_power(cluster, [lease.writer.node]):
                await asyncio.sleep(4)
                await restart_storage_in_turn(cluster)
            await asyncio.sleep(4)
            boot_ids = {replica.boot_id for replica in find_capture(cluster, lease.writer.node).lease.nodeset}
            assert boot_ids == {cluster.daemons[replica.node].service.boot_id for replica in lease.nodeset}

    run_script(play_script, edit_spec=use_two_replicas)


def test_racks_that_lose_power_one_after_the_other_lose_nothing():
    """Each rack fails 0.5 s after the previous one has returned."""

    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        for _ in faults.pause_control_plane(cluster):
            for rack in sorted({cluster.nodes[name].server.rack for name in cluster.disks}):
                for _ in faults.cut_power(cluster, list_rack_nodes(cluster, rack)):
                    await asyncio.sleep(8)
                await asyncio.sleep(0.5)

    run_script(play_script, edit_spec=use_six_racks)


def test_records_are_not_sent_again_in_a_steady_cluster():
    """That includes the records of a writer that the controller has replaced."""

    async def play_script(cluster, operator):
        for _ in faults.cut_power(cluster, faults.list_writers(cluster, WriterRole.OWNER)):
            await operator.stop_run()
            await asyncio.sleep(10)
            with patch.object(LeaseKeeper, "_set_record") as set_record:
                await asyncio.sleep(10)
            assert not set_record.called

    run_script(play_script, edit_spec=use_six_racks)


@pytest.mark.parametrize("seed", range(6))
def test_promises_hold_while_nodes_rejoin_during_fences(seed):
    result = run_random_seed(seed, faults=faults.MIXTURES["rejoin"], is_tolerated=False)
    assert not result.failure, result.failure
