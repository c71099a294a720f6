"""A slow disk does not count as the spare that a rack's loss needs."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import EVENTS
from runctl.model.health import Health
from runctl.model.leases import WriterRole
from runctl.model.timing import DISK_CALL_TIMEOUT_S
from runctl.protocol.queries import GetHealth
from tests.simulation import scenario
from tests.simulation.faults import kill_nodes, restart_nodes
from tests.simulation.health_checks import run_health_script
from tests.simulation.lending import divide_into_cells, read_loans, run_lending_script
from tests.simulation.test_fencing_rules import cut_nodes, cut_power, is_listed
from tests.simulation.test_storage_repair import check_copies, list_nodes, restart_with_disk, run_storage_script
from tests.simulation.virtual_cluster import use_two_replicas


def use_three_storage_racks(spec, has_second_disk):
    spec = use_two_replicas(spec)
    servers = [replace(server, rack="rack0") if server.name == "s3" else server for server in spec.servers]
    return replace(spec, servers=tuple(server for server in servers if has_second_disk or server.name != "s3"))


def list_leased_nodes(cluster):
    leases = [cluster.read_slot_record(slot).find_lease(WriterRole.OWNER) for slot in cluster.spec.slots_by_id]
    return {replica.node for lease in leases for replica in lease.nodeset}


@pytest.mark.parametrize("latency_s", [0.1, 10])
def test_slow_disk_is_replaced_by_another_of_its_rack(latency_s):
    async def play_script(cluster, _operator):
        slow_node = min(list_leased_nodes(cluster) & {"storage-s0", "storage-s3"})
        cluster.disks[slow_node].get_latency = lambda: latency_s
        with cut_power(cluster, ["storage-s2"]):
            await asyncio.sleep(15)
            assert slow_node not in list_leased_nodes(cluster)
        cluster.disks[slow_node].get_latency = lambda: 0.001
        await asyncio.sleep(2 * latency_s)

    scenario.run_script(play_script, max_age_s=5, edit_spec=partial(use_three_storage_racks, has_second_disk=True))


def test_health_is_at_risk_for_as_long_as_an_avoided_disk_is_the_only_spare():
    async def list_risks(operator):
        conditions = (await operator.controller.call(GetHealth())).conditions
        return [condition.key for condition in conditions if condition.health is not Health.HEALTHY]

    async def play_script(cluster, operator):
        slow_node = cluster.read_slot_record(0).find_lease(WriterRole.OWNER).nodeset[0].node
        cluster.disks[slow_node].get_latency = lambda: 2
        await asyncio.sleep(5)
        for _ in range(50):
            assert "slots_unprotected" in await list_risks(operator)
            await asyncio.sleep(1)
        cluster.disks[slow_node].get_latency = lambda: 0.001
        await asyncio.sleep(20)
        assert not await list_risks(operator)

    scenario.run_script(play_script, edit_spec=partial(use_three_storage_racks, has_second_disk=False))


@pytest.mark.parametrize("is_disk_hung", [True, False])
def test_repair_turns_to_other_nodes_if_the_wiped_one_takes_no_copy(is_disk_hung):
    async def play_script(cluster, _operator, extent):
        wiped_node = list_nodes(extent)[0]
        with cut_nodes(cluster, cluster.disks, cluster.disks):
            restart_with_disk(cluster, wiped_node, {})
            await asyncio.sleep(0.3)
            cluster.disks[wiped_node].get_latency = lambda: 1000 * is_disk_hung
            await asyncio.sleep(5)
        with cut_nodes(cluster, [] if is_disk_hung else [wiped_node], cluster.disks):
            await asyncio.sleep(DISK_CALL_TIMEOUT_S + 10 if is_disk_hung else 10)
            check_copies(cluster, extent, 2)

    run_storage_script(play_script)


def test_lease_is_fenced_although_one_disk_hangs_and_another_node_has_restarted():
    async def play_script(cluster, _operator):
        lease = cluster.read_slot_record(1).find_lease(WriterRole.OWNER)
        hung_disk = cluster.disks[lease.nodeset[0].node]
        hung_disk.get_latency = lambda: 1.5 * DISK_CALL_TIMEOUT_S
        await asyncio.sleep(2)
        restart_nodes(cluster, [lease.nodeset[1].node])
        await asyncio.sleep(DISK_CALL_TIMEOUT_S)
        assert not is_listed(cluster, lease)
        hung_disk.get_latency = lambda: 0.001
        await asyncio.sleep(DISK_CALL_TIMEOUT_S)

    scenario.run_script(play_script, edit_spec=use_two_replicas)


def test_cell_whose_disks_stall_borrows_storage():
    async def play_script(cluster, _operator):
        disks = [cluster.disks[name] for name in cluster.disks if name.startswith("storage-s0")][1:]
        for disk in disks:
            disk.get_latency = lambda: 30
        await asyncio.sleep(8)
        nodeset = cluster.read_slot_record(1).find_lease(WriterRole.OWNER).nodeset
        assert any(replica.node.startswith("storage-s1") for replica in nodeset)
        for disk in disks:
            disk.get_latency = lambda: 0.001
        await asyncio.sleep(25)

    run_lending_script(play_script, max_age_s=8)


def list_cell_disks(cluster, cell):
    return [name for name in cluster.disks if name.startswith(f"storage-s{cell}")]


def test_slow_disks_are_lent_to_a_cell_whose_disks_have_failed():
    async def play_script(cluster, _operator):
        for name in list_cell_disks(cluster, 1):
            cluster.disks[name].get_latency = lambda: 0.8
        await asyncio.sleep(5)
        for _ in kill_nodes(cluster, list_cell_disks(cluster, 0)[1:]):
            await asyncio.sleep(6)
            assert read_loans(cluster)[0].storage_nodes
        for name in list_cell_disks(cluster, 1):
            cluster.disks[name].get_latency = lambda: 0.001
        await asyncio.sleep(25)

    run_lending_script(play_script, max_age_s=10)


def test_storage_loan_is_kept_until_the_dump_has_ended():
    def edit_spec(spec):
        return divide_into_cells(replace(spec, dump=replace(spec.dump, duration_s=30)))

    async def play_script(cluster, operator):
        await operator.send_alert()
        for _ in kill_nodes(cluster, list_cell_disks(cluster, 0)[1:]):
            await asyncio.sleep(5)
        await asyncio.sleep(15)
        assert read_loans(cluster)[0].storage_nodes
        await asyncio.sleep(30)
        assert not read_loans(cluster)

    run_lending_script(play_script, edit_spec=edit_spec)


def test_storage_loan_that_is_needed_again_after_each_return_is_kept_longer():
    async def play_script(cluster, operator):
        await operator.start_run()
        for name in list_cell_disks(cluster, 0):
            cluster.disks[name].get_latency = lambda: 0.001 if is_borrowing() else 1.5

        def is_borrowing():
            return any(borrower.storage_nodes for borrower in read_loans(cluster).values())

        await asyncio.sleep(100)
        assert 1 <= [event.kind for event in cluster.read_table(EVENTS).values()].count("capacity_returned") <= 3

    run_health_script(play_script, edit_spec=divide_into_cells)
