"""An event is stored exactly once, whatever became of the commits whose outcome is unknown."""

import asyncio

import pytest

from runctl.etcd.event_outbox import EventOutbox
from runctl.etcd.keys import EVENTS
from runctl.etcd.store import Outcome, TransactionResult
from runctl.model.events import Event
from tests.support.memory_store import MemoryStore


@pytest.mark.parametrize("is_first_commit_applied", [False, True])
def test_events_survive_a_commit_with_an_unknown_outcome(is_first_commit_applied):
    async def record_events():
        store = MemoryStore()
        outbox, commit = EventOutbox(store), store.commit

        async def time_out_once(transaction):
            store.commit = commit
            outbox.add_event(Event(time=2.0, kind="second", actor="controller", message=""))
            if is_first_commit_applied:
                await commit(transaction)
            return TransactionResult(Outcome.UNKNOWN, 0)

        store.commit = time_out_once
        await outbox.add_event(Event(time=1.0, kind="first", actor="controller", message=""))
        return [EVENTS.decode(entry.value).kind for _, entry in sorted(store.entries.items())]

    assert asyncio.run(record_events()) == ["first", "second"]
