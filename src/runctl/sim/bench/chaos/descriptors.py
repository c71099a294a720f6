"""Counts the open files of processes, apart from those that the cluster's size bounds.

Daemons dial each other on demand and keep the connection, so an API server gains a descriptor per agent at its first
alert. One connection in each direction between two live processes cannot be a leak. Every other descriptor can.
An etcd member gains more from each client when it becomes the leader. The client's own count includes those.
"""

import contextlib
import os
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from runctl.model.identifiers import NodeKind
from runctl.node.tcp_table import ESTABLISHED_STATE, LISTEN_STATE, TcpSocket, parse_tcp_table
from runctl.sim.processes import SimulatedProcess

# A client of etcd keeps a shared channel, an idle exclusive channel and a watch (`etcd.rpc`).
ETCD_POOL_SIZE = 3


def list_unpooled_files(processes: Iterable[SimulatedProcess]) -> dict[SimulatedProcess, Counter[str]]:
    """Return the link targets of each process's descriptors. The result omits a process that has exited."""
    sockets_by_server: dict[str, dict[str, TcpSocket]] = {}
    files: dict[SimulatedProcess, Counter[str]] = {}
    sockets: dict[SimulatedProcess, list[TcpSocket]] = {}
    for process in processes:
        with contextlib.suppress(OSError):
            links = _read_descriptor_links(process.pid)
            # Each read of a table makes the kernel scan the sockets of all namespaces.
            if (server := process.server or process.name) not in sockets_by_server:
                table = parse_tcp_table(Path(f"/proc/{process.pid}/net/tcp").read_text())
                sockets_by_server[server] = {f"socket:[{entry.inode}]": entry for entry in table}
            files[process] = Counter(links)
            sockets[process] = list(filter(None, map(sockets_by_server[server].get, links)))
    owners = {
        (entry.local_address, entry.remote_address): process
        for process, entries in sockets.items()
        for entry in entries
        if entry.state == ESTABLISHED_STATE
    }
    for process, entries in sockets.items():
        listening_ports = {entry.local_port for entry in entries if entry.state == LISTEN_STATE}
        connections: defaultdict[tuple[SimulatedProcess, bool], list[str]] = defaultdict(list)
        for entry in entries:
            if peer := owners.get((entry.remote_address, entry.local_address)):
                connections[peer, entry.local_port in listening_ports].append(f"socket:[{entry.inode}]")
        for (_, is_accepted), links in connections.items():
            pool_size = ETCD_POOL_SIZE if is_accepted and process.kind == NodeKind.ETCD else 1
            files[process] -= Counter(links[-pool_size:])
    return files


def _read_descriptor_links(pid: int) -> list[str]:
    links = []
    for name in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            links.append(os.readlink(f"/proc/{pid}/fd/{name}"))
    return links
