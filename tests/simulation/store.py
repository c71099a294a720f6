"""One process's view of the store through the simulated network. A commit may apply after it has timed out."""

import asyncio
import contextvars

from runctl.etcd.store import DEFAULT_TIMEOUT_S, Outcome, StoreUnavailableError, TransactionResult

STORE_HOST = "store"
RESEND_INTERVAL_S = 0.02


class RemoteStore:
    def __init__(self, store, fabric, host):
        self._store, self._fabric, self._host = store, fabric, host
        self.count_discontinuities = store.count_discontinuities
        self.transfer_leadership = store.transfer_leadership

    def get_leader_server(self):
        return next(iter(self.list_voting_servers()), None)

    def list_voting_servers(self):
        links = (self._host, STORE_HOST), (STORE_HOST, self._host)
        return [] if any(self._fabric.cut_counts[link] for link in links) else [STORE_HOST]

    async def get_keys(self, keys, timeout_s=DEFAULT_TIMEOUT_S):
        return await self._call(lambda: self._store.get_keys(keys), timeout_s)

    async def get_range(self, start_key, end_key, *, timeout_s=DEFAULT_TIMEOUT_S, **options):
        return await self._call(lambda: self._store.get_range(start_key, end_key, **options), timeout_s)

    async def get_ranges(self, key_ranges, timeout_s=DEFAULT_TIMEOUT_S):
        return await self._call(lambda: self._store.get_ranges(key_ranges), timeout_s)

    async def commit(self, transaction, timeout_s=DEFAULT_TIMEOUT_S):
        try:
            return await self._call(lambda: self._store.commit(transaction), timeout_s)
        except StoreUnavailableError:
            return TransactionResult(Outcome.UNKNOWN, 0)

    async def watch_range(self, key_range, after_revision):
        async for batch in self._store.watch_range(key_range, after_revision):
            await self._travel(STORE_HOST, self._host)
            yield batch

    async def _call(self, operation, timeout_s):
        async def exchange_messages():
            await self._travel(self._host, STORE_HOST)
            result = await operation()
            await self._travel(STORE_HOST, self._host)
            return result

        # The request belongs to no process, so it outlives a sender that is killed.
        exchange = asyncio.create_task(exchange_messages(), context=contextvars.Context())
        await asyncio.wait([exchange], timeout=timeout_s)
        if not exchange.done():
            raise StoreUnavailableError(f"no answer within {timeout_s} s")
        return exchange.result()

    async def _travel(self, source, target):
        while (delay_s := self._fabric.draw_delay(source, target)) is None:
            await asyncio.sleep(RESEND_INTERVAL_S)
        await asyncio.sleep(delay_s)
