"""Named ports, rollouts, limits, locks and restarts, on one cluster whose run must lose nothing."""

import json
import time
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from runctl.api.errors import CommandRefusedError
from runctl.client.client import Client
from runctl.sim.processes import is_process_alive
from tests.support.cli import run_cli, run_cli_json, wait_for_remedy_command
from tests.support.declared_processes import (
    build_shell_process,
    declare_processes,
    list_replicas,
    wait_for_output,
    wait_for_replica,
    wait_for_replicas,
)
from tests.support.progress import wait_for_capture
from tests.support.promises import check_promises
from tests.support.waiting import wait_until

SERVER = """
import socket
from runctl.sdk import get_listen_address, get_replica
server = socket.create_server(get_listen_address("data"))
while True:
    with server.accept()[0] as connection:
        if connection.recv(1):
            connection.sendall(f"{get_replica().name}@{get_replica().server}".encode())
"""
CLIENT = """
import socket
from runctl.sdk import follow_addresses
for addresses in follow_addresses("builder", "data"):
    for address in addresses:
        with socket.create_connection((address.host, address.port), 5) as connection:
            connection.sendall(b"?")
            print("connected to", connection.recv(100).decode())
"""
# Bounded, so that a limit that does not hold cannot harm the machine.
LEAK = "import time\nblocks = [(b'x' * 10**7, time.sleep(0.1)) for _ in range(30)]\ntime.sleep(1000)"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    partitions = [{"name": "a", "modules": ["m1"]}, {"name": "b", "modules": ["m2"]}]
    cluster = start_module_cluster("small", {"processes": [], "partitions": partitions})
    for partition in "ab":
        cluster.client.start_run(partition)
    wait_for_capture(cluster)
    yield cluster
    check_promises(cluster)


def list_condition_keys(cluster):
    return [condition.key for condition in cluster.client.get_status().conditions]


def test_a_leak_is_restarted_a_busy_process_is_throttled_and_capture_does_not_notice(cluster):
    move_counts = [slot.move_count for slot in cluster.client.list_slots()]
    leaker = build_shell_process(
        "leaker", 'setsid python3 -c "$LEAK" & wait', environment={"LEAK": LEAK}, limits={"memory_bytes": 10**8}
    )
    spinner = build_shell_process("spinner", "while :; do :; done", limits={"cpus": 0.05, "memory_bytes": 10**8})
    declare_processes(cluster, leaker, spinner)
    process = psutil.Process(wait_for_replica(cluster, "spinner-0", lambda replica: replica.pid).pid)
    start_time, start_cpu_s = time.monotonic(), process.cpu_times().user
    restarted = wait_for_replica(cluster, "leaker-0", lambda replica: replica.restart_count >= 4)
    assert restarted.last_error == "exceeded limits.memory_bytes=100000000"
    assert 0 < process.cpu_times().user - start_cpu_s < 0.05 * (time.monotonic() - start_time) + 0.5
    scores = [Path(f"/proc/{pid}/oom_score").read_text() for pid in (process.pid, cluster.client.list_slots()[0].pid)]
    # In a container that starts with the highest adjustment, every process inherits it and none can be raised.
    assert int(scores[0]) > int(scores[1]) or int(Path("/proc/self/oom_score_adj").read_text()) == 1000
    assert [slot.move_count for slot in cluster.client.list_slots()] == move_counts
    assert [run.lost_ticks for run in cluster.client.list_runs()] == [0, 0]


def test_a_limited_replica_yields_to_the_daemons_and_keeps_its_limit_across_an_agent_restart(cluster):
    declare_processes(cluster, build_shell_process("limited", "while :; do :; done", limits={"cpus": 0.05}))
    replica = wait_for_replicas(cluster)["limited-0"]
    process, daemon = psutil.Process(replica.pid), psutil.Process(cluster.client.list_slots()[0].pid)
    # Niceness ranks processes only within one cgroup.
    assert Path(f"/proc/{process.pid}/cgroup").read_text() == Path(f"/proc/{daemon.pid}/cgroup").read_text()
    assert process.nice() == min(19, daemon.nice() + 10)
    start_time, start_cpu_s = time.monotonic(), process.cpu_times().user
    cluster.inject_fault("kill", f"process/agent-{replica.server}")
    wait_for_output(cluster, f"agent-{replica.server}", "adopting limited-0")
    wait_for_capture(cluster, duration_s=2)
    assert process.cpu_times().user - start_cpu_s < 0.05 * (time.monotonic() - start_time) + 0.5


def test_a_version_that_exits_after_3_s_costs_one_replica_of_four_and_is_rolled_back(cluster):
    declare_processes(cluster, build_shell_process("trigger", "exec sleep 1000", replicas=4))
    old = wait_for_replicas(cluster)
    declare_processes(cluster, build_shell_process("trigger", "sleep 3; exit 1", replicas=4))
    wait_until(lambda: "rollout_halted/trigger" in list_condition_keys(cluster))
    cluster.inject_fault("kill", f"process/controller-{cluster.client.get_status().active_controller}")
    wait_until(
        lambda: (
            cluster.client.get_status().active_controller
            and "runctl config rollback" in run_cli(cluster, "status").stdout
        )
    )
    wait_for_replica(cluster, "trigger-0", lambda replica: replica.state == "running" and not replica.last_error)

    command = wait_for_remedy_command(cluster, "rollout_halted/trigger")
    results = [run_cli_json(cluster, *command, "--request-id", "undo") for _ in range(2)]
    assert results[0] == results[1] and results[0]["changes"] == ["process trigger: command changed"]
    wait_for_replica(cluster, "trigger-0", lambda replica: replica.epoch > old["trigger-0"].epoch)
    new = wait_for_replicas(cluster, last_error="")
    assert [name for name in old if new[name].pid != old[name].pid] == ["trigger-0"]
    wait_until(lambda: "rollout_halted/trigger" not in list_condition_keys(cluster))


