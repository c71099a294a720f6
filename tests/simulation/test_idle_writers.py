"""Writers are quiet between runs, and that delays no failover at an alert."""

import asyncio
from unittest.mock import patch

import pytest

from runctl.log.writer import LogWriter
from runctl.model.leases import WriterRole
from runctl.model.timing import IDLE_INTERVAL_S
from runctl.protocol.windows import SetWindows
from runctl.readout.peers import PeerExchange
from tests.simulation import faults
from tests.simulation.scenario import run_script, settle_runs

SLOT = 1
# Equal to HELP_DELAY_S, but not imported, so that a lower HELP_DELAY_S does not shorten it.
OWNER_ALERT_DELAY_S = 0.25


def spy_on(owner, name):
    return patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


def list_reading_roles(queue_chunks):
    return {call.args[0].lease.role for call in queue_chunks.call_args_list if call.args[0].slot == SLOT}


async def wait_until_idle(cluster, operator):
    """Return the nodes of the slot's owner and standby."""
    await settle_runs(cluster, operator)
    await asyncio.sleep(3 + cluster.random.uniform(0, IDLE_INTERVAL_S))
    record = cluster.read_slot_record(SLOT)
    return record.owner.node, record.find_writer(WriterRole.STANDBY).node


async def deliver_window(cluster, operator, alert, node):
    await operator.peers.call(cluster.nodes[node].address, SetWindows([alert.build_window()]), 1.0)


async def count_idle_reports(cluster, operator):
    owner, _ = await wait_until_idle(cluster, operator)
    with spy_on(PeerExchange, "_send_reports") as send_reports:
        await asyncio.sleep(20 * IDLE_INTERVAL_S)
    assert 19 <= sum(call.args[0]._node == owner for call in send_reports.call_args_list) <= 21


async def fail_owner_just_before_an_alert(cluster, operator):
    owner, standby = await wait_until_idle(cluster, operator)
    alert = operator.build_alert(0.0)
    for _ in faults.pause_nodes(cluster, [owner]):
        with spy_on(LogWriter, "queue_chunks") as queue_chunks:
            await deliver_window(cluster, operator, alert, standby)
            await asyncio.sleep(0.2)
        assert list_reading_roles(queue_chunks) == {WriterRole.STANDBY}
        await operator.record_alert(alert)


async def deliver_alert_late_to_the_owner(cluster, operator):
    _, standby = await wait_until_idle(cluster, operator)
    alert = operator.build_alert(0.0)
    with spy_on(LogWriter, "queue_chunks") as queue_chunks:
        await deliver_window(cluster, operator, alert, standby)
        # Longer than the standby delay. After the help delay the standby would rightly take the unclaimed ticks.
        await asyncio.sleep(OWNER_ALERT_DELAY_S)
        await operator.record_alert(alert)
        await asyncio.sleep(2)
    assert list_reading_roles(queue_chunks) == {WriterRole.OWNER}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "play_script", [count_idle_reports, fail_owner_just_before_an_alert, deliver_alert_late_to_the_owner]
)
def test_idle_writers(play_script, seed):
    run_script(play_script, seed)
