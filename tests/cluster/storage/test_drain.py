import asyncio
from contextlib import closing

from runctl.etcd.addresses import format_url, get_client_address
from runctl.etcd.rpc import RpcClient, StatusResponse
from runctl.model.identifiers import NodeKind
from tests.support.cli import run_cli, run_cli_json
from tests.support.controllers import (
    colocate_active_controllers,
)
from tests.support.progress import wait_for_capture
from tests.support.promises import check_promises
from tests.support.run_checks import send_numbered_alert
from tests.support.storage_cluster import build_unarchived_config, get_condition_keys
from tests.support.waiting import wait_until


async def fetch_member_status(cluster, address):
    with closing(RpcClient(cluster.credentials_directory)) as rpc:
        return await rpc.call(format_url(address), "Maintenance/Status", {}, StatusResponse, 10)


def test_drained_servers_can_be_rebooted_and_an_unsafe_drain_is_refused(start_cluster):
    cluster = start_cluster(build_unarchived_config())
    client = cluster.client
    colocate_active_controllers(cluster)
    client.start_run()
    wait_for_capture(cluster, 1)
    status = client.get_status()
    # Between them, these two have slots, storage, the active controllers and the etcd leader.
    servers = {status.active_controller, status.store_leader}
    etcd_address = cluster.forward_address(get_client_address(cluster.spec.servers_by_name[status.store_leader]))

    for server in sorted(servers):
        assert "can be rebooted" in run_cli(cluster, "drain", server, "--reason", "kernel update").stdout
    # An API server learns of a new leader only at its next probe, so the member itself is asked.
    assert not asyncio.run(fetch_member_status(cluster, etcd_address)).is_leader
    status = client.get_status()
    assert servers.isdisjoint([status.active_controller, *status.cell_controllers])
    assert all(servers.isdisjoint({slot.server, *slot.storage_servers}) for slot in client.list_slots())
    assert {server.name for server in client.list_servers() if server.state == "drained"} == servers
    assert any("kernel update" in event.message for event in client.list_events())
    wait_until(lambda: client.get_status().store_leader not in (None, *servers))

    etcd_server = min({node.server.name for node in cluster.spec.list_nodes(NodeKind.ETCD)} - servers)
    assert "1 of 3 etcd servers would remain" in run_cli(cluster, "drain", etcd_server, expected_code=1).stderr
    assert client.get_drain(etcd_server).state == "in_service"
    assert "r1-s1" in run_cli(cluster, "drain", "r1-s11", expected_code=2).stderr

    targets = [f"server/{server}" for server in servers]
    cluster.inject_fault("power-loss", *targets)
    wait_for_capture(cluster, 2)
    assert "storage_copy_missing" not in get_condition_keys(cluster)
    cluster.restore(*targets)
    for server in servers:
        assert run_cli_json(cluster, "undrain", server)["state"] == "in_service"
    cluster.wait_until_healthy()
    check_promises(cluster)


def test_drain_waits_for_a_dump(start_cluster):
    cluster = start_cluster(build_unarchived_config({"dump.duration_s": 6}))
    client = cluster.client
    client.start_run()
    slot = client.list_slots()[0]
    dump = send_numbered_alert(client)
    client.drain_server(slot.server)
    wait_for_capture(cluster, 1)
    drain = client.get_drain(slot.server)
    assert (drain.state, drain.blockers) == ("pending", ["a dump is in progress"])
    assert client.list_slots()[0].epoch == slot.epoch

    wait_until(lambda: client.get_drain(slot.server).can_reboot, 60)
    assert client.get_dump(dump.number).state == "complete"
    check_promises(cluster)
