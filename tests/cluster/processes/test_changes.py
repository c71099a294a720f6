"""Lost servers, edits of the file and rolling restarts, during a run and without loss."""

import shutil

import pytest

from runctl.api.errors import UnauthenticatedError
from runctl.client.client import Client
from runctl.sim.processes import is_process_alive
from tests.support.cli import run_cli, run_cli_json
from tests.support.declared_processes import (
    build_follower,
    declare_processes,
    list_replicas,
    wait_for_replica,
    wait_for_replicas,
)
from tests.support.progress import start_capturing, wait_for_capture
from tests.support.promises import check_promises
from tests.support.waiting import wait_until


def list_pids(cluster):
    return {process.name: process.pid for process in cluster.client.list_processes()}


def check_pids_until_dump_ends(cluster, expected_pids):
    def has_dump_ended():
        pids = list_pids(cluster)
        is_capturing = cluster.client.list_dumps()[0].state == "capturing"
        assert pids == expected_pids or not is_capturing
        return not is_capturing

    assert not has_dump_ended()
    wait_until(has_dump_ended)


def test_a_replica_leaves_a_lost_or_drained_server_and_its_stale_copy_is_fenced(start_cluster, tmp_path):
    cluster = start_cluster("small", {"processes": [build_follower("mover", placement={"rack": "r4"})]})
    old = wait_for_replicas(cluster)["mover-0"]
    run = cluster.client.start_run()
    config_path = cluster.get_server_directory(old.server) / "processes" / "mover-0" / "runctl-client.yaml"
    settings = Client.from_file(shutil.copy(config_path, tmp_path)).settings
    settings.endpoints[:] = cluster.client.settings.endpoints
    replica_client = Client(settings)
    assert dict(replica_client.get_identity()) == {"name": "process/mover-0", "role": "viewer"}

    cluster.inject_fault("network-partition", f"server/{old.server}")
    new = wait_for_replica(cluster, "mover-0", lambda item: item.server != old.server and item.run_number == run.number)
    assert new.epoch > old.epoch
    assert is_process_alive(old.pid)
    with pytest.raises(UnauthenticatedError, match=f"epoch={old.epoch} of process mover-0 is stale"):
        replica_client.list_runs()
    cluster.restore(f"server/{old.server}")
    wait_until(lambda: not is_process_alive(old.pid))
    assert list_replicas(cluster)["mover-0"].pid == new.pid

    cluster.wait_until_healthy()
    cluster.client.drain_server(new.server)
    wait_for_replica(cluster, "mover-0", lambda item: item.server != new.server and item.run_number == run.number)
    wait_until(lambda: not is_process_alive(new.pid))
    check_promises(cluster)


def test_replicas_that_a_failure_put_on_one_server_are_spread_when_the_other_returns(start_cluster):
    cluster = start_cluster("small", {"processes": [build_follower("pair", replicas=2, placement={"site": "surface"})]})

    def list_servers():
        return sorted(replica.server for replica in wait_for_replicas(cluster).values())

    wait_until(lambda: list_servers() == ["surface-s1", "surface-s2"])
    cluster.inject_fault("power-loss", "server/surface-s2")
    wait_until(lambda: list_servers() == ["surface-s1", "surface-s1"])
    cluster.restore("server/surface-s2")
    wait_until(lambda: list_servers() == ["surface-s1", "surface-s2"])


