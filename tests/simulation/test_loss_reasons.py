"""Lost ticks are `alert_late` only if nothing requested them in time, in whichever order the requests arrive."""

import asyncio
import math
from unittest.mock import AsyncMock, patch

import pytest

from runctl.archive.source import DataSource
from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.frontend.client import READ_TIMEOUT_S, FrontendClient
from runctl.frontend.witnesses import FrontendWitnesses, Verdict
from runctl.model.blocks import LogRange, mark_requested
from runctl.model.gaps import Gap, GapReason, merge_gaps
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.leases import WriterRole
from runctl.model.ticks import MAX_TICK, floor_to_grid
from runctl.protocol.storage import ReadLog
from runctl.reconciliation.publisher import DesiredStatePublisher
from runctl.runs.tables import DUMPS, RUNS
from runctl.slot_control.logs.fences import FenceSender
from runctl.storage.copier import RangeCopier
from runctl.transport.errors import RefusedError, UnreachableError
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.faults import cut_links, cut_power, get_host, list_hosts, list_writers, pause_control_plane
from tests.simulation.health_checks import restart_active_controllers
from tests.simulation.scenario import settle_runs, wait_until, wait_until_capturing
from tests.simulation.test_lookback import SLOT, list_dump_gaps, read_last_dump, send_alert_to_owners
from tests.simulation.test_store_rollback import roll_back_store
from tests.simulation.virtual_cluster import FRONTEND, GRID_TICKS, build_payload
from tests.support.headroom import HeadroomExemption


def run_lossy_script(play_script, monkeypatch):
    async def play_scenario(cluster, oracle, *_):
        operator = Operator(cluster)
        await cluster.boot()
        await wait_until_capturing(cluster, operator)
        await play_script(cluster, operator, oracle)
        await asyncio.sleep(0.5)
        await oracle.check_stored_logs(operator)

    monkeypatch.setattr(scenario, "play_scenario", play_scenario)
    result = scenario.run_seed(1, is_tolerated=True)
    assert not result.failure, result.failure


async def check_losses(cluster, operator, record, expected_losses):
    """Check the losses of SLOT as `get gaps` lists them, and as `export` reads them."""
    listed_gaps = await list_dump_gaps(cluster, operator, record, [Stream.RAW])
    assert [gap for gap in listed_gaps if gap.reason.is_loss] == expected_losses, format_reasons(listed_gaps)
    position, end_tick = record.start_tick, expected_losses[-1].end_tick
    source = DataSource(operator.controller, operator.peers)
    [log] = (await source.open_logs([LogRange(SLOT, Stream.RAW, position, end_tick)])).values()
    gaps = []
    while position < end_tick:
        for block in map(mark_requested, await log.read_blocks(position, end_tick)):
            gaps += [Gap(block.start_tick, block.end_tick, block.gap_reason)] if block.gap_reason else []
            position = block.end_tick
    assert merge_gaps(gaps) == expected_losses


@pytest.mark.parametrize("has_later_data", [False, True])
@pytest.mark.parametrize("is_same_dump", [False, True])
def test_delayed_alert_has_an_overrun_where_another_alert_was_late(is_same_dump, has_later_data, monkeypatch):
    async def play_script(cluster, operator, _oracle):
        delayed_alert = operator.build_alert(3.9)
        await asyncio.sleep(1.5)
        if has_later_data:
            await operator.send_alert(is_drill=True)
        await asyncio.sleep(0.5)
        await operator.send_alert(8.0, is_drill=not is_same_dump)
        await asyncio.sleep(1)
        late_gap = (await list_dump_gaps(cluster, operator, read_last_dump(cluster), [Stream.RAW]))[0]
        assert late_gap.reason is GapReason.ALERT_LATE

        await operator.record_alert(delayed_alert)
        # This alert keeps the dump open, so that the first check precedes its settlement.
        await operator.send_alert()
        await asyncio.sleep(0.1)
        [dump] = [dump for dump in cluster.read_table(DUMPS).values() if delayed_alert in dump.alerts]
        expected_losses = [Gap(delayed_alert.start_tick, late_gap.end_tick, GapReason.RING_OVERRUN)]
        if is_same_dump:
            expected_losses.insert(0, Gap(late_gap.start_tick, delayed_alert.start_tick, GapReason.ALERT_LATE))
        await check_losses(cluster, operator, dump, expected_losses)
        await settle_runs(cluster, operator)
        await check_losses(cluster, operator, cluster.read_table(DUMPS)[DUMPS.build_key(dump.number)], expected_losses)

    run_lossy_script(play_script, monkeypatch)


