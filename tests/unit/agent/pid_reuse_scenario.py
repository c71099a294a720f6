"""Runs as the first process of a private PID namespace, in which it can choose the next PID."""

import os
import subprocess
import sys
from pathlib import Path

import psutil

from tests.support.declared_processes import list_titled_pids
from tests.support.waiting import wait_until


def wait_for_readout_pid(index):
    [pid] = wait_until(lambda: list_titled_pids(f"runctl readout readout-worker-{index}", os.getpid()))
    return pid


def run_scenario(agent_command):
    assert os.getpid() == 1
    agent = subprocess.Popen(agent_command)
    surviving_pid, reused_pid = wait_for_readout_pid(0), wait_for_readout_pid(1)
    agent.kill()
    agent.wait()
    psutil.Process(reused_pid).kill()
    wait_until(lambda: not psutil.pid_exists(reused_pid))
    Path("/proc/sys/kernel/ns_last_pid").write_text(str(reused_pid - 1))
    unrelated = subprocess.Popen(["sleep", "1000"], start_new_session=True)
    assert unrelated.pid == reused_pid

    agent = subprocess.Popen(agent_command)
    assert wait_for_readout_pid(1) != reused_pid
    assert wait_for_readout_pid(0) == surviving_pid
    agent.terminate()
    assert agent.wait() == 0
    assert not psutil.pid_exists(surviving_pid)
    assert unrelated.poll() is None


if __name__ == "__main__":
    run_scenario(sys.argv[1:])
