"""One writer's estimate of how long each storage node takes to sync an append. Time is passed in; there is no I/O.

The estimate answers three questions: which copyset finishes first, when a silent node is overdue, and how much of an
append's duration is latency that a smaller window would not shorten.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from runctl.model.identifiers import Incarnation
from runctl.model.timing import JITTER_S, STALL_TIMEOUT_S
from runctl.protocol.storage import Priority

# The time constant with which a node's delays are averaged.
SMOOTHING_S = 0.5
# A node that has had no append for this long is judged as if it had never been tried.
SAMPLE_LIFETIME_S = 10.0
# A node on the writer's own server is tried again sooner, because one slow append there does not show a bad link.
LOCAL_SAMPLE_LIFETIME_S = 2.0
# With each reply, the longest recent interval between replies and the largest recent append shrink by this factor.
PEAK_DECAY = 0.8
# Small appends do not show a node's rate, so the first large one is expected to need its size at this rate.
ASSUMED_BYTES_PER_S = 60e6
# A busy node answers probes, so only this much of the wait for its disk counts in the interval between its replies.
# Otherwise a saturated node that loses power would be awaited for a second.
MAX_BUSY_INTERVAL_S = 0.1
# A request that takes longer than this can make a writer avoid its node.
SLOW_REPLY_S = 2 * JITTER_S


@dataclass(slots=True)
class NodeStatus:
    """One writer's view of a storage node."""

    # None while the node is not connected or its disk has failed.
    boot_id: Incarnation | None = None
    min_priority: Priority = Priority.RUN
    # It has made no progress for several times its usual interval, so its appends also go to a spare node.
    is_overdue: bool = False
    # It has made no progress on an append or a probe for the stall timeout.
    is_stalled: bool = False
    # It is on the writer's own server, so its appends use no link.
    is_local: bool = False
    # `AppendReply.is_busy` of its latest reply.
    is_busy: bool = False
    # The two parts of an append's duration, queues included: on the network, and inside the node.
    transfer_s: float = 0.0
    disk_s: float = 0.0
    # The same two parts without queues, from probes.
    round_trip_s: float = 0.0
    sync_latency_s: float = 0.0
    # When the node last answered an append, and a probe.
    append_time: float = -math.inf
    probe_time: float = -math.inf
    # When it last answered an append, or said that its disk is working through a backlog.
    progress_time: float = -math.inf
    peak_interval_s: float = 0.0
    peak_append_bytes: float = 0.0
    # Since its last quick append: when its first slow reply arrived, and when its latest slow request was sent.
    slow_reply_time: float = math.inf
    slow_send_time: float = -math.inf

    @property
    def is_repeatedly_slow(self) -> bool:
        """One stall delays all the requests that are open, so it takes a later one to show a lasting fault."""
        return self.slow_send_time - self.slow_reply_time >= SMOOTHING_S

    @property
    def has_backlog(self) -> bool:
        return self.is_busy and self.disk_s > JITTER_S

    def record_append(
        self, byte_count: int, send_time: float, disk_s: float, now: float, overtaken_s: float = 0.0
    ) -> None:
        """`disk_s` and `overtaken_s` are those of `AppendReply`.

        An append that older ticks have overtaken for seconds is written when the queue is nearly empty. If that wait
        counted, all of the node's writers would leave it then, and the disk would idle while the others fall behind.
        """
        interval_s = now - max(send_time, self.progress_time)
        if self.is_busy:
            interval_s = min(interval_s, now - send_time - disk_s + MAX_BUSY_INTERVAL_S)
        self.peak_interval_s = max(interval_s, PEAK_DECAY * self._get_recent_interval(now))
        self.peak_append_bytes = max(byte_count, PEAK_DECAY * self.peak_append_bytes)
        self.transfer_s = _smooth_delay(self.transfer_s, max(0.0, now - send_time - disk_s), now - self.append_time)
        self.disk_s = _smooth_delay(self.disk_s, disk_s - overtaken_s, now - self.append_time)
        self.append_time = now
        self.record_progress(now)
        if now - send_time > SLOW_REPLY_S:
            self._record_slow_reply(send_time, now)
        else:
            self.slow_reply_time = math.inf

    def record_probe(self, send_time: float, disk_s: float, sync_latency_s: float, now: float) -> None:
        self.disk_s = _smooth_delay(self.disk_s, disk_s, now - max(self.append_time, self.probe_time))
        self.round_trip_s, self.sync_latency_s, self.probe_time = now - send_time, sync_latency_s, now
        if self.round_trip_s + disk_s > SLOW_REPLY_S:
            self._record_slow_reply(send_time, now)

    def record_progress(self, now: float) -> None:
        self.progress_time = now
        self.is_overdue = self.is_stalled = False

    def record_admission(self, boot_id: Incarnation | None, min_priority: Priority, is_busy: bool) -> bool:
        """Take these fields of an `AppendReply`, and return whether the node admits other appends than before."""
        has_changed = (self.boot_id, self.min_priority) != (boot_id, min_priority)
        self.boot_id, self.min_priority, self.is_busy = boot_id, min_priority, is_busy
        return has_changed

    def record_silence(self, silent_s: float) -> None:
        self.is_stalled = silent_s > STALL_TIMEOUT_S

    def mark_overdue(self) -> None:
        self.is_overdue = True

    def has_recent_append(self, now: float) -> bool:
        return now - self.append_time < SAMPLE_LIFETIME_S

    def estimate_reply_interval(self, byte_count: int, now: float) -> float:
        """Return how long the node, if it works, is silent before it answers an append of `byte_count`."""
        interval_s = self._get_recent_interval(now)
        measured_bytes_per_s = self.peak_append_bytes / interval_s if interval_s else 0.0
        return max(interval_s, byte_count / max(measured_bytes_per_s, ASSUMED_BYTES_PER_S))

    def _record_slow_reply(self, send_time: float, now: float) -> None:
        self.slow_reply_time, self.slow_send_time = min(self.slow_reply_time, now), send_time

    def _get_recent_interval(self, now: float) -> float:
        return self.peak_interval_s if self.has_recent_append(now) else 0.0


def _smooth_delay(average_s: float, sample_s: float, elapsed_s: float) -> float:
    return sample_s + (average_s - sample_s) * math.exp(-elapsed_s / SMOOTHING_S)


def estimate_completions(nodes: Mapping[str, NodeStatus], waits_s: Mapping[str, float], now: float) -> dict[str, float]:
    """Return, by node, how long an append sent now would take. `waits_s` has the age of each oldest open request.

    Being idle is no evidence of speed. If this writer's own link is slow, the nodes in use answer late, while an idle
    node answers its probes at once. So a node that has not been tried is credited with the best transfer time of
    those that have. That does not apply to a node on the writer's own server.
    """
    stale_time = now - SAMPLE_LIFETIME_S
    transfers_s = [node.transfer_s for node in nodes.values() if node.append_time > stale_time and not node.is_local]
    best_transfer_s = min(transfers_s, default=0.0)
    completions_s = {}
    for name, node in nodes.items():
        if node.is_local and now - node.append_time > LOCAL_SAMPLE_LIFETIME_S:
            transfer_s = node.round_trip_s
        elif node.append_time > stale_time:
            transfer_s = node.transfer_s
        else:
            transfer_s = max(best_transfer_s, node.round_trip_s)
        completions_s[name] = transfer_s + node.disk_s
    for name, wait_s in waits_s.items():
        completions_s[name] = max(completions_s[name], wait_s)
    return completions_s
