"""The reaper: the root of a simulated cluster's process tree. Its only job is to leave nothing behind."""

import contextlib
import os
import signal
import sys
from functools import partial

import psutil
from setproctitle import setproctitle

from runctl.api.errors import BadInputError
from runctl.node.directories import delete_directories, list_ring_directories
from runctl.node.process_tree import become_subreaper, reap_children
from runctl.sim.host.forking import fork_process
from runctl.sim.layout import ClusterLayout
from runctl.sim.processes import kill_processes

_TERMINATION_SIGNALS = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP}
_POLL_INTERVAL_S = 0.2


def run_reaper(layout: ClusterLayout) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, _TERMINATION_SIGNALS)
    setproctitle(f"runctl sim reaper {layout.directory}")
    become_subreaper()
    record = layout.read_record()
    supervisor_pid = fork_process("runctl sim supervisor", partial(_run_supervisor, layout))
    is_abandoned = False
    try:
        # The record cannot be read once the directory has been deleted, which ends the cluster too.
        with contextlib.suppress(BadInputError):
            while not is_abandoned and not signal.sigtimedwait(_TERMINATION_SIGNALS, _POLL_INTERVAL_S):
                # The parent is read first, because a creator detaches the cluster before it exits.
                parent_pid, current_record = os.getppid(), layout.read_record()
                if current_record.cluster_id != record.cluster_id or supervisor_pid in reap_children():
                    break
                is_abandoned = current_record.creator_pid not in (None, parent_pid)
    finally:
        while descendants := psutil.Process().children(recursive=True):
            kill_processes([process.pid for process in descendants])
            reap_children()
        delete_directories(list_ring_directories(layout.servers_directory / "*"))
    if is_abandoned:
        layout.delete_files(record)


def _run_supervisor(layout: ClusterLayout) -> None:
    from runctl.sim.host.supervisor import HardwareSupervisor

    HardwareSupervisor(layout).serve_requests()


if __name__ == "__main__":
    run_reaper(ClusterLayout(sys.argv[1]))
