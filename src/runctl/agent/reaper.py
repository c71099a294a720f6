"""The parent of a monitor whose process can have arbitrary descendants.

If the monitor is killed, its descendants become the reaper's children, whatever their session or environment, and
whether or not an agent is running. The reaper keeps the monitor's address bound until it has killed them all, so no
second copy of the process starts beside them.
"""

import contextlib
import os
import socket
import time
from collections.abc import Callable

from runctl.node import process_tree
from runctl.node.main import set_process_title

KILL_INTERVAL_S = 0.01


def run_under_reaper(
    name: str, listener: socket.socket, agent: socket.socket, run_monitor: Callable[[Callable[[], None]], None]
) -> None:
    """Call `run_monitor` in a child. Its argument makes the reaper close its copy of `listener`."""
    reaper_end, monitor_end = socket.socketpair()

    def release_address() -> None:
        with contextlib.suppress(OSError):
            monitor_end.send(b"\0")
            monitor_end.recv(1)

    def become_monitor() -> None:
        reaper_end.close()
        os.setpgid(0, 0)
        process_tree.become_subreaper()
        run_monitor(release_address)

    set_process_title("reaper", name)
    monitor_pid = process_tree.fork_child(become_monitor)
    monitor_end.close()
    agent.close()
    if reaper_end.recv(1):
        listener.close()
    reaper_end.close()
    os.waitpid(monitor_pid, 0)
    reap_descendants()


def reap_descendants() -> None:
    """Kill every descendant of this subreaper, and return when none is left."""
    while process_tree.has_children():
        process_tree.kill_descendants()
        time.sleep(KILL_INTERVAL_S)
        process_tree.reap_children()
