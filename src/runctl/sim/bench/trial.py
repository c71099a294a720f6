"""What every trial is given and what every trial reports."""

import math
import os
import random
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from runctl.api.schemas.slots import SlotInfo
from runctl.model.identifiers import NodeKind
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.audit.report import AuditReport
from runctl.sim.bench.experiment import Experiment
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.saves import Extremes
from runctl.sim.diagnostics import save_evidence
from runctl.sim.documents import Document
from runctl.sim.faults import FaultKind, list_process_targets
from runctl.sim.properties.headroom import check_ring_headroom

# One JSON object.
Metrics = dict[str, Any]


@dataclass(frozen=True, kw_only=True)
class TrialSettings:
    config: Document
    parent_directory: Path
    generator: random.Random
    # The length of the `noise` trial.
    duration_s: float
    # The length of a `chaos` trial.
    fault_count: int
    # The share of one core that each controller gets in a failover trial. None is unlimited.
    controller_cpu_percent: float | None
    report_progress: Callable[[str], None]
    # The dump rate as a fraction of the roofline, or 0 for the profile's own rate.
    load_fraction: float = 0.0
    # The payload rate to which the storage nodes' disks are limited together.
    roofline_bytes_per_s: float | None = None
    # If positive, this replaces `fault_count` as the length of a `chaos` trial.
    burst_count: int = 0
    # The trial's index in its benchmark.
    index: int = 0
    # In `slow-server`: what becomes slow, and whether the control plane runs. With None, the trials take turns.
    slow_resource: str | None = None
    has_control_plane: bool | None = None
    # In `real-rate`: whether a rack loses power.
    has_fault: bool = True


def limit_disk_rates(experiment: Experiment, settings: TrialSettings) -> None:
    if settings.roofline_bytes_per_s:
        targets = list_process_targets(experiment.spec, NodeKind.STORAGE)
        bytes_per_s = settings.roofline_bytes_per_s * experiment.spec.replica_count / len(targets)
        experiment.cluster.inject_fault(FaultKind.SLOW_DISK, *targets, bytes_per_s=bytes_per_s)


def compute_p99(samples: Sequence[float]) -> float:
    """Use the nearest rank, so the result for fewer than 100 samples is their maximum."""
    return sorted(samples)[math.ceil(0.99 * len(samples)) - 1]


def conclude_trial(
    experiment: Experiment,
    extremes: Extremes,
    pollers: StatusPollers,
    initial_slots: Mapping[int, SlotInfo],
    orphaned_slots: Collection[int] = (),
) -> Metrics:
    """Count the changes of owner since `initial_slots`, and audit the cluster. Keep the evidence of a failure."""
    move_counts = {
        slot: info.move_count - initial_slots[slot].move_count for slot, info in experiment.get_slots().items()
    }
    load_average = os.getloadavg()[0]
    metrics = describe_trial(experiment, extremes, pollers, audit_cluster(experiment.cluster)) | {
        "orphaned_slots": len(orphaned_slots),
        "orphan_moves": sum(move_counts[slot] for slot in orphaned_slots),
        "healthy_moves": sum(count for slot, count in move_counts.items() if slot not in orphaned_slots),
        "load_average": load_average,
    }
    if metrics["violations"] or metrics["healthy_moves"] or not metrics["audit_ok"] or int(metrics["lost_ticks"]):
        metrics["log_path"] = str(save_evidence(experiment.cluster))
    return metrics


def describe_trial(experiment: Experiment, extremes: Extremes, pollers: StatusPollers, audit: AuditReport) -> Metrics:
    """A metric is None unless the benchmark measures it."""
    return {
        "peak_unsaved_age_s": extremes.peak_unsaved_age_s,
        "min_ring_headroom_s": extremes.min_ring_headroom_s,
        "violations": check_ring_headroom(extremes.min_ring_headroom_s),
        "duplicate_fraction": experiment.meter.duplicate_fraction,
        "resume_s": None,
        "promotion_s": None,
        "settle_s": None,
        "orphaned_slots": None,
        "healthy_moves": None,
        "lost_ticks": str(audit.lost_ticks),
        "audit_ok": audit.ok,
        "audit_violations": list(map(str, audit.violations)),
        "audited_bytes": audit.compared_bytes,
        "status_requests": len(pollers.latencies_s),
        "status_errors": len(pollers.errors),
        "status_p99_s": compute_p99(pollers.latencies_s),
        "os_process_count": experiment.os_process_count,
        "has_private_network": experiment.cluster.has_private_network,
    }
