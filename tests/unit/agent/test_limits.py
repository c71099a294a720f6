"""The limits of a process tree. Each monitor is a process of its own, because it limits all its descendants."""

import signal
import subprocess
import sys
import uuid

import pytest

from runctl.agent import cpu_counter, reaper, throttle
from runctl.agent.throttle import can_trace_children
from runctl.install.doctor import Verdict, check_cpu_limits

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
from runctl.agent import cpu_counter
from runctl.agent.limits import LimitSampler
from runctl.agent.throttle import Throttle
from runctl.model.spec import LimitsSpec

Throttle.suspend_processes = lambda *_, **__: print(f"suspended-{index}")
if sys.argv[3] == "False":
    cpu_counter._SYS_PERF_EVENT_OPEN.clear()
sampler = LimitSampler(LimitsSpec(cpus=0.6), 0)
with subprocess.Popen([sys.executable, "-Sc", sys.argv[2]], 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
    sampler.enforce_limits((index := 1) / 10)
    for index in range(2, 10):
        for worker_kind in ("sampled", "brief"):
            server.stdin.write(b"\\n")
            server.stdout.readline()
            if sys.argv[1] == worker_kind:
                sampler.enforce_limits(index / 10)
"""
# It prints the exit code and the CPU time of the command, and for how long that ran.
REAL_TIME_MONITOR_PROGRAM = """
import os, sys, time
from runctl.agent import throttle
from runctl.agent.limits import LimitSampler
from runctl.model.spec import LimitsSpec
from runctl.node.process_tree import reap_children

if os.environ.get("REFUSES_PTRACE"):
    throttle._ptrace = lambda *_: -1
sampler = LimitSampler(LimitsSpec(cpus=0.2), start_time := time.monotonic())
pid = os.spawnvp(os.P_NOWAIT, sys.argv[1], sys.argv[1:])
while (exit_code := reap_children().get(pid)) is None:
    time.sleep(0.1)
    sampler.enforce_limits(time.monotonic())
print(exit_code, os.times().children_user + os.times().children_system, time.monotonic() - start_time)
"""
SPIN_PROGRAM = """
import time
while time.process_time() < 1:
    pass
"""
# No signal may arrive but the program's own, and none of those may be lost.
SIGNAL_PROGRAM = """
import os, signal, sys, time

for signal_number in (signal.SIGCONT, signal.SIGTRAP):
    signal.signal(signal_number, lambda *_: os._exit(1))
received = []
signal.signal(signal.SIGUSR1, lambda *_: received.append(True))
while time.process_time() < 1:
    signal.raise_signal(signal.SIGUSR1)
    received.pop()
"""
STOPPED_CHILD_PROGRAM = f"""
import os, signal

if (pid := os.fork()) == 0:
    signal.raise_signal(signal.SIGSTOP)
    os._exit(0)
{SPIN_PROGRAM}
os.kill(pid, signal.SIGKILL)
assert os.waitpid(pid, 0)[1] == signal.SIGKILL
"""
BRIEF_CHILDREN_PROGRAM = """
import os, time

for _ in range(150):
    if os.fork() == 0:
        while time.process_time() < 0.01:
            pass
        os._exit(0)
    time.sleep(0.02)
for _ in range(150):
    os.wait()
"""
# Four forks share 60 MB of anonymous memory, and map 200 MB of the given kind.
MEMORY_PROGRAM = """
import mmap, os, signal, sys

table = b"x" * 60_000_000
with open(sys.argv[2], "rb") as file:
    mapping = mmap.mmap(-1 if sys.argv[1] == "shared" else file.fileno(), 200_000_000, prot=mmap.PROT_READ)
os.fork(), os.fork()
mapping[::4096]
os.write(1, b"x")
sys.stdin.read()
"""
MEMORY_MONITOR_PROGRAM = """
import subprocess, sys
from runctl.agent.limits import LimitSampler
from runctl.model.spec import LimitsSpec

with subprocess.Popen([sys.executable, "-Sc", *sys.argv[1:]], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as tree:
    assert tree.stdout.read(4) == b"xxxx"
    print(LimitSampler(LimitsSpec(memory_bytes=150_000_000), 0).enforce_limits(0))
"""

requires_ptrace = pytest.mark.skipif(not can_trace_children(), reason="the kernel refuses ptrace")


def run_program(source, *arguments):
    command = [sys.executable, "-c", source, *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.split()


def check_throttled_command(*command):
    """The command needs at least 1 s of CPU time. Its last samples may overshoot."""
    exit_code, cpu_s, duration_s = map(float, run_program(REAL_TIME_MONITOR_PROGRAM, *command)[-3:])
    assert exit_code == 0
    assert 0.9 < cpu_s < 0.2 * duration_s + 0.5


@pytest.mark.parametrize(
    ("worker_kind", "has_counter", "is_throttled"),
    [("sampled", False, True), ("brief", True, True), ("brief", False, False)],
)
def test_children_that_nobody_waits_for_count_unless_they_are_brief_and_perf_events_are_refused(
    worker_kind, has_counter, is_throttled
):
    if has_counter and "perf" in check_cpu_limits().detail:
        pytest.skip("the kernel refuses perf events")
    output = run_program(MONITOR_PROGRAM, worker_kind, SERVER_PROGRAM, has_counter)
    assert output[-1:] == (["suspended-9"] if is_throttled else [])


@pytest.mark.xfail(
    reason="without perf events, no sample sees a child that ends within 0.1 s and that nobody waits for",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the process tree is not throttled"),
)
def test_brief_children_that_nobody_waits_for_count_although_perf_events_are_refused():
    output = run_program(MONITOR_PROGRAM, "brief", SERVER_PROGRAM, False)
    assert output[-1:] == ["suspended-9"], "the process tree is not throttled"


def test_doctor_warns_of_refused_perf_events_and_of_refused_ptrace(monkeypatch):
    monkeypatch.setattr(cpu_counter, "_SYS_PERF_EVENT_OPEN", {})
    monkeypatch.setattr(throttle, "_ptrace", lambda *_: -1)
    check = check_cpu_limits()
    assert check.result is Verdict.WARNING
    assert "kernel.perf_event_paranoid" in check.detail and "kernel.yama.ptrace_scope" in check.detail


@requires_ptrace
def test_a_shell_with_job_control_does_not_see_the_throttling_of_its_job():
    check_throttled_command("bash", "-c", 'set -m; "$0" -Sc "$1" & fg %1', sys.executable, SPIN_PROGRAM)


@requires_ptrace
@pytest.mark.parametrize(
    "source", [SIGNAL_PROGRAM, STOPPED_CHILD_PROGRAM, BRIEF_CHILDREN_PROGRAM], ids=["signals", "stopped", "brief"]
)
def test_throttling_only_slows_a_program(source):
    check_throttled_command(sys.executable, "-Sc", source)


def test_a_process_that_cannot_be_traced_is_throttled_too(monkeypatch):
    monkeypatch.setenv("REFUSES_PTRACE", "1")
    check_throttled_command(sys.executable, "-Sc", SPIN_PROGRAM)


@pytest.mark.parametrize(("mapping_kind", "is_exceeded"), [("file", False), ("shared", True)])
def test_shared_memory_counts_once_and_a_mapped_file_does_not_count(mapping_kind, is_exceeded, tmp_path):
    if mapping_kind == "file" and b"tmpfs" in subprocess.check_output(["stat", "-f", "-c%T", tmp_path]):
        pytest.skip("a file on tmpfs is shared memory")
    with (path := tmp_path / "mapped").open("wb") as file:
        file.truncate(200_000_000)
    assert run_program(MEMORY_MONITOR_PROGRAM, MEMORY_PROGRAM, mapping_kind, path) == [str(is_exceeded)]


def test_next_reaper_ends_only_the_descendants_that_have_kept_their_environment():
    launch_id, command = uuid.uuid4().hex, [sys.executable, "-Sc", "import sys; print(flush=True); sys.stdin.read()"]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        subprocess.Popen(command, env={reaper.LAUNCH_ID_VARIABLE: launch_id}, **options) as marked,
        subprocess.Popen(command, env={}, **options) as cleared,
    ):
        assert marked.stdout.readline() and cleared.stdout.readline()
        reaper._kill_launch(launch_id.encode())
        assert (marked.wait(10), cleared.poll()) == (-signal.SIGKILL, None)
