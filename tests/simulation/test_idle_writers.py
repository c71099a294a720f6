"""Writers are quiet between runs, and that delays no failover at an alert."""

import asyncio
from unittest.mock import patch

import pytest

from runctl.log.writer import LogWriter
from runctl.model.leases import WriterRole
from runctl.model.ticks import to_seconds
from runctl.model.timing import IDLE_INTERVAL_S
from runctl.protocol.windows import SetWindows
from runctl.readout.core import flow_control, planner
from runctl.readout.core.peer_reports import PeerReporter
from runctl.readout.core.ring_reads import FrontendReader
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


def list_reading_roles(build_parts):
    return {call.args[0].lease.role for call in build_parts.call_args_list if call.args[0].slot == SLOT}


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
    with spy_on(PeerReporter, "send_reports") as send_reports:
        await asyncio.sleep(20 * IDLE_INTERVAL_S)
    assert 19 <= sum(call.args[0]._slots.writer.node == owner for call in send_reports.call_args_list) <= 21


async def fail_owner_just_before_an_alert(cluster, operator):
    owner, standby = await wait_until_idle(cluster, operator)
    alert = operator.build_alert(0.0)
    for _ in faults.pause_nodes(cluster, [owner]):
        with spy_on(LogWriter, "build_parts") as build_parts:
            await deliver_window(cluster, operator, alert, standby)
            await asyncio.sleep(0.2)
        assert list_reading_roles(build_parts) == {WriterRole.STANDBY}
        await operator.record_alert(alert)


async def deliver_alert_late_to_the_owner(cluster, operator, delay_s):
    """Return the roles that have read the slot."""
    _, standby = await wait_until_idle(cluster, operator)
    alert = operator.build_alert(0.0)
    with spy_on(LogWriter, "build_parts") as build_parts, spy_on(FrontendReader, "start_request") as start_request:
        await deliver_window(cluster, operator, alert, standby)
        await asyncio.sleep(delay_s)
        await operator.record_alert(alert)
        await asyncio.sleep(2)
    for reader, grants, _, now in (call.args for call in start_request.call_args_list):
        for grant in grants:
            if SLOT in grant.slots and reader._slots.writer.node == standby:
                assert grant.is_help and to_seconds(now.tick - alert.accepted_tick) > MIN_HELP_AGE_S
    return list_reading_roles(build_parts)


async def deliver_alert_to_the_owner_before_the_help_delay(cluster, operator):
    assert await deliver_alert_late_to_the_owner(cluster, operator, 0.25) == {WriterRole.OWNER}


async def deliver_alert_to_the_owner_at_the_help_delay(cluster, operator):
    assert WriterRole.OWNER in await deliver_alert_late_to_the_owner(cluster, operator, OWNER_ALERT_DELAY_S)


async def deliver_alert_to_the_owner_within_a_longer_help_delay(cluster, operator):
    """Help is then no reason for the standby to read, so any read shows that it takes the owner for dead."""
    with patch.object(flow_control, "HELP_DELAY_S", 0.5), patch.object(planner, "HELP_DELAY_S", 0.5):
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


@pytest.mark.parametrize("requested_slots", [None, [], [SLOT]])
def test_reply_lists_every_lease_of_its_writer_whichever_slots_it_confirms(requested_slots):
    async def play_script(cluster, operator):
        _, standby = await wait_until_idle(cluster, operator)
        records = [cluster.read_slot_record(slot.slot) for slot in cluster.spec.slots]
        roles = {
            record.slot: lease.role
            for record in records
            for lease in record.leases
            if lease.writer and lease.writer.node == standby
        }
        owned_slots = [slot for slot, role in roles.items() if role is WriterRole.OWNER]
        request = SetWindows([], needs_confirmation=True, slots=requested_slots)
        reply = await operator.peers.call(cluster.nodes[standby].address, request, 1.0)
        assert sorted(reply.slots) == (owned_slots if requested_slots is None else requested_slots)
        assert sorted(reply.leased_slots) == list(roles)

    run_script(play_script)
