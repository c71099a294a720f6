"""An API server's real alert dispatcher on each controller's server."""

from types import SimpleNamespace
from unittest.mock import patch

from runctl.api_server.alert_dispatch import AlertDispatcher
from runctl.etcd.keys import STATE_PREFIX
from runctl.etcd.mirror import Mirror
from runctl.model.identifiers import NodeKind
from tests.simulation.store import RemoteStore


def start_dispatchers(cluster):
    """Network faults and power losses cut them off, but nothing kills them."""
    patch("time.monotonic", cluster.loop.time).start()
    return [start_dispatcher(cluster, node) for node in cluster.spec.list_nodes(NodeKind.CONTROLLER)]


def list_relay_nodes(cluster):
    return [agent for agent in cluster.spec.list_nodes(NodeKind.AGENT) if agent.server.slot_capacity]


def start_service(cluster, coroutine):
    task = cluster.loop.create_task(coroutine)
    task.add_done_callback(lambda _: cluster.errors.append(task.exception()))


def start_dispatcher(cluster, node):
    mirror = Mirror(RemoteStore(cluster.store, cluster.fabric, node.address.host), STATE_PREFIX)
    context = SimpleNamespace(
        spec=cluster.spec,
        mirror=mirror,
        clock=cluster,
        node_context=SimpleNamespace(node=node, network=cluster.create_network(node.address.host)),
        # The store guard matters only after a rollback of the store, which no seed has.
        get_service=lambda _: SimpleNamespace(commit_verified=mirror.commit),
    )
    dispatcher = AlertDispatcher(context)
    start_service(cluster, mirror.run())
    start_service(cluster, dispatcher.run())
    return dispatcher
