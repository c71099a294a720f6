import asyncio
import gzip
from pathlib import Path

import pytest

from runctl.readout.cache import FILE_NAME, AssignmentCache, CacheFile, CacheRecord
from tests.support.storage_node import run_in_loop

SAMPLE = (Path(__file__).parent / "samples/version_1.json.gz").read_bytes()


def open_cache(directory, content):
    directory.mkdir(exist_ok=True)
    (directory / FILE_NAME).write_bytes(content)
    return AssignmentCache(CacheFile(directory))


def test_sample_has_its_lease_and_schedule(tmp_path):
    record = open_cache(tmp_path, SAMPLE).record
    assert record.assignments[0].slots[0].leases[0].epochs == range(5, 9)
    assert record.schedule_update.schedule.version == 4


@pytest.mark.parametrize(
    "content",
    [b"", SAMPLE[:-10], SAMPLE[:40] + bytes([SAMPLE[40] ^ 1]) + SAMPLE[41:], gzip.compress(b'{"format_version": 2}')],
    ids=["empty", "truncated", "damaged", "later_version"],
)
def test_unreadable_file_is_ignored(tmp_path, content):
    assert open_cache(tmp_path, content).record == CacheRecord()


@run_in_loop
async def test_successor_reads_the_latest_record(tmp_path):
    expected, cache = open_cache(tmp_path / "sample", SAMPLE).record, AssignmentCache(CacheFile(tmp_path))
    task = asyncio.create_task(cache.run())
    cache.update_record({}, expected.schedule_update)
    cache.update_record(expected.assignments, None)
    async with asyncio.timeout(30):
        while AssignmentCache(CacheFile(tmp_path)).record != expected:
            assert not task.done()
            await asyncio.sleep(0.01)
