"""Adds to each failure what the machine and the test's clusters were doing. On CI, only the report outlives the run."""

import os
import re
import threading
import time
from collections import deque
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil
import pytest

from runctl.sim.diagnostics import save_evidence
from tests.support.clusters import running_clusters
from tests.support.cores import get_core_count

SAMPLE_INTERVAL_S = 1.0
MAX_SAMPLE_COUNT = 120
MAX_REPORTED_LINE_COUNT = 150
MAX_LINE_LENGTH = 300
PROBLEM_PATTERN = re.compile(r" (WARNING|ERROR|CRITICAL) |Traceback|Error\b")

_MONITOR = pytest.StashKey["MachineMonitor"]()


class Counters(NamedTuple):
    """Cumulative seconds. The disk stall is the whole machine's, and the others are means over the test's cores."""

    time_s: float
    idle_s: float
    steal_s: float
    disk_stall_s: float


def read_counters(cores):
    times = [times for core, times in enumerate(psutil.cpu_times(percpu=True)) if core in cores]
    disk_stall_s = 0.0
    # Some kernels have no pressure stall information.
    with suppress(OSError):
        disk_stall_s = int(Path("/proc/pressure/io").read_text().split()[4].removeprefix("total=")) / 1e6
    idle_s, steal_s = sum(item.idle + item.iowait for item in times), sum(item.steal for item in times)
    return Counters(time.monotonic(), idle_s / len(times), steal_s / len(times), disk_stall_s)


class MachineMonitor:
    def __init__(self):
        self._cores = os.sched_getaffinity(0)
        self._lines = deque(maxlen=MAX_SAMPLE_COUNT)
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._collect_samples, daemon=True)
        self._thread.start()

    def stop(self):
        self._stopped.set()
        self._thread.join()

    def format_samples(self):
        header = f"cores={sorted(self._cores)}; percent of each second that was idle/stolen/stalled on a disk:\n"
        return header + "  ".join(self._lines.copy())

    def _collect_samples(self):
        previous = read_counters(self._cores)
        while not self._stopped.wait(SAMPLE_INTERVAL_S):
            current = read_counters(self._cores)
            elapsed_s, *durations_s = (new - old for new, old in zip(current, previous, strict=True))
            percentages = "/".join(f"{100 * duration_s / elapsed_s:.0f}" for duration_s in durations_s)
            self._lines.append(f"{time.strftime('%X')} {percentages}")
            previous = current


def list_problem_lines(log_path):
    """Return the latest warnings and errors of all processes. A line starts with its process, and then its time."""
    lines = [line[:MAX_LINE_LENGTH] for line in log_path.read_text().splitlines() if PROBLEM_PATTERN.search(line)]
    return sorted(lines, key=lambda line: line.partition(" ")[2])[-MAX_REPORTED_LINE_COUNT:]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    """Tests on one core start no cluster, and the simulation forks, which a thread would make unsafe."""
    if get_core_count(item) == 1:
        return (yield)
    item.stash[_MONITOR] = MachineMonitor()
    try:
        return (yield)
    finally:
        item.stash[_MONITOR].stop()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.failed and _MONITOR in item.stash:
        report.sections.append(("machine", item.stash[_MONITOR].format_samples()))
        for cluster in running_clusters:
            if cluster.layout.record_path.exists():
                save_evidence(cluster)
        # Benchmarks and the promise check save the logs of their own clusters.
        log_paths = {cluster.directory.with_suffix(".log") for cluster in running_clusters}
        if tmp_path := item.funcargs.get("tmp_path"):
            log_paths.update(tmp_path.glob("*.log"))
        for log_path in filter(Path.exists, sorted(log_paths)):
            report.sections.append((f"problems in {log_path}", "\n".join(list_problem_lines(log_path))))
    return report
