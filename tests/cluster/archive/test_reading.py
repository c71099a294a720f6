"""`verify`, `export` and followers on one shared cluster."""

import itertools
import json
import struct
from datetime import UTC, datetime

import h5py
import psutil
import pytest

from runctl.api.errors import NotFoundError
from runctl.api.schemas.data import DataSelection
from runctl.client import export, export_workers
from runctl.model.blocks import SavedFragment
from runctl.model.ticks import to_seconds, to_ticks
from tests.support.archive import assert_tiling, read_records
from tests.support.cli import run_cli, run_cli_json
from tests.support.progress import wait_until_saved
from tests.support.promises import check_cluster_headroom
from tests.support.run_checks import send_numbered_alert
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("small", {"dump.pretrigger_s": 1})


@pytest.fixture(scope="module")
def paused_run(cluster):
    client = cluster.client
    wait_until_saved(cluster, client.start_run(is_raw=True).start_tick + to_ticks(1))
    client.pause_run()
    client.exclude_slots([3], "noisy")
    run_cli(cluster, "run", "resume")
    run_cli(cluster, "include", "3")
    return client.get_run(run_cli_json(cluster, "run", "stop")["number"])


def test_export_tiles_every_slot_and_stream_of_a_run(cluster, paused_run, tmp_path):
    paths = run_cli_json(cluster, "export", "--run", paused_run.number, "--output", tmp_path / "new" / "out")["files"]
    logs = read_records(paths)
    assert set(logs) == set(itertools.product(range(24), ("reduced", "raw")))
    payload_bytes = 0
    for (slot, stream), records in logs.items():
        assert_tiling(records, paused_run.start_tick, paused_run.stop_tick)
        reasons = {content for _, _, content in records if isinstance(content, str)}
        assert "excluded" in reasons if slot == 3 else reasons == {"paused"}
        for start_tick, _, content in records:
            if isinstance(content, bytes) and content:
                assert struct.unpack_from("<IIQ", content) == (slot, stream == "raw", start_tick)
                payload_bytes += len(content)
    with h5py.File(paths[0]) as file:
        assert json.loads(file.attrs["run"])["stop_tick"] == str(file.attrs["stop_tick"]) == str(paused_run.stop_tick)

    report = run_cli_json(cluster, "verify", "--run", paused_run.number)
    assert (report["ok"], report["violations"], report["payload_bytes"]) == (True, [], payload_bytes)


def test_worker_processes_export_the_same_records(cluster, paused_run, tmp_path, monkeypatch):
    selection = DataSelection(run=paused_run.number)
    expected = cluster.client.export_data(selection, tmp_path / "sequential")
    monkeypatch.setattr(export, "MIN_PARALLEL_TICKS", 0)
    actual = cluster.client.export_data(selection, tmp_path / "parallel")
    assert read_records(actual.files) == read_records(expected.files)
    assert actual.payload_bytes == expected.payload_bytes > 0


def test_worker_error_or_interrupt_leaves_no_file_or_process(cluster, paused_run, tmp_path, monkeypatch):
    def raise_interrupt(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr(export, "MIN_PARALLEL_TICKS", 0)
    client, selection = cluster.client, DataSelection(run=paused_run.number)
    with pytest.raises(KeyboardInterrupt):
        client.export_data(selection, tmp_path, raise_interrupt)
    plan = client.plan_export(selection)
    plan.logs[-1] = plan.logs[-1].model_copy(update={"slot": 999})
    with pytest.raises(NotFoundError, match="slot 999"):
        export.Export(plan, client.settings, None, None).write_files(selection, tmp_path)
    assert list(tmp_path.iterdir()) == []
    assert not [child for child in psutil.Process().children() if export_workers.__name__ in child.cmdline()]


def test_export_filters_by_module_slot_and_time(cluster, paused_run, tmp_path):
    start_tick, end_tick = paused_run.start_tick + to_ticks(0.2), paused_run.start_tick + to_ticks(0.6)
    end_time = datetime.fromtimestamp(to_seconds(end_tick) - 0.01, UTC).isoformat()
    arguments = ["export", "--run", paused_run.number, "--output", tmp_path, "--module", "m2", "--slots", "13,20-21"]
    arguments += ["--from", start_tick + 1, "--to", end_time]
    logs = read_records(run_cli_json(cluster, *arguments)["files"])
    assert {slot for slot, _ in logs} == {13, 20, 21}
    for records in logs.values():
        assert_tiling(records, start_tick, end_tick)
    assert "already exists" in run_cli(cluster, *arguments, expected_code=1).stderr


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("", "exactly one of --run N and --dump N"),
        ("--run 999", "run 999"),
        ("--run {run} --slots 24", "has no slot 24"),
        ("--run {run} --module m1 --slots 13", "has no slot 13"),
        ("--run {run} --module m3", "unknown module"),
        ("--run {run} --to 2001-01-01", "has no tick of run"),
        ("--run {run} --from yesterday", "yesterday"),
        ("--dump newest", "a number or `latest`"),
        ("--run {run} --first 0", "above 0"),
    ],
)
def test_bad_selection_is_refused_and_writes_nothing(cluster, paused_run, tmp_path, arguments, expected):
    arguments = arguments.format(run=paused_run.number).split()
    assert expected in run_cli(cluster, "export", "--output", tmp_path / "out", *arguments, expected_code=2).stderr
    assert list(tmp_path.iterdir()) == []


