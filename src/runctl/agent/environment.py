"""What a replica of a declared process is told about itself."""

import os
import sys
from pathlib import Path

from runctl.agent.launcher import CONTROL_FD, AgentSettings
from runctl.model.processes import ReplicaRecord
from runctl.model.spec import ClusterSpec


def build_environment(settings: AgentSettings, spec: ClusterSpec, host: str, replica: ReplicaRecord) -> dict[str, str]:
    process = replica.process
    variables = {
        "RUNCTL_CLUSTER": spec.name,
        "RUNCTL_SERVER": settings.server_name,
        "RUNCTL_HOST": host,
        "RUNCTL_PROCESS_NAME": replica.name,
        "RUNCTL_REPLICA_INDEX": str(replica.index),
        "RUNCTL_EPOCH": str(replica.epoch),
    }
    if process.follows_run_state:
        variables["RUNCTL_CONTROL_FD"] = str(CONTROL_FD)
    # As in an activated virtual environment, `python3` is the interpreter that has the SDK.
    search_path = os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()])
    return {"PATH": search_path, "PYTHONUNBUFFERED": "1", **process.environment, **variables}
