"""Adds to each failure what the machine and the test's clusters were doing. On CI, only the report outlives the run."""

import os
import re
import shutil
import threading
import time
from collections import deque
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil
import pytest

from runctl.client.client import Client
from runctl.sim.diagnostics import save_evidence
from tests.support.cores import get_core_count

SAMPLE_INTERVAL_S = 1.0
MAX_SAMPLE_COUNT = 120
MAX_REPORTED_LINE_COUNT = 150
MAX_REPORTED_EVENT_COUNT = 60
MAX_LINE_LENGTH = 300
PROBLEM_PATTERN = re.compile(r" (WARNING|ERROR|CRITICAL) |Traceback|Error\b")

_MONITOR = pytest.StashKey["MachineMonitor"]()
_CLUSTER_EVIDENCE = pytest.StashKey[list]()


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
    def __init__(self, is_periodic):
        """Unless `is_periodic`, there is no thread, and one sample covers the whole test."""
        self._cores = os.sched_getaffinity(0)
        self._counters = read_counters(self._cores)
        self._lines = deque(maxlen=MAX_SAMPLE_COUNT)
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._collect_samples, daemon=True) if is_periodic else None
        if self._thread:
            self._thread.start()

    def stop(self):
        self._stopped.set()
        if self._thread:
            self._thread.join()

    def format_samples(self):
        if not self._thread:
            self._add_sample()
        header = f"cores={sorted(self._cores)}; percent of each interval that was idle/stolen/stalled on a disk:\n"
        return header + "  ".join(self._lines.copy())

    def _collect_samples(self):
        while not self._stopped.wait(SAMPLE_INTERVAL_S):
            self._add_sample()

    def _add_sample(self):
        previous, self._counters = self._counters, read_counters(self._cores)
        elapsed_s, *durations_s = (new - old for new, old in zip(self._counters, previous, strict=True))
        percentages = "/".join(f"{100 * duration_s / max(elapsed_s, 1e-6):.0f}" for duration_s in durations_s)
        self._lines.append(f"{time.strftime('%X')} {percentages}")


class ClusterEvidence:
    def __init__(self, cluster, output_directory):
        self.cluster = cluster
        self.log_path = output_directory / f"{cluster.directory.name}.log"

    def is_running(self):
        return self.cluster.layout.record_path.exists()

    def save_files(self):
        """Write the logs and the archive of traces to `output_directory`, which outlives the cluster's directory."""
        # A test can have deleted or not yet created some of the files.
        with suppress(OSError):
            if self.is_running():
                path = save_evidence(self.cluster)
                for suffix in (".log", ".tar"):
                    shutil.move(path.with_suffix(suffix), self.log_path.with_suffix(suffix))

    def describe_state(self):
        """Return the conditions, alarms and latest events, as far as an API server answers."""
        lines = []
        try:
            with Client(self.cluster.client.settings, failover_timeout_s=0) as client:
                status = client.get_status()
                lines += [f"health={status.health}", *(f"{item.key}: {item.cause}" for item in status.conditions)]
                lines += [f"alarm {item.key} is {item.state}: {item.cause}" for item in client.list_alarms()]
                events = client.list_events()[-MAX_REPORTED_EVENT_COUNT:]
                lines += [f"{item.time:%X.%f} {item.kind}: {item.message}" for item in events]
        except Exception as error:
            lines.append(f"the API did not answer: {error!r}")
        return "\n".join(line[:MAX_LINE_LENGTH] for line in lines)


def get_cluster_evidence(node):
    """Return the list with an entry for each cluster that the fixtures of a test or a module have started."""
    return node.stash.setdefault(_CLUSTER_EVIDENCE, [])


def list_problem_lines(log_path):
    """Return the latest warnings and errors of all processes. A line starts with its process, and then its time."""
    lines = [line[:MAX_LINE_LENGTH] for line in log_path.read_text().splitlines() if PROBLEM_PATTERN.search(line)]
    return sorted(lines, key=lambda line: line.partition(" ")[2])[-MAX_REPORTED_LINE_COUNT:]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    """Tests on one core start no cluster, and the simulation forks, which a thread would make unsafe."""
    item.stash[_MONITOR] = MachineMonitor(is_periodic=get_core_count(item) > 1)
    try:
        return (yield)
    finally:
        item.stash[_MONITOR].stop()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.failed and _MONITOR in item.stash:
        report.sections.append(("machine", item.stash[_MONITOR].format_samples()))
        entries = [evidence for node in item.listchain() for evidence in get_cluster_evidence(node)]
        for evidence in filter(ClusterEvidence.is_running, entries):
            evidence.save_files()
            report.sections.append((f"state of {evidence.cluster.directory}", evidence.describe_state()))
        log_paths = {evidence.log_path for evidence in entries}
        # Benchmarks and the promise check save the logs of their own clusters.
        if tmp_path := (item.funcargs or {}).get("tmp_path"):
            log_paths.update(tmp_path.glob("*.log"))
        for log_path in filter(Path.exists, sorted(log_paths)):
            report.sections.append((f"problems in {log_path}", "\n".join(list_problem_lines(log_path))))
    return report
