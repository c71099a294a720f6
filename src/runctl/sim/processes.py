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
        known = self._subreapers
        self._subreapers = {key: known[key] if key in known else self._find_subreaper(key[0]) for key in keys}
        return {pid: root for (pid, _), root in self._subreapers.items() if root and root in subreaper_pids}

    def _find_subreaper(self, pid: int) -> int | None:
        ancestor_pid = pid
        while ancestor_pid > 1:
            try:
                ancestor_pid = psutil.Process(ancestor_pid).ppid()
            except psutil.AccessDenied:
                return None
            except psutil.NoSuchProcess:
                # An ancestor that has just exited has passed its children on.
                return None if ancestor_pid == pid else self._find_subreaper(pid)
            if ancestor_pid in self._subreaper_pids:
                return ancestor_pid
        return None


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
    return [
        process.pid
        for process in psutil.process_iter(["environ"])
        if (process.info["environ"] or {}).get(CLUSTER_ID_VARIABLE) == cluster_id
    ]
