"""Sends the batches of all the logs of one process, with one message per storage node per flush.

It feeds every reply into the nodes' estimates (`completion`), and sends where `copysets` tells it to.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass
from functools import partial
from operator import attrgetter

from runctl.log.completion import NodeStatus, estimate_completions
from runctl.log.copysets import (
    CopysetChoice,
    NodesetState,
    assess_nodeset,
    choose_copyset,
    find_best_duration,
    is_clearly_slower,
    is_responsive,
    select_targets,
)
from runctl.log.window import SaveWindow
from runctl.log.writer import Batch, LogWriter
from runctl.model.extents import Extent, StorageReplica
from runctl.model.identifiers import Address
from runctl.model.jitter import JitterEstimator
from runctl.model.leases import Lease
from runctl.model.ticks import MIN_TICK, TickRange
from runctl.model.timing import JITTER_S, MIN_TIMER_DELAY_S, STALL_TIMEOUT_S
from runctl.protocol.storage import Append, AppendEntry, AppendReply, AppendResult, Priority
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError
from runctl.transport.network import Network
from runctl.transport.standing import StandingConnections

# A dead node's connection closes much sooner. A slow node's reply is awaited, because there may be no other node.
CALL_TIMEOUT_S = 60.0
# A node is overdue when it has been silent for this many of its expected intervals between replies.
OVERDUE_INTERVAL_COUNT = 3
# An append waits at least this long for a slow node before it goes to a faster one too.
MIN_RESEND_DELAY_S = 0.5
# An idle node is probed this often, so that the writer knows what it can reach before it needs it.
PROBE_INTERVAL_S = 2.0
# While a copyset has a backlog, the other nodes of its nodeset are probed at most this often.
BACKLOG_PROBE_INTERVAL_S = 0.2
# A message ends at this size, or at an eighth of a larger window, because each costs several thread switches.
MAX_MESSAGE_BYTES = 4 * 2**20

Nodeset = tuple[StorageReplica, ...]
# All that `assess_nodeset` reads of a node.
_get_assessed_fields = attrgetter("boot_id", "min_priority", "is_stalled", "sync_latency_s")


@dataclass(eq=False, slots=True)
class PendingAppend:
    replica: StorageReplica
    batches: list[Batch]
    byte_count: int
    send_time: float
    # When another node first synced one of the batches, and that node's interval between replies.
    partner_time: float = math.inf
    partner_interval_s: float = 0.0


class Replicator:
    def __init__(
        self,
        network: Network,
        on_save: Callable[[Batch, Extent], None],
        on_stale_epoch: Callable[[Batch], None],
        on_node_change: Callable[[], None],
        local_nodes: Container[str] = (),
        rows_by_rack: Mapping[str, str] = {},
    ) -> None:
        """`local_nodes` names the nodes on this process's server. The caller keeps `rows_by_rack` current."""
        self._rows_by_rack = rows_by_rack
        self._local_nodes = local_nodes
        self._loop = asyncio.get_running_loop()
        self._connections = StandingConnections(network, self._handle_connection_change)
        self._on_save = on_save
        self._on_stale_epoch = on_stale_epoch
        self._on_node_change = on_node_change
        self._is_flush_scheduled = False
        self._has_unsent_batches = False
        self._pending_by_batch: dict[Batch, dict[StorageReplica, PendingAppend]] = {}
        self._pending_by_node: defaultdict[str, dict[PendingAppend, None]] = defaultdict(dict)
        # By node: when its unanswered probe was sent, when it became overdue, and the timer that checks its silence.
        self._probe_times: dict[str, float] = {}
        self._overdue_times: dict[str, float] = {}
        self._silence_timers: dict[str, asyncio.TimerHandle] = {}
        # It starts the timers of the nodes that have not answered by then. Normally all have.
        self._first_check_timer: asyncio.TimerHandle | None = None
        # One lease for each nodeset in use.
        self._leases: dict[Nodeset, Lease] = {}
        self._choices: dict[tuple[Nodeset, Priority], CopysetChoice] = {}
        # The result of `assess_nodesets`, and the nodes' fields from which it was computed.
        self._nodeset_states: dict[Nodeset, NodesetState] = {}
        self._assessed_fields: list[object] | None = None
        self.jitter = JitterEstimator()
        self.window = SaveWindow()
        # Earlier ticks have little headroom.
        self.urgent_tick = MIN_TICK
        self.nodes: defaultdict[str, NodeStatus] = defaultdict(NodeStatus)
        self.writers: list[LogWriter] = []

    def set_writers(self, writers: list[LogWriter], addresses: Mapping[str, Address]) -> None:
        """Every node of every nodeset is kept connected, so that no failover has to dial."""
        self.writers = writers
        self._leases = {writer.lease.nodeset: writer.lease for writer in writers}
        self._assessed_fields = None
        self._choices = {key: choice for key, choice in self._choices.items() if key[0] in self._leases}
        replicas = dict.fromkeys(replica for nodeset in self._leases for replica in nodeset)
        names = [replica.node for replica in replicas] + [name for name, sent in self._pending_by_node.items() if sent]
        self._connections.set_addresses({name: addresses[name] for name in names if name in addresses})
        # An idle connection to a node's earlier boot may still seem open.
        for replica in replicas:
            if self.nodes[replica.node].boot_id != replica.boot_id:
                self._probe_node(replica.node)
        self.schedule_flush()

    def get_connection(self, name: str) -> Connection | None:
        return self._connections.get_connection(name)

    def assess_nodesets(self) -> Mapping[Nodeset, NodesetState]:
        fields: list[object] = list(map(_get_assessed_fields, self.nodes.values()))
        if fields != self._assessed_fields:
            self._assessed_fields = fields
            self._nodeset_states = {key: assess_nodeset(lease, self.nodes) for key, lease in self._leases.items()}
        return self._nodeset_states

    def refresh_nodes(self) -> None:
        """Call this periodically."""
        now = self._loop.time()
        waits_s, alternatives = self._measure_waits(now), self._find_alternative_nodes(now)
        for name, node in self.nodes.items():
            silent_s = min(waits_s[name], now - node.progress_time) if name in waits_s else 0.0
            node.is_stalled = silent_s > STALL_TIMEOUT_S
            if name in alternatives or self._needs_probe(node, silent_s, now):
                self._probe_node(name)
        self.window.latency_s = max([state.latency_s for state in self.assess_nodesets().values()], default=0.0)

    def estimate_append_duration(self) -> float:
        """Return how long a batch would take on the best copyset of the slowest working nodeset."""
        completions_s = self._estimate_completions(self._loop.time())
        durations_s = [
            find_best_duration(state.working_replicas, self._leases[nodeset].replica_count, completions_s)
            for nodeset, state in self.assess_nodesets().items()
            if state.has_copyset
        ]
        return max(durations_s, default=0.0)

    def list_unreachable_nodes(self) -> list[str]:
        names = {name for name, node in self.nodes.items() if node.boot_id is None or node.is_stalled}
        if not names:
            return []
        return sorted(names & {replica.node for nodeset in self._leases for replica in nodeset})

    def list_late_nodes(self) -> list[str]:
        """Return the nodes that this process avoids, because a copyset of the same nodeset is clearly faster.

        While even the best copyset has a queue, the differences between nodes show the load and not a fault.
        """
        now = self._loop.time()
        completions_s, jitter_s = self._estimate_completions(now), self.jitter.get_allowance(now)
        has_slow_node = is_clearly_slower(max(completions_s.values(), default=0.0), 0.0, jitter_s)
        names = set()
        for nodeset, state in self.assess_nodesets().items():
            working = state.working_replicas
            if len(working) == len(nodeset) and not has_slow_node:
                continue
            best_s = find_best_duration(working, self._leases[nodeset].replica_count, completions_s)
            for replica in nodeset:
                is_slow = best_s < jitter_s and is_clearly_slower(completions_s[replica.node], best_s, jitter_s)
                if working and (is_slow or replica not in working):
                    names.add(replica.node)
        return sorted(names)

    def count_superseded_bytes(self) -> int:
        """Return the size of the batches that another writer has saved, but that still occupy this one's link.

        A batch that one node has synced waits for a slow node instead. If it counted, a healthy owner would read
        nothing for seconds, and lose its slots to its helpers.
        """
        return sum(
            batch.byte_count
            for batch, appends in self._pending_by_batch.items()
            if batch not in batch.writer.queue
            and batch.lease.epoch == batch.writer.lease.epoch
            and not batch.synced_replicas
            and all(is_responsive(self.nodes[replica.node]) for replica in appends)
        )

    def schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_batches)

    def _measure_waits(self, now: float) -> dict[str, float]:
        """Return the age of the oldest unanswered append or probe of each node that has one."""
        waits_s = {name: now - send_time for name, send_time in self._probe_times.items()}
        for name, appends in self._pending_by_node.items():
            if appends:
                waits_s[name] = max(now - next(iter(appends)).send_time, waits_s.get(name, 0.0))
        return waits_s

    def _estimate_completions(self, now: float) -> dict[str, float]:
        """A busy node can leave one append waiting while it writes older ticks, so only its silence counts."""
        waits_s = self._measure_waits(now)
        for name, wait_s in waits_s.items():
            if self.nodes[name].is_busy:
                waits_s[name] = min(wait_s, now - self.nodes[name].progress_time)
        return estimate_completions(self.nodes, waits_s, now)

    def _flush_batches(self) -> None:
        self._is_flush_scheduled = False
        now = self._loop.time()
        window_bytes = self.window.get_size(now)
        batches = [batch for writer in self.writers for batch in writer.queue]
        if not batches:
            return
        self._choose_copysets(batches, now)
        max_message_bytes = min(max(MAX_MESSAGE_BYTES, window_bytes / 8), 4 * MAX_MESSAGE_BYTES)
        messages: defaultdict[StorageReplica, list[Batch]] = defaultdict(list)
        message_sizes: defaultdict[StorageReplica, int] = defaultdict(int)
        for batch in self._list_sendable_batches(batches, window_bytes):
            choice = self._choices[batch.lease.nodeset, batch.priority]
            is_new = not batch.synced_replicas and batch not in self._pending_by_batch
            for replica in choice.copyset if is_new else self._select_batch_targets(batch, choice, now):
                messages[replica].append(batch)
                message_sizes[replica] += batch.byte_count
                if message_sizes[replica] >= max_message_bytes:
                    del message_sizes[replica]
                    self._send_append(replica, messages.pop(replica))
        for replica, message in messages.items():
            self._send_append(replica, message)

    def _select_batch_targets(self, batch: Batch, choice: CopysetChoice, now: float) -> list[StorageReplica]:
        appends = self._pending_by_batch.get(batch, {})
        awaited = [replica for replica, append in appends.items() if not self._is_bypassed(append, choice, now)]
        targets = select_targets(
            choice, batch.lease.replica_count, self.nodes, batch.synced_replicas.values(), awaited, self._rows_by_rack
        )
        return [replica for replica in targets if replica not in appends]

    def _is_bypassed(self, append: PendingAppend, choice: CopysetChoice, now: float) -> bool:
        """Return whether `append` is queued on a node that the writer has left, and `choice` would clearly be sooner.

        A disk at a tenth of its rate makes progress, so it is never overdue, but it holds an append for seconds.
        A second copy uses only idle disks, because in an overload it would displace data that has none.
        """
        excess_s = now - append.send_time - MIN_RESEND_DELAY_S
        if excess_s < 0 or not choice.copyset or append.replica in choice.copyset:
            return False
        if any(self.nodes[replica.node].has_backlog for replica in choice.copyset):
            return False
        completions_s = self._estimate_completions(now)
        return all(excess_s > OVERDUE_INTERVAL_COUNT * completions_s[replica.node] for replica in choice.copyset)

    def _list_sendable_batches(self, batches: list[Batch], window_bytes: float) -> list[Batch]:
        """Return, for each nodeset, the first `window_bytes` of the queued `batches` that have a copyset.

        The queues exceed the window after an outage of storage. The rest waits here, where urgent data can overtake it.
        Each nodeset has its own limit, so that the queue of a slow one does not delay the others.
        """
        batches = sorted(batches, key=lambda batch: (not self._is_urgent(batch), batch.tick_range[0], -batch.priority))
        awaited_ranges = self._list_awaited_ranges()
        sendable = []
        preceding_bytes: defaultdict[Nodeset, int] = defaultdict(int)
        for batch in batches:
            fits_window = preceding_bytes[batch.lease.nodeset] < window_bytes
            if (
                fits_window and (batch.writer, batch.tick_range) not in awaited_ranges
            ) or batch in self._pending_by_batch:
                sendable.append(batch)
            if self._choices[batch.lease.nodeset, batch.priority].copyset:
                preceding_bytes[batch.lease.nodeset] += batch.byte_count
        self._has_unsent_batches = len(sendable) < len(batches)
        return sendable

    def _choose_copysets(self, batches: list[Batch], now: float) -> None:
        """A node on a lossy link raises the jitter allowance by its own late answers, which must not then excuse it."""
        completions_s, jitter_s = self._estimate_completions(now), self.jitter.min_allowance_s
        for key, batch in {(batch.lease.nodeset, batch.priority): batch for batch in batches}.items():
            self._choices[key] = choose_copyset(
                self._choices.get(key),
                batch.lease,
                batch.priority,
                self.nodes,
                completions_s,
                jitter_s,
                now,
                self._rows_by_rack,
            )

    def _list_awaited_ranges(self) -> set[tuple[LogWriter, TickRange]]:
        """Return the ranges that an append of an earlier epoch is about to save, so they are not sent again."""
        return {
            (batch.writer, batch.tick_range)
            for batch, appends in self._pending_by_batch.items()
            if batch.lease.epoch != batch.writer.lease.epoch
            and len(appends) + len(batch.synced_replicas) >= batch.lease.replica_count
            and all(is_responsive(self.nodes[replica.node]) for replica in appends)
        }

    def _is_urgent(self, batch: Batch) -> bool:
        """The oldest data goes first, except that a dump with little headroom precedes every run."""
        return batch.priority is Priority.DUMP and batch.tick_range[0] < self.urgent_tick

    def _send_append(self, replica: StorageReplica, batches: list[Batch]) -> None:
        byte_count = sum([batch.byte_count for batch in batches])
        connection = self._connections.select_stripe(replica.node, byte_count)
        if connection is None:
            return
        pending = PendingAppend(replica, batches, byte_count, self._loop.time())
        self._pending_by_node[replica.node][pending] = None
        entries = []
        for batch in batches:
            self._pending_by_batch.setdefault(batch, {})[replica] = pending
            slot, stream = batch.writer.slot, batch.writer.stream
            entries.append(AppendEntry(slot, stream, batch.lease.epoch, replica.boot_id, batch.priority, batch.chunks))
        request = Append(entries, is_urgent=self._is_urgent(batches[0]))
        connection.call(request, CALL_TIMEOUT_S).add_done_callback(partial(self._handle_reply, pending))
        if replica.node not in self._silence_timers:
            self._watch_silence(replica.node)

    def _watch_silence(self, name: str) -> None:
        """Call this when the node's deadline may have changed. No check is due before half of the least allowance."""
        if name in self._silence_timers:
            self._check_silence(name)
        elif self._pending_by_node[name] and self._first_check_timer is None:
            self._first_check_timer = self._loop.call_later(self.jitter.min_allowance_s / 2, self._start_silence_timers)
        elif self._first_check_timer and not self._pending_by_batch:
            self._first_check_timer.cancel()
            self._first_check_timer = None

    def _start_silence_timers(self) -> None:
        self._first_check_timer = None
        for name, appends in list(self._pending_by_node.items()):
            if appends and name not in self._silence_timers:
                self._check_silence(name)

    def _check_silence(self, name: str) -> None:
        """Probe a silent node halfway to its deadline, and mark it as overdue at the deadline.

        A node that answers the probe with a backlog has made progress. Sending its appends twice would add to an
        overload.
        """
        if timer := self._silence_timers.pop(name, None):
            timer.cancel()
        node, now = self.nodes[name], self._loop.time()
        if node.is_overdue or not self._pending_by_node[name]:
            return
        start_time, deadline = self._compute_silence_period(name, now)
        check_time = (start_time + deadline) / 2
        if now + MIN_TIMER_DELAY_S >= deadline:
            node.is_overdue, self._overdue_times[name] = True, deadline
            self.schedule_flush()
            return
        if now + MIN_TIMER_DELAY_S >= check_time:
            self._probe_node(name)
            check_time = deadline
        self._silence_timers[name] = self._loop.call_at(check_time, self._check_silence, name)

    def _compute_silence_period(self, name: str, now: float) -> tuple[float, float]:
        """Return since when the node owes a reply, and when it is overdue.

        Silence is the node's fault once another node has synced the same batch. Until then this process or its link may
        be the cause, so the node has the whole stall timeout.
        """
        node, appends = self.nodes[name], self._pending_by_node[name]
        oldest, overtaken = next(iter(appends)), min(appends, key=lambda pending: pending.partner_time)
        start_time = max(oldest.send_time, node.progress_time)
        interval_s = max(node.estimate_reply_interval(oldest.byte_count, now), overtaken.partner_interval_s)
        blame_time = max(start_time, overtaken.partner_time) + self.jitter.get_allowance(now)
        earliest_deadline = min(blame_time, start_time + STALL_TIMEOUT_S)
        return start_time, max(earliest_deadline, start_time + OVERDUE_INTERVAL_COUNT * interval_s)

    def _handle_reply(self, pending: PendingAppend, call: asyncio.Future[AppendReply]) -> None:
        replica, name, now = pending.replica, pending.replica.node, self._loop.time()
        del self._pending_by_node[name][pending]
        for batch in pending.batches:
            del self._pending_by_batch[batch][replica]
            if not self._pending_by_batch[batch]:
                del self._pending_by_batch[batch]
        if isinstance(call.exception(), RefusedError):
            # Its queue is full. The next flush prefers another node.
            self.nodes[name].is_overdue = True
        elif call.exception():
            self.schedule_flush()
        else:
            self._record_false_alarm(name, now)
            reply = call.result()
            self._update_admission(name, reply)
            self.nodes[name].record_append(pending.byte_count, pending.send_time, reply.disk_s, now, reply.overtaken_s)
            self._apply_results(pending, reply, now)
            if self._has_unsent_batches:
                self.schedule_flush()
        self._watch_silence(name)

    def _record_false_alarm(self, name: str, now: float) -> None:
        """Call this when the node has made progress."""
        if overdue_time := self._overdue_times.pop(name, None):
            self.jitter.record_late_answer(overdue_time, now)
            self.schedule_flush()

    def _apply_results(self, pending: PendingAppend, reply: AppendReply, now: float) -> None:
        node = self.nodes[pending.replica.node]
        for index, (batch, result) in enumerate(zip(pending.batches, reply.results, strict=True)):
            if result is AppendResult.SYNCED:
                self._record_sync(batch, pending.replica, now)
            elif result is AppendResult.STALE_EPOCH:
                self._on_stale_epoch(batch)
            elif result is AppendResult.BELOW_FENCE:
                batch.writer.skip_ticks(reply.fence_ticks[index])
            elif node.min_priority <= batch.priority:
                # The next flush sends the batch again, to another node if there is one.
                node.is_overdue = True

    def _record_sync(self, batch: Batch, replica: StorageReplica, now: float) -> None:
        if extent := batch.writer.record_sync(batch, replica):
            self.window.record_save(batch.byte_count, now)
            self._on_save(batch, extent)
            return
        for other in self._pending_by_batch.get(batch, {}).values():
            if other.partner_time > now:
                # The partner's peak may stem from an outage seconds ago. If it has just synced this batch quickly, the
                # link is not what delays the other node.
                interval_s = min(self.nodes[replica.node].peak_interval_s, now - other.send_time)
                other.partner_time, other.partner_interval_s = now, interval_s
                self._watch_silence(other.replica.node)

    def _handle_connection_change(self, name: str) -> None:
        self.nodes[name] = NodeStatus(min_priority=self.nodes[name].min_priority, is_local=name in self._local_nodes)
        self._probe_node(name)
        self.schedule_flush()

    def _find_alternative_nodes(self, now: float) -> set[str]:
        """Return the nodes without a fresh sample that could replace one with a backlog.

        With samples that are seconds old, many writers would move to a node that is no longer idle.
        """
        names = set()
        for choice in self._choices.values():
            if any(self.nodes[replica.node].has_backlog for replica in choice.copyset):
                for replica in choice.candidates:
                    node = self.nodes[replica.node]
                    if now - max(node.probe_time, node.append_time) > BACKLOG_PROBE_INTERVAL_S:
                        names.add(replica.node)
        return names

    def _needs_probe(self, node: NodeStatus, silent_s: float, now: float) -> bool:
        if node.boot_id is None or node.min_priority is not Priority.RUN or node.is_overdue:
            return True
        if silent_s > STALL_TIMEOUT_S / 4:
            return True
        # A quick append shows all that a probe would. A slow one does not show how much of it was spent in queues.
        is_quick = node.transfer_s + node.disk_s < JITTER_S
        return now - max(node.probe_time, node.append_time if is_quick else -math.inf) >= PROBE_INTERVAL_S

    def _probe_node(self, name: str) -> None:
        if name not in self._probe_times and (connection := self._connections.get_connection(name)):
            self._probe_times[name] = self._loop.time()
            connection.call(Append([]), CALL_TIMEOUT_S).add_done_callback(partial(self._handle_probe_reply, name))

    def _handle_probe_reply(self, name: str, call: asyncio.Future[AppendReply]) -> None:
        send_time = self._probe_times.pop(name)
        if call.exception():
            return
        node, reply, now = self.nodes[name], call.result(), self._loop.time()
        node.record_probe(send_time, reply.disk_s - reply.overtaken_s, reply.sync_latency_s, now)
        if reply.is_busy or not self._pending_by_node[name]:
            self._record_false_alarm(name, now)
            node.record_progress(now)
            self._check_silence(name)
        self._update_admission(name, reply)

    def _update_admission(self, name: str, reply: AppendReply) -> None:
        node = self.nodes[name]
        node.is_busy = reply.is_busy
        if (node.boot_id, node.min_priority) != (reply.boot_id, reply.min_priority):
            node.boot_id, node.min_priority = reply.boot_id, reply.min_priority
            self._on_node_change()
            self.schedule_flush()
