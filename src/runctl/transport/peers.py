"""Connections that are dialled on demand and redialled after a failure."""

import asyncio

from runctl.model.identifiers import Address
from runctl.protocol.base import ReplyT, Request
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import UnreachableError
from runctl.transport.network import Network


class PeerPool:
    def __init__(self, network: Network, router: Router | None = None) -> None:
        self._network = network
        self._router = router
        self._connections: dict[Address, Connection] = {}
        self._dials: dict[Address, asyncio.Task[Connection | UnreachableError]] = {}
        self._parallel_pools: dict[int, PeerPool] = {}

    def get_parallel_pool(self, index: int) -> "PeerPool":
        """Return a pool with its own connections, which closes with this one. Index 0 is this pool."""
        if index and index not in self._parallel_pools:
            self._parallel_pools[index] = PeerPool(self._network, self._router)
        return self._parallel_pools.get(index, self)

    def get_partial_frame_time(self, address: Address) -> float:
        """Return when a part of a large frame last arrived from `address`, in this pool or a parallel one."""
        connections = [pool.get_connection(address) for pool in (self, *self._parallel_pools.values())]
        return max([connection.partial_frame_time for connection in connections if connection], default=0.0)

    async def call(self, address: Address, request: Request[ReplyT], timeout_s: float) -> ReplyT:
        """Send `request` once. `timeout_s` includes dialling."""
        connection = self.get_connection(address)
        if connection is None:
            loop = asyncio.get_running_loop()
            deadline = loop.time() + timeout_s
            connection = await self.connect(address, timeout_s)
            timeout_s = max(0.0, deadline - loop.time())
        return await connection.call(request, timeout_s)

    def get_connection(self, address: Address) -> Connection | None:
        """Return the open connection to `address`, or start dialling and return None."""
        connection = self._connections.get(address)
        if connection and not connection.is_closed:
            return connection
        if address not in self._dials:
            self._dials[address] = asyncio.create_task(self._dial(address))
        return None

    async def connect(self, address: Address, timeout_s: float) -> Connection:
        if connection := self.get_connection(address):
            return connection
        dial = self._dials[address]
        await asyncio.wait([dial], timeout=timeout_s)
        if not dial.done() or dial.cancelled():
            raise UnreachableError(f"cannot connect to {address} within {timeout_s:.3g} s")
        result = dial.result()
        if isinstance(result, UnreachableError):
            raise type(result)(*result.args)
        return result

    def close(self) -> None:
        for pool in self._parallel_pools.values():
            pool.close()
        for dial in self._dials.values():
            dial.cancel()
        for connection in self._connections.values():
            connection.close()

    async def _dial(self, address: Address) -> Connection | UnreachableError:
        try:
            self._connections[address] = await self._network.connect(address, self._router)
            return self._connections[address]
        except UnreachableError as error:
            return error
        finally:
            del self._dials[address]
