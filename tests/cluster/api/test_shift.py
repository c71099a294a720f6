"""What a shift crew sees and does on a real cluster."""

from datetime import UTC, datetime

from msgspec.structs import replace

from runctl.api.schemas.tokens import Role
from runctl.client.client import Client
from runctl.model.health import Health
from runctl.model.identifiers import NodeKind
from tests.support.cli import run_cli, run_cli_json
from tests.support.promises import check_cluster_headroom
from tests.support.waiting import wait_until


def create_user(cluster, name, role):
    return Client(replace(cluster.client.settings, token=cluster.client.create_token(name, role).token))


def test_rack_fails_after_the_holder_of_the_control_lock_has_left(start_cluster, tmp_path):
    cluster = start_cluster("small", {"dump.duration_s": 2})
    client = cluster.client
    day_shift, source = create_user(cluster, "day-shift", Role.OPERATOR), create_user(cluster, "snews", Role.ALERT)
    night_shift = ("--config", tmp_path / "night.yaml")
    run_cli(cluster, "token", "create", "night-shift", "--role", "operator", "--output", night_shift[1])
    day_shift.acquire_lock()
    day_shift.start_run()
    assert client.list_alarms() == []
    slot = client.list_slots()[0]
    rack = cluster.spec.servers_by_name[slot.server].rack
    fault_time = datetime.now(UTC)

    cluster.inject_fault("power-loss", f"rack/{rack}")

    wait_until(lambda: client.list_slots()[0].server not in (None, slot.server), 10)
    source.send_alert()
    wait_until(lambda: [dump.state for dump in client.list_dumps()] == ["complete"])
    (alarm,) = wait_until(client.list_alarms)
    assert f"rack {rack} is down" in alarm.cause and alarm.remedy
    assert run_cli_json(cluster, "alarm", "acknowledge", alarm.key, *night_shift)["acknowledged_by"] == "night-shift"
    decisions = [event for event in client.describe_slot(slot.slot).events if event.time > fault_time]
    assert any(slot.server in event.servers for event in decisions)
    assert client.describe_server(slot.server).state == "down"

    assert "day-shift has held" in run_cli(cluster, "run", "stop", *night_shift, expected_code=1).stderr
    assert run_cli_json(cluster, "lock", *night_shift)[0]["holder"] == "day-shift"
    run_cli(cluster, "lock", "take", "--force", "--from", "day-shift", "--reason", "end of shift", *night_shift)
    run = run_cli_json(cluster, "run", "stop", *night_shift)
    assert (run["state"], run["lost_ticks"]) == ("stopped", "0")
    assert "over from day-shift: end of shift" in run_cli(cluster, "get", "events", "--since", "1h").stdout

    cluster.restore(f"rack/{rack}")
    wait_until(lambda: alarm.key in [past.key for past in client.list_alarm_history()], 60)


def test_refused_files_and_slot_moves_do_not_disturb_a_run(cluster, tmp_path):
    client = cluster.client
    run_number = client.start_run().number
    slots = client.list_slots()
    text = run_cli(cluster, "get", "config").stdout
    path = tmp_path / "lab.yaml"
    for invalid_text in (text.replace("slot_capacity", "slot_capcity", 1), text + text, text[: len(text) // 2]):
        path.write_text(invalid_text)
        assert f"{path}:" in run_cli(cluster, "apply", "-f", path, expected_code=2).stderr
    path.write_text(text.replace("slot_capacity: 3", "slot_capacity: 1"))
    assert "no capacity" in run_cli(cluster, "apply", "-f", path, expected_code=1).stderr
    path.write_text(f"# Größe\n{text}", encoding="utf-8-sig", newline="\r\n")
    assert run_cli_json(cluster, "apply", "-f", path) == {"generation": 1, "changes": [], "dry_run": False}
    assert [slot.epoch for slot in client.list_slots()] == [slot.epoch for slot in slots]

    servers = [server for server in client.list_servers() if server.slot_count < server.slot_capacity]
    target = next(server.name for server in servers if server.name != slots[0].server)
    first, repeated = (run_cli_json(cluster, "move", 0, "--to", target, "--request-id", "r1") for _ in range(2))
    assert first == repeated
    moved = run_cli_json(cluster, "describe", "slot", 0)
    assert (moved["server"], moved["move_count"]) == (target, slots[0].move_count + 1)
    assert moved["epoch"] > slots[0].epoch
    client.move_slots(client.describe_server(target).owned_slots)
    assert target in [move["target_server"] for move in run_cli_json(cluster, "rebalance")["moves"]]

    run = client.stop_run()
    assert (run.number, run.lost_ticks, run.pending_ticks) == (run_number, 0, 0)
    check_cluster_headroom(cluster)
    assert run_cli_json(cluster, "verify", "--run", run_number)["ok"]


def test_api_restarted_without_a_quorum_reports_the_outage_and_accepts_an_alert(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 2, "dump.pretrigger_s": 1})
    client = cluster.client
    source = create_user(cluster, "snews", Role.ALERT)
    etcd_targets, api_targets = (
        [f"process/{node.name}" for node in cluster.spec.list_nodes(kind)] for kind in (NodeKind.ETCD, NodeKind.API)
    )
    cluster.inject_fault("pause", *etcd_targets[1:])
    cluster.inject_fault("kill", *api_targets)

    wait_until(lambda: not client.get_status().is_store_available)
    status = run_cli_json(cluster, "status")
    assert status["health"] != Health.HEALTHY and "quorum" in status["reasons"][0]
    assert source.send_alert().number is None

    cluster.restore(*etcd_targets[1:])
    wait_until(lambda: [dump.state for dump in client.list_dumps()] == ["complete"])
    cluster.wait_until_healthy()
