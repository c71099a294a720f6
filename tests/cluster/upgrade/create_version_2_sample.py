"""Writes `version_2.tar.xz` if the interpreter has commit 52dfffc installed, and `version_3.tar.xz` with eb3f2df.

The sample has the configuration, etcd's keys and the servers' directories at a blackout between runs. It also has the
files that the same release exported once the cluster was back, and the API's replies in `expected.json`.
"""

import dataclasses
import json
import shutil
import tarfile
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

from create_version_1_sample import START_TIME_NS, remove_owner, take_run_with_a_loss, wait_until

from runctl.api.schemas.data import DataSelection
from runctl.etcd.format import FORMAT_VERSION
from runctl.model.identifiers import NodeKind
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.profiles import PROFILES, build_profile

# Its state lists the ticks of the fragments that it has received, so a repeated or skipped one shows.
FOLLOWER_SOURCE = """
from runctl.sdk import follow_slots

follower = follow_slots()
for batch in follower:
    for slot, records in batch.items():
        ranges = follower.state.setdefault(str(slot), [])
        for fragment in [record for record in records if hasattr(record, "payload")]:
            start_tick = ranges.pop()[0] if ranges and ranges[-1][1] == fragment.start_tick else fragment.start_tick
            ranges.append([start_tick, fragment.end_tick])
"""
RECORDED_PATHS = ["/runs", "/dumps", "/gaps?run=1", "/gaps?run=2", "/exclusions", "/logbook", "/tokens", "/run-types"]


def build_config():
    profile = dataclasses.replace(
        PROFILES["small"], slot_count=4, run_bytes_per_s=500, trigger_replica_count=0, monitor_replica_count=0
    )
    config = build_profile(profile, {"ring_depth_s": 6, "dump.duration_s": 2, "dump.pretrigger_s": 1})
    config["processes"] = [{"name": "follower", "command": ["python3", "-c", FOLLOWER_SOURCE], "replicas": 1}]
    config["run_types"] = [{"name": "physics"}, {"name": "calibration", "parameters": {"threshold": 7}}]
    return config


def take_archived_run(cluster):
    client = cluster.client
    take_run_with_a_loss(cluster)
    wait_until(lambda: client.list_files() and not any(disk.backlog_bytes for disk in client.list_storage()))
    wait_until(lambda: len(json.loads(client.get_checkpoint("follower-0").state)) == 4)
    client.mark_files_copied("tape:/run1", run_numbers=[1])
    client.tag_run(1, "good", "it has one short loss")
    client.add_note("before the upgrade", run_number=1)


def take_unarchived_data(cluster):
    """Neither the archivers nor the follower see this run and this dump."""
    client = cluster.client
    archivers = [f"process/{node.name}" for node in cluster.spec.list_nodes(NodeKind.ARCHIVER)]
    cluster.inject_fault("pause", "process/follower-0", *archivers)
    take_run_with_a_loss(cluster)
    client.send_alert()
    wait_until(lambda: client.get_dump_record(1).is_settled and client.get_run_record(2).is_settled)


def write_sample(cluster, output_directory):
    client = cluster.client
    # The cluster adopts a detector time that disagrees with the wall clock only after 30 s.
    time.sleep(35)
    take_archived_run(cluster)
    take_unarchived_data(cluster)
    client.enqueue_run(600, run_type="calibration", comment="first")
    client.enqueue_run(900, run_type="physics", comment="second")
    client.exclude_slots([3], "noisy")
    token = client.create_token("crew", "operator").token
    replies = {path: json.loads(client.get_bytes(path)) for path in RECORDED_PATHS}
    (output_directory / "expected.json").write_text(json.dumps({"token": token, "replies": replies}))
    # The agents write their caches in the background.
    time.sleep(3)

    client.back_up_store(output_directory / "keys.json.gz")
    cluster.inject_fault("power-loss", "all")
    shutil.copy(cluster.layout.config_path, output_directory)
    # etcd's own files depend on its version and on the members' addresses. The backup has all their keys.
    ignore = shutil.ignore_patterns("etcd-*", "logs", "processes", "*.reserve")
    shutil.copytree(cluster.layout.servers_directory, output_directory / "servers", ignore=ignore)

    cluster.restore("all")
    client.failover_timeout_s = 60
    wait_until(lambda: all(server.state not in ("down", "unknown") for server in client.list_servers()))
    for selection in (DataSelection(run=1), DataSelection(run=2), DataSelection(dump=1)):
        client.export_data(selection, output_directory / "exports")


def main():
    with tempfile.TemporaryDirectory() as directory:
        output_directory = Path(directory, "sample")
        output_directory.mkdir()
        with patch("time.time_ns", return_value=START_TIME_NS):
            cluster = SimulatedCluster.start(Path(directory, "cluster"), build_config())
        with cluster:
            write_sample(cluster, output_directory)
        with tarfile.open(Path(__file__).with_name(f"version_{FORMAT_VERSION}.tar.xz"), "w:xz") as archive:
            archive.add(output_directory, ".", filter=remove_owner)


if __name__ == "__main__":
    main()
