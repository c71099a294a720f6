"""Run records, events, alarms and drains say what happened to the declared processes."""

import os
import signal
import time

import pytest

from runctl.model.formatting import format_duration, format_tick
from runctl.model.ticks import to_seconds, to_ticks
from runctl.sim.processes import is_process_alive
from tests.cluster.store.test_older_store import repeat_until_accepted
from tests.support.cli import run_cli, run_cli_json
from tests.support.declared_processes import (
    build_follower,
    build_shell_follower,
    build_shell_process,
    declare_processes,
    wait_for_replica,
    wait_for_replicas,
)
from tests.support.promises import finish_captures
from tests.support.waiting import wait_until

OUTAGE_DURATION_S = 6


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    """The profile declares a `trigger`. A test's own would be a new version of it, which a kill rolls back."""
    cluster = start_module_cluster()
    declare_processes(cluster)
    wait_for_replicas(cluster)
    return cluster


@pytest.fixture
def cluster(shared_cluster):
    finish_captures(shared_cluster)
    return shared_cluster


def start_run_with(cluster, *processes):
    declare_processes(cluster, *processes)
    return wait_for_replicas(cluster), cluster.client.start_run().number


def list_failure_events(cluster, name):
    return [event for event in cluster.client.list_events() if event.kind == "process_failed" and name in event.message]


def kill_for_duration(pid, gate_path, duration_s):
    gate_path.unlink()
    os.kill(pid, signal.SIGKILL)
    time.sleep(duration_s)
    gate_path.touch()


def build_gated_follower(name, gate_path):
    """Return a required process that is ready only while `gate_path` exists."""
    gate_path.touch()
    return build_follower(name, required=True, readiness={"command": ["test", "-e", str(gate_path)], "interval_s": 0.2})


def test_the_record_has_each_absence_and_each_generation(cluster, tmp_path):
    processes = [build_gated_follower("trigger", tmp_path / "gate"), build_follower("steady", required=True)]
    replicas, number = start_run_with(cluster, *processes)
    kill_for_duration(replicas["trigger-0"].pid, tmp_path / "gate", 5)
    wait_for_replicas(cluster, run_number=number)
    run_cli(cluster, "restart", "process", "trigger-0")
    wait_for_replica(cluster, "trigger-0", lambda replica: replica.restart_count == 2 and replica.run_number == number)
    for index in range(6):
        declare_processes(cluster, *processes, build_shell_process("optional", f"sleep {1000 + index}"))
    run = cluster.client.stop_run()
    assert "process trigger-0 was absent: was ended by signal 9" in run.process_failures
    crash, restart = run.process_absences
    assert (crash.process, restart.process, restart.cause) == ("trigger-0", "trigger-0", "it was being restarted")
    assert run.start_tick <= crash.start_tick < crash.end_tick < restart.start_tick < restart.end_tick < run.stop_tick
    assert 4.9 < to_seconds(crash.end_tick - crash.start_tick) < 7
    assert [change.generation - run.config_generation for change in run.config_changes] == [1, 2, 3, 4, 5, 6]
    assert all(restart.start_tick < change.tick <= run.stop_tick for change in run.config_changes)
    description = run_cli(cluster, "describe", "run", number).stdout
    start, length = format_tick(crash.start_tick, 0), format_duration(to_seconds(crash.end_tick - crash.start_tick))
    assert f"{start}  {length}" in description
    assert f"generation {run.config_generation + 6} at {format_tick(run.config_changes[5].tick, 0)}" in description


def test_a_failure_while_no_controller_runs_is_recorded_afterwards(cluster, tmp_path):
    replicas, number = start_run_with(cluster, build_gated_follower("unseen", tmp_path / "gate"))
    pids = [process.pid for process in cluster.list_processes() if process.kind == "controller"]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    kill_for_duration(replicas["unseen-0"].pid, tmp_path / "gate", 1)
    time.sleep(3)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: list_failure_events(cluster, "unseen-0"))
    cluster.wait_until_healthy()
    [absence] = cluster.client.stop_run(run_number=number).process_absences
    assert absence.cause == "was ended by signal 9"
    assert 0.9 < to_seconds(absence.end_tick - absence.start_tick) < 3
    assert len(list_failure_events(cluster, "unseen-0")) == 1


def test_a_lost_server_is_an_absence_until_the_replica_has_moved(cluster, tmp_path):
    mover = build_gated_follower("mover", tmp_path / "gate") | {"placement": {"rack": "r4"}}
    replicas, number = start_run_with(cluster, mover)
    server = replicas["mover-0"].server
    cluster.inject_fault("power-loss", f"server/{server}")
    start_time = time.monotonic()
    (tmp_path / "gate").unlink()
    wait_until(lambda: cluster.client.get_run(number).process_failures)
    assert [absence.end_tick for absence in cluster.client.get_run(number).process_absences] == [None]
    (tmp_path / "gate").touch()
    wait_for_replica(cluster, "mover-0", lambda replica: replica.server != server and replica.run_number == number)
    expected_duration_s = time.monotonic() - start_time
    cluster.restore(f"server/{server}")
    cluster.wait_until_healthy()
    run = cluster.client.stop_run()
    assert f"the agent of server {server} was unreachable" in str(run.process_failures)
    [absence] = run.process_absences
    assert to_seconds(absence.end_tick - absence.start_tick) == pytest.approx(expected_duration_s, abs=1)


