"""A controller that reaches only some of the daemons must not fence the writers that are saving."""

import asyncio
from contextlib import contextmanager
from itertools import product

import pytest

from runctl.model.identifiers import NodeKind
from tests.simulation.faults import cut_links, cut_power, get_host, list_hosts
from tests.simulation.rack_scenario import count_tolerated_racks
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.store import STORE_HOST
from tests.simulation.test_leases import use_six_racks
from tests.simulation.test_rack_detection import list_rack_nodes
from tests.simulation.virtual_cluster import FRONTEND, scale_spec

pytestmark = pytest.mark.xfail(
    reason="a slot without a new owner loses all its leases; see journal/bugs/partial-view-fences-saving-writers.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match=r"AssertionError: P1: \d+ ticks were lost to single faults"),
)
OUTAGE_S = 16


def split_hosts(cluster, *racks):
    """Return the hosts of the controller, the store and `racks`, and all other hosts."""
    hosts = [STORE_HOST, *(server.host for server in cluster.spec.servers if server.rack in ("control", *racks))]
    return hosts, [host for host in list_hosts(cluster) if host not in hosts]


def list_daemon_hosts(cluster, *kinds):
    return [get_host(cluster, name) for kind in kinds for name in cluster.list_names(kind)]


def list_links(hosts, other_hosts):
    return [*product(hosts, other_hosts), *product(other_hosts, hosts)]


@contextmanager
def hold_link_cuts(cluster, links):
    cluster.fabric.cut_counts.update(links)
    yield
    cluster.fabric.cut_counts.subtract(links)


def run_with_six_racks(inject_faults):
    """Any four racks have the capacity for all 24 slots, and two racks do not."""

    async def play_script(cluster, _operator):
        await wait_until(lambda: count_tolerated_racks(cluster) == 2)
        await asyncio.sleep(2)
        await inject_faults(cluster)

    run_script(play_script, edit_spec=lambda spec: scale_spec(use_six_racks(spec), 24, 6))


def test_rack_loss_loses_nothing_while_the_controller_can_only_receive():
    async def inject_faults(cluster):
        # The daemons of rack0 stand for those on the controller's own server.
        _, remote_hosts = split_hosts(cluster, "rack0")
        links = list(product(list_daemon_hosts(cluster, NodeKind.CONTROLLER), remote_hosts))
        with hold_link_cuts(cluster, links):
            await asyncio.sleep(4)
            for _ in cut_power(cluster, list_rack_nodes(cluster, "rack1")):
                await asyncio.sleep(OUTAGE_S)

    run_with_six_racks(inject_faults)


def test_split_of_the_control_network_loses_nothing():
    async def inject_faults(cluster):
        storage_hosts = list_daemon_hosts(cluster, NodeKind.STORAGE)
        readout_hosts = list_daemon_hosts(cluster, NodeKind.READOUT)
        data_links = list_links(storage_hosts, storage_hosts + readout_hosts)
        data_links += list_links(readout_hosts, [FRONTEND.host])
        links = list_links(*split_hosts(cluster, "rack0", "rack1"))
        with hold_link_cuts(cluster, [link for link in links if link not in data_links]):
            await asyncio.sleep(OUTAGE_S + 4)

    run_with_six_racks(inject_faults)


def test_flapping_link_of_the_controller_and_two_racks_loses_nothing():
    async def inject_faults(cluster):
        hosts, other_hosts = split_hosts(cluster, "rack0", "rack1")
        storage_hosts = set(list_daemon_hosts(cluster, NodeKind.STORAGE))
        storage_links = list_links(hosts, [host for host in other_hosts if host in storage_hosts])
        for _ in cut_links(cluster, hosts, [host for host in other_hosts if host not in storage_hosts]):
            with hold_link_cuts(cluster, storage_links):
                await asyncio.sleep(7)
            # The link returns until the fences have reached storage, but before any writer has reconnected.
            await asyncio.sleep(2)
            with hold_link_cuts(cluster, storage_links):
                await asyncio.sleep(OUTAGE_S)

    run_with_six_racks(inject_faults)
