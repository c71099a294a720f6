"""Loopback addresses that no other test on this machine uses."""

import errno
import itertools
import socket

RESERVATION_HOST_NUMBER, RESERVATION_PORT = 254, 7299

_subnets = (f"127.{second}.{third}" for second, third in itertools.product(range(128, 192), range(256)))
_reservations = []


def reserve_loopback_subnet():
    """Return the first three octets of a /24. A bound socket reserves it until this process exits.

    No subnet is returned twice, so a daemon that outlives one test cannot hold a port of the next.
    """
    reservation = socket.socket(type=socket.SOCK_DGRAM)
    for subnet in _subnets:
        try:
            reservation.bind((f"{subnet}.{RESERVATION_HOST_NUMBER}", RESERVATION_PORT))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
        else:
            _reservations.append(reservation)
            return subnet
    raise RuntimeError("all subnets of 127.128.0.0/10 are reserved")


def reserve_loopback_host():
    """Every port below the ephemeral range is free on the returned address."""
    return f"{reserve_loopback_subnet()}.1"
