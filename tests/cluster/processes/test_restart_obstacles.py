"""A rolling restart or reboot passes what was broken before it, and reports its own outcome."""

import pytest

from tests.support.cli import run_cli_json
from tests.support.declared_processes import build_shell_process, declare_processes, wait_for_replica
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def request_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("reboots")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, request_directory):
    command = ["sh", "-c", f"touch {request_directory}/$RUNCTL_SERVER"]
    return start_module_cluster("small", {"processes": [], "reboot_command": command})


def fail_disk(cluster, rack):
    node = next(node for node in cluster.spec.list_nodes("storage") if node.server.rack == rack)
    cluster.inject_fault("failing-disk", f"process/{node.name}")
    cluster.inject_fault("kill", f"process/{node.name}")
    wait_until(
        lambda: (node.server.name, "failed") in [(disk.server, disk.state) for disk in cluster.client.list_storage()]
    )


def test_repeat_of_a_replaced_restart_reports_its_own_outcome(cluster):
    first = run_cli_json(cluster, "reboot", "--rack", "r3", "--no-wait", "--request-id", "first")
    cluster.client.cancel_rolling_restart(restart_id=first["id"])
    second = cluster.client.start_rolling_reboot(["r3"])
    cluster.client.cancel_rolling_restart(restart_id=second.id)
    result = run_cli_json(cluster, "reboot", "--rack", "r3", "--request-id", "first", expected_code=4)
    assert (result["id"], result["state"]) == (first["id"], "cancelled")


def test_restart_passes_a_failed_disk_and_a_replica_that_was_not_ready(cluster):
    options = {"readiness": {"command": ["false"]}, "ready_timeout_s": 2, "placement": {"rack": "r1"}}
    declare_processes(cluster, build_shell_process("dqm", "exec sleep 1000", **options))
    old_pid = wait_for_replica(cluster, "dqm-0", lambda replica: replica.pid).pid
    fail_disk(cluster, "r1")
    restart = cluster.client.start_rolling_restart()
    progress = {}

    def has_finished_first_rack():
        progress.update(cluster.client.get_rolling_restart())
        return "r1" not in progress["remaining_racks"]

    try:
        wait_until(has_finished_first_rack, 90, progress)
        wait_for_replica(cluster, "dqm-0", lambda replica: replica.pid not in (None, old_pid))
    finally:
        wait_until(lambda: cluster.client.cancel_rolling_restart(restart_id=restart.id))


def test_reboot_passes_a_disk_that_had_failed_before(cluster, request_directory):
    for path in request_directory.iterdir():
        path.unlink()
    fail_disk(cluster, "r4")
    rebooted_servers = set()

    def serve_reboot_requests():
        for server in sorted({path.name for path in request_directory.iterdir()} - rebooted_servers):
            cluster.inject_fault("power-loss", f"server/{server}", duration_s=1)
            rebooted_servers.add(server)
        return cluster.client.get_rolling_restart().state == "finished"

    cluster.client.start_rolling_reboot(["r4"])
    wait_until(serve_reboot_requests, 90)
    assert len(rebooted_servers) == 3