def test_raw_run_has_an_overrun_where_an_owner_knew_only_of_an_alert(monkeypatch):
    async def play_script(cluster, operator, _oracle):
        with monkeypatch.context() as patch:
            patch.setattr(DesiredStatePublisher, "broadcast", lambda *_: None)
            patch.setattr(Operator, "_propose_windows", AsyncMock())
            await operator.start_run(is_raw=True)
            await asyncio.sleep(7)
            alert = operator.build_alert(0.0)
            await send_alert_to_owners(cluster, operator, alert)
            await asyncio.sleep(6)
        await operator.record_alert(alert)
        await settle_runs(cluster, operator)
        [run] = cluster.read_table(RUNS).values()
        await check_losses(cluster, operator, run, [Gap(run.start_tick, alert.start_tick, GapReason.RING_OVERRUN)])

    run_lossy_script(play_script, monkeypatch)


def test_timely_loss_that_the_store_and_the_controllers_forget_is_cause_unknown(monkeypatch):
    check_forgotten_loss(GapReason.CAUSE_UNKNOWN, monkeypatch, awaits_writers=True)


def test_settled_dump_keeps_its_overrun_when_the_store_and_the_controllers_forget_it(monkeypatch):
    check_forgotten_loss(GapReason.RING_OVERRUN, monkeypatch, awaits_writers=False)


@pytest.mark.xfail(
    reason="only etcd and the controllers have the reason of a committed loss",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: reasons=cause_unknown\\n"),
)
def test_settled_dump_keeps_its_overrun_when_the_writers_forget_it_too(monkeypatch):
    check_forgotten_loss(GapReason.RING_OVERRUN, monkeypatch, awaits_writers=True)


def format_reasons(gaps):
    return "reasons=" + ",".join(sorted({gap.reason for gap in gaps if gap.reason.is_loss}))


def check_forgotten_loss(expected_reason, monkeypatch, awaits_writers):
    async def play_script(cluster, operator, oracle):
        snapshot = cluster.store.take_snapshot()
        await operator.send_alert()
        first_dump, delayed_alert = read_last_dump(cluster), operator.build_alert(2.0)
        await asyncio.sleep(6)
        await operator.record_alert(delayed_alert)
        await settle_runs(cluster, operator)
        await asyncio.sleep(0.5)
        # Until an assignment tells them that the loss is committed, the writers would report its reason again.
        writers = [cluster.daemons[name].slots for name in cluster.list_names(NodeKind.READOUT)]
        logs = [log for writer in writers for slot in writer.captures.values() for log in slot.writers.values()]
        if awaits_writers:
            await wait_until(lambda: not any(log.losses for log in logs))
        roll_back_store(cluster, oracle, snapshot)
        for name in cluster.list_names(NodeKind.CONTROLLER):
            cluster.kill_node(name)
            cluster.start_node(name)
        # The writers capture under their old leases until the recovery ends.
        while cluster.read_slot_record(SLOT).epoch == 1:
            await wait_until_capturing(cluster, operator)
        async with asyncio.timeout(3):
            while cluster.read_slot_record(SLOT).leases[0].writer is None:
                await asyncio.sleep(0.01)
        expected_loss = Gap(delayed_alert.start_tick, first_dump.start_tick, expected_reason)
        await check_losses(cluster, operator, read_last_dump(cluster), [expected_loss])

    run_lossy_script(play_script, monkeypatch)


def test_reason_of_an_uncommitted_loss_outlives_both_writers_and_then_the_controller(monkeypatch):
    async def play_script(cluster, operator, _):
        await operator.start_run()
        with patch.object(FenceSender, "send_fences"):
            await asyncio.sleep(1)
            cluster.inject_frontend_fault("frontend-link-down", slots=[SLOT], duration_s=0.3)
            await asyncio.sleep(cluster.spec.ring_depth_s + 1)
            for change_node in (cluster.kill_node, cluster.start_node):
                for name in cluster.list_names(NodeKind.READOUT):
                    change_node(name)
            await asyncio.sleep(2)
            restart_active_controllers(cluster)
            assert not cluster.read_table(LOSSES)
        await settle_runs(cluster, operator)
        assert [gap.reason for gap in cluster.read_table(LOSSES).values()] == [GapReason.FRONTEND_DOWN]

    run_lossy_script(play_script, monkeypatch)


