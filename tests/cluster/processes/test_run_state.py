"""Declared processes follow run state in order, and their failures are bounded and named."""

import os
import signal
from pathlib import Path

import pytest

from tests.support.cli import run_cli
from tests.support.controllers import (
    format_targets,
    wait_for_active_controllers,
)
from tests.support.declared_processes import (
    build_follower,
    build_shell_follower,
    build_shell_process,
    declare_processes,
    read_transitions,
    wait_for_output,
    wait_for_replica,
    wait_for_replicas,
)
from tests.support.promises import finish_captures
from tests.support.waiting import wait_until

EXAMPLES_DIRECTORY = Path(__file__).parents[3] / "examples"


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def cluster(shared_cluster):
    finish_captures(shared_cluster)
    shared_cluster.client.scrap_partition()
    return shared_cluster


def read_ordered_transitions(cluster, *names):
    events = [(time_s, f"{name} {text}") for name in names for time_s, text in read_transitions(cluster, f"{name}-0")]
    return [description for _, description in sorted(events)]


def test_upstream_processes_start_last_and_stop_first(cluster):
    upstream_first = ("source", "filter", "sink")
    declare_processes(cluster, *(build_follower(name, order=order) for order, name in enumerate(upstream_first)))
    wait_for_replicas(cluster)
    client = cluster.client
    first = client.start_run().number
    client.pause_run()
    client.resume_run()
    second = client.next_run().number
    client.stop_run()
    client.scrap_partition()
    downstream_first = upstream_first[::-1]
    expected_steps = [
        ("configure", downstream_first),
        (f"start run={first}", downstream_first),
        (f"pause run={first}", upstream_first),
        (f"resume run={first}", downstream_first),
        (f"stop run={first}", upstream_first),
        (f"start run={second}", downstream_first),
        (f"stop run={second}", upstream_first),
        ("scrap", upstream_first),
    ]
    expected = [f"{name} {transition}" for transition, names in expected_steps for name in names]
    assert read_ordered_transitions(cluster, *upstream_first) == expected


def test_a_restarted_process_replays_up_to_the_current_state(cluster):
    declare_processes(cluster, build_follower("replayer"))
    pid = wait_for_replicas(cluster)["replayer-0"].pid
    number = cluster.client.start_run().number
    cluster.client.pause_run()
    os.kill(pid, signal.SIGKILL)
    wait_for_replicas(cluster, restart_count=1, run_state="paused", run_number=number)
    run_cli(cluster, "restart", "process", "replayer-0")
    wait_for_replicas(cluster, restart_count=2, run_state="paused", run_number=number)
    expected = 3 * ["configure", f"start run={number}", f"pause run={number}"]
    assert [description for _, description in read_transitions(cluster, "replayer-0")] == expected


def test_the_python_and_shell_examples_receive_the_run_boundaries(cluster):
    commands = {"python": ["python3", "run_summary.py"], "shell": ["sh", "run_summary.sh"]}
    examples = [
        build_follower(name, command=[interpreter, str(EXAMPLES_DIRECTORY / script)], required=True)
        for name, (interpreter, script) in commands.items()
    ]
    declare_processes(cluster, *examples)
    replicas = wait_for_replicas(cluster)
    cluster.client.start_run()
    run = cluster.client.stop_run()
    for name, replica in replicas.items():
        summary_path = cluster.get_server_directory(replica.server) / "processes" / name / f"run-{run.number}.txt"
        assert summary_path.read_text() == f"{run.start_tick} {run.stop_tick}\n"
        wait_for_output(cluster, name, f"configured {name} on {replica.server} with epoch={replica.epoch}")


def test_a_hung_stop_hook_is_bounded_and_named_in_the_run_record(cluster):
    hanging = build_shell_follower("hanging", "stop", "trap '' TERM; sleep 1000", transition_timeout_s=1, required=True)
    declare_processes(cluster, hanging | {"termination_timeout_s": 0.5}, build_follower("downstream", order=1))
    wait_for_replicas(cluster)
    cluster.client.start_run()
    run = cluster.client.stop_run(wait=False)
    wait_until(lambda: cluster.client.get_run_record(run.number).state == "stopped", timeout_s=10)
    failures = cluster.client.get_run_record(run.number).process_failures
    assert failures == ("process hanging-0: stop exceeded transition_timeout_s=1",)
    assert wait_for_replicas(cluster, run_state="configured")["hanging-0"].restart_count == 1


