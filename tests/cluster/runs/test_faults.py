"""Runs and dumps when front-ends, controllers, clients, etcd, clocks or capacity fail."""

import os
import signal
import subprocess
import sys
import time

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_seconds, to_ticks
from runctl.sim.profiles import build_profile
from tests.support.cli import run_cli, run_cli_json
from tests.support.controllers import (
    list_active_controller_targets,
)
from tests.support.progress import get_present_tick, read_acknowledged_ticks, sleep_until_tick
from tests.support.promises import check_promises
from tests.support.run_checks import send_checked_alert, wait_for_dump, wait_for_dump_number, wait_for_run
from tests.support.waiting import wait_until

SHORT_DUMP = {"dump.duration_s": 4, "dump.pretrigger_s": 1}


def list_controller_targets(cluster):
    """Return the active controllers once their standbys are up."""
    wait_until(lambda: not any(item.key.startswith("rack_down") for item in cluster.client.get_status().conditions))
    return list_active_controller_targets(cluster)


def test_repeated_stop_with_a_front_end_down_ends_the_run_once(cluster):
    client = cluster.client
    client.start_run()
    cluster.inject_fault("frontend-down", "module/m1")
    wait_until(lambda: client.get_status().health == "degraded")
    stops = [client.stop_run(request_id="stop") for _ in range(5)]
    assert {(run.number, run.state, run.stop_tick) for run in stops} == {(1, "stopped", stops[0].stop_tick)}
    assert "a new run would be refused" in stops[0].warnings[0]
    client.exclude_slots([], "front-end down", module="m1")
    assert client.start_run().number == 2
    assert client.stop_run(request_id="stop").number == 1
    assert (
        "the current run of partition main is 2" in run_cli(cluster, "run", "stop", "--run", 1, expected_code=1).stderr
    )
    assert client.get_run(2).state == "running"
    assert len(client.list_events(kind="run_stopped")) == 1
    assert client.stop_run().lost_ticks == 0
    cluster.restore("module/m1")
    run = wait_for_run(cluster, 1)
    assert {(gap.slot, gap.end_tick, gap.reason) for gap in client.list_gaps(1)} == {
        (slot, run.stop_tick, "frontend_down") for slot in range(12)
    }
    check_promises(cluster, loss_reasons=["frontend_down"])


@pytest.mark.parametrize("sees_command", [False, True])
def test_successor_finishes_each_step_that_a_dead_controller_left(start_cluster, sees_command):
    cluster = start_cluster(overrides=SHORT_DUMP | {"dump.duration_s": 8})
    client = cluster.client

    def kill_controller_after(send_command, needs_controller=False):
        targets = list_controller_targets(cluster)
        if not sees_command and not needs_controller:
            cluster.inject_fault("pause", *targets)
        result = send_command()
        cluster.inject_fault("kill", *targets)
        cluster.restore(*targets)
        return result

    kill_controller_after(lambda: client.configure_partition(wait=False))
    wait_until(lambda: client.list_partitions()[0].state == "configured")
    kill_controller_after(lambda: client.start_run(request_id="start", wait=False), needs_controller=True)
    assert client.start_run(request_id="start").is_finished
    stopping = kill_controller_after(lambda: client.stop_run(wait=False))
    assert wait_for_run(cluster, 1).stop_tick == stopping.stop_tick
    client.start_run()
    alert, _ = kill_controller_after(lambda: (client.send_alert(), client.stop_run(wait=False)))
    kill_controller_after(
        lambda: sleep_until_tick(cluster, alert.stop_tick - (0 if sees_command else to_ticks(0.2))), True
    )
    assert wait_for_dump(cluster, 1).state == "complete"
    assert wait_for_run(cluster, 2).stop_tick >= alert.stop_tick
    assert [event.run_number for event in client.list_events(kind="run_stopped")] == [1, 2]
    check_promises(cluster)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_command_of_an_interrupted_client_applies_fully_or_not_at_all(start_cluster, signal_number):
    cluster = start_cluster(overrides=SHORT_DUMP)
    client = cluster.client

    def interrupt_command(arguments, condition):
        command = [sys.executable, "-m", "runctl", *arguments]
        environment = os.environ | {"RUNCTL_CONFIG": str(cluster.client_config_path)}
        with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as process:
            wait_until(condition, interval_s=0.001)
            process.send_signal(signal_number)

    interrupt_command(["run", "start", "--request-id", "s"], lambda: client.list_partitions()[0].state != "initial")
    wait_until(lambda: client.list_partitions()[0].state == "running")
    assert run_cli_json(cluster, "run", "start", "--request-id", "s")["number"] == 1
    client.send_alert()
    # Each poll extends the dump, so that the stop is still waiting when the signal arrives.
    interrupt_command(["run", "stop"], lambda: client.send_alert() and client.get_run(1).deferred_action)
    assert wait_for_run(cluster, 1).stop_tick >= client.get_dump(1).stop_tick
    assert [run["state"] for run in run_cli_json(cluster, "get", "runs")] == ["stopped"]


