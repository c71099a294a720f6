"""Orders of events that random faults seldom produce. `test_mutations.py` uses some of them too."""

import asyncio
from functools import partial
from unittest.mock import patch

import pytest

from runctl.etcd.keys import EVENTS
from runctl.etcd.store import DEFAULT_TIMEOUT_S
from runctl.model.identifiers import Stream
from runctl.model.leases import WriterRole
from runctl.model.spec import FIRST_CELL
from runctl.protocol.membership import Heartbeat, HighWaterMarks
from runctl.protocol.queries import MoveSlots
from runctl.runs.tables import CONTROL, DUMPS
from tests.simulation import faults
from tests.simulation.scenario import hold_fault, run_script
from tests.simulation.store import STORE_HOST
from tests.simulation.virtual_cluster import CONTROLLER_KINDS, FRONTEND, GRID_TICKS, build_payload

COMMIT_DELAY_S = 0.6


async def lose_power_when_retired_lease_is_dropped(cluster, operator):
    await asyncio.sleep(1)
    cluster.kill_node(cluster.read_slot_record(1).owner.node)
    with patch.dict(cluster.disk_latencies_s, dict.fromkeys(cluster.disks, 0.1)):
        async with asyncio.timeout(5):
            while cluster.read_slot_record(1).leases[0].epoch == 1:
                await asyncio.sleep(0.001)
    await hold_fault(cluster, faults.lose_all_power, 0.1)


async def deliver_alert_to_agents_only(cluster, operator):
    await operator.deliver_alert(alert := operator.build_alert(0))
    await asyncio.sleep(3)
    recorded = [dump.alerts for dump in cluster.read_table(DUMPS).values()]
    assert recorded == [(alert,)], f"P6: alert {alert.id} is in no dump"


async def pause_all_writers_without_a_quorum(cluster, operator):
    """Slot 1 saves nothing for longer than health may hide, and keeps its owner because no lease can change."""
    await asyncio.sleep(3)
    writers = faults.list_writers(cluster, WriterRole.OWNER, WriterRole.STANDBY, WriterRole.AUXILIARY)
    for _ in faults.cut_links(cluster, [STORE_HOST], faults.list_hosts(cluster)):
        for _ in faults.pause_nodes(cluster, writers):
            await asyncio.sleep(4)


async def race_grant_and_log_commit(cluster, operator, grant_delay_s, log_delay_s):
    """Without the slot table's care, both would be built from the same revision of slot 1's record."""
    commit, table = cluster.store.commit, cluster.get_active_term(FIRST_CELL).slots

    async def commit_slowly(*arguments):
        await asyncio.sleep(COMMIT_DELAY_S)
        return await commit(*arguments)

    await asyncio.sleep(2)
    record = cluster.read_slot_record(1)
    with patch.object(cluster.store, "commit", commit_slowly):
        cluster.loop.call_later(log_delay_s, table.request_commit, [1])
        await asyncio.sleep(grant_delay_s)
        await operator.controller.call(MoveSlots([1], None, "operator"))
        await asyncio.sleep(2 * COMMIT_DELAY_S)
    assert cluster.read_slot_record(1).owner != record.owner
    # The log's commit can be behind the one that retires the old lease.
    await asyncio.sleep(COMMIT_DELAY_S)
    assert cluster.read_slot_record(1).logs[Stream.REDUCED].final_tick > record.logs[Stream.REDUCED].final_tick


async def grant_during_log_commit(cluster, operator):
    await race_grant_and_log_commit(cluster, operator, grant_delay_s=0.3, log_delay_s=0)


async def commit_log_during_grant(cluster, operator):
    await race_grant_and_log_commit(cluster, operator, grant_delay_s=0, log_delay_s=0.1)


async def start_run_while_stop_is_unanswered(cluster, operator):
    commit = cluster.store.commit

    async def commit_with_late_reply(*arguments):
        cluster.store.commit = commit
        result = await commit(*arguments)
        await asyncio.sleep(2 * DEFAULT_TIMEOUT_S)
        return result

    await asyncio.sleep(0.7)
    cluster.store.commit = commit_with_late_reply
    stop = asyncio.create_task(operator.stop_run())
    await asyncio.sleep(0.5)
    await operator.start_run()
    assert len(operator.started_run_numbers) == 2 and not stop.done()
    await stop


