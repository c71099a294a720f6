"""The table never shows a slot's record without the extents that were committed with it."""

import asyncio

import pytest

from runctl.etcd.keys import EXTENTS, SHARED_KEYS, SLOTS, TRIMS, list_slot_key_ranges
from runctl.etcd.mirror import KeySelection, Mirror
from runctl.etcd.store import Outcome, Transaction
from runctl.model.extents import Extent
from runctl.model.identifiers import Stream
from runctl.model.leases import LogState, SlotRecord
from runctl.reconciliation.batching import BatchCommitter
from runctl.slot_control.state.table import SlotTable
from tests.support.memory_store import MemoryStore

EXTENT = Extent(0, 100, 1, ())


def test_refusal_after_a_late_commit_turns_no_saved_tick_into_a_gap():
    async def run_scenario():
        store = MemoryStore()
        mirror = Mirror(store, SHARED_KEYS)
        mirror.select_keys(KeySelection(unwatched_ranges=list_slot_key_ranges(())))
        batches = BatchCommitter(mirror.commit)
        table = SlotTable(mirror, batches)

        def describe_log():
            return table.get_log_state(0, Stream.REDUCED).final_tick, table.extents.list_values(0, Stream.REDUCED)

        # An earlier commit timed out, but etcd applied it later.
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


def test_cell_holds_only_its_own_slots_and_learns_of_a_commit_whose_reply_was_lost():
    async def run_scenario():
        store = MemoryStore()
        await store.commit(
            Transaction({}, {SLOTS.build_key(slot): SLOTS.encode(SlotRecord(slot)) for slot in range(6)})
        )
        mirror = Mirror(store, SHARED_KEYS)
        mirror.select_keys(KeySelection(unwatched_ranges=list_slot_key_ranges(((0, 1), (4, 4)))))
        batches = BatchCommitter(mirror.commit)
        table = SlotTable(mirror, batches)
        tasks = [asyncio.create_task(batches.run()), asyncio.create_task(mirror.run())]
        await mirror.wait_for_revision(1)
        assert sorted(table.records) == [2, 3, 5]

        store.lost_reply_count = 1
        assert await table.commit_change(table.get_record(3), {Stream.REDUCED: [EXTENT]}) is Outcome.UNKNOWN
        await mirror.changed.wait_until(lambda: not table.is_busy(3))
        assert (table.get_record(3).version, table.extents.list_values(3, Stream.REDUCED)) == (1, [EXTENT])
        assert await table.commit_change(table.get_record(3), {Stream.REDUCED: []}) is Outcome.APPLIED
        assert (table.get_record(3).version, table.extents.list_values(3, Stream.REDUCED)) == (2, [])
        for task in tasks:
            task.cancel()

    asyncio.run(run_scenario())


@pytest.mark.parametrize(("stored_tick", "expected_tick"), [(250, 250), (300, 300), (301, 200), (2**60, 200)])
def test_trim_beyond_the_final_tick_deletes_no_extent_and_is_replaced(stored_tick, expected_tick):
    async def run_scenario():
        store, log = MemoryStore(), (0, Stream.REDUCED)
        puts = {
            SLOTS.build_key(0): SLOTS.encode(SlotRecord(0, logs={Stream.REDUCED: LogState(final_tick=300)})),
            EXTENTS.build_key(*log, 200): EXTENTS.encode((Extent(200, 300, 1, ()),)),
            TRIMS.build_key(*log): TRIMS.encode(stored_tick),
        }
        await store.commit(Transaction({}, puts))
        mirror = Mirror(store, SHARED_KEYS)
        mirror.select_keys(KeySelection(unwatched_ranges=list_slot_key_ranges(())))
        batches = BatchCommitter(mirror.commit)
        table = SlotTable(mirror, batches)
        tasks = [asyncio.create_task(batches.run()), asyncio.create_task(mirror.run())]
        await mirror.wait_for_revision(1)
        assert table.get_trimmed_tick(*log) == expected_tick

        record = SlotRecord(0, logs={Stream.REDUCED: LogState(final_tick=2**61)})
        assert await table.commit_change(record) is Outcome.APPLIED
        assert table.get_trimmed_tick(*log) == expected_tick
        assert TRIMS.decode(store.entries[TRIMS.build_key(*log)].value) == expected_tick
        for task in tasks:
            task.cancel()

    asyncio.run(run_scenario())