@pytest.mark.parametrize(
    ("process", "expected_cause"),
    [
        (build_shell_follower("refusing", "configure", "echo error no gains >&3"), "configure failed: no gains"),
        (build_shell_follower("exiting", "configure", "echo no database; exit 3"), "exited with code 3: no database"),
        (build_shell_process("unready", "sleep 1000", readiness={"command": ["false"]}), "did not become ready"),
    ],
)
def test_a_required_process_that_fails_to_configure_prevents_the_run(cluster, process, expected_cause):
    name = f"{process['name']}-0"
    declare_processes(cluster, process | {"required": True, "transition_timeout_s": 1}, build_follower("peer", order=1))
    wait_for_replica(cluster, name, lambda replica: replica.pid)
    expected_run_count = len(cluster.client.list_runs())
    assert f"process {name}: {expected_cause}" in run_cli(cluster, "configure", expected_code=4).stderr
    configure_events = cluster.client.list_events(kind="partition_configuring")
    start = run_cli(cluster, "run", "start", expected_code=None)
    # A process that has exited may make the partition degraded, and the start is then refused before it configures.
    has_configured = cluster.client.list_events(kind="partition_configuring") != configure_events
    assert name in start.stderr and start.returncode == (4 if has_configured else 1)
    assert len(cluster.client.list_runs()) == expected_run_count
    assert cluster.client.list_partitions()[0].state == "initial"
    wait_for_replica(cluster, "peer-0", lambda replica: replica.run_state == "initial")


def test_an_optional_process_that_fails_to_start_is_named_and_the_run_goes_on(cluster):
    declare_processes(cluster, build_shell_follower("optional", "start", "echo error no display >&3"))
    wait_for_replicas(cluster)
    run = cluster.client.start_run()
    assert run.state == "running"
    failures = cluster.client.get_run_record(run.number).process_failures
    assert failures == ("process optional-0: start failed: no display",)


def test_a_slow_stop_names_the_process_that_it_waits_for(cluster):
    declare_processes(cluster, build_shell_follower("slow", "stop", "sleep 5; echo ok >&3", transition_timeout_s=20))
    wait_for_replicas(cluster)
    cluster.client.start_run()
    notice = run_cli(cluster, "run", "stop").stderr
    assert "processes slow-0 have not finished" in notice and "dump" not in notice


def test_a_stop_that_waits_for_storage_says_so(cluster):
    declare_processes(cluster)
    run = cluster.client.start_run()
    targets = [f"process/{node.name}" for node in cluster.spec.list_nodes("storage")]
    try:
        for target in targets:
            cluster.inject_fault("pause", target)
        notice = run_cli(cluster, "run", "stop").stderr
    finally:
        for target in targets:
            cluster.restore(target)
    cluster.wait_until_healthy()
    assert f"run {run.number} has ticks that storage has not saved" in notice and "dump defers" not in notice


def test_a_new_controller_finishes_a_stop_in_order(cluster, tmp_path):
    action = f"echo stopping; until [ -e {tmp_path}/release ]; do sleep 0.05; done; echo ok >&3"
    blocking = build_shell_follower("blocking", "stop", action, transition_timeout_s=60)
    declare_processes(cluster, blocking, build_follower("last", order=1))
    wait_for_replicas(cluster)
    run = cluster.client.start_run()
    cluster.client.stop_run(wait=False)
    wait_for_output(cluster, "blocking-0", "stopping")
    old_controllers = wait_for_active_controllers(cluster)
    cluster.inject_fault("pause", *format_targets(old_controllers))
    wait_for_active_controllers(cluster, old_controllers)
    wait_for_replicas(cluster, run_state="running")
    (tmp_path / "release").touch()
    wait_until(lambda: cluster.client.get_run_record(run.number).state == "stopped")
    assert cluster.client.get_run_record(run.number).process_failures == ()
    wait_for_replicas(cluster, run_state="configured", restart_count=0)
    cluster.restore(*format_targets(old_controllers))
