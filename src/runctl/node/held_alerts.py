"""Asking the agents for the alerts that etcd may not have recorded yet."""

import asyncio
from typing import NamedTuple

from runctl.model.control import Alert
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import ClusterSpec, compute_quorum
from runctl.node.alert_forwarder import ATTEMPT_DELAY_S
from runctl.node.signals import Broadcast
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.runs import GetUnrecordedAlerts, SetKeepalive
from runctl.transport.errors import TransportError, UnreachableError
from runctl.transport.peers import PeerPool

CALL_TIMEOUT_S = 1.0
# The connections are idle between alerts, and there is one for each server.
KEEPALIVE_INTERVAL_S = 10.0
# Once most agents have answered a query for unrecorded alerts, the others get this long.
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
    # Whether every agent has answered.
    is_complete: bool


async def fetch_unrecorded_alerts(peers: PeerPool, spec: ClusterSpec) -> AlertQueryResult:
    """Ask the agent of every writer and storage node.

    An alert is acknowledged even if it reached only one writer. That writer's agent may be unreachable, but the storage
    nodes that confirmed its leases pass the alert to theirs.
    """
    addresses = [
        agent.address
        for agent in spec.list_nodes(NodeKind.AGENT)
        if agent.server.slot_capacity or NodeKind.STORAGE in agent.server.roles
    ]
    loop = asyncio.get_running_loop()
    forwarded_time = loop.time() + FORWARDING_TIMEOUT_S
    replies = await _query_agents(peers, addresses)
    is_complete = len(replies) == len(addresses)
    if not is_complete:
        await asyncio.sleep(forwarded_time - loop.time())
        for address, alerts in (await _query_agents(peers, list(replies))).items():
            replies[address] += alerts
    return AlertQueryResult({alert for alerts in replies.values() for alert in alerts}, is_complete)


async def _query_agents(peers: PeerPool, addresses: list[Address]) -> dict[Address, list[Alert]]:
    pending_addresses, replied = set(addresses), Broadcast()
    replies: dict[Address, list[Alert]] = {}

    async def query_agent(address: Address) -> None:
        if reply := await call_agent(peers, address, GetUnrecordedAlerts()):
            replies[address] = reply.alerts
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
