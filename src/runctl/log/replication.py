"""Sends the batches of all the logs of one process, with one message per storage node per flush."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial

from runctl.log.copysets import NodeStatus, select_targets
from runctl.log.writer import Batch, LogWriter
from runctl.model.extents import Extent, StorageReplica
from runctl.model.identifiers import Address
from runctl.model.jitter import JitterEstimator
from runctl.model.ticks import MIN_TICK, TickRange, count_ticks, to_seconds
from runctl.model.timing import JITTER_S, STALL_TIMEOUT_S
from runctl.protocol.storage import Append, AppendEntry, AppendReply, AppendResult, Priority
from runctl.transport.errors import RefusedError
from runctl.transport.network import Network
from runctl.transport.standing import StandingConnections

# A dead node's connection closes much sooner. A slow node's reply is awaited, because there may be no other node.
CALL_TIMEOUT_S = 60.0
# A node is late when it has taken this many times as long as another node took for the same batch.
LATENCY_FACTOR = 3
# For this long, a node that was late is used only if the others have been late since.
AVOIDANCE_S = 10.0
# Before an append of this size is sent to a spare node too, its node has this long to answer that it is busy.
MIN_PROBED_BYTES = 2**18
PROBE_TIMEOUT_S = 2 * JITTER_S
# The probe waits behind the appends, so it is sent once they have had time to arrive at this rate.
MIN_LINK_BYTES_PER_S = 20e6
# A message ends at this size, or at a third of the window, because each costs several thread switches.
MAX_MESSAGE_BYTES = 4 * 2**20
# Limits the bytes that are sent but not saved, so that a backlog waits here, where urgent data can overtake it.
# The window is a base, plus what is saved in WINDOW_S. The base holds BASE_WINDOW_S of the queued logs' data, so that
# writers share storage in proportion to their rates. It goes from half to twice that as headroom becomes low.
MIN_BASE_WINDOW_BYTES = 2 * 2**20
MAX_BASE_WINDOW_BYTES = 8 * 2**20
BASE_WINDOW_S = 0.25
WINDOW_S = 0.25


@dataclass(eq=False, slots=True)
class PendingAppend:
    replica: StorageReplica
    batches: list[Batch]
    byte_count: int
    send_time: float
    deadline: float
    timer: asyncio.TimerHandle = field(init=False)
    is_late: bool = False


class Replicator:
    def __init__(
        self,
        network: Network,
        on_save: Callable[[Batch, Extent], None],
        on_stale_epoch: Callable[[Batch], None],
        on_node_change: Callable[[], None],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._connections = StandingConnections(network, self._handle_connection_change)
        self._on_save = on_save
        self._on_stale_epoch = on_stale_epoch
        self._on_node_change = on_node_change
        self._is_flush_scheduled = False
        self.jitter = JitterEstimator()
        # Earlier ticks have little headroom.
        self.urgent_tick = MIN_TICK
        # Those with a batch that waits for the window.
        self.throttled_writers: set[LogWriter] = set()
        self._pending_by_batch: dict[Batch, dict[StorageReplica, PendingAppend]] = {}
        self._pending_by_node: defaultdict[str, dict[PendingAppend, None]] = defaultdict(dict)
        self._reply_times: defaultdict[str, float] = defaultdict(float)
        self._busy_times: defaultdict[str, float] = defaultdict(float)
        self._recent_bytes = self._save_time = 0.0
        self.nodes: defaultdict[str, NodeStatus] = defaultdict(NodeStatus)
        self.writers: list[LogWriter] = []

    def set_writers(self, writers: list[LogWriter], addresses: Mapping[str, Address]) -> None:
        """Every node of every nodeset is kept connected, so that no failover has to dial."""
        self.writers = writers
        replicas = dict.fromkeys(replica for writer in writers for replica in writer.lease.nodeset)
        names = [replica.node for replica in replicas] + [name for name, sent in self._pending_by_node.items() if sent]
        self._connections.set_addresses({name: addresses[name] for name in names if name in addresses})
        # An idle connection to a node's earlier boot may still seem open.
        for replica in replicas:
            if self.nodes[replica.node].boot_id != replica.boot_id:
                self._probe_node(replica.node)
        self.schedule_flush()

    def refresh_nodes(self) -> None:
        """Call this periodically."""
        now = self._loop.time()
        for name, node in self.nodes.items():
            oldest = next(iter(self._pending_by_node[name]), None)
            silent_s = now - max(oldest.send_time, self._reply_times[name]) if oldest else 0.0
            node.is_stalled = silent_s > STALL_TIMEOUT_S
            if node.late_time and now - node.late_time > AVOIDANCE_S:
                node.late_time = 0.0
            if node.boot_id is None or node.min_priority is not Priority.RUN or silent_s > STALL_TIMEOUT_S / 4:
                self._probe_node(name)

    def schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_batches)

    def _flush_batches(self) -> None:
        self._is_flush_scheduled = False
        self.throttled_writers.clear()
        batches = [batch for writer in self.writers for batch in writer.queue]
        batches.sort(key=lambda batch: (not self._is_urgent(batch), batch.tick_range[0], -batch.priority))
        window_bytes = self._compute_base_window() + self._add_saved_bytes(0)
        max_message_bytes = min(max(MAX_MESSAGE_BYTES, window_bytes / 3), 4 * MAX_MESSAGE_BYTES)
        # Later ticks that are in flight count only against this limit, so that earlier ones need not wait for them.
        limit_bytes = 2 * window_bytes - sum([batch.byte_count for batch in batches if batch in self._pending_by_batch])
        awaited_ranges = self._list_awaited_ranges()
        messages: defaultdict[StorageReplica, list[Batch]] = defaultdict(list)
        message_sizes: defaultdict[StorageReplica, int] = defaultdict(int)
        for batch in batches:
            unanswered = self._pending_by_batch.get(batch, ())
            if unanswered:
                window_bytes -= batch.byte_count
            elif min(window_bytes, limit_bytes) <= 0 or (batch.writer, batch.tick_range) in awaited_ranges:
                window_bytes -= batch.byte_count
                self.throttled_writers.add(batch.writer)
                continue
            targets = select_targets(
                batch.lease, batch.priority, self.nodes, batch.synced_replicas.values(), unanswered
            )
            if targets and not unanswered:
                window_bytes -= batch.byte_count
                limit_bytes -= batch.byte_count
            for replica in targets:
                messages[replica].append(batch)
                message_sizes[replica] += batch.byte_count
                if message_sizes[replica] >= max_message_bytes:
                    del message_sizes[replica]
                    self._send_append(replica, messages.pop(replica))
        for replica, message in messages.items():
            self._send_append(replica, message)

    def _list_awaited_ranges(self) -> set[tuple[LogWriter, TickRange]]:
        """Return the ranges that a large append of an earlier epoch is about to save, so they are not sent again."""
        return {
            (batch.writer, batch.tick_range)
            for batch, appends in self._pending_by_batch.items()
            if batch.lease.epoch != batch.writer.lease.epoch
            and all(pending.byte_count >= MIN_PROBED_BYTES and not pending.is_late for pending in appends.values())
        }

    def _is_urgent(self, batch: Batch) -> bool:
        """The oldest data goes first, except that a dump with little headroom precedes every run."""
        return batch.priority is Priority.DUMP and batch.tick_range[0] < self.urgent_tick

    def _compute_base_window(self) -> float:
        batches = [next(iter(writer.queue)) for writer in self.writers if writer.queue]
        bytes_per_s = sum([batch.byte_count / to_seconds(count_ticks([batch.tick_range])) for batch in batches])
        margin_s = to_seconds(min([batch.tick_range[0] for batch in batches], default=MIN_TICK) - self.urgent_tick)
        urgency = math.exp2(min(max(1.5 - margin_s, -1), 1))
        return min(urgency * max(BASE_WINDOW_S * bytes_per_s, MIN_BASE_WINDOW_BYTES), MAX_BASE_WINDOW_BYTES)

    def _add_saved_bytes(self, byte_count: int) -> float:
        """Return the bytes saved in about the last WINDOW_S."""
        elapsed_s, self._save_time = self._loop.time() - self._save_time, self._loop.time()
        self._recent_bytes = self._recent_bytes * math.exp(-elapsed_s / WINDOW_S) + byte_count
        return self._recent_bytes

    def _send_append(self, replica: StorageReplica, batches: list[Batch]) -> None:
        byte_count = sum([batch.byte_count for batch in batches])
        connection = self._connections.select_stripe(replica.node, byte_count)
        if connection is None:
            return
        now = self._loop.time()
        pending = PendingAppend(replica, batches, byte_count, now, now + STALL_TIMEOUT_S)
        pending.timer = self._loop.call_at(pending.deadline, self._handle_deadline, pending)
        self._pending_by_node[replica.node][pending] = None
        entries = []
        for batch in batches:
            self._pending_by_batch.setdefault(batch, {})[replica] = pending
            slot, stream = batch.writer.slot, batch.writer.stream
            entries.append(AppendEntry(slot, stream, batch.lease.epoch, replica.boot_id, batch.priority, batch.chunks))
        request = Append(entries, is_urgent=self._is_urgent(batches[0]))
        connection.call(request, CALL_TIMEOUT_S).add_done_callback(partial(self._handle_reply, pending))

    def _handle_deadline(self, pending: PendingAppend, probe_time: float | None = None) -> None:
        """A node that is only busy is not late, because sending its appends twice would add to an overload."""
        name, now = pending.replica.node, self._loop.time()
        is_busy = self._busy_times[name] >= (probe_time or now - PROBE_TIMEOUT_S)
        if is_busy or (probe_time is None and pending.byte_count >= MIN_PROBED_BYTES):
            self._probe_node(name)
            pending.timer = self._loop.call_later(PROBE_TIMEOUT_S, self._handle_deadline, pending, now)
            if now - pending.send_time >= STALL_TIMEOUT_S:
                self.nodes[name].late_time = self.nodes[name].late_time or now
        elif pending.byte_count >= MIN_PROBED_BYTES and self._is_link_draining(name, now):
            pending.timer = self._loop.call_later(JITTER_S, self._handle_deadline, pending, now)
            self.nodes[name].late_time = now
        else:
            self._mark_late(pending)

    def _is_link_draining(self, name: str, now: float) -> bool:
        """Return whether the node answers appends as often as a slow link can deliver them."""
        oldest = next(iter(self._pending_by_node[name]))
        return now - self._reply_times[name] < PROBE_TIMEOUT_S + oldest.byte_count / MIN_LINK_BYTES_PER_S

    def _mark_late(self, pending: PendingAppend) -> None:
        node = self.nodes[pending.replica.node]
        pending.is_late, node.late_time = True, self._loop.time()
        node.late_count += 1
        self.schedule_flush()

    def _clear_lateness(self, name: str) -> None:
        """The node has turned out to be busy, so the controller must not replace it."""
        self.nodes[name].late_count = 0
        for pending in self._pending_by_node[name]:
            if pending.is_late:
                pending.is_late = False
                pending.timer = self._loop.call_later(PROBE_TIMEOUT_S, self._handle_deadline, pending)
                self.jitter.record_late_answer(pending.deadline, self._loop.time())

    def _handle_reply(self, pending: PendingAppend, call: asyncio.Future[AppendReply]) -> None:
        replica, node, now = pending.replica, self.nodes[pending.replica.node], self._loop.time()
        pending.timer.cancel()
        node.late_count -= pending.is_late
        del self._pending_by_node[replica.node][pending]
        for batch in pending.batches:
            del self._pending_by_batch[batch][replica]
            if not self._pending_by_batch[batch]:
                del self._pending_by_batch[batch]
        if isinstance(call.exception(), RefusedError):
            # Its queue is full. The next flush prefers another node.
            node.late_time = now
            return
        if call.exception():
            self.schedule_flush()
            return
        self._update_node(replica.node, call)
        self._reply_times[replica.node], node.is_stalled = now, False
        if pending.is_late:
            self.jitter.record_late_answer(pending.deadline, now)
        if self.throttled_writers or pending.is_late:
            self.schedule_flush()
        reply = call.result()
        for index, (batch, result) in enumerate(zip(pending.batches, reply.results, strict=True)):
            if result is AppendResult.SYNCED:
                self._record_sync(batch, replica, now - pending.send_time, now)
            elif result is AppendResult.STALE_EPOCH:
                self._on_stale_epoch(batch)
            elif result is AppendResult.BELOW_FENCE:
                batch.writer.skip_ticks(reply.fence_ticks[index])
            elif node.min_priority <= batch.priority:
                # The next flush sends the batch again, to another node if there is one.
                node.late_time = now

    def _record_sync(self, batch: Batch, replica: StorageReplica, latency_s: float, now: float) -> None:
        if extent := batch.writer.record_sync(batch, replica):
            self._add_saved_bytes(batch.byte_count)
            self._on_save(batch, extent)
            return
        for other in self._pending_by_batch.get(batch, {}).values():
            unanswered_bytes = sum([pending.byte_count for pending in self._pending_by_node[other.replica.node]])
            deadline = other.send_time + LATENCY_FACTOR * latency_s
            if other.byte_count >= MIN_PROBED_BYTES:
                deadline = min(deadline, now + unanswered_bytes / MIN_LINK_BYTES_PER_S)
            deadline = max(deadline, now + self.jitter.get_allowance(now))
            if deadline < other.deadline:
                other.timer.cancel()
                other.deadline, other.timer = deadline, self._loop.call_at(deadline, self._handle_deadline, other)

    def _handle_connection_change(self, name: str) -> None:
        self.nodes[name].boot_id = None
        self._probe_node(name)
        self.schedule_flush()

    def _probe_node(self, name: str) -> None:
        if connection := self._connections.get_connection(name):
            connection.call(Append([]), STALL_TIMEOUT_S).add_done_callback(partial(self._update_node, name))

    def _update_node(self, name: str, call: asyncio.Future[AppendReply]) -> None:
        if not call.exception():
            node, reply = self.nodes[name], call.result()
            if reply.is_busy:
                self._busy_times[name] = self._reply_times[name] = self._loop.time()
                self._clear_lateness(name)
            if (node.boot_id, node.min_priority) != (reply.boot_id, reply.min_priority):
                node.boot_id, node.min_priority = reply.boot_id, reply.min_priority
                self._on_node_change()
                self.schedule_flush()
