"""Archiving, trimming, repair and release under faults."""

import hashlib
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from runctl.api.schemas.data import DataSelection
from runctl.model.blocks import LogRange
from runctl.model.identifiers import Stream
from runctl.model.ticks import to_ticks
from tests.support.archive import assert_tiling, list_surface_paths, read_records, wait_until_archived
from tests.support.cli import run_cli, run_cli_json
from tests.support.controllers import (
    list_active_controller_targets,
)
from tests.support.progress import wait_until_saved
from tests.support.promises import check_cluster_headroom
from tests.support.run_checks import send_numbered_alert
from tests.support.waiting import wait_until


def wait_until_trimmed(cluster):
    wait_until(lambda: not any(disk.backlog_bytes for disk in cluster.client.list_storage()))


def assert_audit_passes(cluster):
    audit = run_cli_json(cluster, "sim", "audit", "--directory", cluster.client_config_path.parent)
    assert (audit["violations"], int(audit["lost_ticks"])) == ([], 0)
    check_cluster_headroom(cluster)


def has_checksum(path, sha256):
    try:
        return hashlib.sha256(Path(path).read_bytes()).hexdigest() == sha256
    except FileNotFoundError:
        return False


def test_crashes_and_a_link_cut_during_transfers_double_nothing(start_cluster):
    # The low rate keeps a file in progress most of the time, so that each fault interrupts a transfer.
    cluster = start_cluster("small", {"archive": {"file_duration_s": 2, "max_bytes_per_s": 12e6}})
    client = cluster.client
    client.start_run(is_raw=True)
    faults = [
        ("kill", "process/archiver-{writer}", {}),
        ("power-loss", "server/{writer}", {"duration_s": 1}),
        ("kill", "{controllers}", {}),
        ("network-partition", "site/surface", {"duration_s": 4}),
    ]
    for kind, targets, options in faults:
        file_count = len(client.list_files())
        wait_until(lambda count=file_count: sum(len(file.copies) == 2 for file in client.list_files()) > count)
        controllers = " ".join(list_active_controller_targets(cluster))
        [path, *_] = wait_until(lambda: list_surface_paths(cluster, "*raw*.writing"), interval_s=0.01)
        writer = path.parents[1].name.removeprefix("archiver-")
        cluster.inject_fault(kind, *targets.format(writer=writer, controllers=controllers).split(), **options)
    run = client.stop_run()

    wait_until_archived(cluster, run.stop_tick)
    wait_until_trimmed(cluster)
    files = client.list_files()
    expected_names = sorted(2 * [file.name for file in files])
    wait_until(lambda: sorted(path.name for path in list_surface_paths(cluster)) == expected_names)
    assert all(has_checksum(copy.path, file.sha256) for file in files for copy in file.copies)
    logs = read_records(file.copies[0].path for file in files)
    assert len(logs) == 48
    for records in logs.values():
        assert_tiling(records, 0, max(run.stop_tick, records[-1][1]))
    assert client.verify_data(DataSelection(run=run.number)).ok
    assert_audit_passes(cluster)


