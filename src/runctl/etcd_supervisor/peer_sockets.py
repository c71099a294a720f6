"""Finds the connections on which etcd still writes to a member that has vanished."""

from pathlib import Path

from runctl.node.tcp_table import ESTABLISHED_STATE, parse_tcp_table

TCP_TABLE_PATH = Path("/proc/net/tcp")


def has_stalled_connection(tcp_table: str, local_port: int) -> bool:
    """Return whether an established connection on `local_port` is retransmitting."""
    return any(
        entry.local_port == local_port and entry.state == ESTABLISHED_STATE and entry.retransmission_count > 0
        for entry in parse_tcp_table(tcp_table)
    )
