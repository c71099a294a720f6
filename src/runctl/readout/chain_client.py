"""Commits chain changes through the active controller, batched over the slots of one process."""

import asyncio

from runctl.node.link import ControllerLink
from runctl.node.signals import Signal
from runctl.protocol.leases import ChainChange, ChangeChains, CheckStore, RecordVersion
from runctl.transport.errors import TransportError

CALL_TIMEOUT_S = 3.0
RETRY_INTERVAL_S = 0.02

QueuedChange = tuple[ChainChange, asyncio.Future[RecordVersion]]


class ChainClient:
    def __init__(self, link: ControllerLink) -> None:
        self._link = link
        self._queue: list[QueuedChange] = []
        self._queued = Signal()
        self._check: asyncio.Task[bool] | None = None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                await self._queued.wait()
                group.create_task(self._send_changes(self._queue))
                self._queue = []

    async def check_store(self) -> bool:
        if self._check is None or self._check.done():
            self._check = asyncio.create_task(self._send_check())
        return await asyncio.shield(self._check)

    async def commit_change(self, change: ChainChange) -> RecordVersion:
        future: asyncio.Future[RecordVersion] = asyncio.get_running_loop().create_future()
        self._queue.append((change, future))
        self._queued.notify()
        return await future

    async def _send_check(self) -> bool:
        try:
            await self._link.call(CheckStore(), CALL_TIMEOUT_S)
        except TransportError:
            await asyncio.sleep(RETRY_INTERVAL_S)
            return False
        return True

    async def _send_changes(self, batch: list[QueuedChange]) -> None:
        while batch := [(change, future) for change, future in batch if not future.done()]:
            try:
                reply = await self._link.call(ChangeChains([change for change, _ in batch]), CALL_TIMEOUT_S)
            except TransportError:
                pass
            else:
                for (_, future), version in zip(batch, reply.versions, strict=True):
                    if version and not future.done():
                        future.set_result(version)
            await asyncio.sleep(RETRY_INTERVAL_S)
