"""Replicas whose server cannot keep them."""

import contextlib
import json
import os
import signal
import time

import psutil
import pytest

from runctl.api.errors import UnavailableError
from runctl.sim.processes import is_process_alive
from tests.support.controllers import format_targets, wait_for_active_controllers
from tests.support.declared_processes import build_shell_process, declare_processes, wait_for_replica, wait_for_replicas
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("small", {"processes": []})


def test_drain_does_not_wait_for_an_optional_replica_that_can_run_nowhere_else(cluster):
    declare_processes(cluster, build_shell_process("viewer", "exec sleep 1000", placement={"site": "surface"}))
    wait_for_replicas(cluster)
    servers = [server.name for server in cluster.spec.servers if server.site == "surface"]
    try:
        for server in servers:
            cluster.client.drain_server(server)
            wait_until(lambda server=server: cluster.client.get_drain(server).state == "drained")
        assert cluster.client.get_drain(servers[-1]).remaining_processes == ["viewer-0"]
    finally:
        for server in servers:
            cluster.client.undrain_server(server)


def test_server_that_was_removed_while_unreachable_stops_its_processes_and_can_return(start_cluster):
    server = "r4-s3"
    process = build_shell_process("pulser", "exec sleep 1000", placement={"server": server})
    cluster = start_cluster("small", {"processes": [process]})
    pids = [wait_for_replicas(cluster)["pulser-0"].pid, cluster.client.get_process(f"readout-{server}-0").pid]
    agent_pid = next(item.pid for item in cluster.list_processes() if item.name == f"agent-{server}")
    cluster.inject_fault("network-partition", f"server/{server}")
    # Otherwise the old connection could outlast the partition, and deliver the removal.
    os.kill(agent_pid, signal.SIGHUP)
    wait_for_replica(cluster, "pulser-0", lambda replica: replica.state == "unknown")
    original, config = cluster.read_config(), cluster.read_config() | {"processes": []}
    for rack in config["sites"][0]["racks"]:
        rack["servers"] = [item for item in rack["servers"] if item["name"] != server]
    cluster.client.apply_config(json.dumps(config))
    cluster.restore(f"server/{server}")
    wait_until(lambda: not any(map(is_process_alive, pids)), timeout_s=60)
    cluster.apply_config(original)
    wait_for_replicas(cluster, server=server)


def test_replicas_that_a_failure_has_put_in_one_rack_are_spread_again(cluster):
    config = cluster.read_config()
    for rack in config["sites"][0]["racks"]:
        for server in rack["servers"]:
            if server["name"] in ("r1-s1", "r1-s2", "r4-s3"):
                server["labels"] = {"trigger": "allowed"}
    cluster.apply_config(config)
    placement = {"labels": {"trigger": "allowed"}}
    declare_processes(cluster, build_shell_process("pair", "exec sleep 1000", replicas=2, placement=placement))

    def list_racks():
        return {cluster.spec.servers_by_name[replica.server].rack for replica in wait_for_replicas(cluster).values()}

    wait_until(lambda: list_racks() == {"r1", "r4"})
    cluster.inject_fault("power-loss", "server/r4-s3")
    wait_until(lambda: list_racks() == {"r1"})
    cluster.restore("server/r4-s3")
    wait_until(lambda: list_racks() == {"r1", "r4"}, timeout_s=60)


def test_process_that_may_send_alerts_has_the_cpu_priority_of_the_daemons(cluster):
    roles = ("viewer", "alert", "operator")
    declare_processes(
        cluster, *(build_shell_process(f"{role}-role", "exec sleep 1000", api_role=role) for role in roles)
    )
    replicas = wait_for_replicas(cluster)
    daemon_niceness = psutil.Process(cluster.client.get_process("readout-r1-s1-0").pid).nice()
    expected = [min(19, daemon_niceness + 10), daemon_niceness, daemon_niceness]
    assert [psutil.Process(replicas[f"{role}-role-0"].pid).nice() for role in roles] == expected


def test_replica_leaves_a_server_that_cannot_write_its_directory(start_cluster):
    cluster = start_cluster("small", {"processes": []})
    directory = cluster.get_server_directory("r4-s3") / "processes"
    directory.mkdir(exist_ok=True)
    (directory / "blocked-0").touch()
    process = build_shell_process("blocked", "exec sleep 1000", placement={"server": "r4-s3"})
    declare_processes(cluster, process)
    wait_for_replicas(cluster, state="backoff")
    declare_processes(cluster, process | {"placement": {"rack": "r4"}})
    assert wait_for_replicas(cluster)["blocked-0"].server != "r4-s3"


def test_drain_moves_a_replica_while_another_one_keeps_failing(cluster):
    script = '[ "$RUNCTL_REPLICA_INDEX" = 0 ] && exec sleep 1000; exit 7'
    declare_processes(cluster, build_shell_process("half", script, replicas=2, ready_timeout_s=3))
    wait_for_replica(cluster, "half-1", lambda replica: replica.state == "backoff" and replica.restart_count > 5)
    server = wait_for_replica(cluster, "half-0", lambda replica: replica.state == "running").server
    cluster.client.drain_server(server)
    try:
        wait_for_replica(cluster, "half-0", lambda replica: replica.state == "running" and replica.server != server)
    finally:
        cluster.client.undrain_server(server)


def test_drain_passes_a_failing_replica_although_every_term_is_shorter_than_its_ready_timeout(cluster):
    script, ready_timeout_s = '[ "$RUNCTL_REPLICA_INDEX" = 0 ] && exec sleep 1000; exit 7', 12
    declare_processes(cluster, build_shell_process("pair", script, replicas=2, ready_timeout_s=ready_timeout_s))
    wait_for_replica(cluster, "pair-1", lambda replica: replica.state == "backoff")
    server = wait_for_replica(cluster, "pair-0", lambda replica: replica.state == "running").server

    def has_moved():
        with contextlib.suppress(UnavailableError):
            return any(item.name == "pair-0" and item.server != server for item in cluster.client.list_processes())

    cluster.client.drain_server(server)
    try:
        for _ in range(6):
            term_deadline = time.monotonic() + ready_timeout_s / 2
            wait_until(lambda deadline=term_deadline: has_moved() or time.monotonic() > deadline)
            if has_moved():
                return
            controllers = wait_for_active_controllers(cluster)
            cluster.inject_fault("kill", *format_targets(controllers))
            wait_until(lambda: cluster.client.get_status().active_controller)
        pytest.fail(f"pair-0 is still on {server} after six terms")
    finally:
        wait_until(lambda: cluster.client.get_status().active_controller)
        cluster.client.undrain_server(server)
