"""Live followers whose older ticks are unreadable, or whose front-end has lost its ring."""

import asyncio

from runctl.archive.source import SavedLog
from runctl.log.reader import UnreadableRangeError
from runctl.model.ticks import to_seconds, to_ticks
from tests.simulation.scenario import run_script
from tests.simulation.test_followers import Follower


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
