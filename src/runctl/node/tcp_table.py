"""Parses the kernel's table of the TCP sockets in a network namespace, /proc/PID/net/tcp."""

from typing import NamedTuple

ESTABLISHED_STATE = "01"
LISTEN_STATE = "0A"


class TcpSocket(NamedTuple):
    # Both are HOST:PORT in hexadecimal.
    local_address: str
    remote_address: str
    state: str
    retransmission_count: int
    inode: int

    @property
    def local_port(self) -> int:
        return int(self.local_address.partition(":")[2], 16)


def parse_tcp_table(text: str) -> list[TcpSocket]:
    return [
        TcpSocket(local, remote, state, int(retransmissions, 16), int(inode))
        for _, local, remote, state, _, _, retransmissions, _, _, inode, *_ in map(str.split, text.splitlines()[1:])
    ]
