"""An export follows the records of its runs."""

import json

import h5py
import pytest

from runctl.api.schemas.data import DataSelection
from tests.support.archive import read_records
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


def test_range_export_puts_each_tick_of_a_moved_slot_into_the_module_of_its_run(cluster, tmp_path):
    client, config, runs = cluster.client, cluster.read_config(), {}
    client.start_run()
    runs["m1"] = client.stop_run()
    frontend = config["modules"][0]["frontends"][0]
    frontend["slots"] = "0-3,5-10"
    config["modules"][1]["frontends"].append(frontend | {"slots": "11"})
    cluster.apply_config(config)
    client.start_run()
    runs["m2"] = client.stop_run()
    for module, run in runs.items():
        selection = DataSelection(start_tick=runs["m1"].start_tick, end_tick=runs["m2"].stop_tick, module=module)
        paths = client.export_data(selection, tmp_path).files
        assert len(paths) == 1 and f"range_{module}_" in paths[0]
        fragments = [record for record in read_records(paths)[11, "reduced"] if record[2] != "not_requested"]
        assert (fragments[0][0], fragments[-1][1]) == (run.start_tick, run.stop_tick)
