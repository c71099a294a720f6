"""A wiped server whose bundle names other etcd members than the applied configuration."""

import gzip
import json
import re
import shutil

import pytest

from runctl.agent.cache import FILE_NAME
from runctl.agent.output import get_output_path
from runctl.api.errors import CommandRefusedError
from runctl.etcd_supervisor.process import DATA_DIRECTORY
from runctl.etcd_supervisor.wal import read_cluster_id
from runctl.model.identifiers import NodeKind
from runctl.sim.documents import format_document
from runctl.sim.profiles import build_profile
from tests.cluster.store.test_older_store import repeat_until_accepted
from tests.support.waiting import wait_until


def set_members(config, names):
    for server in (server for site in config["sites"] for rack in site["racks"] for server in rack["servers"]):
        server["roles"] = [role for role in server.get("roles", []) if role != "etcd"]
        server["roles"] += ["etcd"] * (server["name"] in names)
    return config


def wait_for_voters(cluster):
    def list_states():
        return [member.state for member in repeat_until_accepted(cluster.client.list_store_members)]

    wait_until(lambda: list_states() == 3 * ["voter"], 60)


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_wiped_first_member_founds_no_second_store(start_cluster, is_cut_off):
    cluster = start_cluster(set_members(build_profile("small"), ["r1-s3"]), wait_until_healthy=False)
    cluster.client.apply_config(format_document(set_members(cluster.read_config(), ["r1-s3", "r2-s3", "r3-s3"])))
    wait_for_voters(cluster)
    directory = cluster.get_node_directory("etcd-r1-s3") / DATA_DIRECTORY
    cluster_id = read_cluster_id(directory)

    # The output survives the wipe, so only what follows this offset is searched.
    log_path = get_output_path(directory.parents[1], "etcd-r1-s3")
    offset = log_path.stat().st_size
    if is_cut_off:
        cluster.inject_fault("network-partition", "server/r1-s3")
    cluster.inject_fault("wipe-disk", "server/r1-s3")
    if is_cut_off:
        pattern = re.compile(rb"started with pid=.*?(starting etcd|waiting for)", re.DOTALL)
        assert wait_until(lambda: pattern.search(log_path.read_bytes(), offset), 60)[1] == b"waiting for"
        cluster.restore("server/r1-s3")
    assert wait_until(lambda: read_cluster_id(directory), 60) == cluster_id
    wait_for_voters(cluster)


def test_wiped_first_member_founds_no_store_with_the_confirmation_of_one_outdated_agent(start_cluster):
    cluster = start_cluster(set_members(build_profile("small"), ["r1-s3"]), wait_until_healthy=False)
    cluster.inject_fault("power-loss", "server/r4-s1")
    text = format_document(set_members(cluster.read_config(), ["r1-s3", "r2-s3", "r3-s3"]))
    repeat_until_accepted(lambda: cluster.client.apply_config(text))
    wait_for_voters(cluster)
    directory = cluster.get_node_directory("etcd-r1-s3") / DATA_DIRECTORY
    cluster_id = read_cluster_id(directory)

    cluster.inject_fault("power-loss", "all")
    log_path = get_output_path(directory.parents[1], "etcd-r1-s3")
    offset = log_path.stat().st_size
    cluster.restore("server/r4-s1")
    cluster.inject_fault("wipe-disk", "server/r1-s3")
    cluster.restore("server/r1-s3")
    # The reason counts the silent servers, so it shows when r4-s1 has answered.
    silent_names = sorted(cluster.spec.servers_by_name.keys() - {"r1-s3", "r4-s1"})
    pattern = re.compile(rb"starting etcd|no answer from .* and %d more" % (len(silent_names) - 6))
    assert wait_until(lambda: pattern.search(log_path.read_bytes(), offset), 60)[0] != b"starting etcd"
    cluster.restore("all")
    assert wait_until(lambda: read_cluster_id(directory), 60) == cluster_id
    wait_for_voters(cluster)


