"""A follower's batches while all copies of hundreds of its logs are on nodes that have just died."""

import asyncio
from types import SimpleNamespace

from runctl.archive.source import DataSource, SavedLog
from runctl.followers import following
from runctl.model.blocks import LogRange, build_gap_block
from runctl.model.extents import Extent
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK
from runctl.protocol.queries import GetLogLayouts, LogLayout, LogLayoutList


def build_log(source, slot):
    """Only the copies of slot 0 work."""
    extent = Extent(0, 100, 1, (SimpleNamespace(node="dead" if slot else "alive"),))
    layout = LogLayout(
        slot=slot, stream=Stream.REDUCED, trimmed_tick=0, saved_tick=100, extents=[extent], losses=[], pending=[]
    )
    return SavedLog(source, GetLogLayouts(), LogLayoutList([], {}, []), layout)


def test_working_log_is_read_once_the_dead_nodes_are_suspected(monkeypatch):
    async def read_blocks(log, start_tick, end_tick):
        if log.layout.slot:
            log._source.log_reader._suspected_until["dead"] = asyncio.get_running_loop().time() + 60
            await asyncio.Event().wait()
        return [build_gap_block(0, Stream.REDUCED, Gap(start_tick, end_tick, GapReason.NOT_REQUESTED))]

    async def read_two_batches():
        source, reader = DataSource(None, None), following.SavedBatchReader()
        logs = {(slot, Stream.REDUCED): build_log(source, slot) for slot in range(400)}
        unread = [LogRange(slot, stream, 0 if slot else 50, MAX_TICK) for slot, stream in logs]
        batches = [await reader.read_batch(logs, unread) for _ in range(2)]
        reader.close()
        return batches

    monkeypatch.setattr(SavedLog, "read_blocks", read_blocks)
    monkeypatch.setattr(following, "UNDERGROUND_WAIT_S", 0.2)
    assert [block.slot for block in asyncio.run(read_two_batches())[-1].blocks] == [0]