def test_dumps_go_on_extend_and_start_while_etcd_has_no_quorum_for_60_s(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 15, "dump.pretrigger_s": 2})
    client = cluster.client
    sleep_until_tick(cluster, client.start_run().start_tick + to_ticks(2))
    first = client.send_alert("first")
    targets = [f"process/{node.name}" for node in cluster.spec.list_nodes(NodeKind.ETCD)[:2]]
    fault_time = cluster.inject_fault("pause", *targets)
    wait_until(lambda: "etcd" in " ".join(client.get_status().reasons))
    extension = client.send_alert("extension")
    wait_until(lambda: time.monotonic() > fault_time + 32, 40)
    unrecorded = client.send_alert("unrecorded")
    assert (extension.number, unrecorded.number, unrecorded.state) == (None, None, "capturing")
    repeated = client.send_alert("unrecorded")
    assert (repeated.disposition, repeated.stop_tick) == ("duplicate", unrecorded.stop_tick)
    # After these restarts, the alerts exist only on the agents' disks.
    for kind in (NodeKind.API, NodeKind.AGENT):
        cluster.inject_fault("kill", *(f"process/{node.name}" for node in cluster.spec.list_nodes(kind)))
    wait_until(lambda: time.monotonic() > fault_time + 60, 70)
    cluster.restore(*targets)
    wait_until(lambda: [alert.id for dump in client.list_dumps() for alert in dump.alerts][2:] == ["unrecorded"])
    dumps = [wait_for_dump(cluster, dump.number) for dump in client.list_dumps()]
    assert [(dump.start_tick, dump.stop_tick, dump.state) for dump in dumps] == [
        (first.start_tick, extension.stop_tick, "complete"),
        (unrecorded.start_tick, unrecorded.stop_tick, "complete"),
    ]
    assert client.stop_run().lost_ticks == 0
    check_promises(cluster)


@pytest.mark.parametrize("offset_s", [3600, -3600])
def test_wall_clock_step_during_a_dump_and_a_failover_changes_nothing(start_cluster, offset_s):
    cluster = start_cluster(overrides=SHORT_DUMP)
    client = cluster.client
    run = client.start_run(duration_s=1800)
    sleep_until_tick(cluster, run.start_tick + to_ticks(1))
    first = send_checked_alert(client)
    cluster.inject_fault("clock-step", "all", offset_s=offset_s)
    cluster.inject_fault("power-loss", "rack/r1")
    second = send_checked_alert(client)
    assert 0 < to_seconds(second.accepted_tick - first.accepted_tick) < 60
    stopped = client.stop_run(run_number=run.number)
    for alert in (first, second):
        dump = wait_for_dump(cluster, wait_for_dump_number(cluster.client, alert))
        assert dump.start_tick <= alert.accepted_tick - to_ticks(1)
        assert stopped.stop_tick >= dump.stop_tick >= alert.accepted_tick + to_ticks(4)
        assert dump.state == "complete"
    check_promises(cluster)


def test_without_spare_capacity_runs_are_refused_and_the_gaps_are_exact(start_cluster):
    config = build_profile("small", {"ring_depth_s": 5, "dump.pretrigger_s": 1})
    for rack in config["sites"][0]["racks"]:
        for server in rack["servers"]:
            server["slot_capacity"] = 2
    cluster = start_cluster(config, wait_until_healthy=False)
    client = cluster.client
    wait_until(lambda: all(slot.state == "capturing" for slot in client.list_slots()))
    wait_until(lambda: client.get_status().health == "at_risk")
    sleep_until_tick(cluster, client.start_run().start_tick + to_ticks(1))
    orphans = [slot.slot for slot in client.list_slots() if slot.server == "r4-s3"]
    healthy_tick = get_present_tick(cluster)
    cluster.inject_fault("power-loss", "server/r4-s3")
    fault_tick = get_present_tick(cluster)
    wait_until(lambda: client.get_status().health == "degraded", 10)
    with pytest.raises(CommandRefusedError, match="degraded"):
        client.next_run()
    sleep_until_tick(cluster, get_present_tick(cluster) + to_ticks(7))
    stopped = client.stop_run(run_number=1)
    assert (stopped.state, len(stopped.warnings)) == ("stopped", 1)
    assert "slot_capacity" in run_cli(cluster, "run", "start", expected_code=1).stderr

    run, gaps = wait_for_run(cluster, 1), client.list_gaps(1)
    assert [(gap.slot, gap.end_tick, gap.reason) for gap in gaps] == [
        (slot, run.stop_tick, "no_capacity") for slot in orphans
    ]
    assert len(gaps) == 2
    acknowledged_ticks = read_acknowledged_ticks(cluster)
    for gap in gaps:
        # The owner saved until its power loss, and no standby exceeded its `slot_capacity` afterwards.
        assert healthy_tick - to_ticks(0.5) < acknowledged_ticks[gap.slot] < fault_tick
        # An append that one replica admitted just before the fence is kept, although it was never acknowledged.
        assert 0 <= gap.start_tick - acknowledged_ticks[gap.slot] <= to_ticks(0.5)
    # The audit finds where the stored bytes end, so equal totals mean that each gap starts exactly there.
    audit = check_promises(cluster, loss_reasons=["no_capacity"])
    assert audit.lost_ticks == run.lost_ticks == sum(gap.end_tick - gap.start_tick for gap in gaps)

    cluster.restore("server/r4-s3")
    wait_until(lambda: client.get_status().health != "degraded")
    sleep_until_tick(cluster, client.start_run().start_tick + to_ticks(1))
    assert (client.stop_run().lost_ticks, client.list_gaps(2)) == (0, [])
