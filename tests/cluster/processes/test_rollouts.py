"""A bad version of a required trigger must not leave the lab blind."""

import time

import psutil
import pytest

from tests.support.declared_processes import build_shell_process, declare_processes, list_replicas, wait_for_replicas
from tests.support.promises import check_promises
from tests.support.waiting import wait_until

FOLLOWER = """
import os, time
from runctl.sdk import follow_slots
for batch in follow_slots():
    if os.environ["VERSION"] == "hanging":
        time.sleep(1000)
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("small", {"processes": []})
    cluster.client.start_run()
    yield cluster
    check_promises(cluster)


def find_condition(cluster, key):
    return next((condition for condition in cluster.client.get_status().conditions if condition.key == key), None)


def list_running_versions(cluster):
    try:
        replicas = list_replicas(cluster).values()
        return [
            replica.state == "running" and psutil.Process(replica.pid).environ().get("VERSION") for replica in replicas
        ]
    except psutil.Error:
        return None


def test_the_only_replica_returns_to_the_last_good_version(cluster):
    good = build_shell_process("single", "exec sleep 1000", required=True, environment={"VERSION": "good"})
    declare_processes(cluster, good)
    wait_for_replicas(cluster)
    declare_processes(cluster, good | {"command": ["python3", "-c", "import missing"], "environment": {}})
    assert "missing" in wait_until(lambda: find_condition(cluster, "rollout_halted/single")).cause
    wait_until(lambda: list_running_versions(cluster) == ["good"])
    cluster.wait_until_healthy()


def test_a_follower_that_hangs_is_degraded_and_replaces_no_second_replica(cluster):
    good = {
        "name": "trigger",
        "command": ["python3", "-c", FOLLOWER],
        "replicas": 2,
        "required": True,
        "min_ready_s": 1,
    }
    declare_processes(cluster, good | {"environment": {"VERSION": "good"}})
    old = wait_for_replicas(cluster)
    wait_until(lambda: [follower.lag_s < 3 for follower in cluster.client.get_status().followers] == [True, True])
    declare_processes(cluster, good | {"environment": {"VERSION": "hanging"}})
    assert wait_until(lambda: find_condition(cluster, "follower_behind/trigger")).health == "degraded"
    wait_until(lambda: find_condition(cluster, "rollout_halted/trigger"), timeout_s=60)
    wait_until(lambda: list_running_versions(cluster) == ["good", "good"])
    assert list_replicas(cluster)["trigger-1"].pid == old["trigger-1"].pid
    cluster.wait_until_healthy()


def test_scaling_during_a_halted_rollout_uses_the_last_good_version(cluster):
    declare_processes(
        cluster, build_shell_process("scaled", "exec sleep 1000", replicas=2, environment={"VERSION": "good"})
    )
    wait_for_replicas(cluster)
    for replica_count in (2, 4, 1):
        declare_processes(cluster, build_shell_process("scaled", "exit 1", replicas=replica_count))
        wait_until(lambda: find_condition(cluster, "rollout_halted/scaled"))
        wait_until(lambda count=replica_count: list_running_versions(cluster) == count * ["good"])


def test_a_version_that_never_becomes_ready_halts_its_rollout(cluster):
    good = build_shell_process("unready", "exec sleep 1000", environment={"VERSION": "good"})
    declare_processes(cluster, good)
    wait_for_replicas(cluster)
    start_time = time.monotonic()
    declare_processes(cluster, good | {"readiness": {"command": ["false"]}, "ready_timeout_s": 3, "environment": {}})
    assert "ready_timeout_s=3" in wait_until(lambda: find_condition(cluster, "rollout_halted/unready")).cause
    assert time.monotonic() - start_time > 3
    wait_until(lambda: list_running_versions(cluster) == ["good"])


def test_a_version_that_fits_on_no_server_halts_its_rollout(cluster):
    config = cluster.read_config()
    server = config["sites"][-1]["racks"][0]["servers"][0]
    server["cpus"] = 4
    placement, environment = {"server": server["name"]}, {"VERSION": "good"}
    good = build_shell_process("large", "exec sleep 1000", placement=placement, environment=environment)
    cluster.apply_config(config | {"processes": [good]})
    wait_for_replicas(cluster)
    oversized = good | {"resources": {"cpus": 8}, "ready_timeout_s": 3, "environment": {}}
    declare_processes(cluster, oversized)
    assert "no server had its resources" in wait_until(lambda: find_condition(cluster, "rollout_halted/large")).cause
    declare_processes(cluster, oversized | {"replicas": 2})
    wait_until(lambda: list_running_versions(cluster) == ["good", "good"])


def test_a_version_that_follows_more_slots_replaces_every_replica(cluster):
    def declare_follower(slots):
        program = f"from runctl.sdk import follow_slots\nfor batch in follow_slots({slots!r}, live=True): pass"
        declare_processes(
            cluster, {"name": "wider", "command": ["python3", "-c", program], "replicas": 2, "min_ready_s": 1}
        )

    def list_slot_counts():
        return [follower.slot_count for follower in cluster.client.get_status().followers]

    declare_follower("0-3")
    wait_until(lambda: list_slot_counts() == [2, 2])
    declare_follower("0-7")
    wait_until(lambda: list_slot_counts() == [4, 4] and len(cluster.client.get_checkpoint("wider-1").unread) == 4, 60)
    assert not find_condition(cluster, "rollout_halted/wider")


def test_the_remedy_of_a_halted_rollout_undoes_no_later_generation(cluster):
    declare_processes(cluster, build_shell_process("halted", "exec sleep 1000"))
    wait_for_replicas(cluster)
    declare_processes(cluster, broken := build_shell_process("halted", "exit 1"))
    assert "config rollback" in wait_until(lambda: find_condition(cluster, "rollout_halted/halted")).remedy
    declare_processes(cluster, broken, build_shell_process("later", "exec sleep 1000"))
    wait_until(lambda: "config rollback" not in find_condition(cluster, "rollout_halted/halted").remedy)
