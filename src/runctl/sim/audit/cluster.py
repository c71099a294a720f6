"""The audit's entry point for a simulated cluster."""

import os
import sys

import msgspec

from runctl.sim.audit.report import AuditError, AuditReport
from runctl.sim.cluster import SimulatedCluster


def audit_cluster(cluster: SimulatedCluster) -> AuditReport:
    """The cluster may be capturing and may have faults, but etcd must have a quorum."""
    command = [sys.executable, "-P", "-m", "runctl.sim.audit", str(cluster.directory)]
    # The audit forks its workers, so NumPy must not start threads.
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    result = cluster.run_command(command, env=environment, capture_output=True, text=True)
    if result.returncode:
        raise AuditError(f"the audit did not finish: {result.stderr.strip() or f'exit code {result.returncode}'}")
    return msgspec.json.decode(result.stdout, type=AuditReport)
