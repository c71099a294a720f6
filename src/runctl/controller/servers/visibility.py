"""Whether this controller can judge the servers. Silence proves a failure only if the controller's own link works."""

from runctl.controller.servers.membership import Membership
from runctl.model.identifiers import NodeKind


def is_cut_off(membership: Membership) -> bool:
    """Return whether most readout and storage servers are silent, with some in every rack but at most one.

    One failed link to the controller explains that better than a failure in each rack. If the servers have really
    lost power, the controller cannot tell, so their state is unknown either way.
    """
    if membership.is_majority_reachable():
        return False
    members = [*membership.list_members(NodeKind.READOUT), *membership.list_members(NodeKind.STORAGE)]
    racks_by_server = {member.node.server.name: member.node.server.rack for member in members}
    silent_servers = racks_by_server.keys() - {
        member.node.server.name
        for member in membership.members.values()
        if member.is_alive and not membership.is_suspected(member)
    }
    intact_racks = set(racks_by_server.values()) - {racks_by_server[server] for server in silent_servers}
    return 2 * len(silent_servers) > len(racks_by_server) and len(intact_racks) <= 1