def list_readout_hosts(cluster):
    return [get_host(cluster, name) for name in cluster.list_names(NodeKind.READOUT)]


def isolate_owner_and_kill_standby(cluster, other_hosts=None):
    owner, standby = list_writers(cluster, WriterRole.OWNER, WriterRole.STANDBY)
    cut = cut_links(cluster, [get_host(cluster, owner)], other_hosts or list_hosts(cluster))
    return zip(cut, cut_power(cluster, [standby]), strict=True)


def cut_owner_from_frontend_and_kill_standby(cluster):
    return isolate_owner_and_kill_standby(cluster, [FRONTEND.host])


def cut_both_writers_from_frontend_and_drop_polls(cluster):
    """The third readout server goes on reading, but the polls that it relays time out, as on a lossy link."""
    hosts = [get_host(cluster, name) for name in list_writers(cluster, WriterRole.OWNER, WriterRole.STANDBY)]
    with patch("runctl.readout.daemon.POLL_TIMEOUT_S", 0.0):
        yield from cut_links(cluster, hosts, [FRONTEND.host])


def isolate_all_writers(cluster):
    return cut_links(cluster, list_readout_hosts(cluster), list_hosts(cluster))


def isolate_frontend(cluster):
    return cut_links(cluster, [FRONTEND.host], list_hosts(cluster))


def isolate_frontend_and_kill_owner(cluster):
    return zip(isolate_frontend(cluster), cut_power(cluster, list_writers(cluster, WriterRole.OWNER)), strict=True)


@pytest.mark.parametrize(
    ("fault", "expected_reason"),
    [
        (isolate_owner_and_kill_standby, GapReason.RING_OVERRUN),
        (cut_owner_from_frontend_and_kill_standby, GapReason.RING_OVERRUN),
        (cut_both_writers_from_frontend_and_drop_polls, GapReason.RING_OVERRUN),
        (isolate_all_writers, GapReason.RING_OVERRUN),
        (isolate_frontend, GapReason.FRONTEND_DOWN),
        (isolate_frontend_and_kill_owner, GapReason.CAUSE_UNKNOWN),
    ],
)
@pytest.mark.usefixtures("no_dormant_leases")
def test_silence_is_frontend_down_only_if_other_servers_confirm_it(fault, expected_reason, monkeypatch):
    check_reason_without_control_plane(fault, expected_reason, monkeypatch)


@pytest.mark.xfail(
    reason="a silent rack of witnesses makes the outage of a front-end look like a partition",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: reasons=cause_unknown\\n"),
)
@pytest.mark.usefixtures("has_dormant_leases")
def test_outage_of_a_frontend_is_frontend_down_although_its_owner_is_dead(monkeypatch):
    check_reason_without_control_plane(isolate_frontend_and_kill_owner, GapReason.FRONTEND_DOWN, monkeypatch)


@pytest.mark.parametrize(
    ("fault", "expected_reason"),
    [
        (isolate_all_writers, GapReason.RING_OVERRUN),
        (isolate_frontend, GapReason.FRONTEND_DOWN),
        (isolate_frontend_and_kill_owner, GapReason.CAUSE_UNKNOWN),
    ],
)
def test_dormant_writer_does_not_change_the_reason_of_a_silence(fault, expected_reason, monkeypatch):
    check_reason_without_control_plane(fault, expected_reason, monkeypatch)


def check_reason_without_control_plane(fault, expected_reason, monkeypatch):
    # A third server that reaches the front-end would otherwise prevent the loss whose reason is checked.
    monkeypatch.setattr("runctl.readout.proxy_service.MAX_TRANSFER_COUNT", 0)

    async def play_script(cluster, operator, _):
        await operator.start_run()
        await asyncio.sleep(1)
        for _ in zip(fault(cluster), pause_control_plane(cluster), strict=True):
            await asyncio.sleep(cluster.spec.ring_depth_s + 8)
        await wait_until_capturing(cluster, operator)
        await settle_runs(cluster, operator)
        losses = cluster.read_table(LOSSES).values()
        assert {gap.reason for gap in losses} == {expected_reason}, format_reasons(losses)

    run_lossy_script(play_script, monkeypatch)


def test_oracle_catches_a_writer_that_takes_its_own_isolation_for_an_outage(monkeypatch):
    monkeypatch.setattr(FrontendWitnesses, "assess_silence", AsyncMock(return_value=Verdict.CONFIRMED))
    with pytest.raises(AssertionError, match="are frontend_down, but it was not down"):
        check_reason_without_control_plane(isolate_all_writers, GapReason.FRONTEND_DOWN, monkeypatch)


