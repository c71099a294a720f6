"""The order in which a node serves a backlog."""

import asyncio

import pytest

from runctl.model.identifiers import Stream
from runctl.protocol.storage import Append, Priority, ReadLog
from runctl.storage import group_commit
from tests.support.memory_disk import MemoryDisk
from tests.support.storage_node import LOG_ID, build_chunk, run_in_loop, start_storage

CHUNK_BYTES = 2**20


@pytest.fixture(autouse=True)
def limit_commits_to_one_chunk(monkeypatch):
    monkeypatch.setattr(group_commit, "MAX_COMMIT_BYTES", CHUNK_BYTES)


def submit_append(node, tick, priority, log_id=LOG_ID, is_urgent=True):
    entry = node.build_entry([build_chunk(tick, tick + 1, CHUNK_BYTES)], log_id, priority=priority)
    return asyncio.ensure_future(node.service.append_entries(Append([entry], is_urgent and priority is Priority.DUMP)))


@run_in_loop
async def test_urgent_dump_data_goes_first_then_the_oldest_data_then_reads():
    node, finished = await start_storage(MemoryDisk(get_latency=lambda: 0.001)), []
    requests = {
        "recent dump": submit_append(node, 20, Priority.DUMP, is_urgent=False),
        "run": submit_append(node, 1, Priority.RUN),
        "new dump": submit_append(node, 9, Priority.DUMP),
        "old dump": submit_append(node, 5, Priority.DUMP),
        "read": asyncio.ensure_future(node.service.read_log(ReadLog(*LOG_ID, 0, 1))),
    }
    for name, request in requests.items():
        request.add_done_callback(lambda _, name=name: finished.append(name))
    assert (await node.service.append_entries(Append([]))).is_busy
    await asyncio.gather(*requests.values())
    # A read waits until one commit can take all that remains.
    assert finished[:3] == ["old dump", "new dump", "run"]
    assert not (await node.service.append_entries(Append([]))).is_busy


@run_in_loop
async def test_small_run_append_overtakes_a_lookback_unless_that_is_urgent(monkeypatch):
    monkeypatch.setattr(group_commit, "MAX_CONCURRENT_COMMITS", 1)
    node, finished = await start_storage(MemoryDisk(get_latency=lambda: 0.001)), []
    run_entry = node.build_entry([build_chunk(100, 101)], priority=Priority.RUN)
    requests = {tick: submit_append(node, tick, Priority.DUMP, is_urgent=tick < 8) for tick in range(16)}
    requests["run"] = asyncio.ensure_future(node.service.append_entries(Append([run_entry])))
    for name, request in requests.items():
        request.add_done_callback(lambda _, name=name: finished.append(name))
    await asyncio.gather(*requests.values())
    assert finished.index("run") == 8


@run_in_loop
async def test_fence_includes_earlier_run_data_without_waiting_for_later_dump_data():
    node = await start_storage(MemoryDisk(get_latency=lambda: 0.001))
    runs = [submit_append(node, tick, Priority.RUN) for tick in range(3)]
    fence = asyncio.ensure_future(node.fence_log((1, 2)))
    await runs[0]
    dumps = [submit_append(node, tick, Priority.DUMP, (8, Stream.RAW)) for tick in range(5)]
    assert [(held.start_tick, held.end_tick) for held in (await fence).held] == [(0, 3)]
    assert not dumps[-1].done()
