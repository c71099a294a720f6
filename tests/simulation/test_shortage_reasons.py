"""The losses of a cell that lacks readout capacity or storage, and their reasons."""

import asyncio
from functools import partial

import pytest

from runctl.etcd.keys import LOSSES
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MAX_TICK
from tests.simulation.control_faults import limit_cpu
from tests.simulation.faults import cut_links, get_host
from tests.simulation.health_checks import restart_active_controllers, run_health_script
from tests.simulation.lending import SLOTS_PER_CELL, divide_into_cells, power_off_servers, read_loans
from tests.simulation.scenario import wait_until_capturing
from tests.simulation.test_loan_forecasts import divide_slots

READOUT_SERVERS = ("r00", "r01", "r02")
STORAGE_SERVERS = ("s00", "s01", "s02")
use_full_cells = partial(divide_into_cells, slot_capacities=(1, 1))


def read_loss_reasons(cluster):
    return {gap.reason for gap in cluster.read_table(LOSSES).values()}


@pytest.mark.parametrize("restarts_controller", [False, True])
@pytest.mark.parametrize("servers", [READOUT_SERVERS, READOUT_SERVERS + STORAGE_SERVERS], ids=["readout", "all"])
def test_cell_whose_servers_are_off_loses_data_as_no_capacity(servers, restarts_controller):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(3)
        for _ in power_off_servers(cluster, *servers):
            await asyncio.sleep(2 * cluster.spec.ring_depth_s)
            if restarts_controller:
                restart_active_controllers(cluster, [0])
        await wait_until_capturing(cluster, operator)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        assert read_loss_reasons(cluster) == {GapReason.NO_CAPACITY}
        assert all(cluster.read_slot_record(slot).no_capacity_tick < MAX_TICK for slot in range(SLOTS_PER_CELL))

    run_health_script(play_script, edit_spec=use_full_cells)


def test_controller_that_was_cut_off_leaves_no_shortage_and_moves_no_slot():
    async def play_script(cluster, operator):
        def read_slots():
            records = map(cluster.read_slot_record, range(SLOTS_PER_CELL))
            return [(record.owner, record.no_capacity_tick) for record in records]

        start_tick, owners = cluster.get_present_tick(), [owner for owner, _ in read_slots()]
        await operator.start_run()
        await asyncio.sleep(3)
        hosts = [get_host(cluster, name) for name in cluster.list_names(NodeKind.CONTROLLER)]
        for _ in cut_links(cluster, hosts, READOUT_SERVERS + STORAGE_SERVERS):
            await asyncio.sleep(2 * cluster.spec.ring_depth_s)
        await wait_until_capturing(cluster, operator)
        await asyncio.sleep(2)
        assert [owner for owner, _ in read_slots()] == owners
        assert all(no_capacity_tick <= start_tick for _, no_capacity_tick in read_slots())
        assert not read_loss_reasons(cluster)

    run_health_script(play_script, edit_spec=use_full_cells)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a starved controller gives its slots the borrowed disks too late"
)
def test_starved_controller_loses_nothing_as_storage_full_beside_borrowed_disks():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        starvation = limit_cpu(cluster, cluster.list_controllers(0), cpu_share=0.003)
        for _ in zip(starvation, power_off_servers(cluster, "r02", "r12"), strict=True):
            await asyncio.sleep(0.7)
            for name, disk in cluster.disks.items():
                if name.startswith("storage-s0"):
                    disk.total_bytes = disk.used_bytes
            await asyncio.sleep(cluster.spec.ring_depth_s + 3)
            if not read_loans(cluster)[0].storage_nodes:
                pytest.fail("cell 0 has no storage loan")
        await asyncio.sleep(6)
        assert GapReason.STORAGE_FULL not in read_loss_reasons(cluster)

    run_health_script(play_script, edit_spec=lambda spec: divide_slots(spec, (120, 3), (60, 5)))
