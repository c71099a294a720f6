"""A standby keeps its slot's data safe, whatever the state of the control plane."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.runs.tables import DUMPS
from tests.simulation import faults, scenario
from tests.simulation.scenario import MAX_FAILOVER_AGE_S, run_script
from tests.simulation.test_fencing_rules import cut_nodes, cut_power, is_listed
from tests.simulation.test_rack_detection import list_move_counts, list_rack_nodes
from tests.simulation.virtual_cluster import build_spec, scale_spec
from tests.support.headroom import HeadroomExemption

DUMP_DURATION_S = 30

pytestmark = pytest.mark.parametrize("seed", [1, 5])
pause_control_plane = contextmanager(faults.pause_control_plane)
pause_nodes = contextmanager(faults.pause_nodes)


@pytest.fixture(autouse=True)
def lengthen_dumps(monkeypatch):
    def build_long_dump_spec(*arguments):
        spec = build_spec(*arguments)
        return replace(spec, dump=replace(spec.dump, duration_s=DUMP_DURATION_S))

    monkeypatch.setattr(scenario, "build_spec", build_long_dump_spec)
    monkeypatch.setattr(scenario, "SETTLE_TIMEOUT_S", DUMP_DURATION_S)


def get_writer(cluster, role=WriterRole.OWNER):
    return cluster.read_slot_record(1).find_writer(role).node


def list_owner_rack(cluster):
    return list_rack_nodes(cluster, cluster.nodes[get_writer(cluster)].server.rack)


async def begin_dump(cluster, operator):
    await asyncio.sleep(1)
    await operator.send_alert()
    await asyncio.sleep(cluster.random.uniform(0.02, 1))


def test_rack_loss_while_the_control_plane_is_paused(seed):
    async def play_script(cluster, operator):
        await begin_dump(cluster, operator)
        with pause_control_plane(cluster), cut_power(cluster, list_owner_rack(cluster)):
            await asyncio.sleep(25)

    run_script(play_script, seed, max_age_s=MAX_FAILOVER_AGE_S)


def test_two_etcd_servers_that_read_slots_fail_3_s_apart(seed):
    async def play_script(cluster, operator):
        await begin_dump(cluster, operator)
        first, second = cluster.random.sample(["readout-r0-0", "readout-r1-0"], 2)
        with cut_power(cluster, [first]):
            await asyncio.sleep(3)
            with pause_control_plane(cluster), cut_power(cluster, [second]):
                await asyncio.sleep(15)

    def add_etcd_roles(spec):
        servers = scale_spec(spec, 3, slot_capacity=3).servers
        servers = [
            replace(server, roles=(NodeKind.ETCD,)) if server.name in ("r0", "r1") else server for server in servers
        ]
        return replace(spec, servers=tuple(servers))

    run_script(play_script, seed, max_age_s=MAX_FAILOVER_AGE_S, edit_spec=add_etcd_roles)


def test_rack_loss_while_the_controller_is_starved(seed):
    async def play_script(cluster, operator):
        await begin_dump(cluster, operator)
        with cut_power(cluster, list_owner_rack(cluster)):
            for _ in range(50):
                with pause_nodes(cluster, cluster.list_active_controllers()):
                    await asyncio.sleep(0.3)
                await asyncio.sleep(0.001)

    run_script(play_script, seed, max_age_s=MAX_FAILOVER_AGE_S)


def test_syncs_of_7_s_on_every_disk_move_and_lose_nothing(seed):
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        patches = [patch.object(disk, "get_latency", lambda: 3.5) for disk in cluster.disks.values()]
        for replacement in patches:
            replacement.start()
        await asyncio.sleep(30)
        await operator.stop_run()
        await asyncio.sleep(10)
        for replacement in patches:
            replacement.stop()
        await asyncio.sleep(7)
        assert list_move_counts(cluster) == [0, 0, 0]

    # An append waits for the commit in progress and for its own.
    run_script(play_script, seed, HeadroomExemption.TESTS_QUEUE, max_age_s=2 * 7 + MAX_FAILOVER_AGE_S)


def test_storage_failure_while_the_controllers_are_paused_moves_nothing(seed):
    async def play_script(cluster, operator):
        await begin_dump(cluster, operator)
        with cut_power(cluster, faults.list_slot_nodes(cluster)[1:2]):
            with pause_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
                await asyncio.sleep(15)
            await asyncio.sleep(10)
        assert list_move_counts(cluster) == [0, 0, 0]

    run_script(play_script, seed, max_age_s=MAX_FAILOVER_AGE_S)


@pytest.mark.parametrize("delay_s", [0, 2.5, 5])
def test_owner_loss_after_a_silent_loss_of_its_standby(delay_s, seed):
    async def play_script(cluster, operator):
        await begin_dump(cluster, operator)
        with cut_power(cluster, [get_writer(cluster, WriterRole.STANDBY)]):
            await asyncio.sleep(delay_s)
            with cut_power(cluster, [get_writer(cluster)]):
                await asyncio.sleep(15)

    # Until a new standby is leased, the slot waits for the eviction of the first one.
    max_age_s = max(0, 4 - delay_s) + MAX_FAILOVER_AGE_S
    run_script(play_script, seed, max_age_s=max_age_s, edit_spec=lambda spec: scale_spec(spec, 3, slot_capacity=3))


def test_standby_that_is_cut_off_from_its_owner_for_a_whole_dump_moves_nothing(seed):
    async def play_script(cluster, operator):
        with cut_nodes(cluster, [get_writer(cluster)], [get_writer(cluster, WriterRole.STANDBY)]):
            await begin_dump(cluster, operator)
            await asyncio.sleep(DUMP_DURATION_S + 1)
        assert list_move_counts(cluster) == [0, 0, 0]

    assert run_script(play_script, seed, max_age_s=MAX_FAILOVER_AGE_S)["duplicate_saves"] > 0


@pytest.mark.parametrize("alert_delay_s", [-0.01, 0, 0.5])
def test_rack_loss_in_the_same_second_as_an_alert_that_etcd_does_not_see(alert_delay_s, seed):
    async def deliver_alert(operator):
        await asyncio.sleep(1 + alert_delay_s)
        await operator.deliver_alert(operator.build_alert(0))

    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        with pause_control_plane(cluster):
            delivery = asyncio.create_task(deliver_alert(operator))
            await asyncio.sleep(1)
            with cut_power(cluster, list_owner_rack(cluster)):
                await asyncio.gather(delivery, asyncio.sleep(DUMP_DURATION_S + cluster.spec.ring_depth_s + 1))
        await asyncio.sleep(5)
        assert len(cluster.read_table(DUMPS)) == 1

    run_script(play_script, seed, max_age_s=MAX_FAILOVER_AGE_S)


def test_acknowledged_ticks_survive_a_blackout_just_after_a_failover_without_a_control_plane(seed):
    async def play_script(cluster, operator):
        await begin_dump(cluster, operator)
        with pause_control_plane(cluster), cut_power(cluster, list_owner_rack(cluster)):
            await asyncio.sleep(cluster.random.uniform(0.1, 0.5))
            with cut_power(cluster, list(cluster.nodes)):
                await asyncio.sleep(cluster.spec.ring_depth_s + 1)

    assert run_script(play_script, seed, is_tolerated=False)["scenarios_with_recorded_loss"]


def test_owner_that_is_paused_for_15_s_is_replaced_and_rejected(seed):
    async def play_script(cluster, operator):
        await begin_dump(cluster, operator)
        lease = cluster.read_slot_record(1).find_lease(WriterRole.OWNER)
        with pause_nodes(cluster, [lease.writer.node]):
            await asyncio.sleep(15)
        assert not is_listed(cluster, lease)
        await asyncio.sleep(2)
        assert any(cluster.daemons[name].service.stale_write_count for name in cluster.disks)

    run_script(play_script, seed, max_age_s=MAX_FAILOVER_AGE_S)


def test_paused_owner_that_no_controller_replaced_changes_nothing_for_readers(seed):
    async def play_script(cluster, operator):
        await begin_dump(cluster, operator)
        with pause_control_plane(cluster):
            with pause_nodes(cluster, [get_writer(cluster)]):
                await asyncio.sleep(15)
            await asyncio.sleep(2)
        await asyncio.sleep(5)
        assert list_move_counts(cluster) == [0, 0, 0]

    run_script(play_script, seed, max_age_s=MAX_FAILOVER_AGE_S)
