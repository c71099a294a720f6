"""The roofline of the data path: what plain threads carry from a source, through one relay process, to two sinks.

The relay and the sinks checksum every block. There is no protocol, index or failure handling.
"""

import multiprocessing
import os
import socket
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import NamedTuple

from crc32c import crc32c

from runctl.sim.errors import SimulationError
from runctl.storage.file_disk import open_direct
from runctl.transport.buffers import allocate_aligned

BLOCK_BYTES = 4 * 2**20
THREAD_COUNT = 4
BLOCKS_PER_THREAD = 256


class Roofline(NamedTuple):
    bytes_per_s: float
    bytes_per_cpu_s: float


def measure_roofline(directory: Path | None, *, is_forwarding: bool = False) -> Roofline:
    """The sinks sync every block to a file in `directory`, or discard it if that is None.

    With `is_forwarding`, the relay sends to the first sink only, which sends to the second. That saves a third of
    the relay's CPU time and gains no throughput; use it only to repeat the comparison in journal/data-path.md.
    """
    with ExitStack() as stack:
        pool = stack.enter_context(ProcessPoolExecutor(4, multiprocessing.get_context("fork")))
        source, *sinks = (stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3))
        stages = [
            partial(
                _relay_blocks, [listener.getsockname() for listener in (source, *sinks[: 1 if is_forwarding else 2])]
            ),
            partial(_send_blocks, source, os.urandom(BLOCK_BYTES)),
            partial(_store_blocks, sinks[0], directory, sinks[1].getsockname() if is_forwarding else None),
            partial(_store_blocks, sinks[1], directory, None),
        ]
        try:
            (elapsed_s, cpu_s), *_ = pool.map(_time_threads, stages)
        except OSError as error:
            raise SimulationError(f"cannot measure the roofline in directory={directory}: {error}") from error
    byte_count = BLOCK_BYTES * BLOCKS_PER_THREAD * THREAD_COUNT
    return Roofline(byte_count / elapsed_s, byte_count / cpu_s)


def _time_threads(stage: Callable[[], None]) -> tuple[float, float]:
    start_time, start_cpu_s = time.monotonic(), time.process_time()
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(lambda _: stage(), range(THREAD_COUNT)))
    return time.monotonic() - start_time, time.process_time() - start_cpu_s


def _receive_block(connection: socket.socket, block: memoryview) -> None:
    if (size := connection.recv_into(block, 0, socket.MSG_WAITALL)) < len(block):
        raise ConnectionError(f"a stage of the relay ended after {size} of {len(block)} bytes")
    crc32c(block)


def _send_blocks(listener: socket.socket, block: bytes) -> None:
    with listener.accept()[0] as connection:
        for _ in range(BLOCKS_PER_THREAD):
            connection.sendall(block)


def _relay_blocks(addresses: Sequence[tuple[str, int]]) -> None:
    with ExitStack() as stack:
        source, *sinks = (stack.enter_context(socket.create_connection(address)) for address in addresses)
        block = allocate_aligned(BLOCK_BYTES)
        for _ in range(BLOCKS_PER_THREAD):
            _receive_block(source, block)
            for sink in sinks:
                sink.sendall(block)
        for sink in sinks:
            _receive_block(sink, block[:1])


def _store_blocks(listener: socket.socket, directory: Path | None, next_address: tuple[str, int] | None) -> None:
    with listener.accept()[0] as connection, ExitStack() as stack:
        next_sink = stack.enter_context(socket.create_connection(next_address)) if next_address else None
        file = stack.enter_context(open_direct(directory, os.O_TMPFILE | os.O_WRONLY)) if directory else None
        block = allocate_aligned(BLOCK_BYTES)
        for _ in range(BLOCKS_PER_THREAD):
            _receive_block(connection, block)
            if next_sink:
                next_sink.sendall(block)
            if file:
                file.write(block)
                os.fdatasync(file)
        if next_sink:
            _receive_block(next_sink, block[:1])
        connection.sendall(b"\1")
