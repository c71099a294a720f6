"""Limits that a monitor enforces on its descendants by sampling them, which needs neither cgroups nor root."""

import contextlib
import os
import re
from pathlib import Path

import psutil

from runctl.agent.cpu_counter import CpuCounter
from runctl.agent.throttle import Throttle
from runctl.model.spec import LimitsSpec

SAMPLE_INTERVAL_S = 0.1
# A full scan for descendants reads every process of the server. The samples in between read only the new ones.
TREE_SCAN_INTERVAL_S = 1.0
# The kernel accounts CPU time in steps, so the excess can still grow at the sample after a suspension.
_MAX_GROWTH_COUNT = 2


def sum_memory_fields(content: bytes, field_pattern: bytes) -> int:
    return 1024 * sum(map(int, re.findall(rb"^(?:%b):\s+([0-9]+) kB" % field_pattern, content, re.MULTILINE)))


def read_proportional_bytes(pid: int) -> int:
    """Return the share of anonymous, shared and swapped pages. Before Linux 5.3, it includes file pages."""
    content = Path(f"/proc/{pid}/smaps_rollup").read_bytes()
    return sum_memory_fields(content, b"Pss_Anon|Pss_Shmem|SwapPss" if b"Pss_Anon:" in content else b"Pss|SwapPss")


class LimitSampler:
    """Create it before the descendants, and call `enforce_limits` at `sample_time`."""

    def __init__(self, limits: LimitsSpec, now: float) -> None:
        self._limits = limits
        self._processes: list[psutil.Process] = []
        self._seen_pids: set[int] = set()
        # The CPU time of each descendant at its latest sample, without its children, and the sum for those that ended.
        self._own_cpu_s: dict[psutil.Process, float] = {}
        self._ended_cpu_s = 0.0
        self._counter: CpuCounter | None = None
        if limits.cpus:
            with contextlib.suppress(OSError):
                self._counter = CpuCounter()
        self._throttle = Throttle()
        # By how much the tree was over its CPU time at the previous sample, and how often that excess has grown.
        self._excess_cpu_s = 0.0
        self._growth_count = 0
        # The CPU time that the tree has used, and that it may have used by now.
        self._used_cpu_s = self._allowed_cpu_s = 0.0
        self._previous_time = self._scan_time = self.sample_time = now

    def enforce_limits(self, now: float) -> bool:
        """Throttle the tree while it is over `cpus`. Return whether it exceeds `memory_bytes`."""
        self._find_descendants(now)
        if cpus := self._limits.cpus:
            self._allowed_cpu_s = min(self._allowed_cpu_s, self._used_cpu_s + cpus * SAMPLE_INTERVAL_S)
            self._allowed_cpu_s += cpus * (now - self._previous_time)
            self._used_cpu_s = max(self._used_cpu_s, self._measure_cpu_time())
            self._update_throttle(self._used_cpu_s - self._allowed_cpu_s)
        self._previous_time, self.sample_time = now, now + SAMPLE_INTERVAL_S
        limit = self._limits.memory_bytes
        return limit is not None and self._measure_memory(False) > limit and self._measure_memory(True) > limit

    def resume_tree(self) -> None:
        """Let the tree run until the next sample, so that it can handle a signal."""
        self._throttle.resume_processes()

    def _find_descendants(self, now: float) -> None:
        if now >= self._scan_time:
            self._seen_pids = set(psutil.pids())
            self._processes, self._scan_time = psutil.Process().children(recursive=True), now + TREE_SCAN_INTERVAL_S
        elif self._limits.cpus:
            previous_pids, self._seen_pids = self._seen_pids, set(psutil.pids())
            tree_pids = {os.getpid(), *(process.pid for process in self._processes)}
            for pid in sorted(self._seen_pids - previous_pids - tree_pids):
                with contextlib.suppress(psutil.Error):
                    if (process := psutil.Process(pid)).ppid() in tree_pids:
                        self._processes.append(process)
                        tree_pids.add(pid)

    def _update_throttle(self, excess_cpu_s: float) -> None:
        """Sleeping threads are suspended only if the excess keeps growing, as when they start brief children."""
        if excess_cpu_s > 0:
            self._growth_count += excess_cpu_s > self._excess_cpu_s
            self._throttle.suspend_processes(self._processes, includes_sleeping=self._growth_count > _MAX_GROWTH_COUNT)
        else:
            self._growth_count = 0
            self._throttle.resume_processes()
        self._excess_cpu_s = excess_cpu_s

    def _measure_cpu_time(self) -> float:
        """Return the highest of three lower bounds.

        The totals in /proc omit each child whose parent ignores SIGCHLD, and the samples omit the end of each child.
        The counter omits only setuid programs, but a kernel can refuse it.
        """
        total_s = os.times().children_user + os.times().children_system
        for process in self._processes:
            with contextlib.suppress(psutil.Error):
                times = process.cpu_times()
                total_s += times.user + times.system + times.children_user + times.children_system
                self._own_cpu_s[process] = times.user + times.system
        for process in self._own_cpu_s.keys() - self._processes:
            if not process.is_running():
                self._ended_cpu_s += self._own_cpu_s.pop(process)
        counted_s = self._counter.read_cpu_time() if self._counter else 0.0
        return max(total_s, self._ended_cpu_s + sum(self._own_cpu_s.values()), counted_s)

    def _measure_memory(self, divides_shared_pages: bool) -> int:
        """Mapped files are reclaimable and do not count. Dividing the pages that forks share walks the page tables."""
        total_bytes = 0
        for process in self._processes:
            size_bytes = 0
            with contextlib.suppress(OSError):
                status = Path(f"/proc/{process.pid}/status").read_bytes()
                size_bytes = sum_memory_fields(status, b"RssAnon|RssShmem|VmSwap")
                if divides_shared_pages:
                    size_bytes = min(size_bytes, read_proportional_bytes(process.pid))
            total_bytes += size_bytes
        return total_bytes
