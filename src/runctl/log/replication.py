"""Routes the queued batches of all the logs of one process, with one message per storage node per flush.

Time is passed in, and messages leave through an outbox; there is no I/O here. It sends where `copysets` tells it to,
from what `node_monitor` knows of the nodes.
"""

import math
from collections import defaultdict
from collections.abc import Container, Mapping
from operator import attrgetter

from msgspec import Struct

from runctl.log.batches import Batch, BatchPart, BatchQueue, Copyset, PendingAppend
from runctl.log.completion import SLOW_REPLY_S
from runctl.log.copysets import MIN_COPYSET_LIFETIME_S, CopysetChoice, choose_copyset, is_responsive, select_targets
from runctl.log.decisions import DecisionRecord
from runctl.log.node_monitor import OVERDUE_INTERVAL_COUNT, NodeMonitor, Nodeset
from runctl.log.storage_messages import (
    AppendFinished,
    NodeConnectionChanged,
    ProbeFinished,
    SendAppend,
    StorageEvent,
    StorageOutbox,
)
from runctl.log.window import SaveWindow
from runctl.log.writer import LogWriter
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Address
from runctl.model.jitter import JitterEstimator
from runctl.model.ticks import MIN_TICK, Tick, TickRange
from runctl.protocol.history import DecisionKind
from runctl.protocol.storage import Append, AppendEntry, AppendReply, AppendResult, Priority

# An append waits at least this long for a slow node before it goes to a faster one too.
MIN_RESEND_DELAY_S = 0.5
# While a copyset has a backlog, the other nodes of its nodeset are probed at most this often.
BACKLOG_PROBE_INTERVAL_S = 0.2
# A message ends at this size, or at an eighth of a larger window, because each costs several thread switches.
MAX_MESSAGE_BYTES = 4 * 2**20
# The largest message is this many times as large, so that it holds a whole grid interval of a real slot.
MAX_MESSAGE_FACTOR = 16

_get_queue = attrgetter("queue")


class ReplicationOutcome(Struct):
    """What one event from storage has shown. The writers of `saved_batches` have recorded their extents."""

    saved_batches: list[Batch] = []
    # The parts that a node has refused because their epoch is retired.
    stale_parts: list[BatchPart] = []
    # A node admits other appends than before.
    has_admission_changed: bool = False


