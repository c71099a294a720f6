"""Every timer of the capture path, derived from the cluster's size."""

from msgspec import Struct

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec

STALL_TOLERANCE_S = 0.25
MIN_FLUSH_INTERVAL_S = 0.1
LONG_FLUSH_INTERVAL_S = 0.5
MIN_HEARTBEAT_INTERVAL_S = 0.023
# The heartbeat rate that one controller absorbs with about a tenth of a core.
HEARTBEATS_PER_SECOND = 6000
CAPTURE_KINDS = (NodeKind.READOUT, NodeKind.STORAGE, NodeKind.CONTROLLER)


class Timing(Struct, frozen=True, kw_only=True):
    heartbeat_interval_s: float
    # Silence after which a readout process, a storage node or the active controller is replaced.
    failure_timeout_s: float
    # Agents and archivers are not on the capture path, so a wrong suspicion costs more than a late one.
    agent_heartbeat_interval_s: float
    agent_timeout_s: float
    flush_interval_s: float
    # Time without an acknowledgement after which a writer replaces a replica.
    append_timeout_s: float
    progress_interval_s: float
    # Time that a takeover waits for the old segment's replicas before it starts a spool (S6).
    seal_timeout_s: float
    # Time without progress after which a slot leaves an owner that still sends heartbeats.
    lag_timeout_s: float

    @property
    def writer_evidence_s(self) -> float:
        """The time within which storage reports every writer that is still flushing."""
        return 1.5 * self.flush_interval_s

    @property
    def rack_timeout_s(self) -> float:
        """Silence of a whole rack. Any one heartbeat ends it, so it needs no allowance for lost or late ones."""
        return max(STALL_TOLERANCE_S + 1.5 * self.heartbeat_interval_s, self.writer_evidence_s)

    @property
    def keepalive_interval_s(self) -> float:
        """For the connections to controllers. It is long enough that progress reports make pings unnecessary."""
        return min(2.0, max(1.0, 1.3 * self.progress_interval_s))

    def get_heartbeat_interval(self, kind: NodeKind) -> float:
        return self.heartbeat_interval_s if kind in CAPTURE_KINDS else self.agent_heartbeat_interval_s

    def get_failure_timeout(self, kind: NodeKind) -> float:
        return self.failure_timeout_s if kind in CAPTURE_KINDS else self.agent_timeout_s


def derive_scrub_read_interval(spec: ClusterSpec) -> float:
    """Return the least time between two reads of a storage node's scrub. It is 0 up to 40 servers."""
    return min(0.25, max(0, len(spec.servers) - 40) / 2000)


def derive_timing(spec: ClusterSpec) -> Timing:
    """Raise ValueError unless detection plus recovery fits in half of the ring."""
    server_count = len(spec.servers)
    heartbeat_interval_s = max(MIN_HEARTBEAT_INTERVAL_S, server_count / HEARTBEATS_PER_SECOND)
    # One interval precedes a stall, two heartbeats may be lost, and the rest is for scheduling delay.
    scheduling_delay_s = min(0.1, max(0.015, 2.5 * server_count / HEARTBEATS_PER_SECOND))
    failure_timeout_s = STALL_TOLERANCE_S + 3 * heartbeat_interval_s + scheduling_delay_s
    # A flush shares the wake-up of a heartbeat when its interval is a multiple of the heartbeat's.
    heartbeats_per_flush = min(3, max(1, round(LONG_FLUSH_INTERVAL_S / heartbeat_interval_s)))
    flush_interval_s = max(MIN_FLUSH_INTERVAL_S, heartbeats_per_flush * heartbeat_interval_s)
    progress_interval_s = max(0.25, server_count / 700)
    recovery_s = failure_timeout_s + flush_interval_s
    if 2 * recovery_s > spec.ring_depth_s:
        raise ValueError(
            f"ring_depth_s={spec.ring_depth_s} is too short for {server_count} servers: "
            f"a failover takes {recovery_s:.2f} s, so ring_depth_s must be at least {2 * recovery_s:.2f}"
        )
    return Timing(
        heartbeat_interval_s=heartbeat_interval_s,
        failure_timeout_s=failure_timeout_s,
        agent_heartbeat_interval_s=max(0.2, 4 * heartbeat_interval_s),
        agent_timeout_s=max(2.0, 20 * heartbeat_interval_s),
        flush_interval_s=flush_interval_s,
        # Longer than one TCP retransmission, yet early enough that replica changes reach etcd before the takeovers do.
        append_timeout_s=max(STALL_TOLERANCE_S, failure_timeout_s / 2),
        progress_interval_s=progress_interval_s,
        seal_timeout_s=3 * failure_timeout_s,
        # Two late scans can both see the one report that an owner sent during a replica change.
        lag_timeout_s=max(1.5, 4 * failure_timeout_s, 3 * progress_interval_s),
    )


def derive_commit_interval(spec: ClusterSpec) -> float:
    """Return the least time between two small data commits of a storage node. It is 0 up to 200 servers."""
    return (derive_timing(spec).flush_interval_s - MIN_FLUSH_INTERVAL_S) / 4
