"""`--parameter`, from the command line to the run's record."""

import pytest

from runctl.api.errors import BadInputError, CommandRefusedError
from tests.support.scripted_cluster import ScriptedCluster

PARAMETERS = {"seed": 1, "label": "none", "pulser": {"amplitude_mv": 20, "channels": [0]}, "extra": None}


@pytest.fixture
def api(tmp_path):
    cluster = ScriptedCluster(tmp_path)
    cluster.apply_edit(lambda config: config.update(run_types=[{"name": "scan", "parameters": PARAMETERS}]))
    yield cluster
    cluster.close()


def build_options(*assignments):
    return [f"--parameter={assignment}" for assignment in assignments]


def test_record_has_the_overrides_exactly_as_given(api, run_command):
    options = build_options(f"seed={2**53 + 1}", "label=1.10", "pulser.channels=[1, 2]", "extra=007=é")
    run = run_command("run", "start", *options, "--json").parse_json()
    pulser = {"amplitude_mv": 20, "channels": [1, 2]}
    expected = {"seed": 2**53 + 1, "label": "1.10", "pulser": pulser, "extra": "007=é"}
    assert run["parameters"] == api.client.get_run_record(1).parameters == expected
    assert api.client.next_run().parameters == expected
    api.client.stop_run()
    assert api.client.start_run().parameters == PARAMETERS


def test_scan_needs_one_run_type(api, run_command):
    assert run_command("queue", "add", "--duration", "1m", "--parameter", "pulser.amplitude_mv=2.5").exit_code == 0
    api.client.enqueue_run(60, parameters={"pulser.amplitude_mv": 40})
    api.client.enqueue_run(60)
    runs = [api.client.start_run(from_queue=True), api.client.next_run(), api.client.next_run()]
    assert [run.parameters["pulser"]["amplitude_mv"] for run in runs] == [2.5, 40, 20]


def test_bad_parameter_is_named_and_changes_nothing(api, run_command):
    for assignments, expected_text in [
        (["seed"], "expected KEY=VALUE"),
        (["=1"], "expected KEY=VALUE"),
        (["sead=1"], "did you mean 'seed'"),
        (["seed=1O"], "'seed' must be a number"),
        (["seed=NaN"], "'seed' must be a number"),
        (["seed=1e999"], "not finite"),
        ([f"seed={2**63}"], "64 bits"),
        (["seed=1", "seed=2"], "given twice"),
        (["pulser={}", "pulser.channels=[]"], "is part of 'pulser'"),
        (["label=" + "x" * 3000], "limit of 2048 bytes"),
        (["extra=" + "[" * 100 + "]" * 100], "nesting"),
        (['extra="\\ud800"'], "not valid Unicode"),
    ]:
        result = run_command("run", "start", *build_options(*assignments))
        assert result.exit_code == 2 and expected_text in result.stderr, result
    with pytest.raises(BadInputError, match="'label' must be text"):
        api.client.enqueue_run(60, parameters={"label": 1})
    with pytest.raises(ValueError, match="finite"):
        api.client.enqueue_run(60, parameters={"extra": float("nan")})
    assert [(partition.state, partition.queue) for partition in api.client.list_partitions()] == [("initial", [])]


def test_apply_keeps_the_parameters_that_queued_runs_override(api):
    api.client.enqueue_run(60, parameters={"seed": 2})
    with pytest.raises(CommandRefusedError, match=r"queued run q1 .* unknown parameter 'seed'"):
        api.apply_edit(lambda config: config["run_types"][0]["parameters"].pop("seed"))


def test_any_parameter_is_valid_without_run_types(api):
    api.apply_edit(lambda config: config.pop("run_types"))
    api.client.enqueue_run(60)
    assert api.client.start_run(parameters=["gain=2", "mode=no"]).parameters == {"gain": 2, "mode": "no"}
    assert api.client.next_run().parameters == {}