class BatchRouter:
    """Call `run_due_work` at `deadline`."""

    def __init__(self, outbox: StorageOutbox, decisions: DecisionRecord, local_nodes: Container[str] = ()) -> None:
        """`local_nodes` names the nodes on this process's server."""
        self._outbox = outbox
        self._decisions = decisions
        self.jitter = JitterEstimator()
        self.window = SaveWindow()
        self.monitor = NodeMonitor(outbox, decisions, self.jitter, local_nodes)
        self.writers: list[LogWriter] = []
        self._rows_by_rack: Mapping[str, str] = {}
        self._choices: dict[tuple[Nodeset, Priority], CopysetChoice] = {}
        # While their nodes are quick, the choices of these keys are kept until the given time without a comparison.
        self._review_times: dict[tuple[Nodeset, Priority], float] = {}
        self._is_flush_requested = self._has_unsent_batches = False
        # The monitor's `routing_version` at the latest flush.
        self._routing_version = 0

    @property
    def deadline(self) -> float:
        return -math.inf if self._is_flush_due() else self.monitor.deadline

    @property
    def has_queued_batches(self) -> bool:
        return any(map(_get_queue, self.writers))

    def set_writers(
        self, writers: list[LogWriter], addresses: Mapping[str, Address], rows_by_rack: Mapping[str, str], now: float
    ) -> None:
        self.writers, self._rows_by_rack = writers, rows_by_rack
        self.monitor.set_leases([writer.lease for writer in writers], addresses, now)
        self._choices = {key: choice for key, choice in self._choices.items() if key[0] in self.monitor.leases}
        self._review_times.clear()
        self.request_flush()

    def request_flush(self) -> None:
        self._is_flush_requested = True

    def refresh_nodes(self, now: float) -> None:
        """Call this periodically."""
        self.monitor.refresh_nodes(self._find_alternative_nodes(now), now)
        latencies_s = [state.latency_s for state in self.monitor.assess_nodesets().values()]
        self.window.set_latency(max(latencies_s, default=0.0))

    def handle_event(self, event: StorageEvent, now: float) -> ReplicationOutcome:
        match event:
            case AppendFinished():
                return self._finish_append(event, now)
            case ProbeFinished(node, reply):
                return ReplicationOutcome(has_admission_changed=self.monitor.record_probe_reply(node, reply, now))
            case NodeConnectionChanged(node, is_connected):
                self.monitor.set_connected(node, is_connected, now)
                return ReplicationOutcome()

    def run_due_work(self, now: float, urgent_tick: Tick = MIN_TICK) -> None:
        """The ticks before `urgent_tick` have little headroom."""
        if self.monitor.deadline <= now:
            self.monitor.check_silent_nodes(now)
        if self._is_flush_due():
            if self._routing_version != self.monitor.routing_version:
                self._review_times.clear()
            self._is_flush_requested, self._routing_version = False, self.monitor.routing_version
            self._flush_batches(urgent_tick, now)

    def count_superseded_bytes(self) -> int:
        """Return the size of the batches that another writer has saved, but that still occupy this one's link.

        A batch that one node has synced waits for a slow node instead. If it counted, a healthy owner would read
        nothing for seconds, and lose its slots to its helpers.
        """
        return sum(
            batch.byte_count
            for batch, part in self._list_dequeued_batches().items()
            if not part.is_outdated and not batch.synced_replicas and self._has_responsive_appends(batch)
        )

    def _is_flush_due(self) -> bool:
        return self._is_flush_requested or self._routing_version != self.monitor.routing_version

    def _list_dequeued_batches(self) -> dict[Batch, BatchPart]:
        """Return the batches in flight that are no longer queued, each with its first part."""
        return {
            batch: batch.parts[0]
            for appends in self.monitor.appends.values()
            for append in appends
            for batch in append.batches
            if batch not in batch.parts[0].writer.queue
        }

    def _has_responsive_appends(self, batch: Batch) -> bool:
        return all(is_responsive(self.monitor.nodes[replica.node]) for replica in batch.appends)

    def _flush_batches(self, urgent_tick: Tick, now: float) -> None:
        batches = list({batch: None for queue in filter(None, map(_get_queue, self.writers)) for batch in queue})
        if not batches:
            return
        self._choose_copysets(batches, now)
        # The oldest data goes first, except that a dump with little headroom precedes every run.
        batches.sort(key=lambda batch: (not _is_urgent(batch, urgent_tick), batch.tick_range[0], -batch.priority))
        window_bytes = self.window.get_size(now)
        max_message_bytes = min(max(MAX_MESSAGE_BYTES, window_bytes / 8), MAX_MESSAGE_FACTOR * MAX_MESSAGE_BYTES)
        messages: dict[StorageReplica, list[Batch]] = {}
        message_sizes: dict[StorageReplica, int] = {}
        for batch in self._list_sendable_batches(batches, window_bytes):
            for replica in self._select_batch_targets(batch, now):
                messages.setdefault(replica, []).append(batch)
                message_sizes[replica] = message_sizes.get(replica, 0) + batch.byte_count
                if message_sizes[replica] >= max_message_bytes:
                    append = PendingAppend(replica, messages.pop(replica), message_sizes.pop(replica), now)
                    self._send_append(append, urgent_tick)
        for replica, message in messages.items():
            self._send_append(PendingAppend(replica, message, message_sizes[replica], now), urgent_tick)

    def _choose_copysets(self, batches: list[Batch], now: float) -> None:
        """A node on a lossy link raises the jitter allowance by its own late answers, which must not then excuse it."""
        completions_s, jitter_s = None, self.jitter.min_allowance_s
        for key, batch in {(batch.nodeset, batch.priority): batch for batch in batches}.items():
            previous = self._choices.get(key)
            if previous and now < self._review_times.get(key, now) and self._is_quick(previous.copyset):
                continue
            completions_s = completions_s or self.monitor.estimate_completions(now)
            self._review_times[key] = now + MIN_COPYSET_LIFETIME_S
            choice = self._choices[key] = choose_copyset(
                previous,
                batch.parts[0].lease,
                batch.priority,
                self.monitor.nodes,
                completions_s,
                jitter_s,
                now,
                self._rows_by_rack,
            )
            if choice is not previous:
                names = " ".join([replica.node for replica in choice.copyset])
                self._decisions.add_decision(DecisionKind.COPYSET_CHOSEN, batch.priority.name.lower(), names, now)
                if previous:
                    for replica in previous.copyset:
                        is_slow = completions_s[replica.node] > SLOW_REPLY_S
                        if (
                            is_slow
                            and replica not in choice.copyset
                            and not self.monitor.nodes[replica.node].is_overdue
                        ):
                            self._decisions.add_decision(DecisionKind.NODE_AVOIDED, replica.node, "slower", now)

    def _is_quick(self, copyset: list[StorageReplica]) -> bool:
        """Return whether no other copyset can be clearly faster."""
        for replica in copyset:
            node = self.monitor.nodes[replica.node]
            if not is_responsive(node) or node.transfer_s + node.disk_s > self.jitter.min_allowance_s:
                return False
        return bool(copyset) and not self.monitor.appends

    def _list_sendable_batches(self, batches: list[Batch], window_bytes: float) -> list[Batch]:
        """Return, for each nodeset, the first `window_bytes` of the sorted `batches` that have a copyset.

        The queues exceed the window after an outage of storage. The rest waits here, where urgent data can overtake it.
        Each nodeset has its own limit, so that the queue of a slow one does not delay the others.
        """
        awaited_ranges = self._list_awaited_ranges()
        sendable = []
        preceding_bytes: defaultdict[Nodeset, int] = defaultdict(int)
        for batch in batches:
            is_awaited = awaited_ranges and (batch.parts[0].writer, batch.tick_range) in awaited_ranges
            if batch.appends or (preceding_bytes[batch.nodeset] < window_bytes and not is_awaited):
                sendable.append(batch)
            if self._choices[batch.nodeset, batch.priority].copyset:
                preceding_bytes[batch.nodeset] += batch.byte_count
        self._has_unsent_batches = len(sendable) < len(batches)
        return sendable

    def _list_awaited_ranges(self) -> set[tuple[BatchQueue, TickRange]]:
        """Return the ranges that an append under an earlier lease is about to save, so they are not sent again."""
        if not self.monitor.appends:
            return set()
        return {
            (part.writer, batch.tick_range)
            for batch, part in self._list_dequeued_batches().items()
            if part.is_outdated
            and len(batch.appends) + len(batch.synced_replicas) >= batch.replica_count
            and self._has_responsive_appends(batch)
        }

    def _select_batch_targets(self, batch: Batch, now: float) -> list[StorageReplica]:
        choice = self._choices[batch.nodeset, batch.priority]
        if not batch.synced_replicas and not batch.appends:
            return choice.copyset
        awaited = [replica for replica, append in batch.appends.items() if not self._is_bypassed(append, choice, now)]
        targets = select_targets(
            choice, batch.replica_count, self.monitor.nodes, batch.synced_replicas.values(), awaited, self._rows_by_rack
        )
        return [replica for replica in targets if replica not in batch.appends]

    def _is_bypassed(self, append: PendingAppend, choice: CopysetChoice, now: float) -> bool:
        """Return whether `append` is queued on a node that the writer has left, and `choice` would clearly be sooner.

        A disk at a tenth of its rate makes progress, so it is never overdue, but it holds an append for seconds.
        A second copy uses only idle disks, because in an overload it would displace data that has none.
        """
        excess_s = now - append.send_time - MIN_RESEND_DELAY_S
        if excess_s < 0 or not choice.copyset or append.replica in choice.copyset:
            return False
        if any(self.monitor.nodes[replica.node].has_backlog for replica in choice.copyset):
            return False
        completions_s = self.monitor.estimate_completions(now)
        return all(excess_s > OVERDUE_INTERVAL_COUNT * completions_s[replica.node] for replica in choice.copyset)

    def _send_append(self, append: PendingAppend, urgent_tick: Tick) -> None:
        if append.replica.node not in self.monitor.connected_nodes:
            return
        boot_id, entries = append.replica.boot_id, []
        for batch in append.batches:
            batch.add_append(append)
            entries += [
                AppendEntry(
                    part.writer.slot, part.writer.stream, part.lease.epoch, boot_id, batch.priority, part.chunks
                )
                for part in batch.parts
            ]
        self.monitor.add_append(append)
        self._outbox.append(SendAppend(append, Append(entries, is_urgent=_is_urgent(append.batches[0], urgent_tick))))

    def _finish_append(self, event: AppendFinished, now: float) -> ReplicationOutcome:
        append, outcome = event.append, ReplicationOutcome()
        self.monitor.remove_append(append)
        if event.reply:
            outcome.has_admission_changed = self.monitor.record_append_reply(append, event.reply, now)
            self._apply_results(append, event.reply, outcome, now)
            self._is_flush_requested |= self._has_unsent_batches
        else:
            while append.batches:
                append.take_first_batch()
            if event.is_refused:
                self.monitor.avoid_node(append.replica.node, "queue_full", now)
            else:
                self.request_flush()
        self.monitor.update_deadline(append.replica.node, now)
        return outcome

    def _apply_results(
        self, append: PendingAppend, reply: AppendReply, outcome: ReplicationOutcome, now: float
    ) -> None:
        """One result can split the later batches of `append`, so each stays in it until its turn."""
        index = 0
        while append.batches:
            part_count = len(append.batches[0].parts)
            if reply.results[index : index + part_count].count(AppendResult.SYNCED) == part_count:
                self._record_sync(append.take_first_batch(), append.replica, outcome, now)
                index += part_count
            elif part_count > 1:
                append.batches[0].split_parts()
            else:
                self._record_refusal(append.take_first_batch(), append.replica.node, reply, index, outcome, now)
                index += 1

    def _record_sync(self, batch: Batch, replica: StorageReplica, outcome: ReplicationOutcome, now: float) -> None:
        if copyset := batch.record_sync(replica):
            self._record_save(batch, copyset, now)
            outcome.saved_batches.append(batch)
            return
        for other in batch.appends.values():
            if other.partner_time > now:
                # The partner's peak may stem from an outage seconds ago. If it has just synced this batch quickly, the
                # link is not what delays the other node.
                interval_s = min(self.monitor.nodes[replica.node].peak_interval_s, now - other.send_time)
                other.record_partner_sync(interval_s, now)
                self.monitor.update_deadline(other.replica.node, now)

    def _record_save(self, batch: Batch, copyset: Copyset, now: float) -> None:
        for part in batch.parts:
            part.writer.record_save(batch, part, copyset)
        self.window.record_save(batch.byte_count, now)

    def _record_refusal(
        self, batch: Batch, node: str, reply: AppendReply, index: int, outcome: ReplicationOutcome, now: float
    ) -> None:
        """`batch` has one part, whose result is at `index` in `reply`."""
        [part], result = batch.parts, reply.results[index]
        if result is AppendResult.STALE_EPOCH:
            outcome.stale_parts.append(part)
        elif result is AppendResult.BELOW_FENCE:
            part.writer.skip_ticks(reply.fence_ticks[index])
        elif self.monitor.nodes[node].min_priority <= batch.priority:
            # The next flush sends the batch again, to another node if there is one.
            self.monitor.avoid_node(node, result, now)

    def _find_alternative_nodes(self, now: float) -> set[str]:
        """Return the nodes without a fresh sample that could replace one with a backlog.

        With samples that are seconds old, many writers would move to a node that is no longer idle.
        """
        names, nodes = set(), self.monitor.nodes
        for choice in self._choices.values():
            if any(nodes[replica.node].has_backlog for replica in choice.copyset):
                for replica in choice.candidates:
                    node = nodes[replica.node]
                    if now - max(node.probe_time, node.append_time) > BACKLOG_PROBE_INTERVAL_S:
                        names.add(replica.node)
        return names


def _is_urgent(batch: Batch, urgent_tick: Tick) -> bool:
    return batch.priority is Priority.DUMP and batch.tick_range[0] < urgent_tick
