"""Without a control plane, other servers transfer what a slot's writers are too slow for."""

import asyncio
from contextlib import contextmanager
from dataclasses import replace
from functools import partial

import pytest
from msgspec import structs

from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from tests.simulation import faults
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.shared_dump import record_dump
from tests.simulation.test_cell_growth import apply_spec
from tests.simulation.test_loss_reasons import cut_owner_from_frontend_and_kill_standby
from tests.simulation.test_sharing import FAULT_TIME_S, SMALL, pause_until_dump_end
from tests.simulation.virtual_cluster import FRONTEND

# A tenth of what the busiest slot needs of its writer's link.
SLOW_BYTES_PER_S = 1e6
# After several faults, a proxy may be full or cut off too. Only the ring then bounds the unsaved age.
RING_DEPTH_S = 10
LOAD = replace(SMALL, offered_bytes_per_s=30e6, duration_s=20)


async def leave_busiest_slot_to_a_slow_standby(world, outage):
    await asyncio.sleep(FAULT_TIME_S)
    record = world.read_slot_record(max(world.spec.slots, key=lambda spec: spec.raw_bytes_per_s).slot)
    rack = world.nodes[record.owner.node].server.rack
    link = world.fabric.links[faults.get_host(world, record.find_writer(WriterRole.STANDBY).node)]
    link.bytes_per_s = SLOW_BYTES_PER_S
    with contextmanager(outage)(world):
        for _ in faults.cut_power(world, [name for name, node in world.nodes.items() if node.server.rack == rack]):
            await asyncio.sleep(world.load.duration_s - FAULT_TIME_S)
    link.bytes_per_s = world.load.link_bytes_per_s


@pytest.mark.parametrize(
    ("outage", "seed_increment"),
    # With the last seed, the standby's round trips take 3 s, and three of its slots need the same few proxies.
    [(faults.pause_control_plane, 0), (faults.lose_store_quorum, 0), (faults.pause_control_plane, 101)],
)
def test_orphan_of_a_slow_standby_loses_nothing(outage, seed_increment):
    load = replace(LOAD, seed=LOAD.seed + seed_increment)
    record = record_dump(load, partial(leave_busiest_slot_to_a_slow_standby, outage=outage))
    assert record.metrics.lost_s == {}
    assert record.metrics.min_ring_headroom_s > 0


async def slow_down_both_writers(world):
    await asyncio.sleep(FAULT_TIME_S)
    record = world.read_slot_record(max(world.spec.slots, key=lambda spec: spec.raw_bytes_per_s).slot)
    for role in (WriterRole.OWNER, WriterRole.STANDBY):
        world.fabric.links[faults.get_host(world, record.find_writer(role).node)].bytes_per_s = SLOW_BYTES_PER_S
    await pause_until_dump_end(world, FAULT_TIME_S)


@pytest.mark.usefixtures("has_dormant_leases")
def test_slot_with_two_slow_writers_loses_nothing():
    assert record_dump(LOAD, slow_down_both_writers).metrics.lost_s == {}


async def cut_off_last_writer(cluster, _operator):
    for _ in zip(cut_owner_from_frontend_and_kill_standby(cluster), faults.pause_control_plane(cluster), strict=True):
        await asyncio.sleep(cluster.spec.ring_depth_s + 5)


@pytest.mark.usefixtures("no_dormant_leases")
def test_last_writer_that_is_cut_off_from_its_frontend_loses_nothing():
    run_script(cut_off_last_writer)


def test_dormant_writer_with_more_slots_than_its_capacity_loses_nothing():
    run_script(cut_off_last_writer, max_age_s=RING_DEPTH_S)


@pytest.mark.xfail(
    reason="the unsaved age reaches about 7 s; see journal/changed-tests-0.4.0.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: P5: a fragment was unsaved for [5-9][.]"),
)
def test_dormant_writer_with_more_slots_than_its_capacity_saves_within_5_s():
    run_script(cut_off_last_writer)


def test_server_that_was_added_after_the_writers_started_is_a_proxy():
    async def play_script(cluster, operator):
        old_hosts = [faults.get_host(cluster, name) for name in cluster.list_names(NodeKind.READOUT)]
        server = structs.replace(cluster.spec.servers_by_name["r0"], name="r9", host="r9", slot_capacity=6)
        spec = structs.replace(cluster.spec, servers=(*cluster.spec.servers, server))
        await cluster.extend_cluster(await apply_spec(cluster, operator, spec))
        await asyncio.sleep(10)
        cut = faults.cut_links(cluster, old_hosts, [FRONTEND.host])
        for _ in zip(cut, faults.pause_control_plane(cluster), strict=True):
            await asyncio.sleep(cluster.spec.ring_depth_s + 5)

    run_script(play_script, max_age_s=RING_DEPTH_S)


@pytest.mark.usefixtures("no_dormant_leases")
def test_owner_that_has_used_proxies_reads_as_soon_as_it_reaches_its_frontend_again():
    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        owner = cluster.read_slot_record(1).owner.node
        capture = cluster.daemons[owner].slots.captures[1]
        for _ in faults.pause_control_plane(cluster):
            for _ in faults.cut_power(cluster, [cluster.read_slot_record(1).find_writer(WriterRole.STANDBY).node]):
                for _ in faults.cut_links(cluster, [faults.get_host(cluster, owner)], [FRONTEND.host]):
                    await wait_until(lambda: capture.read_resume_time > cluster.loop.time())
                await wait_until(lambda: not capture.is_blocked)
                return_time = cluster.loop.time()
                await asyncio.sleep(0.25)
                assert capture.read_time > return_time

    run_script(play_script, max_age_s=RING_DEPTH_S)
