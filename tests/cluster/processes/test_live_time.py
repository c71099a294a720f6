"""The reported supernova dead time is within 2 s of blind intervals whose bounds the tests know."""

import contextlib
import os
import shlex
import signal
import time
from dataclasses import dataclass

import pytest

from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_seconds, to_ticks
from runctl.sim.faults import list_process_targets
from tests.support.cli import run_cli, run_cli_json
from tests.support.declared_processes import build_shell_process, declare_processes, wait_for_replicas
from tests.support.progress import get_present_tick
from tests.support.promises import finish_captures
from tests.support.run_checks import send_numbered_alert
from tests.support.trigger import TRIGGER_PATH
from tests.support.waiting import wait_until

TOLERANCE_S = 2
SAVED_DATA_FOLLOWER = "from runctl.sdk import follow_slots\nfor batch in follow_slots(): pass"
# The imports precede the gate. On a busy machine they take seconds, which would be blind time that no test knows of.
GATED_TRIGGER = """
import os, runpy, sys, time
import runctl.client.client, runctl.sdk.slot_follower
while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
sys.argv = sys.argv[2:]
runpy.run_path(sys.argv[0], run_name="__main__")
"""


@dataclass
class Period:
    start_tick: int
    end_tick: int = 0

    @property
    def duration_s(self):
        return to_seconds(self.end_tick - self.start_tick)


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster("small", {"processes": []})


@pytest.fixture(scope="module")
def gate_path(tmp_path_factory):
    """The trigger starts only while this file exists."""
    path = tmp_path_factory.mktemp("trigger") / "gate"
    path.touch()
    return path


@pytest.fixture
def cluster(shared_cluster, gate_path):
    """An idle cluster that is live, with the example trigger as a required process."""
    script = shlex.join(["exec", "python3", "-c", GATED_TRIGGER, str(gate_path), str(TRIGGER_PATH)])
    readiness = {"command": ["test", "-e", str(gate_path)], "interval_s": 0.2}
    settings = {"required": True, "api_role": "operator", "placement": {"site": "surface"}, "readiness": readiness}
    finish_captures(shared_cluster)
    declare_processes(shared_cluster, build_shell_process("supernova", script, **settings))
    shared_cluster.wait_until_healthy()
    wait_until_live(shared_cluster)
    return shared_cluster


def wait_until_live(cluster):
    """Wait for 2 s of live time under a required follower, after the present."""
    start_tick = get_present_tick(cluster)

    def has_live_time():
        report = cluster.client.report_uptime(min(start_tick, cluster.client.get_status().present_tick or 0))
        return report.start_tick == start_tick and report.supernova_live_s - report.supernova_unwatched_s >= 2

    wait_until(has_live_time, interval_s=0.25)


@contextlib.contextmanager
def measure_period(cluster):
    period = Period(get_present_tick(cluster))
    yield period
    period.end_tick = get_present_tick(cluster)


def check_dead_time(cluster, blind, cause, subject=None):
    """Require that the only dead time from 2 s before `blind` until the cluster is live again is `blind`."""
    wait_until_live(cluster)
    report = cluster.client.report_uptime(blind.start_tick - to_ticks(TOLERANCE_S))
    intervals = [interval for interval in report.supernova_dead_intervals if interval.cause == cause]
    print(f"{cause}: blind for {blind.duration_s:.2f} s, and the report has {report.supernova_dead_s}")
    assert sum(report.supernova_dead_s.values()) == pytest.approx(blind.duration_s, abs=TOLERANCE_S)
    assert report.supernova_dead_s[cause] == pytest.approx(blind.duration_s, abs=TOLERANCE_S)
    assert abs(to_seconds(intervals[0].start_tick - blind.start_tick)) <= TOLERANCE_S
    assert abs(to_seconds(intervals[-1].end_tick - blind.end_tick)) <= TOLERANCE_S
    assert subject in (None, intervals[0].subject)
    decided_s = to_seconds(report.end_tick - report.start_tick) - report.supernova_pending_s
    assert report.supernova_live_fraction == pytest.approx(1 - sum(report.supernova_dead_s.values()) / decided_s)


def check_no_dead_time(cluster, start_tick):
    wait_until_live(cluster)
    report = cluster.client.report_uptime(start_tick)
    assert (report.supernova_live_fraction, report.supernova_dead_intervals) == (1, [])


def test_runs_pauses_and_dumps_cost_no_live_time(cluster):
    start_tick, client = get_present_tick(cluster), cluster.client
    for send_command in (client.start_run, client.pause_run, client.resume_run, client.stop_run):
        send_command()
        time.sleep(1.5)
    drill = send_numbered_alert(client, is_drill=True)
    time.sleep(3)
    run_cli(cluster, "cancel-drill", drill.number)
    check_no_dead_time(cluster, start_tick)
    assert run_cli_json(cluster, "report", "uptime", "--since", start_tick)["supernova_live_fraction"] == 1


