"""The audit on real clusters: it passes on correct data and fails on each kind of defect."""

import asyncio
import contextlib
import json
import os
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest

from runctl.etcd.keys import EXTENTS, LOSSES, SLOTS
from runctl.model.chunks import is_chunk_intact
from runctl.model.identifiers import Address, NodeKind, Stream
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.protocol.frontend import ReadRings, RingRead
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.documents import format_document, iterate_frontends
from runctl.sim.frontend.ledger import read_ledgers
from runctl.sim.profiles import PROFILES, build_profile
from runctl.storage.offline import list_log_files
from runctl.transport.errors import AuthenticationError
from runctl.transport.tcp import FrontendNetwork
from tests.support import tampering
from tests.support.cli import run_cli, run_cli_json
from tests.support.live_keys import read_live_table, update_live_keys
from tests.support.loopback import reserve_loopback_host
from tests.support.progress import wait_until_saved
from tests.support.waiting import wait_until

MUTATIONS_DIRECTORY = Path(tampering.__file__).with_name("mutations")
MUTATED_LOG = (5, Stream.REDUCED)


@pytest.fixture(scope="module")
def captured(start_module_cluster):
    """A cluster without archivers, so that its two stopped runs stay in the log files, and the first run."""
    cluster = start_module_cluster(replace(PROFILES["small"], archiver_count=0))
    runs = []
    for _ in range(2):
        wait_until_saved(cluster, cluster.client.start_run().start_tick + to_ticks(1))
        runs.append(cluster.client.stop_run())
    return cluster, runs[0]


def check_audit_failure(cluster, expected_kind):
    report = run_cli_json(None, "sim", "audit", "--directory", cluster.directory, expected_code=1)
    assert report["ok"] is False
    assert expected_kind in report["violation_counts"]
    assert all(f"slot={MUTATED_LOG[0]} " in violation["message"] for violation in report["violations"])


def test_audit_passes_on_a_captured_run(captured):
    cluster, run = captured
    report = run_cli_json(None, "sim", "audit", "--directory", cluster.directory)
    assert (report["ok"], report["violations"], report["lost_ticks"], report["pending_ticks"]) == (True, [], "0", "0")
    assert int(report["verified_ticks"]) >= len(cluster.spec.slots) * (run.stop_tick - run.start_tick)


@pytest.mark.parametrize(
    ("mutation", "expected_kind"),
    [
        (tampering.drop_fragment, "missing"),
        (tampering.alter_fragment, "altered"),
    ],
)
def test_audit_fails_when_one_fragment_is_changed_on_every_replica(captured, mutation, expected_kind):
    cluster, run = captured
    # A hard link must be on the cluster's file system.
    backup_directory = cluster.directory.parent
    directories = [cluster.get_node_directory(node.name) for node in cluster.spec.list_nodes(NodeKind.STORAGE)]
    paths = [path for directory in directories for path in list_log_files(directory)]
    for index, path in enumerate(paths):
        os.link(path, backup_directory / str(index))
    try:
        for path in paths:
            tampering.mutate_log_file(path, MUTATED_LOG, run.start_tick + to_ticks(0.5), mutation)
        check_audit_failure(cluster, expected_kind)
    finally:
        for index, path in enumerate(paths):
            os.replace(backup_directory / str(index), path)


@pytest.mark.parametrize(
    ("mutation", "expected_kind"),
    [
        (tampering.duplicate_ticks, "duplicated"),
        (tampering.hide_under_loss, "hidden"),
        (tampering.hide_under_not_requested, "hidden"),
    ],
)
def test_audit_fails_when_one_grid_cell_is_changed_in_etcd(captured, mutation, expected_kind):
    cluster, run = captured
    start_tick = run.start_tick + to_ticks(0.5)
    committed = read_live_table(cluster, EXTENTS, *MUTATED_LOG)
    extents, losses = mutation(
        [extent for page in committed.values() for extent in page], start_tick, start_tick + cluster.spec.grid_ticks
    )
    changes = dict.fromkeys(committed)
    changes |= {EXTENTS.build_key(*MUTATED_LOG, extent.start_tick): EXTENTS.encode((extent,)) for extent in extents}
    changes |= {LOSSES.build_key(*MUTATED_LOG, loss.start_tick): LOSSES.encode(loss) for loss in losses}
    previous_values = update_live_keys(cluster, changes)
    try:
        check_audit_failure(cluster, expected_kind)
    finally:
        update_live_keys(cluster, {key: previous_values.get(key) for key in changes})


