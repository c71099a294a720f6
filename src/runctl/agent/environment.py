"""What a replica of a declared process is told about itself."""

import os
import sys
from pathlib import Path

import msgspec

from runctl.agent.launcher import CLIENT_CONFIG_FILE, CONTROL_FD, DUMP_FD, AgentSettings
from runctl.model.frontend_settings import DIRECTORY_VARIABLE, KEY_VARIABLE
from runctl.model.processes import ReplicaRecord, format_port_variable
from runctl.model.spec import ClusterSpec
from runctl.node.credentials import CA_BUNDLE_FILE, CLUSTER_KEY_FILE, FRONTEND_KEY_FILE, read_keys
from runctl.node.directories import get_ring_directory
from runctl.node.replica_tokens import build_replica_claims, sign_replica_token


def build_environment(
    settings: AgentSettings, spec: ClusterSpec, host: str, replica: ReplicaRecord, ports: dict[str, int]
) -> dict[str, str]:
    process = replica.process
    variables = {
        "RUNCTL_CLUSTER": spec.name,
        "RUNCTL_SERVER": settings.server_name,
        "RUNCTL_HOST": host,
        "RUNCTL_PROCESS_NAME": replica.name,
        "RUNCTL_REPLICA_INDEX": str(replica.index),
        "RUNCTL_CONFIG": str(settings.get_working_directory(replica.name) / CLIENT_CONFIG_FILE),
        "RUNCTL_EPOCH": str(replica.epoch),
        "RUNCTL_DUMP_FD": str(DUMP_FD),
        **{format_port_variable(name): str(port) for name, port in ports.items()},
    }
    if process.follows_run_state:
        variables["RUNCTL_CONTROL_FD"] = str(CONTROL_FD)
    if process.is_frontend:
        variables[KEY_VARIABLE] = str((settings.credentials_directory / FRONTEND_KEY_FILE).absolute())
        variables[DIRECTORY_VARIABLE] = str(get_ring_directory(settings.server_directory, process.name))
    # As in an activated virtual environment, `python3` is the interpreter that has the SDK.
    search_path = os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()])
    return {"PATH": search_path, "PYTHONUNBUFFERED": "1", **process.environment, **variables}


def build_client_config(settings: AgentSettings, spec: ClusterSpec, replica: ReplicaRecord) -> bytes:
    """Return a client configuration whose token is valid for this epoch only. It is JSON, and so also YAML."""
    key = read_keys(settings.credentials_directory / CLUSTER_KEY_FILE)[0]
    config = {
        "endpoints": spec.list_api_endpoints(),
        "token": sign_replica_token(key, build_replica_claims(replica)),
        "ca_certificate": (settings.credentials_directory / CA_BUNDLE_FILE).read_text(),
    }
    return msgspec.json.encode(config)