def test_a_rollout_waits_min_ready_s_per_step(cluster):
    declare_processes(cluster, build_shell_process("worker", "exec sleep 1000", replicas=2))
    old = wait_for_replicas(cluster)
    declare_processes(cluster, build_shell_process("worker", "exec sleep 1001", replicas=2, min_ready_s=2.5))
    wait_for_replica(cluster, "worker-1", lambda replica: replica.epoch > old["worker-1"].epoch)
    first, second = (psutil.Process(replica.pid).create_time() for replica in wait_for_replicas(cluster).values())
    assert second - first >= 2.5


def test_a_named_port_is_resolved_and_followed_across_an_agent_restart_and_a_move(cluster):
    builder = {"name": "builder", "command": ["python3", "-c", SERVER], "ports": ["data"], "replicas": 2}
    builder |= {"readiness": {"tcp_port": "data"}, "placement": {"server": "r4-s2"}}
    sender = {"name": "sender", "command": ["python3", "-c", CLIENT]}
    declare_processes(cluster, builder, sender)
    wait_for_replicas(cluster)
    addresses = run_cli_json(cluster, "resolve", "builder")
    assert len({(address["host"], address["port"]) for address in addresses}) == 2
    assert "did you mean 'data'" in run_cli(cluster, "resolve", "builder", "--port", "dta", expected_code=2).stderr
    assert "`ports`" in run_cli(cluster, "resolve", "sender", expected_code=2).stderr
    wait_for_output(cluster, "sender-0", "connected to builder-1@r4-s2")

    cluster.inject_fault("kill", "process/agent-r4-s2")
    wait_for_output(cluster, "agent-r4-s2", "adopting builder-1")
    cluster.inject_fault("kill", "process/builder-0")
    restarted = wait_for_replica(
        cluster, "builder-0", lambda replica: replica.restart_count and replica.state == "running"
    )
    first, second = cluster.client.resolve_process("builder", "data")
    assert dict(second) == addresses[1]
    assert str(first.port) == psutil.Process(restarted.pid).environ()["RUNCTL_PORT_DATA"]

    declare_processes(cluster, builder | {"placement": {"server": "r3-s2"}}, sender)
    wait_for_output(cluster, "sender-0", "connected to builder-1@r3-s2")


def test_a_lock_blocks_neither_another_crews_processes_nor_a_drain(cluster):
    ours, theirs = (build_shell_process(f"dqm-{name}", "exec sleep 1000", partition=name) for name in "ba")
    declare_processes(cluster, theirs)
    token = cluster.client.create_token("crew-a", "operator").token
    with Client(replace(cluster.client.settings, token=token)) as other_crew:
        other_crew.acquire_lock("a")
        declare_processes(cluster, ours, theirs)
        wait_for_replicas(cluster)
        run_cli(cluster, "restart", "process", "dqm-b-0")
        wait_for_replica(cluster, "dqm-b-0", lambda replica: replica.restart_count == 1)
        with pytest.raises(CommandRefusedError, match="crew-a has held"):
            cluster.client.restart_process("dqm-a-0", list_replicas(cluster)["dqm-a-0"].pid)
        for edit in ({"processes": [ours, theirs | {"partition": "b"}]}, {"utc_offset_s": 37}):
            with pytest.raises(CommandRefusedError, match="crew-a has held"):
                cluster.client.apply_config(json.dumps(cluster.read_config() | edit))
        server = cluster.client.list_slots()[0].server
        run_cli(cluster, "drain", server)
        run_cli(cluster, "undrain", server)
        other_crew.release_lock("a")


def test_a_rolling_restart_touches_no_rack_while_a_slot_lacks_its_standby(cluster):
    client = cluster.client
    cluster.wait_until_healthy()
    server = next(slot.standby_server for slot in client.list_slots() if slot.server.startswith("r1-"))
    if owned_slots := [slot.slot for slot in client.list_slots() if slot.server == server]:
        client.move_slots(owned_slots)
    wait_for_capture(cluster)
    agent_pids = [process.pid for process in cluster.list_processes() if process.kind == "agent"]
    cluster.inject_fault("pause", f"process/readout-{server}-0")
    wait_until(lambda: "slots_unprotected" in list_condition_keys(cluster))
    restart = client.start_rolling_restart()
    wait_until(lambda: not all(map(is_process_alive, agent_pids)), interval_s=0.01)
    assert server not in [slot.standby_server for slot in client.list_slots()]
    client.cancel_rolling_restart(restart_id=restart.id)
    cluster.restore(f"process/readout-{server}-0")
    cluster.wait_until_healthy()
