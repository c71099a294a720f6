"""A single-threaded copy of the agent, taken before its event loop starts, from which monitors and checks are forked.

A fork shares the imported modules, so a readout process starts in milliseconds and needs little memory of its own.
"""

import gc
import os
import signal
import socket
from collections.abc import Callable
from functools import partial

from runctl.agent.check_process import serve_check
from runctl.agent.launcher import AgentSettings
from runctl.agent.monitor import run_monitor
from runctl.node.main import set_process_title
from runctl.node.process_tree import fork_child

START_MONITOR = b"m"
START_CHECK = b"c"


class ForkServer:
    def __init__(self, settings: AgentSettings) -> None:
        self._socket, child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        # A collection in a child would write to, and so copy, the page of every inherited object.
        gc.freeze()
        with child_socket:
            self._pid = fork_child(lambda: self._serve_requests(settings, child_socket))
        self._socket.setblocking(False)

    def fileno(self) -> int:
        """The descriptor becomes readable only when the fork server has exited."""
        return self._socket.fileno()

    def start_monitor(self, listener: socket.socket) -> None:
        socket.send_fds(self._socket, [START_MONITOR], [listener.fileno()])

    def start_check(self) -> socket.socket:
        """Return a connection to a new check process."""
        agent_end, check_end = socket.socketpair()
        with agent_end, check_end:
            socket.send_fds(self._socket, [START_CHECK], [check_end.fileno()])
            return agent_end.dup()

    def close(self) -> None:
        self._socket.close()
        os.kill(self._pid, signal.SIGKILL)
        os.waitpid(self._pid, 0)

    def _serve_requests(self, settings: AgentSettings, requests: socket.socket) -> None:
        self._socket.close()
        os.setsid()
        set_process_title("fork-server", settings.server_name)
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)

        entry_points: dict[bytes, Callable[[socket.socket], None]] = {
            START_MONITOR: partial(run_monitor, settings),
            START_CHECK: serve_check,
        }

        def run_child(request: bytes, descriptor: int) -> None:
            requests.close()
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            entry_points[request](socket.socket(fileno=descriptor))

        while (message := socket.recv_fds(requests, 1, 1))[1]:
            request, [descriptor], *_ = message
            fork_child(partial(run_child, request, descriptor))
            os.close(descriptor)
