"""Several disks per server, a data network, and front-ends that are cabled to only some servers."""

import shutil

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.model.identifiers import NodeKind
from runctl.sim.documents import format_document, iterate_frontends, iterate_servers
from runctl.sim.faults import list_process_targets
from runctl.sim.profiles import build_profile
from tests.support.cli import run_cli, run_cli_json
from tests.support.controllers import (
    colocate_active_controllers,
)
from tests.support.progress import LONGER_THAN_RING_S, start_capturing, start_dumping, wait_for_capture
from tests.support.promises import check_promises, list_owned_slots, wait_for_moves
from tests.support.run_checks import send_numbered_alert
from tests.support.storage_cluster import get_condition_keys
from tests.support.waiting import wait_until

# No controller runs on these servers, so the controllers get the detector time through readout processes.
CABLED_SUFFIXES = {"m1": "s2", "m2": "s3"}


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    config = build_profile("small", {"dump.duration_s": 3})
    for server in iterate_servers(config):
        server["data_host"] = server["host"].replace("10.", "10.10", 1)
        server["labels"] = {"cable": server["name"][-2:]}
        server["slot_capacity"] *= 2
        if "storage" in server["roles"]:
            server["disks"] = [{"path": "/mnt/d1"}, {"path": "/mnt/d2", "capacity_bytes": 10**9}]
    for module in config["modules"]:
        for frontend in module["frontends"]:
            frontend["placement"] = {"site": "underground", "labels": {"cable": CABLED_SUFFIXES[module["name"]]}}
    return start_module_cluster(config)


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.restore("all")
    shared_cluster.wait_until_healthy()
    return shared_cluster


def get_disk_states(cluster):
    return {disk.name: disk.state for disk in cluster.client.list_storage() if disk.kind == "storage"}


def list_unusable_disks(cluster):
    return {name: state for name, state in get_disk_states(cluster).items() if state not in ("ready", "slow")}


def get_storage_pids(cluster):
    return {process.name: process.pid for process in cluster.client.list_processes() if process.kind == "storage"}


def are_writers_cabled(cluster, suffixes=CABLED_SUFFIXES):
    return all(
        server and server.endswith(suffixes[slot.module])
        for slot in cluster.client.list_slots()
        for server in (slot.server, slot.standby_server)
    )


def test_failed_disk_takes_only_itself_out_of_service_and_is_replaced_in_mid_run(cluster):
    slots, pids = start_dumping(cluster), get_storage_pids(cluster)
    disk = wait_until(
        lambda: [disk for disk in cluster.client.list_storage() if "@" in disk.name and disk.backlog_bytes]
    )[0]
    node = f"storage-{disk.name}"
    cluster.inject_fault("failing-disk", f"process/{node}")
    wait_until(lambda: list_unusable_disks(cluster) == {disk.name: "failed"})
    wait_for_capture(cluster)
    assert any(disk.name in reason for reason in cluster.client.get_status().reasons)
    assert "out of service" in run_cli(cluster, "logs", node).stdout
    run_cli(cluster, "declare-lost", disk.server)
    wait_until(lambda: list_unusable_disks(cluster) == {disk.name: "lost"})

    directory = cluster.get_node_directory(node).parent
    shutil.rmtree(directory)
    wait_until(lambda: "mount the disk" in run_cli(cluster, "logs", node).stdout)
    cluster.restore(f"process/{node}")
    directory.mkdir()
    wait_until(lambda: not list_unusable_disks(cluster))
    cluster.wait_until_healthy()
    assert {name for name, pid in get_storage_pids(cluster).items() if pid != pids[name]} == {node}
    check_promises(cluster, slots)


def test_disks_are_added_and_removed_without_restarting_the_others(cluster):
    start_capturing(cluster)
    pids, config = get_storage_pids(cluster), cluster.read_config()
    disks = next(server for server in iterate_servers(config) if server["name"] == "r4-s1")["disks"]
    disks.insert(0, {"path": "/mnt/d0"})
    cluster.apply_config(config)
    wait_until(lambda: "r4-s1@mnt-d0" in get_disk_states(cluster) and not list_unusable_disks(cluster))
    del disks[1], pids["storage-r4-s1@mnt-d1"]
    with pytest.raises(CommandRefusedError, match="runctl drain r4-s1"):
        cluster.client.apply_config(format_document(config), "cluster.yaml")
    run_cli(cluster, "drain", "r4-s1")
    assert not any("r4-s1" in slot.storage_servers for slot in cluster.client.list_slots())
    cluster.apply_config(config)
    run_cli(cluster, "undrain", "r4-s1")
    assert pids.items() <= get_storage_pids(cluster).items()
    assert {disk.capacity_bytes for disk in cluster.client.list_storage() if disk.path == "/mnt/d2"} == {10**9}
    check_promises(cluster)


