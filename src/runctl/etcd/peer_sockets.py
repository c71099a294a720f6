"""Finds the connections on which etcd still writes to a member that has vanished."""

from pathlib import Path

TCP_TABLE_PATH = Path("/proc/net/tcp")
ESTABLISHED_STATE = "01"


def has_stalled_connection(tcp_table: str, local_port: int) -> bool:
    """Return whether an established connection on `local_port` is retransmitting."""
    return any(
        int(local_address.partition(":")[2], 16) == local_port and state == ESTABLISHED_STATE and int(timeouts, 16) > 0
        for _, local_address, _, state, _, _, timeouts, *_ in map(str.split, tcp_table.splitlines()[1:])
    )
