"""The CPU limit of a process tree, with a clock that the test advances."""

import subprocess
import sys

import pytest

# Each worker uses 0.1 s of CPU time between two samples, which allow 0.06 s. All end before the second full scan.
PROGRAM = """
import contextlib, os, signal, sys, time
import psutil
from runctl.agent.limits import LimitSampler
from runctl.model.spec import LimitsSpec

psutil.Process.send_signal = lambda process, signal_number: print(signal_number.name)
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
if (idle_pid := os.fork()) == 0:
    signal.pause()
sampler = LimitSampler(LimitsSpec(cpus=0.6), 0)
sampler.enforce_limits(0.1)
reader, writer = os.pipe()
for index in range(2, 10):
    if (pid := os.fork()) == 0:
        while time.process_time() < 0.1:
            pass
        os.write(writer, b"x")
        signal.pause()
    os.read(reader, 1)
    if sys.argv[1] == "sampled":
        sampler.enforce_limits(index / 10)
    os.kill(pid, signal.SIGKILL)
    with contextlib.suppress(ChildProcessError):
        os.waitpid(pid, 0)
    if sys.argv[1] == "brief":
        sampler.enforce_limits(index / 10)
os.kill(idle_pid, signal.SIGKILL)
"""


MISSED = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="limits.cpus misses children that nobody waits for, and that end within 0.1 s",
)


@pytest.mark.parametrize("worker_kind", ["sampled", pytest.param("brief", marks=MISSED)])
def test_children_that_nobody_waits_for_count_toward_the_cpu_limit(worker_kind):
    result = subprocess.run([sys.executable, "-c", PROGRAM, worker_kind], capture_output=True, text=True, check=True)
    assert result.stdout.split()[-1:] == ["SIGSTOP"]
