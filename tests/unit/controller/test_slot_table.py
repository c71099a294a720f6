"""The table never shows a slot's record without the extents that were committed with it."""

import asyncio

from runctl.controller.batching import BatchCommitter
from runctl.controller.slots.table import SlotTable
from runctl.etcd.keys import EXTENTS, LIVE_PREFIX, SLOTS
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Outcome, Transaction
from runctl.model.extents import Extent
from runctl.model.identifiers import Stream
from runctl.model.leases import LogState, SlotRecord
from tests.support.memory_store import MemoryStore

EXTENT = Extent(0, 100, 1, ())


def test_refusal_ahead_of_the_watch_turns_no_saved_tick_into_a_gap():
    async def run_scenario():
        store = MemoryStore()
        mirror = Mirror(store, LIVE_PREFIX)
        batches = BatchCommitter(mirror.commit)
        table = SlotTable(mirror, batches)

        def describe_log():
            return table.get_log_state(0, Stream.REDUCED).final_tick, table.extents.list_values(0, Stream.REDUCED)

        # An earlier commit timed out, but etcd applied it, and the watch is late.
        record = SlotRecord(0, version=1, logs={Stream.REDUCED: LogState(final_tick=EXTENT.end_tick)})
        extent_key = EXTENTS.build_key(0, Stream.REDUCED, 0)
        await store.commit(
            Transaction({}, {SLOTS.build_key(0): SLOTS.encode(record), extent_key: EXTENTS.encode((EXTENT,))})
        )
        tasks = [asyncio.create_task(batches.run())]
        assert await table.commit_change(table.get_record(0)) is Outcome.REFUSED
        assert describe_log() in [(0, []), (100, [EXTENT])]
        assert table.is_busy(0)
        tasks.append(asyncio.create_task(mirror.run()))
        await mirror.wait_for_revision(store.revision)
        assert describe_log() == (100, [EXTENT])
        assert not table.is_busy(0)

    asyncio.run(run_scenario())
