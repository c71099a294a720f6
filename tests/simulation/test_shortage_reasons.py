"""The losses of a cell that lacks readout capacity or storage, and their reasons."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import LOSSES
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.model.timing import CAPTURE_KINDS
from runctl.protocol.storage import Priority
from runctl.slot_control.capacity_monitor import CapacityMonitor
from tests.simulation.control_faults import limit_cpu
from tests.simulation.faults import cut_links, get_host, hold_frontend_fault
from tests.simulation.health_checks import restart_active_controllers, run_health_script
from tests.simulation.lending import SLOTS_PER_CELL, divide_into_cells, power_off_servers, read_loans
from tests.simulation.scenario import wait_until, wait_until_capturing
from tests.simulation.test_loan_forecasts import divide_slots
from tests.simulation.virtual_cluster import use_two_replicas

READOUT_SERVERS = ("r00", "r01", "r02")
STORAGE_SERVERS = ("s00", "s01", "s02")
SLOT_BYTES_PER_S = 200_000
use_full_cells = partial(divide_into_cells, slot_capacities=(1, 1))


def read_loss_reasons(cluster):
    return {gap.reason for gap in cluster.read_table(LOSSES).values()}


@pytest.mark.parametrize("restarts_controller", [False, True])
@pytest.mark.parametrize("servers", [READOUT_SERVERS, READOUT_SERVERS + STORAGE_SERVERS], ids=["readout", "all"])
def test_loss_of_a_cell_whose_servers_are_off_is_no_capacity_once_that_is_known(servers, restarts_controller):
    """Until the writers have restarted, they may only be cut off."""
    # Without storage nodes, no loss can be committed before the servers return.
    early_reasons = {GapReason.CAUSE_UNKNOWN} if servers == READOUT_SERVERS else set()

    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(3)
        for _ in power_off_servers(cluster, *servers):
            await asyncio.sleep(2 * cluster.spec.ring_depth_s)
            assert read_loss_reasons(cluster) == early_reasons
            restore_tick = cluster.get_oldest_tick()
            if restarts_controller:
                restart_active_controllers(cluster, [0])
        await wait_until_capturing(cluster, operator)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        assert read_loss_reasons(cluster) == {*early_reasons, GapReason.NO_CAPACITY}
        unknown_losses = [gap for gap in cluster.read_table(LOSSES).values() if gap.reason is GapReason.CAUSE_UNKNOWN]
        assert all(gap.end_tick <= restore_tick for gap in unknown_losses)
        assert all(cluster.read_slot_record(slot).no_capacity_tick < MAX_TICK for slot in range(SLOTS_PER_CELL))

    run_health_script(play_script, edit_spec=use_full_cells)


@pytest.mark.xfail(
    reason="a controller that hears no writer cannot tell a power loss from a partition",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: a part of the loss is cause_unknown"),
)
@pytest.mark.parametrize("restarts_controller", [False, True])
def test_whole_loss_of_a_cell_whose_readout_servers_are_off_is_no_capacity(restarts_controller):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(3)
        for _ in power_off_servers(cluster, *READOUT_SERVERS):
            await asyncio.sleep(2 * cluster.spec.ring_depth_s)
            if restarts_controller:
                restart_active_controllers(cluster, [0])
        await wait_until_capturing(cluster, operator)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        assert read_loss_reasons(cluster) - {GapReason.CAUSE_UNKNOWN} == {GapReason.NO_CAPACITY}
        assert GapReason.CAUSE_UNKNOWN not in read_loss_reasons(cluster), "a part of the loss is cause_unknown"

    run_health_script(play_script, edit_spec=use_full_cells)


def test_loss_of_writers_that_are_cut_off_from_the_controller_is_not_no_capacity():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(3)
        hosts = [get_host(cluster, name) for name in cluster.list_names(NodeKind.CONTROLLER)]
        for _ in cut_links(cluster, hosts, READOUT_SERVERS):
            await asyncio.sleep(5)
            for _ in hold_frontend_fault(cluster, "frontend-link-down", slots=[1]):
                await asyncio.sleep(2)
            await asyncio.sleep(2 * cluster.spec.ring_depth_s)
            assert read_loss_reasons(cluster) == {GapReason.CAUSE_UNKNOWN}

    run_health_script(play_script, edit_spec=use_full_cells)


@pytest.mark.parametrize("cpu_share", [0.0002, 0.0005, 0.001])
@pytest.mark.parametrize("kinds", [[NodeKind.READOUT], CAPTURE_KINDS], ids=["readout", "all"])
def test_shortage_of_cpu_time_alone_gives_no_reason_that_names_another_cause(kinds, cpu_share):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        for _ in limit_cpu(cluster, [name for kind in kinds for name in cluster.list_names(kind)], cpu_share):
            await asyncio.sleep(45)
        await wait_until_capturing(cluster, operator)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        assert read_loss_reasons(cluster) - {GapReason.CAUSE_UNKNOWN} == {GapReason.RING_OVERRUN}

    run_health_script(play_script)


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


@pytest.fixture
def unmeasured_capacity(monkeypatch):
    """Declared rates start probes, which would measure the real machine."""
    monkeypatch.setattr(CapacityMonitor, "run", lambda _: asyncio.Event().wait())


def fill_disks(cluster, name_prefix, free_bytes=0):
    for name, disk in cluster.disks.items():
        if name.startswith(name_prefix):
            disk.total_bytes = disk.used_bytes + free_bytes


def use_uneven_cells(spec):
    """Cell 0 has so many slots that a starved controller needs more than a ring's depth to renew their leases."""
    spec = divide_slots(use_two_replicas(spec), (120, 3), (60, 5))
    return replace(spec, slots=tuple(replace(slot, raw_bytes_per_s=SLOT_BYTES_PER_S) for slot in spec.slots))


