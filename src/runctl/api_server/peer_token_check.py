"""Confirms a token with the other API servers, for a command that must work while etcd cannot confirm it."""

import asyncio
import ssl
from http import HTTPStatus

from runctl.api.errors import UnauthenticatedError
from runctl.api.schemas.base import API_PREFIX
from runctl.api_server.context import ApiContext
from runctl.model.identifiers import NodeKind, format_url
from runctl.model.spec import NodeSpec
from runctl.node.credentials import CA_BUNDLE_FILE

PEER_TIMEOUT_S = 2.0


async def confirm_token_with_peers(context: ApiContext, authorization: str) -> None:
    """Raise UnauthenticatedError if an API server that answers refuses the header `authorization`."""
    # The import takes 0.2 s, and only a recovery needs it.
    import aiohttp

    tls_context = ssl.create_default_context(cafile=context.node_context.credentials_directory / CA_BUNDLE_FILE)
    # As for clients, the cluster's own authority identifies a server. Its certificate can predate its address.
    tls_context.check_hostname = False

    async def is_refused(session: aiohttp.ClientSession, node: NodeSpec) -> bool:
        url = f"{format_url(node.address)}{API_PREFIX}/identity"
        try:
            async with session.get(url, ssl=tls_context, allow_redirects=False) as response:
                return response.status == HTTPStatus.UNAUTHORIZED
        except (aiohttp.ClientError, OSError):
            return False

    peers = [node for node in context.spec.list_nodes(NodeKind.API) if node.name != context.node_context.node.name]
    timeout = aiohttp.ClientTimeout(PEER_TIMEOUT_S)
    async with aiohttp.ClientSession(headers={"Authorization": authorization}, timeout=timeout) as session:
        refusals = await asyncio.gather(*(is_refused(session, node) for node in peers))
    for node, has_refused in zip(peers, refusals, strict=True):
        if has_refused:
            raise UnauthenticatedError(
                f"the API server on {node.server.name} knows that the token is revoked or invalid; use another token"
            )