def test_export_of_a_dump_in_progress_says_that_ticks_are_pending(cluster, tmp_path):
    dump = send_numbered_alert(cluster.client, "drill", is_drill=True)
    result = run_cli(cluster, "export", "--dump", dump.number, "--output", tmp_path)
    cluster.client.cancel_drill(dump.number)
    assert "still pending" in result.stderr
    assert all(path.endswith("_pending.hdf5") for path in result.stdout.split())
    logs = read_records(result.stdout.split())
    assert len(logs) == 24
    for records in logs.values():
        assert_tiling(records, dump.start_tick, dump.stop_tick)
        assert records[-1][2] == "pending"


def test_export_waits_for_the_first_seconds_of_the_latest_dump(cluster, tmp_path):
    dump = send_numbered_alert(cluster.client, "second drill", is_drill=True)
    first_s = cluster.spec.dump.pretrigger_s + 2
    result = run_cli(cluster, "export", "--dump", "latest", "--first", first_s, "--wait", "--output", tmp_path)
    cluster.client.cancel_drill(dump.number)
    assert result.stderr == ""
    logs = read_records(result.stdout.split())
    assert len(logs) == 24
    for records in logs.values():
        assert_tiling(records, dump.start_tick, dump.start_tick + to_ticks(first_s))
        assert "pending" not in [record[2] for record in records]


def test_live_and_stalled_followers_get_every_fragment_across_a_handover(cluster, tmp_path):
    client = cluster.client
    run = client.start_run()
    live_follower, stalled_follower = (client.follow_slot(5, start_tick=run.start_tick) for _ in range(2))
    stalled_records = [next(stalled_follower)]
    live_records = list(itertools.islice(live_follower, 50))
    run_cli(cluster, "move", "5")
    assert len(run_cli(cluster, "follow", 5, "--count", 30).stdout.splitlines()) == 30
    run = client.stop_run()

    expected = read_records(client.export_data(DataSelection(run=run.number, slots="5"), tmp_path).files)[5, "reduced"]
    assert run.lost_ticks == 0
    check_cluster_headroom(cluster)
    for records, follower in ((live_records, live_follower), (stalled_records, stalled_follower)):
        records += itertools.islice(follower, len(expected) - len(records))
        assert all(isinstance(record, SavedFragment) for record in records)
        assert [(record.start_tick, record.end_tick, record.payload) for record in records] == expected
        assert records[0].epoch < records[-1].epoch


def test_declared_process_follows_a_slot_with_its_own_credentials(cluster):
    program = "from runctl.sdk import follow_slot\nfor record in follow_slot(7): print('start_tick', record.start_tick)"
    cluster.apply_config(
        cluster.read_config() | {"processes": [{"name": "tail", "command": ["python3", "-c", program]}]}
    )
    [process] = wait_until(
        lambda: [item for item in cluster.client.list_processes() if item.name.startswith("tail") and item.pid]
    )
    cluster.client.start_run()
    wait_until(lambda: run_cli(cluster, "logs", process.name).stdout.count("start_tick") > 20)
    cluster.client.stop_run()
