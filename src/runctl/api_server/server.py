"""The application and its background services on uvicorn, over HTTPS."""

import asyncio
import contextlib
import socket
from collections.abc import Iterator

import uvicorn

from runctl.api_server.app import create_app, list_service_types
from runctl.api_server.context import ApiContext
from runctl.api_server.http_protocol import IDLE_TIMEOUT_S, BoundedHttpProtocol
from runctl.node.credentials import API_IDENTITY_FILE


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Leave signals to the process's entry point."""
        yield


async def serve_api(context: ApiContext, listener: socket.socket) -> None:
    """Serve on the bound socket `listener` until cancelled."""
    config = uvicorn.Config(
        create_app(context),
        ssl_certfile=context.node_context.credentials_directory / API_IDENTITY_FILE,
        http=BoundedHttpProtocol,
        ws="none",
        lifespan="off",
        log_config=None,
        log_level="warning",
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=IDLE_TIMEOUT_S,
    )
    server = _Server(config)
    try:
        async with asyncio.TaskGroup() as tasks:
            for service_type in list_service_types():
                tasks.create_task(context.get_service(service_type).run())
            tasks.create_task(context.run())
            await server.serve([listener])
    finally:
        if server.started:
            server.force_exit = True
            # From Python 3.12, the shutdown waits for each connection, and an idle client does not answer a TLS close.
            for connection in list(server.server_state.connections):
                connection.transport.abort()
            await server.shutdown([listener])
