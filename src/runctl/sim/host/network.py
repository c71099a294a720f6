"""One network namespace for each host, joined by veth pairs to a routing hub. No route leads outside.

Run as a program, this module exits with 0 if the machine permits all of that.
"""

import asyncio
import os
import socket
from collections.abc import Iterable, Mapping
from pathlib import Path

from pyroute2 import AsyncIPRoute, NetlinkError
from pyroute2.netlink.rtnl import TC_H_ROOT

from runctl.sim.addresses import HUB_HOST
from runctl.sim.errors import SimulationError
from runctl.sim.host.firewall import Endpoint, Flow, add_drop_rules
from runctl.sim.host.linux import CLONE_NEWNET, call_libc, create_user_namespace

_LOOPBACK_INDEX = 1
# Every link is point-to-point, so all interfaces can have the same address.
_MAC_ADDRESS = "02:00:00:00:00:01"
_FRAME_BYTES = 1514
# The kernel's token bucket filter takes its rate as a 32-bit number.
_MAX_LINK_BYTES_PER_S = 2**32 - 1
# A link of limited rate sends this much of its rate at once. Like a switch port, it drops what exceeds its queue.
_LINK_BURST_S = 0.005
_LINK_QUEUE_S = 0.05
_MIN_LINK_QUEUE_BYTES = 16 * _FRAME_BYTES


class PrivateNetwork:
    def __init__(self) -> None:
        """Move the calling process, which must have only one thread, into a new hub."""
        create_user_namespace()
        self._hub_fd = _enter_new_namespace()
        self.namespace_fds: dict[str, int] = {}
        self._link_indexes: dict[str, int] = {}
        self._link_rates: dict[str, float | None] = {}
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        asyncio.run(self._configure_hub())

    def add_hosts(self, hosts: Iterable[str]) -> None:
        asyncio.run(self._connect_hosts(sorted(set(hosts) - self.namespace_fds.keys())))

    def add_aliases(self, hosts_by_alias: Mapping[str, str]) -> None:
        """Give existing hosts a second address."""
        for alias, host in hosts_by_alias.items():
            if alias not in self._link_indexes:
                asyncio.run(self._add_alias(alias, host))

    def set_link_rate(self, host: str, bytes_per_s: float | None) -> None:
        """Limit each direction of the link of `host` to `bytes_per_s`, headers included. None removes the limit."""
        if bytes_per_s == self._link_rates.get(host):
            return
        try:
            asyncio.run(self._limit_both_directions(host, bytes_per_s))
        except NetlinkError as error:
            raise SimulationError(f"limiting the rate of {host} failed: {error}; load the module sch_tbf") from error
        self._link_rates[host] = bytes_per_s

    async def _limit_both_directions(self, host: str, bytes_per_s: float | None) -> None:
        await _limit_send_rate(self._link_indexes[host], bytes_per_s)
        call_libc("setns", self.namespace_fds[host], CLONE_NEWNET)
        try:
            await _limit_send_rate(socket.if_nametoindex("eth0"), bytes_per_s)
        finally:
            call_libc("setns", self._hub_fd, CLONE_NEWNET)

    async def _add_alias(self, alias: str, host: str) -> None:
        self._link_indexes[alias] = self._link_indexes[host]
        async with AsyncIPRoute(groups=0) as hub:
            await hub.route("add", dst=f"{alias}/32", oif=self._link_indexes[host], scope="link")
        call_libc("setns", self.namespace_fds[host], CLONE_NEWNET)
        try:
            async with AsyncIPRoute(groups=0) as namespace:
                await namespace.addr("add", index=socket.if_nametoindex("eth0"), address=alias, prefixlen=32)
        finally:
            call_libc("setns", self._hub_fd, CLONE_NEWNET)

    async def _configure_hub(self) -> None:
        async with AsyncIPRoute(groups=0) as hub:
            await hub.link("set", index=_LOOPBACK_INDEX, state="up")
            await hub.addr("add", index=_LOOPBACK_INDEX, address=HUB_HOST, prefixlen=32)

    async def _connect_hosts(self, hosts: list[str]) -> None:
        async with AsyncIPRoute(groups=0) as hub:
            await hub.setup_endpoint()
            for host in hosts:
                # Tunnel drivers add devices to every namespace, which take the lowest indexes.
                index = self._link_indexes[host] = 100 + len(self.namespace_fds)
                self.namespace_fds[host] = _enter_new_namespace()
                try:
                    # A netlink socket stays in the namespace in which it was opened.
                    peer = {"ifname": "eth0", "address": _MAC_ADDRESS, "net_ns_fd": self.namespace_fds[host]}
                    await hub.link(
                        "add", ifname=f"veth{index}", index=index, address=_MAC_ADDRESS, kind="veth", peer=peer
                    )
                    await _activate_link(hub, index, host)
                    await _configure_host(host)
                    await hub.route("add", dst=f"{host}/32", oif=index, scope="link")
                finally:
                    call_libc("setns", self._hub_fd, CLONE_NEWNET)


async def _configure_host(host: str) -> None:
    async with AsyncIPRoute(groups=0) as namespace:
        index = socket.if_nametoindex("eth0")
        await namespace.link("set", index=_LOOPBACK_INDEX, state="up")
        await namespace.addr("add", index=index, address=host, prefixlen=32)
        await _activate_link(namespace, index, HUB_HOST)
        await namespace.route("add", dst="0.0.0.0/0", gateway=HUB_HOST, oif=index, flags=["onlink"])


async def _activate_link(namespace: AsyncIPRoute, index: int, peer_host: str) -> None:
    await namespace.link("set", index=index, state="up")
    # Dynamic entries would overflow the neighbour table: all namespaces share it, and its default limit is 1,024.
    await namespace.neigh("add", ifindex=index, dst=peer_host, lladdr=_MAC_ADDRESS, state="permanent")


async def _limit_send_rate(interface_index: int, bytes_per_s: float | None) -> None:
    async with AsyncIPRoute(groups=0) as namespace:
        if bytes_per_s is None:
            await namespace.tc("del", index=interface_index, parent=TC_H_ROOT)
            return
        rate = min(round(bytes_per_s), _MAX_LINK_BYTES_PER_S)
        burst_bytes = max(round(rate * _LINK_BURST_S), 2 * _FRAME_BYTES)
        queue_bytes = max(round(rate * _LINK_QUEUE_S), _MIN_LINK_QUEUE_BYTES)
        await namespace.tc("replace", "tbf", interface_index, rate=rate, burst=burst_bytes, limit=queue_bytes)


def _enter_new_namespace() -> int:
    call_libc("unshare", CLONE_NEWNET)
    if (ipv6_switch := Path("/proc/sys/net/ipv6/conf/default/disable_ipv6")).exists():
        ipv6_switch.write_text("1")
    return os.open("/proc/self/ns/net", os.O_RDONLY)


if __name__ == "__main__":
    PrivateNetwork().add_hosts(["10.0.0.1"])
    add_drop_rules("probe", [Flow({Endpoint("10.0.0.1")}, {Endpoint(HUB_HOST)})], ["10.0.0.1", HUB_HOST], 1.0)
