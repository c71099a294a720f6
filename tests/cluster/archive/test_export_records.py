"""An export follows the records of its runs."""

import json

import h5py
import pytest

from runctl.api.schemas.data import DataSelection
from tests.support.cli import run_cli_json


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("small", {"processes": []})


def test_export_keeps_large_integer_parameters(cluster, tmp_path):
    expected = {"seed": 2**60 + 1, "mask": 2**63 - 1}
    run_cli_json(cluster, "run", "start", *(f"--parameter={key}={value}" for key, value in expected.items()))
    run = cluster.client.stop_run()
    with h5py.File(cluster.client.export_data(DataSelection(run=run.number), tmp_path).files[0]) as file:
        record = json.loads(file.attrs["run"])
    assert record["parameters"] == record["settings"]["parameter_overrides"] == expected
    assert record["start_tick"] == str(run.start_tick)
