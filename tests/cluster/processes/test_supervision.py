"""Agents keep declared processes running, and end them completely."""

import errno
import os
import pty
import signal
import subprocess
import sys
import time

import psutil
import pytest

from runctl.agent.output import BACKUP_COUNT, MAX_FILE_BYTES
from runctl.sim.processes import is_process_alive
from tests.support.cli import run_cli, run_cli_json
from tests.support.declared_processes import (
    build_follower,
    build_shell_process,
    declare_processes,
    list_replicas,
    read_transitions,
    wait_for_output,
    wait_for_replica,
    wait_for_replicas,
)
from tests.support.progress import start_capturing, wait_for_capture
from tests.support.promises import check_promises
from tests.support.waiting import wait_until

ESCAPING_PROGRAM = """
import os, signal, socket, time
signal.signal(signal.SIGTERM, signal.SIG_IGN)
if os.fork() == 0:
    os.setsid()
    if os.fork():
        os._exit(0)
    listener = socket.create_server((os.environ["RUNCTL_HOST"], 7999))
    print("grandchild", os.getpid())
time.sleep(1000)
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def start_escaping_process(cluster):
    """Return the replica, and the PID of its orphaned descendant, which holds a port."""
    command = ["python3", "-c", ESCAPING_PROGRAM]
    readiness = {"tcp_port": 7999}
    declare_processes(
        cluster, {"name": "tree", "command": command, "termination_timeout_s": 0.5, "readiness": readiness}
    )
    replica = wait_for_replicas(cluster)["tree-0"]
    [orphan] = [child for child in psutil.Process(replica.pid).parent().children() if child.pid != replica.pid]
    return replica, orphan.pid


def test_removal_ends_a_tree_that_ignores_sigterm_and_calls_setsid(cluster):
    replica, orphan_pid = start_escaping_process(cluster)
    declare_processes(cluster)
    wait_until(lambda: not is_process_alive(replica.pid) and not is_process_alive(orphan_pid))
    host = cluster.spec.servers_by_name[replica.server].host
    connect = f"import socket, sys; sys.exit(socket.socket().connect_ex(({host!r}, 7999)))"
    assert cluster.run_command([sys.executable, "-c", connect]).returncode == errno.ECONNREFUSED


def test_descendants_of_a_killed_process_end_before_its_restart(cluster):
    replica, orphan_pid = start_escaping_process(cluster)
    os.kill(replica.pid, signal.SIGKILL)
    restarted = wait_for_replicas(cluster, restart_count=1)["tree-0"]
    assert not is_process_alive(orphan_pid)
    assert (restarted.epoch, restarted.last_error) == (replica.epoch, "was ended by signal 9")


def test_descendants_of_a_killed_monitor_end_before_the_restart(cluster):
    declare_processes(cluster)
    wait_until(lambda: not list_replicas(cluster))
    replica, orphan_pid = start_escaping_process(cluster)
    psutil.Process(replica.pid).parent().kill()
    restarted = wait_for_replicas(cluster, restart_count=1)["tree-0"]
    assert not is_process_alive(orphan_pid)
    assert restarted.last_error == "its monitor was killed"


def test_descendants_end_before_the_restart_if_the_reaper_is_killed_too(cluster):
    declare_processes(cluster)
    wait_until(lambda: not list_replicas(cluster))
    replica, orphan_pid = start_escaping_process(cluster)
    monitor = psutil.Process(replica.pid).parent()
    monitor.parent().kill()
    monitor.kill()
    wait_for_replica(cluster, "tree-0", lambda restarted: restarted.pid not in (None, replica.pid))
    assert not is_process_alive(orphan_pid)


def test_the_sigterm_of_the_cleanup_unit_ends_a_tree_without_an_agent(cluster):
    replica, orphan_pid = start_escaping_process(cluster)
    [agent_pid] = [process.pid for process in cluster.list_processes() if process.name == f"agent-{replica.server}"]
    reaper = psutil.Process(replica.pid).parent().parent()
    pids = [process.pid for process in (reaper, *reaper.children(recursive=True))]
    assert orphan_pid in pids
    os.kill(agent_pid, signal.SIGSTOP)
    try:
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not any(map(is_process_alive, pids)))
    finally:
        os.kill(agent_pid, signal.SIGCONT)


def test_killing_a_monitor_does_not_double_its_process(cluster):
    declare_processes(cluster, build_shell_process("parent", "sleep 1000; true"))
    process = psutil.Process(wait_for_replicas(cluster)["parent-0"].pid)
    [child] = wait_until(process.children)
    process.parent().kill()
    wait_for_replicas(cluster, restart_count=1)
    wait_until(lambda: not is_process_alive(process.pid) and not is_process_alive(child.pid))


def test_a_program_that_crashes_for_a_minute_backs_off_and_recovers(cluster):
    script = f'[ $(date +%s) -ge {int(time.time()) + 60} ] && exec sleep 1000; echo "no calibration" >&2; exit 7'
    declare_processes(cluster, build_shell_process("crasher", script, required=True))
    crashing = wait_for_replica(cluster, "crasher-0", lambda replica: replica.restart_count >= 5)
    assert (crashing.state, crashing.last_error) == ("backoff", "exited with code 7: no calibration")
    status = run_cli_json(cluster, "status")
    assert status["health"] == "degraded"
    assert "restart_count=" in str(status["reasons"]) and "no calibration" in str(status["reasons"])
    assert "crasher-0" in run_cli(cluster, "run", "start", expected_code=1).stderr
    recovered = wait_for_replica(cluster, "crasher-0", lambda replica: replica.state == "running", timeout_s=80)
    assert recovered.restart_count < 20
    cluster.wait_until_healthy()


def test_a_missing_executable_is_named(cluster):
    declare_processes(cluster, {"name": "typo", "command": ["no-such-program"]})
    replica = wait_for_replica(cluster, "typo-0", lambda replica: replica.state == "backoff")
    assert "cannot execute 'no-such-program'" in replica.last_error
    assert "did you mean 'typo-0'" in run_cli(cluster, "logs", "typo", expected_code=2).stderr


@pytest.mark.parametrize(
    ("name", "first_line", "expected_cause"),
    [
        ("crlf", b"#!/bin/sh\r\n", "its #! line ends in CRLF"),
        ("env-crlf", b"#!/usr/bin/env sh\r\n", "its #! line ends in CRLF"),
        ("moved", b"#!/no/such/sh -e\n", "its interpreter '/no/such/sh' does not exist"),
        ("bom", b"\xef\xbb\xbf#!/bin/sh\n", "its first two bytes are not #!"),
    ],
)
def test_a_script_with_a_bad_first_line_fails_with_the_cause(cluster, tmp_path, name, first_line, expected_cause):
    script_path = tmp_path / "script"
    script_path.write_bytes(first_line + b"sleep 1000\n")
    script_path.chmod(0o700)
    liveness = {"command": [str(script_path)], "interval_s": 0.1}
    checked = build_shell_process(f"{name}-check", "sleep 1000", liveness=liveness)
    declare_processes(cluster, {"name": name, "command": [str(script_path)]}, checked)
    for replica_name in (f"{name}-0", f"{name}-check-0"):
        assert expected_cause in wait_for_replica(cluster, replica_name, lambda replica: replica.last_error).last_error


@pytest.mark.parametrize("ending", ["timeout", "exit", "agent-kill"])
def test_nothing_that_a_check_starts_outlives_it(cluster, tmp_path, ending):
    pid_path = tmp_path / "pids"
    pid_path.touch()
    record_pid = f"sh -c 'echo $$ >> {pid_path}; exec sleep 25'"
    script = f"timeout 25 {record_pid} & setsid {record_pid} & {'sleep 1; false' if ending == 'exit' else 'wait'}"
    readiness = {"command": ["sh", "-c", script], "timeout_s": 1 if ending == "timeout" else 20}
    declare_processes(
        cluster, build_shell_process(ending, "sleep 1000", readiness=readiness, placement={"server": "r4-s2"})
    )
    wait_until(lambda: len(pid_path.read_text().split()) >= 2)
    pids = [int(pid) for pid in pid_path.read_text().split()[:2]]
    if ending == "agent-kill":
        [agent_pid] = [process.pid for process in cluster.list_processes() if process.name == "agent-r4-s2"]
        os.kill(agent_pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_process_alive, pids)), timeout_s=10)


def test_followed_output_reaches_a_pipe_and_any_terminal(cluster, tmp_path):
    script = rf"printf 'caf\303'; until [ -e {tmp_path}/resume ]; do sleep 0.05; done; "
    script += r"printf '\251 \033[31m\033[2J \377 end\n'"
    declare_processes(cluster, build_shell_process("split", f"{script}; sleep 1000"))
    wait_for_replicas(cluster)
    wait_for_output(cluster, "split-0", "caf")
    command = [sys.executable, "-m", "runctl", "--config", cluster.client_config_path, "logs", "split-0", "-n", "1"]
    with subprocess.Popen([*command, "--follow"], stdout=subprocess.PIPE) as follower:
        try:
            assert follower.stdout.read(3) == b"caf"
            (tmp_path / "resume").touch()
            assert follower.stdout.readline() == b"\xc3\xa9 \x1b[31m\x1b[2J \xff end\n"
        finally:
            follower.kill()
    for encoding, expected_text in [("utf-8", "café \\x1b[2J \ufffd end"), ("ascii", r"caf\xe9 \x1b[2J \ufffd end")]:
        reader_fd, terminal_fd = pty.openpty()
        with open(reader_fd, encoding=encoding) as reader, open(terminal_fd, "wb") as terminal:
            subprocess.run(command, stdout=terminal, env=os.environ | {"PYTHONIOENCODING": encoding}, check=True)
            assert reader.readline().strip() == expected_text


def test_an_environment_larger_than_a_socket_buffer_reaches_the_process(cluster):
    environment = {f"PART{index}": "x" * 4000 for index in range(100)}
    declare_processes(cluster, build_shell_process("wide", "echo size=${#PART99}; sleep 1000", environment=environment))
    wait_for_replicas(cluster, restart_count=0)
    wait_for_output(cluster, "wide-0", "size=4000")


def test_readiness_sets_the_state_and_liveness_restarts(cluster):
    checks = {
        "readiness": {"command": ["test", "-e", "ready"], "interval_s": 0.1},
        "liveness": {"command": ["sh", "-c", "[ ! -e hung ] || sleep 100"], "interval_s": 0.1, "failure_threshold": 1},
    }
    declare_processes(cluster, build_shell_process("checked", "rm -f hung; echo up; exec sleep 1000", **checks))
    replica = wait_for_replica(cluster, "checked-0", lambda replica: replica.pid)
    wait_for_output(cluster, "checked-0", "up\n")
    assert list_replicas(cluster)["checked-0"].state == "starting"
    working_directory = cluster.get_server_directory(replica.server) / "processes" / "checked-0"
    (working_directory / "ready").touch()
    wait_for_replicas(cluster, pid=replica.pid)
    (working_directory / "ready").unlink()
    wait_for_replicas(cluster, pid=replica.pid, state="starting")
    (working_directory / "hung").touch()
    wait_for_replicas(cluster, state="starting", restart_count=1, last_error="its liveness check exceeded timeout_s=2")


def test_processes_and_their_logging_survive_a_paused_and_killed_agent(cluster):
    placement = {"server": "r4-s1"}
    counter = build_shell_process("counter", "while sleep 0.05; do echo $((count += 1)); done", placement=placement)
    declare_processes(cluster, counter, build_follower("adopted", placement=placement))
    wait_for_replicas(cluster)
    run = cluster.client.start_run()
    wait_for_replica(cluster, "adopted-0", lambda replica: replica.run_number == run.number)

    def list_server_processes():
        return [process for process in cluster.client.list_processes() if process.server == "r4-s1"]

    def list_agent_pids():
        return [process.pid for process in cluster.list_processes() if process.name == "agent-r4-s1"]

    expected_processes = list_server_processes()
    logs_directory = cluster.get_server_directory("r4-s1") / "logs"
    [agent_pid] = list_agent_pids()
    os.kill(agent_pid, signal.SIGSTOP)
    paused_size = (logs_directory / "counter-0.log").stat().st_size
    wait_until(lambda: (logs_directory / "counter-0.log").stat().st_size > paused_size)
    wait_until(lambda: all(process.state == "unknown" for process in list_server_processes()))
    os.kill(agent_pid, signal.SIGKILL)
    wait_until(lambda: list_server_processes() == expected_processes)
    assert list_agent_pids() != [agent_pid]
    cluster.client.stop_run()
    transitions = [description for _, description in read_transitions(cluster, "adopted-0")]
    assert transitions == ["configure", f"start run={run.number}", f"stop run={run.number}"]
    counts = [
        int(line) for line in run_cli(cluster, "logs", "counter-0", "-n", 9999).stdout.split("\n") if line.isdigit()
    ]
    assert counts == list(range(1, len(counts) + 1))


def test_a_flood_of_output_with_a_stalled_subscriber_stays_bounded(cluster):
    declare_processes(cluster, {"name": "flood", "command": ["yes", "x" * 99], "placement": {"server": "r4-s1"}})
    monitor = psutil.Process(wait_for_replicas(cluster)["flood-0"].pid).parent()
    initial_slots = start_capturing(cluster)
    initial_memory_bytes = monitor.memory_info().rss
    command = [sys.executable, "-m", "runctl", "--config", cluster.client_config_path, "logs", "flood-0", "-f"]
    limit_bytes = (BACKUP_COUNT + 1) * (MAX_FILE_BYTES + 65536)
    with psutil.Popen(command, stdout=subprocess.PIPE) as subscriber:
        try:
            wait_until(lambda: monitor.io_counters().write_chars > 2 * limit_bytes, timeout_s=60)
            wait_for_capture(cluster)
            assert subscriber.poll() is None
            assert subscriber.stdout.readline().endswith(b"x\n")
        finally:
            subscriber.kill()
    assert monitor.memory_info().rss < initial_memory_bytes + MAX_FILE_BYTES
    declare_processes(cluster)
    wait_until(lambda: not is_process_alive(monitor.pid))
    paths = (cluster.get_server_directory("r4-s1") / "logs").glob("flood-0.log*")
    assert MAX_FILE_BYTES < sum(path.stat().st_size for path in paths) <= limit_bytes
    check_promises(cluster, initial_slots)
