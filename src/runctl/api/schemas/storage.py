"""Disks, drains and lost storage servers."""

from runctl.api.schemas.base import CommandRequest, NormalizedName, ResponseModel, UserText


class DiskInfo(ResponseModel):
    """`kind` is storage or archiver. `time_to_full_s` assumes the current write rate, and that nothing is freed.

    While a server does not answer, its rate and times are null, and its sizes are the last that it reported.
    """

    # The server's name, followed by "@" and the path for an entry of its `disks`.
    name: str
    server: str
    path: str
    site: str
    rack: str
    kind: str
    state: str
    capacity_bytes: int
    used_bytes: int
    free_bytes: int
    dump_reserve_bytes: int
    backlog_bytes: int
    write_bytes_per_s: float | None
    time_to_full_s: float | None
    sync_latency_s: float | None


class CapacityInfo(ResponseModel):
    """`resource` is disk, network, link, cpu or throughput. `margin` is the measured rate over the required one.

    The required rate is that of a dump at the declared rates after the loss of `lost_rack`, the worst for the resource.
    """

    resource: str
    name: str
    margin: float
    measured_bytes_per_s: float
    required_bytes_per_s: float
    lost_rack: str | None


class ServerRequest(CommandRequest):
    server: NormalizedName
    reason: UserText = ""


class DrainInfo(ResponseModel):
    """`state` is in_service, pending, draining or drained. `blockers` say why the server cannot be rebooted yet."""

    server: str
    state: str
    can_reboot: bool = False
    blockers: list[str] = []
    # The replicas that are still placed on a draining or drained server.
    remaining_processes: list[str] = []
    # The redundancy that the cluster lacks without this server. Only `GET /drains/SERVER` has it, also before a drain.
    warnings: list[str] = []


class LossDeclaration(ResponseModel):
    """`affected_slots` had ticks that no reachable server was known to hold."""

    server: str
    affected_slots: list[int]
