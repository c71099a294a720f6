"""A real agent without a control plane."""

import asyncio
import contextlib
import socket
import subprocess
import sys

import pytest

from runctl.agent.startup import describe_loopback_hosts
from runctl.install import doctor
from runctl.install.bundles import load_bundle
from runctl.transport.connection import Router
from runctl.transport.tcp import TcpNetwork
from tests.support.bundles import build_loopback_config, write_worker_bundle
from tests.support.cli import run_cli
from tests.support.waiting import wait_until

NAMESPACE_COMMAND = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc"]


def list_agent_arguments(bundle_directory, tmp_path):
    return ["agent", "--bundle", bundle_directory, "--directory", tmp_path / "data"]


def read_startup_error(bundle_directory, tmp_path):
    return run_cli(None, *list_agent_arguments(bundle_directory, tmp_path), expected_code=1, timeout_s=30).stderr


@pytest.mark.parametrize("node_name", ["agent-worker", "storage-worker", "readout-worker-1"])
def test_a_taken_port_fails_the_start_and_the_doctor(tmp_path, node_name):
    bundle_directory = write_worker_bundle(tmp_path)
    address = load_bundle(bundle_directory).spec.nodes_by_name[node_name].address
    expected_message = f"{node_name} cannot listen on {address}: Address already in use"
    with socket.create_server(address):
        assert expected_message in read_startup_error(bundle_directory, tmp_path)
        options = list_agent_arguments(bundle_directory, tmp_path)[1:]
        assert expected_message in run_cli(None, "doctor", *options, expected_code=1).stdout


def test_a_host_name_that_resolves_to_loopback_fails_the_start(tmp_path):
    program = """
import socket
from runctl.cli.main import main

def resolve_host(host, *arguments, resolve=socket.getaddrinfo, **options):
    if host != "worker.invalid":
        raise socket.gaierror(socket.EAI_NONAME, "unknown host")
    return resolve("127.0.1.1", *arguments, **options)

socket.getaddrinfo = resolve_host
main()
"""
    config = build_loopback_config()
    worker = config["sites"][0]["racks"][1]["servers"][0]
    # The other server is on loopback too, but the lookup of its address fails, as that of a remote name may.
    worker["host"] = "worker.invalid"
    arguments = list_agent_arguments(write_worker_bundle(tmp_path, config), tmp_path)
    command = [sys.executable, "-c", program, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30, check=False)
    assert result.returncode == 1
    assert "worker.invalid resolves to the loopback address 127.0.1.1" in result.stderr


def test_a_controller_of_another_cluster_fails_the_start(tmp_path):
    bundle_directory = write_worker_bundle(tmp_path)
    address = load_bundle(bundle_directory).spec.nodes_by_name["controller-control"].address

    async def start_beside_foreign_controller():
        with contextlib.closing(await TcpNetwork([bytes(32)]).listen(address, Router())):
            return await asyncio.to_thread(read_startup_error, bundle_directory, tmp_path)

    assert f"{address}: the peer has the credentials of another cluster" in asyncio.run(
        start_beside_foreign_controller()
    )


def test_a_data_directory_serves_one_agent_and_one_cluster(tmp_path):
    bundle_directory = write_worker_bundle(tmp_path)
    with subprocess.Popen([sys.executable, "-m", "runctl", *list_agent_arguments(bundle_directory, tmp_path)]) as agent:
        try:
            wait_until((tmp_path / "data" / "agent.json.gz").exists)
            assert "another agent is already using" in read_startup_error(bundle_directory, tmp_path)
        finally:
            agent.terminate()
    other_bundle_directory = write_worker_bundle(tmp_path / "other", build_loopback_config("other"))
    assert "holds the data of server 'worker' of cluster 'pair'" in read_startup_error(other_bundle_directory, tmp_path)


def test_an_agent_runs_on_a_python_without_the_optional_system_calls(tmp_path):
    """conda-forge builds Python against a C library that lacks these."""
    program = "import os; [vars(os).pop(name, None) for name in ('pidfd_open', 'copy_file_range')]; "
    program += "from runctl.cli.main import main; main()"
    arguments = list_agent_arguments(write_worker_bundle(tmp_path), tmp_path)
    with subprocess.Popen([sys.executable, "-c", program, *arguments]) as agent:
        try:
            wait_until((tmp_path / "data" / "storage-worker").exists)
        finally:
            agent.terminate()
    assert agent.returncode == 0


def test_a_restarted_agent_adopts_its_processes_and_spares_a_reused_pid(tmp_path, pytestconfig):
    if subprocess.run([*NAMESPACE_COMMAND, "true"], check=False).returncode:
        pytest.skip("choosing a PID needs a user namespace")
    agent_command = [sys.executable, "-m", "runctl", *list_agent_arguments(write_worker_bundle(tmp_path), tmp_path)]
    command = [*NAMESPACE_COMMAND, sys.executable, "-m", "tests.unit.agent.pid_reuse_scenario", *agent_command]
    assert subprocess.run(command, cwd=pytestconfig.rootpath, timeout=120, check=False).returncode == 0


@pytest.mark.parametrize(
    ("local_addresses", "expected_address"),
    [
        ({"worker": "127.0.1.1"}, "127.0.1.1"),
        ({"worker-data": "127.0.1.1"}, "127.0.1.1"),
        ({"worker": "::1"}, "::1"),
        ({}, None),
        ({"worker": "127.0.1.1", "control": "127.0.1.2"}, None),
    ],
)
def test_own_name_must_not_resolve_to_loopback_unless_all_do(tmp_path, monkeypatch, local_addresses, expected_address):
    addresses = {"control": "192.0.2.1", "worker": "192.0.2.2", "worker-data": "192.0.2.3"} | local_addresses
    monkeypatch.setattr(socket, "getaddrinfo", lambda host, *_, **__: [(0, 0, 0, "", (addresses[host], 0))])
    config = build_loopback_config()
    control, worker = (rack["servers"][0] for rack in config["sites"][0]["racks"])
    control["host"], worker["host"], worker["data_host"] = "control", "worker", "worker-data"
    bundle = load_bundle(write_worker_bundle(tmp_path, config))
    cause = describe_loopback_hosts(bundle.spec, bundle.spec.list_daemons(bundle.server))
    assert f"resolves to the loopback address {expected_address}" in cause if expected_address else cause == ""
    if expected_address:
        assert doctor._check_ports(bundle) == doctor.CheckResult("ports", doctor.Verdict.FAILED, cause)
