"""A scan of the event log makes etcd load each key a bounded number of times."""

from types import SimpleNamespace

import pytest

from runctl.api_server.history import HistoryRange, read_history
from runctl.etcd.keys import EVENTS
from runctl.etcd.store import Transaction
from runctl.model.events import Event
from runctl.run_control.history_retention import HistoryPruner
from tests.simulation.virtual_loop import run_on_virtual_time
from tests.support.memory_store import MemoryStore

EVENT_COUNT = 12_000
FIRST_TIME_S = 1_800_000_000

pytestmark = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^etcd loaded each event more than twice"),
    reason="each page is a descending read of all the remaining keys",
)


class CountingStore(MemoryStore):
    """etcd loads the whole range of a descending read, whatever its limit."""

    loaded_key_count = 0

    async def get_range(self, start_key, end_key, *, limit=0, descending=False, **options):
        key_count = sum(start_key <= key < end_key for key in self.entries)
        self.loaded_key_count += min(key_count, limit) if limit and not descending else key_count
        return await super().get_range(start_key, end_key, limit=limit, descending=descending, **options)


@pytest.fixture
def store():
    store = CountingStore()
    for index in range(EVENT_COUNT):
        event = Event(time=FIRST_TIME_S + index, kind="failover", actor="controller", message="", slots=(index,))
        store.apply_transaction(Transaction({}, {EVENTS.build_key(event.time * 10**6, "x"): EVENTS.encode(event)}))
    return store


def test_search_for_the_events_of_one_slot_costs_linear_work(store):
    events = run_on_virtual_time(read_history(store, EVENTS, HistoryRange(limit=100), lambda event: 0 in event.slots))
    assert [event.time for event in events] == [FIRST_TIME_S]
    assert store.loaded_key_count <= 2 * EVENT_COUNT, "etcd loaded each event more than twice"


def test_pruning_costs_linear_work(store):
    pruner = HistoryPruner(SimpleNamespace(etcd=store, commit=store.commit))
    run_on_virtual_time(pruner.prune_table(EVENTS, EVENT_COUNT - 1))
    assert len(store.entries) == EVENT_COUNT - 1
    assert store.loaded_key_count <= 2 * EVENT_COUNT, "etcd loaded each event more than twice"
