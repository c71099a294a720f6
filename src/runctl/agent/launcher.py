"""Turns a monitor's child into a built-in daemon or a declared process."""

import os
import shutil
import signal
import sys
import threading
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from runctl.agent.executables import ExecutionError, explain_execution_errors
from runctl.agent.monitor_protocol import Launch
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec
from runctl.node.directories import ROOT_DIRECTORY
from runctl.node.main import run_node, set_process_title
from runctl.node.spec_codec import unpack_spec

CONTROL_FD = 3
DUMP_FD = 4
CLIENT_CONFIG_FILE = "runctl-client.yaml"
FORKABLE_MODULE_PREFIX = "runctl.sdk."
# Without it, an update of the endpoints could write the previous launch's token over that of a new one.
CLIENT_CONFIG_LOCK = threading.Lock()


@dataclass(frozen=True)
class AgentSettings:
    server_name: str
    # The spec that the agent was started with, which the cached or the applied one may have superseded.
    bootstrap_spec: ClusterSpec
    server_directory: Path
    credentials_directory: Path
    root_directory: Path = ROOT_DIRECTORY
    # The start of the command with which the agent executes itself again. It is empty on a simulated server.
    program: tuple[str, ...] = ()

    def get_working_directory(self, replica_name: str) -> Path:
        return self.server_directory / "processes" / replica_name


def prepare_working_directory(settings: AgentSettings, launch: Launch) -> None:
    working_directory = settings.get_working_directory(launch.identity.name)
    working_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with CLIENT_CONFIG_LOCK:
        (working_directory / CLIENT_CONFIG_FILE).touch(mode=0o600)
        (working_directory / CLIENT_CONFIG_FILE).write_bytes(launch.client_config)


def run_process(settings: AgentSettings, launch: Launch) -> None:
    if replica := launch.identity.replica:
        os.chdir(settings.get_working_directory(replica.name))
        os.environ.update(launch.environment)
        _run_command(replica.name, replica.process.command)
        return
    spec = unpack_spec(launch.packed_spec) if launch.packed_spec else settings.bootstrap_spec
    if (spec.generation, spec.applied_time) != (launch.spec_generation, launch.spec_applied_time):
        # The cached indexes are kept, because all processes that are forked with them share their memory.
        indexes = vars(spec)
        spec = replace(spec, generation=launch.spec_generation, applied_time=launch.spec_applied_time)
        vars(spec).update(indexes)
    node = spec.nodes_by_name[launch.identity.name]
    run_node(node, spec, settings.server_directory, settings.credentials_directory, settings.root_directory)


def _run_command(replica_name: str, command: tuple[str, ...]) -> None:
    if is_preloaded_command(command):
        set_process_title(NodeKind.DECLARED, replica_name)
        sys.argv = list(command[2:])
        sys.modules[sys.argv[0]].main()
        return
    # Python ignores these signals, and an ignored signal stays ignored across exec.
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(signal_number, signal.SIG_DFL)
    try:
        with explain_execution_errors(command[0]):
            os.execvp(command[0], command)
    except ExecutionError as error:
        raise SystemExit(str(error)) from error


def is_preloaded_command(command: tuple[str, ...]) -> bool:
    """An SDK program that this interpreter has already imported needs no new interpreter."""
    if len(command) < 3 or command[1] != "-m":
        return False
    interpreter, _, module_name = command[:3]
    if not module_name.startswith(FORKABLE_MODULE_PREFIX) or not hasattr(sys.modules.get(module_name), "main"):
        return False
    path = shutil.which(interpreter)
    return path is not None and os.path.samefile(path, sys.executable)
