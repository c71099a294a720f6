"""Followers beside unreadable ranges, a front-end that has lost its ring, and other followers."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.api.schemas.base import TRY_NEXT_HEADER
from runctl.api_server.follower_reads import FollowerReads
from runctl.archive.source import DataSource, SavedLog
from runctl.followers.ring_reader import RingReader
from runctl.followers.writer_directory import WriterDirectory
from runctl.log.reader import UnreadableRangeError
from runctl.model.blocks import LogRange, build_gap_block
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import MAX_TICK, to_seconds, to_ticks
from runctl.protocol.frontend import ReadRings
from runctl.sim.faults import FaultKind
from tests.simulation import faults
from tests.simulation.scenario import run_script, settle_runs
from tests.simulation.test_followers import API_HOST, Follower, describe_origin, hold_fault
from tests.simulation.virtual_cluster import FRONTEND


def test_unreadable_backlog_delays_no_batch_of_the_rings(monkeypatch):
    async def time_out_read(*_):
        await asyncio.sleep(8)
        raise UnreadableRangeError("no copy answered")

    async def play_script(cluster, _):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=True)
        clock_task = asyncio.create_task(follower.context.clock.run())
        await asyncio.sleep(cluster.spec.ring_depth_s + 3)
        lags_s, end_tick = [], cluster.get_present_tick() + to_ticks(10)
        with monkeypatch.context() as patch:
            patch.setattr(SavedLog, "read_blocks", time_out_read)
            while cluster.get_present_tick() < end_tick:
                await follower._read_batch()
                lags_s.append(to_seconds(cluster.get_present_tick() - follower.unread[1][-1][0]))
        clock_task.cancel()
        assert max(lags_s) < 0.5
        assert len(follower.unread[1]) == 2
        await follower.follow_slots(10)

    run_script(play_script)


@pytest.mark.parametrize("are_writers_replaced", [False, True])
def test_saved_ticks_that_a_restarted_frontend_lacks_come_from_storage(are_writers_replaced, monkeypatch):
    read_ranges = RingReader.read_ranges

    async def play_script(cluster, _):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=True)
        await asyncio.sleep(3)
        boot_tick = cluster.get_present_tick()
        if are_writers_replaced:
            await asyncio.sleep(1)
            faults.restart_nodes(cluster, cluster.list_names(NodeKind.READOUT))
            await asyncio.sleep(2)

        async def read_restarted_ring(*arguments):
            batch = await read_ranges(*arguments)
            for index, block in enumerate(batch.blocks):
                if block.end_tick <= boot_tick:
                    gap = Gap(block.start_tick, block.end_tick, GapReason.FRONTEND_DOWN)
                    batch.blocks[index] = build_gap_block(block.slot, block.stream, gap)
            return batch

        monkeypatch.setattr(RingReader, "read_ranges", read_restarted_ring)
        await follower.follow_slots(4)
        assert set(map(describe_origin, follower.records[1])) == {"storage", "ring"}

    run_script(play_script)


@pytest.mark.parametrize("has_open_run", [True, False])
def test_dead_link_comes_as_a_gap_without_delay(has_open_run):
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        if not has_open_run:
            await settle_runs(cluster, operator)
        follower = Follower(cluster, live=True)
        period = cluster.inject_frontend_fault(FaultKind.FRONTEND_LINK_DOWN, slots=[1])
        await follower.follow_slots(4)
        cluster.end_frontend_fault(period)
        assert describe_origin(follower.records[1][-1]) is GapReason.FRONTEND_DOWN

    run_script(play_script, is_tolerated=False)


def test_query_for_other_followers_does_not_turn_saved_data_into_a_gap(monkeypatch):
    fetch_tails, followed_log = WriterDirectory.fetch_tails, (1, Stream.REDUCED)

    async def play_script(cluster, _):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=False)
        start_tick = follower.unread[1][0][0]
        await asyncio.sleep(1)
        with hold_fault(faults.kill_nodes, cluster, [cluster.read_slot_record(1).owner.node]):
            await asyncio.sleep(5)
        # The other two logs are located by the controller, whose reply also has `followed_log`.
        monkeypatch.setattr(
            WriterDirectory, "fetch_tails", lambda self, _: fetch_tails(self, {followed_log: start_tick})
        )
        present_tick = cluster.get_present_tick()
        others = [LogRange(1, Stream.RAW, present_tick, MAX_TICK), LogRange(2, Stream.REDUCED, present_tick, MAX_TICK)]
        source = follower.context.get_service(FollowerReads).saved
        logs = await source.open_logs([LogRange(*followed_log, start_tick, MAX_TICK), *others])
        assert {block.gap_reason for block in await logs[followed_log].read_blocks(start_tick, MAX_TICK)} == {None}

    run_script(play_script)


def test_api_server_whose_link_to_a_frontend_is_cut_reads_it_through_a_writer():
    async def play_script(cluster, _):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=True)
        await follower.follow_slots(2)
        with hold_fault(faults.cut_links, cluster, [API_HOST], [FRONTEND.host]):
            await follower.follow_slots(3)
        assert set(map(describe_origin, follower.records[1])) == {"ring"}

    run_script(play_script)


def test_slow_frontend_delays_the_slots_of_another_by_one_read(monkeypatch):
    async def send_slowly(reader, _route, reads, timeout_s):
        await asyncio.sleep(0.55 * any(read.slot == 2 for read in reads))
        return await reader._frontend_peers.call(FRONTEND, ReadRings(reads, is_live=True), timeout_s)

    async def play_script(cluster, _):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=True)
        await follower.follow_slots(1)
        context, slow_address = follower.context, FRONTEND._replace(port=1)
        slots = tuple(replace(slot, frontend=slow_address) if slot.slot == 2 else slot for slot in context.spec.slots)
        context.spec = replace(context.spec, slots=slots)
        lags_s, end_tick = [], cluster.get_present_tick() + to_ticks(20)
        with monkeypatch.context() as patch:
            patch.setattr(RingReader, "_send_reads", send_slowly)
            while cluster.get_present_tick() < end_tick:
                await follower._read_batch()
                lags_s.append(to_seconds(cluster.get_present_tick() - follower.unread[1][-1][0]))
        assert max(lags_s) < 1
        assert to_seconds(end_tick - follower.unread[2][-1][0]) < 5

    run_script(play_script)


def test_live_follower_is_sent_on_now_and_then_while_its_server_cannot_read_its_backlog():
    async def count_redirects(follower, duration_s):
        redirect_count, end_time = 0, asyncio.get_running_loop().time() + duration_s
        while asyncio.get_running_loop().time() < end_time:
            redirect_count += TRY_NEXT_HEADER in (await follower._read_batch()).headers
        return redirect_count

    async def play_script(cluster, _):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=True)
        clock_task = asyncio.create_task(follower.context.clock.run())
        await asyncio.sleep(cluster.spec.ring_depth_s + 3)
        storage_hosts = [faults.get_host(cluster, name) for name in cluster.list_names(NodeKind.STORAGE)]
        with hold_fault(faults.cut_links, cluster, [API_HOST], storage_hosts):
            assert 1 <= await count_redirects(follower, 20) <= 10
        await count_redirects(follower, 10)
        assert await count_redirects(follower, 5) == 0
        clock_task.cancel()

    run_script(play_script)


@pytest.mark.parametrize("is_readable", [False, True])
def test_slow_copies_of_one_slot_delay_no_saved_data_of_another(monkeypatch, is_readable):
    read_blocks = SavedLog.read_blocks

    async def read_slowly(log, *arguments):
        if log.layout.slot == 2:
            await asyncio.sleep(10)
            if not is_readable:
                raise UnreadableRangeError("no copy answered")
        return await read_blocks(log, *arguments)

    async def play_script(cluster, _):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=False)
        await follower.follow_slots(1)
        watcher = asyncio.create_task(follower.context.get_service(FollowerReads).watcher.run())
        lags_s, start_tick = [], cluster.get_present_tick()
        with monkeypatch.context() as patch:
            patch.setattr(SavedLog, "read_blocks", read_slowly)
            while cluster.get_present_tick() < start_tick + to_ticks(25):
                await follower._read_batch()
                lags_s.append(to_seconds(cluster.get_present_tick() - follower.unread[1][0][0]))
        watcher.cancel()
        assert max(lags_s) < 2
        assert (follower.unread[2][0][0] > start_tick) == is_readable
        await follower.follow_slots(15)

    run_script(play_script)


def test_slow_controller_delays_no_saved_data_that_the_writers_locate(monkeypatch):
    open_logs, fetch_tails = DataSource.open_logs, WriterDirectory.fetch_tails

    async def open_logs_slowly(source, ranges):
        await asyncio.sleep(4)
        return await open_logs(source, ranges)

    async def play_script(cluster, _):
        await asyncio.sleep(1)
        monkeypatch.setattr(DataSource, "open_logs", open_logs_slowly)
        monkeypatch.setattr(
            WriterDirectory,
            "fetch_tails",
            lambda self, ticks: fetch_tails(self, {log_id: tick for log_id, tick in ticks.items() if log_id[0] == 1}),
        )
        follower = Follower(cluster, live=False)
        watcher = asyncio.create_task(follower.context.get_service(FollowerReads).watcher.run())
        lags_s, start_tick = [], cluster.get_present_tick()
        while cluster.get_present_tick() < start_tick + to_ticks(20):
            await follower._read_batch()
            lags_s.append(to_seconds(cluster.get_present_tick() - follower.unread[1][0][0]))
        watcher.cancel()
        monkeypatch.undo()
        assert max(lags_s) < 2
        assert follower.unread[2][0][0] > start_tick + to_ticks(10)

    run_script(play_script)
