"""A calibration source learns of each dump's start and end, with or without the control plane."""

import json
import os
import signal
import time

import pytest
from msgspec.structs import replace

from runctl.agent.alerts import FILE_NAME
from runctl.agent.output import get_output_path
from runctl.client.client import Client
from runctl.model.identifiers import NodeKind
from runctl.sim.faults import list_process_targets
from tests.support.declared_processes import build_shell_process, wait_for_replicas
from tests.support.promises import check_promises
from tests.support.run_checks import send_numbered_alert
from tests.support.waiting import wait_until

PULSER = """
import os, time
from runctl.sdk import RunStateHooks, follow_run_state
class Pulser(RunStateHooks):
    def on_dump_start(self, dump):
        with open(os.environ["EVENTS"], "a") as file:
            print(dump.is_active, dump.stop_tick, time.monotonic(), file=file)
    on_dump_end = on_dump_start
follow_run_state(Pulser())
"""


def test_processes_are_told_of_a_dump_without_the_control_plane_and_after_a_restart(start_cluster, tmp_path):
    python_path, shell_path = tmp_path / "python", tmp_path / "shell"
    pulser = {"name": "pulser", "command": ["python3", "-c", PULSER], "follows_run_state": True}
    processes = [
        pulser | {"environment": {"EVENTS": str(python_path)}},
        build_shell_process("shell", 'exec cat <&4 >> "$EVENTS"', environment={"EVENTS": str(shell_path)}),
    ]
    cluster = start_cluster("small", {"processes": processes, "dump.duration_s": 6, "dump.pretrigger_s": 0})

    def wait_for_lines(path, line_count):
        wait_until(lambda: path.exists() and len(path.read_text().splitlines()) >= line_count)
        return path.read_text().splitlines()

    wait_for_replicas(cluster)
    control_plane = [process for process in cluster.list_processes() if process.kind in ("controller", "etcd")]
    cluster.inject_fault("pause", *{f"process/{process.kind}-{process.server}" for process in control_plane})
    alert_time = time.monotonic()
    alert = cluster.client.send_alert()
    wait_for_lines(shell_path, 1)
    cluster.inject_fault("kill", "process/shell-0")
    start, end = map(str.split, wait_for_lines(python_path, 2))
    assert [start[:2], end[:2]] == [["True", str(alert.stop_tick)], ["False", str(alert.stop_tick)]]
    assert float(end[2]) - alert_time > 5.9
    events = [json.loads(line)["event"] for line in wait_for_lines(shell_path, 3)]
    assert events == ["dump_start", "dump_start", "dump_end"]

    cluster.restore("all")
    cluster.wait_until_healthy()
    cluster.client.send_alert(alert.alert_id)
    check_promises(cluster)
    assert len(python_path.read_text().splitlines()) == 2


def test_a_server_without_slots_is_told_and_its_restarted_agent_still_knows_the_dump(start_cluster, tmp_path):
    """The alert's direct path must not end at the readout servers, and the pulser must not resume with its restart."""
    events_path = tmp_path / "events"
    events_path.touch()
    pulser = build_shell_process("pulser", f"exec cat <&4 >> {events_path}", placement={"site": "surface"})
    cluster = start_cluster("small", {"processes": [pulser], "dump.duration_s": 15, "dump.pretrigger_s": 0})

    def list_events():
        return [json.loads(line)["event"] for line in events_path.read_text().splitlines()]

    replica = wait_for_replicas(cluster)["pulser-0"]
    assert cluster.spec.servers_by_name[replica.server].slot_capacity == 0
    cluster.inject_fault("pause", *list_process_targets(cluster.spec, NodeKind.CONTROLLER, NodeKind.ETCD))
    cluster.client.send_alert()
    wait_until(lambda: list_events() == ["dump_start"], timeout_s=5)

    cluster.inject_fault("kill", f"process/agent-{replica.server}")
    output_path = get_output_path(cluster.get_server_directory(replica.server), f"agent-{replica.server}")
    wait_until(lambda: output_path.exists() and "adopting pulser-0" in output_path.read_text())
    os.kill(replica.pid, signal.SIGKILL)
    wait_until(lambda: list_events() == ["dump_start", "dump_start", "dump_end"])

    cluster.restore("all")
    cluster.wait_until_healthy()
    check_promises(cluster)


