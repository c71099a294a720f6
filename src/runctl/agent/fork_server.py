"""A single-threaded copy of the agent, taken before its event loop starts, from which every monitor is forked.

A fork shares the imported modules, so a readout process starts in milliseconds and needs little memory of its own.
"""

import gc
import os
import signal
import socket
from functools import partial

from runctl.agent.launcher import AgentSettings
from runctl.agent.monitor import run_monitor
from runctl.node.main import set_process_title
from runctl.node.process_tree import fork_child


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
        socket.send_fds(self._socket, [b"\0"], [listener.fileno()])

    def close(self) -> None:
        self._socket.close()
        os.kill(self._pid, signal.SIGKILL)
        os.waitpid(self._pid, 0)

    def _serve_requests(self, settings: AgentSettings, requests: socket.socket) -> None:
        self._socket.close()
        os.setsid()
        set_process_title("fork-server", settings.server_name)
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)

        def become_monitor(listener_fd: int) -> None:
            requests.close()
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            run_monitor(settings, socket.socket(fileno=listener_fd))

        while descriptors := socket.recv_fds(requests, 1, 1)[1]:
            fork_child(partial(become_monitor, descriptors[0]))
            os.close(descriptors[0])
