"""The real alert path: an agent's relay on each readout server, and an API server's dispatcher on each controller's."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from runctl.agent.alerts import AlertRelay
from runctl.api.alert_dispatch import AlertDispatcher
from runctl.etcd.keys import STATE_PREFIX
from runctl.etcd.mirror import Mirror
from runctl.model.identifiers import NodeKind
from runctl.model.timing import derive_timing
from runctl.node.controller_client import ControllerClient
from runctl.transport.connection import Router
from runctl.transport.peers import PeerPool
from tests.simulation.store import RemoteStore


async def start_alert_path(world):
    """Return the dispatchers. Network faults and power losses cut them and the relays off, but nothing kills them."""
    # A relay syncs its file in a thread, and a dispatcher reads the monotonic clock.
    patch("asyncio.to_thread", lambda *_: asyncio.sleep(0.004)).start()
    patch("time.monotonic", world.loop.time).start()
    for agent in list_relay_nodes(world):
        await start_relay(world, agent)
    return [start_dispatcher(world, node) for node in world.spec.list_nodes(NodeKind.CONTROLLER)]


def list_relay_nodes(world):
    return [agent for agent in world.spec.list_nodes(NodeKind.AGENT) if agent.server.slot_capacity]


def start_service(world, coroutine):
    task = world.loop.create_task(coroutine)
    task.add_done_callback(lambda _: world.errors.append(task.exception()))


async def start_relay(world, agent):
    network, router = world.create_network(agent.address.host), Router()
    link = ControllerClient(PeerPool(network), [node.address for node in world.spec.list_nodes(NodeKind.CONTROLLER)])
    link.timing = derive_timing(world.spec)
    context = SimpleNamespace(node=agent, directory=Path("/nonexistent"), network=network)
    relay = AlertRelay(context, link, lambda: world.spec)
    relay.add_handlers(router)
    await network.listen(agent.address, router)
    start_service(world, relay.run())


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