def test_cancelled_drill_that_was_extended_ends_and_hides_no_later_dump(start_cluster, tmp_path):
    events_path = tmp_path / "events"
    events_path.touch()
    pulser = build_shell_process("pulser", f"exec cat <&4 >> {events_path}")
    cluster = start_cluster("small", {"processes": [pulser], "dump.duration_s": 100, "dump.pretrigger_s": 0})

    def list_events():
        return [json.loads(line)["event"] for line in events_path.read_text().splitlines()]

    wait_for_replicas(cluster)
    number = send_numbered_alert(cluster.client, is_drill=True).number
    wait_until(lambda: list_events() == ["dump_start"])
    assert send_numbered_alert(cluster.client, is_drill=True).number == number
    cluster.client.cancel_drill(number)
    wait_until(lambda: list_events() == ["dump_start", "dump_end"])
    cluster.client.send_alert()
    wait_until(lambda: list_events() == ["dump_start", "dump_end", "dump_start"])


def start_surface_pulser(start_cluster, events_path, duration_s):
    """Return the cluster, the pulser's server, and a function that returns the pulser's events."""
    events_path.touch()
    pulser = build_shell_process("pulser", f"exec cat <&4 >> {events_path}", placement={"site": "surface"})
    cluster = start_cluster("small", {"processes": [pulser], "dump.duration_s": duration_s, "dump.pretrigger_s": 0})
    server = wait_for_replicas(cluster)["pulser-0"].server
    return cluster, server, lambda: [json.loads(line) for line in events_path.read_text().splitlines()]


def restart_agent(cluster, server):
    cluster.inject_fault("kill", f"process/agent-{server}")
    output_path = get_output_path(cluster.get_server_directory(server), f"agent-{server}")
    wait_until(lambda: output_path.exists() and "adopting pulser-0" in output_path.read_text())


@pytest.mark.parametrize("is_alert_file_lost", [False, True])
def test_restarted_agent_keeps_an_extension_that_etcd_lacks(start_cluster, tmp_path, is_alert_file_lost):
    cluster, server, list_events = start_surface_pulser(start_cluster, tmp_path / "events", duration_s=15)
    first = send_numbered_alert(cluster.client)
    wait_until(list_events)
    cluster.inject_fault("pause", *list_process_targets(cluster.spec, NodeKind.ETCD))
    second = cluster.client.send_alert("extension")
    assert second.stop_tick > first.stop_tick
    directory = cluster.get_server_directory(server)
    (alerts_path,) = wait_until(
        lambda: [path for path in directory.rglob(FILE_NAME) if "extension" in path.read_text()]
    )
    if is_alert_file_lost:
        alerts_path.unlink()
    restart_agent(cluster, server)
    wait_until(lambda: len(list_events()) > 1, timeout_s=60)
    assert [event["event"] for event in list_events()] == ["dump_start", "dump_end"]
    assert int(list_events()[1]["stop_tick"]) >= second.stop_tick


def test_restarted_agent_that_missed_the_cancellation_of_a_drill_hides_no_later_dump(start_cluster, tmp_path):
    cluster, server, list_events = start_surface_pulser(start_cluster, tmp_path / "events", duration_s=300)
    number = send_numbered_alert(cluster.client, is_drill=True).number
    wait_until(list_events)
    cluster.inject_fault("pause", f"process/agent-{server}")
    cluster.client.cancel_drill(number)
    wait_until(lambda: cluster.client.get_dump_record(number).is_settled)
    restart_agent(cluster, server)
    wait_until(lambda: [event["event"] for event in list_events()] == ["dump_start", "dump_end"])
    cluster.client.send_alert()
    wait_until(lambda: [event["event"] for event in list_events()] == ["dump_start", "dump_end", "dump_start"])


def test_alert_without_etcd_is_announced_after_the_cluster_clock_has_stepped_back(start_cluster, tmp_path):
    cluster, _, list_events = start_surface_pulser(start_cluster, tmp_path / "events", duration_s=3)
    first_tick = cluster.client.get_clock().present_tick
    cluster.inject_fault("frontend-clock", "module/m1", "module/m2", offset_s=-600)
    endpoint = cluster.client.settings.endpoints[0]
    with Client(replace(cluster.client.settings, endpoints=[endpoint])) as client:
        wait_until(lambda: (client.get_clock().present_tick or first_tick) < first_tick, 60)
        cluster.inject_fault("pause", *list_process_targets(cluster.spec, NodeKind.ETCD))
        client.send_alert()
    wait_until(lambda: [event["event"] for event in list_events()] == ["dump_start", "dump_end"])
