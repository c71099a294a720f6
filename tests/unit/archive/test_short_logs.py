import asyncio

import pytest

from runctl.archive import short_logs
from runctl.archive.source import READ_BYTES
from runctl.log.reader import UnreadableRangeError
from runctl.model.blocks import Block
from runctl.model.chunks import Blob
from runctl.model.identifiers import Stream
from runctl.protocol.queries import LogLayout


class FakeLog:
    def __init__(self, slot, read_bytes=10, saved_tick=20, is_readable=True, delay_s=0):
        self.layout = LogLayout(
            slot=slot, stream=Stream.RAW, trimmed_tick=0, saved_tick=saved_tick, segments=[], losses=[]
        )
        self.read_bytes, self.is_readable, self.delay_s = read_bytes, is_readable, delay_s
        self.read_count = 0

    async def read_blocks(self, start_tick, end_tick):
        self.read_count += 1
        await asyncio.sleep(self.delay_s)
        if start_tick and not self.is_readable:
            raise UnreadableRangeError
        payload = Blob(bytes(self.read_bytes))
        return [Block(self.layout.slot, Stream.RAW, start_tick, start_tick + 10, None, Blob(b""), payload)]


def read_positions(logs, max_bytes=4 * READ_BYTES):
    blocks = asyncio.run(short_logs.read_complete_logs(logs, 0, 20, max_bytes))
    return [(block.slot, block.start_tick) for block in blocks]


@pytest.mark.parametrize("options", [{"read_bytes": READ_BYTES}, {"saved_tick": 10}, {"is_readable": False}])
def test_long_pending_or_unreadable_log_is_omitted_entirely(options):
    assert read_positions([FakeLog(0), FakeLog(1, **options), FakeLog(2)]) == [(0, 0), (0, 10), (2, 0), (2, 10)]


def test_batch_of_long_logs_costs_one_read():
    logs = [FakeLog(slot, READ_BYTES) for slot in range(50)]
    assert read_positions(logs) == []
    assert sum(log.read_count for log in logs) == 1


def test_no_read_starts_after_max_bytes():
    logs = [FakeLog(slot, 1000) for slot in range(50)]
    assert read_positions(logs, max_bytes=20_000)
    assert sum(log.read_count for log in logs) <= 20 + short_logs.CONCURRENT_LOG_COUNT


def test_no_read_starts_after_the_timeout(monkeypatch):
    monkeypatch.setattr(short_logs, "_START_TIMEOUT_S", 0.01)
    logs = [FakeLog(slot, delay_s=0.02) for slot in range(50)]
    assert read_positions(logs) == []
    assert sum(log.read_count for log in logs) <= 1
