"""Later releases must read these samples, which `small` clusters wrote."""

import importlib
import json
import pkgutil
from pathlib import Path

import msgspec
import pytest

from runctl.controller.rollback_detector import load_observed_state
from runctl.etcd.backup import decode_backup
from runctl.etcd.format import FORMAT, FORMAT_VERSION
from runctl.etcd.keys import SLOTS, Table
from runctl.etcd.migration import OLD_SLOTS
from runctl.model.formats import UnsupportedFormatError
from runctl.runs.tables import RUNS

SAMPLE_DIRECTORY = Path(__file__).parent / "samples"


def list_tables():
    packages = map(importlib.import_module, ("runctl.etcd", "runctl.runs", "runctl.capacity", "runctl.controller"))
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


def test_witness_file_of_version_1_is_readable():
    state = load_observed_state(SAMPLE_DIRECTORY / "witness_v1.json")
    assert (state.marks.run_number, list(state.runs), list(state.dumps)) == (1, [1], [1])


def test_newer_witness_file_is_refused(tmp_path):
    (tmp_path / "witness").write_bytes(msgspec.json.encode({"format_version": FORMAT_VERSION + 1, "marks": []}))
    with pytest.raises(UnsupportedFormatError, match="upgrade runctl"):
        load_observed_state(tmp_path / "witness")
