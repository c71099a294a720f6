"""The roofline of the data path: what plain threads carry from a source, through one relay process, to two sinks.

The relay and the sinks checksum every block. There is no protocol, index or failure handling.
"""

import math
import multiprocessing
import os
import shutil
import socket
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from runctl.model.checksums import compute_crc32c
from runctl.sim.errors import SimulationError
from runctl.storage.file_disk import open_direct
from runctl.transport.buffers import allocate_aligned

BLOCK_BYTES = 4 * 2**20
THREAD_COUNT = 4
BLOCKS_PER_THREAD = 256


class Roofline(NamedTuple):
    bytes_per_s: float
    bytes_per_cpu_s: float
    # The rate in the second half of the time. Many virtual disks take a burst at several times their lasting rate.
    sustained_bytes_per_s: float


class _StageResult(NamedTuple):
    elapsed_s: float
    cpu_s: float
    sync_times: list[float]


def measure_roofline(directory: Path | None, *, duration_s: float = 0.0, is_forwarding: bool = False) -> Roofline:
    """The sinks sync every block to a file in `directory`, or discard it if that is None.

    The relay runs for `duration_s` or until it has filled half of the free space. With 0, it carries 4.3 GB.
    With `is_forwarding`, the relay sends to the first sink only, which sends to the second. That saves a third of
    the relay's CPU time and gains no throughput; use it only to repeat the comparison in journal/data-path.md.
    """
    block_count, deadline = BLOCKS_PER_THREAD, math.inf
    if duration_s and directory:
        block_count = shutil.disk_usage(directory).free // 2 // (2 * THREAD_COUNT * BLOCK_BYTES)
        deadline = time.monotonic() + duration_s
    with ExitStack() as stack:
        pool = stack.enter_context(ProcessPoolExecutor(4, multiprocessing.get_context("fork")))
        source, *sinks = (stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3))
        addresses = [listener.getsockname() for listener in (source, *sinks[: 1 if is_forwarding else 2])]
        stages = [
            partial(_relay_blocks, addresses, block_count, deadline),
            partial(_send_blocks, source, os.urandom(BLOCK_BYTES)),
            partial(_store_blocks, sinks[0], directory, sinks[1].getsockname() if is_forwarding else None),
            partial(_store_blocks, sinks[1], directory, None),
        ]
        try:
            (elapsed_s, cpu_s, _), _, *sink_results = pool.map(_time_threads, stages)
        except OSError as error:
            raise SimulationError(f"cannot measure the roofline in directory={directory}: {error}") from error
    byte_count = BLOCK_BYTES * len(sink_results[0].sync_times)
    sustained_bytes_per_s = min(compute_sustained_rate(result.sync_times) for result in sink_results)
    return Roofline(byte_count / elapsed_s, byte_count / cpu_s, sustained_bytes_per_s)


def compute_sustained_rate(sync_times: Sequence[float]) -> float:
    """Return the bytes per second in the second half of the period in which blocks were synced at `sync_times`."""
    half_s = (max(sync_times, default=0.0) - min(sync_times, default=0.0)) / 2
    if not half_s:
        raise SimulationError(f"cannot measure the roofline: only {len(sync_times)} blocks were synced")
    middle_time = min(sync_times) + half_s
    return BLOCK_BYTES * sum(sync_time > middle_time for sync_time in sync_times) / half_s


def _time_threads(stage: Callable[[], list[float] | None]) -> _StageResult:
    start_time, start_cpu_s = time.monotonic(), time.process_time()
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        results = list(pool.map(lambda _: stage(), range(THREAD_COUNT)))
    sync_times = [sync_time for result in results for sync_time in result or ()]
    return _StageResult(time.monotonic() - start_time, time.process_time() - start_cpu_s, sync_times)


def _receive_block(connection: socket.socket, block: memoryview) -> bool:
    """Return False if the peer has sent its last block."""
    if 0 < (size := connection.recv_into(block, 0, socket.MSG_WAITALL)) < len(block):
        raise ConnectionError(f"a stage of the relay ended after {size} of {len(block)} bytes")
    compute_crc32c(block)
    return size > 0


def _wait_for_sink(sink: socket.socket) -> None:
    sink.shutdown(socket.SHUT_WR)
    if not sink.recv(1):
        raise ConnectionError("a sink of the relay ended before it had synced every block")


def _send_blocks(listener: socket.socket, block: bytes) -> None:
    # The relay closes the connection when it has had enough.
    with listener.accept()[0] as connection, suppress(ConnectionError):
        while True:
            connection.sendall(block)


def _relay_blocks(addresses: Sequence[tuple[str, int]], block_count: int, deadline: float) -> None:
    with ExitStack() as stack:
        source, *sinks = (stack.enter_context(socket.create_connection(address)) for address in addresses)
        block = allocate_aligned(BLOCK_BYTES)
        for _ in range(block_count):
            if time.monotonic() > deadline or not _receive_block(source, block):
                break
            for sink in sinks:
                sink.sendall(block)
        for sink in sinks:
            _wait_for_sink(sink)


def _store_blocks(listener: socket.socket, directory: Path | None, next_address: tuple[str, int] | None) -> list[float]:
    """Return the time at which each block was synced."""
    with listener.accept()[0] as connection, ExitStack() as stack:
        next_sink = stack.enter_context(socket.create_connection(next_address)) if next_address else None
        file = stack.enter_context(open_direct(directory, os.O_TMPFILE | os.O_WRONLY)) if directory else None
        block, sync_times = allocate_aligned(BLOCK_BYTES), []
        while _receive_block(connection, block):
            if next_sink:
                next_sink.sendall(block)
            if file:
                file.write(block)
                os.fdatasync(file)
            sync_times.append(time.monotonic())
        if next_sink:
            _wait_for_sink(next_sink)
        connection.sendall(b"\1")
    return sync_times