def test_an_absent_trigger_is_dead_time(cluster, gate_path):
    pid = wait_for_replicas(cluster)["supernova-0"].pid
    gate_path.unlink()
    with measure_period(cluster) as blind:
        os.kill(pid, signal.SIGKILL)
        time.sleep(8)
        gate_path.touch()
    check_dead_time(cluster, blind, "follower_absent", "supernova-0")
    assert "follower_absent  supernova-0" in run_cli(cluster, "report", "uptime", "--since", blind.start_tick).stdout


@pytest.mark.parametrize("duration_s", [2, 12])
def test_a_hung_trigger_is_blind_for_the_ticks_that_it_gets_too_late(cluster, duration_s):
    pid = wait_for_replicas(cluster)["supernova-0"].pid
    with measure_period(cluster) as hang:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(duration_s)
        os.kill(pid, signal.SIGCONT)
    # An alert for the last ticks of the hang still finds its whole look-back in the rings.
    blind = Period(
        hang.start_tick, hang.end_tick - to_ticks(cluster.spec.ring_depth_s - cluster.spec.dump.pretrigger_s)
    )
    if blind.duration_s > 0:
        check_dead_time(cluster, blind, "follower_behind", "supernova-0")
    else:
        check_no_dead_time(cluster, hang.start_tick)


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("kind", ["frontend-down", "frontend-link-down"])
def test_slots_without_data_are_dead_time(cluster, kind, is_running):
    target = f"module/{cluster.spec.slots[0].module}"
    if is_running:
        cluster.client.start_run()
    cluster.inject_fault(kind, target, **({"slots": [3]} if kind == "frontend-link-down" else {}))
    with measure_period(cluster) as blind:
        time.sleep(7)
        cluster.restore(target)
    check_dead_time(cluster, blind, "slots_unavailable", "slots 3" if kind == "frontend-link-down" else None)


def test_missing_storage_is_dead_time_between_runs(cluster):
    first_rack = cluster.spec.list_nodes(NodeKind.STORAGE)[0].server.rack
    nodes = [node for node in cluster.spec.list_nodes(NodeKind.STORAGE) if node.server.rack != first_rack]
    targets = [f"process/{node.name}" for node in nodes]
    cluster.inject_fault("pause", *targets)
    with measure_period(cluster) as blind:
        time.sleep(7)
        cluster.restore(*targets)
    check_dead_time(cluster, blind, "slots_unavailable")


def test_an_exclusion_is_dead_time_unless_dumps_keep_the_slots(cluster):
    run_cli(cluster, "exclude", "7", "--reason", "noisy", "--keep-in-dumps")
    time.sleep(3)
    cluster.client.exclude_slots([3, 4], "broken")
    with measure_period(cluster) as blind:
        time.sleep(5)
        cluster.client.include_slots([3, 4, 7])
    check_dead_time(cluster, blind, "slots_excluded", "slots 3-4")


def test_an_outage_of_the_controllers_is_unknown_time(cluster):
    targets = list_process_targets(cluster.spec, NodeKind.CONTROLLER)
    with measure_period(cluster) as blind:
        cluster.inject_fault("pause", *targets)
        paused_tick = get_present_tick(cluster)
        time.sleep(10)
        report = cluster.client.report_uptime(paused_tick)
        cluster.restore(*targets)
        wait_until(lambda: cluster.client.get_status().active_controller)
    assert (report.supernova_live_s, report.supernova_pending_s, list(report.supernova_dead_s)) == (0, 0, ["unknown"])
    check_dead_time(cluster, blind, "unknown")


def test_a_follower_of_saved_data_is_blind_in_a_pause(cluster):
    declare_processes(cluster, {"name": "saved", "command": ["python3", "-c", SAVED_DATA_FOLLOWER], "required": True})
    wait_for_replicas(cluster)
    cluster.client.start_run()
    wait_until_live(cluster)
    cluster.client.pause_run()
    with measure_period(cluster) as blind:
        time.sleep(5)
        cluster.client.resume_run()
    check_dead_time(cluster, blind, "follower_idle", "saved")


def test_time_without_a_required_follower_is_marked(cluster):
    declare_processes(cluster)
    time.sleep(1)
    start_tick = get_present_tick(cluster)
    time.sleep(1)
    wait_until(lambda: cluster.client.report_uptime(start_tick).supernova_live_s > 2)
    report = cluster.client.report_uptime(start_tick)
    assert (report.supernova_live_fraction, report.supernova_unwatched_s) == (1, report.supernova_live_s)
    assert "no required follower was declared" in run_cli(cluster, "report", "uptime", "--since", start_tick).stdout

    declare_processes(cluster, build_shell_process("broken", "exit 1", required=True, api_role="operator"))
    with measure_period(cluster) as period:
        time.sleep(5)
    wait_until(lambda: not cluster.client.report_uptime(period.start_tick, period.end_tick).supernova_pending_s)
    dead_s = cluster.client.report_uptime(period.start_tick, period.end_tick).supernova_dead_s
    assert dead_s == {"follower_absent": pytest.approx(period.duration_s, abs=TOLERANCE_S)}
