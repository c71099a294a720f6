"""The logbook entries and events of the stored runs and dumps that a recovery renumbers."""

import pytest

from runctl.etcd.keys import EVENTS
from runctl.etcd.shift_tables import LOGBOOK, LogbookRecord
from runctl.etcd.store import Transaction
from runctl.model.events import Event
from runctl.runs.renumbering import MAX_MOVED_BYTES, MAX_MOVED_ENTRY_COUNT, plan_history_moves
from runctl.runs.tables import DUMPS, RUNS
from tests.support.memory_store import MemoryStore
from tests.support.storage_node import run_in_loop

NOTE_KEY = LOGBOOK.build_key(1, "x")


async def plan_moves(numbers, message=""):
    """The store has a note on run 1, and an event for each pair of a run and a dump number in `numbers`."""
    store = MemoryStore()
    note = LogbookRecord(time=1.0, author="test", text="", run_number=1)
    store.apply_transaction(Transaction({}, {NOTE_KEY: LOGBOOK.encode(note)}))
    for index, (run, dump) in enumerate(numbers):
        event = Event(time=1.0, kind="test", actor="test", message=message, run_number=run, dump_number=dump)
        store.apply_transaction(Transaction({}, {EVENTS.build_key(index, "x"): EVENTS.encode(event)}))
    return await plan_history_moves(store, {RUNS: [(1, 7)], DUMPS: [(2, 9)]})


@run_in_loop
async def test_only_references_to_moved_records_change_on_any_page():
    puts = await plan_moves([(1, 1), *[(2, None)] * 3000, (2, 2), (1, 2)])
    assert LOGBOOK.decode(puts.pop(NOTE_KEY)).run_number == 7
    events = map(EVENTS.decode, puts.values())
    assert [(event.run_number, event.dump_number) for event in events] == [(7, 1), (2, 9), (7, 9)]


@pytest.mark.parametrize(("event_count", "message_length"), [(MAX_MOVED_ENTRY_COUNT, 0), (30, 100_000)])
@run_in_loop
async def test_moves_fit_in_the_transaction_and_include_the_logbook(event_count, message_length):
    puts = await plan_moves([(1, None)] * event_count, "x" * message_length)
    assert NOTE_KEY in puts and len(puts) <= MAX_MOVED_ENTRY_COUNT and sum(map(len, puts.values())) <= MAX_MOVED_BYTES


@pytest.mark.xfail(
    reason="the events move in the recovery's one transaction, whose size is limited",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^some events keep the old number"),
)
@run_in_loop
async def test_events_beyond_the_limit_of_the_transaction_move_too():
    put_count = len(await plan_moves([(1, None)] * MAX_MOVED_ENTRY_COUNT))
    assert put_count == MAX_MOVED_ENTRY_COUNT + 1, "some events keep the old number"