def test_a_rollout_waits_for_the_dump_and_stops_at_a_broken_version(start_cluster):
    worker = build_follower("worker", replicas=3, min_ready_s=1)
    cluster = start_cluster("small", {"processes": [worker, build_follower("removed")], "dump.duration_s": 4})
    old = wait_for_replicas(cluster)
    initial_slots = start_capturing(cluster)
    old_pids = list_pids(cluster)
    cluster.client.send_alert()
    declare_processes(cluster, worker | {"environment": {"VERSION": "2"}})
    check_pids_until_dump_ends(cluster, old_pids)

    def is_rollout_complete():
        workers = [replica for name, replica in list_replicas(cluster).items() if name.startswith("worker")]
        assert sum(replica.run_state == "running" for replica in workers) >= 2
        return all(replica.epoch > old[replica.name].epoch for replica in workers)

    wait_until(is_rollout_complete, interval_s=0.01)
    rolled = wait_for_replicas(cluster, run_state="running")
    assert not any(is_process_alive(replica.pid) for replica in old.values())

    declare_processes(cluster, worker | {"environment": {"VERSION": "2"}, "replicas": 4})
    assert rolled.items() <= wait_for_replicas(cluster, run_state="running").items()
    wait_for_capture(cluster, duration_s=2)
    good = list_replicas(cluster)
    declare_processes(cluster, worker | {"command": ["sh", "-c", "sleep 0.3; exit 1"], "replicas": 4})
    wait_until(lambda: "rollout_halted/worker" in [item.key for item in cluster.client.get_status().conditions])
    wait_for_replica(cluster, "worker-0", lambda replica: replica.run_state == "running")
    returned = wait_for_replicas(cluster, last_error="")
    assert [name for name in good if returned[name].pid != good[name].pid] == ["worker-0"]
    check_promises(cluster, initial_slots)


def test_editing_the_file_adds_and_removes_servers_roles_and_slots(cluster):
    initial_slots = start_capturing(cluster)
    config = cluster.read_config()
    servers = config["sites"][0]["racks"][3]["servers"]
    servers.append({"name": "r4-s4", "host": "10.1.4.4", "slot_capacity": 8})
    cluster.apply_config(config)
    wait_until(lambda: list_pids(cluster).get("readout-r4-s4-0"))

    config = cluster.read_config()
    servers = config["sites"][0]["racks"][3]["servers"]
    servers[3]["roles"] = ["storage"]
    removed_server, removed_pid = servers.pop(2), list_pids(cluster)["readout-r4-s3-0"]
    cluster.apply_config(config)
    wait_until(lambda: list_pids(cluster).get("storage-r4-s4") and not is_process_alive(removed_pid))
    wait_for_capture(cluster)
    servers.append(removed_server)
    cluster.apply_config(config)
    wait_until(lambda: list_pids(cluster).get("readout-r4-s3-0"))
    wait_for_replicas(cluster, run_state="running")

    config = cluster.read_config()
    frontends = config["modules"][0]["frontends"]
    frontends.append(frontends[0] | {"address": "10.2.0.9:7300", "slots": "24-25"})
    cluster.apply_config(config)
    cluster.wait_until_healthy()
    cluster.client.next_run()
    wait_for_capture(cluster, slots=range(26))
    cluster.client.exclude_slots([24, 25], "decommissioned")
    wait_for_capture(cluster, duration_s=1, slots=range(24))
    config = cluster.read_config()
    config["modules"][0]["frontends"].pop()
    cluster.apply_config(config)
    wait_until(lambda: len(cluster.client.list_slots()) == 24)
    wait_for_capture(cluster)
    moved_slots = {slot.slot for slot in initial_slots if slot.server == "r4-s3"}
    check_promises(cluster, initial_slots, movable_slots=moved_slots)


def test_a_rolling_restart_waits_for_the_dump_and_replaces_every_process(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 4})
    wait_for_replicas(cluster)
    start_capturing(cluster)
    old_pids = list_pids(cluster)
    old_agent_pids = [process.pid for process in cluster.list_processes() if process.kind == "agent"]
    cluster.client.send_alert()
    restart = cluster.client.start_rolling_restart()
    wait_until(lambda: "dump" in cluster.client.get_rolling_restart().waiting_for)
    assert cluster.client.cancel_rolling_restart(restart_id=restart.id).state == "cancelled"
    cluster.client.start_rolling_restart(request_id="upgrade")
    check_pids_until_dump_ends(cluster, old_pids)
    assert "has started a rolling restart" in run_cli(cluster, "restart", "cluster", expected_code=1).stderr
    result = run_cli_json(cluster, "restart", "cluster", "--request-id", "upgrade", timeout_s=240)
    assert (result["state"], result["skipped_servers"]) == ("finished", [])
    assert not any(map(is_process_alive, [*old_pids.values(), *old_agent_pids]))
    wait_for_replicas(cluster, run_state="running")
    assert {(process.state, process.restart_count) for process in cluster.client.list_processes()} == {("running", 1)}
    wait_for_capture(cluster)
    check_promises(cluster)
