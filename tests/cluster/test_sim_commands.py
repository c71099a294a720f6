"""The `sim` commands, and that no way of ending a cluster leaves a process or a file behind."""

import os
import signal
import subprocess
import sys
from collections import Counter
from ipaddress import IPv4Network

import psutil
import pytest
import yaml

from runctl.sim.addresses import assign_addresses
from runctl.sim.layout import ClusterLayout
from runctl.sim.processes import find_cluster_pids, is_process_alive
from tests.support.cli import run_cli, run_cli_json
from tests.support.clusters import create_data_directory
from tests.support.progress import start_capturing, wait_for_capture
from tests.support.promises import check_promises
from tests.support.waiting import wait_until


@pytest.fixture
def directory(request, tmp_path):
    with create_data_directory(request.node, tmp_path) as parent_directory:
        yield parent_directory / "my lab"
        run_cli(None, "sim", "down", "--directory", parent_directory / "my lab")


def find_simulator_process(directory, title):
    processes = map(psutil.Process, find_cluster_pids(ClusterLayout(directory).read_record().cluster_id))
    return next(process for process in processes if " ".join(process.cmdline()).startswith(f"runctl sim {title}"))


def list_cluster_pids(directory):
    reaper = find_simulator_process(directory, "reaper")
    return [process.pid for process in (reaper, *reaper.children(recursive=True))]


def test_cluster_from_a_file_runs_until_sim_down_which_spares_other_files(directory, attach_cluster):
    directory.mkdir()
    config_path = directory / "cluster.yaml"
    config_path.write_text(run_cli(None, "sim", "config", "--profile", "small").stdout)
    run_cli(None, "sim", "up", "-f", config_path, "--directory", directory)
    cluster = attach_cluster(directory)
    assert len(yaml.safe_load((directory / "client.yaml").read_text())["endpoints"]) == 3
    status = run_cli_json(cluster, "status")
    assert status["health"] == "healthy", status["reasons"]
    assert "already" in run_cli(None, "sim", "up", "-f", config_path, "--directory", directory, expected_code=1).stderr

    processes = run_cli_json(None, "sim", "processes", "--directory", directory)
    expected_counts = {"agent": 14, "readout": 12, "storage": 8, "archiver": 2, "declared": 3, "frontend": 2}
    expected_counts |= {"controller": 6, "api": 3, "etcd": 3}
    assert Counter(process["kind"] for process in processes if process["kind"] != "helper") == expected_counts
    supervised_kinds = {process["kind"] for process in run_cli_json(cluster, "get", "processes")}
    assert supervised_kinds == {"readout", "storage", "archiver", "declared"}
    assert {process["rack"] for process in processes if process["kind"] == "frontend"} == {None}
    identities = {(process["pid"], process["name"], process["server"]) for process in processes}
    assert {(slot.pid, slot.process, slot.server) for slot in cluster.client.list_slots()} <= identities

    run_cli(None, "sim", "fault", "kill", "rack/r4", "--directory", directory)
    assert not any(is_process_alive(process["pid"]) for process in processes if process["rack"] == "r4")
    run_cli(None, "sim", "restore", "rack/r4", "--directory", directory)
    cluster.wait_until_healthy()

    pids = list_cluster_pids(directory)
    run_cli(None, "sim", "fault", "pause", "rack/r1", "--directory", directory)
    run_cli(None, "sim", "down", "--directory", directory)
    assert not any(map(is_process_alive, pids))
    assert list(directory.iterdir()) == [config_path]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_sim_up_leaves_nothing(directory, signal_number):
    layout = ClusterLayout(directory)
    command = [sys.executable, "-m", "runctl", "sim", "up", "--profile", "small", "--directory", directory]
    # A test runner in the background has SIGINT ignored, and its children would inherit that.
    with subprocess.Popen(command, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)) as creator:
        wait_until((layout.servers_directory / "surface-s2").exists, interval_s=0.01)
        cluster_id, pids = layout.read_record().cluster_id, list_cluster_pids(directory)
        creator.send_signal(signal_number)
    assert creator.returncode != 0
    wait_until(lambda: not directory.exists() and not any(map(is_process_alive, pids)))
    assert find_cluster_pids(cluster_id) == []


def test_sim_down_works_after_the_simulator_itself_was_killed(cluster):
    pids = list_cluster_pids(cluster.directory)
    for title in ("reaper", "supervisor"):
        os.kill(find_simulator_process(cluster.directory, title).pid, signal.SIGKILL)
    run_cli(None, "sim", "down", "--directory", cluster.directory)
    assert not any(map(is_process_alive, pids))
    assert list(cluster.directory.iterdir()) == []


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ([], "exactly one"),
        (["--profile", "huge"], "small, lab"),
        (["--profile", "small", "--set", "ring_depth_s"], "KEY=VALUE"),
        (["--profile", "small", "--set", "dump.duration=5"], "duration"),
        (["--profile", "small", "--set", "simulation.seed=x"], "seed"),
    ],
)
def test_invalid_sim_up_creates_nothing(directory, arguments, message):
    assert message in run_cli(None, "sim", "up", "--directory", directory, *arguments, expected_code=2).stderr
    assert not directory.exists()


def test_sim_up_overwrites_no_file(directory):
    directory.mkdir()
    (directory / "client.yaml").write_text("production")
    run_cli(None, "sim", "up", "--profile", "small", "--directory", directory, expected_code=1)
    run_cli(None, "sim", "down", "--directory", directory)
    assert {path.name: path.read_text() for path in directory.iterdir()} == {"client.yaml": "production"}


def test_rack_loss_is_survived_without_network_namespaces(start_cluster):
    cluster = start_cluster(use_loopback=True)
    start_capturing(cluster)
    cluster.inject_fault("power-loss", "rack/r4")
    wait_for_capture(cluster, 1)
    cluster.restore("rack/r4")
    cluster.wait_until_healthy()
    check_promises(cluster)


def test_slots_and_servers_that_apply_adds_get_simulated_hardware(cluster, tmp_path):
    config = yaml.safe_load(run_cli(cluster, "get", "config").stdout)
    frontends = config["modules"][0]["frontends"]
    frontends += [{"address": frontends[0]["address"], "slots": "24"}, {"address": "10.2.0.9:7300", "slots": "25"}]
    config["sites"][0]["racks"][0]["servers"].append({"name": "r1-s4", "host": "10.1.1.4", "slot_capacity": 3})
    config = assign_addresses(config, IPv4Network(cluster.layout.read_record().subnet))
    (tmp_path / "larger.yaml").write_text(yaml.safe_dump(config))
    run_cli(cluster, "apply", "-f", tmp_path / "larger.yaml")
    wait_until(lambda: ("r1-s4", "ready") in {(server.name, server.state) for server in cluster.client.list_servers()})
    cluster.wait_until_healthy()
    cluster.client.start_run()
    wait_for_capture(cluster, slots=range(26))
    assert check_promises(cluster).log_count == 2 * 26
