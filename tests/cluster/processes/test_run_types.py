"""Run types reach the processes and the run record, and a change of type waits for the required processes."""

import json

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.model.ticks import to_seconds
from tests.support.cli import run_cli, run_cli_json, wait_for_remedy_command
from tests.support.promises import check_promises
from tests.support.waiting import wait_until

PULSER = """
import json, os, sys, time
from runctl.sdk import RunStateHooks, follow_run_state

class Hooks(RunStateHooks):
    def on_configure_run_type(self, run_type, parameters):
        if os.path.exists(sys.argv[1]):
            raise RuntimeError("interlock is open")
        time.sleep(parameters.get("ramp_s", 0))
        print(json.dumps([run_type, parameters]))

follow_run_state(Hooks())
"""
LOW = {"amplitude_mv": 10, "ramp_s": 0.5, "label": "10", "channels": [1, 2]}
HIGH = {"amplitude_mv": 20, "ramp_s": 1.5}
RUN_TYPES = [
    {"name": "low", "parameters": LOW, "is_raw": True, "duration_s": 1, "rolls_over": False},
    {"name": "high", "parameters": HIGH, "duration_s": 1},
    {"name": "physics"},
]


@pytest.fixture(scope="module")
def interlock_path(tmp_path_factory):
    return tmp_path_factory.mktemp("pulser") / "interlock"


@pytest.fixture(scope="module")
def cluster(start_module_cluster, interlock_path):
    pulser = {"name": "pulser", "command": ["python3", "-c", PULSER, str(interlock_path)]}
    processes = [pulser | {"required": True, "follows_run_state": True}]
    cluster = start_module_cluster("small", {"processes": processes, "run_types": RUN_TYPES})
    yield cluster
    check_promises(cluster)


def read_configurations(cluster):
    lines = cluster.client.read_process_output("pulser-0").text.splitlines()
    return [json.loads(line) for line in lines if line.startswith("[")]


def wait_for_stopped_run(cluster, number):
    return wait_until(
        lambda: next(
            (run for run in cluster.client.list_runs() if (run.number, run.state) == (number, "stopped")), None
        )
    )


def test_a_type_gives_defaults_and_parameters_and_a_misspelt_one_is_refused(cluster):
    assert [row["is_default"] for row in run_cli_json(cluster, "get", "run-types")] == [False, False, True]
    for command in (["run", "start"], ["queue", "add"], ["configure"]):
        assert "did you mean 'high'" in run_cli(cluster, *command, "--type", "hihg", expected_code=1).stderr
    run = wait_for_stopped_run(cluster, run_cli_json(cluster, "run", "start", "--type", "low")["number"])
    assert (run.parameters, run.is_raw, run.end_reason) == (LOW, True, "duration")
    configurations = read_configurations(cluster)
    assert configurations[-1] == ["low", LOW]

    run = run_cli_json(cluster, "run", "start", "--type", "low", "--no-raw", "--untimed")
    assert (run["is_raw"], run["duration_s"]) == (False, None)
    assert cluster.client.next_run().start_tick == cluster.client.get_run(run["number"]).stop_tick
    assert read_configurations(cluster) == configurations

    cluster.client.enqueue_run(600, run_type="high")
    assert cluster.client.next_run().parameters == HIGH
    cluster.client.stop_run()
    cluster.client.start_run()
    assert read_configurations(cluster) == [*configurations, ["high", HIGH], ["physics", {}]]
    cluster.client.stop_run()


def test_each_step_of_a_scan_starts_after_the_required_process_has_configured(cluster):
    for run_type in ("low", "high", "low"):
        cluster.client.enqueue_run(run_type=run_type)
    with pytest.raises(CommandRefusedError, match="has runs of type low"):
        cluster.client.apply_config(json.dumps(cluster.read_config() | {"run_types": RUN_TYPES[1:]}))
    [partition] = cluster.client.list_partitions()
    first_number = cluster.client.start_run(from_queue=True, queue_digest=partition.queue_digest).number
    runs = [wait_for_stopped_run(cluster, first_number + index) for index in range(3)]
    assert [run.parameters for run in runs] == [LOW, HIGH, LOW]
    assert [parameters for _, parameters in read_configurations(cluster)[-3:]] == [LOW, HIGH, LOW]
    assert to_seconds(runs[1].start_tick - runs[0].stop_tick) >= HIGH["ramp_s"]
    assert [run.process_failures for run in runs] == [[], [], []]


def test_bare_next_runs_step_through_a_scan_whose_runs_each_need_a_configure(cluster):
    cluster.client.start_run()
    for run_type in ("low", "high"):
        cluster.client.enqueue_run(600, run_type=run_type)
    assert [cluster.client.next_run().parameters for _ in range(2)] == [LOW, HIGH]
    cluster.client.stop_run()


def test_a_scan_waits_with_an_alarm_while_its_process_cannot_configure(cluster, interlock_path):
    first_number = cluster.client.start_run().number
    interlock_path.touch()
    cluster.client.enqueue_run(run_type="low")
    assert "interlock is open" in run_cli(cluster, "run", "next", expected_code=3).stderr
    wait_until(lambda: "queue_blocked/main" in [condition.key for condition in cluster.client.get_status().conditions])
    assert cluster.client.list_runs()[-1].number == first_number
    interlock_path.unlink()
    assert wait_for_stopped_run(cluster, first_number + 1).parameters == LOW


def test_a_blocked_queue_is_cleared_and_a_run_with_other_parameters_starts(cluster, interlock_path):
    client = cluster.client
    client.start_run(run_type="low", is_untimed=True)
    interlock_path.touch()
    run_cli(cluster, "queue", "add", "--type", "low", "--parameter", "amplitude_mv=99")
    run_cli(cluster, "run", "next", expected_code=3)
    wait_until(lambda: client.list_partitions()[0].configure_failure)

    run_cli(cluster, *wait_for_remedy_command(cluster, "queue_blocked/main"))

    [partition] = client.list_partitions()
    assert (partition.state, partition.is_start_pending, partition.configure_failure) == ("initial", False, "")
    interlock_path.unlink()
    wait_until(
        lambda: client.get_process("pulser-0").run_state == "initial" and client.get_status().health == "healthy"
    )
    run = run_cli_json(cluster, "run", "start", "--type", "low", "--parameter", f"amplitude_mv={2**53 + 1}")
    assert read_configurations(cluster)[-1] == ["low", LOW | {"amplitude_mv": 2**53 + 1}]
    wait_for_stopped_run(cluster, run["number"])
