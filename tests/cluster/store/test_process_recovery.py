"""Declared processes after etcd has gone back, or has been lost."""

import gzip
import json

import pytest

from runctl.agent.cache import FILE_NAME
from runctl.api.errors import ApiError
from runctl.model.alarms import OUTAGE_KEYS
from runctl.model.identifiers import NodeKind
from runctl.sdk.follower_state import decode_state
from runctl.sim.faults import list_process_targets
from tests.cluster.store.test_archive_recovery import list_targets
from tests.cluster.store.test_older_store import list_etcd_targets, repeat_until_accepted
from tests.support.declared_processes import build_shell_process, declare_processes, wait_for_replicas
from tests.support.waiting import wait_until

# Its state lists the PID of each of its starts, and of each that got an `unknown` gap.
FOLLOWER = """
import os
from runctl.sdk import follow_slots
follower = follow_slots("0", live=True)
follower.state.setdefault("pids", []).append(os.getpid())
for batch in follower:
    if any(getattr(record, "reason", None) == "unknown" for record in batch[0]):
        follower.state.setdefault("unknown_pids", []).append(os.getpid())
"""


def wait_for_new_replicas(cluster, old_replicas):
    def list_new_replicas():
        try:
            replicas = [item for item in cluster.client.list_processes() if item.name in old_replicas]
        except ApiError:
            return None
        are_new = [item.state == "running" and item.epoch > old_replicas[item.name].epoch for item in replicas]
        return are_new == len(old_replicas) * [True] and replicas

    return wait_until(list_new_replicas, 60)


def list_event_kinds(cluster):
    return [event.kind for event in repeat_until_accepted(cluster.client.list_events)]


def test_rollback_that_forgets_only_a_placement_gives_the_replica_a_higher_epoch(start_cluster):
    process = build_shell_process("moved", "exec sleep 1000", placement={"site": "surface"})
    cluster = start_cluster(overrides={"processes": [process]})
    first = wait_for_replicas(cluster)
    cluster.wait_until_healthy()
    cluster.inject_fault("snapshot-disk", *list_etcd_targets(cluster))
    cluster.inject_fault("power-loss", f"server/{first['moved-0'].server}")
    [moved] = wait_for_new_replicas(cluster, first)
    cluster.restore("all")

    cluster.inject_fault("rollback-disk", *list_etcd_targets(cluster))
    wait_for_new_replicas(cluster, {moved.name: moved})
    assert "store_older" in list_event_kinds(cluster)


def test_removal_of_the_newest_replica_is_not_taken_for_a_rollback(start_cluster):
    cluster = start_cluster(overrides={"processes": [build_shell_process("removed", "exec sleep 1000")]})
    wait_for_replicas(cluster)
    declare_processes(cluster)
    wait_until(lambda: "processes_removed" in list_event_kinds(cluster))
    cluster.inject_fault("kill", *list_process_targets(cluster.spec, NodeKind.CONTROLLER))
    assert repeat_until_accepted(cluster.client.start_run).number == 1
    assert "store_older" not in list_event_kinds(cluster)


@pytest.mark.parametrize("is_halted", [True, False])
def test_recovery_starts_the_good_version_of_an_unfinished_rollout(start_cluster, tmp_path, is_halted):
    starts_path = tmp_path / "starts"
    starts_path.touch()

    def build_version(version, script):
        script = f"echo {version} $RUNCTL_REPLICA_INDEX >> {starts_path}; {script}"
        return build_shell_process("rolled", script, replicas=2)

    cluster = start_cluster(overrides={"processes": [build_version("good", "exec sleep 1000")]})
    wait_for_replicas(cluster)
    new_version = build_version("new", "exit 1" if is_halted else "exec sleep 1000") | {"min_ready_s": 1000}
    declare_processes(cluster, new_version | {"ready_timeout_s": 2000})
    wait_until(
        lambda: starts_path.read_text().count("good 0") == 2 if is_halted else "new 0" in starts_path.read_text()
    )
    replicas = wait_for_replicas(cluster)
    starts_path.write_text("")

    cluster.inject_fault("wipe-disk", *list_targets(cluster, NodeKind.ETCD, NodeKind.CONTROLLER))
    wait_for_new_replicas(cluster, replicas)
    expected_starts = {"good 0", "good 1"} if is_halted else {"new 0", "good 1"}
    wait_until(lambda: expected_starts <= set(starts_path.read_text().splitlines()))
    assert set(starts_path.read_text().splitlines()) - {"good 0"} == expected_starts - {"good 0"}

    def fetch_controller_status():
        """A status that no controller has answered lacks the conditions of rollouts."""
        status = cluster.client.get_status()
        return all(condition.key not in OUTAGE_KEYS for condition in status.conditions) and status

    conditions = {condition.key for condition in wait_until(fetch_controller_status).conditions}
    assert ("rollout_halted/rolled" in conditions) == is_halted


