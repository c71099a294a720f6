"""Transfers single ranges from a ring to storage for another process's writer.

A proxy has no lease and decides nothing. Its appends have the writer's epoch, so a fence treats them like appends of
that writer which are still in the network.
"""

import asyncio
import math
from weakref import WeakSet

from runctl.log.batches import BatchQueue, queue_parts
from runctl.log.decisions import DecisionRecord
from runctl.log.replication import BatchRouter
from runctl.log.storage_client import StorageClient
from runctl.log.storage_messages import StorageAction, StorageEvent
from runctl.log.writer import LogWriter
from runctl.model.gaps import Gap
from runctl.model.identifiers import Address
from runctl.model.leases import Lease
from runctl.model.timing import MIN_PROGRESS_INTERVAL_S, MIN_TIMER_DELAY_S, STALL_TIMEOUT_S
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.frontend import RingRead
from runctl.protocol.proxies import TransferResult, TransferTicks
from runctl.readout.core.events import ProxiedSlotsChanged
from runctl.readout.core.groups import MAX_QUEUED_BYTES, MAX_READ_STEP_BYTES
from runctl.readout.core.proxies import can_proxy
from runctl.readout.core.ring_reads import MAX_CONNECTION_COUNT, split_data_chunks
from runctl.readout.shell import WriterShell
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

    def __init__(self, network: Network, shell: WriterShell) -> None:
        self._shell = shell
        self._loop = asyncio.get_running_loop()
        self._changed, self._work_added = Broadcast(), Signal()
        # It is not the process's own, whose window and estimates another slot's slow nodeset must not affect.
        self._outbox: list[StorageAction] = []
        self._router = BatchRouter(self._outbox, DecisionRecord())
        self._storage = StorageClient(network, self._handle_storage_event)
        self._writers: list[LogWriter] = []
        self._stale_writers: WeakSet[BatchQueue] = WeakSet()
        self._addresses: dict[str, Address] = {}
        # An empty writer of each recent lease keeps its nodeset connected, until the time beside it.
        self._idle_writers: dict[Lease, tuple[LogWriter, float]] = {}

    async def run(self) -> None:
        refresh_time = -math.inf
        while True:
            deadline = min(refresh_time, self._router.deadline)
            await self._work_added.wait(max(0.0, deadline - self._loop.time()) if self._router.writers else None)
            # A timer can fire up to a millisecond early.
            now = self._loop.time() + MIN_TIMER_DELAY_S / 2
            if refresh_time <= now:
                refresh_time = now + MIN_PROGRESS_INTERVAL_S
                self._idle_writers = {lease: entry for lease, entry in self._idle_writers.items() if entry[1] > now}
                self._publish_writers()
                self._router.refresh_nodes(now)
                self._changed.notify()
            self._router.run_due_work(now)
            self._perform_actions()

    async def transfer_ticks(self, _: Connection, request: TransferTicks) -> TransferResult:
        has_room = can_proxy(self._shell.core.slots, self._shell.core.planner, request, self._loop.time())
        if not has_room or len(self._writers) >= MAX_TRANSFER_COUNT:
            raise RefusedError(f"this process has no spare capacity for slot={request.slot}")
        writer, idle_writer = (LogWriter(request.slot, request.stream, request.lease) for _ in range(2))
        self._idle_writers[request.lease] = idle_writer, self._loop.time() + IDLE_TIMEOUT_S
        self._addresses |= request.addresses
        self._writers.append(writer)
        self._publish_writers()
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
        self._shell.dispatch_event(ProxiedSlotsChanged(frozenset(writer.slot for writer in self._writers)))
        writers = self._writers + [writer for writer, _ in self._idle_writers.values()]
        self._router.set_writers(writers, self._addresses, self._shell.core.slots.rows_by_rack, self._loop.time())
        self._perform_actions()
        self._work_added.notify()

    def _can_append(self, request: TransferTicks) -> bool:
        state = self._router.monitor.assess_nodesets()[request.lease.nodeset]
        return state.has_copyset and state.min_priority <= request.priority

    async def _read_ticks(self, request: TransferTicks, writer: LogWriter) -> None:
        frontend, tick, byte_count = self._shell.create_frontend(request.frontend), request.start_tick, 0
        while tick < request.end_tick and byte_count < MAX_QUEUED_BYTES:
            read = RingRead(request.slot, request.stream, tick, request.end_tick, MAX_READ_STEP_BYTES)
            data = await frontend.read_rings([read], connection_index=MAX_CONNECTION_COUNT)
            if not data or not (chunks := data.results[0]):
                return
            for piece in split_data_chunks(chunks):
                if isinstance(piece, Gap):
                    writer.add_losses([piece])
                else:
                    queue_parts(writer.build_parts(piece, request.priority), self._loop.time())
            self._router.request_flush()
            self._work_added.notify()
            tick, byte_count = chunks[-1].end_tick, byte_count + sum(len(chunk.data) for chunk in chunks)

    def _handle_storage_event(self, event: StorageEvent) -> None:
        outcome = self._router.handle_event(event, self._loop.time())
        for batch in outcome.saved_batches:
            self._shell.trace.record_batch(batch)
        for part in outcome.stale_parts:
            part.writer.clear_queue()
            self._stale_writers.add(part.writer)
        self._perform_actions()
        self._changed.notify()
        self._work_added.notify()

    def _perform_actions(self) -> None:
        while self._outbox:
            self._storage.perform_action(self._outbox.pop(0))
