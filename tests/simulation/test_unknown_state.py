"""What a controller does not know is shown as unknown, and never as a failure or as a good figure."""

import asyncio
import contextlib
from collections import defaultdict
from functools import partial

import pytest

from runctl.etcd.keys import EVENTS, LOSSES
from runctl.etcd.shift_tables import SAMPLES
from runctl.model.identifiers import NodeKind
from runctl.model.spec import FIRST_CELL
from runctl.protocol.maintenance import GetDisks
from runctl.protocol.queries import GetHealth, GetServers, GetSlots
from runctl.protocol.runs import GetLogProgress
from runctl.runs.accounting import CaptureSnapshot
from runctl.runs.tables import CONTROL
from runctl.slot_control.logs.fences import FenceSender
from runctl.transport.errors import TransportError
from tests.simulation.faults import cut_links, get_host, lose_all_power, pause_nodes, restart_nodes
from tests.simulation.health_checks import read_alarms, run_health_script, sample_health
from tests.simulation.rack_scenario import use_six_roomy_racks
from tests.simulation.scenario import hold_fault
from tests.simulation.test_lease_succession import cut_store

# Most of such a run is saved but not committed.
RUN_AGE_S = 35


class ReplyRecorder:
    def __init__(self, cluster, operator):
        self._cluster, self._call, self._cells = cluster, operator.controller.call, operator.controller.cells
        self._peers = operator.peers
        self.server_states, self.headrooms_s, self.reverted_gaps = set(), [], []
        self.slot_states, self.latest_gap_reasons = set(), set()
        self._saved_ticks = defaultdict(int)

    @contextlib.contextmanager
    def record_replies(self):
        fetchers = [self._fetch_servers, self._fetch_headrooms, self._fetch_progress]
        fetchers += [partial(self._fetch_late_servers, node.address) for node in self._cluster.spec.list_controllers()]
        tasks = [asyncio.create_task(self._repeat_fetch(fetch)) for fetch in fetchers]
        yield
        for task in tasks:
            assert task.cancel(), task.exception()

    async def _repeat_fetch(self, fetch):
        while True:
            with contextlib.suppress(TransportError):
                await fetch()
            await asyncio.sleep(0.05)

    async def _fetch_servers(self):
        self.server_states |= {server.state for server in (await self._call(GetServers())).servers}
        self.server_states |= {disk.state for disk in (await self._call(GetDisks())).disks}

    async def _fetch_late_servers(self, address):
        """A starved controller needs longer for most replies than the ordinary client waits."""
        self.server_states |= {server.state for server in (await self._peers.call(address, GetServers(), 30)).servers}

    async def _fetch_headrooms(self):
        self.headrooms_s.append((await self._call(GetHealth())).min_ring_headroom_s)
        slots = (await self._call(GetSlots())).slots
        self.headrooms_s += [slot.ring_headroom_s for slot in slots]
        self.slot_states |= {slot.state for slot in slots}

    async def _fetch_progress(self):
        logs = (await self._cells.call_cell(FIRST_CELL, GetLogProgress(0))).logs
        [run] = self._cluster.read_table(CONTROL)[CONTROL.prefix].runs.values()
        rows = list(CaptureSnapshot([], logs, self._cluster.get_present_tick()).iterate_missing(run))
        self.latest_gap_reasons = {row.gap.reason for row in rows}
        for slot, stream, gap in rows:
            if gap.reason == "pending" and gap.start_tick < self._saved_ticks[slot, stream]:
                self.reverted_gaps.append(gap)
            self._saved_ticks[slot, stream] = max(self._saved_ticks[slot, stream], gap.start_tick)


async def record_fault(cluster, operator, fault, duration_s):
    """Return the replies during and after `fault`, by when every figure must be known again."""
    await operator.start_run()
    await asyncio.sleep(RUN_AGE_S)
    recorder = ReplyRecorder(cluster, operator)
    with recorder.record_replies():
        await asyncio.sleep(1)
        await hold_fault(cluster, fault, duration_s)
        await asyncio.sleep(15)
    assert not cluster.read_table(LOSSES)
    assert recorder.headrooms_s[-1] > 9
    assert recorder.latest_gap_reasons == {"pending"}
    return recorder


def list_stored_headrooms(cluster):
    records = [*cluster.read_table(EVENTS).values(), *cluster.read_table(SAMPLES).values()]
    return [record.min_ring_headroom_s for record in records]


def starve_controllers(cluster):
    """Each runs for 2 ms in every second, and its socket's buffer has dropped the heartbeats by then."""
    names = cluster.list_names(NodeKind.CONTROLLER)

    async def throttle_controllers():
        while True:
            for _ in pause_nodes(cluster, names):
                await asyncio.sleep(1.5)
                for name in names:
                    cluster.fabric.datagram_queues[cluster.nodes[name].address].clear()
            await asyncio.sleep(0.002)

    task = asyncio.create_task(throttle_controllers())
    yield
    task.cancel()
    for name in names:
        cluster.processes[name].resume()


def cut_controllers_from_daemons(cluster):
    controllers = [get_host(cluster, name) for name in cluster.list_names(NodeKind.CONTROLLER)]
    return cut_links(
        cluster, controllers, sorted({node.address.host for node in cluster.nodes.values()} - {*controllers})
    )