def test_cut_data_network_under_a_working_control_network_loses_nothing(cluster):
    rack = colocate_active_controllers(cluster).rack
    slots = start_dumping(cluster)
    servers = {server.name for server in cluster.spec.servers if server.rack == rack}
    cluster.inject_fault("network-partition", f"rack/{rack}", peers=["network/data"])
    wait_for_capture(cluster, LONGER_THAN_RING_S)
    expected_states = {name: "unreachable" for name in get_disk_states(cluster) if name.startswith(rack)}
    assert list_unusable_disks(cluster) == expected_states
    assert "storage_unreachable" in get_condition_keys(cluster)
    assert all(server.state != "down" for server in cluster.client.list_servers())
    assert not list_owned_slots(cluster.client.list_slots(), servers)
    cluster.restore("all")
    cluster.wait_until_healthy()

    cluster.inject_fault("network-partition", "all", peers=["network/data"], duration_s=2)
    wait_for_capture(cluster, 3)
    cluster.wait_until_healthy()
    check_promises(cluster, slots, movable_slots=list_owned_slots(slots, servers))


def test_standbys_are_reserved_again_when_the_data_network_of_two_racks_returns(cluster):
    start_capturing(cluster)
    cluster.inject_fault("network-partition", "rack/r1", "rack/r2", peers=["network/data"])
    wait_until(lambda: all(slot.server and slot.server[:2] in ("r3", "r4") for slot in cluster.client.list_slots()))
    wait_for_capture(cluster)
    cluster.restore("all")
    cluster.wait_until_healthy()
    check_promises(cluster)


def test_slots_fail_over_among_cabled_servers(cluster):
    slots = start_dumping(cluster)
    assert are_writers_cabled(cluster)
    rack = cluster.spec.servers_by_name[slots[0].server].rack
    orphans = list_owned_slots(slots, {server.name for server in cluster.spec.servers if server.rack == rack})
    wait_for_moves(cluster, slots, orphans, cluster.inject_fault("power-loss", f"rack/{rack}"))
    wait_until(lambda: are_writers_cabled(cluster))
    cluster.restore("all")
    cluster.wait_until_healthy()
    check_promises(cluster, slots, movable_slots=orphans)

    with pytest.raises(CommandRefusedError, match="r1-s1 is not cabled"):
        cluster.client.move_slots([0], "r1-s1")
    run_cli(cluster, "rebalance")
    assert are_writers_cabled(cluster)
    assert not any(server.is_rebalance_target for server in cluster.client.list_servers() if server.name.endswith("s1"))


def test_cabling_and_data_host_change_in_mid_run(cluster):
    start_capturing(cluster)
    initial_config, config = cluster.read_config(), cluster.read_config()
    for frontend in config["modules"][0]["frontends"]:
        frontend["placement"]["labels"]["cable"] = "s1"
    next(iterate_servers(config))["data_host"] = "10.101.1.99"
    cluster.apply_config(config)
    wait_until(lambda: are_writers_cabled(cluster, CABLED_SUFFIXES | {"m1": "s1"}))
    cluster.wait_until_healthy()
    cluster.apply_config(initial_config)
    wait_until(lambda: are_writers_cabled(cluster))
    cluster.wait_until_healthy()
    check_promises(cluster)


def test_simulated_server_reaches_only_the_frontends_that_are_cabled_to_it(cluster):
    config, address = cluster.read_config(), tuple(cluster.spec.slots[0].frontend)
    program = (
        "import socket, time; client = socket.socket(); client.settimeout(2); "
        f"print('connected', client.connect_ex({address}) == 0, flush=True); time.sleep(600)"
    )
    expected_outputs = {"r1-s2": "connected True", "r1-s3": "connected False"}
    config["processes"] += [
        {"name": f"client-{server}", "command": ["python3", "-c", program], "placement": {"server": server}}
        for server in expected_outputs
    ]
    cluster.apply_config(config)
    cluster.wait_until_healthy()
    wait_until(
        lambda: all(
            text in run_cli(cluster, "logs", f"client-{name}-0").stdout for name, text in expected_outputs.items()
        )
    )


def test_capacity_is_known_before_a_dump_and_survives_a_controller_restart(cluster):
    wait_until(
        lambda: {"disk", "network", "cpu"} <= {row["resource"] for row in run_cli_json(cluster, "get", "capacity")}
    )
    number = run_cli_json(cluster, "alert", "--drill")["number"]
    drill = run_cli_json(cluster, "describe", "dump", number, "--wait")
    assert drill["margin"] > 1
    assert drill["bottleneck"] in [f"{row.resource} of {row.name}" for row in cluster.client.list_capacity()]
    assert 0 < drill["min_ring_headroom_s"] <= 10
    assert "dump_capacity" not in get_condition_keys(cluster)

    config = cluster.read_config()
    for frontend in iterate_frontends(config):
        frontend["raw_bytes_per_s"] = 10**11
    cluster.client.apply_config(format_document(config), "cluster.yaml")
    wait_until(lambda: "dump_capacity" in get_condition_keys(cluster))
    assert cluster.client.list_capacity()[0].margin < 1

    # Nothing is measured during a dump, so the next controller can only have read the rates from etcd.
    config["dump"]["duration_s"] = 100
    cluster.client.apply_config(format_document(config), "cluster.yaml")
    number = send_numbered_alert(cluster.client, is_drill=True).number
    cluster.inject_fault("kill", *list_process_targets(cluster.spec, NodeKind.CONTROLLER))
    wait_until(lambda: [row for row in cluster.client.list_capacity() if row.margin < 1])
    cluster.client.cancel_drill(number)
    cluster.apply_config(cluster.read_config())
    wait_until(lambda: "dump_capacity" not in get_condition_keys(cluster))
