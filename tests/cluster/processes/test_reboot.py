"""A rolling reboot during a run. Its command only creates a file, and the test power-cycles the simulated server."""

from tests.support.cli import run_cli, run_cli_json
from tests.support.declared_processes import wait_for_replicas
from tests.support.progress import start_capturing, wait_for_capture
from tests.support.promises import check_promises
from tests.support.waiting import wait_until

SCRIPT = 'test -d "$0" || { echo permission denied; exit 4; }; echo requested >> "$0/$RUNCTL_SERVER"'


def list_drain_states(cluster):
    return {cluster.client.get_drain(server.name).state for server in cluster.spec.servers}


def test_each_server_is_drained_rebooted_once_and_undrained(start_cluster, tmp_path):
    request_directory = tmp_path / "requests"
    cluster = start_cluster("small", {"reboot_command": ["sh", "-c", SCRIPT, str(request_directory)]})
    client = cluster.client
    start_capturing(cluster)
    assert "unknown rack" in run_cli(cluster, "reboot", "--rack", "r44", expected_code=2).stderr
    result = run_cli_json(cluster, "reboot", "--rack", "r4", expected_code=4)
    assert result["state"] == "failed" and "exited with code 4: permission denied" in result["failure"]
    assert list_drain_states(cluster) == {"in_service"}

    request_directory.mkdir()
    reboot = client.start_rolling_reboot(["r4"])
    wait_until(
        lambda: len(list(request_directory.iterdir())) == 3 and "to reboot" in client.get_rolling_restart().waiting_for
    )
    client.cancel_rolling_restart(restart_id=reboot.id)
    assert list_drain_states(cluster) == {"in_service"}
    for path in request_directory.iterdir():
        path.unlink()

    rebooted_servers, progress = [], {}

    def serve_reboot_requests():
        for server in sorted({path.name for path in request_directory.iterdir()}.difference(rebooted_servers)):
            for slot in client.list_slots():
                assert slot.standby_server and server not in (slot.server, slot.standby_server, *slot.storage_servers)
            cluster.inject_fault("power-loss", f"server/{server}")
            cluster.restore(f"server/{server}")
            rebooted_servers.append(server)
        progress.update(client.get_rolling_restart())
        return progress["state"] != "running"

    client.start_rolling_reboot()
    wait_until(serve_reboot_requests, 180, progress)
    assert (progress["state"], progress["skipped_servers"]) == ("finished", [])
    servers = cluster.spec.servers_by_name
    assert [servers[name].rack for name in rebooted_servers] == [server.rack for server in servers.values()]
    assert {path.read_text() for path in request_directory.iterdir()} == {"requested\n"}
    assert list_drain_states(cluster) == {"in_service"}
    wait_for_replicas(cluster, run_state="running")
    wait_for_capture(cluster)
    check_promises(cluster)
