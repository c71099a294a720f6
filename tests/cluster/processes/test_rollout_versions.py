"""Each replica is treated as the version that it runs, which need not be the declared one."""

import os
import signal

import pytest

from tests.support.declared_processes import (
    build_shell_follower,
    build_shell_process,
    declare_processes,
    list_replicas,
    wait_for_replica,
    wait_for_replicas,
)
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster("small", {"processes": []})


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    declare_processes(module_cluster)
    wait_for_replicas(module_cluster)
    if module_cluster.client.get_status().partitions[0].state == "running":
        module_cluster.client.stop_run()
    module_cluster.wait_until_healthy()


def list_condition_keys(cluster):
    return [condition.key for condition in cluster.client.get_status().conditions]


def halt_rollout(cluster, good_version, changes):
    """Return when the only replica runs `good_version` again, after the version with `changes` has failed."""
    name = good_version["name"]
    declare_processes(cluster, good_version)
    old = wait_for_replicas(cluster)[f"{name}-0"]
    declare_processes(cluster, good_version | changes)
    wait_until(lambda: f"rollout_halted/{name}" in list_condition_keys(cluster), timeout_s=60)
    wait_for_replica(cluster, old.name, lambda replica: replica.epoch > old.epoch + 1 and replica.state == "running")


def test_exit_of_a_good_replica_does_not_give_it_an_unproven_version(cluster):
    readiness = {"command": ["sleep", "1"], "timeout_s": 30}
    good = build_shell_process("pair", "exec sleep 1000", replicas=2, readiness=readiness)
    declare_processes(cluster, good)
    old = wait_for_replicas(cluster)
    declare_processes(cluster, good | {"readiness": {"command": ["false"]}})
    wait_for_replica(cluster, "pair-0", lambda replica: replica.epoch > old["pair-0"].epoch)
    os.kill(old["pair-1"].pid, signal.SIGKILL)
    epoch = old["pair-1"].epoch
    restarted = wait_for_replica(
        cluster, "pair-1", lambda new: new.epoch != epoch or (new.restart_count and new.state == "running")
    )
    assert restarted.epoch == epoch


def test_good_version_gets_no_transitions_of_the_failed_declaration(cluster):
    good = build_shell_process("plain", "exec sleep 1000", required=True, ports=["data"])
    halt_rollout(cluster, good, {"command": ["false"], "follows_run_state": True, "ports": ["renamed"]})
    cluster.wait_until_healthy()
    cluster.client.start_run()
    assert [address.replica for address in cluster.client.resolve_process("plain", "data")] == ["plain-0"]


def test_good_version_must_configure_although_the_failed_declaration_need_not(cluster):
    good = build_shell_follower("slow", "configure", "sleep 4; echo ok >&3", required=True, transition_timeout_s=30)
    halt_rollout(cluster, good, {"command": ["false"], "follows_run_state": False, "transition_timeout_s": 1})
    cluster.client.scrap_partition()
    cluster.wait_until_healthy()
    cluster.client.configure_partition()
    assert list_replicas(cluster)["slow-0"].run_state == "configured"


def test_checkpoint_of_a_failed_version_does_not_make_the_good_one_a_follower(cluster):
    good = build_shell_process("monitor", "exec sleep 1000", required=True, min_ready_s=120)
    program = "from runctl.sdk import follow_slots; follow_slots()"
    halt_rollout(cluster, good, {"command": ["python3", "-c", program]})
    assert cluster.client.get_checkpoint("monitor-0").unread
    # Once status lists this follower, the controller has assessed the earlier checkpoint too.
    follower = {"name": "reader", "command": ["python3", "-c", f"{program}; import time; time.sleep(1000)"]}
    declare_processes(cluster, good, follower)
    wait_until(lambda: [status.name for status in cluster.client.get_status().followers] == ["reader-0"], timeout_s=60)


def test_version_that_never_finishes_configure_does_not_become_good(cluster):
    cluster.client.start_run()
    good = build_shell_follower("builder", "configure", "echo ok >&3", min_ready_s=1, transition_timeout_s=6)
    declare_processes(cluster, good)
    wait_for_replicas(cluster, run_state="running")
    halt_rollout(cluster, good, {"command": ["sleep", "1000"]})
    wait_for_replicas(cluster, run_state="running")
