import asyncio
import gzip
from pathlib import Path

import msgspec
import pytest

from runctl.model.gaps import Gap, GapReason, LogGap
from runctl.model.identifiers import Stream
from runctl.readout.cache import FILE_NAME, LOSS_INTERVAL_S, CacheFile, CacheRecord, LossCache
from tests.support.storage_node import run_in_loop

SAMPLE = (Path(__file__).parent / "samples/version_1.json.gz").read_bytes()
LOSSES = [LogGap(slot, Stream.RAW, Gap(100, 200, GapReason.FRONTEND_DOWN)) for slot in (1, 2)]


def open_cache(directory, content):
    directory.mkdir(exist_ok=True)
    (directory / FILE_NAME).write_bytes(content)
    return LossCache(CacheFile(directory))


def test_file_with_assignments_has_its_losses(tmp_path, caplog):
    assert open_cache(tmp_path, SAMPLE).record == CacheRecord()
    fields = msgspec.json.decode(gzip.decompress(SAMPLE)) | {"losses": LOSSES}
    assert open_cache(tmp_path, gzip.compress(msgspec.json.encode(fields))).record.losses == LOSSES
    assert not caplog.records


@pytest.mark.parametrize(
    "content",
    [b"", SAMPLE[:-10], SAMPLE[:40] + bytes([SAMPLE[40] ^ 1]) + SAMPLE[41:], gzip.compress(b'{"format_version": 2}')],
    ids=["empty", "truncated", "damaged", "later_version"],
)
def test_unreadable_file_is_ignored(tmp_path, content):
    assert open_cache(tmp_path, content).record == CacheRecord()


@run_in_loop
async def test_successor_reads_the_latest_record(tmp_path):
    cache = LossCache(CacheFile(tmp_path))
    task = asyncio.create_task(cache.run())
    cache.update_losses(LOSSES[:1], 0.0)
    cache.update_losses(LOSSES, LOSS_INTERVAL_S)
    async with asyncio.timeout(30):
        while LossCache(CacheFile(tmp_path)).record.losses != LOSSES:
            assert not task.done()
            await asyncio.sleep(0.01)
