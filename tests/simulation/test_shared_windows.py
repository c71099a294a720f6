"""A window reaches all writers of a slot, and their successors, although agents hang or are cut off."""

import asyncio
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from runctl.api.errors import OutcomeUnknownError
from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.model.ticks import to_ticks
from runctl.protocol.membership import ScheduleUpdate
from runctl.protocol.windows import DeliverWindows
from runctl.runs import dumps
from runctl.runs.coverage import derive_schedule
from runctl.runs.tables import DUMPS
from tests.simulation import control_faults, faults
from tests.simulation.alert_path import get_api_servers
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.store import STORE_HOST
from tests.simulation.virtual_cluster import scale_spec

pytestmark = pytest.mark.usefixtures("has_dormant_leases")

# Longer than the ring and a dump.
OUTAGE_S = 15.0
CONTROL_HOSTS = ["c0", "c1", "c2"]
READOUT_HOSTS = ["r0", "r1", "r2"]
cut_links = contextmanager(faults.cut_links)
pause_nodes = contextmanager(faults.pause_nodes)
pause_control_plane = contextmanager(faults.pause_control_plane)


@contextmanager
def pause_agents(cluster, hosts):
    processes = [cluster._agents[host][0] for host in hosts]
    for process in processes:
        process.is_paused = True
    yield
    for process in processes:
        process.resume()


def get_writer_hosts(cluster, slot):
    record = cluster.read_slot_record(slot)
    return [faults.get_host(cluster, record.find_writer(role).node) for role in (WriterRole.OWNER, WriterRole.STANDBY)]


def use_full_writers(spec):
    """No standby has capacity for helping, as after the loss of a rack."""
    return scale_spec(spec, slot_count=6, slot_capacity=2)


async def deliver_windows(cluster, operator, host, request):
    return await operator.peers.call(cluster.spec.nodes_by_name[f"agent-{host}"].address, request, 1.0)


def build_long_alert(operator, is_drill=False):
    alert = operator.build_alert(0, is_drill)
    return replace(alert, stop_tick=alert.stop_tick + to_ticks(OUTAGE_S))


def test_alert_that_a_standby_confirms_reaches_an_owner_whose_agent_hangs():
    async def play_script(cluster, operator):
        owner_host, standby_host = get_writer_hosts(cluster, 1)
        with pause_agents(cluster, [owner_host]), pause_control_plane(cluster):
            request = DeliverWindows(operator.build_alert(0), needs_sync=True, slots=[1])
            assert 1 in (await deliver_windows(cluster, operator, standby_host, request)).slots
            await asyncio.sleep(OUTAGE_S)
        await wait_until(lambda: cluster.read_control().last_dump_number)

    run_script(play_script, edit_spec=use_full_writers)


def test_start_that_a_standby_confirms_reaches_an_owner_whose_agent_hangs():
    async def play_script(cluster, operator):
        await operator.stop_run()
        await asyncio.sleep(2)
        owner_host, _ = get_writer_hosts(cluster, 1)
        with pause_agents(cluster, [owner_host]), cut_links(cluster, CONTROL_HOSTS, faults.list_hosts(cluster)):
            await operator.commit_change(control_faults.start_run)
            control = cluster.read_control()
            assert control.last_run_number == 2
            request = DeliverWindows(update=ScheduleUpdate(derive_schedule(control), None, control))
            for host in sorted(set(READOUT_HOSTS) - {owner_host}):
                await deliver_windows(cluster, operator, host, request)
            await asyncio.sleep(OUTAGE_S)

    run_script(play_script, edit_spec=use_full_writers)


def test_alert_reaches_the_writers_although_all_their_agents_hang():
    async def play_script(cluster, operator):
        with pause_agents(cluster, READOUT_HOSTS), pause_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
            with pytest.raises(OutcomeUnknownError, match="etcd records it as dump 1"):
                await get_api_servers(cluster)[0].dispatcher.dispatch_alert(operator.build_alert(0))
            await asyncio.sleep(OUTAGE_S)

    run_script(play_script)


@pytest.mark.parametrize("reaches_peers", [True, False])
def test_alert_that_one_writer_confirms_outlives_its_eviction(reaches_peers):
    async def play_script(cluster, operator):
        host, _ = get_writer_hosts(cluster, 1)
        peer_hosts = [] if reaches_peers else sorted(set(READOUT_HOSTS) - {host})
        with cut_links(cluster, [host], [*CONTROL_HOSTS, STORE_HOST, *peer_hosts]):
            request = DeliverWindows(build_long_alert(operator), needs_sync=True)
            assert 1 in (await deliver_windows(cluster, operator, host, request)).slots
            await asyncio.sleep(OUTAGE_S)
            assert cluster.read_control().last_dump_number == 1

    run_script(play_script)


def test_shared_drill_ends_when_it_is_cancelled():
    async def play_script(cluster, operator):
        with pause_agents(cluster, READOUT_HOSTS[:1]):
            await operator.deliver_alert(build_long_alert(operator, is_drill=True))
            await wait_until(lambda: cluster.read_table(DUMPS))
            await operator.commit_change(lambda change: dumps.cancel_drill(change, 1))
            await asyncio.sleep(5)
            for name in cluster.list_names(NodeKind.READOUT):
                assert all(capture.is_idle for capture in cluster.daemons[name].slots.captures.values())

    run_health_script(play_script)
