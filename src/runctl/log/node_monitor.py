"""What one writer knows of its storage nodes: what each admits, and whether it answers in time. There is no I/O here.

It feeds every reply into the nodes' estimates (`completion`), probes the nodes that are idle or silent, and marks a
node as overdue at its deadline.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Mapping
from operator import attrgetter

from runctl.log.batches import PendingAppend
from runctl.log.completion import SAMPLE_LIFETIME_S, SLOW_REPLY_S, SMOOTHING_S, NodeStatus, estimate_completions
from runctl.log.copysets import NodesetState, assess_nodeset, find_best_duration, is_clearly_slower
from runctl.log.decisions import DecisionRecord
from runctl.log.storage_messages import ConnectNodes, SendProbe, StorageOutbox
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Address
from runctl.model.jitter import JitterEstimator
from runctl.model.leases import Lease
from runctl.model.timing import JITTER_S, MIN_TIMER_DELAY_S, STALL_TIMEOUT_S
from runctl.protocol.history import DecisionKind
from runctl.protocol.storage import Append, AppendReply, Priority

# A node is overdue when it has been silent for this many of its expected intervals between replies.
OVERDUE_INTERVAL_COUNT = 3
# An idle node is probed this often, so that the writer knows what it can reach before it needs it.
PROBE_INTERVAL_S = 2.0
MAX_SMALL_APPEND_BYTES = 2**17

Nodeset = tuple[StorageReplica, ...]
# All that `assess_nodeset` reads of a node.
_get_assessed_fields = attrgetter("boot_id", "min_priority", "is_stalled", "sync_latency_s")
_get_partner_time = attrgetter("partner_time")


class NodeMonitor:
    def __init__(
        self, outbox: StorageOutbox, decisions: DecisionRecord, jitter: JitterEstimator, local_nodes: Container[str]
    ) -> None:
        """`local_nodes` names the nodes on this process's server."""
        self._outbox = outbox
        self._decisions = decisions
        self._jitter = jitter
        self._local_nodes = local_nodes
        self.nodes: defaultdict[str, NodeStatus] = defaultdict(NodeStatus)
        # One lease for each nodeset in use.
        self.leases: dict[Nodeset, Lease] = {}
        self.connected_nodes: set[str] = set()
        # By node that has any: its unanswered appends, oldest first.
        self.appends: dict[str, dict[PendingAppend, None]] = {}
        # By node: when its unanswered probe was sent, when it became overdue, and when its silence is checked next.
        self._probe_times: dict[str, float] = {}
        self._overdue_times: dict[str, float] = {}
        self._check_times: dict[str, float] = {}
        # When the nodes without an entry in `_check_times` are checked. Normally all have answered by then.
        self._first_check_time = math.inf
        # The result of `assess_nodesets`, and the nodes' fields from which it was computed.
        self._nodeset_states: dict[Nodeset, NodesetState] = {}
        self._assessed_fields: list[object] | None = None
        # It increases whenever a queued batch may need another node than before.
        self.routing_version = 0

    @property
    def deadline(self) -> float:
        """The time at which `check_silent_nodes` is due."""
        return min(self._first_check_time, *self._check_times.values()) if self._check_times else self._first_check_time

    def set_leases(self, leases: Iterable[Lease], addresses: Mapping[str, Address], now: float) -> None:
        """Every node of every nodeset is kept connected, so that no failover has to dial."""
        self.leases, self._assessed_fields = {lease.nodeset: lease for lease in leases}, None
        replicas = dict.fromkeys(replica for nodeset in self.leases for replica in nodeset)
        names = [*(replica.node for replica in replicas), *self.appends]
        self._outbox.append(ConnectNodes({name: addresses[name] for name in names if name in addresses}))
        # An idle connection to a node's earlier boot may still seem open.
        for replica in replicas:
            if self.nodes[replica.node].boot_id != replica.boot_id:
                self._probe_node(replica.node, now)

    def set_connected(self, name: str, is_connected: bool, now: float) -> None:
        (self.connected_nodes.add if is_connected else self.connected_nodes.discard)(name)
        if not is_connected and any(replica.node == name for nodeset in self.leases for replica in nodeset):
            self._decisions.add_decision(DecisionKind.NODE_AVOIDED, name, "disconnected", now)
        self.nodes[name] = NodeStatus(min_priority=self.nodes[name].min_priority, is_local=name in self._local_nodes)
        self._probe_node(name, now)
        self.routing_version += 1

    def refresh_nodes(self, alternative_nodes: Collection[str], now: float) -> None:
        """Call this periodically. The `alternative_nodes` are probed in any case."""
        waits_s = self._measure_waits(now)
        for name, node in self.nodes.items():
            silent_s = min(waits_s[name], now - node.progress_time) if name in waits_s else 0.0
            node.record_silence(silent_s)
            if name in alternative_nodes or _needs_probe(node, silent_s, now):
                self._probe_node(name, now)

    def assess_nodesets(self) -> Mapping[Nodeset, NodesetState]:
        fields: list[object] = list(map(_get_assessed_fields, self.nodes.values()))
        if fields != self._assessed_fields:
            self._assessed_fields = fields
            self._nodeset_states = {key: assess_nodeset(lease, self.nodes) for key, lease in self.leases.items()}
        return self._nodeset_states

    def estimate_completions(self, now: float) -> dict[str, float]:
        """A busy node can leave one append waiting while it writes older ticks, so only its silence counts."""
        waits_s = self._measure_waits(now)
        for name, wait_s in waits_s.items():
            if self.nodes[name].is_busy:
                waits_s[name] = min(wait_s, now - self.nodes[name].progress_time)
        return estimate_completions(self.nodes, waits_s, now)

    def estimate_append_duration(self, now: float) -> float:
        """Return how long a batch would take on the best copyset of the slowest working nodeset."""
        completions_s = self.estimate_completions(now)
        durations_s = [
            find_best_duration(state.working_replicas, self.leases[nodeset].replica_count, completions_s)
            for nodeset, state in self.assess_nodesets().items()
            if state.has_copyset
        ]
        return max(durations_s, default=0.0)

    def list_unreachable_nodes(self) -> list[str]:
        names = {name for name, node in self.nodes.items() if node.boot_id is None or node.is_stalled}
        if not names:
            return []
        return sorted(names & {replica.node for nodeset in self.leases for replica in nodeset})

    def list_late_nodes(self, now: float) -> list[str]:
        """Return the nodes that this process avoids, because a copyset of the same nodeset is clearly faster.

        While even the best copyset has a queue, the differences between nodes show the load and not a fault. A node
        that has stalled once is avoided for seconds too, but there is nothing to repair.
        """
        completions_s, jitter_s = self.estimate_completions(now), self._jitter.get_allowance(now)
        # The average of a few slow appends can stay low for as long as the node is avoided, but probes go on.
        completions_s = {name: max(value, self.nodes[name].round_trip_s) for name, value in completions_s.items()}
        has_slow_node = is_clearly_slower(max(completions_s.values(), default=0.0), 0.0, jitter_s)
        names = set()
        for nodeset, state in self.assess_nodesets().items():
            working = state.working_replicas
            if len(working) == len(nodeset) and not has_slow_node:
                continue
            best_s = find_best_duration(working, self.leases[nodeset].replica_count, completions_s)
            for replica in nodeset:
                is_slow = best_s < jitter_s and is_clearly_slower(completions_s[replica.node], best_s, jitter_s)
                if working and ((is_slow and self.nodes[replica.node].is_repeatedly_slow) or replica not in working):
                    names.add(replica.node)
        return sorted(names)

    def add_append(self, append: PendingAppend) -> None:
        name = append.replica.node
        self.appends.setdefault(name, {})[append] = None
        if name not in self._check_times:
            self.update_deadline(name, append.send_time)

    def remove_append(self, append: PendingAppend) -> None:
        """Call `update_deadline` afterwards."""
        appends = self.appends[append.replica.node]
        del appends[append]
        if not appends:
            del self.appends[append.replica.node]

    def record_append_reply(self, append: PendingAppend, reply: AppendReply, now: float) -> bool:
        """Return whether the node admits other appends than before."""
        name = append.replica.node
        self._record_false_alarm(name, now)
        self._record_disk_delay(name, reply.disk_s - reply.overtaken_s, now)
        has_changed = self._record_admission(name, reply)
        self.nodes[name].record_append(append.byte_count, append.send_time, reply.disk_s, now, reply.overtaken_s)
        return has_changed

    def record_probe_reply(self, name: str, reply: AppendReply | None, now: float) -> bool:
        """`reply` is None if the probe has failed. Return whether the node admits other appends than before."""
        send_time = self._probe_times.pop(name)
        if reply is None:
            return False
        node = self.nodes[name]
        self._record_disk_delay(name, max(reply.disk_s - reply.overtaken_s, reply.sync_latency_s), now)
        node.record_probe(send_time, reply.disk_s - reply.overtaken_s, reply.sync_latency_s, now)
        if reply.is_busy or name not in self.appends:
            self._record_false_alarm(name, now)
            node.record_progress(now)
            self._check_silence(name, now)
        return self._record_admission(name, reply)

    def avoid_node(self, name: str, evidence: str, now: float) -> None:
        """Make the next flush prefer other nodes, until this one has made progress."""
        self.nodes[name].mark_overdue()
        self._decisions.add_decision(DecisionKind.NODE_AVOIDED, name, evidence, now)

    def update_deadline(self, name: str, now: float) -> None:
        """Call this when the node's deadline may have changed. No check is due before half of the least allowance."""
        if name in self._check_times:
            self._check_silence(name, now)
        elif not self.appends:
            self._first_check_time = math.inf
        elif name in self.appends and self._first_check_time == math.inf:
            self._first_check_time = now + self._jitter.min_allowance_s / 2

    def check_silent_nodes(self, now: float) -> None:
        names = [name for name, time in self._check_times.items() if time <= now]
        if self._first_check_time <= now:
            self._first_check_time = math.inf
            names += [name for name in self.appends if name not in self._check_times]
        for name in names:
            self._check_silence(name, now)

    def _check_silence(self, name: str, now: float) -> None:
        """Probe a silent node halfway to its deadline, and mark it as overdue at the deadline.

        A node that answers the probe with a backlog has made progress. Sending its appends twice would add to an
        overload.
        """
        self._check_times.pop(name, None)
        if self.nodes[name].is_overdue or name not in self.appends:
            return
        start_time, deadline = self._compute_silence_period(name, now)
        check_time = (start_time + deadline) / 2
        if now + MIN_TIMER_DELAY_S >= deadline:
            self.avoid_node(name, "overdue", now)
            self._overdue_times[name] = deadline
            self.routing_version += 1
            return
        if now + MIN_TIMER_DELAY_S >= check_time:
            self._probe_node(name, now)
            check_time = deadline
        self._check_times[name] = check_time

    def _compute_silence_period(self, name: str, now: float) -> tuple[float, float]:
        """Return since when the node owes a reply, and when it is overdue.

        Silence is the node's fault once another node has synced the same batch. Until then this process or its link may
        be the cause, so the node has the whole stall timeout.
        """
        node, appends = self.nodes[name], self.appends[name]
        oldest, overtaken = next(iter(appends)), min(appends, key=_get_partner_time)
        start_time = max(oldest.send_time, node.progress_time)
        interval_s = max(node.estimate_reply_interval(oldest.byte_count, now), overtaken.partner_interval_s)
        blame_time = max(start_time, overtaken.partner_time) + self._jitter.get_allowance(now)
        earliest_deadline = min(blame_time, start_time + STALL_TIMEOUT_S)
        return start_time, max(earliest_deadline, start_time + OVERDUE_INTERVAL_COUNT * interval_s)

    def _measure_waits(self, now: float) -> dict[str, float]:
        """Return the age of the oldest unanswered append or probe of each node that has one."""
        waits_s = {name: now - send_time for name, send_time in self._probe_times.items()}
        for name, appends in self.appends.items():
            waits_s[name] = max(now - next(iter(appends)).send_time, waits_s.get(name, 0.0))
        return waits_s

    def _record_false_alarm(self, name: str, now: float) -> None:
        """Call this when the node has made progress."""
        if overdue_time := self._overdue_times.pop(name, None):
            self._jitter.record_late_answer(overdue_time, now)
            self._decisions.add_decision(DecisionKind.NODE_RECOVERED, name, "", now)
            self.routing_version += 1

    def _record_disk_delay(self, name: str, delay_s: float, now: float) -> None:
        if delay_s > SLOW_REPLY_S:
            self._decisions.add_decision(DecisionKind.DISK_SLOW, name, "", now)

    def _record_admission(self, name: str, reply: AppendReply) -> bool:
        has_changed = self.nodes[name].record_admission(reply.boot_id, reply.min_priority, reply.is_busy)
        self.routing_version += has_changed
        return has_changed

    def _probe_node(self, name: str, now: float) -> None:
        if name not in self._probe_times and name in self.connected_nodes:
            self._probe_times[name] = now
            self._outbox.append(SendProbe(name, Append([])))


def _needs_probe(node: NodeStatus, silent_s: float, now: float) -> bool:
    if node.boot_id is None or node.min_priority is not Priority.RUN or node.is_overdue:
        return True
    if silent_s > STALL_TIMEOUT_S / 4:
        return True
    # A quick append shows all that a probe would. A slow one does not show how much of it was spent in queues.
    is_quick = node.transfer_s + node.disk_s < JITTER_S
    # A link's delay can vary widely, so a few probes may all miss the fault that one slow reply has suggested.
    # After large appends, the delay is that of a queue, which more probes would only measure.
    is_suspected = 0 <= now - node.slow_reply_time < SAMPLE_LIFETIME_S
    interval_s = SMOOTHING_S if is_suspected and node.peak_append_bytes < MAX_SMALL_APPEND_BYTES else PROBE_INTERVAL_S
    return now - max(node.probe_time, node.append_time if is_quick else -math.inf) >= interval_s
