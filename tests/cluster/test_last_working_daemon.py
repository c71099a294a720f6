"""No command gives up the last controller or API server that works."""

import json

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.model.identifiers import NodeKind
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """The API processes and controllers hang on all but the first of their servers."""
    cluster = start_module_cluster("small", {"processes": []})
    for nodes in map(cluster.spec.list_nodes, (NodeKind.API, NodeKind.CONTROLLER)):
        cluster.inject_fault("pause", *(f"process/{node.name}" for node in nodes if node.server != nodes[0].server))
    return cluster


def wait_for_detection(cluster):
    causes = []

    def is_detected():
        causes[:] = (condition.cause for condition in cluster.client.get_status().conditions)
        return "only 1 of 3 API servers" in str(causes) and "no standby controller" in str(causes)

    wait_until(is_detected, timeout_s=60, description=("the hung daemons", causes))


def test_hung_api_servers_count_neither_for_health_nor_for_a_drain(cluster):
    wait_for_detection(cluster)
    with pytest.raises(CommandRefusedError, match="0 of 3 api servers would remain"):
        cluster.client.drain_server(cluster.spec.list_nodes(NodeKind.API)[0].server.name)


@pytest.mark.parametrize(
    ("role", "edit_server"),
    [
        ("api", lambda server: server.update(base_port=8400)),
        ("controller", lambda server: server["roles"].remove("controller")),
    ],
)
def test_apply_must_keep_a_working_daemon(cluster, role, edit_server):
    def apply_edit(server_index):
        config = cluster.read_config()
        servers = [server for rack in config["sites"][0]["racks"] for server in rack["servers"]]
        edit_server([server for server in servers if role in server["roles"]][server_index])
        return cluster.client.apply_config(json.dumps(config), dry_run=True)

    wait_for_detection(cluster)
    assert apply_edit(1).changes
    with pytest.raises(CommandRefusedError, match=f"no working {role} would keep"):
        apply_edit(0)
