"""Gives each simulated server an IPv4 address of its own, in a private network or on the loopback interface."""

import copy
import random
from ipaddress import IPv4Address, IPv4Network

import psutil

from runctl.sim.documents import Document, iterate_frontends, iterate_servers

# The address from which the caller's connections enter the private network.
HUB_HOST = "10.255.255.254"
PRIVATE_SUBNET = IPv4Network("10.254.0.0/16")
_LOOPBACK_PREFIX_LENGTH = 20
_HOST_KEYS = ("host", "data_host")


def choose_loopback_subnet() -> IPv4Network:
    """Return a random part of 127.0.0.0/8 in which no socket is bound."""
    bound_hosts = {"127.0.0.1", *(entry.laddr[0] for entry in psutil.net_connections("inet4") if entry.laddr)}
    used_subnets = {IPv4Network((host, _LOOPBACK_PREFIX_LENGTH), strict=False) for host in bound_hosts}
    subnets = IPv4Network("127.0.0.0/8").subnets(new_prefix=_LOOPBACK_PREFIX_LENGTH)
    return random.SystemRandom().choice([subnet for subnet in subnets if subnet not in used_subnets])


def assign_addresses(document: Document, subnet: IPv4Network) -> Document:
    """Return a copy of the valid `document` in which hosts from `subnet` replace those that cannot be simulated.

    Those are names, addresses that several servers share, and addresses of the wrong kind of network.
    """
    document = copy.deepcopy(document)
    servers, frontends = list(iterate_servers(document)), list(iterate_frontends(document))
    frontend_addresses = [frontend["address"].rpartition(":") for frontend in frontends]
    declared_hosts = {server.get(key) for server in servers for key in _HOST_KEYS}
    declared_hosts |= {host for host, _, _ in frontend_addresses}
    free_hosts = (host for host in map(str, subnet.hosts()) if host not in declared_hosts)
    server_hosts: set[str] = set()
    for server in servers:
        for key in filter(server.get, _HOST_KEYS):
            if server[key] in server_hosts or not is_host_usable(server[key], subnet):
                server[key] = next(free_hosts)
            server_hosts.add(server[key])
    replacements: dict[str, str] = {}
    hosts_by_name = {str(server["name"]): server["host"] for server in servers}
    for frontend, (host, _, port) in zip(frontends, frontend_addresses, strict=True):
        if frontend.get("command") or frontend.get("udp"):
            # A simulated server has no interface for the detector.
            frontend["address"] = f"{hosts_by_name[str(frontend['server'])]}:{port}"
            for udp_port in frontend.get("udp", ()):
                udp_port.pop("host", None)
            continue
        if host not in replacements:
            replacements[host] = host if is_host_usable(host, subnet) and host not in server_hosts else next(free_hosts)
        frontend["address"] = f"{replacements[host]}:{port}"
    return document


def is_host_usable(host: str, subnet: IPv4Network) -> bool:
    try:
        address = IPv4Address(host)
    except ValueError:
        return False
    if subnet.is_loopback:
        return address in subnet
    is_special = address.is_loopback or address.is_multicast or address.is_unspecified or address.is_reserved
    return not is_special and host != HUB_HOST
