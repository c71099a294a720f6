"""The daemon on a loopback socket."""

import asyncio
import random
from contextlib import closing, suppress

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec
from runctl.node.context import NodeContext
from runctl.protocol.storage import Append, AppendEntry, AppendResult, Priority
from runctl.storage.daemon import StorageDaemon
from runctl.transport.errors import UnreachableError
from runctl.transport.frames import PREFIX, FrameKind
from runctl.transport.handshake import build_hello
from runctl.transport.tcp import TcpNetwork
from tests.support.loopback import reserve_loopback_host
from tests.support.memory_disk import MemoryDisk
from tests.support.storage_node import LOG_ID, BlockingDisk, build_chunk, run_in_loop

KEY = b"k" * 32
BOOT_ID = 1


def build_context(directory):
    server = ServerSpec(name="s", site="a", rack="r", host=reserve_loopback_host(), roles=(NodeKind.STORAGE,))
    spec, network = ClusterSpec(name="test", servers=(server,)), TcpNetwork([KEY])
    return NodeContext(
        node=spec.nodes_by_name["storage-s"],
        spec=spec,
        directory=directory,
        credentials_directory=directory,
        incarnation=BOOT_ID,
        pid=1,
        network=network,
        frontend_network=network,
    )


async def connect_when_listening(context):
    while True:
        with suppress(UnreachableError):
            return await context.network.connect(context.node.address)
        await asyncio.sleep(0.01)


async def send_until_disconnected(address, data):
    reader, writer = await asyncio.open_connection(*address)
    with closing(writer), suppress(ConnectionError):
        writer.write(data)
        await reader.read()


@run_in_loop
async def test_malformed_or_oversized_input_ends_only_its_own_connection(tmp_path):
    context = build_context(tmp_path)
    random_bytes = random.Random(1).randbytes(100_000)
    oversized_prefix = PREFIX.pack(2**32 - 1, 2**32 - 1, Append.type_code, 1, FrameKind.REQUEST)
    hello = build_hello(KEY, TcpNetwork.protocol_version)
    inputs = [random_bytes, hello + random_bytes, hello + oversized_prefix]
    async with asyncio.timeout(30), asyncio.TaskGroup() as group:
        daemon = group.create_task(StorageDaemon(context, MemoryDisk()).run())
        with closing(await connect_when_listening(context)) as connection:
            for tick, data in enumerate(inputs):
                await send_until_disconnected(context.node.address, data)
                entry = AppendEntry(*LOG_ID, 1, BOOT_ID, Priority.RUN, [build_chunk(tick, tick + 1)])
                assert (await connection.call(Append([entry]), 10)).results == [AppendResult.SYNCED]
        daemon.cancel()


@run_in_loop
async def test_sync_of_7_s_keeps_the_connection_open_and_shows_in_the_report(tmp_path):
    context, disk = build_context(tmp_path), BlockingDisk()
    daemon = StorageDaemon(context, disk)
    async with asyncio.timeout(60), asyncio.TaskGroup() as group:
        task = group.create_task(daemon.run())
        with closing(await connect_when_listening(context)) as connection:
            calls = []
            for tick in range(7):
                entry = AppendEntry(*LOG_ID, 1, BOOT_ID, Priority.RUN, [build_chunk(tick, tick + 1)])
                calls.append(connection.call(Append([entry]), 60))
                await disk.sync_started.wait()
                await asyncio.sleep(1)
                assert daemon.build_report().sync_latency_s >= tick + 1
            disk.sync_allowed.set()
            assert [reply.results for reply in await asyncio.gather(*calls)] == [[AppendResult.SYNCED]] * 7
            assert disk.sync_count == 2
        task.cancel()
