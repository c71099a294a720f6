"""The entry point of every built-in daemon."""

import asyncio
import contextlib
import gc
import importlib
import logging
import os
import secrets
import signal
import time
from pathlib import Path

import uvloop
from setproctitle import setproctitle

from runctl.model.identifiers import Incarnation, NodeKind
from runctl.model.spec import DEFAULT_DISK_PATH, ClusterSpec, NodeSpec
from runctl.node.context import NodeContext
from runctl.node.credentials import CLUSTER_KEY_FILE, FRONTEND_KEY_FILE, read_keys
from runctl.node.directories import ROOT_DIRECTORY, resolve_node_directory
from runctl.node.files import raise_descriptor_limit
from runctl.node.memory import release_freed_memory
from runctl.node.spans import open_span_trace
from runctl.transport.tcp import FrontendNetwork, TcpNetwork
from runctl.transport.timers import derive_timer_phase

DAEMON_MODULES = {
    NodeKind.CONTROLLER: "runctl.controller.daemon",
    NodeKind.API: "runctl.api_server.daemon",
    NodeKind.ETCD: "runctl.etcd_supervisor.daemon",
    NodeKind.STORAGE: "runctl.storage.daemon",
    NodeKind.ARCHIVER: "runctl.archive.daemon",
    NodeKind.READOUT: "runctl.readout.daemon",
}
# One request can allocate several objects per slot. The default of 700 would promote them all to older generations.
CONTROL_PLANE_GC_THRESHOLD = 50_000
LOG_FORMAT = "%(asctime)s %(levelname)s %(name)s: %(message)s"
# `runctl logs` merges and selects the lines of several servers by their times.
logging.Formatter.converter = time.gmtime


def set_process_title(kind: str, name: str) -> None:
    # Without this variable, setproctitle overwrites /proc/PID/environ.
    os.environ.setdefault("SPT_NOENV", "1")
    setproctitle(f"runctl {kind} {name}")


def build_context(
    node: NodeSpec,
    spec: ClusterSpec,
    server_directory: Path,
    credentials_directory: Path,
    root_directory: Path = ROOT_DIRECTORY,
) -> NodeContext:
    directory = resolve_node_directory(node, server_directory, root_directory)
    if node.disk.path != DEFAULT_DISK_PATH and not directory.parent.is_dir():
        raise SystemExit(f"the disk path={directory.parent} is not a directory; mount the disk and create it")
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    incarnation = Incarnation(secrets.randbits(63))
    phase_s = derive_timer_phase(incarnation)
    return NodeContext(
        node=node,
        spec=spec,
        directory=directory,
        credentials_directory=credentials_directory,
        incarnation=incarnation,
        pid=os.getpid(),
        network=TcpNetwork(
            read_keys(credentials_directory / CLUSTER_KEY_FILE),
            local_hosts=node.server.hosts if node.kind is NodeKind.READOUT else (),
            listens_locally=node.kind is NodeKind.STORAGE,
            timer_phase_s=phase_s,
        ),
        frontend_network=FrontendNetwork(
            read_keys(credentials_directory / FRONTEND_KEY_FILE),
            is_relay=node.kind is NodeKind.READOUT,
            timer_phase_s=phase_s,
        ),
    )


def run_node(
    node: NodeSpec, spec: ClusterSpec, server_directory: Path, credentials_directory: Path, root_directory: Path
) -> None:
    """Run the daemon of `node` in this process until it fails or receives SIGTERM."""
    set_process_title(node.kind, node.name)
    logging.basicConfig(level=logging.INFO, format=LOG_FORMAT, force=True)
    raise_descriptor_limit()
    open_span_trace(node.name)
    # No daemon does linear algebra, and NumPy would otherwise start a thread per core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # Imports create little garbage, and collections would add a sixth to their time.
    gc.disable()
    module = importlib.import_module(DAEMON_MODULES[node.kind])
    gc.freeze()
    gc.enable()
    if node.kind in (NodeKind.CONTROLLER, NodeKind.API):
        gc.set_threshold(CONTROL_PLANE_GC_THRESHOLD)

    async def run_until_terminated() -> None:
        context = build_context(node, spec, server_directory, credentials_directory, root_directory)
        daemon = asyncio.create_task(module.run_daemon(context))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, daemon.cancel)
        memory_release = asyncio.create_task(release_freed_memory())
        with contextlib.suppress(asyncio.CancelledError):
            await daemon
        memory_release.cancel()

    uvloop.run(run_until_terminated())
