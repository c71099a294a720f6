"""Transfers single ranges from a ring to storage for another process's writer.

A proxy has no lease and decides nothing. Its appends have the writer's epoch, so a fence treats them like appends of
that writer which are still in the network.
"""

import asyncio
from collections.abc import Callable, Mapping
from weakref import WeakSet

from runctl.frontend.client import FrontendClient
from runctl.log.replication import MAX_MESSAGE_BYTES, Replicator
from runctl.log.writer import Batch, LogWriter
from runctl.model.chunks import split_chunks
from runctl.model.identifiers import Address
from runctl.model.leases import Lease
from runctl.model.timing import MIN_PROGRESS_INTERVAL_S, STALL_TIMEOUT_S
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.frontend import RingRead
from runctl.protocol.proxies import TransferResult, TransferTicks
from runctl.readout.capture import MAX_QUEUED_BYTES, MAX_READ_STEP_BYTES, queue_ring_chunks
from runctl.readout.scheduler import MAX_CONNECTION_COUNT, ReadScheduler
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError
from runctl.transport.network import Network

# This bounds the memory that a proxy uses for all writers together.
MAX_TRANSFER_COUNT = 2
TRANSFER_TIMEOUT_S = 30.0
# The connections to storage stay open for this long after the latest request.
IDLE_TIMEOUT_S = 5.0


class ProxyService:
    """Call `run` in a task."""

    def __init__(
        self,
        network: Network,
        scheduler: ReadScheduler,
        create_frontend: Callable[[Address], FrontendClient],
        rows_by_rack: Mapping[str, str],
    ) -> None:
        self._scheduler = scheduler
        self._create_frontend = create_frontend
        self._loop = asyncio.get_running_loop()
        self._changed, self._transfer_started = Broadcast(), Signal()
        # It is not the process's own, whose window and estimates another slot's slow nodeset must not affect.
        self._replicator = Replicator(
            network, self._changed.notify, self._discard_queue, self._changed.notify, rows_by_rack=rows_by_rack
        )
        self._writers: list[LogWriter] = []
        self._stale_writers: WeakSet[LogWriter] = WeakSet()
        self._addresses: dict[str, Address] = {}
        # An empty writer of each recent lease keeps its nodeset connected, until the time beside it.
        self._idle_writers: dict[Lease, tuple[LogWriter, float]] = {}

    async def run(self) -> None:
        while True:
            await self._transfer_started.wait(MIN_PROGRESS_INTERVAL_S if self._replicator.writers else None)
            now = self._loop.time()
            self._idle_writers = {lease: entry for lease, entry in self._idle_writers.items() if entry[1] > now}
            self._publish_writers()
            self._replicator.refresh_nodes()
            self._changed.notify()

    async def transfer_ticks(self, _: Connection, request: TransferTicks) -> TransferResult:
        has_room = self._scheduler.can_proxy(request.slot, request.has_low_headroom)
        if not has_room or len(self._writers) >= MAX_TRANSFER_COUNT:
            raise RefusedError(f"this process has no spare capacity for slot={request.slot}")
        writer, idle_writer = (LogWriter(request.slot, request.stream, request.lease) for _ in range(2))
        self._idle_writers[request.lease] = idle_writer, self._loop.time() + IDLE_TIMEOUT_S
        self._addresses |= request.addresses
        self._writers.append(writer)
        self._publish_writers()
        self._transfer_started.notify()
        try:
            if not await self._changed.wait_until(lambda: self._can_append(request), STALL_TIMEOUT_S):
                raise RefusedError(f"this process reaches no copyset of slot={request.slot}")
            await self._read_ticks(request, writer)
            await self._changed.wait_until(lambda: not writer.queue, TRANSFER_TIMEOUT_S)
        finally:
            self._writers.remove(writer)
            self._publish_writers()
        return TransferResult(writer.extents, writer.losses, writer in self._stale_writers)

    def _publish_writers(self) -> None:
        self._scheduler.proxied_slots = {writer.slot for writer in self._writers}
        idle_writers = [writer for writer, _ in self._idle_writers.values()]
        self._replicator.set_writers(self._writers + idle_writers, self._addresses)

    def _can_append(self, request: TransferTicks) -> bool:
        state = self._replicator.assess_nodesets()[request.lease.nodeset]
        return state.has_copyset and state.min_priority <= request.priority

    async def _read_ticks(self, request: TransferTicks, writer: LogWriter) -> None:
        frontend, tick, byte_count = self._create_frontend(request.frontend), request.start_tick, 0
        while tick < request.end_tick and byte_count < MAX_QUEUED_BYTES:
            read = RingRead(request.slot, request.stream, tick, request.end_tick, MAX_READ_STEP_BYTES)
            data = await frontend.read_rings([read], connection_index=MAX_CONNECTION_COUNT)
            if not data or not (chunks := data.results[0]):
                return
            for group in split_chunks(chunks, MAX_MESSAGE_BYTES):
                queue_ring_chunks(writer, group, lambda *_: request.priority, self._loop.time())
            self._replicator.schedule_flush()
            tick, byte_count = chunks[-1].end_tick, byte_count + sum(len(chunk.data) for chunk in chunks)

    def _discard_queue(self, batch: Batch) -> None:
        batch.writer.queue.clear()
        self._stale_writers.add(batch.writer)
        self._changed.notify()
