"""Follows docs/deployment.md on loopback addresses, without `sim up`."""

import os
import secrets
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import h5py
import psutil
import pytest
import yaml
from msgspec.structs import replace

from runctl.api.errors import UnauthenticatedError
from runctl.client.client import Client
from runctl.client.settings import load_client_settings
from runctl.etcd_supervisor.binary import list_known_faults, read_etcd_version, resolve_etcd_binary
from runctl.node.credentials import CLUSTER_KEY_FILE
from runctl.sim.processes import CLUSTER_ID_VARIABLE, find_cluster_pids, is_process_alive, kill_processes
from runctl.transport.handshake import DAEMON_PROTOCOL_VERSION
from tests.support.cli import run_cli, run_cli_json
from tests.support.loopback import reserve_loopback_subnet
from tests.support.waiting import wait_until


class Deployment:
    """Each server is a directory and a loopback address."""

    def __init__(self, directory):
        self.directory = directory
        self.marker = secrets.token_hex(8)
        self.subnet = reserve_loopback_subnet()
        self.config_path = directory / "cluster.yaml"
        self.installation = directory / "installation"
        self.client_config_path = self.installation / "client.yaml"
        self.frontend_address = f"{self.subnet}.100:7300"
        self.current_link = directory / "current"
        self.select_release(Path(sys.executable).parent)
        self.agents = {}
        self.racks = []
        for roles in (["api"], ["api"], ["archiver"]):
            self.add_server(["etcd", "controller", "storage", *roles])

    def add_server(self, roles):
        number = len(self.racks) + 1
        server = {"name": f"s{number}", "host": f"{self.subnet}.{number}", "slot_capacity": 4, "roles": roles}
        self.racks.append({"name": f"r{number}", "servers": [server]})

    def write_installation(self, *options):
        frontend = {
            "address": self.frontend_address,
            "slots": "0-3",
            "reduced_bytes_per_s": 9e4,
            "raw_bytes_per_s": 2e5,
        }
        config = {
            "name": "guide",
            "sites": [{"name": "underground", "racks": self.racks}],
            "modules": [{"name": "m1", "frontends": [frontend]}],
            "processes": [{"name": "watcher", "command": ["sh", "-c", "runctl status && exec sleep 1000"]}],
        }
        self.config_path.write_text(yaml.safe_dump(config, sort_keys=False))
        return run_cli_json(None, "init", "-f", self.config_path, "--output", self.installation, *options)

    def copy_bundle(self, server):
        shutil.copytree(self.installation / "servers" / server, self.directory / server / "etc", dirs_exist_ok=True)

    def list_server_options(self, server):
        return ["--bundle", self.directory / server / "etc", "--directory", self.directory / server / "data"]

    def select_release(self, release_directory):
        self.current_link.unlink(missing_ok=True)
        self.current_link.symlink_to(release_directory)

    def start_command(self, *arguments):
        command = [self.current_link / "runctl", *arguments]
        return subprocess.Popen(command, env=os.environ | {CLUSTER_ID_VARIABLE: self.marker, "SPT_NOENV": "1"})

    def start_agent(self, server):
        self.copy_bundle(server)
        self.agents[server] = self.start_command("agent", *self.list_server_options(server))

    def start_frontend(self, bundle_directory=None):
        credentials_directory = (bundle_directory or self.installation) / "credentials"
        options = ["--credentials", credentials_directory, "--directory", self.directory / "frontends"]
        process = self.start_command(
            "sim", "frontend", "-f", self.config_path, "--address", self.frontend_address, *options
        )
        wait_until(psutil.Process(process.pid).net_connections)
        return process

    def run_doctor(self, server):
        report = run_cli_json(None, "doctor", *self.list_server_options(server), expected_code=None)
        results = {check["check"]: check["result"] for check in report["checks"]}
        has_known_faults = list_known_faults(read_etcd_version(resolve_etcd_binary()))
        assert results.pop("etcd") == ("failed" if has_known_faults else "ok")
        # The disk check rightly fails on a machine whose temporary directory is a tmpfs.
        del results["disk"]
        return results

    def read_rotation_refusal(self):
        options = ["-f", self.config_path, "--output", self.installation, "--rotate-credentials"]
        return run_cli(None, "init", *options, expected_code=1).stderr

    def get_health(self):
        with Client.from_file(self.client_config_path) as client:
            return client.get_status().health


@pytest.fixture
def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    try:
        deployment.write_installation()
        deployment.frontend = deployment.start_frontend()
        deployment.copy_bundle("s1")
        results = deployment.run_doctor("s1")
        assert (results.pop("reachability"), set(results.values())) == ("warning", {"ok"})
        for server in ("s1", "s2", "s3"):
            deployment.start_agent(server)
        wait_until(lambda: run_cli(deployment, "doctor", expected_code=None).returncode == 0, timeout_s=60)
        run_cli(deployment, "apply", "-f", deployment.config_path)
        wait_until(lambda: deployment.get_health() == "healthy")
        yield deployment
    finally:
        while pids := find_cluster_pids(deployment.marker):
            kill_processes(pids)
        for etcd_directory in tmp_path.glob("*/data/etcd-*"):
            shutil.rmtree(etcd_directory)


