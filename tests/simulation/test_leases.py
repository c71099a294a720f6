"""Auxiliary writers, large nodesets and spread standbys, on six racks."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import SLOTS
from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.model.spec import FIRST_CELL, ServerSpec
from runctl.storage.space import SpaceAccount
from tests.simulation import faults
from tests.simulation.scenario import run_script
from tests.simulation.test_dump_balance import DISK_BYTES
from tests.simulation.test_failover import get_writer, pause_control_plane
from tests.simulation.test_fencing_rules import cut_nodes, cut_power
from tests.simulation.test_rack_detection import list_hosts, list_move_counts, list_rack_nodes
from tests.simulation.virtual_cluster import FRONTEND, scale_spec, use_two_replicas

RACK_COUNT = 6
SLOT_COUNT = RACK_COUNT * (RACK_COUNT - 1)


def use_six_racks(spec):
    servers = [ServerSpec(name="c", host="c", site="site", rack="control", roles=(NodeKind.CONTROLLER,))]
    for index in range(RACK_COUNT):
        for name, options in ((f"r{index}", {"slot_capacity": 9}), (f"s{index}", {"roles": (NodeKind.STORAGE,)})):
            servers.append(ServerSpec(name=name, host=name, site="site", rack=f"rack{index}", **options))
    return replace(scale_spec(use_two_replicas(spec), SLOT_COUNT, 0), servers=tuple(servers))


def list_writers(cluster):
    return [get_writer(cluster), get_writer(cluster, WriterRole.STANDBY)]


def list_roles(cluster):
    return [lease.role for lease in cluster.read_slot_record(1).list_valid_leases()]


def read_conditions(cluster):
    term = cluster.get_active_term(FIRST_CELL)
    return {condition.key: condition for condition in term._list_conditions()}


def count_writer_pairs(cluster):
    records = cluster.read_table(SLOTS).values()
    return Counter((record.owner.node, record.find_writer(WriterRole.STANDBY).node) for record in records)


def test_slot_whose_writers_lose_power_together_before_an_old_alert_resumes_within_1_s(has_dormant_leases):
    async def play_script(cluster, operator):
        await asyncio.sleep(8 + cluster.random.random())
        with cut_power(cluster, list_writers(cluster)):
            await operator.deliver_alert(operator.build_alert(3))
            await asyncio.sleep(6)
            assert list_roles(cluster) == ["owner", "standby", *(["auxiliary"] if has_dormant_leases else [])]
        assert cluster.read_slot_record(1).move_count == 1

    run_script(play_script, max_age_s=1, edit_spec=use_six_racks)


def use_many_slots(spec):
    return scale_spec(use_six_racks(spec), 4 * SLOT_COUNT, 40)


def cut_inbound_traffic(cluster, names):
    hosts = list_hosts(cluster, names)
    links = [(source, host) for source in faults.list_hosts(cluster) if source not in hosts for host in hosts]
    cluster.fabric.cut_counts.update(links)
    yield
    cluster.fabric.cut_counts.subtract(links)


@pytest.mark.parametrize("is_owner_cut_off", [False, True])
@pytest.mark.usefixtures("has_dormant_leases")
def test_busy_controller_first_serves_the_slots_with_one_writer_cut_off_and_the_other_down(is_owner_cut_off):
    async def play_script(cluster, operator):
        await asyncio.sleep(3)
        dead_writer, cut_writer = list_writers(cluster)[:: -1 if is_owner_cut_off else 1]
        rack_nodes = list_rack_nodes(cluster, cluster.nodes[cut_writer].server.rack)
        # As on `lab`, reports take about half of the controller's time, and a pass over all slots takes seconds.
        cluster.work_item_cost_s = 0.008
        for _ in zip(cut_inbound_traffic(cluster, rack_nodes), faults.cut_power(cluster, [dead_writer]), strict=True):
            await operator.deliver_alert(operator.build_alert(0))
            await asyncio.sleep(7)
        cluster.work_item_cost_s = 0.0

    run_script(play_script, max_age_s=4, edit_spec=use_many_slots)


def test_auxiliary_writer_is_retired_after_an_outage_of_2_s_and_nothing_moves(has_dormant_leases):
    async def play_script(cluster, operator):
        await asyncio.sleep(2)
        for _ in faults.pause_nodes(cluster, list_writers(cluster)):
            await asyncio.sleep(2)
            assert list_roles(cluster) == ["owner", "standby", "auxiliary"]
        await asyncio.sleep(6)
        assert list_roles(cluster) == ["owner", "standby", *(["auxiliary"] if has_dormant_leases else [])]
        assert not any(list_move_counts(cluster))

    run_script(play_script, max_age_s=1, edit_spec=use_six_racks)


@pytest.mark.usefixtures("has_dormant_leases")
def test_slot_whose_writers_both_lose_their_frontend_moves_once_to_a_server_that_has_saved_it():
    async def play_script(cluster, operator):
        await asyncio.sleep(2)
        writers = list_writers(cluster)
        for _ in faults.cut_links(cluster, list_hosts(cluster, writers), [FRONTEND.host]):
            await asyncio.sleep(15)
            assert get_writer(cluster) not in writers
        assert max(list_move_counts(cluster)) == 1

    run_script(play_script, edit_spec=use_six_racks)


def test_dead_node_and_full_node_in_one_nodeset_lose_nothing_without_a_control_plane():
    async def play_script(cluster, operator):
        SpaceAccount.dump_reserve_bytes = property(lambda space: space.capacity_bytes % DISK_BYTES)
        await asyncio.sleep(1)
        _, dead_node, full_node = faults.list_slot_nodes(cluster)
        with pause_control_plane(cluster), cut_power(cluster, [dead_node]):
            cluster.disks[full_node].total_bytes = DISK_BYTES // 2
            await asyncio.sleep(cluster.spec.ring_depth_s + 5)
        cluster.disks[full_node].total_bytes = DISK_BYTES

    run_script(play_script, max_age_s=1, edit_spec=use_six_racks)


def test_standby_that_reaches_only_one_copyset_is_reported_with_its_links():
    async def play_script(cluster, operator):
        await asyncio.sleep(2)
        lease = cluster.read_slot_record(1).find_lease(WriterRole.STANDBY)
        spare_nodes = sorted(replica.node for replica in lease.nodeset[lease.replica_count :])
        assert "slots_unprotected" not in read_conditions(cluster)
        with cut_nodes(cluster, [lease.writer.node], spare_nodes):
            await asyncio.sleep(4)
            assert 1 in read_conditions(cluster)["slots_unprotected"].slots
            await asyncio.sleep(2)
            assert list(read_conditions(cluster)["storage_bypassed"].subjects) == spare_nodes

    run_script(play_script, edit_spec=use_six_racks)


def test_standby_with_a_cut_link_to_a_spare_node_saves_when_its_owner_and_another_node_fail():
    async def play_script(cluster, operator):
        await asyncio.sleep(2)
        lease = cluster.read_slot_record(1).find_lease(WriterRole.STANDBY)
        with cut_nodes(cluster, [lease.writer.node], [lease.nodeset[lease.replica_count].node]):
            await asyncio.sleep(4)
            with pause_control_plane(cluster), cut_power(cluster, [get_writer(cluster), lease.nodeset[0].node]):
                await asyncio.sleep(cluster.spec.ring_depth_s + 5)

    run_script(play_script, max_age_s=1, edit_spec=use_six_racks)


def test_server_whose_slots_others_save_is_named_with_its_link():
    async def play_script(cluster, operator):
        await asyncio.sleep(2)
        server, conditions = cluster.nodes[get_writer(cluster)].server, []
        for _ in faults.cut_links(cluster, [server.host], [FRONTEND.host]):
            for _ in range(20):
                await asyncio.sleep(0.25)
                conditions.append(read_conditions(cluster).get("servers_slow"))
        [condition, *_] = filter(None, conditions)
        assert condition.subjects == (server.name,) and "link to the front-ends" in condition.cause

    run_script(play_script, edit_spec=use_six_racks)


def test_standbys_are_spread_over_all_racks_again_after_a_rack_returns():
    async def play_script(cluster, operator):
        assert set(count_writer_pairs(cluster).values()) == {1}
        with cut_power(cluster, list_rack_nodes(cluster, "rack0")):
            await asyncio.sleep(6)
        move_counts = list_move_counts(cluster)
        await asyncio.sleep(8)
        pairs = count_writer_pairs(cluster)
        assert len(pairs) == (RACK_COUNT - 1) ** 2 and max(pairs.values()) == 2
        await asyncio.sleep(5)
        assert (count_writer_pairs(cluster), list_move_counts(cluster)) == (pairs, move_counts)

    run_script(play_script, edit_spec=use_six_racks)


def test_changes_of_leases_reach_all_writers_within_half_a_second_when_a_rack_fails_and_returns():
    async def check_writers(cluster, names):
        agreement_times = {}
        for _ in range(160):
            for record in cluster.read_table(SLOTS).values():
                leases = {lease.writer.node: lease for lease in record.list_valid_leases()}
                for name in names:
                    capture, now = cluster.daemons[name].slots.captures.get(record.slot), cluster.loop.time()
                    if (capture and capture.lease) == leases.get(name):
                        agreement_times[record.slot, name] = now
                    assert now - agreement_times.setdefault((record.slot, name), now) < 0.5
            await asyncio.sleep(0.05)

    async def play_script(cluster, operator):
        cluster.work_item_cost_s, failed_names = 0.001, list_rack_nodes(cluster, "rack0")
        names = set(cluster.list_names(NodeKind.READOUT)).difference(failed_names)
        with cut_power(cluster, failed_names):
            await check_writers(cluster, names)
        await check_writers(cluster, names)
        assert sum(list_move_counts(cluster)) == SLOT_COUNT // RACK_COUNT

    run_script(play_script, edit_spec=use_six_racks)


@pytest.mark.parametrize("peer", ["frontend", "storage"])
def test_owner_that_sends_heartbeats_but_cannot_capture_is_replaced(peer):
    async def play_script(cluster, operator):
        await asyncio.sleep(2)
        await operator.send_alert()
        owner = get_writer(cluster)
        hosts = [FRONTEND.host] if peer == "frontend" else list_hosts(cluster, cluster.list_names(NodeKind.STORAGE))
        for _ in faults.cut_links(cluster, list_hosts(cluster, [owner]), hosts):
            # The standby takes over after up to 1 s, and must then do the owner's work for the eviction timeout of 3 s.
            await asyncio.sleep(4.5)
            assert get_writer(cluster) != owner

    run_script(play_script, max_age_s=1.5, edit_spec=use_six_racks)


def test_slot_stays_protected_while_its_working_standby_is_replaced():
    async def play_script(cluster, operator):
        await asyncio.sleep(3)
        standby = get_writer(cluster, WriterRole.STANDBY)
        faults.update_directives(cluster, draining_servers=(cluster.nodes[standby].server.name,))
        for _ in range(1000):
            await asyncio.sleep(0.002)
            assert "slots_unprotected" not in read_conditions(cluster)
        assert get_writer(cluster, WriterRole.STANDBY) != standby

    run_script(play_script, edit_spec=use_six_racks)


@pytest.mark.parametrize("duration_s", [0.3, 20])
def test_only_a_link_that_stays_slow_is_reported(duration_s):
    """The delay hits the writer's first append to the node, as it can just after the node has booted."""

    async def play_script(cluster, operator):
        await asyncio.sleep(3)
        lease = cluster.read_slot_record(1).find_lease(WriterRole.OWNER)
        node, subjects = lease.nodeset[0].node, set()
        link = faults.get_host(cluster, lease.writer.node), faults.get_host(cluster, node)
        cluster.fabric.extra_delays_s[link] = 0.3
        await operator.start_run()
        timer = cluster.loop.call_later(duration_s, cluster.fabric.extra_delays_s.clear)
        for _ in range(80):
            await asyncio.sleep(0.1)
            if condition := read_conditions(cluster).get("storage_bypassed"):
                subjects.update(condition.subjects)
        timer.cancel()
        cluster.fabric.extra_delays_s.clear()
        assert subjects == ({node} if duration_s > 1 else set())

    run_script(play_script, edit_spec=use_six_racks)
