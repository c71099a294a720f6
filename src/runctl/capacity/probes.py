"""Measures one node's rates with a short transfer. Each result is a lower bound, except for the link's speed."""

import asyncio
import fcntl
import mmap
import os
import socket
import tempfile
import time
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from itertools import cycle, islice
from pathlib import Path

import psutil

from runctl.model.capacity import Resource
from runctl.model.chunks import Blob
from runctl.model.identifiers import Address, NodeKind
from runctl.node.context import NodeContext
from runctl.protocol.capacity import (
    LINK_CHECK_TIMEOUT_S,
    CheckLinks,
    DiscardData,
    MeasuredRates,
    MeasureRates,
    UnreachableAddresses,
)
from runctl.transport.connection import Router
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

BLOCK_BYTES = 4 * 2**20
# Latency dominates a single block, so a result below twice the required rate is repeated at a full commit's size.
BLOCK_COUNTS = (1, 8, 8)
TRANSFER_TIMEOUT_S = 10.0


def add_probe_handlers(router: Router, context: NodeContext) -> None:
    router.add(DiscardData, lambda *_: None)
    router.add(MeasureRates, lambda _, request: measure_rates(context, request))
    router.add(CheckLinks, lambda _, request: check_links(context, request))


async def check_links(context: NodeContext, request: CheckLinks) -> UnreachableAddresses:
    async def find_unreachable(network: Network, address: Address) -> Address | None:
        try:
            async with asyncio.timeout(LINK_CHECK_TIMEOUT_S):
                (await network.connect(address)).close()
        except (TimeoutError, TransportError):
            return address
        return None

    addresses = await asyncio.gather(
        *(find_unreachable(context.frontend_network, address) for address in request.frontends),
        *(find_unreachable(context.network, address) for address in request.storage_nodes),
    )
    return UnreachableAddresses(list(filter(None, addresses)))


async def measure_rates(context: NodeContext, request: MeasureRates) -> MeasuredRates:
    server = context.node.server
    block = await asyncio.to_thread(_create_block)
    try:
        rates = await _measure_network(context, request, block) if request.peers else {}
        if context.node.kind is NodeKind.STORAGE:
            rates[Resource.DISK] = await _measure_best_rate(
                lambda count: asyncio.to_thread(_measure_disk, context.directory, [block] * count), request
            )
    except (OSError, TransportError) as error:
        raise RefusedError(f"{context.node.name} cannot measure its rates: {error}") from error
    if link_bytes_per_s := await asyncio.to_thread(read_link_speed, server.data_host or server.host):
        rates[Resource.LINK] = link_bytes_per_s
    return MeasuredRates(rates)


def read_link_speed(host: str) -> float:
    """Return the bytes per second of the interface that has the address `host`, or 0 if they are unknown."""
    with suppress(OSError):
        addresses = {entry[4][0] for entry in socket.getaddrinfo(host, None)}
        for name, entries in psutil.net_if_addrs().items():
            if any(entry.address in addresses for entry in entries):
                # An interface that is linked to another one, such as a veth, reports a nominal speed.
                is_linked = int(Path("/sys/class/net", name, "iflink").read_text()) != socket.if_nametoindex(name)
                return 0.0 if is_linked else psutil.net_if_stats()[name].speed * 1e6 / 8
    return 0.0


def _create_block() -> memoryview:
    """It is incompressible, aligned for O_DIRECT, and returned to the kernel after use."""
    block = memoryview(mmap.mmap(-1, BLOCK_BYTES, flags=mmap.MAP_PRIVATE))
    block[:] = os.urandom(BLOCK_BYTES)
    return block


async def _measure_best_rate(measure_rate: Callable[[int], Awaitable[float]], request: MeasureRates) -> float:
    bytes_per_s = 0.0
    for block_count in BLOCK_COUNTS:
        if bytes_per_s < 2 * request.required_bytes_per_s:
            bytes_per_s = max(bytes_per_s, await measure_rate(block_count))
    return bytes_per_s


def _measure_disk(directory: Path, blocks: list[memoryview]) -> float:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        # Like the log, the file uses the page cache only on a file system without O_DIRECT.
        with suppress(OSError):
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        start_time = time.monotonic()
        byte_count = os.pwritev(file.fileno(), blocks, 0)
        os.fdatasync(file)
        return byte_count / (time.monotonic() - start_time)


async def _measure_network(context: NodeContext, request: MeasureRates, block: memoryview) -> dict[Resource, float]:
    core_rates: list[float] = []

    async def send_blocks(block_count: int) -> float:
        start_time, start_cpu_s = time.monotonic(), time.process_time()
        targets = islice(cycle(connections), block_count)
        await asyncio.gather(*(target.call(DiscardData(Blob(block)), TRANSFER_TIMEOUT_S) for target in targets))
        core_rates.append(block_count * BLOCK_BYTES / max(time.process_time() - start_cpu_s, 1e-6))
        return block_count * BLOCK_BYTES / (time.monotonic() - start_time)

    # No append waits behind the blocks, because they have their own connections.
    with closing(PeerPool(context.network)) as peers:
        connections = [await peers.connect(address, TRANSFER_TIMEOUT_S) for address in request.peers]
        bytes_per_s = await _measure_best_rate(send_blocks, request)
    return {Resource.NETWORK: bytes_per_s, Resource.CPU: len(os.sched_getaffinity(0)) * max(core_rates)}
