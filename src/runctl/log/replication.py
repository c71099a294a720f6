"""Sends the chunks and fences of all the slots of one process, batched per storage node."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, Protocol

from runctl.log.append_timeout import AppendTimeout
from runctl.log.replicas import ReplicaSelector
from runctl.log.writer import MAX_ENTRY_BYTES, SegmentWriter
from runctl.model.identifiers import Address, Incarnation
from runctl.model.segments import Replica, SegmentId
from runctl.model.ticks import Tick
from runctl.model.timing import Timing
from runctl.node.signals import Broadcast
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.leases import StorageMap
from runctl.protocol.storage import (
    SLOW_COMMIT_S,
    Append,
    AppendEntry,
    AppendReply,
    AppendResult,
    Fence,
    FenceEntry,
    FenceReply,
    FenceResult,
    GetSyncProgress,
    WriterStatus,
)
from runctl.transport.connection import Connection
from runctl.transport.errors import TransportError, UnreachableError
from runctl.transport.peers import PeerPool

# A late node is suspected much sooner. Its reply is still awaited, because there may be no other node to use.
CALL_TIMEOUT_S = 10.0
# An append's timeout includes the time to transfer it, and the appends ahead of it, at this rate.
MIN_TRANSFER_BYTES_PER_S = 10e6
MAX_TRANSFER_TIME_S = 1.0

# Receives a node whose slow disk delays a fence, and its `replicated_tick` of the segment.
SlowDiskCallback = Callable[[Replica, Tick], None]


class WriterObserver(Protocol):
    def handle_sync(self, writer: SegmentWriter) -> None: ...

    def handle_stale_epoch(self) -> None: ...


class Delivery(NamedTuple):
    writer: SegmentWriter
    replica: Replica
    entry: AppendEntry
    byte_count: int


class FenceBatch(NamedTuple):
    request: Fence
    callbacks: dict[SegmentId, SlowDiskCallback]
    call: asyncio.Task[FenceReply | None]


@dataclass(eq=False, slots=True)
class PendingAppend:
    node: str
    batch: list[Delivery]
    send_time: float
    deadline: float = field(init=False)
    timer: asyncio.TimerHandle = field(init=False)


class Replicator:
    def __init__(self, peers: PeerPool, get_timing: Callable[[], Timing]) -> None:
        self._peers = peers
        self._loop = asyncio.get_running_loop()
        self._is_flush_scheduled = False
        self._dials: dict[str, asyncio.Task[None]] = {}
        self._fence_batches: dict[str, FenceBatch] = {}
        self._append_timeout = AppendTimeout()
        # The unanswered appends that have exceeded their first timeout.
        self._overdue_appends: dict[PendingAppend, None] = {}
        self._late_reply_time = self._idle_check_time = 0.0
        self._unacknowledged_bytes: Counter[str] = Counter()
        self.get_timing = get_timing
        self.selector = ReplicaSelector()
        self.writers: dict[SegmentWriter, WriterObserver] = {}
        # Notified when the selector's view of the storage nodes may have changed.
        self.changed = Broadcast()
        self.get_writer_status: Callable[[], WriterStatus | None] = lambda: None

    def set_storage_map(self, storage_map: StorageMap) -> None:
        self.selector.set_storage_map(storage_map)
        self.refresh_nodes()

    def refresh_nodes(self) -> None:
        """Call this periodically. It keeps the selected nodes connected, so that a dump starts without dialling."""
        self._append_timeout.update_estimate(self._loop.time())
        self.selector.expire_suspicions(self._loop.time())
        if self._loop.time() - self._idle_check_time > 2 * self.get_timing().flush_interval_s:
            self._idle_check_time = self._loop.time()
            for writer in self.writers:
                if writer.check_idle():
                    self.schedule_flush()
        for selection in self.selector.selections.values():
            for replica in selection:
                self._get_connection(replica.node)
        self.changed.notify()

    def schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_writers)

    async def call_node(self, name: str, request: Request[ReplyT]) -> ReplyT:
        if name not in self.selector.nodes:
            raise UnreachableError(f"storage node {name} is not in the configuration")
        return await self._peers.call(self.selector.nodes[name].address, request, CALL_TIMEOUT_S)

    async def fence_segment(
        self, name: str, entry: FenceEntry, on_slow_disk: SlowDiskCallback
    ) -> tuple[Incarnation, FenceResult]:
        """Return the node's boot ID and its answer. Concurrent fences of one node share a request."""
        if name not in self._fence_batches:
            self._fence_batches[name] = FenceBatch(Fence([]), {}, asyncio.create_task(self._send_fences(name)))
        request, callbacks, call = self._fence_batches[name]
        index = len(request.entries)
        request.entries.append(entry)
        callbacks[entry.segment_id] = on_slow_disk
        reply = await asyncio.shield(call)
        if reply is None:
            raise UnreachableError(f"storage node {name} did not answer a fence")
        return reply.boot_id, reply.results[index]

    async def _send_fences(self, name: str) -> FenceReply | None:
        batch = self._fence_batches.pop(name)
        probe = asyncio.create_task(self._detect_slow_disk(name, batch.callbacks))
        try:
            return await self.call_node(name, batch.request)
        except TransportError:
            return None
        finally:
            probe.cancel()

    async def _detect_slow_disk(self, name: str, callbacks: dict[SegmentId, SlowDiskCallback]) -> None:
        await asyncio.sleep(self.get_timing().flush_interval_s / 2)
        try:
            progress = await self.call_node(name, GetSyncProgress(list(callbacks)))
        except TransportError:
            return
        if progress.peak_latency_s > SLOW_COMMIT_S:
            for callback, tick in zip(callbacks.values(), progress.replicated_ticks, strict=True):
                callback(Replica(name, progress.boot_id), tick)

    def _get_connection(self, name: str) -> Connection | None:
        node = self.selector.nodes.get(name)
        connection = self._peers.get_connection(node.address) if node else None
        if node and connection is None and name not in self._dials:
            self._dials[name] = asyncio.create_task(self._await_connection(name, node.address))
        return connection

    async def _await_connection(self, name: str, address: Address) -> None:
        try:
            await self._peers.connect(address, self.get_timing().append_timeout_s)
        except UnreachableError:
            self._suspect_node(name)
        else:
            self.selector.clear_suspicion(name)
            self.schedule_flush()
        finally:
            del self._dials[name]

    def _flush_writers(self) -> None:
        self._is_flush_scheduled = False
        targets: defaultdict[str, list[tuple[SegmentWriter, Replica]]] = defaultdict(list)
        for writer in self.writers:
            for replica in writer.segment.replicas:
                targets[replica.node].append((writer, replica))
        for name, node_targets in targets.items():
            if connection := self._get_connection(name):
                batch: list[Delivery] = []
                size = 0
                for writer, replica in node_targets:
                    while entry := writer.take_entry(replica):
                        batch.append(Delivery(writer, replica, entry, sum([len(chunk.data) for chunk in entry.chunks])))
                        size += batch[-1].byte_count
                        if size >= MAX_ENTRY_BYTES:
                            self._send_append(name, connection, batch)
                            batch, size = [], 0
                if batch:
                    self._send_append(name, connection, batch)

    def _send_append(self, name: str, connection: Connection, batch: list[Delivery]) -> None:
        self._unacknowledged_bytes[name] += sum([delivery.byte_count for delivery in batch])
        transfer_s = min(self._unacknowledged_bytes[name] / MIN_TRANSFER_BYTES_PER_S, MAX_TRANSFER_TIME_S)
        timeout_s = max(self.get_timing().append_timeout_s + transfer_s, self._append_timeout.estimate_s)
        pending = PendingAppend(name, batch, self._loop.time())
        self._start_timer(pending, timeout_s)
        call = connection.call(Append([delivery.entry for delivery in batch], self.get_writer_status()), CALL_TIMEOUT_S)
        call.add_done_callback(partial(self._handle_reply, pending))

    def _start_timer(self, pending: PendingAppend, timeout_s: float) -> None:
        pending.deadline = pending.send_time + timeout_s
        pending.timer = self._loop.call_at(pending.deadline, self._handle_timeout, pending, timeout_s)

    def _handle_timeout(self, pending: PendingAppend, timeout_s: float) -> None:
        self._overdue_appends[pending] = None
        # Without a late reply, this process may be cut off, and waiting longer would only delay its eviction.
        if self._late_reply_time > pending.send_time:
            self._update_timeout()
        if self._append_timeout.estimate_s > timeout_s:
            self._start_timer(pending, self._append_timeout.estimate_s)
        else:
            self._suspect_node(pending.node)

    def _update_timeout(self) -> None:
        now = self._loop.time()
        for pending in self._overdue_appends:
            self._append_timeout.record_wait(pending.node, pending.send_time, now)
        self._append_timeout.update_estimate(now)

    def _handle_late_reply(self) -> None:
        """A node that has just answered late is no better than those that have been silent for about as long."""
        now = self._late_reply_time = self._loop.time()
        self._update_timeout()
        timeout_s = self._append_timeout.estimate_s
        silent_nodes = {pending.node for pending in self._overdue_appends if now - pending.send_time >= timeout_s}
        for pending in self._overdue_appends:
            if pending.node not in silent_nodes and pending.deadline <= now:
                self.selector.clear_suspicion(pending.node)
                pending.timer.cancel()
                self._start_timer(pending, timeout_s)

    def _handle_reply(self, pending: PendingAppend, call: asyncio.Future[AppendReply]) -> None:
        name, batch = pending.node, pending.batch
        pending.timer.cancel()
        if is_overdue := pending in self._overdue_appends:
            del self._overdue_appends[pending]
        self._unacknowledged_bytes[name] -= sum([delivery.byte_count for delivery in batch])
        if not call.exception():
            self._append_timeout.record_reply(name, pending.send_time, self._loop.time())
            if is_overdue:
                self._handle_late_reply()
        results: list[AppendResult] | list[None] = [None] * len(batch) if call.exception() else call.result().results
        for (writer, replica, entry, byte_count), result in zip(batch, results, strict=True):
            observer = self.writers.get(writer)
            if observer is None:
                continue
            if result is AppendResult.SYNCED:
                self.selector.clear_suspicion(name)
                previous_tick = writer.replicated_tick
                writer.record_sync(replica, entry.chunks[-1].end_tick if entry.chunks else entry.replicated_tick)
                if writer.is_window_full and writer.replicated_tick > previous_tick:
                    self._adjust_window(writer, byte_count, pending.send_time)
                observer.handle_sync(writer)
            elif result is AppendResult.STALE_EPOCH:
                observer.handle_stale_epoch()
            else:
                writer.rewind_replica(replica)
                if result not in (AppendResult.NO_SPACE, AppendResult.NOT_CONTIGUOUS):
                    self._suspect_node(name)

    def _adjust_window(self, writer: SegmentWriter, byte_count: int, send_time: float) -> None:
        """A full window grows while the slowest replica answers within one flush interval, and shrinks otherwise."""
        is_late = self._loop.time() - send_time > self.get_timing().flush_interval_s
        writer.resize_window(-byte_count // 2 if is_late else byte_count)
        self.schedule_flush()

    def _suspect_node(self, name: str) -> None:
        if self.selector.suspect_node(name, self._loop.time()):
            self.changed.notify()
