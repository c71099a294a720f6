"""Finds the storage nodes whose heartbeats arrive although writers cannot use them, as behind a lossy link."""

from runctl.controller.servers.membership import Membership
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.protocol.leases import ReportProgress

# Shorter than the stall timeout plus the eviction timeout, so that a nodeset is replaced before its writers are.
MAX_LATENESS_S = 2 * STALL_TIMEOUT_S
# A lossy link delivers a reply now and then, so each timely second cancels only this much lateness.
DECAY_RATE = 0.25


class LatenessMonitor:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        # For each writer that has named late nodes: the time of its latest report, and for how long each was late.
        self._reports: dict[str, tuple[float, dict[str, float]]] = {}

    def observe_report(self, report: ReportProgress) -> None:
        membership, now = self._membership, self._membership.clock.time
        previous_time, durations_s = self._reports.pop(report.writer.node, (now, {}))
        if not (report.late_nodes or durations_s):
            return
        # A writer whose own reports are delayed is probably the one behind the bad link.
        if (elapsed_s := now - previous_time) > 2 * membership.timing.progress_interval_s:
            elapsed_s, durations_s = 0.0, {}
        late_durations_s = {node: durations_s.get(node, -elapsed_s) + elapsed_s for node in report.late_nodes}
        decay_s = DECAY_RATE * elapsed_s
        durations_s = {node: duration_s - decay_s for node, duration_s in durations_s.items() if duration_s > decay_s}
        self._reports[report.writer.node] = now, durations_s | late_durations_s
        for member in filter(None, map(membership.members.get, late_durations_s)):
            late_s = min(late_durations_s[member.node.name], now - member.return_time)
            # Slow disks are compared with each other instead, because all may be slow.
            is_disk_quick = member.storage_report and member.storage_report.sync_latency_s < STALL_TIMEOUT_S / 2
            if member.is_alive and is_disk_quick and late_s > MAX_LATENESS_S:
                member.avoidance_end_time = now + membership.spec.ring_depth_s