def restart_controllers_before_their_link_returns(cluster):
    """The racks return one by one."""
    names = cluster.list_names(NodeKind.CONTROLLER)
    hosts = [get_host(cluster, name) for name in names]
    cuts = [cut_links(cluster, hosts, [node.address.host]) for node in cluster.nodes.values() if node.name not in names]
    for cut in cuts:
        next(cut)
    for name in names:
        cluster.kill_node(name)
    yield
    for name in names:
        cluster.start_node(name)
    for index, cut in enumerate(cuts):
        cluster.loop.call_later(0.3 * index, next, cut, None)


@pytest.mark.parametrize(
    "fault", [starve_controllers, cut_controllers_from_daemons, restart_controllers_before_their_link_returns]
)
def test_fault_of_the_controllers_is_not_shown_as_one_of_servers_or_slots(fault):
    async def play_script(cluster, operator):
        recorder = await record_fault(cluster, operator, fault, 20)
        assert recorder.server_states == {"ready", "unknown"}
        assert "unowned" not in recorder.slot_states
        assert recorder.reverted_gaps == []
        headrooms_s = [*recorder.headrooms_s, *list_stored_headrooms(cluster)]
        assert min(headroom_s for headroom_s in headrooms_s if headroom_s is not None) > 8
        assert read_alarms(cluster).keys() <= {"controller_isolated", "controller_starved"}
        assert "failover" not in [event.kind for event in cluster.read_table(EVENTS).values()]

    run_health_script(play_script)


def test_blackout_of_4_s_shows_no_overrun_and_reverts_nothing_to_pending():
    async def play_script(cluster, operator):
        recorder = await record_fault(cluster, operator, lose_all_power, 4)
        headrooms_s = [*recorder.headrooms_s, *list_stored_headrooms(cluster)]
        assert min(headroom_s for headroom_s in headrooms_s if headroom_s is not None) > 3
        assert recorder.reverted_gaps == []
        assert "down" not in recorder.server_states
        assert not [event for event in cluster.read_table(EVENTS).values() if "overrun" in event.message]

    run_health_script(play_script)


def test_hole_that_only_a_late_fence_can_fill_is_unknown_and_not_pending(monkeypatch):
    """The new writers find that those ticks have left the ring, so their own reports look normal."""
    send_fences = FenceSender.send_fences

    def send_fences_late(*arguments):
        asyncio.get_running_loop().call_later(2, send_fences, *arguments)

    def lose_power_and_delay_fences(cluster):
        for _ in lose_all_power(cluster):
            monkeypatch.setattr(FenceSender, "send_fences", send_fences_late)
            yield

    async def play_script(cluster, operator):
        assert (await record_fault(cluster, operator, lose_power_and_delay_fences, 4)).reverted_gaps == []

    run_health_script(play_script)


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("outage", [cut_store, restart_controllers_before_their_link_returns])
def test_replacement_of_resumed_leases_shows_no_overrun(outage, seed):
    """Until the fence, a slot's new writers count their lag from the ticks that were saved just before the restart."""

    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(1)
        for _ in outage(cluster):
            await asyncio.sleep(1)
            restart_nodes(cluster, cluster.list_names(NodeKind.READOUT))
            await asyncio.sleep(15)
        recorder = ReplyRecorder(cluster, operator)
        with recorder.record_replies():
            samples = await sample_health(cluster, operator, 8)
        assert not cluster.read_table(LOSSES)
        assert recorder.headrooms_s[-1] > 9
        headrooms_s = [*recorder.headrooms_s, *list_stored_headrooms(cluster)]
        assert min(headroom_s for headroom_s in headrooms_s if headroom_s is not None) > 8
        assert not [each.cause for sample in samples for each in sample.conditions if "overrun" in each.cause]

    run_health_script(play_script, seed, edit_spec=use_six_roomy_racks)


def test_slots_that_resumed_writers_save_show_no_shortage_when_etcd_returns():
    """The controller plans before all restarted writers have connected, and etcd commits that plan 15 s later."""

    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(1)
        for _ in cut_store(cluster):
            await asyncio.sleep(1)
            restart_nodes(cluster, cluster.list_names(NodeKind.READOUT))
            await asyncio.sleep(15)
        samples = await sample_health(cluster, operator, 2)
        assert not cluster.read_table(LOSSES)
        causes = [each.cause for sample in samples for each in sample.conditions if each.key == "slots_no_capacity"]
        assert not causes, "slots that are being saved are shown without capacity"

    for seed in (2, 4, 7):
        run_health_script(play_script, seed, edit_spec=use_six_roomy_racks)


def test_slot_that_has_never_reported_to_a_controller_has_no_headroom():
    async def play_script(cluster, operator):
        await operator.start_run()
        for name in [*cluster.list_names(NodeKind.READOUT), *cluster.list_active_controllers()]:
            cluster.kill_node(name)
        await asyncio.sleep(6)
        assert (await operator.controller.call(GetHealth())).min_ring_headroom_s is None
        assert {slot.ring_headroom_s for slot in (await operator.controller.call(GetSlots())).slots} == {None}

    run_health_script(play_script)


def test_server_that_failed_during_an_outage_is_shown_as_down_afterwards():
    async def play_script(cluster, operator):
        name = cluster.list_names(NodeKind.STORAGE)[0]
        for _ in cut_controllers_from_daemons(cluster):
            cluster.kill_server(name)
            await asyncio.sleep(10)
        await asyncio.sleep(4)
        servers = (await operator.controller.call(GetServers())).servers
        assert [server.name for server in servers if server.state in ("down", "unknown")] == [get_host(cluster, name)]
        await asyncio.sleep(4)
        assert f"rack_down/{cluster.nodes[name].server.rack}" in read_alarms(cluster)

    run_health_script(play_script)
