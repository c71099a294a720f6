"""What plain threads carry from the front-ends' machines through the surviving servers to two synced copies."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from runctl.storage.file_disk import open_direct
from runctl.transport.buffers import allocate_aligned
from runctl.transport.tcp import replace_bbr
from tests.benchmarks.separate_machines.exchange import Exchange
from tests.benchmarks.separate_machines.layout import Layout

PORT = 7201
BLOCK_BYTES = 2 * 2**20
STREAM_COUNT = 6
WARM_UP_S = 2.0


def list_streams(layout: Layout, has_local_copy: bool) -> list[tuple[int, int, list[int]]]:
    """Return each stream's source, relay and remote sinks. All sinks get equally many, from other racks."""
    survivors, streams = layout.survivors, []
    other_rack_count = layout.rack_count - 2
    for position, relay in enumerate(survivors):
        for number in range(STREAM_COUNT):
            offsets = [layout.rack_size * (1 + (number + copy) % other_rack_count) for copy in range(2)]
            sinks = [survivors[(position + offset) % len(survivors)] for offset in offsets]
            streams.append((layout.frontends[len(streams) % len(layout.frontends)], relay, sinks[has_local_copy:]))
    return streams


def send_blocks(connection: socket.socket) -> None:
    block = os.urandom(BLOCK_BYTES)
    with connection, suppress(ConnectionError):
        while True:
            connection.sendall(block)


def relay_blocks(source: socket.socket, sinks: list[socket.socket], directory: Path | None, end_time: float) -> list:
    """Copy to `sinks`, and to a synced file in `directory` unless that is None. Return each block's wall time."""
    with ExitStack() as stack:
        for connection in (source, *sinks):
            stack.enter_context(connection)
        file = stack.enter_context(open_direct(directory, os.O_TMPFILE | os.O_WRONLY)) if directory else None
        block, block_times = allocate_aligned(BLOCK_BYTES), []
        while time.time() < end_time and source.recv_into(block, 0, socket.MSG_WAITALL) == BLOCK_BYTES:
            for sink in sinks:
                sink.sendall(block)
            if file:
                file.write(block)
                os.fdatasync(file)
            block_times.append(time.time())
    return block_times


def open_socket() -> socket.socket:
    """The daemons' congestion control applies."""
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    replace_bbr(connection)
    return connection


def measure_plain_tcp(
    layout: Layout, index: int, exchange: Exchange, directory: Path, duration_s: float, has_local_copy: bool
) -> list[float]:
    """Return the payload rate that each machine relayed. All machines must call this together."""
    streams = list_streams(layout, has_local_copy)

    def connect_to(peer: int) -> socket.socket:
        connection = open_socket()
        connection.connect((layout.hosts[peer], PORT))
        return connection

    with open_socket() as listener, ThreadPoolExecutor(3 * len(streams)) as pool:
        listener.bind((layout.hosts[index], PORT))
        listener.listen(3 * len(streams))
        exchange.share_values()
        relayed = [
            (connect_to(source), [*map(connect_to, sinks)]) for source, relay, sinks in streams if relay == index
        ]
        accepted = [listener.accept()[0] for source, _, sinks in streams if index in (source, *sinks)]
        start_time = max(exchange.share_values(time.time())) + WARM_UP_S
        end_time = start_time + duration_s
        if index in layout.frontends:
            others = [pool.submit(send_blocks, connection) for connection in accepted]
        else:
            others = [pool.submit(relay_blocks, connection, [], directory, float("inf")) for connection in accepted]
        local_directory = directory if has_local_copy else None
        relays = [pool.submit(relay_blocks, source, sinks, local_directory, end_time) for source, sinks in relayed]
        block_count = sum(start_time <= block_time < end_time for relay in relays for block_time in relay.result())
        for other in others:
            other.result()
    return exchange.share_values(block_count * BLOCK_BYTES / duration_s)
