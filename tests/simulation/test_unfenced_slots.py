"""`slots_unfenced` advises `declare-lost`, which gives up data. It names only nodes whose answers are needed."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

from runctl.model.leases import WriterRole
from runctl.model.timing import DISK_CALL_TIMEOUT_S
from runctl.protocol.queries import GetHealth
from runctl.protocol.storage import Fence
from runctl.reconciliation.servers.membership import Membership
from runctl.slot_control.logs.fences import FenceSender
from runctl.transport.errors import TransportError
from tests.simulation import faults
from tests.simulation.scenario import run_script
from tests.simulation.test_fencing_rules import is_listed, recover_unreported_ticks
from tests.simulation.virtual_cluster import use_two_replicas


async def fetch_condition(operator):
    conditions = (await operator.controller.call(GetHealth())).conditions
    return next((condition for condition in conditions if condition.key == "slots_unfenced"), None)


async def restart_owner(cluster):
    """This retires slot 1's lease."""
    owner = cluster.read_slot_record(1).owner.node
    for _ in faults.kill_nodes(cluster, [owner]):
        cluster.report_exit(owner)
        await asyncio.sleep(0.2)


async def assert_no_condition_while_unfenced(cluster, operator):
    for _ in range(60):
        await asyncio.sleep(0.1)
        assert await fetch_condition(operator) is None
    assert cluster.read_slot_record(1).find_lease(WriterRole.RETIRED)


def test_controller_that_is_late_with_its_fences_blames_no_node():
    async def play_script(cluster, operator):
        with patch.object(FenceSender, "send_fences"):
            await restart_owner(cluster)
            await assert_no_condition_while_unfenced(cluster, operator)

    run_script(play_script)


def test_dead_node_whose_answer_is_not_needed_is_not_named():
    async def play_script(cluster, operator):
        _, node, *_ = faults.list_slot_nodes(cluster)
        with patch.object(FenceSender, "send_fences"):
            for _ in faults.kill_nodes(cluster, [node]):
                await restart_owner(cluster)
                await assert_no_condition_while_unfenced(cluster, operator)

    run_script(play_script)


def test_dead_copyset_is_named_until_it_returns():
    async def play_script(cluster, operator):
        nodes = faults.list_slot_nodes(cluster)[1:3]
        for _ in faults.kill_nodes(cluster, nodes):
            await restart_owner(cluster)
            await asyncio.sleep(5)
            condition = await fetch_condition(operator)
            assert all(cluster.nodes[node].server.name in condition.cause for node in nodes)
        await asyncio.sleep(3)
        assert await fetch_condition(operator) is None

    run_script(play_script, edit_spec=use_two_replicas)


@contextmanager
def drop_fences(nodes):
    """`nodes` send heartbeats, but every fence that is sent to them times out."""
    call_member = Membership.call_member

    async def call_or_time_out(membership, node, request, timeout_s):
        if node in nodes and isinstance(request, Fence):
            await asyncio.sleep(timeout_s)
            raise TransportError(f"{node} did not answer within timeout_s={timeout_s}")
        return await call_member(membership, node, request, timeout_s)

    with patch.object(Membership, "call_member", call_or_time_out):
        yield


def test_copy_does_not_wait_for_a_node_that_answers_no_fence():
    async def play_script(cluster, _operator):
        lease, silent_nodes = cluster.read_slot_record(1).find_lease(WriterRole.OWNER), []

        async def silence_second_replica(replicas, _):
            silent_nodes.append(replicas[1])
            return []

        with drop_fences(silent_nodes):
            await recover_unreported_ticks(cluster, silence_second_replica)
            await asyncio.sleep(DISK_CALL_TIMEOUT_S / 3)
            assert not is_listed(cluster, lease)
        await asyncio.sleep(DISK_CALL_TIMEOUT_S)

    run_script(play_script, is_tolerated=False, edit_spec=use_two_replicas)


def test_silent_node_stays_named_when_an_earlier_fence_times_out():
    async def play_script(cluster, operator):
        _, silent_node, restarted_node, *_ = faults.list_slot_nodes(cluster)
        with drop_fences([silent_node]):
            await restart_owner(cluster)
            await asyncio.sleep(5)
            faults.restart_nodes(cluster, [restarted_node])
            await asyncio.sleep(5)
            for _ in range(int(DISK_CALL_TIMEOUT_S)):
                assert await fetch_condition(operator)
                await asyncio.sleep(1)
        await asyncio.sleep(DISK_CALL_TIMEOUT_S)

    run_script(play_script, edit_spec=use_two_replicas)
