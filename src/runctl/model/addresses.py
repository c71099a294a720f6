"""Hosts and addresses as users write them."""

import ipaddress
import re

from runctl.model.identifiers import Address

MAX_PORT = 65535


def validate_host(host: str) -> str:
    if re.fullmatch(r"[0-9.]+|.*:.*", host):
        return str(ipaddress.ip_address(host))
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,252}", host):
        raise ValueError(f"invalid host {host[:100]!r}: expected an IP address or an ASCII host name")
    return host.lower()


def parse_address(text: str) -> Address:
    match = re.fullmatch(r"\[?(.+?)\]?:([0-9]{1,5})", text)
    if match is None or not 0 < int(match[2]) <= MAX_PORT:
        raise ValueError(f"invalid address {text[:100]!r}: expected HOST:PORT with a port from 1 to {MAX_PORT}")
    return Address(validate_host(match[1]), int(match[2]))