def test_a_slow_process_is_absent_from_the_runs_that_it_skips(cluster, tmp_path):
    action = f"until [ -e {tmp_path}/release ]; do sleep 0.05; done; echo ok >&3"
    _, first_number = start_run_with(
        cluster, build_shell_follower("slow", "stop", action, required=True, transition_timeout_s=60)
    )
    *skipped_numbers, last_number = (cluster.client.next_run(wait=False).number for _ in range(3))
    (tmp_path / "release").touch()
    wait_for_replicas(cluster, run_number=last_number)
    cluster.client.stop_run()
    assert cluster.client.get_run(first_number).process_failures == []
    for run in map(cluster.client.get_run, skipped_numbers):
        assert run.process_failures == ["process slow-0 was absent: it had not started the run"]
        assert [(item.start_tick, item.end_tick) for item in run.process_absences] == [(run.start_tick, run.stop_tick)]


def test_each_exit_is_an_event_and_raises_an_alarm_although_the_restart_is_immediate(cluster):
    declare_processes(cluster, build_shell_process("leaky", "sleep 11; echo out of memory; exit 3", required=True))
    wait_for_replica(cluster, "leaky-0", lambda replica: replica.restart_count == 2)
    wait_until(lambda: len(list_failure_events(cluster, "leaky-0")) == 2, timeout_s=8)
    assert all(
        "exited with code 3: out of memory" in event.message for event in list_failure_events(cluster, "leaky-0")
    )
    [alarm] = [alarm for alarm in run_cli_json(cluster, "get", "alarms") if alarm["key"] == "process_failed/leaky"]
    assert alarm["state"] == "active" and "out of memory" in alarm["cause"]


def test_a_drain_judges_by_the_processes_that_still_run_on_the_server(cluster, tmp_path):
    pinned = build_shell_process("pinned", "sleep 1000", placement={"server": "r4-s1"})
    script = f"trap '' TERM; until [ -e {tmp_path}/$RUNCTL_SERVER ]; do sleep 0.05; done"
    lingering = build_shell_process("lingering", script, placement={"server": "r4-s1"}, termination_timeout_s=60)

    def wait_for_blocker(expected_text):
        wait_until(lambda: [expected_text in item for item in cluster.client.get_drain("r4-s1").blockers] == [True])

    declare_processes(cluster, pinned | {"required": True}, lingering)
    lingering_pid = wait_for_replicas(cluster)["lingering-0"].pid
    assert "required processes pinned-0" in run_cli(cluster, "drain", "r4-s1", expected_code=1).stderr

    declare_processes(cluster, pinned, lingering | {"placement": {"rack": "r4"}})
    cluster.client.drain_server("r4-s1")
    wait_for_replica(cluster, "lingering-0", lambda replica: replica.server != "r4-s1")
    wait_for_blocker("it runs the declared processes lingering-0")
    (tmp_path / "r4-s1").touch()
    assert "optional processes pinned to it: pinned-0" in run_cli(cluster, "drain", "r4-s1").stdout
    assert not is_process_alive(lingering_pid)

    declare_processes(cluster, pinned | {"required": True})
    wait_for_blocker("required processes pinned-0")
    cluster.client.undrain_server("r4-s1")


@pytest.mark.parametrize("fault", ["pause", "power-loss"])
def test_an_absence_includes_the_outage_of_the_controllers(start_cluster, fault):
    process = build_shell_process("builder", "exec sleep 1000", required=True, placement={"site": "surface"})
    cluster = start_cluster(overrides={"processes": [process]})
    replica = wait_for_replicas(cluster)["builder-0"]
    cluster.wait_until_healthy()
    number = cluster.client.start_run().number
    targets = [f"server/{node.server.name}" for node in cluster.spec.list_controllers()]
    targets = targets if fault == "power-loss" else [f"process/{node.name}" for node in cluster.spec.list_controllers()]
    cluster.inject_fault(fault, *targets)
    cluster.inject_fault("power-loss", f"server/{replica.server}")
    outage_tick = repeat_until_accepted(cluster.client.get_clock).present_tick + to_ticks(1)
    time.sleep(OUTAGE_DURATION_S)
    cluster.restore(*targets)

    [absence, *_] = wait_until(
        lambda: repeat_until_accepted(lambda: cluster.client.get_run_record(number)).process_absences
    )
    assert absence.process == replica.name
    wait_until(lambda: cluster.client.get_run_record(number).process_absences[0].start_tick < outage_tick)
