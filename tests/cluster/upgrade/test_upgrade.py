"""A cluster starts on the disks and etcd keys that `create_sample.py` wrote with format version 1."""

import shutil
import sys
import tarfile
from pathlib import Path

import h5py
import yaml

from runctl.api.schemas.data import DataSelection
from runctl.model.identifiers import NodeKind
from tests.support.archive import read_records
from tests.support.progress import wait_for_capture
from tests.support.waiting import wait_until

DIRECTORY = Path(__file__).parent


def read_epochs(path):
    with h5py.File(path) as file:
        return {
            (int(slot), stream): group["fragments"]["epoch"].tolist()
            for slot, streams in file["slots"].items()
            for stream, group in streams.items()
        }


def install_sample(cluster, sample_directory):
    cluster.inject_fault("pause", *(f"process/{node.name}" for node in cluster.spec.list_nodes(NodeKind.CONTROLLER)))
    command = [sys.executable, DIRECTORY / "load_keys.py", cluster.directory, sample_directory / "keys.json.gz"]
    cluster.run_command(command, check=True)
    cluster.inject_fault("power-loss", "all")
    for source in (sample_directory / "nodes").iterdir():
        shutil.rmtree(cluster.get_node_directory(source.name))
        shutil.copytree(source, cluster.get_node_directory(source.name))
    cluster.restore("all")


def check_exports(client, expected_directory, output_directory):
    for kind, records in (("run", client.list_runs()), ("dump", client.list_dumps())):
        for record in records:
            selection = DataSelection(**{kind: record.number})
            assert client.export_data(selection, output_directory).lost_ticks == record.lost_ticks
            assert client.verify_data(selection).violations == []
    names = sorted(path.name for path in expected_directory.iterdir())
    assert sorted(path.name for path in output_directory.iterdir()) == names
    for name in names:
        assert read_records([output_directory / name]) == read_records([expected_directory / name])
        epochs, expected_epochs = read_epochs(output_directory / name), read_epochs(expected_directory / name)
        if (0, "raw") in epochs:
            # Slot 0 moved before it read the look-back. Version 1 showed the earlier owner's epoch for those ticks.
            old_epochs = expected_epochs[0, "raw"]
            expected_epochs[0, "raw"] = [max(old_epochs)] * len(old_epochs)
        assert epochs == expected_epochs


def test_exports_are_equal_after_an_upgrade_from_version_1(start_cluster, tmp_path):
    sample_directory = tmp_path / "sample"
    with tarfile.open(DIRECTORY / "version_1.tar.xz") as archive:
        archive.extractall(sample_directory, filter="data")
    cluster = start_cluster(yaml.safe_load((sample_directory / "cluster.yaml").read_text()))
    client = cluster.client
    install_sample(cluster, sample_directory)
    cluster.wait_until_healthy()
    wait_until(lambda: client.get_run_record(3).is_settled)
    assert {run.number for run in client.list_runs() if run.lost_ticks} == {1, 2}
    check_exports(client, sample_directory / "exports", tmp_path / "upgraded")

    client.restore_store(sample_directory / "keys.json.gz")
    wait_until(lambda: not any(disk.backlog_bytes for disk in client.list_storage()), 60)
    check_exports(client, sample_directory / "exports", tmp_path / "archived")

    assert "store_older" not in [event.kind for event in client.list_events()]
    assert client.start_run().number == 4
    wait_for_capture(cluster)
    assert client.stop_run().lost_ticks == 0
    assert client.verify_data(DataSelection(run=4)).ok
