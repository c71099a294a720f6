"""A cell that lacks readout capacity or storage while another cell has some. No script may lose a tick."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import LOANS, SLOTS
from runctl.model.health import Health
from runctl.model.identifiers import NodeKind
from runctl.model.spec import PlacementSpec
from runctl.protocol.leases import CaptureState
from runctl.protocol.maintenance import CheckDrain, DrainState, GetDrainStatus
from runctl.protocol.queries import GetHealth, GetServers, GetSlots, MoveSlots
from runctl.transport.errors import RefusedError
from tests.simulation.commands import update_directives
from tests.simulation.faults import cut_links, kill_nodes, pause_nodes
from tests.simulation.lending import (
    divide_into_cells,
    find_active_controller,
    monitor_capacity,
    power_off_servers,
    read_loans,
    read_owner_servers,
    run_lending_script,
    wait_until,
)
from tests.simulation.scenario import play_scenario, run_seed, wait_until_capturing
from tests.simulation.store import STORE_HOST

# The failure timeout, the loan, and an auxiliary lease on the borrowed server. It is less than the eviction timeout.
MAX_RESUME_AGE_S = 2.0


def list_controller_names(cluster, cell):
    return [node.name for node in cluster.spec.list_controllers(cell)]


def list_foreign_links(cluster):
    names = [*cluster.list_names(NodeKind.READOUT), *cluster.list_names(NodeKind.STORAGE)]
    return [name for name in names if len(cluster.daemons[name]._cells.links) > 1]


def test_cells_with_room_never_write_the_loans():
    async def play_script(cluster, _operator):
        for _ in power_off_servers(cluster, "r00"):
            await asyncio.sleep(6)
        assert LOANS.prefix not in cluster.store.entries

    run_lending_script(play_script, slot_capacities=(2, 2))


@pytest.mark.parametrize("failed_servers", [("r00",), ("r00", "r01"), ("r00", "r01", "r02")])
def test_slots_without_capacity_resume_in_another_cell_and_no_other_slot_moves(failed_servers):
    async def play_script(cluster, operator):
        old_servers = read_owner_servers(cluster)
        for _ in power_off_servers(cluster, *failed_servers):
            await asyncio.sleep(15)
            for old_server, new_server in zip(old_servers, read_owner_servers(cluster), strict=True):
                assert new_server.startswith("r1") if old_server in failed_servers else new_server == old_server
            await wait_until_capturing(cluster, operator)
            assert sum(server.slot_count for server in (await operator.controller.call(GetServers())).servers) == 6
            conditions = (await operator.controller.call(GetHealth())).conditions
            assert not [condition for condition in conditions if condition.health is Health.DEGRADED]

    run_lending_script(play_script, max_age_s=MAX_RESUME_AGE_S)


def power_off_cell(cluster):
    return power_off_servers(cluster, *cluster.spec.cells[0].servers)


def cut_cell_from_controllers(cluster):
    return cut_links(
        cluster, [node.address.host for node in cluster.spec.list_controllers(0)], cluster.spec.cells[0].servers
    )


@pytest.mark.parametrize("fault", [power_off_cell, cut_cell_from_controllers])
def test_cell_that_hears_none_of_its_servers_resumes_on_those_of_another_cell(fault):
    async def play_script(cluster, operator):
        lender_servers = read_owner_servers(cluster)[3:]
        for _ in fault(cluster):
            await asyncio.sleep(15)
            await wait_until_capturing(cluster, operator)
            assert all(server.startswith("r1") for server in read_owner_servers(cluster))
        await asyncio.sleep(5)
        assert read_owner_servers(cluster)[3:] == lender_servers

    run_lending_script(play_script)


def test_several_cells_share_a_request_that_none_can_grant_alone():
    async def play_script(cluster, _operator):
        for _ in power_off_servers(cluster, "r00", "r01", "r10", "r20"):
            await asyncio.sleep(15)
            assert sorted(server[1] for server in read_owner_servers(cluster)[:3]) == ["0", "1", "2"]

    run_lending_script(play_script, slot_capacities=(1, 2, 2))


def restrict_cabling(spec):
    spec, labels = divide_into_cells(spec), {"fabric": "first"}
    servers = [
        replace(server, labels=labels) if server.name in ("r00", "r01", "r02", "r12") else server
        for server in spec.servers
    ]
    slots = [replace(slot, placement=PlacementSpec(labels=labels)) if slot.slot < 3 else slot for slot in spec.slots]
    return replace(spec, servers=tuple(servers), slots=tuple(slots))


def restrict_bandwidth(spec):
    spec = divide_into_cells(spec)
    servers = [replace(server, bandwidth_bytes_per_s=2500 if server.name == "r12" else 1500) for server in spec.servers]
    slots = [replace(slot, raw_bytes_per_s=1000.5) for slot in spec.slots]
    return replace(spec, servers=tuple(servers), slots=tuple(slots))


@pytest.mark.parametrize("edit_spec", [restrict_cabling, restrict_bandwidth])
def test_only_a_server_that_can_save_the_slot_is_lent(edit_spec, monkeypatch):
    async def play_script(cluster, _operator):
        for _ in power_off_servers(cluster, "r00"):
            await asyncio.sleep(12)
            assert list(read_loans(cluster)[0].shares) == ["readout-r12-0"]

    # A measurement of rates needs a real disk and clock.
    monkeypatch.setattr("runctl.slot_control.capacity_monitor.CapacityMonitor._is_load_light", lambda _: False)
    run_lending_script(play_script, edit_spec=edit_spec)


def test_slot_has_no_capacity_until_some_cell_has_room():
    async def play_script(cluster, operator):
        for _ in power_off_servers(cluster, "r00", "r01"):
            for _ in power_off_servers(cluster, "r10"):
                await asyncio.sleep(4)
                states = [slot.state for slot in (await operator.controller.call(GetSlots())).slots]
                assert states[:3].count(CaptureState.NO_CAPACITY) == 1
                assert states.count(CaptureState.CAPTURING) == 5
            await wait_until_capturing(cluster, operator)

    run_lending_script(play_script)


@pytest.mark.parametrize("failed_servers", [("s00", "s01"), ("s00", "s01", "s02")])
def test_cell_without_enough_storage_racks_saves_to_another_cell(failed_servers):
    async def play_script(cluster, operator):
        old_servers = read_owner_servers(cluster)
        for _ in power_off_servers(cluster, *failed_servers):
            await asyncio.sleep(15)
            await wait_until_capturing(cluster, operator)
        await wait_until(lambda: not read_loans(cluster) and not list_foreign_links(cluster), 30)
        assert read_owner_servers(cluster) == old_servers

    run_lending_script(play_script, max_age_s=MAX_RESUME_AGE_S)


def test_cell_with_full_disks_saves_to_another_cell():
    async def play_script(cluster, operator):
        for disk in [disk for name, disk in cluster.disks.items() if name.startswith("storage-s0")]:
            disk.total_bytes = disk.used_bytes
        await asyncio.sleep(15)
        await wait_until_capturing(cluster, operator)

    run_lending_script(play_script, max_age_s=MAX_RESUME_AGE_S)


def test_loan_ends_when_rebalance_has_moved_the_slots_to_their_cell():
    async def play_script(cluster, operator):
        # The second loan shows that the daemons can join a cell that they have left.
        for _ in range(2):
            for _ in power_off_servers(cluster, "r00", "r01"):
                await asyncio.sleep(6)
                borrowed_servers = read_owner_servers(cluster)
            await asyncio.sleep(12)
            assert read_owner_servers(cluster) == borrowed_servers
            await operator.rebalance_slots()
            assert sorted(read_owner_servers(cluster)[:3]) == ["r00", "r01", "r02"]
            await wait_until(lambda: not read_loans(cluster) and not list_foreign_links(cluster))

    run_lending_script(play_script)


def test_unused_loan_ends_and_moves_nothing():
    async def play_script(cluster, _operator):
        old_servers = read_owner_servers(cluster)
        for _ in pause_nodes(cluster, ["readout-r00-0"]):
            await asyncio.sleep(1.5)
            assert read_loans(cluster)[0].shares
        await wait_until(lambda: not read_loans(cluster) and not list_foreign_links(cluster))
        assert read_owner_servers(cluster) == old_servers

    run_lending_script(play_script)


def cut_from_store(cluster, names):
    """A commit that is in flight applies when the cut ends, unless a new term has begun."""
    return cut_links(cluster, [cluster.nodes[name].address.host for name in names], [STORE_HOST])


LOAN_STEPS = {
    "failure": lambda cluster: True,
    "request": lambda cluster: read_loans(cluster),
    "grant": lambda cluster: any(borrower.shares for borrower in read_loans(cluster).values()),
    "lease": lambda cluster: any(
        lease.writer.node.startswith("readout-r1")
        for slot in range(3)
        for lease in cluster.read_slot_record(slot).leases
    ),
}


@pytest.mark.parametrize("fault", [kill_nodes, pause_nodes, cut_from_store])
@pytest.mark.parametrize("cell", [0, 1, None], ids=["borrower", "lender", "run"])
@pytest.mark.parametrize("step", LOAN_STEPS)
def test_loan_survives_a_change_of_term(step, cell, fault):
    async def play_script(cluster, operator):
        lender_servers = read_owner_servers(cluster)[3:]
        for _ in power_off_servers(cluster, "r00", "r01"):
            await wait_until(lambda: LOAN_STEPS[step](cluster), interval_s=0.0002)
            for _ in fault(cluster, [find_active_controller(cluster, cell)]):
                await asyncio.sleep(7)
            await asyncio.sleep(8)
            await wait_until_capturing(cluster, operator)
            assert sum(share.slot_count for share in read_loans(cluster)[0].shares.values()) == 2
        assert read_owner_servers(cluster)[3:] == lender_servers

    run_lending_script(play_script)


@pytest.mark.parametrize("cell", [0, 1], ids=["borrower", "lender"])
def test_shared_server_serves_one_cell_while_the_other_has_no_controller(cell):
    async def play_script(cluster, operator):
        for _ in power_off_servers(cluster, "r00", "r01"):
            await asyncio.sleep(6)
            old_servers = read_owner_servers(cluster)
            for _ in pause_nodes(cluster, list_controller_names(cluster, cell)):
                for _ in range(60):
                    await asyncio.sleep(0.1)
                    slots = (await operator.controller.cells.call_cell(1 - cell, GetSlots())).slots
                    assert {slot.state for slot in slots} == {CaptureState.CAPTURING}
            await asyncio.sleep(5)
            assert read_owner_servers(cluster) == old_servers

    run_lending_script(play_script)


@pytest.mark.parametrize("delay_s", [0.0, 0.05, 0.1, 0.2, 1.0])
def test_lender_that_fails_too_does_not_use_what_it_has_lent(delay_s):
    async def play_script(cluster, operator):
        for _ in power_off_servers(cluster, "r00", "r01", "r02"):
            await asyncio.sleep(delay_s)
            for _ in power_off_servers(cluster, "r10"):
                await asyncio.sleep(15)
                await wait_until_capturing(cluster, operator)

    run_lending_script(play_script, slot_capacities=(1, 2, 2))


def test_lender_does_not_use_the_room_that_a_commit_in_flight_lends():
    async def play_script(cluster, operator):
        commit, grant_sent, grant_released = cluster.store.commit, asyncio.Event(), asyncio.Event()

        async def delay_grant(transaction):
            if any(borrower.shares for borrower in LOANS.decode(transaction.puts.get(LOANS.prefix, b"{}")).values()):
                grant_sent.set()
                await grant_released.wait()
            return await commit(transaction)

        cluster.store.commit = delay_grant
        update_directives(cluster, draining_servers=("r00", "r01", "r02"))
        await grant_sent.wait()
        with pytest.raises(RefusedError, match="no other server has capacity"):
            await operator.controller.call(MoveSlots([3], None, "operator"))
        grant_released.set()
        await wait_until(lambda: all(server.startswith("r1") for server in read_owner_servers(cluster)))

    run_lending_script(play_script)


def test_drain_counts_the_room_and_the_slots_of_every_cell():
    async def drain_servers(cluster, operator, *servers):
        await operator.controller.call(CheckDrain(servers[-1], list(servers[:-1])))
        update_directives(cluster, draining_servers=servers)
        async with asyncio.timeout(10):
            while (await operator.controller.call(GetDrainStatus(servers[-1], 0))).state is not DrainState.DRAINED:
                await asyncio.sleep(0.01)
        leases = [lease for record in cluster.read_table(SLOTS).values() for lease in record.list_valid_leases()]
        assert f"readout-{servers[-1]}-0" not in [lease.writer.node for lease in leases]

    async def play_script(cluster, operator):
        await drain_servers(cluster, operator, "r00")
        [borrowed_server] = [server for server in read_owner_servers(cluster)[:3] if server.startswith("r1")]
        await drain_servers(cluster, operator, "r00", borrowed_server)
        with pytest.raises(RefusedError, match="no other server has capacity"):
            await operator.controller.call(CheckDrain("r01", ["r00", borrowed_server]))

    run_lending_script(play_script)


@pytest.mark.parametrize("seed", range(8))
def test_seeded_faults_in_a_cell_without_spare_capacity(seed, monkeypatch):
    async def play_with_monitor(cluster, *arguments):
        monitor_capacity(cluster)
        await play_scenario(cluster, *arguments)

    monkeypatch.setattr("tests.simulation.scenario.play_scenario", play_with_monitor)
    result = run_seed(seed, edit_spec=lambda spec: divide_into_cells(spec, slot_capacities=(1, 3)))
    assert not result.failure, result.failure
