"""Asking the agents for the alerts that etcd may not have recorded yet."""

import asyncio
from collections.abc import Collection, Container
from typing import NamedTuple

from runctl.model.control import Alert
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec, compute_quorum
from runctl.node.alert_forwarder import ATTEMPT_DELAY_S
from runctl.node.signals import Broadcast
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.runs import GetUnrecordedAlerts, SetKeepalive
from runctl.transport.errors import TransportError, UnreachableError
from runctl.transport.peers import PeerPool

CALL_TIMEOUT_S = 1.0
# The connections are idle between alerts, and there is one for each server.
KEEPALIVE_INTERVAL_S = 10.0
# Once most agents have answered a query, the others get this long.
MINORITY_TIMEOUT_S = 0.25
# A storage node has passed an alert to its agent within this time.
FORWARDING_TIMEOUT_S = ATTEMPT_DELAY_S + 0.1


async def call_agent(peers: PeerPool, address: Address, request: Request[ReplyT]) -> ReplyT | None:
    connection = peers.get_connection(address)
    try:
        return await peers.call(address, request, CALL_TIMEOUT_S)
    except TransportError as error:
        # After a network partition, a new connection works sooner than TCP retransmits on the old one.
        if connection and isinstance(error, UnreachableError):
            connection.close(str(error))
        return None


def extend_keepalive_interval(peers: PeerPool, address: Address) -> None:
    connection = peers.get_connection(address)
    if connection and connection.keepalive_interval_s != KEEPALIVE_INTERVAL_S:
        connection.keepalive_interval_s = KEEPALIVE_INTERVAL_S
        connection.send(SetKeepalive(KEEPALIVE_INTERVAL_S))


class AlertQueryResult(NamedTuple):
    alerts: set[Alert]
    # The servers whose agents have not answered.
    silent_servers: list[ServerSpec]


def list_possible_holders(
    spec: ClusterSpec, silent_servers: Collection[ServerSpec], absent_nodes: Container[str]
) -> list[str]:
    """Return the storage servers among `silent_servers` if they may hold an acknowledged alert that no other one knows.

    A writer confirms an alert only through storage nodes in `replica_count` racks, which pass it to their agents.
    """
    names = {node.server.name for node in spec.list_nodes(NodeKind.STORAGE) if node.name not in absent_nodes}
    racks_by_name = {server.name: server.rack for server in silent_servers if server.name in names}
    return sorted(racks_by_name) if len(set(racks_by_name.values())) >= spec.replica_count else []


async def fetch_unrecorded_alerts(peers: PeerPool, spec: ClusterSpec) -> AlertQueryResult:
    """Ask the agent of every writer and storage node.

    An alert is acknowledged even if it reached only one writer. That writer's agent may be unreachable, but the storage
    nodes that confirmed its leases pass the alert to theirs.
    """
    servers = {
        agent.address: agent.server
        for agent in spec.list_nodes(NodeKind.AGENT)
        if agent.server.slot_capacity or NodeKind.STORAGE in agent.server.roles
    }
    loop = asyncio.get_running_loop()
    forwarded_time = loop.time() + FORWARDING_TIMEOUT_S
    replies = await query_agents(peers, list(servers), GetUnrecordedAlerts())
    alerts = {alert for reply in replies.values() for alert in reply.alerts}
    if silent_servers := [server for address, server in servers.items() if address not in replies]:
        await asyncio.sleep(forwarded_time - loop.time())
        for reply in (await query_agents(peers, list(replies), GetUnrecordedAlerts())).values():
            alerts.update(reply.alerts)
    return AlertQueryResult(alerts, silent_servers)


async def query_agents(peers: PeerPool, addresses: list[Address], request: Request[ReplyT]) -> dict[Address, ReplyT]:
    pending_addresses, replied = set(addresses), Broadcast()
    replies: dict[Address, ReplyT] = {}

    async def query_agent(address: Address) -> None:
        if reply := await call_agent(peers, address, request):
            replies[address] = reply
            extend_keepalive_interval(peers, address)
        pending_addresses.remove(address)
        replied.notify()

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(query_agent(address)) for address in addresses]
        await replied.wait_until(lambda: not pending_addresses or len(replies) >= compute_quorum(len(addresses)))
        await replied.wait_until(lambda: not pending_addresses, MINORITY_TIMEOUT_S)
        for task in tasks:
            task.cancel()
    return replies
