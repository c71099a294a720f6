"""Every timer of capture and healing. Those of faults follow from the flush interval and the ring, at any size."""

import math

from msgspec import Struct

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec

# The scheduling and network delay that writers allow each other and storage. A longer one costs only duplicate bytes.
JITTER_S = 0.05
# Time without any progress after which a writer reports a fault, so that its standby starts.
STALL_TIMEOUT_S = 1.0
MAX_EVICTION_TIMEOUT_S = 3.0
# The longest that a writer which cannot save the ticks in its memory delays the decision about them.
MAX_RETENTION_S = 60.0
# A writer with nothing to save checks its front-ends, and reports to its slots' other writers, only this often.
IDLE_INTERVAL_S = 0.5
# A writer calls each of its storage nodes at least this often, and is absent to one after the longer time.
WRITER_KEEPALIVE_INTERVAL_S = 2.5
WRITER_SILENCE_TIMEOUT_S = 3.5
# A writer that keeps up reports to a dormant writer this often. Two lost writers of a slot cost about this much more.
DORMANT_INTERVAL_S = 1.0
# A stall of this length changes neither health nor the active controller.
STALL_TOLERANCE_S = 0.25
MIN_HEARTBEAT_INTERVAL_S = 0.1
MIN_PROGRESS_INTERVAL_S = 0.25
# In a cell with many writers, steady ones report less often, so that it gets about this many reports.
STEADY_REPORTS_PER_S = 150
# Half of the time after which a slot without a report is `degraded`.
MAX_STEADY_PROGRESS_INTERVAL_S = 1.0
# Between two passes of background work that no save waits for, such as repair, drains and alarms.
SCAN_INTERVAL_S = 0.5
# How long the first placement of slots and processes waits for further servers to boot.
BOOT_SETTLE_S = 3.0
# For a controller's request that waits for a disk, which may be slow without having failed.
DISK_CALL_TIMEOUT_S = 30.0
# For a request for which an archiver reads a whole file.
FILE_CHECK_TIMEOUT_S = 600.0
# A timer can fire up to a millisecond early, and must not then fire again for the same period.
MIN_TIMER_DELAY_S = 0.002
# The golden ratio spreads the phases of consecutive integers evenly.
PHASE_STEP = 0.618034
CAPTURE_KINDS = (NodeKind.READOUT, NodeKind.STORAGE, NodeKind.CONTROLLER)


class Timing(Struct, frozen=True, kw_only=True):
    flush_interval_s: float
    heartbeat_interval_s: float
    progress_interval_s: float
    # Time for which a writer or storage node must have failed before it is replaced.
    eviction_timeout_s: float

    @property
    def jitter_s(self) -> float:
        """With a long flush interval, storage nodes also commit less often."""
        return max(JITTER_S, 0.4 * self.flush_interval_s)

    @property
    def standby_delay_s(self) -> float:
        """Silence of a slot's owner after which its standby starts."""
        return self.flush_interval_s + self.jitter_s

    @property
    def failure_timeout_s(self) -> float:
        """Silence after which a daemon is down. One interval precedes a stall, and two heartbeats may be lost."""
        return STALL_TOLERANCE_S + 3 * self.heartbeat_interval_s + JITTER_S

    @property
    def agent_heartbeat_interval_s(self) -> float:
        return 2 * self.heartbeat_interval_s

    @property
    def summary_interval_s(self) -> float:
        """Between two summaries of a cell in which nothing urgent happens."""
        return self.progress_interval_s / 2

    @property
    def agent_timeout_s(self) -> float:
        """For agents and archivers, a wrong suspicion costs more than a late one."""
        return max(2.0, 4 * self.agent_heartbeat_interval_s)

    @property
    def keepalive_interval_s(self) -> float:
        """For the connections to controllers. Heartbeats show failures, so pings only find a broken connection."""
        return min(2.0, 4 * self.progress_interval_s)

    def compute_report_deferral(self, writer_count: int) -> float:
        """Return the whole progress intervals that the steady writers of a cell with `writer_count` may skip."""
        interval_count = math.ceil(writer_count / STEADY_REPORTS_PER_S / self.progress_interval_s)
        max_interval_count = MAX_STEADY_PROGRESS_INTERVAL_S // self.progress_interval_s
        return max(0, min(interval_count, max_interval_count) - 1) * self.progress_interval_s

    def get_heartbeat_interval(self, kind: NodeKind) -> float:
        return self.heartbeat_interval_s if kind in CAPTURE_KINDS else self.agent_heartbeat_interval_s

    def get_suspicion_timeout(self, kind: NodeKind) -> float:
        """Return the silence after which a daemon gets no new work. It is half of what would show that it is down."""
        return (STALL_TOLERANCE_S + 3 * self.get_heartbeat_interval(kind) + JITTER_S) / 2

    def get_failure_timeout(self, kind: NodeKind) -> float:
        return self.failure_timeout_s if kind in CAPTURE_KINDS else self.agent_timeout_s


def derive_scrub_read_interval(spec: ClusterSpec) -> float:
    """Return the least time between two reads of a storage node's scrub."""
    return spec.flush_interval_s / 2


def derive_timing(spec: ClusterSpec) -> Timing:
    """Raise ValueError unless a standby saves within half of the ring."""
    progress_interval_s = max(MIN_PROGRESS_INTERVAL_S, spec.flush_interval_s)
    # If both writers of a slot fail, their successor must start within the half ring that a look-back leaves.
    eviction_timeout_s = min(MAX_EVICTION_TIMEOUT_S, 0.3 * spec.ring_depth_s)
    timing = Timing(
        flush_interval_s=spec.flush_interval_s,
        heartbeat_interval_s=max(MIN_HEARTBEAT_INTERVAL_S, spec.flush_interval_s / 2),
        progress_interval_s=progress_interval_s,
        eviction_timeout_s=max(eviction_timeout_s, 3 * progress_interval_s),
    )
    recovery_s = timing.standby_delay_s + timing.flush_interval_s
    if 2 * recovery_s > spec.ring_depth_s:
        raise ValueError(
            f"ring_depth_s={spec.ring_depth_s} is too short for flush_interval_s={spec.flush_interval_s}: "
            f"a failover takes {recovery_s:.2f} s, so ring_depth_s must be at least {2 * recovery_s:.2f}"
        )
    return timing


def derive_commit_delay(spec: ClusterSpec) -> float:
    """Return how long a small append waits for those of the cell's other writers (journal/flush-in-phase.md)."""
    return spec.flush_interval_s / 10
