"""A loan must give the borrower room that its slots can really use, in one step."""

import asyncio
from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import EVENTS
from runctl.model.cells import CellSpec
from runctl.model.identifiers import NodeKind
from runctl.model.slot_ranges import compress_slots
from runctl.protocol.maintenance import CheckDrain
from runctl.protocol.queries import MoveSlots
from runctl.runs.exclusions import exclude_slots
from runctl.slot_control.placement.eviction import EXCLUSIVE_CRASH_COUNT
from runctl.transport.errors import RefusedError
from tests.simulation.faults import cut_links, kill_nodes, list_hosts, restart_nodes
from tests.simulation.health_checks import run_health_script
from tests.simulation.lending import (
    divide_into_cells,
    power_off_servers,
    read_owner_servers,
    run_lending_script,
)
from tests.simulation.scenario import run_script, wait_until_capturing
from tests.simulation.virtual_cluster import FRONTEND, scale_spec, use_two_replicas
from tests.support.leases import count_granted_leases


def divide_slots(spec, slot_counts, slot_capacities):
    """Return the cells of `divide_into_cells`, where cell N has `slot_counts[N]` slots."""
    spec = divide_into_cells(spec, slot_capacities)
    slots, cells = [], []
    for cell, slot_count in zip(spec.cells, slot_counts, strict=True):
        slot_ids = range(len(slots), len(slots) + slot_count)
        slots += [replace(spec.slots[0], slot=slot) for slot in slot_ids]
        cells.append(CellSpec(compress_slots(slot_ids), cell.servers))
    return replace(spec, slots=tuple(slots), assigned_cells=tuple(cells))


def count_loans(cluster):
    return [event.kind for event in cluster.read_table(EVENTS).values()].count("capacity_borrowed")


@pytest.mark.parametrize("cut_servers", [("r00", "r01"), ("r00", "r01", "r02"), ("r00", "r01", "r10")])
@pytest.mark.parametrize("peer", ["frontend", "storage"])
def test_room_on_servers_that_cannot_save_prevents_no_loan(cut_servers, peer):
    async def play_script(cluster, operator):
        storage_hosts = [cluster.nodes[name].address.host for name in cluster.disks]
        for _ in cut_links(cluster, cut_servers, [FRONTEND.host] if peer == "frontend" else storage_hosts):
            await asyncio.sleep(15)
            assert set(read_owner_servers(cluster)).isdisjoint(cut_servers)
            await wait_until_capturing(cluster, operator)

    run_lending_script(play_script, edit_spec=lambda spec: divide_slots(spec, (6, 3), (4, 5)))


@pytest.mark.parametrize("peer", ["frontend", "storage"])
def test_drain_counts_no_room_on_a_server_that_cannot_save(peer):
    async def play_script(cluster, operator):
        storage_hosts = [cluster.nodes[name].address.host for name in cluster.disks]
        await operator.controller.call(CheckDrain("r1", []))
        for _ in cut_links(cluster, ["r0"], [FRONTEND.host] if peer == "frontend" else storage_hosts):
            # By then the server has lost its slots, and has reported no fault for a whole ring.
            await asyncio.sleep(3 * cluster.spec.ring_depth_s + 10)
            with pytest.raises(RefusedError, match="no other server has capacity"):
                await operator.controller.call(CheckDrain("r1", []))
        await asyncio.sleep(5)
        await operator.controller.call(CheckDrain("r1", []))

    run_script(play_script, edit_spec=lambda spec: scale_spec(use_two_replicas(spec), 6, 3))


def use_uneven_rates(bandwidth_bytes_per_s, spec):
    spec = divide_slots(spec, (18, 3), (6, 7))
    slots = [replace(slot, raw_bytes_per_s=1000.0 * (1 + slot.slot * 7 % 11)) for slot in spec.slots]
    servers = [replace(server, bandwidth_bytes_per_s=bandwidth_bytes_per_s) for server in spec.servers]
    return replace(spec, slots=tuple(slots), servers=tuple(servers))


