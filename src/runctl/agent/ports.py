"""Allocates the named ports of a server's replicas."""

import errno
import random
import socket
from collections.abc import Iterable

from runctl.model.identifiers import Address
from runctl.transport.network import get_address_family

# Below Linux's ephemeral range, so no outgoing connection takes a port before its process has bound it.
PORT_RANGE = range(20000, 30000)
MAX_ATTEMPT_COUNT = 200


class PortAllocator:
    def __init__(self, host: str) -> None:
        self._host = host
        self.ports_by_replica: dict[str, dict[str, int]] = {}

    def allocate_ports(self, replica_name: str, port_names: Iterable[str]) -> dict[str, int]:
        """A replica keeps each of its previous ports that is still free. Raise OSError if no port is."""
        previous = self.ports_by_replica.get(replica_name, {})
        ports = self.ports_by_replica[replica_name] = {}
        for name in port_names:
            used_ports = {port for allocation in self.ports_by_replica.values() for port in allocation.values()}
            candidates = filter(None, [previous.get(name), *random.sample(PORT_RANGE, MAX_ATTEMPT_COUNT)])
            port = next((port for port in candidates if port not in used_ports and self._can_bind(port)), None)
            if port is None:
                raise OSError(errno.EADDRINUSE, f"no free port from {PORT_RANGE[0]} to {PORT_RANGE[-1]} for {name!r}")
            ports[name] = port
        return ports

    def _can_bind(self, port: int) -> bool:
        address = Address(self._host, port)
        try:
            # Without SO_REUSEADDR, because the process may not set it either.
            with socket.socket(get_address_family(address)) as probe:
                probe.bind(address)
        except OSError:
            return False
        return True
