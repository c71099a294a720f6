"""Refuses a rolling restart or reboot that would load a release which cannot talk to the running one."""

import asyncio
from contextlib import suppress

from runctl.api.errors import CommandRefusedError
from runctl.api_server.context import ApiContext
from runctl.model.health import format_names
from runctl.model.identifiers import NodeKind
from runctl.model.spec import NodeSpec
from runctl.protocol.releases import RELEASE_CHECK_TIMEOUT_S, GetInstalledRelease, InstalledRelease
from runctl.transport.errors import TransportError
from runctl.transport.handshake import DAEMON_PROTOCOL_VERSION


async def check_installed_releases(context: ApiContext, racks: tuple[str, ...]) -> None:
    """An agent that does not answer is left out, as it is in the restart."""
    releases: dict[str, InstalledRelease] = {}

    async def fetch_release(agent: NodeSpec) -> None:
        with suppress(TransportError):
            request, timeout_s = GetInstalledRelease(), RELEASE_CHECK_TIMEOUT_S + 1
            releases[agent.server.name] = await context.peers.call(agent.address, request, timeout_s)

    agents = [agent for agent in context.spec.list_nodes(NodeKind.AGENT) if agent.server.rack in racks]
    await asyncio.gather(*map(fetch_release, agents))
    if broken := sorted(name for name, release in releases.items() if release.protocol_version is None):
        raise CommandRefusedError(
            f"the release that is installed on {format_names(broken)} does not start ({releases[broken[0]].failure}); "
            "repair the installation"
        )
    if others := sorted(name for name, item in releases.items() if item.protocol_version != DAEMON_PROTOCOL_VERSION):
        raise CommandRefusedError(
            f"the release that is installed on {format_names(others)} has another protocol than the running one, "
            "so the two cannot run side by side; stop the agents of all servers and then start them, "
            "as the changelog's upgrade steps say, or point the installation back at the running release"
        )
