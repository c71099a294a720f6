"""Racing clients see one order of commands while replies are dropped and the control plane fails."""

from collections import Counter

from runctl.model.identifiers import NodeKind
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.linearizability.checker import check_history
from runctl.sim.linearizability.history import Command
from runctl.sim.linearizability.workload import DEFAULT_WEIGHTS, RacingClients
from tests.support.controllers import (
    format_targets,
    wait_for_active_controllers,
)
from tests.support.promises import check_cluster_headroom, finish_captures
from tests.support.waiting import wait_until

OVERRIDES = {
    "partitions": [{"name": "main", "modules": ["m1"]}, {"name": "other", "modules": ["m2"]}],
    "dump": {"pretrigger_s": 0.2, "duration_s": 0.3},
}


def test_history_of_eight_racing_clients_is_linearizable(start_cluster):
    cluster = start_cluster(overrides=OVERRIDES)
    client = cluster.client
    api_nodes = cluster.spec.list_nodes(NodeKind.API)
    with RacingClients(client, seed=1, weights=DEFAULT_WEIGHTS | {Command.ALERT: 0.3}) as clients:

        def wait_for_operations():
            expected_count = len(clients.operations) + 150
            wait_until(lambda: len(clients.operations) > expected_count, 60)

        for api_node, kind in zip(api_nodes, ("kill", "pause", "network-partition"), strict=True):
            for role in ("controller", "api", "etcd"):
                store_leader = wait_until(lambda: client.get_status().store_leader)
                nodes = {
                    "controller": wait_for_active_controllers(cluster),
                    "etcd": [cluster.spec.nodes_by_name[f"etcd-{store_leader}"]],
                    "api": [api_node],
                }[role]
                server_targets = {f"server/{node.server.name}" for node in nodes}
                targets = server_targets if kind == "network-partition" else format_targets(nodes)
                cluster.inject_fault(kind, *targets)
                wait_for_operations()
                cluster.restore(*targets)
                cluster.wait_until_healthy()
        wait_for_operations()
    history = clients.collect_history()
    assert check_history(history) == []
    counts = Counter((operation.command, operation.result) for operation in history.operations)
    for command in ("start", "stop", "next", "pause", "resume"):
        assert all(counts[command, result] for result in ("applied", "refused", "unknown")), counts
    assert counts["alert", "applied"]

    finish_captures(cluster)
    assert [gap for gap in client.list_gaps() if gap.reason.is_loss and gap.reason != "alert_late"] == []
    assert audit_cluster(cluster).violations == []
    check_cluster_headroom(cluster)
