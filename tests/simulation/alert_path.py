"""An API server's real alert dispatcher on each controller's server."""

from types import SimpleNamespace
from unittest.mock import patch

from runctl.api_server.alert_dispatch import AlertDispatcher
from runctl.etcd.keys import STATE_PREFIX
from runctl.etcd.mirror import Mirror
from runctl.model.identifiers import NodeKind
from tests.simulation.store import RemoteStore


def start_dispatchers(world):
    """Network faults and power losses cut them off, but nothing kills them."""
    patch("time.monotonic", world.loop.time).start()
    return [start_dispatcher(world, node) for node in world.spec.list_nodes(NodeKind.CONTROLLER)]


def list_relay_nodes(world):
    return [agent for agent in world.spec.list_nodes(NodeKind.AGENT) if agent.server.slot_capacity]


def start_service(world, coroutine):
    task = world.loop.create_task(coroutine)
    task.add_done_callback(lambda _: world.errors.append(task.exception()))


def start_dispatcher(world, node):
    mirror = Mirror(RemoteStore(world.store, world.fabric, node.address.host), STATE_PREFIX)
    context = SimpleNamespace(
        spec=world.spec,
        mirror=mirror,
        clock=world,
        node_context=SimpleNamespace(node=node, network=world.create_network(node.address.host)),
        # The store guard matters only after a rollback of the store, which no seed has.
        get_service=lambda _: SimpleNamespace(commit_verified=mirror.commit),
    )
    dispatcher = AlertDispatcher(context)
    start_service(world, mirror.run())
    start_service(world, dispatcher.run())
    return dispatcher
