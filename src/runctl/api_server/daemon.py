"""The API daemon."""

import socket

from runctl.api_server.context import ApiContext
from runctl.api_server.server import serve_api
from runctl.etcd.client import open_store
from runctl.etcd.monitor import KEEPALIVE_PROBE_INTERVAL_S
from runctl.node.context import NodeContext
from runctl.node.memory import retain_freed_memory
from runctl.transport.network import get_address_family


async def run_daemon(context: NodeContext) -> None:
    retain_freed_memory()
    address = context.node.address
    with socket.create_server(address, family=get_address_family(address)) as listener:
        async with open_store(context, KEEPALIVE_PROBE_INTERVAL_S) as store:
            await serve_api(ApiContext(context, store), listener)
