"""A server's `bandwidth_bytes_per_s` limits the sum over all of its readout processes, and not each of them."""

import asyncio
from collections import Counter
from functools import partial

from msgspec.structs import replace

from tests.simulation.health_checks import run_health_script
from tests.simulation.lending import divide_into_cells, power_off_servers, read_owner_servers

SLOT_BYTES_PER_S = 1000


def limit_bandwidth(spec, slot_counts):
    """The servers of cell N have bandwidth for `slot_counts[N]` slots, and three processes with capacity for more."""
    spec = divide_into_cells(spec, slot_capacities=(6,) * len(slot_counts))
    servers = [
        replace(
            server,
            readout_process_count=3,
            bandwidth_bytes_per_s=SLOT_BYTES_PER_S * slot_counts[spec.cells_by_server[server.name]],
        )
        if server.slot_capacity
        else server
        for server in spec.servers
    ]
    slots = [replace(slot, raw_bytes_per_s=SLOT_BYTES_PER_S) for slot in spec.slots]
    return replace(spec, servers=tuple(servers), slots=tuple(slots))


def check_server_loss(slot_counts, expected_counts, monkeypatch):
    async def play_script(cluster, _operator):
        assert max(Counter(read_owner_servers(cluster)[:3]).values()) == 1
        for _ in power_off_servers(cluster, "r00"):
            await asyncio.sleep(8)
            servers = read_owner_servers(cluster)
            assert (servers.count(None), max(Counter(filter(None, servers)).values())) == expected_counts

    # A measurement of rates needs a real disk and clock.
    monkeypatch.setattr("runctl.slot_control.capacity_monitor.CapacityMonitor._is_load_light", lambda _: False)
    run_health_script(play_script, edit_spec=partial(limit_bandwidth, slot_counts=slot_counts))


def test_orphan_gets_the_bandwidth_that_a_server_has_left(monkeypatch):
    check_server_loss([2], (0, 2), monkeypatch)


def test_processes_together_never_exceed_the_bandwidth_of_their_server(monkeypatch):
    check_server_loss([1], (1, 1), monkeypatch)


def test_cell_borrows_more_bandwidth_than_the_share_of_one_process(monkeypatch):
    check_server_loss([1, 2], (0, 2), monkeypatch)
