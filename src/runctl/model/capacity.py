"""Measured rates, and what they leave to spare in a dump."""

from enum import StrEnum

from msgspec import Struct

from runctl.model.identifiers import Incarnation

CAPACITY_CONDITION_KEY = "dump_capacity"


class Resource(StrEnum):
    # Of one storage node.
    DISK = "disk"
    # Of one process: what it can send to storage, or receive as a storage node.
    NETWORK = "network"
    # Of one server: the negotiated speed of its interface, and the bytes that its cores can send and receive.
    LINK = "link"
    CPU = "cpu"
    # Of the cluster: what it saved in a drill with which it did not keep up.
    THROUGHPUT = "throughput"


class RateSample(Struct, frozen=True):
    # Seconds since the Unix epoch.
    time: float
    incarnation: Incarnation
    bytes_per_s: dict[Resource, float]


class ResourceMargin(Struct, frozen=True, kw_only=True):
    resource: Resource
    # Of the node, the server or the cluster.
    name: str
    # In a dump at the declared rates, after the loss of `lost_rack`. That is None if no loss raises it.
    required_bytes_per_s: float
    lost_rack: str | None = None
    measured_bytes_per_s: float
    # False while there are too few samples to exclude that the machine was briefly busy.
    is_confirmed: bool = True

    @property
    def margin(self) -> float:
        return self.measured_bytes_per_s / self.required_bytes_per_s

    @property
    def description(self) -> str:
        return f"{self.resource} of {self.name}"


class DrillReport(Struct, frozen=True, kw_only=True):
    # None if nothing had been measured.
    bottleneck: ResourceMargin | None
    min_ring_headroom_s: float
    # The rate of saved payload, if the drill ended with most slots behind.
    saturated_bytes_per_s: float | None = None