def test_an_installed_cluster_survives_a_lost_server_and_delivers_hdf5(deployment):
    assert set(deployment.run_doctor("s1").values()) == {"ok"}
    client = Client.from_file(deployment.client_config_path)
    run_cli(deployment, "run", "start")
    wait_until(lambda: "guide: " in client.read_process_output("watcher-0").text)

    deployment.add_server([])
    deployment.write_installation()
    deployment.start_agent("s4")
    run_cli(deployment, "apply", "-f", deployment.config_path)
    wait_until(lambda: [server.state for server in client.list_servers()] == 4 * ["ready"])

    lost_agent = psutil.Process(deployment.agents["s1"].pid)
    lost_agent.suspend()
    kill_processes([process.pid for process in (*lost_agent.children(recursive=True), lost_agent)])
    wait_until(
        lambda: all(slot.server not in (None, "s1") and slot.state == "capturing" for slot in client.list_slots())
    )
    deployment.start_agent("s1")
    wait_until(lambda: all(process.state == "running" for process in client.list_processes()))

    run_cli(deployment, "drain", "s4")
    leaving_pids = [process.pid for process in psutil.Process(deployment.agents["s4"].pid).children(recursive=True)]
    deployment.agents["s4"].send_signal(signal.SIGTERM)
    assert deployment.agents["s4"].wait(20) == 0
    wait_until(lambda: not any(map(is_process_alive, leaving_pids)), timeout_s=1)
    deployment.racks.pop()
    deployment.write_installation()
    run_cli(deployment, "apply", "-f", deployment.config_path)

    run = run_cli_json(deployment, "run", "stop")
    assert (run["lost_ticks"], run["pending_ticks"]) == ("0", "0")
    assert run_cli_json(deployment, "verify", "--run", run["number"])["ok"]
    run_cli(deployment, "export", "--run", run["number"], "--output", deployment.directory / "export")
    stored_ticks = 0
    for path in (deployment.directory / "export").glob("*.hdf5"):
        with h5py.File(path) as file:
            for slot in file["slots"].values():
                fragments = slot["reduced/fragments"][:]
                stored_ticks += int((fragments["end_tick"] - fragments["start_tick"]).sum())
    assert stored_ticks == 4 * (int(run["stop_tick"]) - int(run["start_tick"]))


def test_rotating_the_credentials_locks_out_the_old_ones(deployment):
    shutil.copytree(deployment.directory / "s1" / "etc", deployment.directory / "old" / "etc")
    old_token = (deployment.installation / "credentials" / "expert.token").read_text().strip()
    run = run_cli_json(deployment, "run", "start")
    for phase in ("prepare", "activate", "retire"):
        assert deployment.write_installation("--rotate-credentials")["rotation_phase"] == phase
        for server in deployment.agents:
            deployment.copy_bundle(server)
        if phase != "retire":
            assert "still on earlier credentials: agent-s1, agent-s2" in deployment.read_rotation_refusal()
        assert run_cli_json(deployment, "restart", "cluster", timeout_s=180)["skipped_servers"] == []
        if phase == "prepare":
            # The front-end's restart loses ticks, so the run that saw the rolling restart must end before it.
            assert run_cli_json(deployment, "run", "stop")["lost_ticks"] == "0"
            assert run_cli_json(deployment, "verify", "--run", run["number"])["ok"]
            assert f"reject the new key: {deployment.frontend_address}" in deployment.read_rotation_refusal()
            kill_processes([deployment.frontend.pid])
            deployment.frontend = deployment.start_frontend()
            wait_until(lambda: deployment.get_health() == "healthy")
            run = run_cli_json(deployment, "run", "start")
    assert run_cli_json(deployment, "run", "stop")["lost_ticks"] == "0"
    assert run_cli_json(deployment, "verify", "--run", run["number"])["ok"]
    assert all(agent.poll() is None for agent in deployment.agents.values())
    assert deployment.run_doctor("s1")["reachability"] == "ok"
    assert deployment.run_doctor("old")["reachability"] == "failed"
    old_settings = replace(load_client_settings(deployment.client_config_path), token=old_token)
    with Client(old_settings) as client, pytest.raises(UnauthenticatedError):
        client.get_status()

    kill_processes([deployment.frontend.pid])
    deployment.start_frontend(deployment.directory / "old" / "etc")
    expected_text = f"is rejected by {deployment.frontend_address}"
    wait_until(lambda: expected_text in run_cli(deployment, "status", expected_code=None).stdout)


def test_status_names_a_server_that_has_another_cluster_key(deployment):
    deployment.agents["s3"].send_signal(signal.SIGTERM)
    assert deployment.agents["s3"].wait(60) == 0
    key_path = deployment.directory / "s3" / "etc" / "credentials" / CLUSTER_KEY_FILE
    key_path.write_bytes(bytes(len(key_path.read_bytes())))
    deployment.agents["s3"] = deployment.start_command("agent", *deployment.list_server_options("s3"))
    expected_text = "the cluster key or the protocol version is rejected by s3"
    wait_until(lambda: expected_text in run_cli(deployment, "status", expected_code=None).stdout, 60)


def test_restart_into_a_release_with_another_protocol_is_refused(deployment):
    def install_release(name, script):
        (deployment.directory / name).mkdir()
        (deployment.directory / name / "runctl").write_text(f"#!/bin/sh\n{script}\n")
        (deployment.directory / name / "runctl").chmod(0o755)
        deployment.select_release(deployment.directory / name)

    for name, script, expected_cause in (
        ("later", f"echo {DAEMON_PROTOCOL_VERSION + 1}", "has another protocol"),
        ("earlier", "exit 2", "has another protocol"),
        ("broken", "exit 1", "does not start"),
    ):
        install_release(name, script)
        assert f"s1, s2, s3 {expected_cause}" in run_cli(deployment, "restart", "cluster", expected_code=1).stderr
    assert "there has been no rolling restart" in run_cli(deployment, "restart", "status", expected_code=1).stderr
    install_release("compatible", f'exec {Path(sys.executable).with_name("runctl")} "$@"')
    with Client.from_file(deployment.client_config_path) as client:
        assert client.start_rolling_restart().state == "running"
