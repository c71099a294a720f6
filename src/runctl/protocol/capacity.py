"""Measurements of disks, networks and CPUs, and the question of what they leave to spare."""

from runctl.model.capacity import Resource, ResourceMargin
from runctl.model.chunks import Blob
from runctl.model.identifiers import Address
from runctl.protocol.base import Done, Message, Request

LINK_CHECK_TIMEOUT_S = 0.7


class MeasuredRates(Message):
    bytes_per_s: dict[Resource, float]


class MeasureRates(Request[MeasuredRates]):
    """From a cell's controller to a readout process or storage node."""

    required_bytes_per_s: float
    # The storage nodes to send to.
    peers: list[Address]


class DiscardData(Request[Done]):
    data: Blob


class UnreachableAddresses(Message):
    addresses: list[Address]


class CheckLinks(Request[UnreachableAddresses]):
    """From a cell's controller to a readout process, which connects to each address once."""

    frontends: list[Address]
    storage_nodes: list[Address]


class FailedReadoutList(Message):
    nodes: list[str]


class GetFailedReadouts(Request[FailedReadoutList]):
    """To a cell's controller: its readout processes that are down, or cut off from a front-end or from storage."""


class MarginList(Message):
    # The lowest first.
    margins: list[ResourceMargin]


class GetMargins(Request[MarginList]):
    pass
