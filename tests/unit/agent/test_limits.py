"""The CPU limit of a process tree, with a clock that the test advances."""

import subprocess
import sys

import pytest

# Each line of input starts a worker that uses 0.1 s of CPU time, or ends the last one.
SERVER_PROGRAM = """
import contextlib, os, signal, sys, time

signal.signal(signal.SIGCHLD, signal.SIG_IGN)
while sys.stdin.readline():
    if (pid := os.fork()) == 0:
        while time.process_time() < 0.1:
            pass
        print(flush=True)
        signal.pause()
    sys.stdin.readline()
    os.kill(pid, signal.SIGKILL)
    with contextlib.suppress(ChildProcessError):
        os.waitpid(pid, 0)
    print(flush=True)
"""
# One worker runs between two samples, which allow 0.06 s. All end before the second full scan.
MONITOR_PROGRAM = """
import subprocess, sys
import psutil
from runctl.agent import cpu_counter
from runctl.agent.limits import LimitSampler
from runctl.model.spec import LimitsSpec

psutil.Process.send_signal = lambda process, signal_number: print(signal_number.name)
if sys.argv[1] == "sampled":
    cpu_counter._SYS_PERF_EVENT_OPEN.clear()
sampler = LimitSampler(LimitsSpec(cpus=0.6), 0)
with subprocess.Popen([sys.executable, "-Sc", sys.argv[2]], 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
    sampler.enforce_limits(0.1)
    for index in range(2, 10):
        for worker_kind in ("sampled", "brief"):
            server.stdin.write(b"\\n")
            server.stdout.readline()
            if sys.argv[1] == worker_kind:
                sampler.enforce_limits(index / 10)
"""


def is_counter_refused():
    program = "from runctl.agent.cpu_counter import CpuCounter; CpuCounter()"
    return "PermissionError" in subprocess.run([sys.executable, "-c", program], capture_output=True, text=True).stderr


@pytest.mark.parametrize("worker_kind", ["sampled", "brief"])
def test_children_that_nobody_waits_for_count_toward_the_cpu_limit(worker_kind, request):
    """Sampled workers count without a perf event too."""
    if worker_kind == "brief" and is_counter_refused():
        reason = "without perf events, limits.cpus misses children that nobody waits for, and that end within 0.1 s"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    command = [sys.executable, "-c", MONITOR_PROGRAM, worker_kind, SERVER_PROGRAM]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert result.stdout.split()[-1:] == ["SIGSTOP"]