def test_dump_is_readable_from_its_capture_until_its_release(start_cluster, tmp_path):
    cluster = start_cluster("small", {"dump.duration_s": 2, "dump.pretrigger_s": 1, "archive": {"file_duration_s": 1}})
    client = cluster.client

    def export_records(**selection):
        records = read_records(client.export_data(DataSelection(**selection), tmp_path / "export").files)
        shutil.rmtree(tmp_path / "export")
        return records

    cluster.inject_fault("power-loss", "site/surface")
    wait_until_saved(cluster, client.start_run().start_tick + to_ticks(3))
    dump = send_numbered_alert(client)
    # The dump's last file is due 1.5 s after its end, and an archiver can start sooner than that.
    wait_until_saved(cluster, dump.stop_tick + to_ticks(1.5))
    run = client.stop_run()
    wait_until(lambda: client.get_dump(dump.number).state == "complete")
    expected_records = export_records(dump=dump.number)
    # The dump can be archived only once the range before it is decided.
    wait_until(lambda: all(client.read_log(LogRange(slot, Stream.RAW, 0, dump.start_tick)) for slot in range(24)))

    # One archiver takes the dump before the older run, and its single copy frees nothing.
    cluster.restore("server/surface-s2")
    wait_until(lambda: any(file.stop_tick >= run.stop_tick for file in client.list_files(run_number=run.number)))
    files = sorted(client.list_files(), key=lambda file: file.name.rpartition("_")[2])
    assert [bool(file.dump_numbers) for file in files[:4]] == [True, True, True, False]
    underground_bytes = sum(disk.backlog_bytes for disk in client.list_storage() if disk.kind == "storage")
    assert underground_bytes > 2 * client.verify_data(DataSelection(dump=dump.number)).payload_bytes

    trimmed = threading.Event()

    def export_until_trimmed():
        while not trimmed.is_set():
            assert export_records(dump=dump.number) == expected_records

    with ThreadPoolExecutor() as executor:
        exports = executor.submit(export_until_trimmed)
        try:
            cluster.restore("site/surface")
            files = wait_until_archived(cluster, dump.stop_tick, dump_number=dump.number)
            wait_until_trimmed(cluster)
        finally:
            trimmed.set()
        exports.result()

    Path(files[0].copies[0].path).unlink()
    with open(files[1].copies[0].path, "r+b") as damaged_file:
        damaged_file.seek(files[1].size_bytes // 2)
        damaged_file.write(b"damaged")
    assert export_records(dump=dump.number) == expected_records
    wait_until(lambda: all(has_checksum(copy.path, file.sha256) for file in files for copy in file.copies))

    release = ["release", "--run", run.number, "--reason", "test run"]
    run_names = run_cli_json(cluster, *release, "--dry-run")["released"]
    assert run_names == [file["name"] for file in run_cli_json(cluster, "get", "files", "--run", run.number)]
    assert run_cli_json(cluster, *release)["released"] == run_names
    wait_until(lambda: not list_surface_paths(cluster, "run*"))
    assert client.get_run(run.number).stop_tick == run.stop_tick
    assert client.list_gaps(run_number=run.number) == []
    assert "released" in run_cli(cluster, "export", "--run", run.number, "--output", tmp_path, expected_code=1).stderr
    assert client.verify_data(DataSelection(run=run.number)).released_ticks == 24 * (run.stop_tick - run.start_tick)
    assert export_records(dump=dump.number) == expected_records
    assert_audit_passes(cluster)

    for copy in files[2].copies:
        Path(copy.path).unlink()
    wait_until(lambda: any("no intact copy remains" in alarm.cause for alarm in client.list_alarms()))
    assert files[2].name in run_cli_json(cluster, "verify", "--dump", dump.number, expected_code=1)["violations"][0]

    wait_until(lambda: client.get_dump(dump.number).state == "incomplete")
    gaps = client.list_gaps(dump_number=dump.number)
    assert [(gap.slot, gap.reason) for gap in gaps] == [(slot, "storage_lost") for slot in range(24)]
    assert {(gap.start_tick, gap.end_tick) for gap in gaps} == {
        (files[2].start_tick, min(files[2].stop_tick, dump.stop_tick))
    }
    lost_ticks = sum(gap.end_tick - gap.start_tick for gap in gaps)
    assert [item.lost_ticks for item in client.list_dumps()] == [lost_ticks]
    assert client.verify_data(DataSelection(dump=dump.number)).lost_ticks == lost_ticks
    remaining_records = export_records(dump=dump.number)
    for gap in gaps:
        intact = [item for item in expected_records[gap.slot, "raw"] if not gap.start_tick <= item[0] < gap.end_tick]
        assert remaining_records[gap.slot, "raw"] == sorted([*intact, (gap.start_tick, gap.end_tick, "storage_lost")])


def test_release_keeps_what_a_run_a_dump_or_a_late_alert_still_needs(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 1, "dump.pretrigger_s": 1})
    client = cluster.client
    run = client.start_run(is_raw=True)
    release = ["release", "--run", run.number, "--reason", "test run"]
    assert "has not ended" in run_cli(cluster, *release, expected_code=1).stderr
    wait_until_saved(cluster, run.start_tick + to_ticks(2))
    dump = send_numbered_alert(client)
    files = wait_until_archived(cluster, client.stop_run().stop_tick)

    assert "no file" in run_cli(cluster, "release", files[0].name, "typo", "--reason", "x", expected_code=2).stderr
    assert "give file names" in run_cli(cluster, "release", "--reason", "x", expected_code=2).stderr
    result = run_cli_json(cluster, *release)
    assert result["released"] == [file.name for file in files if file.stream == "reduced"]
    assert f"also holds dump {dump.number}" in result["kept"].pop(files[0].name)
    assert result["kept"] and all("late alert" in reason for reason in result["kept"].values())
