"""Writes `version_1.tar.xz`. Run it with an interpreter in which commit 53c6a88 is installed.

The sample has the configuration, etcd's keys and the daemons' directories at a blackout, and the files that the same
release exported once the cluster was back.
"""

import dataclasses
import shutil
import tarfile
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

from runctl.api.schemas.data import DataSelection
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import convert_tick_to_time, to_ticks
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.host.programs import OUTPUT_DIRECTORY_NAME
from runctl.sim.profiles import PROFILES, build_profile

# The detector clock starts in 2020, so that the sample is in the past on any machine.
START_TIME_NS = 1_600_000_000 * 10**9


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def take_run_with_a_loss(cluster):
    cluster.client.start_run()
    time.sleep(1)
    cluster.client.move_slots([0, 2])
    cluster.inject_fault("frontend-down", "module/m1", duration_s=0.5)
    time.sleep(2)
    cluster.wait_until_healthy()
    assert cluster.client.stop_run().lost_ticks


def take_backfilled_dump(client):
    """The alert reaches further back than the drill before it, and further than the ring."""
    drill = client.send_alert(is_drill=True)
    wait_until(lambda: all(max(slot.saved_ticks.values()) > drill.start_tick for slot in client.list_slots()))
    client.move_slots([0])
    client.send_alert(trigger_time=convert_tick_to_time(drill.start_tick - to_ticks(4)))
    wait_until(lambda: all(client.get_dump_record(dump.number).is_settled for dump in client.list_dumps()))


def take_run_with_an_unlinked_spool(cluster):
    client = cluster.client
    client.start_run()
    time.sleep(7)
    slot = client.list_slots()[0]
    replicas = [f"process/storage-{server}" for server in slot.storage_servers]
    cluster.inject_fault("pause", f"process/{slot.process}", *replicas)
    wait_until(lambda: client.list_slots()[0].state == "spooling")
    time.sleep(2)
    assert client.stop_run().pending_ticks


def write_sample(cluster, output_directory):
    client = cluster.client
    take_run_with_a_loss(cluster)
    wait_until(lambda: client.list_files() and not any(disk.backlog_bytes for disk in client.list_storage()))
    cluster.inject_fault("pause", *(f"process/{node.name}" for node in cluster.spec.list_nodes(NodeKind.ARCHIVER)))
    take_run_with_a_loss(cluster)
    time.sleep(7)
    take_backfilled_dump(client)
    take_run_with_an_unlinked_spool(cluster)

    client.back_up_store(output_directory / "keys.json.gz")
    cluster.inject_fault("power-loss", "all")
    shutil.copy(cluster.layout.config_path, output_directory)
    for kind in (NodeKind.STORAGE, NodeKind.ARCHIVER, NodeKind.CONTROLLER):
        for node in cluster.spec.list_nodes(kind):
            ignore = shutil.ignore_patterns(OUTPUT_DIRECTORY_NAME, "*.reserve")
            shutil.copytree(
                cluster.get_node_directory(node.name), output_directory / "nodes" / node.name, ignore=ignore
            )

    cluster.restore("all")
    cluster.wait_until_healthy()
    wait_until(lambda: not any(run.pending_ticks for run in client.list_runs()))
    for kind, records in (("run", client.list_runs()), ("dump", client.list_dumps())):
        for record in records:
            client.export_data(DataSelection(**{kind: record.number}), output_directory / "exports")


def remove_owner(member):
    return member.replace(uid=0, gid=0, uname="", gname="", deep=False)


def main():
    profile = dataclasses.replace(
        PROFILES["small"], slot_count=4, run_bytes_per_s=500, trigger_replica_count=0, monitor_replica_count=0
    )
    config = build_profile(profile, {"ring_depth_s": 6, "dump.duration_s": 2, "dump.pretrigger_s": 1})
    for frontend in config["modules"][1]["frontends"]:
        frontend["streams"] = ["reduced"]
        del frontend["raw_bytes_per_s"]
    with tempfile.TemporaryDirectory() as directory:
        output_directory = Path(directory, "sample")
        output_directory.mkdir()
        with patch("time.time_ns", return_value=START_TIME_NS):
            cluster = SimulatedCluster.start(Path(directory, "cluster"), config)
        with cluster:
            write_sample(cluster, output_directory)
        with tarfile.open(Path(__file__).with_name("version_1.tar.xz"), "w:xz") as archive:
            archive.add(output_directory, ".", filter=remove_owner)


if __name__ == "__main__":
    main()
