"""When the replicas of a silent server move."""

import itertools
import math
from types import SimpleNamespace

import pytest

from runctl.process_control.lost_servers import list_lost_servers
from runctl.protocol.membership import Heartbeat
from runctl.reconciliation.servers.membership import Membership
from runctl.sim.profiles import build_profile
from runctl.sim.validation import validate_document

SPEC, _ = validate_document(build_profile("lab"))
AGENT_ONLY_SERVER = "surface-s30"


@pytest.mark.parametrize(
    ("server", "is_silent", "is_closed", "expected_s"),
    [
        ("r1-s1", lambda node: node.server.rack == "r1", False, 1),
        (AGENT_ONLY_SERVER, lambda node: node.server.name == AGENT_ONLY_SERVER, False, 1),
        (AGENT_ONLY_SERVER, lambda node: node.server.name == AGENT_ONLY_SERVER, True, 4),
        ("r1-s1", lambda node: node.name == "agent-r1-s1", False, 32),
    ],
    ids=["rack", "agent-only server", "agent restart", "paused agent"],
)
def test_silence_after_which_a_server_is_lost(server, is_silent, is_closed, expected_s):
    membership = Membership(SPEC)
    membership.visibility.interruption_time = -math.inf
    for member in membership.members.values():
        member.incarnation, member.is_alive = 1, not is_silent(member.node)
        member.connection = SimpleNamespace(is_closed=is_closed)
    for now in itertools.count(0, 0.25):
        membership.clock.time = now
        for member in membership.members.values():
            member.last_heartbeat_time = now if member.is_alive else 0
        if server in list_lost_servers(membership) or now > 60:
            break
    assert now == pytest.approx(expected_s, abs=0.25)


def find_lost_servers(membership, duration_s, is_heard):
    """Return the servers that count as lost at any time while only the nodes for which `is_heard` send heartbeats."""
    lost_servers = set()
    for _ in range(round(duration_s / 0.25)):
        membership.clock.time += 0.25
        for name, member in membership.members.items():
            if is_heard(member.node):
                membership.record_heartbeat(Heartbeat(name, 1, round(4 * membership.clock.time)))
        membership.expire_silent_members()
        lost_servers |= list_lost_servers(membership)
    return lost_servers


def test_isolated_controller_takes_no_server_for_lost_until_all_could_have_returned():
    membership = Membership(SPEC)
    assert not find_lost_servers(membership, 5, lambda node: True)
    assert not find_lost_servers(membership, 45, lambda node: False)
    assert not find_lost_servers(membership, 2, lambda node: node.server.rack != "r1")
    assert not find_lost_servers(membership, 0.5, lambda node: node.server.name != "r1-s1")
    assert find_lost_servers(membership, 0.75, lambda node: node.server.name != "r1-s1") == {"r1-s1"}
