"""What webhooks and live followers get while a front-end drops about 50 frames a second of each log."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from runctl.api.schemas.replicas import FollowRequest
from runctl.api_server.notifications.dumps import DumpEvent, add_record
from runctl.api_server.notifications.outcomes import OutcomeReader
from runctl.api_server.routes.following import read_unread_ranges
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MAX_TICK, floor_to_grid, subtract_ranges, to_seconds
from runctl.runs.tables import DUMPS
from tests.simulation import test_packet_loss
from tests.simulation.faults import pause_nodes
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import wait_until
from tests.simulation.test_followers import build_api_context
from tests.simulation.test_packet_loss import drop_frames, list_missing_gaps
from tests.simulation.virtual_cluster import GRID_TICKS

MAX_READ_COUNT = 120


@pytest.mark.xfail(
    reason="a writer's extents include its stored gaps; see journal/bugs/webhook-calls-lossy-dump-complete.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the incomplete dump is announced as complete"),
)
def test_dump_with_stored_gaps_is_not_announced_as_complete(monkeypatch):
    # The run and the dump share the one stream of slot 0, so the run uses up its budget of loss records.
    monkeypatch.setattr(test_packet_loss, "LOSSY_SLOTS", (0,))

    async def play_script(cluster, operator):
        drop_frames(cluster)
        await operator.start_run()
        await asyncio.sleep(cluster.spec.ring_depth_s)
        await operator.send_alert()
        await wait_until(lambda: not cluster.read_control().dumps)
        [record] = cluster.read_table(DUMPS).values()
        assert any(row.gap.reason.is_loss for row in await list_missing_gaps(cluster, operator, record))
        # The API's loss cache needs the result of `to_thread`, which the simulation's replacement discards.
        monkeypatch.setattr(asyncio, "to_thread", AsyncMock(side_effect=lambda function, entries: function(entries)))
        outcome = await OutcomeReader(build_api_context(cluster, None)).read_outcome(add_record([], record))
        assert outcome.event is not DumpEvent.COMPLETE, "the incomplete dump is announced as complete"

    run_health_script(play_script)


@pytest.mark.xfail(
    reason="each unconfirmed gap stays an unread range; see journal/bugs/frequent-gaps-stall-live-followers.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match=r"AssertionError: one live request has \d+ ring reads"),
)
def test_work_of_a_live_request_does_not_grow_during_a_storage_stall():
    """Virtual time charges nothing for a request, so this counts the reads that make a real follower lag."""

    async def follow_slot(cluster, duration_s):
        context = build_api_context(cluster, None)
        clock_task = asyncio.create_task(context.clock.run())
        await asyncio.sleep(1)
        unread = [(floor_to_grid(cluster.get_present_tick(), GRID_TICKS), MAX_TICK)]
        deadline = cluster.loop.time() + duration_s
        while cluster.loop.time() < deadline:
            request = FollowRequest(live=True, unread={1: unread}, epochs={1: 0}, wait_s=1)
            blocks = (await read_unread_ranges(context, None, request)).blocks
            unread = subtract_ranges(unread, [(block.start_tick, block.end_tick) for block in blocks])
        clock_task.cancel()
        assert to_seconds(cluster.get_present_tick() - unread[-1][0]) < 1

    async def play_script(cluster, operator):
        drop_frames(cluster)
        read_rings, read_counts = cluster._read_rings, []

        def count_reads(reads, present_tick):
            read_counts.append(len(reads))
            return read_rings(reads, present_tick)

        cluster._read_rings = count_reads
        await operator.start_run()
        await follow_slot(cluster, 8)
        assert max(read_counts) < MAX_READ_COUNT
        for _ in pause_nodes(cluster, cluster.list_names(NodeKind.STORAGE)):
            await follow_slot(cluster, 8)
        assert max(read_counts) < MAX_READ_COUNT, f"one live request has {max(read_counts)} ring reads"

    run_health_script(play_script)