def wake_replaced_owner(start_cluster, mutation_name):
    environment = {"PYTHONPATH": str(MUTATIONS_DIRECTORY), "RUNCTL_TEST_MUTATION": mutation_name}
    cluster = start_cluster(replace(PROFILES["small"], archiver_count=0), environment=environment)
    client = cluster.client
    wait_until_saved(cluster, client.start_run().start_tick + to_ticks(0.5))
    process_name = client.list_slots()[0].process
    target = f"process/{process_name}"
    cluster.inject_fault("pause", target)

    def list_writers():
        return [lease.writer.node for record in read_live_table(cluster, SLOTS).values() for lease in record.leases]

    wait_until(lambda: process_name not in list_writers())
    wait_until_saved(cluster, client.get_status().present_tick + to_ticks(0.5))
    # Without controllers, only storage can tell the woken owner that it has been replaced.
    controllers = [f"process/{node.name}" for node in cluster.spec.list_nodes(NodeKind.CONTROLLER)]
    cluster.inject_fault("kill", *controllers)
    cluster.restore(target)
    return cluster


@pytest.mark.parametrize("mutation_name", ["remove_epoch_check", "remove_fences"])
def test_audit_fails_when_fencing_is_removed(start_cluster, mutation_name):
    cluster = wake_replaced_owner(start_cluster, mutation_name)
    wait_until(lambda: "stale_write" in audit_cluster(cluster).violation_counts)


def test_audit_passes_in_the_same_scenario_with_fencing(start_cluster):
    cluster = wake_replaced_owner(start_cluster, mutation_name="")
    assert audit_cluster(cluster).violations == []
    cluster.restore("all")
    wait_until(lambda: cluster.client.get_status().stale_write_count)
    assert audit_cluster(cluster).violations == []


def test_digests_of_separate_machines_give_the_same_result(captured, tmp_path):
    cluster, _ = captured
    config_path = cluster.layout.config_path
    servers = [node.server.name for node in cluster.spec.list_nodes(NodeKind.STORAGE)]
    machines = {
        "frontends": [cluster.frontends_directory],
        "first": [cluster.get_server_directory(server) for server in servers[:4]],
        "second": [cluster.get_server_directory(server) for server in servers[4:]],
    }
    for name, directories in machines.items():
        run_cli(None, "sim", "audit-digest", "-f", config_path, "--output", tmp_path / name, *directories)
        assert (tmp_path / name).stat().st_size < 50_000

    def run_merge(*names):
        options = ["--json", "-f", config_path, "--credentials", cluster.credentials_directory]
        command = [sys.executable, "-m", "runctl", "sim", "audit-merge", *options, *(tmp_path / name for name in names)]
        return cluster.run_command(command, capture_output=True, text=True)

    expected_report = run_cli_json(None, "sim", "audit", "--directory", cluster.directory)
    assert json.loads(run_merge(*machines).stdout) == expected_report
    assert not json.loads(run_merge("frontends", "first").stdout)["ok"]

    stale_digest = msgspec.msgpack.decode((tmp_path / "second").read_bytes())
    stale_digest["scan_tick"] = cluster.client.list_runs()[0].start_tick
    (tmp_path / "stale").write_bytes(msgspec.msgpack.encode(stale_digest))
    assert "a digest is older" in run_merge("frontends", "first", "stale").stderr


def test_standalone_frontend_serves_only_holders_of_its_key(tmp_path):
    address = Address(reserve_loopback_host(), 7300)
    config = build_profile("small")
    for frontend in iterate_frontends(config):
        frontend["address"] = str(address)
    (tmp_path / "lab.yaml").write_text(format_document(config))
    (tmp_path / "frontend.key").write_bytes(key := bytes(range(32)))
    options = ["-f", tmp_path / "lab.yaml", "--credentials", tmp_path, "--directory", tmp_path / "frontends"]
    arguments = ["sim", "frontend", *options, "--address", str(address)]

    async def read_ring(client_key):
        connection = await FrontendNetwork([client_key]).connect(address)
        with contextlib.closing(connection):
            return await connection.call(ReadRings([RingRead(3, Stream.RAW, 0, MAX_TICK, 2**26)]), 10)

    with subprocess.Popen([sys.executable, "-m", "runctl", *arguments]) as process:
        try:
            wait_until(lambda: any(ledger.sessions for ledger in read_ledgers(tmp_path / "frontends")))
            reply = asyncio.run(read_ring(key))
            with pytest.raises(AuthenticationError):
                asyncio.run(read_ring(bytes(32)))
            assert "in use" in run_cli(None, *arguments, expected_code=1).stderr
        finally:
            process.kill()
    [chunks] = reply.results
    assert chunks[-1].end_tick - chunks[0].start_tick == to_ticks(10)
    assert all(chunk.gap_reason is None and is_chunk_intact(chunk) for chunk in chunks)
    assert [len(ledger.sessions) for ledger in read_ledgers(tmp_path / "frontends")] == [1]
