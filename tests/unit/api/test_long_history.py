"""The work of a request does not grow with runs times slots, and ends when the request is cancelled."""

import asyncio
import itertools
import threading
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from runctl.api_server import run_registry
from runctl.api_server.run_registry import RecordCache
from runctl.api_server.threads import consume_in_thread
from runctl.etcd.keys import LOSSES
from runctl.etcd.store import Transaction
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.runs import accounting
from runctl.runs.tables import REBUILD, RUNS
from tests.support.memory_store import MemoryStore
from tests.unit.api.test_restored_history import build_run, put_runs
from tests.unit.api.test_store_backup import put_values

RUN_COUNT = 50


@pytest.mark.parametrize(
    ("path", "is_rebuilding"), [*itertools.product(["/runs", "/reports/uptime"], [False, True]), ("/metrics", False)]
)
def test_gaps_that_all_slots_share_are_computed_once_for_each_run(api, monkeypatch, path, is_rebuilding):
    put_runs(api, *map(build_run, range(1, RUN_COUNT + 1)))
    loss = LOSSES.encode(Gap(0, 10**6, GapReason.STORAGE_LOST))
    losses = {LOSSES.build_key(slot, Stream.REDUCED, 0): loss for slot in range(4)}
    put_values(api, {REBUILD.prefix: REBUILD.encode(0)} if is_rebuilding else losses)
    monkeypatch.setattr(accounting, "compute_gaps", compute_gaps := Mock(wraps=accounting.compute_gaps))
    api.client.get_bytes(path)
    assert compute_gaps.call_count == RUN_COUNT
    missing_ticks = {(run.lost_ticks, run.pending_ticks) for run in api.client.list_runs()}
    assert missing_ticks == {(0, 4 * 50) if is_rebuilding else (4 * 50, 0)}


def test_each_settled_run_is_read_once_despite_a_cancellation_and_an_old_open_run(monkeypatch):
    async def list_runs():
        store, open_run = MemoryStore(), replace(build_run(1), is_settled=False)
        runs = [open_run, *map(build_run, range(2, RUN_COUNT + 1))]
        await store.commit(Transaction({}, {RUNS.build_key(run.number): RUNS.encode(run) for run in runs}))
        get_range, read_keys = store.get_range, []

        async def record_read(*arguments, **options):
            if len(read_keys) == 20 and not cancelled.cancelling():
                cancelled.cancel()
            await asyncio.sleep(0)
            snapshot = await get_range(*arguments, **options)
            read_keys.extend(entry.key for entry in snapshot.entries)
            return snapshot

        store.get_range, cache = record_read, RecordCache(store, RUNS)
        cancelled, *others = [asyncio.create_task(cache.list_records([open_run], RUN_COUNT)) for _ in range(3)]
        assert await asyncio.gather(*others) == [runs, runs]
        assert cancelled.cancelled()
        await store.commit(Transaction({}, {RUNS.build_key(1): RUNS.encode(build_run(1))}))
        assert await cache.list_records([], RUN_COUNT) == [build_run(1), *runs[1:]]
        assert len(read_keys) == RUN_COUNT

    monkeypatch.setattr(run_registry, "PAGE_RECORD_COUNT", 10)
    asyncio.run(list_runs())


def test_cancellation_ends_the_computation_in_the_thread():
    has_started, is_cancelled, consumed = threading.Event(), threading.Event(), []

    def consume_items(items):
        for item in items:
            consumed.append(item)
            has_started.set()
            is_cancelled.wait()

    async def cancel_computation():
        task = asyncio.create_task(consume_in_thread(consume_items, range(10)))
        await asyncio.to_thread(has_started.wait)
        task.cancel()
        await asyncio.wait([task])
        is_cancelled.set()

    # `run` waits for the thread.
    asyncio.run(cancel_computation())
    assert consumed == [0]
