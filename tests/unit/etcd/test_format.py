"""Later releases must read these samples, which `small` clusters wrote."""

import asyncio
import importlib
import json
import pkgutil
import shutil
from pathlib import Path

import msgspec
import pytest

from runctl.etcd.backup import decode_backup
from runctl.etcd.format import FORMAT, FORMAT_VERSION
from runctl.etcd.keys import SLOTS, Table
from runctl.etcd.migration import OLD_SLOTS
from runctl.model.formats import UnsupportedFormatError
from runctl.protocol.membership import HighWaterMarks
from runctl.recovery.rollback_detector import STATE_FILE, ObservedState, RollbackDetector, load_observed_state
from runctl.runs.tables import RUNS
from tests.support.storage_node import run_in_loop

SAMPLE_DIRECTORY = Path(__file__).parent / "samples"
TABLE_PACKAGES = ("etcd", "runs", "capacity")


def list_tables():
    packages = [importlib.import_module(f"runctl.{name}") for name in TABLE_PACKAGES]
    names = [
        item.name for package in packages for item in pkgutil.walk_packages(package.__path__, f"{package.__name__}.")
    ]
    return {
        value for name in names for value in vars(importlib.import_module(name)).values() if isinstance(value, Table)
    }


def test_every_key_of_versions_1_and_2_is_readable():
    backup = decode_backup((SAMPLE_DIRECTORY / "backup_v1.json.gz").read_bytes(), "the sample")
    tables, records = list_tables(), {}
    # The cluster of the backup had none of these records.
    other_values = json.loads((SAMPLE_DIRECTORY / "other_keys_v1.json").read_bytes())
    for path in sorted(SAMPLE_DIRECTORY.glob("new_keys_*.json")):
        other_values |= json.loads(path.read_bytes())
    for key, value in (backup.values | {key: json.dumps(value) for key, value in other_values.items()}).items():
        [table] = [table for table in tables if key.startswith(table.prefix)]
        records[key] = table.decode(value.encode())
    assert [table.prefix for table in tables if not any(key.startswith(table.prefix) for key in records)] == []
    assert records[FORMAT.build_key()] == 1
    assert records[RUNS.build_key(1)].is_settled
    assert records[OLD_SLOTS.build_key(0)].epoch == 2
    assert records[SLOTS.build_key(0)].owner


@pytest.mark.parametrize("name", ["witness_v1.json", "witness_v3.json.gz"])
def test_witness_sample_is_readable(name):
    state = load_observed_state(SAMPLE_DIRECTORY / name)
    assert (state.marks.run_number, list(state.runs), list(state.dumps)) == (1, [1], [1])


def test_newer_witness_file_is_refused(tmp_path):
    (tmp_path / "witness").write_bytes(msgspec.json.encode({"format_version": FORMAT_VERSION + 1, "marks": []}))
    with pytest.raises(UnsupportedFormatError, match="upgrade runctl"):
        load_observed_state(tmp_path / "witness")


@run_in_loop
async def test_witness_file_replaces_that_of_an_earlier_release_and_is_ignored_if_damaged(tmp_path):
    path, old_path = tmp_path / STATE_FILE, tmp_path / "witness.json"
    shutil.copy(SAMPLE_DIRECTORY / "witness_v1.json", old_path)
    detector = RollbackDetector(None, load_observed_state(path))
    saving = asyncio.create_task(detector.save_changes(path))
    detector.add_marks([HighWaterMarks(run_number=1234567)])
    await detector._saved.wait_until(lambda: not old_path.exists() or b"1234567" in old_path.read_bytes(), 10)
    saving.cancel()
    state = load_observed_state(path)
    assert (state.marks.run_number, list(state.runs)) == (1234567, [1])

    path.write_bytes(path.read_bytes().replace(b"1234567", b"9234567"))
    assert load_observed_state(path) == ObservedState()