def leave_no_room_for_dump(cluster, cell):
    """The disks of `cell` still take runs, but would not after a dump."""
    fill_disks(cluster, f"storage-s{cell}", cluster.spec.select_cell(cell).dump_reserve_bytes)


@pytest.mark.usefixtures("unmeasured_capacity")
def test_starved_controller_borrows_disks_before_its_own_are_full():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        for _ in limit_cpu(cluster, cluster.list_controllers(0), cpu_share=0.003):
            leave_no_room_for_dump(cluster, 0)
            await asyncio.sleep(3 * cluster.spec.ring_depth_s)
            assert all(cluster.daemons[name].build_report().min_priority is Priority.RUN for name in cluster.disks)
            for _ in power_off_servers(cluster, "r02", "r12"):
                await asyncio.sleep(0.7)
                fill_disks(cluster, "storage-s0")
                await asyncio.sleep(cluster.spec.ring_depth_s + 3)
        await asyncio.sleep(6)
        assert not read_loss_reasons(cluster)

    run_health_script(play_script, edit_spec=use_uneven_cells)


@pytest.mark.usefixtures("unmeasured_capacity")
def test_disks_without_room_for_a_dump_are_not_lent_until_the_borrower_is_full():
    async def play_script(cluster, operator):
        await operator.start_run()
        for cell in (0, 1):
            leave_no_room_for_dump(cluster, cell)
        await asyncio.sleep(5)
        requests = [(borrower.needs_room, borrower.storage_nodes) for borrower in read_loans(cluster).values()]
        assert requests == [(True, ()), (True, ())]
        fill_disks(cluster, "storage-s0")
        await wait_until(lambda: read_loans(cluster)[0].storage_nodes)
        fill_disks(cluster, "storage-s", 2**30)
        await wait_until(lambda: not read_loans(cluster))

    def edit_spec(spec):
        spec = divide_into_cells(use_two_replicas(spec))
        return replace(spec, slots=tuple(replace(slot, raw_bytes_per_s=40 * SLOT_BYTES_PER_S) for slot in spec.slots))

    run_health_script(play_script, edit_spec=edit_spec)


def test_disks_that_fill_at_once_lose_data_only_as_storage_full_and_while_the_controllers_are_starved():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        starvation = limit_cpu(cluster, cluster.list_controllers(0), cpu_share=0.003)
        for _ in zip(starvation, power_off_servers(cluster, "r02", "r12"), strict=True):
            await asyncio.sleep(0.7)
            fill_disks(cluster, "storage-s0")
            await asyncio.sleep(cluster.spec.ring_depth_s + 3)
            assert read_loans(cluster)[0].storage_nodes
        # The ring's oldest tick one second after the controllers have their CPU time again.
        recovery_tick = cluster.get_oldest_tick() + to_ticks(1)
        await asyncio.sleep(6)
        assert read_loss_reasons(cluster) == {GapReason.STORAGE_FULL}
        assert all(gap.end_tick <= recovery_tick for gap in cluster.read_table(LOSSES).values())

    run_health_script(play_script, edit_spec=lambda spec: divide_slots(spec, (120, 3), (60, 5)))


@pytest.mark.xfail(
    reason="a starved controller gives its slots the borrowed disks too late",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: data is lost as storage_full"),
)
def test_starved_controller_loses_nothing_as_storage_full_beside_borrowed_disks():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        starvation = limit_cpu(cluster, cluster.list_controllers(0), cpu_share=0.003)
        for _ in zip(starvation, power_off_servers(cluster, "r02", "r12"), strict=True):
            await asyncio.sleep(0.7)
            fill_disks(cluster, "storage-s0")
            await asyncio.sleep(cluster.spec.ring_depth_s + 3)
            assert read_loans(cluster)[0].storage_nodes
        await asyncio.sleep(6)
        assert GapReason.STORAGE_FULL not in read_loss_reasons(cluster), "data is lost as storage_full"

    run_health_script(play_script, edit_spec=lambda spec: divide_slots(spec, (120, 3), (60, 5)))
