"""A declared process keeps a working API server."""

from runctl.sdk.follower_state import decode_state
from tests.support.waiting import wait_until

COUNTER = """
from runctl.sdk import follow_slots
follower = follow_slots()
for batch in follower:
    client = follower._data_client
    follower.state["endpoint"] = client._endpoints[client._preferred_index]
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