@pytest.mark.parametrize("bandwidth_bytes_per_s", [None, 80_000])
def test_slots_with_uneven_rates_fit_their_first_loan(bandwidth_bytes_per_s, monkeypatch):
    async def play_script(cluster, _operator):
        for _ in power_off_servers(cluster, "r00", "r01", "r02"):
            # The servers are declared silent at different times, and a request in between would be for fewer slots.
            with patch("runctl.slot_control.loans.LoanReconciler._plan_borrowing", lambda _, borrower: borrower):
                await asyncio.sleep(1)
            await asyncio.sleep(11)
            assert count_loans(cluster) == 1

    # A measurement of rates needs a real disk and clock.
    monkeypatch.setattr("runctl.slot_control.capacity_monitor.CapacityMonitor._is_load_light", lambda _: False)
    run_lending_script(play_script, edit_spec=partial(use_uneven_rates, bandwidth_bytes_per_s))


def test_standbys_that_cannot_save_do_not_replace_each_other_at_every_commit():
    async def play_script(cluster, _operator):
        for _ in cut_links(cluster, ["r00", "r01"], [FRONTEND.host]):
            await asyncio.sleep(8)
            assert max(count_granted_leases(cluster.read_slot_record(slot)) for slot in range(6)) < 20

    run_lending_script(play_script, edit_spec=lambda spec: divide_slots(spec, (6, 3), (4, 5)))


def test_move_before_a_rolling_restart_uses_the_room_of_another_cell():
    async def play_script(cluster, operator):
        slot = read_owner_servers(cluster).index("r00")
        await operator.controller.call(MoveSlots([slot], None, "operator", excluded_servers=["r00", "r10"]), 5.0)
        await asyncio.sleep(5)
        assert read_owner_servers(cluster)[slot] in ("r11", "r12")

    run_lending_script(play_script)


def test_excluded_slot_without_room_does_not_block_the_move_before_a_rolling_restart():
    async def play_script(cluster, operator):
        included_slot, excluded_slot = [slot for slot, name in enumerate(read_owner_servers(cluster)) if name == "r00"]
        await operator.commit_change(lambda change: exclude_slots(change, frozenset([excluded_slot]), True, "broken"))
        await asyncio.sleep(cluster.spec.ring_depth_s + 5)
        message = MoveSlots([included_slot, excluded_slot], None, "operator", excluded_servers=["r00", "r10"])
        await operator.controller.call(message, 5.0)
        assert read_owner_servers(cluster)[included_slot] in ("r11", "r12")

    run_lending_script(play_script, edit_spec=lambda spec: divide_slots(spec, (6, 3), (2, 3)))


def test_slot_that_needs_its_own_process_borrows_only_an_empty_one():
    async def play_script(cluster, operator):
        await operator.start_run()
        names = [name for name in cluster.list_names(NodeKind.READOUT) if name.startswith("readout-r0")]
        # Without the front-end, the cell's four slots cannot catch up between the crashes of its three processes.
        # Without the lender's controllers, no slot gets a loan in the moment in which its owner is down.
        outage = cut_links(cluster, [FRONTEND.host], list_hosts(cluster))
        for _ in zip(outage, kill_nodes(cluster, cluster.list_controllers(1)), strict=True):
            await asyncio.sleep(3)
            for _ in range(EXCLUSIVE_CRASH_COUNT + 1):
                restart_nodes(cluster, names)
                await asyncio.sleep(1.5)
        await asyncio.sleep(5)
        servers = read_owner_servers(cluster)
        assert servers.count(None) == 1
        await operator.controller.call(MoveSlots([6], servers[5], "operator"))
        await asyncio.sleep(3)
        assert read_owner_servers(cluster)[servers.index(None)] == servers[6]

    run_health_script(play_script, edit_spec=lambda spec: divide_slots(spec, (4, 3), (3, 3)))


def test_drain_of_a_server_without_slots_is_refused_if_other_drains_need_its_room():
    async def play_script(cluster, operator):
        [empty_server] = {"r10", "r11", "r12"}.difference(read_owner_servers(cluster))
        await operator.controller.call(CheckDrain("r00", []))
        await operator.controller.call(CheckDrain(empty_server, []))
        with pytest.raises(RefusedError, match="no other server has capacity"):
            await operator.controller.call(CheckDrain(empty_server, ["r00"]))

    run_health_script(play_script, edit_spec=lambda spec: divide_slots(spec, (3, 2), (1, 1)))