def test_controller_that_was_paused_gives_up_no_ticks_that_a_writer_still_holds():
    async def play_script(cluster, _):
        await asyncio.sleep(1)
        writer_hosts = list_readout_hosts(cluster)
        other_hosts = [host for host in list_hosts(cluster) if host not in (*writer_hosts, FRONTEND.host)]
        for _ in cut_links(cluster, writer_hosts, other_hosts):
            for _ in pause_control_plane(cluster):
                await asyncio.sleep(cluster.spec.ring_depth_s + 3)
            # On the controller's own clock, the reports from before its pause are still recent.
            cluster.get_active_term(0).slots.request_commit([SLOT])
            await asyncio.sleep(1)

    scenario.run_script(play_script, max_age_s=math.inf, headroom_exemption=HeadroomExemption.TESTS_QUEUE)


@pytest.mark.parametrize("pause_s", [11, 26])
def test_paused_frontend_costs_one_gap_per_log_with_one_reason(pause_s, monkeypatch):
    async def play_script(cluster, operator, _):
        await operator.start_run()
        await asyncio.sleep(1)
        resume_time, send_request = asyncio.get_running_loop().time() + pause_s, FrontendClient._send_request

        async def send_after_pause(client, request):
            delay_s = max(0.0, resume_time - asyncio.get_running_loop().time())
            await asyncio.sleep(min(delay_s, READ_TIMEOUT_S))
            if delay_s > READ_TIMEOUT_S:
                raise UnreachableError("the read timed out")
            reply = await send_request(client, request)
            # A front-end that resumes has the requests of all its readers to answer.
            await asyncio.sleep(0.5 if delay_s else 0)
            return reply

        monkeypatch.setattr(FrontendClient, "_send_request", send_after_pause)
        # The pause also leaves the witnesses' polls unanswered.
        for _ in cut_links(cluster, [FRONTEND.host], list_readout_hosts(cluster)):
            await asyncio.sleep(pause_s)
        await asyncio.sleep(3)
        await settle_runs(cluster, operator)
        losses = cluster.read_table(LOSSES)
        gaps = merge_gaps(gap for key, gap in losses.items() if parse_log_key(LOSSES, key) == (SLOT, Stream.REDUCED))
        assert [gap.reason for gap in gaps] == [GapReason.FRONTEND_DOWN], gaps

    run_lossy_script(play_script, monkeypatch)


@pytest.mark.parametrize("damaged_stream", [Stream.REDUCED, Stream.RAW])
def test_damaged_copy_of_later_ticks_does_not_change_the_reason_of_a_loss(damaged_stream, monkeypatch):
    async def play_script(cluster, operator, _):
        await operator.start_run(is_raw=True)
        # Repair would otherwise replace the damaged copy before the node answers the fence.
        with patch.object(RangeCopier, "copy_ranges", side_effect=RefusedError("copies are disabled")):
            with patch.object(FenceSender, "send_fences"):
                await asyncio.sleep(1)
                cluster.inject_frontend_fault("frontend-link-down", slots=[SLOT], duration_s=0.3)
                await asyncio.sleep(1)
                saved_tick = floor_to_grid(cluster.get_present_tick(), GRID_TICKS)
                await asyncio.sleep(1)
                await damage_one_copy(cluster, operator, damaged_stream, saved_tick)
                assert not cluster.read_table(LOSSES)
            await asyncio.sleep(cluster.spec.ring_depth_s + 1)
            assert [gap.reason for gap in cluster.read_table(LOSSES).values()] == [GapReason.FRONTEND_DOWN] * 2
        await settle_runs(cluster, operator)

    run_lossy_script(play_script, monkeypatch)


async def damage_one_copy(cluster, operator, stream, tick):
    """Flip a byte in one node's copy of `tick` of SLOT, and read it, so that the node reports the damage."""
    payload = build_payload(SLOT, stream, tick)
    node, file_name, data = next(
        (node, *file) for node, disk in cluster.disks.items() for file in disk.files.items() if payload in file[1]
    )
    cluster.disks[node].flip_byte(file_name, data.index(payload))
    cluster.damaged_nodes.append(node)
    assert not (await operator.peers.call(cluster.nodes[node].address, ReadLog(SLOT, stream, tick, MAX_TICK), 1)).chunks
