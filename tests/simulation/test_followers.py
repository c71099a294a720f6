"""The API's handler of followers, against the real daemons."""

import asyncio
import contextlib
from collections import defaultdict
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.api.errors import UnavailableError
from runctl.api.schemas.replicas import FollowRequest
from runctl.api_server.context import ApiContext
from runctl.api_server.follower_reads import FollowerReads
from runctl.api_server.routes.following import read_unread_ranges
from runctl.followers import ring_reader
from runctl.model.blocks import iterate_records
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.spec import PlacementSpec
from runctl.model.ticks import MAX_TICK, floor_to_grid, subtract_ranges, to_seconds
from runctl.protocol.following import RelayRingReads
from runctl.protocol.queries import GetLogLayouts
from runctl.slot_control.logs.fences import FenceSender
from runctl.transport.errors import RefusedError
from tests.simulation import faults, scenario
from tests.simulation.bandwidth import BYTE_SCALE, RateLimiter
from tests.simulation.commands import Operator
from tests.simulation.loaded_dump import Load, LoadedWorld, simulate_dump
from tests.simulation.scenario import run_script, settle_runs
from tests.simulation.test_store_rollback import roll_back_store
from tests.simulation.virtual_cluster import FRONTEND, GRID_TICKS, build_payload

API_HOST = "follower-api"
SLOTS = (1, 2)


def build_api_context(cluster, placement):
    """With a `placement` that only the cluster's servers match, this API server is not cabled to any front-end."""
    network = cluster.create_network(API_HOST)
    node_context = SimpleNamespace(
        node=SimpleNamespace(name=API_HOST, server=SimpleNamespace(name=API_HOST), controlled_cell=None),
        spec=replace(cluster.spec, slots=tuple(replace(slot, placement=placement) for slot in cluster.spec.slots)),
        network=network,
        frontend_network=network,
        read_clock_slew=lambda: 0.0,
        read_wall_clock=lambda: cluster.spec.convert_tick_to_time(cluster.get_present_tick()),
    )
    return ApiContext(node_context, cluster.store)


class Follower:
    """A client with its own API server. It starts at the present, and checks every record that it gets."""

    def __init__(self, cluster, live, placement=None):
        self._cluster, self._live = cluster, live
        self.context = build_api_context(cluster, placement)
        self.unread = {slot: [(floor_to_grid(cluster.get_present_tick(), GRID_TICKS), MAX_TICK)] for slot in SLOTS}
        self.records = defaultdict(list)

    async def follow_slots(self, duration_s):
        """Read for `duration_s`, and require that every tick up to about the present has been delivered once."""
        await self.read_slots(duration_s)
        for [(position, _)] in self.unread.values():
            assert to_seconds(self._cluster.get_present_tick() - position) < 0.5

    async def read_slots(self, duration_s):
        services = asyncio.gather(self.context.clock.run(), self.context.get_service(FollowerReads).watcher.run())
        deadline = self._cluster.loop.time() + duration_s
        while self._cluster.loop.time() < deadline:
            try:
                await self._read_batch()
            except UnavailableError:
                await asyncio.sleep(0.05)
        services.cancel()
        await asyncio.gather(services, return_exceptions=True)

    async def _read_batch(self):
        request = FollowRequest(live=self._live, unread=self.unread, epochs=dict.fromkeys(self.unread, 0), wait_s=1)
        response = await read_unread_ranges(self.context, None, request)
        for block in response.blocks:
            ticks = [(block.start_tick, block.end_tick)]
            assert not subtract_ranges(ticks, self.unread[block.slot]), "a tick was delivered twice"
            self.unread[block.slot] = subtract_ranges(self.unread[block.slot], ticks)
            for record in iterate_records(block):
                expected_payload = build_payload(block.slot, Stream.REDUCED, record.start_tick)
                assert isinstance(record, Gap) or record.payload == expected_payload
                self.records[block.slot].append(record)
        return response


def hold_fault(fault, *arguments):
    return contextlib.contextmanager(fault)(*arguments)


def describe_origin(record):
    if isinstance(record, Gap):
        return record.reason
    return "storage" if record.epoch else "ring"


def test_follower_that_keeps_up_sends_the_controller_nothing():
    async def play_script(cluster, _):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=False)
        follower.context.controller.call = lambda request, _: pytest.fail(f"the controller got {request}")
        await follower.follow_slots(3)

    run_script(play_script)


def test_saved_data_flows_after_a_commit_and_a_failover_without_the_control_plane():
    async def play_script(cluster, _):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=False)
        start_tick = follower.unread[1][0][0]
        while getattr(cluster.read_slot_record(1).logs.get(Stream.REDUCED), "final_tick", 0) <= start_tick:
            await asyncio.sleep(1)
        await asyncio.sleep(1)
        with hold_fault(faults.pause_control_plane, cluster):
            await follower.follow_slots(2)
            with hold_fault(faults.cut_power, cluster, [cluster.read_slot_record(1).owner.node]):
                await follower.follow_slots(3)
        assert {describe_origin(record) for slot in SLOTS for record in follower.records[slot]} == {"storage"}

    run_script(play_script)


def test_follower_gets_the_epochs_of_the_log_across_a_failover_without_duplicates():
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=False)
        await follower.follow_slots(2)
        with hold_fault(faults.kill_nodes, cluster, [cluster.read_slot_record(1).owner.node]):
            await follower.follow_slots(5)
        await settle_runs(cluster, operator)
        [layout] = (await operator.controller.call(GetLogLayouts(slots=[1], stream=Stream.REDUCED))).layouts
        followed_epochs = {record.start_tick: record.epoch for record in follower.records[1]}
        expected_epochs = {
            tick: extent.epoch
            for extent in layout.extents
            for tick in followed_epochs
            if extent.start_tick <= tick < extent.end_tick
        }
        assert len(set(expected_epochs.values())) > 1
        assert followed_epochs == expected_epochs

    run_script(play_script)


