"""Decides when the replicas of a silent server move."""

from collections import defaultdict

from runctl.model.identifiers import NodeKind
from runctl.model.timing import JITTER_S, STALL_TOLERANCE_S
from runctl.reconciliation.servers.membership import Member, Membership

# How long after an agent's timeout its replicas move. While another daemon of the server is alive, they still run.
AGENT_RESTART_GRACE_S = 2.0
LIVE_SERVER_GRACE_S = 30.0


def is_responsive(membership: Membership, agent: Member) -> bool:
    """Servers that fail together count as lost up to one heartbeat apart, and none should get another's replicas."""
    silent_time = membership.clock.time - (STALL_TOLERANCE_S + 1.5 * membership.timing.agent_heartbeat_interval_s)
    return agent.is_reachable and agent.last_heartbeat_time >= silent_time


def list_responsive_servers(membership: Membership) -> set[str]:
    agents = membership.list_members(NodeKind.AGENT)
    return {agent.node.server.name for agent in agents if is_responsive(membership, agent)}


def list_returning_servers(membership: Membership) -> set[str]:
    start_time = membership.clock.time - membership.timing.agent_timeout_s
    agents = membership.list_members(NodeKind.AGENT)
    return {agent.node.server.name for agent in agents if agent.return_time > start_time}


def list_lost_servers(membership: Membership) -> set[str]:
    timing, now = membership.timing, membership.clock.time
    silent_time = now - (STALL_TOLERANCE_S + 3 * timing.agent_heartbeat_interval_s + JITTER_S)
    agents = [agent for agent in membership.list_members(NodeKind.AGENT) if agent.last_heartbeat_time < silent_time]
    if not agents or not membership.is_silence_conclusive() or membership.is_cut_off():
        return set()
    live_members: defaultdict[str, list[Member]] = defaultdict(list)
    for member in membership.members.values():
        if member.incarnation is not None:
            live_members[member.node.server.name].append(member)
    is_majority_reachable = membership.is_majority_reachable()

    def is_lost(agent: Member) -> bool:
        members = live_members[agent.node.server.name]
        # An agent that exits closes its connection. Without a second daemon, nothing says that its server is down.
        has_evidence = len(members) > 1 or (agent.connection is not None and not agent.connection.is_closed)
        if (
            has_evidence
            and is_majority_reachable
            and all(member.last_heartbeat_time < silent_time for member in members)
        ):
            return True
        grace_s = LIVE_SERVER_GRACE_S if any(member.is_alive for member in members) else AGENT_RESTART_GRACE_S
        return now - agent.last_heartbeat_time > timing.agent_timeout_s + grace_s

    return {agent.node.server.name for agent in agents if is_lost(agent)}
