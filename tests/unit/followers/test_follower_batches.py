"""Batches of saved data while the archive is slow or unreachable."""

import asyncio
from types import SimpleNamespace

import pytest

from runctl.followers import following
from runctl.log.reader import UnreadableRangeError
from runctl.model.blocks import LogRange, build_gap_block
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK

TRIMMED_TICK, SAVED_TICK = 100, 200
SLOTS = range(300)


class FakeLog:
    layout = SimpleNamespace(trimmed_tick=TRIMMED_TICK, saved_tick=SAVED_TICK, extents=[], pending=[])

    def __init__(self, slot, read_archive):
        self._slot, self._read_archive = slot, read_archive

    def has_only_suspected_replicas(self, _tick):
        return False

    async def read_blocks(self, start_tick, end_tick):
        if start_tick < TRIMMED_TICK:
            await self._read_archive()
            end_tick = min(end_tick, TRIMMED_TICK)
        return [build_gap_block(self._slot, Stream.REDUCED, Gap(start_tick, end_tick, GapReason.NOT_REQUESTED))]


@pytest.fixture
def reader(monkeypatch):
    monkeypatch.setattr(following, "ARCHIVE_WAIT_S", 0.01)
    return following.SavedBatchReader()


async def read_ranges(reader, read_archive, end_tick=MAX_TICK):
    logs = {(slot, Stream.REDUCED): FakeLog(slot, read_archive) for slot in SLOTS}
    async with asyncio.timeout(10):
        blocks, is_partial = await reader.read_batch(logs, [LogRange(*log_id, 0, end_tick) for log_id in logs])
    # Lets a background read that can finish do so.
    for _ in range(100):
        await asyncio.sleep(0)
    return [(block.start_tick, block.end_tick) for block in blocks], is_partial


def test_slow_archive_delays_no_recent_data_and_a_later_batch_has_its_result(reader):
    async def run_requests():
        answered = asyncio.Event()
        assert await read_ranges(reader, answered.wait) == ([(TRIMMED_TICK, SAVED_TICK)] * len(SLOTS), True)
        assert await read_ranges(reader, answered.wait, TRIMMED_TICK) == ([], True)
        answered.set()
        await asyncio.sleep(0.05)
        assert await read_ranges(reader, answered.wait, TRIMMED_TICK) == ([(0, TRIMMED_TICK)] * len(SLOTS), False)

    asyncio.run(run_requests())


def test_failed_archive_read_is_retried(reader):
    async def fail_read():
        raise UnreadableRangeError("no copy answered")

    async def run_requests():
        assert await read_ranges(reader, fail_read, TRIMMED_TICK) == ([], True)
        results = [await read_ranges(reader, lambda: asyncio.sleep(0), TRIMMED_TICK) for _ in range(2)]
        assert ([(0, TRIMMED_TICK)] * len(SLOTS), False) in results

    asyncio.run(run_requests())


def test_follower_gets_no_tick_that_only_another_follower_requested(reader):
    async def run_requests():
        answered = asyncio.Event()
        await read_ranges(reader, answered.wait, TRIMMED_TICK)
        answered.set()
        ranges = [part for _ in range(3) for part in (await read_ranges(reader, answered.wait, 50))[0]]
        assert set(ranges) == {(0, 50)}

    asyncio.run(run_requests())
