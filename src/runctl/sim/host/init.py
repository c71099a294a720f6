"""The first process of a simulated machine, which is a server or a front-end. Faults never signal it.

Like a service manager, it restarts the machine's program and adopts orphans. Each server has its own, so the disk
calls of different servers are answered in parallel.
"""

import os
import select
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from runctl.node.process_tree import become_subreaper, reap_children
from runctl.sim.errors import SimulationError
from runctl.sim.host.disk import DiskFault, SimulatedDisk
from runctl.sim.host.forking import fork_process
from runctl.sim.host.linux import CLONE_NEWNET, call_libc
from runctl.sim.host.rpc import serve_call
from runctl.sim.host.wall_clock import WallClock

RESTART_DELAY_S = 0.5


@dataclass(frozen=True, kw_only=True)
class InitSettings:
    program_title: str
    program: Callable[[], object]
    log_path: Path
    cores: set[int]
    namespace_fd: int | None
    # None disables the interception of disk calls.
    disk_directory: Path | None


class Init:
    """The supervisor calls the public methods, except `run`, through the connection."""

    def __init__(self, settings: InitSettings, connection: Connection) -> None:
        self._settings = settings
        self._connection = connection
        self._is_enabled = False
        self._program_pid: int | None = None
        self._start_time = 0.0
        self._exit_count = 0
        self._clock = WallClock()
        self._disk: SimulatedDisk | None = None
        self._no_disk_reason = "it is turned off for this cluster"

    def run(self) -> None:
        become_subreaper()
        # With scheduler autogroups, all processes of a session share the CPU weight of one process.
        os.setsid()
        os.sched_setaffinity(0, self._settings.cores)
        if self._settings.namespace_fd is not None:
            call_libc("setns", self._settings.namespace_fd, CLONE_NEWNET)
        with self._settings.log_path.open("ab") as log:
            os.dup2(log.fileno(), 1)
            os.dup2(log.fileno(), 2)
        if self._settings.disk_directory:
            try:
                self._disk = SimulatedDisk(self._settings.disk_directory)
            except OSError as error:
                self._no_disk_reason = str(error)
        signal_fd, wakeup_fd = os.pipe2(os.O_NONBLOCK)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(wakeup_fd)
        handlers: dict[int, Callable[[], None]] = {
            signal_fd: lambda: self._handle_exits(signal_fd),
            self._connection.fileno(): lambda: serve_call(self._connection, self),
        }
        if self._disk:
            handlers[self._disk.listener.fd] = self._disk.serve_call
        poller = select.poll()
        for fd in handlers:
            poller.register(fd, select.POLLIN)
        while True:
            timeouts_s = (self._start_program_if_due(), self._disk.retry_delayed_calls() if self._disk else None)
            timeout_ms = min((1000 * timeout_s for timeout_s in timeouts_s if timeout_s is not None), default=None)
            for fd, _ in poller.poll(timeout_ms):
                handlers[fd]()

    def set_program_enabled(self, is_enabled: bool) -> None:
        """Start the program and keep restarting it, or stop doing so. This ends no process."""
        self._is_enabled = is_enabled
        self._start_time = 0.0
        self._start_program_if_due()

    def get_exit_count(self) -> int:
        return self._exit_count

    def set_clock_offset(self, offset_s: float) -> None:
        self._clock.set_offset(offset_s)

    def check_disk_interception(self) -> None:
        if self._disk is None:
            raise SimulationError(f"this fault needs the interception of disk calls, but {self._no_disk_reason}")

    def set_disk_faults(self, faults: list[DiskFault]) -> None:
        if self._disk:
            self._disk.faults = faults

    def drop_unsynced_writes(self) -> None:
        if self._disk:
            print(f"power loss dropped {self._disk.drop_unsynced_writes()} unsynced bytes", flush=True)

    def mark_all_synced(self, directory: Path) -> None:
        if self._disk:
            self._disk.mark_all_synced(directory)

    def _handle_exits(self, signal_fd: int) -> None:
        os.read(signal_fd, 4096)
        exit_codes = reap_children()
        if self._program_pid in exit_codes:
            print(f"{self._settings.program_title} exited with code {exit_codes[self._program_pid]}", flush=True)
            self._program_pid = None
            self._exit_count += 1
            self._start_time = time.monotonic() + RESTART_DELAY_S

    def _start_program_if_due(self) -> float | None:
        """Return the time until the next start, if one is pending."""
        if not self._is_enabled or self._program_pid is not None:
            return None
        if (remaining_s := self._start_time - time.monotonic()) > 0:
            return remaining_s
        self._program_pid = fork_process(self._settings.program_title, self._settings.program)
        return None
