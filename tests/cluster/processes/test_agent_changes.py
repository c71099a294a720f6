"""What an agent keeps when it restarts, or when its address changes."""

import json
import os
import signal

import psutil

from runctl.sim.processes import is_process_alive
from tests.support.declared_processes import build_shell_process, declare_processes, wait_for_replica, wait_for_replicas
from tests.support.waiting import wait_until

SERVER = "r4-s3"
PLACEMENT = {"server": SERVER}


def find_pid(cluster, name):
    return next((process.pid for process in cluster.list_processes() if process.name == name), None)


def apply_server_change(cluster, **changes):
    config = cluster.read_config()
    [server] = [item for rack in config["sites"][0]["racks"] for item in rack["servers"] if item["name"] == SERVER]
    server.update(changes)
    cluster.apply_config(config)


def test_change_of_base_port_neither_waits_for_a_replica_nor_restarts_it(start_cluster):
    process = build_shell_process("slow", "trap '' TERM; sleep 1000", placement=PLACEMENT, termination_timeout_s=80)
    cluster = start_cluster("small", {"processes": [process]})
    replica, readout_name = wait_for_replicas(cluster)["slow-0"], f"readout-{SERVER}-0"
    old_pid = find_pid(cluster, readout_name)
    apply_server_change(cluster, base_port=8400)
    wait_until(lambda: find_pid(cluster, readout_name) not in (None, old_pid))
    cluster.wait_until_healthy()
    wait_for_replicas(cluster, pid=replica.pid)


def test_rollback_brings_back_a_server_whose_host_was_mistyped(start_cluster):
    cluster = start_cluster("small", {"processes": []})
    config, old_pid = cluster.read_config(), find_pid(cluster, f"agent-{SERVER}")
    host = cluster.spec.servers_by_name[SERVER].host
    cluster.client.apply_config(json.dumps(config).replace(f'"{host}"', f'"{host}0"'))
    wait_until(lambda: not is_process_alive(old_pid))
    cluster.apply_config(config)
    wait_until(lambda: find_pid(cluster, f"readout-{SERVER}-0"))
    cluster.wait_until_healthy()


def test_process_that_hangs_while_its_agent_restarts_is_restarted(start_cluster, tmp_path):
    hung_path = tmp_path / "hung"
    check = {"command": ["test", "!", "-e", str(hung_path)], "interval_s": 0.2}
    script = f"rm -f {hung_path}; exec sleep 1000"
    process = build_shell_process("checked", script, placement=PLACEMENT, readiness=check, liveness=check)
    cluster = start_cluster("small", {"processes": [process]})
    old_pid, agent_pid = wait_for_replicas(cluster)["checked-0"].pid, find_pid(cluster, f"agent-{SERVER}")
    os.kill(agent_pid, signal.SIGSTOP)
    hung_path.touch()
    os.kill(agent_pid, signal.SIGKILL)
    wait_for_replica(cluster, "checked-0", lambda replica: replica.state == "running" and replica.pid != old_pid)


def test_removed_replica_whose_monitor_missed_the_adoption_is_stopped(start_cluster):
    cluster = start_cluster("small", {"processes": [build_shell_process("idle", "sleep 1000", placement=PLACEMENT)]})
    replica_pid = wait_for_replicas(cluster)["idle-0"].pid
    monitor_pid, agent_name = psutil.Process(replica_pid).ppid(), f"agent-{SERVER}"
    os.kill(monitor_pid, signal.SIGSTOP)
    os.kill(find_pid(cluster, agent_name), signal.SIGKILL)
    declare_processes(cluster, build_shell_process("other", "sleep 1000", placement=PLACEMENT))
    # Only an agent that has finished its adoption starts this replica.
    wait_for_replica(cluster, "other-0", lambda replica: replica.state == "running")
    os.kill(monitor_pid, signal.SIGCONT)
    wait_until(lambda: not is_process_alive(replica_pid))


def test_exit_while_the_agent_restarts_is_recorded(start_cluster):
    cluster = start_cluster("small", {"processes": [build_shell_process("idle", "sleep 1000", placement=PLACEMENT)]})
    replica_pid, agent = wait_for_replicas(cluster)["idle-0"].pid, psutil.Process(find_pid(cluster, f"agent-{SERVER}"))
    # The agent's parent would restart it at once.
    (parent := agent.parent()).suspend()
    try:
        agent.kill()
        wait_until(lambda: not is_process_alive(agent.pid))
        os.kill(replica_pid, signal.SIGKILL)
        wait_until(lambda: not psutil.pid_exists(replica_pid))
    finally:
        parent.resume()
    assert "signal 9" in wait_for_replicas(cluster, restart_count=1)["idle-0"].last_error
    wait_until(
        lambda: any(
            event.kind == "process_failed" and "idle-0" in event.message for event in cluster.client.list_events()
        )
    )