def test_ticks_between_two_runs_come_as_a_gap_soon_after_the_second_starts():
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=False)
        await settle_runs(cluster, operator)
        await asyncio.sleep(cluster.spec.ring_depth_s + 1)
        await operator.start_run()
        await follower.follow_slots(2)
        for slot in SLOTS:
            assert GapReason.NOT_REQUESTED in map(describe_origin, follower.records[slot])

    run_script(play_script)


@pytest.mark.parametrize("unreachable_hosts", [[], [FRONTEND.host]], ids=["direct", "relayed"])
def test_live_follower_that_is_behind_gets_storage_then_a_gap_then_the_ring(unreachable_hosts):
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=True, placement=PlacementSpec(site="site") if unreachable_hosts else None)
        await asyncio.sleep(1)
        await settle_runs(cluster, operator)
        await asyncio.sleep(cluster.spec.ring_depth_s + 1)
        with (
            hold_fault(faults.pause_control_plane, cluster),
            hold_fault(faults.cut_links, cluster, [API_HOST], unreachable_hosts),
        ):
            await follower.follow_slots(4)
        for slot in SLOTS:
            records = sorted(follower.records[slot], key=lambda record: record.start_tick)
            assert list(dict.fromkeys(map(describe_origin, records))) == ["storage", GapReason.NOT_REQUESTED, "ring"]

    run_script(play_script)


async def play_rollback_of_settled_run(cluster, oracle, _faults, _is_tolerated):
    operator = Operator(cluster)
    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    snapshot = cluster.store.take_snapshot()
    await operator.start_run()
    await asyncio.sleep(0.5)
    follower = Follower(cluster, live=True)
    await asyncio.sleep(1)
    saved_tick = cluster.get_present_tick()
    await settle_runs(cluster, operator)
    await asyncio.sleep(cluster.spec.ring_depth_s + 1)
    # No log is rebuilt while its fence is not sent, so the new writers know nothing of the run.
    with patch.object(FenceSender, "request_fence"):
        roll_back_store(cluster, oracle, snapshot)
        await asyncio.sleep(3)
        for name in cluster.list_names(NodeKind.READOUT):
            cluster.kill_node(name)
            cluster.start_node(name)
        await asyncio.sleep(3)
        await follower.read_slots(3)
        for slot in SLOTS:
            assert to_seconds(cluster.get_present_tick() - follower.unread[slot][-1][0]) < 0.5
    await follower.follow_slots(10)
    for slot in SLOTS:
        origins = {describe_origin(record) for record in follower.records[slot] if record.start_tick < saved_tick}
        assert origins == {"storage"}


def test_live_follower_gets_a_settled_run_whose_log_is_being_rebuilt(monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", play_rollback_of_settled_run)
    result = scenario.run_seed(1, None, True)
    assert not result.failure, result.failure


def test_writer_with_a_backlog_relays_no_live_read():
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        address = cluster.nodes[cluster.read_slot_record(1).owner.node].address
        assert (await operator.peers.call(address, RelayRingReads(FRONTEND, []), 1)).newest_tick
        with hold_fault(faults.pause_nodes, cluster, cluster.list_names(NodeKind.STORAGE)):
            await asyncio.sleep(0.8)
            with pytest.raises(RefusedError, match="behind with its saves"):
                await operator.peers.call(address, RelayRingReads(FRONTEND, []), 1)

    run_script(play_script)


async def follow_raw_rings(cluster):
    context, start_tick = build_api_context(cluster, None), floor_to_grid(cluster.get_present_tick(), GRID_TICKS)
    unread = {slot.slot: [(start_tick, MAX_TICK)] for slot in cluster.spec.slots}
    cluster._start_background_task(context.clock.run())
    while True:
        await asyncio.sleep(0.001)
        with contextlib.suppress(UnavailableError):
            request = FollowRequest(live=True, stream="raw", unread=unread, wait_s=1)
            for block in (await read_unread_ranges(context, None, request)).blocks:
                unread[block.slot] = subtract_ranges(unread[block.slot], [(block.start_tick, block.end_tick)])
                cluster.metrics.followed_bytes += BYTE_SCALE * block.size_bytes


def test_live_follower_of_raw_streams_does_not_slow_a_dump_that_saturates_the_links_of_the_frontends(monkeypatch):
    boot_cluster = LoadedWorld.boot

    def simulate_saturating_dump(has_follower):
        async def boot_with_limited_frontends(cluster):
            cluster.fabric.links.update({slot.frontend.host: RateLimiter(90e6) for slot in cluster.spec.slots})
            await boot_cluster(cluster)
            cluster.metrics.followed_bytes = 0
            if has_follower:
                cluster._start_background_task(follow_raw_rings(cluster))

        monkeypatch.setattr(LoadedWorld, "boot", boot_with_limited_frontends)
        return simulate_dump(Load(offered_bytes_per_s=120e6, duration_s=4))

    monkeypatch.setattr(ring_reader, "READ_BYTES", ring_reader.READ_BYTES // BYTE_SCALE)
    alone, followed = simulate_saturating_dump(False), simulate_saturating_dump(True)
    assert followed.followed_bytes > 120e6
    assert followed.saved_bytes_per_s > 0.95 * alone.saved_bytes_per_s
