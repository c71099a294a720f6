"""A cell without a controller counts as unknown, and affects only the partitions that have slots in it."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.controller.cell.process import CellController
from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.store import Outcome
from runctl.model.alarms import CELL_UNAVAILABLE_KEY, ISOLATION_KEY
from runctl.model.control import PartitionState, RunSettings, RunState
from runctl.model.live_time import LiveState
from runctl.model.spec import PartitionSpec, PlacementSpec
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.protocol.cells import Settlement
from runctl.protocol.queries import GetHealth
from runctl.runs import transitions
from runctl.runs.live_time_records import LIVE_TIME, clip_segments
from runctl.runs.tables import CONTROL, RUNS
from tests.simulation.alert_path import get_api_servers
from tests.simulation.faults import cut_links, get_host, kill_nodes, pause_nodes
from tests.simulation.health_checks import (
    ignore_triggers,
    list_health_changes,
    read_alarms,
    restart_active_controllers,
    run_health_script,
    sample_health,
)
from tests.simulation.scenario import MAX_FAILOVER_AGE_S, hold_fault, run_script, settle_runs, wait_until
from tests.simulation.virtual_cluster import PARTITION, use_two_cells

FAULTY_CELL = 1
FAULTY_SLOT = 4
FAULTY_PARTITION = "second"


def use_separately_cabled_cells(spec):
    """Otherwise a controller that hears none of its servers would end the outage by borrowing the other cell's."""
    spec = use_two_cells(spec)
    servers = [replace(server, labels={"cell": str(spec.cells_by_server.get(server.name))}) for server in spec.servers]
    slots = [
        replace(slot, placement=PlacementSpec(labels={"cell": str(spec.cells_by_slot[slot.slot])}))
        for slot in spec.slots
    ]
    return replace(spec, servers=tuple(servers), slots=tuple(slots))


def select_cabling(fault):
    return use_separately_cabled_cells if fault is cut_controllers_from_servers else use_two_cells


def use_one_partition_per_cell(fault, spec):
    partitions = PartitionSpec(PARTITION, ("module",)), PartitionSpec(FAULTY_PARTITION, ("module1",))
    return replace(select_cabling(fault)(spec), partitions=partitions)


def kill_controllers(cluster):
    return kill_nodes(cluster, cluster.list_controllers(FAULTY_CELL))


def pause_controllers(cluster):
    return pause_nodes(cluster, cluster.list_controllers(FAULTY_CELL))


def cut_controllers_from_servers(cluster):
    hosts = [get_host(cluster, name) for name in cluster.list_controllers(FAULTY_CELL)]
    return cut_links(cluster, hosts, cluster.spec.cells[FAULTY_CELL].servers)


def cut_frontend_link(cluster, slot):
    return cluster.inject_frontend_fault("frontend-link-down", cluster.spec.slots_by_id[slot].frontend, slots=[slot])


def list_alarmed_slots(cluster):
    alarms = [alarm for alarm in read_alarms(cluster).values() if alarm.cleared_time is None]
    return sorted({slot for alarm in alarms for slot in alarm.condition.slots})


async def start_checked_run(cluster, operator, partition):
    """Start a run as the API does, with the controller's conditions. Return whether it has started."""
    await operator.commit_change(lambda change: transitions.configure_partition(change, partition))
    await wait_until(lambda: cluster.read_control().get_partition(partition).state is PartitionState.CONFIGURED)
    conditions = (await operator.controller.call(GetHealth())).conditions
    start_run = partial(transitions.start_run, name=partition, settings=RunSettings(), conditions=conditions)
    return await operator.commit_change(start_run) is Outcome.APPLIED


all_faults = pytest.mark.parametrize("fault", [kill_controllers, pause_controllers, cut_controllers_from_servers])


@all_faults
@pytest.mark.parametrize("is_running", [False, True])
def test_health_is_degraded_within_3_s_and_under_any_run_controller(fault, is_running):
    async def play_script(cluster, operator):
        if is_running:
            await operator.start_run()
        assert list_health_changes(await sample_health(cluster, operator, 2)) == ["healthy"]
        for _ in fault(cluster):
            assert list_health_changes(await sample_health(cluster, operator, 5), after_s=3) == ["degraded"]
            restart_active_controllers(cluster, [None])
            assert list_health_changes(await sample_health(cluster, operator, 5)) == ["degraded"]
            # A controller that is cut off from its servers still knows that an idle cell has no unsaved ticks.
            if is_running or fault is not cut_controllers_from_servers:
                assert (await operator.controller.call(GetHealth())).min_ring_headroom_s is None
        assert (await sample_health(cluster, operator, 8))[-1].health == "healthy"

    run_health_script(play_script, edit_spec=select_cabling(fault))


