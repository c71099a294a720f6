"""Writers are quiet between runs, and that delays no failover at an alert."""

import asyncio
from unittest.mock import patch

import pytest

from runctl.log.writer import LogWriter
from runctl.model.leases import WriterRole
from runctl.model.ticks import to_seconds
from runctl.model.timing import IDLE_INTERVAL_S
from runctl.protocol.windows import SetWindows
from runctl.readout.capture import SlotCapture
from runctl.readout.peers import PeerExchange
from tests.simulation import faults
from tests.simulation.scenario import run_script, settle_runs

SLOT = 1
# Longer than the standby delay, after which a standby would replace an owner that it takes for dead.
OWNER_ALERT_DELAY_S = 0.35
# The documented age of unclaimed ticks from which a standby helps a live owner: 0.25 s and the flush interval.
# It is not imported, so that a lower HELP_DELAY_S fails the test.
MIN_HELP_AGE_S = 0.35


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


async def deliver_alert_late_to_the_owner(cluster, operator, delay_s):
    """Return the roles that have read the slot."""
    _, standby = await wait_until_idle(cluster, operator)
    alert = operator.build_alert(0.0)
    with spy_on(LogWriter, "queue_chunks") as queue_chunks, spy_on(SlotCapture, "start_read") as start_read:
        await deliver_window(cluster, operator, alert, standby)
        await asyncio.sleep(delay_s)
        await operator.record_alert(alert)
        await asyncio.sleep(2)
    for capture, read, present_tick, _ in (call.args for call in start_read.call_args_list):
        if read.slot == SLOT and capture.lease.role is WriterRole.STANDBY:
            assert read.is_help and to_seconds(present_tick - alert.accepted_tick) > MIN_HELP_AGE_S
    return list_reading_roles(queue_chunks)


async def deliver_alert_to_the_owner_before_the_help_delay(cluster, operator):
    assert await deliver_alert_late_to_the_owner(cluster, operator, 0.25) == {WriterRole.OWNER}


async def deliver_alert_to_the_owner_at_the_help_delay(cluster, operator):
    assert WriterRole.OWNER in await deliver_alert_late_to_the_owner(cluster, operator, OWNER_ALERT_DELAY_S)


async def deliver_alert_to_the_owner_within_a_longer_help_delay(cluster, operator):
    """Help is then no reason for the standby to read, so any read shows that it takes the owner for dead."""
    with patch("runctl.readout.scheduler.HELP_DELAY_S", 0.5):
        assert await deliver_alert_late_to_the_owner(cluster, operator, OWNER_ALERT_DELAY_S) == {WriterRole.OWNER}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "play_script",
    [
        count_idle_reports,
        fail_owner_just_before_an_alert,
        deliver_alert_to_the_owner_before_the_help_delay,
        deliver_alert_to_the_owner_at_the_help_delay,
        deliver_alert_to_the_owner_within_a_longer_help_delay,
    ],
)
def test_idle_writers(play_script, seed):
    run_script(play_script, seed)
