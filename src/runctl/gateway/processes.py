"""Runs a front-end as one process for each producer, and one that serves all rings.

The server's transfers then never delay a producer, which has only a socket's buffer to absorb a stall. If any of the
processes ends, all do, and whatever supervises the front-end starts it again on the same rings.
"""

import asyncio
import contextlib
import multiprocessing
import os
import signal
from collections.abc import Callable, Mapping, Sequence
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess

import uvloop

from runctl.model.formats import UnsupportedFormatError
from runctl.ring.directory import RingError
from runctl.ring.server import RingServer

STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)
STOP_TIMEOUT_S = 3.0


class ProducerControl:
    """What a producer's process knows of its parent."""

    def __init__(self, connection: Connection, parent_pid: int) -> None:
        self._connection = connection
        self._parent_pid = parent_pid
        self._is_stop_requested = False
        for signal_number in STOP_SIGNALS:
            signal.signal(signal_number, self._request_stop)

    def report_ready(self) -> None:
        self._connection.send(None)

    def is_running(self) -> bool:
        return not self._is_stop_requested and os.getppid() == self._parent_pid

    def _request_stop(self, *_: object) -> None:
        self._is_stop_requested = True


# It opens its rings, calls `report_ready`, and fills them while `is_running`.
Producer = Callable[[ProducerControl], None]


def run_gateway(
    server: RingServer, keys: Sequence[bytes], producers: Mapping[str, Producer], on_listening: Callable[[], None]
) -> None:
    """Return after SIGTERM or SIGINT. Raise RingError if a producer fails."""
    context, processes = multiprocessing.get_context("fork"), {}
    try:
        for name, producer in producers.items():
            receiver, sender = context.Pipe(duplex=False)
            process = context.Process(target=_run_producer, args=(producer, sender, os.getpid()), name=name)
            process.start()
            sender.close()
            processes[process] = receiver
        for process, receiver in processes.items():
            _receive_report(process, receiver)
        uvloop.run(_serve_rings(server, keys, dict(processes.items()), on_listening))
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.join(STOP_TIMEOUT_S)
            process.kill()


def _run_producer(producer: Producer, connection: Connection, parent_pid: int) -> None:
    try:
        producer(ProducerControl(connection, parent_pid))
    except (RingError, UnsupportedFormatError, OSError) as error:
        with contextlib.suppress(OSError):
            connection.send(str(error))


def _receive_report(process: BaseProcess, connection: Connection) -> None:
    try:
        cause = connection.recv()
    except EOFError:
        process.join(STOP_TIMEOUT_S)
        cause = f"the process of {process.name} has ended with exit code {process.exitcode}"
    if cause:
        raise RingError(cause)


async def _serve_rings(
    server: RingServer,
    keys: Sequence[bytes],
    processes: dict[BaseProcess, Connection],
    on_listening: Callable[[], None],
) -> None:
    loop, is_stopped, has_ended = asyncio.get_running_loop(), asyncio.Event(), asyncio.Event()
    for signal_number in STOP_SIGNALS:
        loop.add_signal_handler(signal_number, is_stopped.set)
    for connection in processes.values():
        loop.add_reader(connection.fileno(), has_ended.set)
    with contextlib.closing(await server.listen(keys)):
        on_listening()
        tasks = [loop.create_task(call) for call in (server.maintain_rings(), is_stopped.wait(), has_ended.wait())]
        for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
            task.result()
    for process, connection in processes.items():
        if not is_stopped.is_set() and connection.poll():
            _receive_report(process, connection)
