"""The parent of a monitor whose process can have arbitrary descendants.

If the monitor is killed, its descendants become the reaper's children, whatever their session or environment, and
whether or not an agent is running. The reaper keeps the monitor's address bound until it has killed them all, so no
second copy of the process starts beside them.

If the reaper is killed too, the descendants have no common ancestor left. Each launch therefore has an ID, which its
processes inherit in their environment, and which stays in a file until they have all ended. The next reaper kills those
that have the ID of that file before it starts its monitor.
"""

import contextlib
import os
import socket
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import psutil

from runctl.node import process_tree
from runctl.node.main import set_process_title

KILL_INTERVAL_S = 0.01
LAUNCH_ID_VARIABLE = "RUNCTL_LAUNCH_ID"
LAUNCH_ID_FILE = ".runctl-launch-id"


def run_under_reaper(
    name: str,
    working_directory: Path,
    listener: socket.socket,
    agent: socket.socket,
    run_monitor: Callable[[Callable[[], None]], None],
) -> None:
    """Call `run_monitor` in a child. Its argument makes the reaper close its copy of `listener`."""
    reaper_end, monitor_end = socket.socketpair()
    launch_id_path = working_directory / LAUNCH_ID_FILE

    def release_address() -> None:
        with contextlib.suppress(OSError):
            launch_id_path.unlink()
        with contextlib.suppress(OSError):
            monitor_end.send(b"\0")
            monitor_end.recv(1)

    def become_monitor() -> None:
        reaper_end.close()
        os.setpgid(0, 0)
        process_tree.become_subreaper()
        run_monitor(release_address)

    set_process_title("reaper", name)
    with contextlib.suppress(OSError):
        _kill_launch(launch_id_path.read_bytes())
    os.environ[LAUNCH_ID_VARIABLE] = uuid.uuid4().hex
    # A full disk must not keep the process from running.
    with contextlib.suppress(OSError):
        launch_id_path.write_text(os.environ[LAUNCH_ID_VARIABLE])
    monitor_pid = process_tree.fork_child(become_monitor)
    monitor_end.close()
    agent.close()
    if reaper_end.recv(1):
        listener.close()
    reaper_end.close()
    os.waitpid(monitor_pid, 0)
    reap_descendants()


def _kill_launch(launch_id: bytes) -> None:
    """Kill every process that has inherited `launch_id`, and return when none is left."""
    while processes := [
        process
        for process in psutil.process_iter(["environ"])
        if (process.info["environ"] or {}).get(LAUNCH_ID_VARIABLE) == os.fsdecode(launch_id)
    ]:
        for process in processes:
            with contextlib.suppress(psutil.Error):
                process.kill()
        time.sleep(KILL_INTERVAL_S)


def reap_descendants() -> None:
    """Kill every descendant of this subreaper, and return when none is left."""
    while process_tree.has_children():
        process_tree.kill_descendants()
        time.sleep(KILL_INTERVAL_S)
        process_tree.reap_children()