def test_rollback_revives_no_halt_of_a_version_that_has_since_become_good(start_cluster, tmp_path):
    gate_path, starts_path = tmp_path / "gate", tmp_path / "starts"
    old_version = build_shell_process("rolled", f"echo old > {starts_path}; exec sleep 1000", min_ready_s=0.5)
    new_version = build_shell_process("rolled", f"test -e {gate_path} && exec sleep 1000", min_ready_s=4)
    cluster = start_cluster(overrides={"processes": [old_version]})
    wait_for_replicas(cluster)
    declare_processes(cluster, new_version)
    wait_until(lambda: "rollout_halted" in list_event_kinds(cluster))
    cluster.inject_fault("snapshot-disk", *list_etcd_targets(cluster))

    def have_agents_seen_no_rollout():
        paths = [cluster.get_server_directory(server) / FILE_NAME for server in cluster.spec.servers_by_name]
        return not any(json.loads(gzip.decompress(path.read_bytes()))["rollouts"] for path in paths)

    gate_path.touch()
    wait_until(lambda: not have_agents_seen_no_rollout())
    declare_processes(cluster, old_version)
    wait_until(have_agents_seen_no_rollout)
    declare_processes(cluster, new_version)
    wait_until(lambda: not have_agents_seen_no_rollout())
    wait_until(have_agents_seen_no_rollout)
    replicas = wait_for_replicas(cluster)
    starts_path.unlink()

    cluster.inject_fault("rollback-disk", *list_etcd_targets(cluster))
    wait_for_new_replicas(cluster, replicas)
    assert "rollout_halted/rolled" not in {condition.key for condition in cluster.client.get_status().conditions}
    assert not starts_path.exists()


@pytest.mark.parametrize(
    "lost_kinds", [[NodeKind.ETCD], [NodeKind.ETCD, NodeKind.CONTROLLER]], ids=["etcd", "etcd_and_controllers"]
)
def test_follower_keeps_its_state_when_etcd_is_lost_or_else_is_told(start_cluster, lost_kinds):
    cluster = start_cluster(overrides={"processes": [{"name": "counter", "command": ["python3", "-c", FOLLOWER]}]})

    def wait_for_checkpoint(pid):
        def read_state():
            state = decode_state(repeat_until_accepted(lambda: cluster.client.get_checkpoint("counter-0")).state)
            return pid in state.get("pids", []) and state

        return wait_until(read_state)

    replicas = wait_for_replicas(cluster)
    wait_for_checkpoint(first_pid := replicas["counter-0"].pid)
    # The controllers have seen that checkpoint by the time of the next one.
    checkpoint = cluster.client.get_checkpoint("counter-0")
    wait_until(lambda: cluster.client.get_checkpoint("counter-0") != checkpoint)
    cluster.inject_fault("wipe-disk", *list_targets(cluster, *lost_kinds))
    [replica] = wait_for_new_replicas(cluster, replicas)
    state = wait_for_checkpoint(replica.pid)
    has_alarm = "checkpoint_lost/counter" in [alarm.key for alarm in repeat_until_accepted(cluster.client.list_alarms)]
    if NodeKind.CONTROLLER in lost_kinds:
        assert (state["unknown_pids"], has_alarm) == (state["pids"][:1], True)
    else:
        assert (state["pids"][0], "unknown_pids" in state, has_alarm) == (first_pid, False, False)
