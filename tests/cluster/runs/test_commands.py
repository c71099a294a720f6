"""Run control and dumps as a crew uses them, without faults."""

import json
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from runctl.api.errors import CommandRefusedError
from runctl.client.client import Client
from runctl.model.ticks import to_seconds, to_ticks
from tests.support.cli import run_cli, run_cli_json
from tests.support.progress import sleep_until_tick
from tests.support.promises import check_promises
from tests.support.run_checks import send_numbered_alert, wait_for_dump, wait_for_run
from tests.support.waiting import wait_until

TWO_PARTITIONS = [{"name": "a", "modules": ["m1"]}, {"name": "b", "modules": ["m2"]}]


def test_run_is_paused_excluded_rolled_over_and_registered(cluster):
    first = run_cli_json(cluster, "run", "start", "--type", "calibration", "--comment", "laser", "--request-id", "s")
    assert "is running" in run_cli(cluster, "run", "start", expected_code=1).stderr
    assert run_cli_json(cluster, "run", "pause")["state"] == "paused"
    run_cli(cluster, "run", "resume")
    run_cli(cluster, "exclude", "3-4", "--reason", "noisy")
    assert cluster.client.get_status().excluded == [3, 4]
    run_cli(cluster, "include", "3-4")
    second = run_cli_json(cluster, "run", "next", "--run", 1)
    assert run_cli_json(cluster, "run", "stop")["state"] == "stopped"
    retried = run_cli_json(cluster, "run", "start", "--type", "calibration", "--comment", "laser", "--request-id", "s")
    assert retried == first

    run = cluster.client.get_run(1)
    assert (run.stop_tick, run.end_reason, run.comment) == (int(second["start_tick"]), "next", "laser")
    assert [(item.slots, item.reason, item.operator) for item in run.exclusions] == [([3, 4], "noisy", run.operator)]
    gaps = [gap for gap in cluster.client.list_gaps(slots=[3]) if gap.stream == "reduced"]
    assert [gap.reason for gap in gaps] == ["not_requested", "paused", "excluded", "not_requested"]
    assert (gaps[0].start_tick, gaps[0].end_tick, gaps[-1].is_open) == (0, run.start_tick, True)
    assert cluster.client.list_gaps(1, slots=[3]) == gaps[1:3]
    assert set(cluster.client.report_uptime().modules[0].downtime_slot_s) == {"paused", "excluded", "between_runs"}
    for command, expected_text in {
        "get runs": "laser",
        "describe run 1": "noisy",
        "get gaps": "not_requested",
        "report uptime --since 1h": "between_runs",
        "scrap": "initial",
        "configure": "configured",
        "queue add --duration 5m": "300.00",
        "queue": "300.00",
        "queue clear --expect-queue q1": "empty",
    }.items():
        assert expected_text in run_cli(cluster, *command.split()).stdout
    for command in ("exclude", "exclude 99", "exclude --module m9", "run start --duration 0", "get gaps --run 9"):
        run_cli(cluster, *command.split(), expected_code=2)
    check_promises(cluster)


def test_one_partition_works_through_its_queue_while_another_runs(start_cluster):
    cluster = start_cluster(overrides={"partitions": TWO_PARTITIONS, "processes": []})
    client = cluster.client
    physics = client.start_run("a")
    client.enqueue_run(1, "b", run_type="pedestal", is_raw=True)
    client.start_run("b", run_type="laser", duration_s=2)
    wait_until(lambda: len(client.list_runs("b")) == 2)
    laser, pedestal = wait_for_run(cluster, 2), wait_for_run(cluster, 3)
    assert laser.start_tick + to_ticks(2) <= laser.stop_tick == pedestal.start_tick
    assert (pedestal.run_type, pedestal.end_reason, pedestal.lost_ticks) == ("pedestal", "duration", 0)
    assert [partition.state for partition in client.list_partitions()] == ["running", "configured"]
    assert client.stop_run(run_number=physics.number).lost_ticks == 0
    check_promises(cluster)


def test_alerts_are_deduplicated_extended_muted_and_defer_a_stop(start_cluster, tmp_path):
    cluster = start_cluster(overrides={"dump.duration_s": 6, "dump.pretrigger_s": 1})
    client = cluster.client

    def send_file(*options, **fields):
        path = tmp_path / "alert.json"
        path.write_text(json.dumps({"id": "x", "neutrino_times": [datetime.now(UTC).isoformat()], **fields}))
        return run_cli_json(cluster, "alert", "--file", path, *options)

    assert send_file(alert_type="TEST COINC_MSG")["disposition"] == "test"
    with Client(replace(client.settings, token=client.create_token("snews", "alert").token)) as source:
        run_cli(cluster, "mute", "snews", "--reason", "stuck")
        assert source.send_alert("first").disposition == "muted"
        assert client.list_dumps() == []
        run_cli(cluster, "unmute", "snews")
        client.start_run()
        first = source.send_alert("first")
    duplicate = send_numbered_alert(client, "first")
    assert (duplicate.disposition, duplicate.number, duplicate.stop_tick) == ("duplicate", 1, first.stop_tick)
    assert client.stop_run(wait=False).deferred_action == "stop"
    assert client.exclude_slots([5], "later")[0].start_tick is None
    with pytest.raises(CommandRefusedError, match="not a drill"):
        client.cancel_drill(1)
    sleep_until_tick(cluster, first.accepted_tick + to_ticks(0.5))
    extended = send_numbered_alert(client, "second", datetime.now(UTC) + timedelta(days=1))
    assert (extended.number, extended.is_clamped, extended.stop_tick > first.stop_tick) == (1, True, True)
    assert send_file(alert_type="RETRACTION", id="first")["disposition"] == "retraction"
    run, dump = wait_for_run(cluster, 1), wait_for_dump(cluster, 1)
    assert run.stop_tick >= dump.stop_tick == extended.stop_tick
    assert (dump.state, dump.saved_ticks) == ("complete", 24 * (dump.stop_tick - dump.start_tick))
    assert "m1=physics" in run_cli(cluster, "describe", "dump", 1, "--wait").stdout

    drill = send_numbered_alert(client, "first", is_drill=True)
    client.cancel_drill(drill.number)
    cancelled = wait_for_dump(cluster, drill.number)
    assert (cancelled.is_drill, cancelled.stop_tick < drill.stop_tick) == (True, True)
    assert {(gap.slot, gap.reason) for gap in client.list_gaps(dump_number=drill.number)} == {(5, "excluded")}
    check_promises(cluster)


def test_alert_that_reaches_further_back_than_its_predecessor_is_late_only_beyond_the_ring(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 5, "dump.pretrigger_s": 1})
    client = cluster.client
    first = client.send_alert()
    wait_until(lambda: all(slot.saved_ticks["raw"] > first.start_tick for slot in client.list_slots()))
    client.send_alert(trigger_time=datetime.now(UTC) - timedelta(seconds=20))
    dump = wait_for_dump(cluster, 1)
    assert (dump.state, dump.system_lost_ticks) == ("incomplete", 0)
    assert to_seconds(first.start_tick - dump.start_tick) > 10
    gaps = client.list_gaps(dump_number=1)
    assert [(gap.start_tick, gap.reason) for gap in gaps] == [(dump.start_tick, "alert_late")] * 24
    assert min(to_seconds(dump.alerts[-1].accepted_tick - gap.end_tick) for gap in gaps) > 8.9
    check_promises(cluster, loss_reasons=["alert_late"])
