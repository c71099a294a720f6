"""A cluster starts on the disks and etcd keys that `create_sample.py` wrote with format version 1."""

import shutil
import sys
import tarfile
from collections import defaultdict
from pathlib import Path

import h5py
import yaml

from runctl.api.schemas.data import DataSelection
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import MAX_TICK
from runctl.storage.offline import iterate_stored_chunks
from tests.support.archive import read_records
from tests.support.progress import wait_for_capture
from tests.support.waiting import wait_until

DIRECTORY = Path(__file__).parent


def read_epochs(path):
    with h5py.File(path) as file:
        return {
            (int(slot), stream): group["fragments"]["start_tick", "epoch"].tolist()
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


def find_first_ticks(sample_directory):
    """Return, for each log and epoch, the first tick that any storage node has from it."""
    first_ticks = defaultdict(dict)
    for directory in (sample_directory / "nodes").glob("storage-*"):
        for log, chunk, *_ in iterate_stored_chunks(directory, {2: Stream.REDUCED, 3: Stream.REDUCED}):
            first_ticks[log][chunk.epoch] = min(chunk.start_tick, first_ticks[log].get(chunk.epoch, MAX_TICK))
    return first_ticks


def check_exports(client, sample_directory, output_directory):
    expected_directory, first_ticks = sample_directory / "exports", find_first_ticks(sample_directory)
    for kind, records in (("run", client.list_runs()), ("dump", client.list_dumps())):
        for record in records:
            selection = DataSelection(**{kind: record.number})
            assert client.export_data(selection, output_directory).lost_ticks == record.lost_ticks
            assert client.verify_data(selection).violations == []
    names = sorted(path.name for path in expected_directory.iterdir())
    assert sorted(path.name for path in output_directory.iterdir()) == names
    for name in names:
        assert read_records([output_directory / name]) == read_records([expected_directory / name])
        epochs = read_epochs(output_directory / name)
        for log, old_epochs in read_epochs(expected_directory / name).items():
            # Version 1 showed an earlier epoch for a late look-back, and for ticks that two owners had both stored.
            assert epochs[log] == [
                (tick, max([old_epoch, *(epoch for epoch, first in first_ticks[log].items() if first <= tick)]))
                for tick, old_epoch in old_epochs
            ]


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
    check_exports(client, sample_directory, tmp_path / "upgraded")

    client.restore_store(sample_directory / "keys.json.gz")
    wait_until(lambda: not any(disk.backlog_bytes for disk in client.list_storage()), 60)
    check_exports(client, sample_directory, tmp_path / "archived")

    assert "store_older" not in [event.kind for event in client.list_events()]
    assert client.start_run().number == 4
    wait_for_capture(cluster)
    assert client.stop_run().lost_ticks == 0
    assert client.verify_data(DataSelection(run=4)).ok
