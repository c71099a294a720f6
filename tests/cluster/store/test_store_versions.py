"""A member whose etcd cannot join the cluster changes nothing, and status says why it waits."""

import os
import shlex

from runctl.etcd_supervisor.binary import read_etcd_version, resolve_etcd_binary
from tests.support.cli import run_cli
from tests.support.waiting import wait_until


def test_a_member_with_an_incompatible_etcd_keeps_its_data_until_the_executable_is_replaced(start_cluster, tmp_path):
    binary, wrapper_path = resolve_etcd_binary(), tmp_path / "etcd"
    incompatible_version = "3.6.9" if read_etcd_version(binary) < (3, 5, 0) else "3.4.16"

    def install_etcd(script):
        (new_path := tmp_path / "new").write_text(f"#!/bin/sh\n{script}\n")
        new_path.chmod(0o700)
        new_path.replace(wrapper_path)

    compatible_script = f'exec {shlex.quote(str(binary))} "$@"'
    install_etcd(compatible_script)
    cluster = start_cluster(environment={"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    active_controller = cluster.client.get_status().active_controller
    server = next(member.server for member in cluster.client.list_store_members() if member.server != active_controller)
    marker_path = cluster.get_server_directory(server) / f"etcd-{server}" / "data" / "marker"
    marker_path.touch()

    install_etcd(f"echo 'etcd Version: {incompatible_version}'; [ $1 = --version ]")
    run_cli(cluster, "restart", "process", f"etcd-{server}")
    expected_text = f"{server}: etcd {incompatible_version} cannot join a cluster of version"
    wait_until(lambda: not marker_path.exists() or expected_text in str(cluster.client.get_status().reasons))
    assert marker_path.exists()

    install_etcd(compatible_script)
    wait_until(lambda: {member.state for member in cluster.client.list_store_members()} == {"voter"})
