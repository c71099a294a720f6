"""Finds the storage nodes whose heartbeats arrive although writers cannot use them, as behind a lossy link."""

from runctl.controller.servers.membership import Membership
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.protocol.leases import ReportProgress

# Shorter than the stall timeout plus the eviction timeout, so that a nodeset is replaced before its writers are.
MAX_LATENESS_S = 2 * STALL_TIMEOUT_S


class LatenessMonitor:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        # For each writer that names late nodes: the time of its latest report, and since when it has named each.
        self._reports: dict[str, tuple[float, dict[str, float]]] = {}

    def observe_report(self, report: ReportProgress) -> None:
        membership, now = self._membership, self._membership.clock.time
        previous_time, start_times = self._reports.pop(report.writer.node, (now, {}))
        if not report.late_nodes:
            return
        # A writer whose own reports are delayed is probably the one behind the bad link.
        is_regular = now - previous_time < 2 * membership.timing.progress_interval_s
        start_times = {node: start_times.get(node, now) if is_regular else now for node in report.late_nodes}
        self._reports[report.writer.node] = now, start_times
        for member in filter(None, map(membership.members.get, start_times)):
            late_s = now - max(start_times[member.node.name], member.return_time)
            # Slow disks are compared with each other instead, because all may be slow.
            is_disk_quick = member.storage_report and member.storage_report.sync_latency_s < STALL_TIMEOUT_S / 2
            if member.is_alive and is_disk_quick and late_s > MAX_LATENESS_S:
                member.avoidance_end_time = now + membership.spec.ring_depth_s
