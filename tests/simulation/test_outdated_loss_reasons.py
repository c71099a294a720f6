"""A loss's reason must not rest on outdated witnesses, on an outage at another time, or on an alert's delay."""

import asyncio
import dataclasses

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.frontend.witnesses import FrontendWitnesses
from runctl.model.blocks import apply_indexed_reasons, build_gap_block, mark_archived
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.leases import WriterRole
from runctl.model.ticks import to_ticks
from runctl.readout import daemon
from runctl.sim.faults import FaultKind
from tests.simulation.faults import (
    cut_links,
    hold_frontend_fault,
    list_hosts,
    list_writers,
    lose_all_power,
    pause_control_plane,
    restart_nodes,
)
from tests.simulation.health_checks import restart_active_controllers, run_health_script
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.test_fencing_rules import cut_nodes
from tests.simulation.test_lookback import SLOT, list_dump_gaps, read_last_dump
from tests.simulation.virtual_cluster import FRONTEND


def test_outage_is_frontend_down_although_the_witnesses_of_the_start_were_removed(monkeypatch):
    def create_witnesses(context):
        """Each process started in an earlier generation, whose other readout servers no longer exist."""
        servers = [
            replace(server, name=f"old-{server.name}", host=f"old-{server.host}")
            if server.slot_capacity and server != context.node.server
            else server
            for server in context.spec.servers
        ]
        return FrontendWitnesses(
            dataclasses.replace(context, spec=replace(context.spec, generation=0, servers=tuple(servers)))
        )

    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        for _ in cut_links(cluster, [FRONTEND.host], list_hosts(cluster)):
            await asyncio.sleep(15)
        await asyncio.sleep(10)
        assert {gap.reason for gap in cluster.read_table(LOSSES).values()} == {"frontend_down"}

    monkeypatch.setattr(daemon, "FrontendWitnesses", create_witnesses)
    run_health_script(play_script)


def test_tick_that_left_the_ring_before_an_outage_is_not_attributed_to_it():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(cluster.spec.ring_depth_s + 4)
        capture = cluster.daemons[cluster.read_slot_record(1).owner.node].slots.captures[1]
        expiring_tick = cluster.get_present_tick() - to_ticks(cluster.spec.ring_depth_s)
        for _ in cut_links(cluster, [FRONTEND.host], list_hosts(cluster)):
            await wait_until(lambda: capture.evidence.outages)
        assert expiring_tick - to_ticks(0.2) < capture.evidence.outages[0].start_tick <= expiring_tick

    run_health_script(play_script)


@pytest.mark.usefixtures("has_dormant_leases")
def test_reason_of_a_frontend_gap_in_a_lookback_outlives_the_writers_and_the_controller():
    """The gap is pending until the ticks before the dump have left the ring, and the new writers cannot read it."""

    async def play_script(cluster, operator):
        for _ in hold_frontend_fault(cluster, FaultKind.FRONTEND_LINK_DOWN, slots=[SLOT]):
            await asyncio.sleep(1)
        await asyncio.sleep(cluster.spec.dump.pretrigger_s - 0.5)
        await operator.send_alert()
        dump = read_last_dump(cluster)
        await wait_until(lambda: cluster.get_oldest_tick() > dump.start_tick - to_ticks(0.3))
        restart_nodes(cluster, list_writers(cluster, WriterRole.OWNER, WriterRole.STANDBY))
        restart_active_controllers(cluster)
        await wait_until(lambda: read_last_dump(cluster).is_settled, 30)
        assert [gap.reason for gap in await list_dump_gaps(cluster, operator, dump, [Stream.RAW])] == ["frontend_down"]

    run_health_script(play_script)


@pytest.mark.usefixtures("has_dormant_leases")
def test_reason_of_a_frontend_gap_whose_fence_is_blocked_outlives_the_writers_and_the_controller():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        with cut_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER), cluster.list_names(NodeKind.STORAGE)):
            for _ in hold_frontend_fault(cluster, FaultKind.FRONTEND_LINK_DOWN, slots=[SLOT]):
                await asyncio.sleep(1)
            await asyncio.sleep(cluster.spec.ring_depth_s + 2)
            assert not cluster.read_table(LOSSES)
            restart_nodes(cluster, list_writers(cluster, WriterRole.OWNER, WriterRole.STANDBY))
            restart_active_controllers(cluster)
        await wait_until(lambda: cluster.read_table(LOSSES), 30)
        assert {gap.reason for gap in cluster.read_table(LOSSES).values()} == {"frontend_down"}

    run_health_script(play_script)


@pytest.mark.parametrize("restart_count", [1, 2, 4])
def test_reason_of_a_frontend_gap_outlives_its_writers_without_a_controller(restart_count):
    """After the fourth restart no epoch is left, and the writers get new leases from the controller."""

    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        for _ in pause_control_plane(cluster):
            for _ in hold_frontend_fault(cluster, FaultKind.FRONTEND_LINK_DOWN, slots=[SLOT]):
                await asyncio.sleep(1)
            await asyncio.sleep(cluster.spec.ring_depth_s + 2)
            for _ in range(restart_count):
                restart_nodes(cluster, cluster.list_names(NodeKind.READOUT))
                await asyncio.sleep(2.5)
        await wait_until(lambda: cluster.read_table(LOSSES), 30)
        await asyncio.sleep(3)
        assert {gap.reason for gap in cluster.read_table(LOSSES).values()} == {"frontend_down"}

    run_health_script(play_script)


def test_archived_records_of_a_dump_stay_true_when_a_delayed_alert_is_recorded():
    def list_losses(cluster):
        losses = cluster.read_table(LOSSES).items()
        return sorted(gap for key, gap in losses if parse_log_key(LOSSES, key) == (SLOT, Stream.RAW))

    def read_reasons(block, losses):
        return [part.gap_reason for part in apply_indexed_reasons(block, losses)]

    async def play_script(cluster, operator):
        delayed_alert = operator.build_alert(3.9)
        await asyncio.sleep(2)
        await operator.send_alert(8.0, is_drill=True)
        await wait_until(lambda: read_last_dump(cluster).is_settled, 30)
        [loss] = list_losses(cluster)
        archived = mark_archived(build_gap_block(SLOT, Stream.RAW, loss))
        assert (archived.gap_reason, read_reasons(archived, [loss])) == ("cause_unknown", ["alert_late"])
        await operator.record_alert(delayed_alert)
        await asyncio.sleep(5)
        assert read_reasons(archived, list_losses(cluster)) == ["alert_late", "ring_overrun"]

    run_health_script(play_script)


@pytest.mark.parametrize("error_duration_s", [2.5, 3.0, 4.0])
def test_frontend_is_not_blamed_for_the_clock_that_a_cold_start_took_from_it(error_duration_s):
    """The oracle rejects a `frontend_down` tick that left the ring after the margin of the front-end's fault."""

    async def play_script(cluster, _operator):
        for _ in hold_frontend_fault(cluster, FaultKind.FRONTEND_CLOCK, offset_s=-86400):
            for _ in lose_all_power(cluster):
                await asyncio.sleep(1)
            await asyncio.sleep(error_duration_s)
        await asyncio.sleep(10)

    assert run_script(play_script, is_tolerated=False)["scenarios_with_recorded_loss"]
