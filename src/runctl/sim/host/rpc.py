"""Method calls between the simulator's processes. The sockets are private to one user, so values are pickled."""

import os
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.connection import Connection
from multiprocessing.reduction import send_handle
from pathlib import Path
from typing import Any

from runctl.api.errors import ApiError
from runctl.sim.errors import SimulationError


def call_method(connection: Connection, method_name: str, *arguments: object, passed_fd: int | None = None) -> Any:
    connection.send((method_name, arguments))
    if passed_fd is not None:
        send_handle(connection, passed_fd, 0)
    result = connection.recv()
    if isinstance(result, Exception):
        raise result
    return result


def serve_call(connection: Connection, receiver: object) -> None:
    method_name, arguments = connection.recv()
    try:
        result = getattr(receiver, method_name)(*arguments)
    except (ApiError, SimulationError) as error:
        result = error
    except Exception as error:
        traceback.print_exc()
        result = SimulationError(f"the simulator's {method_name} failed: {type(error).__name__}: {error}")
    connection.send(result)


@contextmanager
def shorten_socket_path(path: Path) -> Iterator[str]:
    """Yield an alias of `path` that fits the 107 bytes of a Unix socket address."""
    directory_fd = os.open(path.parent, os.O_PATH)
    try:
        yield f"/proc/self/fd/{directory_fd}/{path.name}"
    finally:
        os.close(directory_fd)
