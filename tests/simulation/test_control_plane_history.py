"""A fault of the control plane is recorded as such, and is not attributed to racks or front-ends."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import EVENTS, LOSSES
from runctl.etcd.shift_tables import ALARM_HISTORY, CONTROLLER_TICK
from runctl.health.run.trends import SAMPLE_INTERVAL_S
from runctl.model.health import Health
from runctl.model.identifiers import NodeKind
from runctl.model.spec import FIRST_CELL, ServerSpec
from runctl.model.ticks import to_seconds
from runctl.protocol.queries import GetServers, ServerState
from runctl.reconciliation.outages import OutageRecorder
from runctl.reconciliation.periodic_records import COMMIT_INTERVAL_S
from runctl.runs.live_time import LiveTimeTracker
from runctl.runs.live_time_records import LIVE_TIME
from tests.simulation.faults import cut_links, cut_power, get_host, list_hosts, lose_store_quorum, pause_control_plane
from tests.simulation.health_checks import read_alarms, run_health_script
from tests.simulation.scenario import hold_fault, wait_until
from tests.simulation.store import STORE_HOST
from tests.simulation.virtual_cluster import CONTROLLER_KINDS, use_two_replicas


def isolate_control_plane(cluster):
    hosts = [STORE_HOST, *(get_host(cluster, name) for name in cluster.list_names(NodeKind.CONTROLLER))]
    return cut_links(cluster, hosts, [host for host in list_hosts(cluster) if host not in hosts])


def test_isolated_control_plane_raises_one_alarm_and_none_for_a_rack():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        for _ in isolate_control_plane(cluster):
            await asyncio.sleep(20)
            conditions = cluster.get_active_term(None)._list_conditions()
            assert [condition.key for condition in conditions] == ["controller_isolated"]
        await asyncio.sleep(15)
        assert list(read_alarms(cluster)) == ["controller_isolated"]
        assert read_alarms(cluster)["controller_isolated"].cleared_time

    run_health_script(play_script)


def test_isolated_controller_does_not_call_the_data_of_working_writers_lost():
    """The only writer that it hears is cut off from the others too, and has no capacity for all its slots."""

    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        hosts = [get_host(cluster, name) for name in cluster.list_names(NodeKind.CONTROLLER)]
        storage_hosts = [get_host(cluster, name) for name in cluster.list_names(NodeKind.STORAGE)]
        for _ in cut_links(cluster, hosts, storage_hosts):
            for _ in cut_links(cluster, [*hosts, "r0"], ["r1", "r2"]):
                await asyncio.sleep(15)
                assert read_alarms(cluster)["slots_no_capacity"].condition.cause.endswith("their data may be lost")
        await asyncio.sleep(15)
        assert not cluster.read_table(LOSSES)

    run_health_script(play_script)


def add_storage_servers(spec):
    spec = use_two_replicas(spec)
    added = [
        ServerSpec(name=f"t{index}", host=f"t{index}", site="site", rack=f"rack{index}", roles=(NodeKind.STORAGE,))
        for index in range(4)
    ]
    return replace(spec, servers=(*spec.servers, *added))


def test_power_loss_of_most_servers_raises_an_alarm_for_the_slots_without_capacity():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(4)
        names = [*cluster.list_names(NodeKind.READOUT), *cluster.list_names(NodeKind.STORAGE)]
        failed_names = [name for name in names if cluster.nodes[name].server.name not in ("r0", "s0", "s1")]
        for _ in cut_power(cluster, failed_names):
            await asyncio.sleep(20)
            alarms = read_alarms(cluster)
            assert alarms.keys() >= {"controller_isolated", "slots_no_capacity"}
            unowned_slots = tuple(slot for slot in cluster.spec.slots_by_id if not cluster.read_slot_record(slot).owner)
            assert alarms["slots_no_capacity"].condition.slots == unowned_slots
            conditions = cluster.get_active_term(None)._list_conditions()
            assert {condition.key for condition in conditions} == {"controller_isolated", "slots_no_capacity"}
        await wait_until(lambda: read_alarms(cluster)["slots_no_capacity"].cleared_time, 40)
        assert "data_lost/run/1" in read_alarms(cluster)

    run_health_script(play_script, edit_spec=add_storage_servers)


def check_power_loss_of_most_servers(surviving_servers, check_alarms):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(4)
        names = [*cluster.list_names(NodeKind.READOUT), *cluster.list_names(NodeKind.STORAGE)]
        failed_names = [name for name in names if cluster.nodes[name].server.name not in surviving_servers]
        for _ in cut_power(cluster, failed_names):
            await asyncio.sleep(3 * cluster.spec.ring_depth_s)
            check_alarms(read_alarms(cluster))
        await wait_until(lambda: "data_lost/run/1" in read_alarms(cluster), 40)

    run_health_script(play_script, edit_spec=add_storage_servers)


@pytest.mark.parametrize("surviving_servers", [(), ("r0",), ("r0", "s0", "s1")])
def test_power_loss_of_most_servers_raises_an_alarm_that_data_may_be_lost(surviving_servers):
    def check_alarms(alarms):
        condition = alarms["controller_isolated"].condition
        assert condition.health is Health.DEGRADED
        assert "capture cannot be confirmed, and data may be lost" in condition.cause

    check_power_loss_of_most_servers(surviving_servers, check_alarms)


def test_silent_majority_of_servers_is_no_known_loss_until_storage_answers():
    """A partition looks the same and loses nothing."""

    def check_alarms(alarms):
        assert "controller_isolated" in alarms and "data_lost/run/1" not in alarms

    check_power_loss_of_most_servers(("r0",), check_alarms)


def test_state_of_a_silent_majority_of_servers_is_unknown():
    async def play_script(cluster, operator):
        await asyncio.sleep(4)
        names = [*cluster.list_names(NodeKind.READOUT), *cluster.list_names(NodeKind.STORAGE)]
        failed_servers = {cluster.nodes[name].server.name for name in names} - {"r0"}
        for _ in cut_power(cluster, [name for name in names if cluster.nodes[name].server.name in failed_servers]):
            await asyncio.sleep(3 * cluster.spec.ring_depth_s)
            servers = (await operator.controller.call(GetServers())).servers
            assert {server.state for server in servers if server.name in failed_servers} == {ServerState.UNKNOWN}

    run_health_script(play_script, edit_spec=add_storage_servers)


@pytest.mark.parametrize("fault", [pause_control_plane, lose_store_quorum])
def test_outage_leaves_one_event_and_one_past_alarm(fault):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        await hold_fault(cluster, fault, 45)
        await asyncio.sleep(12)
        [alarm] = cluster.read_table(ALARM_HISTORY).values()
        assert 45 <= alarm.cleared_time - alarm.raised_time < 50
        assert [event.kind for event in cluster.read_table(EVENTS).values()].count("control_plane_outage") == 1
        assert not read_alarms(cluster)

    run_health_script(play_script)


def test_step_of_the_detector_time_is_not_recorded_as_an_outage():
    async def play_script(cluster, _operator):
        cluster.inject_frontend_fault("frontend-clock", offset_s=37)
        await asyncio.sleep(36)
        assert "clock_step" in read_alarms(cluster)
        assert "control_plane_outage" not in [event.kind for event in cluster.read_table(EVENTS).values()]

    run_health_script(play_script)


@pytest.mark.parametrize("cell", CONTROLLER_KINDS)
def test_event_outlives_the_term_of_its_controller(cell):
    async def play_script(cluster, _operator):
        name = cluster.read_term(cell).node
        for _ in cut_links(cluster, [get_host(cluster, name)], [STORE_HOST]):
            cluster.daemons[name].active.store.record_event("decision", "made just before the term ended")
            await asyncio.sleep(10)
        await asyncio.sleep(3)
        assert cluster.read_term(cell).node != name
        assert [event.kind for event in cluster.read_table(EVENTS).values()].count("decision") == 1

    run_health_script(play_script)


def end_term(cluster, name):
    cluster.daemons[name]._abandon_term()


def kill_controller(cluster, name):
    cluster.kill_node(name)


@pytest.mark.parametrize("stop_controller", [end_term, kill_controller])
def test_move_is_logged_although_its_controller_stops_at_once(stop_controller):
    async def play_script(cluster, _operator):
        old_keys, owner = cluster.read_table(EVENTS).keys(), cluster.read_slot_record(1).owner
        cluster.kill_node(owner.node)
        while cluster.read_slot_record(1).owner == owner:
            await asyncio.sleep(0.001)
        await asyncio.sleep(0.05)
        stop_controller(cluster, cluster.read_term(FIRST_CELL).node)
        await asyncio.sleep(5)
        events = [event for key, event in cluster.read_table(EVENTS).items() if key not in old_keys]
        assert sum(event.kind == "slots_moved" and 1 in event.slots for event in events) == 1

    run_health_script(play_script)


def test_alarm_is_logged_although_its_controller_is_killed_at_the_commit():
    async def play_script(cluster, _operator):
        apply_transaction, killed_names = cluster.store.apply_transaction, []

        def apply_and_kill(transaction):
            result = apply_transaction(transaction)
            if read_alarms(cluster) and not killed_names:
                killed_names.append(cluster.read_term(None).node)
                cluster.kill_node(killed_names[0])
            return result

        cluster.store.apply_transaction = apply_and_kill
        for _ in cut_power(cluster, cluster.list_names(NodeKind.READOUT)[:2]):
            await asyncio.sleep(15)
            events = [event for event in cluster.read_table(EVENTS).values() if event.kind == "alarm_raised"]
            assert killed_names and {event.message.partition(":")[0] for event in events} == read_alarms(cluster).keys()

    run_health_script(play_script)


def test_idle_cluster_stores_its_periodic_records_in_one_commit_per_second():
    async def play_script(cluster, _operator):
        await asyncio.sleep(10)
        revision, [old_segments] = cluster.store.revision, cluster.read_table(LIVE_TIME).values()
        old_tick = cluster.read_table(CONTROLLER_TICK)[CONTROLLER_TICK.prefix]
        await asyncio.sleep(30)
        commit_count = cluster.store.revision - revision
        assert commit_count <= 30 / COMMIT_INTERVAL_S + 30 / SAMPLE_INTERVAL_S + 2
        [segments] = cluster.read_table(LIVE_TIME).values()
        assert to_seconds(segments[-1].end_tick - old_segments[-1].end_tick) > 28
        assert to_seconds(cluster.read_table(CONTROLLER_TICK)[CONTROLLER_TICK.prefix] - old_tick) > 28

    run_health_script(play_script)


def test_each_commit_of_live_time_has_all_that_could_be_decided_at_its_start(monkeypatch):
    """Otherwise the unknown time of an outage begins up to a summary interval earlier."""
    decision_times, ages_s = [], []
    add_summaries, list_keys = LiveTimeTracker.add_summaries, OutageRecorder.list_keys

    def record_decision(*arguments):
        decision_times.append(asyncio.get_running_loop().time())
        return add_summaries(*arguments)

    def record_commit(recorder):
        ages_s.extend(asyncio.get_running_loop().time() - time for time in decision_times[-1:])
        return list_keys(recorder)

    monkeypatch.setattr(LiveTimeTracker, "add_summaries", record_decision)
    monkeypatch.setattr(OutageRecorder, "list_keys", record_commit)

    async def play_script(_cluster, _operator):
        await asyncio.sleep(20)
        assert len(ages_s) > 10 and max(ages_s) == 0

    run_health_script(play_script)