def test_operator_founds_a_store_without_the_servers_that_could_confirm_its_members(start_cluster):
    cluster = start_cluster(overrides={"processes": []})
    members = [server.name for server in cluster.spec.servers if NodeKind.ETCD in server.roles]
    absent = [server.name for server in cluster.spec.servers if not {NodeKind.ETCD, NodeKind.API} & set(server.roles)]
    cluster.inject_fault("power-loss", "all")
    for name in members:
        shutil.rmtree(cluster.get_node_directory(f"etcd-{name}"))
    cluster.restore(*(f"server/{name}" for name in cluster.spec.servers_by_name if name not in absent))

    def recover_store():
        try:
            return cluster.client.recover_store(absent)
        except CommandRefusedError:
            return None

    wait_until(lambda: all("confirm the members" in item.reason for item in cluster.client.list_store_members()), 60)
    with pytest.raises(CommandRefusedError, match=absent[-1]):
        cluster.client.recover_store(absent[:1])
    # It is refused while an agent that is still starting is silent too.
    wait_until(recover_store, 60)
    wait_for_voters(cluster)


def test_wiped_member_joins_the_servers_that_have_replaced_its_peers(start_cluster):
    cluster = start_cluster(overrides={"processes": []})
    note = cluster.client.add_note("before the replacement")
    for names in (["r1-s3", "r2-s3", "r4-s3"], ["r1-s3", "r3-s2", "r4-s3"]):
        text = format_document(set_members(cluster.read_config(), names))
        repeat_until_accepted(lambda text=text: cluster.client.apply_config(text))
        wait_until(
            lambda names=names: (
                sorted(member.server for member in cluster.client.list_store_members() if member.state == "voter")
                == names
            ),
            60,
        )
    directory = cluster.get_node_directory("etcd-r1-s3") / DATA_DIRECTORY
    cluster_id = read_cluster_id(directory)

    # The bundles of these three servers make them the whole store.
    cluster.inject_fault("wipe-disk", "server/r1-s3", "server/r2-s3", "server/r3-s3")
    assert wait_until(lambda: read_cluster_id(directory), 60) == cluster_id
    wait_for_voters(cluster)
    assert repeat_until_accepted(cluster.client.list_notes) == [note]


def test_new_member_that_missed_the_apply_starts_after_a_blackout(start_cluster):
    cluster = start_cluster(overrides={"processes": []})
    cluster.inject_fault("power-loss", "server/r4-s3")
    text = format_document(set_members(cluster.read_config(), ["r1-s3", "r2-s3", "r4-s3"]))
    repeat_until_accepted(lambda: cluster.client.apply_config(text))
    for server in cluster.spec.servers_by_name.keys() - {"r4-s3"}:
        path = cluster.get_server_directory(server) / FILE_NAME
        wait_until(lambda path=path: json.loads(gzip.decompress(path.read_bytes()))["generation"] == 2)

    cluster.inject_fault("power-loss", "all")
    cluster.restore("all")
    wait_for_voters(cluster)


def test_server_that_missed_the_apply_joins_the_new_controller(start_cluster):
    cluster = start_cluster(overrides={"processes": []})
    config, old_nodes = cluster.read_config(), cluster.spec.list_nodes(NodeKind.CONTROLLER)
    cluster.inject_fault("power-loss", "server/r2-s2")
    for server in (server for site in config["sites"] for rack in site["racks"] for server in rack["servers"]):
        if server["name"] == "r4-s1":
            server["roles"].append("controller")
    repeat_until_accepted(lambda: cluster.client.apply_config(format_document(config)))
    wait_until(
        lambda: (
            sum(
                item.name.startswith("controller-r4-s1") and item.state == "running"
                for item in cluster.client.list_processes()
            )
            == 2
        )
    )
    cluster.inject_fault("pause", *(f"process/{node.name}" for node in old_nodes))
    wait_until(lambda: cluster.client.get_status().active_controller == "r4-s1", 60)

    cluster.restore("server/r2-s2")

    def has_joined():
        states = [process.state for process in cluster.client.list_processes() if process.server == "r2-s2"]
        disks = [disk.state for disk in cluster.client.list_storage() if disk.server == "r2-s2"]
        return set(states) == {"running"} and disks == ["ready"]

    wait_until(has_joined, 60)
