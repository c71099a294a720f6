"""Restarted writers resume their predecessors' leases without a control plane, each under an epoch of its own.

The oracle fails every test in which two incarnations use one epoch.
"""

import asyncio

import pytest

from runctl.etcd.keys import LOSSES
from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.model.spec import FIRST_CELL
from runctl.protocol.membership import NodeExit
from runctl.protocol.queries import GetHealth, GetSlots, MoveSlots
from runctl.protocol.rejoin import RestoreLeases
from runctl.readout.daemon import Readout
from runctl.storage.lease_keeper import LeaseKeeper
from tests.simulation import faults
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.test_fencing_rules import is_listed
from tests.simulation.virtual_cluster import scale_spec, use_two_cells, use_two_replicas

# Long enough for a restarted writer to claim its epochs.
RESUME_TIMEOUT_S = 2.5


def list_writers(cluster):
    return cluster.list_names(NodeKind.READOUT)


def find_capture(cluster, name):
    return cluster.daemons[name].slots.captures.get(1)


async def restart_writers(cluster):
    faults.restart_nodes(cluster, list_writers(cluster))
    await asyncio.sleep(RESUME_TIMEOUT_S)


def cut_store(cluster):
    return faults.cut_links(cluster, [faults.STORE_HOST], faults.list_hosts(cluster))


@pytest.mark.parametrize("edit_spec", [use_two_replicas, use_two_cells])
@pytest.mark.parametrize("outage", [faults.pause_control_plane, cut_store])
def test_writers_that_restart_without_a_control_plane_lose_nothing(outage, edit_spec):
    async def play_script(cluster, _operator):
        for _ in outage(cluster):
            faults.restart_nodes(cluster, list_writers(cluster))
            await asyncio.sleep(cluster.spec.ring_depth_s + 2)

    run_script(play_script, edit_spec=edit_spec)


def test_writers_resume_after_their_servers_reboot():
    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        for _ in faults.pause_control_plane(cluster):
            for _ in faults.cut_power(cluster, list_writers(cluster)):
                await asyncio.sleep(1)
            await asyncio.sleep(cluster.spec.ring_depth_s + 2)

    run_script(play_script)


def test_writers_get_their_leases_from_a_controller_without_a_store(monkeypatch):
    monkeypatch.setattr(Readout, "_restore_leases", lambda *_: None)

    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        for _ in cut_store(cluster):
            faults.restart_nodes(cluster, list_writers(cluster))
            await asyncio.sleep(cluster.spec.ring_depth_s + 2)

    run_script(play_script)


def test_writers_that_return_one_after_the_other_without_a_store_know_each_other():
    async def play_script(cluster, _operator):
        names = faults.list_writers(cluster, WriterRole.OWNER, WriterRole.STANDBY)
        membership = cluster.get_active_term(FIRST_CELL).membership
        for _ in cut_store(cluster):
            for name in names:
                cluster.kill_node(name)
                membership.record_exit(None, NodeExit(name, membership.members[name].pid))
            await asyncio.sleep(0.5)
            for name in names:
                cluster.start_node(name)
                await asyncio.sleep(0.3)
            await asyncio.sleep(RESUME_TIMEOUT_S)
            assert [len(find_capture(cluster, name).others.precedence) for name in names] == [2, 2]

    run_script(play_script)


@pytest.mark.parametrize("has_spare_capacity", [True, False])
def test_leases_that_are_resumed_without_a_store_do_not_change_the_spare_capacity(has_spare_capacity):
    async def play_script(cluster, operator):
        async def list_shortages():
            conditions = (await operator.controller.call(GetHealth())).conditions
            return [condition.cause for condition in conditions if "no capacity" in condition.cause]

        await asyncio.sleep(1)
        assert bool(await list_shortages()) != has_spare_capacity
        for _ in cut_store(cluster):
            await wait_until(lambda: not cluster.get_active_term(FIRST_CELL).store.is_reachable)
            await restart_writers(cluster)
            await asyncio.sleep(2)
            assert bool(await list_shortages()) != has_spare_capacity

    run_script(play_script, edit_spec=lambda spec: scale_spec(use_two_replicas(spec), 3, 1 + has_spare_capacity))


