"""Tells a rotation whether this server has loaded its credentials, and whether the front-ends accept them."""

import asyncio
from collections.abc import Callable, Iterable

from runctl.agent.supervised_process import SupervisedProcess
from runctl.model.identifiers import Address
from runctl.node.context import NodeContext
from runctl.node.credentials import FRONTEND_KEY_FILE, compute_credentials_id, read_keys
from runctl.protocol.credentials import CheckCredentials, CredentialsReport
from runctl.transport.connection import Connection
from runctl.transport.errors import AuthenticationError, UnreachableError
from runctl.transport.tcp import FrontendNetwork


class CredentialsChecker:
    def __init__(self, context: NodeContext, list_processes: Callable[[], Iterable[SupervisedProcess]]) -> None:
        self._context = context
        self._list_processes = list_processes
        # Both are read now, because a bundle that is copied later has no effect until the agent restarts.
        self._credentials_id = compute_credentials_id(context.credentials_directory)
        self._newest_key_network = FrontendNetwork(read_keys(context.credentials_directory / FRONTEND_KEY_FILE)[-1:])

    async def check_credentials(self, _: Connection, request: CheckCredentials) -> CredentialsReport:
        report = CredentialsReport({self._context.node.name: self._credentials_id}, [], [])
        for process in self._list_processes():
            if (credentials_id := process.get_credentials_id()) is not None:
                report.ids_by_process[process.identity.name] = credentials_id
        network = self._newest_key_network if request.uses_newest_key else self._context.frontend_network

        async def check_frontend(address: Address) -> None:
            try:
                (await network.connect(address)).close()
            except AuthenticationError:
                report.rejecting_frontends.append(address)
            except UnreachableError:
                report.unreachable_frontends.append(address)

        await asyncio.gather(*map(check_frontend, request.frontends))
        return report
