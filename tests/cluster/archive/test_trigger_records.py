"""Trigger records from the storage nodes and from the archive, and the example that plots them."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

from runctl.analysis import open_files
from runctl.api.errors import CommandRefusedError
from runctl.model.ticks import to_ticks
from tests.cluster.archive.test_retention import wait_until_trimmed
from tests.support.cli import run_cli, run_cli_json
from tests.support.progress import get_present_tick, wait_for_capture
from tests.support.promises import check_promises
from tests.support.waiting import wait_until

EXAMPLE_PATH = Path(__file__).parents[3] / "examples" / "triggered_readout" / "run.sh"
TRIGGER_TYPES = [
    {"name": "beam", "before_s": 0.001, "after_s": 0.002},
    {"name": "long", "before_s": 0.5, "after_s": 0.5},
]


def read_records(path):
    with open_files(path) as files:
        return {
            record.id: {
                slot: [(*part[:2], bytes(part.payload)) for part in parts] for slot, parts in record.fragments.items()
            }
            for record in files.iterate_records()
        }


def list_archived_files(client):
    with contextlib.suppress(CommandRefusedError):
        return client.list_files(run_number=1, require_archived=True)


def test_records_are_the_raw_data_of_their_windows_before_and_after_archiving(start_cluster, tmp_path):
    cluster = start_cluster(overrides={"trigger_types": TRIGGER_TYPES, "simulation.max_fragment_s": 0.001})
    client = cluster.client
    client.start_run(is_raw=True)
    wait_for_capture(cluster, 1.0)
    tick = get_present_tick(cluster)
    decisions = [{"type": "long", "id": "long", "tick": tick - to_ticks(0.3)}]
    decisions += [
        {"type": "beam", "id": f"beam-{slot}", "tick": tick + slot, "slots": [slot, slot + 12]} for slot in range(10)
    ]
    results = client.send_triggers(reversed(decisions))
    assert {result.disposition for result in results} == {"accepted"}
    expected_rows = [(number, decision["id"], "complete") for number, decision in enumerate(decisions, 1)]

    def list_rows():
        return [
            (row["number"], row["id"], row["state"]) for row in run_cli_json(cluster, "get", "triggers", "--run", 1)
        ]

    wait_until(lambda: [row[1:] for row in list_rows()] == [row[1:] for row in expected_rows])
    run_cli(cluster, "export", "--run", 1, "--triggers", "1-11", "--wait", "--output", tmp_path / "underground")
    records = read_records(tmp_path / "underground")
    assert list(records) == [decision["id"] for decision in decisions] and list_rows() == expected_rows

    client.stop_run()
    assert "--triggers all" in run_cli(cluster, "export", "--run", 1, "--output", tmp_path / "raw").stderr
    with open_files(tmp_path / "raw") as files:
        assert files.streams == ["raw", "reduced"]
        for result in results:
            slots = range(24) if result.id == "long" else [int(slot) for slot in result.slots.split(",")]
            raw = files.read_range(result.start_tick, result.end_tick, slots=slots, stream="raw")
            assert records[result.id] == {
                slot: [(*part[:2], bytes(part.payload)) for part in data.iterate_fragments()]
                for slot, data in raw.items()
            }

    check_promises(cluster)
    files = wait_until(lambda: list_archived_files(client))
    wait_until_trimmed(cluster)
    assert run_cli_json(cluster, "verify", "--run", 1).items() >= {"verdict": "intact", "record_count": 11}.items()
    run_cli(cluster, "export", "--run", 1, "--triggers", "all", "--output", tmp_path / "archived")
    client.download_files(files, tmp_path / "files")
    assert read_records(tmp_path / "archived") == read_records(tmp_path / "files") == records
    assert list_rows() == expected_rows
    assert [row["number"] for row in run_cli_json(cluster, "get", "triggers", "--run", 1, "--id", "beam-0")] == [2]


def test_example_plots_the_pulses_of_udp_packets(tmp_path):
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    try:
        result = subprocess.run([EXAMPLE_PATH, tmp_path], env=environment, capture_output=True, text=True, timeout=240)
    finally:
        run_cli(None, "sim", "down", "--directory", tmp_path / "lab", expected_code=None)
    assert result.returncode == 0, result.stdout + result.stderr
    assert (tmp_path / "pulses.png").read_bytes().startswith(b"\x89PNG")
    rows = [line.split() for line in result.stdout.splitlines() if "peaks:" in line]
    assert [int(row[0]) for row in rows] == list(range(1, 11))
    # A stalled sender leaves gaps, which a record names. Slot 1's pulse has half the height.
    assert {tuple(row[4:]) for row in rows if row[2] == "complete"} == {("12320", "10320")}
