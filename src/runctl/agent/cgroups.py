"""Limits that the kernel enforces, in the cgroup v2 subtree that systemd delegates to the agent."""

import contextlib
import os
from pathlib import Path

from runctl.model.spec import LimitsSpec

# The `DelegateSubgroup` of docs/processes.md. An agent that runs in any other cgroup changes none.
AGENT_SUBGROUP = "runctl-daemons"
CGROUP_ROOT = Path("/sys/fs/cgroup")
CPU_PERIOD_US = 100_000


def find_delegated_cgroup() -> Path | None:
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        if line.startswith("0::/") and line.endswith(f"/{AGENT_SUBGROUP}"):
            return (CGROUP_ROOT / line.removeprefix("0::/")).parent
    return None


class ReplicaCgroup:
    def __init__(self, parent: Path, replica_name: str, limits: LimitsSpec) -> None:
        """Create the cgroup, or raise OSError."""
        self._path = parent / f"replica-{replica_name}"
        (parent / "cgroup.subtree_control").write_text("+cpu +memory")
        self.remove()
        self._path.mkdir()
        cpu_quota = round(limits.cpus * CPU_PERIOD_US) if limits.cpus else "max"
        (self._path / "cpu.max").write_text(f"{cpu_quota} {CPU_PERIOD_US}")
        if limits.memory_bytes:
            (self._path / "memory.max").write_text(str(limits.memory_bytes))
            (self._path / "memory.oom.group").write_text("1")
            # A kernel without swap accounting lacks this file.
            with contextlib.suppress(OSError):
                (self._path / "memory.swap.max").write_text("0")

    def add_current_process(self) -> None:
        (self._path / "cgroup.procs").write_text(str(os.getpid()))

    def has_exceeded_memory(self) -> bool:
        with contextlib.suppress(OSError):
            return "oom 0" not in (self._path / "memory.events").read_text().splitlines()
        return False

    def remove(self) -> None:
        with contextlib.suppress(OSError):
            self._path.rmdir()
