"""Tags, filters, time range exports, downloads and off-site copies, on one cluster with two partitions."""

import fcntl
import hashlib
import json
import os
import ssl
from pathlib import Path

import h5py
import httpx
import pytest

from runctl.api.schemas.data import DataSelection
from runctl.client import download
from runctl.model.ticks import to_ticks
from runctl.sim.profiles import build_profile
from tests.support.archive import assert_tiling, read_records, wait_until_archived
from tests.support.cli import run_cli, run_cli_json
from tests.support.controllers import (
    list_active_controller_targets,
)
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Runs 1 (raw) and 3 of partition `a`, run 2 of `b`, dump 1 during run 1, and drill 2."""
    config = build_profile("small", {"dump.duration_s": 1, "dump.pretrigger_s": 1})
    config["partitions"] = [{"name": "a", "modules": ["m1"]}, {"name": "b", "modules": ["m2"]}]
    cluster = start_module_cluster(config | {"processes": []})
    client = cluster.client

    def take_run(partition, has_alert=False, **settings):
        run = client.start_run(partition, duration_s=1, rolls_over=False, **settings)
        if has_alert:
            client.send_alert()
        wait_until(lambda: client.get_run(run.number).state == "stopped")

    take_run("a", has_alert=True, is_raw=True)
    take_run("b", run_type="calibration", comment="pulser scan")
    take_run("a")
    drill = client.send_alert(is_drill=True)
    wait_until(lambda: [dump.state for dump in client.list_dumps()] == ["complete", "complete"])
    wait_until_archived(cluster, drill.stop_tick)
    return cluster


def test_runs_are_tagged_and_filtered(cluster):
    def list_numbers(*filters):
        return [run["number"] for run in run_cli_json(cluster, "get", "runs", *filters)]

    client = cluster.client
    run_cli(cluster, "tag", "bad", "--run", 1, "--reason", "HV trip")
    client.tag_run(2, "bad", "mistake")
    client.tag_run(2, "good", "checked")
    client.tag_run(3, "good", "checked")
    client.tag_run(3, "none", "wrong run")

    run = run_cli_json(cluster, "describe", "run", 1)
    assert (run["tag"], run["tag_reason"], run["tagged_by"]) == ("bad", "HV trip", run["operator"])
    assert [list_numbers("--tag", tag) for tag in ("bad", "good", "none")] == [[1], [2], [3]]
    assert list_numbers("--tag", "bad", "--limit", 1) == list_numbers("--search", "hv TRIP") == [1]
    assert list_numbers("--type", "calibration") == list_numbers("--search", "pulser") == [2]
    second = client.get_run(2)
    assert list_numbers("--from", second.stop_tick - 1) == [2, 3]
    assert list_numbers("--to", second.start_tick) == [1]
    events = client.list_events(kind="run_tagged", run_number=2)
    assert [event.message for event in events] == ["tagged run 2 as bad: mistake", "tagged run 2 as good: checked"]
    assert "unknown run 9" in run_cli(cluster, "tag", "bad", "--run", 9, "--reason", "x", expected_code=2).stderr


def test_time_range_export_has_each_tick_of_all_runs_and_dumps_once(cluster, tmp_path):
    client = cluster.client
    start_tick, stop_tick = client.get_run(1).start_tick + to_ticks(0.2), client.get_run(3).stop_tick - to_ticks(0.2)
    selections = [DataSelection(run=number) for number in (1, 2, 3)] + [DataSelection(dump=1), DataSelection(dump=2)]
    expected = read_records(path for selection in selections for path in client.export_data(selection, tmp_path).files)

    time_range = ["--from", start_tick, "--to", stop_tick]
    paths = run_cli_json(cluster, "export", *time_range, "--output", tmp_path)["files"]

    logs, payload_bytes = read_records(paths), 0
    assert logs.keys() == expected.keys() and len(logs) == 48
    for log, records in logs.items():
        assert_tiling(records, start_tick, stop_tick)
        fragments = {record for record in records if record[2] != "not_requested"}
        assert fragments == {record for record in expected[log] if start_tick <= record[0] < stop_tick}
        payload_bytes += sum(len(payload) for _, _, payload in fragments)
    with h5py.File(paths[0]) as file:
        assert [run["partition"] for run in json.loads(file.attrs["runs"])] == ["a", "b", "a"]
    report = run_cli_json(cluster, "verify", *time_range)
    assert (report["ok"], report["lost_ticks"], report["payload_bytes"]) == (True, "0", payload_bytes)
    empty_range = ["--from", "2001-01-01", "--to", "2001-01-02"]
    assert "no run or dump" in run_cli(cluster, "export", *empty_range, "--output", tmp_path, expected_code=2).stderr


def test_download_resumes_and_keeps_only_bytes_that_match_the_checksum(cluster, tmp_path, monkeypatch):
    def interrupt_download(_, byte_count):
        if byte_count:
            raise KeyboardInterrupt

    files = cluster.client.list_files(dump_number=1)
    file = max(files, key=lambda file: file.size_bytes)
    path, partial_path = tmp_path / file.name, tmp_path / f"{file.name}.partial"
    monkeypatch.setattr(download, "_REQUEST_BYTES", 5000)
    with pytest.raises(KeyboardInterrupt):
        cluster.client.download_files([file], tmp_path, interrupt_download)
    assert list(tmp_path.iterdir()) == [partial_path]
    command = ["download", "--dump", 1, "--output", tmp_path]
    with partial_path.open() as locked_file:
        fcntl.flock(locked_file, fcntl.LOCK_EX)
        assert "another process" in run_cli(cluster, "download", file.name, *command[3:], expected_code=1).stderr

    report = run_cli_json(cluster, *command)
    assert report["transferred_bytes"] == report["size_bytes"] - 5000
    checksums = {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in tmp_path.iterdir()}
    assert checksums == {file.name: file.sha256 for file in files}
    assert run_cli_json(cluster, *command)["transferred_bytes"] == 0

    content = path.read_bytes()
    path.write_text("other data")
    assert "does not match" in run_cli(cluster, *command, expected_code=1).stderr
    path.rename(partial_path)
    # The archiver does not notice this damage, because the modification time stays the same.
    copy_path = Path(file.copies[0].path)
    intact_path, damaged_path = (copy_path.parents[1] / name for name in ("intact", "damaged"))
    intact_path.hardlink_to(copy_path)
    damaged_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    os.utime(damaged_path, ns=(0, copy_path.stat().st_mtime_ns))
    damaged_path.replace(copy_path)
    report = run_cli_json(cluster, *command)
    intact_path.replace(copy_path)
    assert path.read_bytes() == content and report["transferred_bytes"] > 2 * file.size_bytes


def test_download_supports_http_ranges(cluster):
    settings, file = cluster.client.settings, max(cluster.client.list_files(), key=lambda file: file.size_bytes)
    tls_context = ssl.create_default_context(cadata=settings.ca_certificate)
    tls_context.check_hostname = False
    url, content = f"{settings.endpoints[0]}/api/v1/files/{file.name}/content", Path(file.copies[0].path).read_bytes()
    with httpx.Client(
        verify=tls_context, headers={"Authorization": f"Bearer {settings.token}"}, trust_env=False
    ) as http:
        response = http.get(url)
        assert (response.content, response.headers["ETag"]) == (content, f'"{file.sha256}"')
        for byte_range, expected in (("7-", content[7:]), ("7-9", content[7:10]), ("-5", content[-5:])):
            response = http.get(url, headers={"Range": f"bytes={byte_range}"})
            assert (response.status_code, response.content) == (206, expected)
        assert http.get(url, headers={"Range": f"bytes={len(content)}-"}).status_code == 416


def test_release_of_a_real_dump_needs_a_recorded_copy_or_force(cluster):
    def list_admitted_names(dump_number, force=False):
        """A raw file is kept for a minute in any case, for the look-back of a late alert."""
        result = cluster.client.release_files("test", dump_numbers=[dump_number], force=force, dry_run=True)
        return {*result.released, *result.kept}

    client = cluster.client
    names = {file.name for file in client.list_files(dump_number=1)}
    for selection in (["--dump", 1, "--run", 1], [min(names)]):
        assert "no off-site copy" in run_cli(cluster, "release", *selection, "--reason", "x", expected_code=1).stderr
    assert list_admitted_names(2)
    assert list_admitted_names(1, force=True) == names

    assert set(run_cli_json(cluster, "mark-copied", "--dump", 1, "--location", "tape 17")["marked"]) == names
    cluster.inject_fault("kill", *list_active_controller_targets(cluster))
    files = wait_until(client.list_files)
    assert {file.name: file.offsite_copy.location for file in files if file.offsite_copy} == dict.fromkeys(
        names, "tape 17"
    )
    assert list_admitted_names(1) == names