async def lose_reply_to_term_commit(cell, cluster, operator):
    """The winner's mirror then lags its peers' marks, which is no evidence of an older store."""
    apply_transaction, winner = cluster.store.apply_transaction, cluster.loop.create_future()
    term = cluster.read_term(cell)

    def apply_and_cut_replies(transaction):
        result = apply_transaction(transaction)
        if cluster.read_term(cell) != term and not winner.done():
            winner.set_result(cluster.read_term(cell).node)
            cluster.fabric.cut_counts[STORE_HOST, faults.get_host(cluster, winner.result())] = 1
        return result

    await asyncio.sleep(1)
    with patch.object(cluster.store, "apply_transaction", apply_and_cut_replies):
        cluster.kill_node(cluster.read_term(cell).node)
        rollback_detector = cluster.daemons[await winner].rollback_detector
    for _ in range(3):
        await operator.send_alert()
    rollback_detector.add_marks(
        [HighWaterMarks(schedule_version=cluster.read_table(CONTROL)[CONTROL.prefix].schedule_version)]
    )
    cluster.fabric.cut_counts.clear()
    await asyncio.sleep(2)
    assert "store_older" not in {event.kind for event in cluster.read_table(EVENTS).values()}


async def cut_owner_from_frontend_before_late_alert(cluster, operator):
    """The look-back has 2.3 s of headroom."""
    await asyncio.sleep(1)
    for _ in faults.cut_links(
        cluster, [faults.get_host(cluster, cluster.read_slot_record(1).owner.node)], [FRONTEND.host]
    ):
        await operator.send_alert(trigger_age_s=2.7)
        await asyncio.sleep(4)


async def damage_end_of_idle_log(cluster, operator):
    """Flip a byte on one replica of slot 1, and return the other replica."""
    await asyncio.sleep(1)
    await operator.stop_run()
    await asyncio.sleep(1)
    _, damaged_node, down_node, *_ = faults.list_slot_nodes(cluster)
    end_tick = cluster.read_slot_record(1).logs[Stream.REDUCED].final_tick
    disk, payload = cluster.disks[damaged_node], build_payload(1, Stream.REDUCED, end_tick - GRID_TICKS)
    [(file_name, data)] = [item for item in disk.files.items() if payload in item[1]]
    disk.flip_byte(file_name, data.index(payload))
    cluster.damaged_nodes.append(damaged_node)
    return down_node


async def take_over_idle_log_with_damaged_end(cluster, operator):
    """Damage below the final tick does not keep a node from proving that a lease is fenced.

    A silent owner keeps its lease for the eviction timeout, so the fence's 2 s start when that lease is retired.
    """
    down_node = await damage_end_of_idle_log(cluster, operator)
    for _ in faults.cut_power(cluster, [cluster.read_slot_record(1).owner.node, down_node]):
        async with asyncio.timeout(5):
            while cluster.read_slot_record(1).list_valid_leases()[0].epoch == 1:
                await asyncio.sleep(0.01)
            async with asyncio.timeout(2):
                while cluster.read_slot_record(1).leases[0].epoch == 1:
                    await asyncio.sleep(0.01)


async def replace_exited_owner_of_log_with_damaged_end(cluster, operator):
    down_node = await damage_end_of_idle_log(cluster, operator)
    owner = cluster.read_slot_record(1).owner.node
    for _ in faults.cut_power(cluster, [down_node]):
        for _ in faults.kill_nodes(cluster, [owner]):
            cluster.report_exit(owner)
            await asyncio.sleep(2)
            assert cluster.read_slot_record(1).leases[0].epoch > 1


def test_log_with_damaged_end_saves_within_2_s_of_its_owners_power_loss():
    async def play_script(cluster, operator):
        down_node = await damage_end_of_idle_log(cluster, operator)
        for _ in faults.cut_power(cluster, [cluster.read_slot_record(1).owner.node, down_node]):
            await operator.start_run()
            assert len(operator.started_run_numbers) == 2
            await asyncio.sleep(5)

    run_script(play_script, max_age_s=2.0)


async def deliver_heartbeat_of_ended_process(cluster, operator):
    """The process ran so briefly that no controller heard of it before its successor."""
    name = faults.list_slot_nodes(cluster)[1]
    addresses = [node.address for node in cluster.spec.list_controllers(FIRST_CELL)]
    cluster.create_network(faults.get_host(cluster, name)).send_datagram(addresses, Heartbeat(name, 12345, 1))
    await asyncio.sleep(2)
    for controller in cluster.list_controllers(FIRST_CELL):
        assert (
            cluster.daemons[controller]._membership.members[name].incarnation == cluster.daemons[name].service.boot_id
        )


@pytest.mark.parametrize(
    "play_script",
    [
        lose_power_when_retired_lease_is_dropped,
        deliver_alert_to_agents_only,
        pause_all_writers_without_a_quorum,
        grant_during_log_commit,
        commit_log_during_grant,
        start_run_while_stop_is_unanswered,
        *(partial(lose_reply_to_term_commit, cell) for cell in CONTROLLER_KINDS),
        deliver_heartbeat_of_ended_process,
        cut_owner_from_frontend_before_late_alert,
        take_over_idle_log_with_damaged_end,
        replace_exited_owner_of_log_with_damaged_end,
    ],
)
def test_race_loses_nothing(play_script):
    run_script(play_script)
