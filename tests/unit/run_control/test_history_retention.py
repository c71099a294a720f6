import asyncio
import itertools
from types import SimpleNamespace

from runctl.etcd.keys import EVENTS
from runctl.etcd.store import StoreUnavailableError, Transaction
from runctl.run_control import history_retention
from tests.support.memory_store import MemoryStore


def test_pruning_continues_after_a_timeout():
    store, call_indexes = MemoryStore(), itertools.count()
    store.apply_transaction(Transaction({}, {EVENTS.build_key(index): b"{}" for index in range(1200)}))

    async def get_range(*arguments, **options):
        if next(call_indexes) == 1:
            raise StoreUnavailableError("no member answered")
        return await store.get_range(*arguments, **options)

    term_store = SimpleNamespace(etcd=SimpleNamespace(get_range=get_range), commit=store.commit)
    asyncio.run(history_retention.HistoryPruner(term_store).prune_table(EVENTS, 1000))
    assert sorted(store.entries) == [EVENTS.build_key(index) for index in range(200, 1200)]
