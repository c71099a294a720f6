"""A plain directory stands for the delegated cgroup, so this checks what is written and not what the kernel does."""

import os

from runctl.agent.cgroups import ReplicaCgroup
from runctl.model.spec import LimitsSpec


def test_limits_become_the_control_files_of_a_child_cgroup(tmp_path):
    cgroup = ReplicaCgroup(tmp_path, "dqm-0", LimitsSpec(cpus=1.5, memory_bytes=2**30))
    cgroup.add_current_process()
    directory = tmp_path / "replica-dqm-0"
    assert {path.name: path.read_text() for path in directory.iterdir()} == {
        "cpu.max": "150000 100000",
        "memory.max": str(2**30),
        "memory.swap.max": "0",
        "memory.oom.group": "1",
        "cgroup.procs": str(os.getpid()),
    }
    for oom_count in (0, 1):
        (directory / "memory.events").write_text(f"max 7\noom {oom_count}\noom_kill 1\n")
        assert cgroup.has_exceeded_memory() == bool(oom_count)
