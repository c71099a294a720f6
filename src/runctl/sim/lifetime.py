"""Starts and ends the process tree of a simulated cluster."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Mapping
from functools import cache
from pathlib import Path

import psutil

from runctl.etcd_supervisor.binary import resolve_etcd_binary
from runctl.sim.errors import SimulationError
from runctl.sim.layout import ClusterLayout, ClusterRecord
from runctl.sim.processes import (
    CLUSTER_ID_VARIABLE,
    find_cluster_pids,
    is_process_alive,
    kill_processes,
    signal_processes,
)

_POLL_INTERVAL_S = 0.02
_REAPER_TIMEOUT_S = 60


@cache
def can_create_private_network() -> bool:
    probe = subprocess.run([sys.executable, "-Pm", "runctl.sim.host.network"], capture_output=True, check=False)
    return probe.returncode == 0


def start_supervisor(layout: ClusterLayout, record: ClusterRecord, extra_environment: Mapping[str, str]) -> None:
    """Return when the control socket accepts requests."""
    # etcd is provisioned here because the private network has no route to a registry.
    search_path = [Path(sys.executable).parent, resolve_etcd_binary().parent, *os.get_exec_path()]
    environment = {
        **os.environ,
        "PATH": os.pathsep.join(map(str, search_path)),
        # NumPy would start a thread for each core, and the supervisor must have only one.
        "OPENBLAS_NUM_THREADS": "1",
        # A process title would otherwise overwrite /proc/PID/environ.
        "SPT_NOENV": "1",
        CLUSTER_ID_VARIABLE: record.cluster_id,
        **extra_environment,
    }
    with layout.supervisor_log_path.open("ab") as log:
        reaper = subprocess.Popen(
            # The last argument is room for the process titles of all forks.
            [sys.executable, "-Pm", "runctl.sim.host", layout.directory, " " * 512],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env=environment,
            start_new_session=True,
        )
    threading.Thread(target=reaper.wait, daemon=True).start()
    while not layout.control_socket_path.exists():
        if reaper.returncode is not None:
            raise SimulationError(f"the simulator failed to start:\n{read_log_tail(layout.supervisor_log_path)}")
        time.sleep(_POLL_INTERVAL_S)


def end_processes(record: ClusterRecord) -> None:
    """Return when no process of the cluster is left."""
    deadline = time.monotonic() + _REAPER_TIMEOUT_S
    for reaper_pid in filter(_is_reaper, find_cluster_pids(record.cluster_id)):
        signal_processes([reaper_pid], signal.SIGTERM)
        signal_processes([reaper_pid], signal.SIGCONT)
        while is_process_alive(reaper_pid) and time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_S)
    # Only a reaper that was itself killed leaves any.
    while pids := find_cluster_pids(record.cluster_id):
        kill_processes(pids)


def read_log_tail(path: Path, line_count: int = 10) -> str:
    return "\n".join(path.read_text(errors="replace").splitlines()[-line_count:])


def _is_reaper(pid: int) -> bool:
    with contextlib.suppress(psutil.Error):
        return " ".join(psutil.Process(pid).cmdline()).startswith("runctl sim reaper ")
    return False
