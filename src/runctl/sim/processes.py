"""Finds, describes and signals the OS processes of a simulated cluster, using only /proc."""

import contextlib
import os
import signal
import time
from collections.abc import Collection, Iterable
from dataclasses import dataclass

import psutil

# In the environment of every process of a simulated cluster.
CLUSTER_ID_VARIABLE = "RUNCTL_SIM_CLUSTER_ID"
_POLL_INTERVAL_S = 0.005


@dataclass(frozen=True, kw_only=True)
class SimulatedProcess:
    pid: int
    name: str
    # A NodeKind, "frontend", or "helper" for an auxiliary process of one of those.
    kind: str
    server: str | None
    rack: str | None


class ProcessTable:
    """Lists the descendants of subreapers. A process never leaves its subreaper, so each one is looked up once."""

    def __init__(self, subreaper_pids: Iterable[int]) -> None:
        self._subreaper_pids = set(subreaper_pids)
        # The key includes the inode of /proc/PID, which differs when a PID is reused.
        self._subreapers: dict[tuple[int, int], int | None] = {}

    def list_descendants(self, subreaper_pids: Collection[int]) -> dict[int, int]:
        """Return the nearest subreaper of each process for which that is one of `subreaper_pids`."""
        with os.scandir("/proc") as entries:
            keys = [(int(entry.name), entry.inode()) for entry in entries if entry.name.isdigit()]
        roots = {key[0]: self._subreapers[key] for key in keys if key in self._subreapers}
        self._subreapers = {key: self._find_subreaper(key[0], roots) for key in keys}
        return {pid: root for (pid, _), root in self._subreapers.items() if root and root in subreaper_pids}

    def _find_subreaper(self, pid: int, known_roots: dict[int, int | None]) -> int | None:
        while pid not in known_roots:
            parent_pid = _read_parent_pid(pid)
            if not parent_pid or parent_pid in self._subreaper_pids:
                known_roots[pid] = parent_pid or None
            # A parent that has just exited has passed its children on.
            elif (root := self._find_subreaper(parent_pid, known_roots)) or parent_pid == _read_parent_pid(pid):
                known_roots[pid] = root
        return known_roots[pid]


def _read_parent_pid(pid: int) -> int:
    """Return 0 if the process is gone. psutil takes several times as long, which would delay a fault."""
    try:
        with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
            return int(file.read(256).rpartition(b")")[2].split()[1])
    except OSError:
        return 0


def signal_processes(pids: Iterable[int], signal_number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def is_process_alive(pid: int) -> bool:
    try:
        process = psutil.Process(pid)
        # The main thread becomes a zombie while other threads may still be inside a write.
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


def kill_processes(pids: Collection[int]) -> None:
    """Send SIGKILL to `pids` and wait until they have exited."""
    signal_processes(pids, signal.SIGKILL)
    for pid in pids:
        while is_process_alive(pid):
            time.sleep(_POLL_INTERVAL_S)


def find_cluster_pids(cluster_id: str) -> list[int]:
    """Find a cluster's processes by their environment, which works even if the simulator's own processes are gone."""
    variable, pids = f"{CLUSTER_ID_VARIABLE}={cluster_id}".encode(), []
    for pid in psutil.pids():
        with contextlib.suppress(OSError), open(f"/proc/{pid}/environ", "rb", buffering=0) as file:
            if variable in file.read().split(b"\0"):
                pids.append(pid)
    return pids
