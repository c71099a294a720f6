"""When a reply reached this machine, however much later the program read it."""

import socket
import struct
import sys
import time

import httpx

# `tcpi_last_data_recv` in Linux's `struct tcp_info`: the milliseconds since the connection last received data.
_LAST_DATA_FIELD = struct.Struct("=52xI")
# The kernel counts that time in timer interrupts, which are at most this far apart.
_RESOLUTION_S = 0.01


def measure_arrival_time(response: httpx.Response) -> float:
    """Return a monotonic time by which `response` had arrived. It is the present time if the kernel cannot say.

    Later data on the same connection only makes the result later.
    """
    stream = response.extensions.get("network_stream")
    idle_ms = 0
    if sys.platform == "linux" and stream and (connection := stream.get_extra_info("socket")):
        try:
            (idle_ms,) = _LAST_DATA_FIELD.unpack(
                connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_FIELD.size)
            )
        except (OSError, struct.error):
            idle_ms = 0
    return time.monotonic() - max(0.0, idle_ms / 1000 - _RESOLUTION_S)
