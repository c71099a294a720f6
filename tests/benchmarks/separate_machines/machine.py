"""The processes of one machine in a trial, and its counters."""

import os
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import psutil

from runctl.node.process_tree import become_subreaper
from runctl.node.spans import SPAN_DIRECTORY_VARIABLE
from runctl.readout.trace import TRACE_DIRECTORY_VARIABLE

SAMPLE_INTERVAL_S = 0.25
CPU_FIELDS = ("user", "nice", "system", "softirq", "irq", "steal", "iowait", "idle")
SAMPLED_KINDS = ("readout", "storage")


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0.0, wall_time - time.time()))


def signal_processes(processes: list[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


class Machine:
    """Owns the descendants of this process."""

    def __init__(self, host: str, directory: Path) -> None:
        become_subreaper()
        self.directory = directory
        self.samples: list[dict[str, float]] = []
        self._known_processes: set[psutil.Process] = set()
        self._stopped = threading.Event()
        self._sampler = threading.Thread(target=self._collect_samples, daemon=True)
        interfaces = [
            name
            for name, addresses in psutil.net_if_addrs().items()
            if any(address.family == socket.AF_INET and address.address == host for address in addresses)
        ]
        self._interface = interfaces[0] if interfaces else "lo"

    def start_command(self, *arguments: object) -> subprocess.Popen:
        variables = dict.fromkeys((TRACE_DIRECTORY_VARIABLE, SPAN_DIRECTORY_VARIABLE), str(self.directory))
        with (self.directory / "commands.log").open("ab") as log:
            command = [sys.executable, "-m", "runctl", *map(str, arguments)]
            return subprocess.Popen(command, env=os.environ | variables, stdout=log, stderr=log)

    def run_command(self, *arguments: object) -> None:
        if exit_code := self.start_command(*arguments).wait():
            raise RuntimeError(f"runctl {arguments} exited with {exit_code}; see commands.log")

    def list_processes(self, *kinds: str) -> list[psutil.Process]:
        """Return the daemons whose title has one of `kinds`, with their children, or all processes without `kinds`."""
        self._known_processes.update(psutil.Process().children(recursive=True))
        if not kinds:
            return list(self._known_processes)
        titles, processes = tuple(f"runctl {kind} " for kind in kinds), []
        for process in self._known_processes:
            with suppress(psutil.NoSuchProcess):
                if " ".join(process.cmdline()).startswith(titles):
                    processes += [process, *process.children(recursive=True)]
        return processes

    def kill_processes(self) -> None:
        signal_processes(self.list_processes(), signal.SIGSTOP)
        signal_processes(self.list_processes(), signal.SIGKILL)

    def start_sampling(self) -> None:
        self._sampler.start()

    def stop_sampling(self) -> None:
        self._stopped.set()
        self._sampler.join()

    def _collect_samples(self) -> None:
        daemons = {kind: processes[0] for kind in SAMPLED_KINDS if (processes := self.list_processes(kind))}
        while not self._stopped.wait(SAMPLE_INTERVAL_S):
            cpu, network = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[self._interface]
            sample = {"time": time.time(), "sent": network.bytes_sent, "received": network.bytes_recv}
            sample |= {field: getattr(cpu, field) for field in CPU_FIELDS}
            for kind, process in daemons.items():
                with suppress(psutil.NoSuchProcess):
                    sample[kind] = sum(process.cpu_times()[:2])
            self.samples.append(sample)