@all_faults
def test_alarm_of_the_cell_stays_raised_and_another_cell_can_raise_one(fault):
    async def play_script(cluster, _operator):
        periods = [cut_frontend_link(cluster, FAULTY_SLOT)]
        await asyncio.sleep(6)
        assert list_alarmed_slots(cluster) == [FAULTY_SLOT]
        for _ in fault(cluster):
            await asyncio.sleep(5)
            restart_active_controllers(cluster, [None])
            await asyncio.sleep(6)
            assert list_alarmed_slots(cluster) == [FAULTY_SLOT]
            assert read_alarms(cluster).keys() & {CELL_UNAVAILABLE_KEY, ISOLATION_KEY}
            periods.append(cut_frontend_link(cluster, 1))
            await asyncio.sleep(8)
            assert list_alarmed_slots(cluster) == [1, FAULTY_SLOT]
        for period in periods:
            cluster.end_frontend_fault(period)
        await wait_until(lambda: all(alarm.cleared_time for alarm in read_alarms(cluster).values()), 25)

    run_health_script(play_script, edit_spec=select_cabling(fault))


@all_faults
def test_outage_is_unknown_in_the_live_time(fault, monkeypatch):
    ignore_triggers(monkeypatch)

    async def play_script(cluster, _operator):
        await asyncio.sleep(4)
        start_tick = cluster.get_present_tick()
        await hold_fault(cluster, fault, 6)
        end_tick = cluster.get_present_tick()
        await asyncio.sleep(10)
        [segments] = cluster.read_table(LIVE_TIME).values()

        def collect_states(*tick_range):
            return {state for segment in clip_segments(segments, *tick_range) for state in segment.tick_counts}

        assert collect_states(start_tick - to_ticks(2), start_tick - to_ticks(1.5)) == {LiveState.LIVE}
        assert collect_states(start_tick, end_tick) <= {LiveState.UNKNOWN}
        assert collect_states(end_tick + to_ticks(6), MAX_TICK) == {LiveState.LIVE}

    run_health_script(play_script, edit_spec=select_cabling(fault))


@all_faults
def test_partition_in_another_cell_starts_and_stops_without_delay(fault):
    async def play_script(cluster, operator):
        for _ in fault(cluster):
            await asyncio.sleep(3)
            assert not await start_checked_run(cluster, operator, FAULTY_PARTITION)
            for _ in range(3):
                async with asyncio.timeout(0.5):
                    await settle_runs(cluster, operator)
                    assert await start_checked_run(cluster, operator, PARTITION)
                await asyncio.sleep(0.5)

    run_script(play_script, max_age_s=MAX_FAILOVER_AGE_S, edit_spec=partial(use_one_partition_per_cell, fault))


@pytest.mark.parametrize("fault", [kill_controllers, pause_controllers])
def test_run_and_dump_of_the_cell_lose_nothing_and_settle_only_when_a_controller_returns(fault):
    async def play_script(cluster, operator):
        get_api_servers(cluster)
        for _ in fault(cluster):
            await operator.send_alert_by_both_paths()
            await operator.stop_run()
            await asyncio.sleep(cluster.spec.ring_depth_s + 3)
            run, dump = cluster.read_control().runs[1], cluster.read_control().dumps[1]
            assert (run.state, run.is_settled) == (RunState.STOPPED, False)
            assert (dump.is_closed, dump.is_settled) == (True, False)

    run_script(play_script, max_age_s=MAX_FAILOVER_AGE_S, edit_spec=select_cabling(fault))


@pytest.mark.parametrize("is_store_rolled_back", [False, True])
def test_summary_of_a_deposed_controller_shows_no_health_and_settles_no_run(is_store_rolled_back, monkeypatch):
    send_summary, stale_summary_builders = CellController._send_summary, {}
    summaries = {}

    async def play_script(cluster, operator):
        snapshot, term = cluster.store.take_snapshot(), cluster.read_term(FAULTY_CELL)
        await operator.start_run()
        await asyncio.sleep(2)

        def build_stale_summary(summary=summaries[term.node]):
            """Only its term shows that it is stale."""
            return replace(
                summary,
                control_revision=cluster.store.get_entry(CONTROL.prefix).revision,
                directives_revision=cluster.store.get_entry(DIRECTIVES.prefix).revision,
                settlements=[Settlement(is_dump=False, number=1, is_saved=True, is_committed=True)],
            )

        cluster.daemons[term.node]._should_campaign = lambda: False
        for _ in pause_nodes(cluster, [term.node]):
            await asyncio.sleep(2)
            stale_summary_builders[term.node] = build_stale_summary
        if is_store_rolled_back:
            # The store then names the deposed controller again.
            cluster.store.restore_snapshot(snapshot)
        for name in set(cluster.list_controllers(FAULTY_CELL)) - {term.node}:
            cluster.processes[name].is_paused = True
        await asyncio.sleep(3)
        await operator.stop_run()
        assert list_health_changes(await sample_health(cluster, operator, 7)) == ["degraded"]
        [run] = cluster.read_table(RUNS).values()
        assert (run.state, run.is_settled) == (RunState.STOPPED, False)

    async def send_or_repeat_summary(controller, connection, request):
        name = controller._node.node.name
        if name in stale_summary_builders:
            await asyncio.sleep(0.125)
            summaries[name] = replace(stale_summary_builders[name](), request_time=request.send_time)
        else:
            recorder = SimpleNamespace(send=partial(summaries.__setitem__, name), measure_receive_age=lambda: 0.0)
            await send_summary(controller, recorder, request)
        connection.send(summaries[name])

    monkeypatch.setattr(CellController, "_send_summary", send_or_repeat_summary)
    run_health_script(play_script, edit_spec=use_two_cells)
