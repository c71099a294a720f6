"""A store that times out gets fewer commits, the most urgent first."""

import asyncio

from runctl.etcd.store import Outcome, Transaction, TransactionResult
from runctl.reconciliation.batching import MAX_BATCH_KEYS, MIN_WINDOW_KEYS, BatchCommitter


def test_timeout_shrinks_the_window_until_commits_are_answered():
    async def run_scenario():
        sent_keys = []

        async def commit_transaction(transaction):
            sent_keys.append(list(transaction.puts))
            await asyncio.sleep(0)
            return TransactionResult(Outcome.UNKNOWN if "first" in transaction.puts else Outcome.APPLIED, 1)

        batches = BatchCommitter(commit_transaction)
        task = asyncio.create_task(batches.run())
        assert await batches.submit(Transaction({}, {"first": b""})) is Outcome.UNKNOWN
        futures = [batches.submit(Transaction({}, {str(index): b""})) for index in range(2000)]
        batches.prioritize_commits({futures[-1]})
        assert set(await asyncio.gather(*futures)) == {Outcome.APPLIED}
        task.cancel()
        assert (len(sent_keys[1]), sent_keys[1][0]) == (MIN_WINDOW_KEYS, "1999")
        assert max(map(len, sent_keys)) == MAX_BATCH_KEYS

    asyncio.run(run_scenario())
