"""A cell that has lost half of its servers goes on with those of another cell."""

from tests.support.cells import limit_cell_size
from tests.support.progress import LONGER_THAN_RING_S, start_capturing, wait_for_capture
from tests.support.promises import check_promises, count_moves, list_owned_slots
from tests.support.waiting import wait_until

# Each of the two cells of `small` then has six servers, of which it needs four, and storage in four racks.
CELL_SLOT_COUNT = 12


def test_cell_borrows_readout_capacity_and_storage_until_a_rebalance(start_cluster, monkeypatch):
    limit_cell_size(monkeypatch, CELL_SLOT_COUNT)
    cluster = start_cluster()
    client, failed_servers = cluster.client, {"r1-s2", "r2-s2", "r4-s3"}
    lender_servers, borrower_servers = (set(cell.servers) for cell in cluster.spec.cells)
    assert failed_servers < borrower_servers

    def list_borrower_slots():
        return [slot for slot in client.list_slots() if cluster.spec.cells_by_slot[slot.slot] == 1]

    initial_slots = start_capturing(cluster)
    targets = [f"server/{server}" for server in failed_servers]
    cluster.inject_fault("power-loss", *targets)
    wait_for_capture(cluster, LONGER_THAN_RING_S)
    assert count_moves(cluster, initial_slots) == dict.fromkeys(list_owned_slots(initial_slots, failed_servers), 1)
    assert any(slot.server in lender_servers for slot in list_borrower_slots())
    servers = client.list_servers()
    assert all(server.slot_count <= server.slot_capacity for server in servers)
    assert sum(server.slot_count for server in servers) == len(initial_slots)

    # The cell now has storage in only one rack.
    cluster.inject_fault("pause", "process/storage-r3-s2")
    wait_for_capture(cluster, 2)
    wait_until(lambda: all(lender_servers.intersection(slot.storage_servers) for slot in list_borrower_slots()))

    cluster.restore("process/storage-r3-s2", *targets)
    wait_until(lambda: all(server.state == "ready" for server in client.list_servers()), 60)
    client.rebalance_slots()
    assert {slot.server for slot in list_borrower_slots()} <= borrower_servers
    wait_until(lambda: all(lender_servers.isdisjoint(slot.storage_servers) for slot in list_borrower_slots()))
    cluster.wait_until_healthy()
    check_promises(cluster)
