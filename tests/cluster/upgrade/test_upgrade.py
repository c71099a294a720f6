"""A cluster starts on the disks and etcd keys that the `create_*_sample.py` scripts wrote with earlier releases."""

import gzip
import json
import shutil
import sys
import tarfile
from collections import defaultdict
from pathlib import Path

import h5py
import pytest
import yaml
from msgspec.structs import replace

from runctl.agent.cache import FILE_NAME
from runctl.api.schemas.data import DataSelection
from runctl.client.client import Client
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import MAX_TICK, count_ticks, merge_ranges, subtract_ranges
from runctl.sim.faults import list_process_targets
from runctl.storage.offline import iterate_stored_chunks
from tests.support.archive import read_records
from tests.support.cells import limit_cell_size
from tests.support.progress import wait_for_capture
from tests.support.waiting import wait_until

DIRECTORY = Path(__file__).parent
SAMPLE_SLOT_COUNT = 4


@pytest.fixture(params=[1, 2])
def cell_count(request, monkeypatch):
    """With two cells, the samples' leases and extents are on the servers of both, as on a large cluster."""
    limit_cell_size(monkeypatch, SAMPLE_SLOT_COUNT // request.param)
    return request.param


def read_epochs(path):
    with h5py.File(path) as file:
        return {
            (int(slot), stream): group["fragments"]["start_tick", "epoch"].tolist()
            for slot, streams in file["slots"].items()
            for stream, group in streams.items()
        }


def start_sample_cluster(start_cluster, name, sample_directory):
    """Start an empty cluster with the sample's configuration, and replace its keys. Return it without power."""
    with tarfile.open(DIRECTORY / name) as archive:
        archive.extractall(sample_directory, filter="data")
    cluster = start_cluster(yaml.safe_load((sample_directory / "cluster.yaml").read_text()))
    # The empty cluster's follower has the epoch of the sample's, so an API server would let it replace that checkpoint.
    cluster.inject_fault("pause", *list_process_targets(cluster.spec, NodeKind.CONTROLLER, NodeKind.API))
    command = [sys.executable, DIRECTORY / "load_keys.py", cluster.directory, sample_directory / "keys.json.gz"]
    cluster.run_command(command, check=True)
    cluster.inject_fault("power-loss", "all")
    # The empty cluster's versions and leases would make the sample's store look older than the cluster.
    for node in (*cluster.spec.list_nodes(NodeKind.CONTROLLER), *cluster.spec.list_nodes(NodeKind.READOUT)):
        for path in cluster.get_node_directory(node.name).glob("*.json.gz"):
            path.unlink()
    # So would its history position, which no agent of an earlier release has.
    for server in cluster.spec.servers:
        path = cluster.get_server_directory(server.name) / FILE_NAME
        record = json.loads(gzip.decompress(path.read_bytes()))
        del record["marks"]["history_position"]
        path.write_bytes(gzip.compress(json.dumps(record).encode()))
    return cluster


def replace_path(source, destination):
    if source.is_dir():
        shutil.rmtree(destination)
        shutil.copytree(source, destination)
    else:
        shutil.copy(source, destination)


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


def test_exports_are_equal_after_an_upgrade_from_version_1(start_cluster, tmp_path, cell_count):
    sample_directory = tmp_path / "sample"
    cluster = start_sample_cluster(start_cluster, "version_1.tar.xz", sample_directory)
    assert len(cluster.spec.cells) == cell_count
    client = cluster.client
    for source in (sample_directory / "nodes").iterdir():
        replace_path(source, cluster.get_node_directory(source.name))
    cluster.restore("all")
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


def assert_contains(actual, expected, path):
    """A reply may have gained fields."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert_contains(actual[key], value, f"{path}.{key}")
    elif isinstance(expected, list):
        assert len(actual) == len(expected), path
        for index, value in enumerate(expected):
            assert_contains(actual[index], value, f"{path}[{index}]")
    else:
        assert actual == expected, path


def check_follower(client, records):
    """Across the upgrade, the follower has received each stored fragment of `records` exactly once."""

    def read_ranges(slot):
        return sorted(map(tuple, json.loads(client.get_checkpoint("follower-0").state)[str(slot)]))

    for (slot, stream), log_records in records.items():
        if stream == Stream.REDUCED:
            stored = [(start_tick, end_tick) for start_tick, end_tick, data in log_records if isinstance(data, bytes)]
            wait_until(lambda slot=slot, stored=stored: not subtract_ranges(stored, read_ranges(slot)))
            ranges = read_ranges(slot)
            assert count_ticks(ranges) == count_ticks(merge_ranges(ranges))


@pytest.mark.parametrize(("version", "cell_count"), [(2, 1), (2, 2), (3, 1)], indirect=["cell_count"])
def test_data_and_records_are_equal_after_an_upgrade(start_cluster, tmp_path, version, cell_count):
    """The sample of version 3 has the assignment of its slots to one cell, which an upgrade keeps."""
    sample_directory = tmp_path / "sample"
    cluster = start_sample_cluster(start_cluster, f"version_{version}.tar.xz", sample_directory)
    assert len(cluster.spec.cells) == cell_count
    client, expected = cluster.client, json.loads((sample_directory / "expected.json").read_text())
    for source in sample_directory.glob("servers/*/*"):
        replace_path(source, cluster.get_server_directory(source.parent.name) / source.name)
    expected_paths = sorted((sample_directory / "exports").iterdir())

    def check_data(output_directory):
        for selection in (DataSelection(run=1), DataSelection(run=2), DataSelection(dump=1)):
            client.export_data(selection, output_directory)
            assert client.verify_data(selection).violations == []
        paths = sorted(output_directory.iterdir())
        assert [path.name for path in paths] == [path.name for path in expected_paths]
        assert read_records(paths) == read_records(expected_paths)
        assert list(map(read_epochs, paths)) == list(map(read_epochs, expected_paths))

    # With the archivers down, run 2 and the dump can only come from the sample's extents and log files.
    archiver_servers = {node.server.name for node in cluster.spec.list_nodes(NodeKind.ARCHIVER)}
    cluster.restore(
        *(f"server/{server.name}" for server in cluster.spec.servers if server.name not in archiver_servers)
    )
    wait_until(lambda: sum(server.state == "down" for server in client.list_servers()) == len(archiver_servers), 60)
    assert all(client.verify_data(selection).ok for selection in (DataSelection(run=2), DataSelection(dump=1)))
    for path, reply in expected["replies"].items():
        assert_contains(json.loads(client.get_bytes(path)), reply, path)

    cluster.restore("all")
    wait_until(lambda: all(server.state != "down" for server in client.list_servers()), 60)
    wait_until(lambda: client.list_files(run_number=2), 60)
    wait_until(lambda: not any(disk.backlog_bytes for disk in client.list_storage()), 60)
    check_data(tmp_path / "archived")
    assert {file.offsite_copy.location for file in client.list_files(run_number=1)} == {"tape:/run1"}
    assert "store_older" not in [event.kind for event in client.list_events()]

    with Client(replace(client.settings, token=expected["token"])) as operator:
        assert [(run.id, run.comment) for run in operator.list_partitions()[0].queue] == [
            ("q1", "first"),
            ("q2", "second"),
        ]
        run = operator.start_run(from_queue=True)
        assert (run.number, run.run_type, run.parameters) == (3, "calibration", {"threshold": 7})
        assert [run.id for run in operator.enqueue_run(60).queue] == ["q2", "q3"]
        operator.include_slots([3], "repaired")
        wait_for_capture(cluster)
        assert operator.stop_run().lost_ticks == 0
    client.restore_store(sample_directory / "keys.json.gz")
    assert [run.tag for run in client.list_runs()] == ["good", None, None]
    check_data(tmp_path / "after_a_run")
    client.export_data(DataSelection(run=3), tmp_path / "after_a_run")
    check_follower(client, read_records((tmp_path / "after_a_run").iterdir()))
