"""The progress of a rotation of the credentials."""

import asyncio
from collections import Counter

from fastapi import APIRouter

from runctl.api.schemas.credentials import CredentialsStatus
from runctl.api_server.auth import Expert
from runctl.api_server.context import Context
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import NodeSpec
from runctl.protocol.credentials import CheckCredentials
from runctl.transport.errors import TransportError

router = APIRouter()

CHECK_TIMEOUT_S = 5.0
# More than one, so that one bad cable does not make a front-end count as unreachable.
AGENTS_PER_FRONTEND = 3


@router.get("/credentials")
async def get_credentials_status(context: Context, _: Expert) -> CredentialsStatus:
    """Return which credentials each process has loaded, and which front-ends lack the newest key."""
    status = CredentialsStatus()
    check_counts: Counter[Address] = Counter()
    reached_frontends: set[Address] = set()
    rejecting_frontends: set[Address] = set()

    async def check_server(agent: NodeSpec) -> None:
        cabled = context.spec.list_cabled_frontends(agent.server.name)
        frontends = [address for address in cabled if check_counts[address] < AGENTS_PER_FRONTEND]
        check_counts.update(frontends)
        try:
            request = CheckCredentials(frontends, uses_newest_key=True)
            report = await context.peers.call(agent.address, request, CHECK_TIMEOUT_S)
        except TransportError:
            status.unreachable_servers.append(agent.server.name)
            return
        for name, credentials_id in report.ids_by_process.items():
            status.processes_by_id.setdefault(credentials_id, []).append(name)
        reached_frontends.update(set(frontends).difference(report.unreachable_frontends))
        rejecting_frontends.update(report.rejecting_frontends)

    await asyncio.gather(*map(check_server, context.spec.list_nodes(NodeKind.AGENT)))
    all_frontends = {slot.frontend for slot in context.spec.slots}
    status.rejecting_frontends = sorted(map(str, rejecting_frontends))
    status.unreachable_frontends = sorted(map(str, all_frontends - reached_frontends))
    return status
