"""A declared process keeps a working API server."""

import threading

from runctl.api.schemas.replicas import FollowRequest
from runctl.client.client import Client
from runctl.model.gaps import Gap
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_ticks
from runctl.sdk.follower_state import decode_state
from tests.support.declared_processes import wait_for_output
from tests.support.progress import sleep_until_tick
from tests.support.waiting import wait_until

COUNTER = """
from runctl.sdk import follow_slots
follower = follow_slots()
for batch in follower:
    client = follower._data_client
    follower.state["endpoint"] = client._endpoints[client._preferred_index]
"""
ALERT_SOURCE = """
import os, sys, time
from runctl.client.client import Client
client = Client.from_file()
print("ready")
while not os.path.exists(sys.argv[1]):
    time.sleep(0.1)
while True:
    try:
        print(client.send_alert("burst").disposition)
        time.sleep(1000)
    except Exception as error:
        print(error)
"""


def test_follower_leaves_an_api_server_that_cannot_reach_storage(start_cluster):
    process = {"name": "counter", "command": ["python3", "-c", COUNTER], "placement": {"rack": "r1"}}
    cluster = start_cluster("small", {"processes": [process]})
    client = cluster.client
    wait_until(lambda: client.get_status().followers)
    client.start_run()
    endpoint = wait_until(lambda: decode_state(client.get_checkpoint("counter-0").state).get("endpoint"))
    [server] = [server for server in cluster.spec.servers if f"//{server.host}:" in endpoint]
    cluster.inject_fault("network-partition", f"server/{server.name}", peers=["role/storage"])
    expected_tick = client.get_clock().present_tick

    def has_passed_fault():
        return all(ranges[0][0] > expected_tick for ranges in client.get_checkpoint("counter-0").unread.values())

    wait_until(has_passed_fault, timeout_s=60)


def test_followers_leave_an_api_server_that_cannot_reach_the_controllers(start_cluster):
    cluster = start_cluster("small", {"processes": []})
    start_tick = cluster.client.start_run().start_tick
    slot_client, batch_client = (Client.from_file(cluster.client_config_path) for _ in range(2))
    records = slot_client.follow_slot(0, start_tick=start_tick)
    assert next(records)
    server = cluster.spec.list_nodes(NodeKind.API)[0].server
    cluster.inject_fault("network-partition", f"server/{server.name}", peers=["role/controller"])
    cluster.client.pause_run()
    pause_tick = cluster.client.get_clock().present_tick
    sleep_until_tick(cluster, pause_tick + to_ticks(0.5))
    cluster.client.resume_run()

    gaps = []
    threading.Thread(
        target=lambda: gaps.append(next(item for item in records if isinstance(item, Gap))), daemon=True
    ).start()
    [gap] = wait_until(lambda: gaps)
    request = FollowRequest(unread={0: [(gap.start_tick, gap.end_tick)]}, wait_s=1)
    assert wait_until(lambda: batch_client.read_unread_ranges(request))[0].gap_reason


def test_running_process_sends_an_alert_after_every_api_server_has_moved(start_cluster, tmp_path):
    request_path = tmp_path / "request"
    process = {"name": "source", "command": ["python3", "-c", ALERT_SOURCE, str(request_path)], "api_role": "alert"}
    cluster = start_cluster("small", {"processes": [process]})
    wait_until(lambda: any(item.name == "source-0" and item.pid for item in cluster.client.list_processes()))
    wait_for_output(cluster, "source-0", "ready")
    for moves in ({"r3-s2": "r3-s3", "surface-s1": "surface-s2"}, {"r4-s2": "r4-s3"}):
        config = cluster.read_config()
        servers = {item["name"]: item for site in config["sites"] for rack in site["racks"] for item in rack["servers"]}
        for old_name, new_name in moves.items():
            servers[old_name]["roles"] = [role for role in servers[old_name]["roles"] if role != "api"]
            servers[new_name]["roles"] = [*servers[new_name]["roles"], "api"]
        cluster.apply_config(config)
        cluster.client.close()
        cluster.client = Client.from_file(cluster.client_config_path)
        new_names = {f"api-{name}" for name in moves.values()}
        wait_until(
            lambda names=new_names: (
                names <= {item.name for item in cluster.client.list_processes() if item.state == "running"}
            )
        )
        cluster.wait_until_healthy()
    request_path.touch()
    wait_until(cluster.client.list_dumps)