def test_each_restart_takes_the_next_epoch():
    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        lease = cluster.read_slot_record(1).find_lease(WriterRole.OWNER)
        for _ in faults.pause_control_plane(cluster):
            for epoch in lease.epochs[1:9]:
                await restart_writers(cluster)
                assert find_capture(cluster, lease.writer.node).lease.epoch == epoch

    run_script(play_script)


def test_restart_after_the_last_reserved_epoch_resumes_no_lease(monkeypatch):
    monkeypatch.setattr("runctl.slot_control.placement.grants.SUCCESSOR_EPOCH_COUNT", 3)

    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        lease, epochs = cluster.read_slot_record(1).find_lease(WriterRole.OWNER), []
        for _ in faults.pause_control_plane(cluster):
            for _ in range(4):
                await restart_writers(cluster)
                capture = find_capture(cluster, lease.writer.node)
                epochs.append(capture and capture.lease.epoch)
        assert epochs == [*lease.epochs[1:], None]

    run_script(play_script)


def test_minority_of_a_nodeset_grants_no_epoch():
    """The two nodes that have not heard of the first successor are a copyset."""

    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        lease = cluster.read_slot_record(1).find_lease(WriterRole.OWNER)
        owner, hosts = lease.writer.node, [faults.get_host(cluster, replica.node) for replica in lease.nodeset]
        for _ in faults.pause_control_plane(cluster):
            for cut_hosts in (hosts[:2], hosts[2:]):
                for _ in faults.cut_links(cluster, [faults.get_host(cluster, owner)], cut_hosts):
                    faults.restart_nodes(cluster, [owner])
                    await asyncio.sleep(RESUME_TIMEOUT_S)
                    assert find_capture(cluster, owner) is None
            await wait_until(lambda: find_capture(cluster, owner))

    run_script(play_script, edit_spec=use_two_replicas)


def test_writer_with_an_old_record_does_not_resume_a_retired_lease(monkeypatch):
    # The storage nodes would send the present record, in which the process has another lease of the slot.
    monkeypatch.setattr(LeaseKeeper, "_share_record", lambda *_: None)

    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        lease = cluster.read_slot_record(1).find_lease(WriterRole.OWNER)
        request = RestoreLeases(cluster.daemons[lease.writer.node]._backup.record)
        await operator.controller.call(MoveSlots([1], None, "operator"))
        await wait_until(lambda: not is_listed(cluster, lease))
        for _ in faults.pause_control_plane(cluster):
            faults.restart_nodes(cluster, [lease.writer.node])
            await asyncio.sleep(0.01)
            await operator.peers.call(cluster.nodes[lease.writer.node].address, request, 1.0)
            assert cluster.daemons[lease.writer.node]._succession.is_active
            await asyncio.sleep(RESUME_TIMEOUT_S)
            assert find_capture(cluster, lease.writer.node) is None

    run_script(play_script)


def test_resumed_writer_reports_no_loss_of_ticks_whose_other_copy_is_down():
    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        lease = cluster.read_slot_record(1).find_lease(WriterRole.OWNER)
        for _ in faults.pause_control_plane(cluster):
            await asyncio.sleep(cluster.spec.ring_depth_s + 2)
            for _ in faults.cut_power(cluster, [lease.nodeset[0].node]):
                await restart_writers(cluster)
                assert not any(writer.losses for writer in find_capture(cluster, lease.writer.node).writers.values())
        assert not cluster.read_table(LOSSES)

    run_script(play_script, edit_spec=use_two_replicas)


@pytest.mark.parametrize("roles", [[WriterRole.OWNER], [WriterRole.OWNER, WriterRole.STANDBY]], ids=["owner", "both"])
def test_status_without_a_store_shows_that_a_resumed_owner_saves(roles):
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        owner = cluster.read_slot_record(1).owner.node
        for _ in cut_store(cluster):
            faults.restart_nodes(cluster, faults.list_writers(cluster, *roles))
            await asyncio.sleep(10)
            (status,) = (await operator.controller.call(GetSlots(1))).slots
            keys = {condition.key for condition in (await operator.controller.call(GetHealth())).conditions}
            assert not keys & {"slots_not_saving", "servers_slow"}
            assert (status.process, status.pid) == (owner, None)
            assert sum(status.bytes_per_s.values()) > 0
            assert status.unsaved_age_s < 1

    run_script(play_script)
