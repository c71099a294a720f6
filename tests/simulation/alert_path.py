"""An API server's real direct path on each controller's server."""

import asyncio
from functools import cache, partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

from runctl.api.errors import UnavailableError
from runctl.api_server.alert_dispatch import AlertDispatcher
from runctl.api_server.control_commands import build_stored_result, confirm_opened_windows, propose_windows
from runctl.api_server.store_guard import StoreGuard
from runctl.api_server.window_delivery import WindowDelivery
from runctl.etcd.keys import STATE_PREFIX
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Outcome, StoreUnavailableError, build_prefix_range
from runctl.model.identifiers import NodeKind
from runctl.node.controller_client import ControllerClient
from runctl.runs.change import ControlChange
from runctl.runs.tables import CONTROL
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool
from tests.simulation.store import RemoteStore


@cache
def get_api_servers(cluster):
    """They start at the first call. Network faults and power losses cut them off, but nothing kills them."""
    patch("time.monotonic", cluster.loop.time).start()
    return [SimulatedApiServer(cluster, node) for node in cluster.spec.list_controllers()]


def list_relay_nodes(cluster):
    return [agent for agent in cluster.spec.list_nodes(NodeKind.AGENT) if agent.server.slot_capacity]


def start_service(cluster, coroutine):
    task = cluster.loop.create_task(coroutine)
    task.add_done_callback(lambda _: cluster.errors.append(task.exception()))


class SimulatedApiServer:
    def __init__(self, cluster, node):
        self._cluster = cluster
        self._mirror = Mirror(
            RemoteStore(cluster.store, cluster.fabric, node.address.host), build_prefix_range(STATE_PREFIX)
        )
        context = SimpleNamespace(
            spec=cluster.spec,
            mirror=self._mirror,
            clock=cluster,
            controller=ControllerClient(
                PeerPool(cluster.create_network(node.address.host)),
                [other.address for other in cluster.spec.list_controllers()],
            ),
            node_context=SimpleNamespace(node=node, network=cluster.create_network(node.address.host)),
            get_service=lambda service_type: services[service_type],
        )
        context.run_controller = context.controller
        self._delivery = WindowDelivery(context)
        # The store guard matters only after a rollback of the store, which no seed has.
        services = {
            StoreGuard: SimpleNamespace(commit_verified=self._mirror.commit, verify_store=AsyncMock()),
            WindowDelivery: self._delivery,
        }
        self.dispatcher = AlertDispatcher(context)
        for service in (self._mirror, self._delivery, self.dispatcher):
            start_service(cluster, service.run())

    async def commit_change(self, edit, on_commit=lambda: None):
        """Return whether `edit` was committed. Raise OutcomeUnknownError if writers do not confirm its windows."""
        propose = partial(propose_windows, self._delivery)
        try:
            change, outcome = await commit_edit(self._cluster, self._mirror.store, self._mirror.commit, edit, propose)
        except (TransportError, StoreUnavailableError, UnavailableError):
            return False
        if outcome is not Outcome.APPLIED:
            return False
        on_commit()
        await confirm_opened_windows(self._delivery, build_stored_result(change, {}))
        return True


async def commit_edit(cluster, store, commit, edit, propose=None):
    """Apply `edit` to the control record in `store`, and return the change and the outcome of `commit`.

    Like a real API server, this decides again if the controller has changed the record since it was read.
    """
    while True:
        [entry], _ = await store.get_keys([CONTROL.prefix])
        control = CONTROL.decode(entry.value) if entry.value else None
        change = ControlChange(control, cluster.spec, cluster.get_present_tick(), "operator")
        edit(change)
        if propose:
            await propose(change, asyncio.get_running_loop().time())
        result = await commit(change.build_transaction(entry.revision))
        if result.outcome is not Outcome.REFUSED:
            return change, result.outcome
