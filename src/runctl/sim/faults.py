"""What a fault is, and which servers and front-ends a target selects."""

from collections.abc import Sequence
from enum import StrEnum
from typing import TypedDict

import msgspec

from runctl.api.errors import BadInputError, NotFoundError
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec

FRONTEND_KIND = "frontend"
ALL_SERVERS = "all"
MAX_DURATION_S = 86400
MAX_CLOCK_STEP_S = 1e9
MIN_BYTES_PER_S = 1000
MIN_CPU_PERCENT = 1


class FaultKind(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    POWER_LOSS = "power-loss"
    NETWORK_PARTITION = "network-partition"
    PACKET_LOSS = "packet-loss"
    SLOW_LINK = "slow-link"
    CLOCK_STEP = "clock-step"
    SLOW_DISK = "slow-disk"
    FAILING_DISK = "failing-disk"
    FULL_DISK = "full-disk"
    WIPE_DISK = "wipe-disk"
    SNAPSHOT_DISK = "snapshot-disk"
    ROLLBACK_DISK = "rollback-disk"
    CORRUPT_DISK = "corrupt-disk"
    FRONTEND_DOWN = "frontend-down"
    FRONTEND_CLOCK = "frontend-clock"
    FRONTEND_LINK_DOWN = "frontend-link-down"
    FRONTEND_CORRUPT = "frontend-corrupt"
    SLOW_CPU = "slow-cpu"


class Direction(StrEnum):
    """The packets that a network fault drops, as seen from its target."""

    BOTH = "both"
    INBOUND = "inbound"
    OUTBOUND = "outbound"


class Corruption(StrEnum):
    """What is wrong in a front-end's replies."""

    PAYLOAD_CHECKSUM = "payload-checksum"
    CHUNK_CHECKSUM = "chunk-checksum"
    REPLY_TYPE = "reply-type"


FRONTEND_REPLY_KINDS = (FaultKind.FRONTEND_CLOCK, FaultKind.FRONTEND_LINK_DOWN, FaultKind.FRONTEND_CORRUPT)
FRONTEND_KINDS = (FaultKind.FRONTEND_DOWN, *FRONTEND_REPLY_KINDS)
HALTING_KINDS = (FaultKind.KILL, FaultKind.POWER_LOSS, FaultKind.FRONTEND_DOWN)
NETWORK_KINDS = (FaultKind.NETWORK_PARTITION, FaultKind.PACKET_LOSS)
DISK_CALL_KINDS = (FaultKind.SLOW_DISK, FaultKind.FAILING_DISK, FaultKind.FULL_DISK)
DISK_CONTENT_KINDS = (FaultKind.WIPE_DISK, FaultKind.SNAPSHOT_DISK, FaultKind.ROLLBACK_DISK, FaultKind.CORRUPT_DISK)
_KINDS_BY_OPTION = {
    "direction": NETWORK_KINDS,
    "peers": NETWORK_KINDS,
    "loss_percent": (FaultKind.PACKET_LOSS,),
    "offset_s": (FaultKind.CLOCK_STEP, FaultKind.FRONTEND_CLOCK),
    "rate": (FaultKind.FRONTEND_CLOCK,),
    "slots": (FaultKind.FRONTEND_LINK_DOWN, FaultKind.FRONTEND_CORRUPT),
    "corruption": (FaultKind.FRONTEND_CORRUPT,),
    "cpu_percent": (FaultKind.SLOW_CPU,),
    "delay_s": (FaultKind.SLOW_DISK,),
    "bytes_per_s": (FaultKind.SLOW_DISK, FaultKind.SLOW_LINK),
    "free_bytes": (FaultKind.FULL_DISK,),
    "duration_s": tuple(kind for kind in FaultKind if kind not in DISK_CONTENT_KINDS),
}


class Fault(msgspec.Struct, frozen=True, kw_only=True):
    kind: FaultKind
    # All targets fail together, and each can be restored by itself.
    targets: tuple[str, ...]
    # The fault ends by itself after this time.
    duration_s: float | None = None
    direction: Direction = Direction.BOTH
    # Only traffic with these targets is dropped. Empty means all traffic.
    peers: tuple[str, ...] = ()
    loss_percent: float = 1.0
    offset_s: float = 3600.0
    # Added to every sync.
    delay_s: float = 1.0
    # The rate at which a slow disk syncs appended bytes, or that a slow link carries each way. None is unlimited.
    bytes_per_s: float | None = None
    # The space that is left on a full disk.
    free_bytes: int = 0
    # The seconds that a front-end's clock counts in one second.
    rate: float = 1.0
    # Empty means every slot of the front-end.
    slots: tuple[int, ...] = ()
    corruption: Corruption = Corruption.PAYLOAD_CHECKSUM
    cpu_percent: float = 10.0


class FaultOptions(TypedDict, total=False):
    """The optional fields of `Fault`, as keyword arguments."""

    duration_s: float
    direction: Direction | str
    peers: Sequence[str]
    loss_percent: float
    offset_s: float
    delay_s: float
    bytes_per_s: float
    free_bytes: int
    rate: float
    slots: Sequence[int]
    corruption: Corruption | str
    cpu_percent: float


def build_fault(kind: str, targets: Sequence[str], options: FaultOptions) -> Fault:
    if kind not in list(FaultKind):
        raise BadInputError(f"unknown fault {kind!r}: expected one of {', '.join(FaultKind)}")
    if not targets:
        raise BadInputError(f"the fault {kind} needs a target")
    for option in options:
        if kind not in _KINDS_BY_OPTION.get(option, ()):
            raise BadInputError(f"the fault {kind} has no option {option}")
    if kind == FaultKind.SLOW_LINK and "bytes_per_s" not in options:
        raise BadInputError(f"the fault {kind} needs the option bytes_per_s; pass --bytes-per-s")
    # A clock that drifts or stops does not also jump by default.
    defaults = {"offset_s": 0.0} if "rate" in options else {}
    defaults |= {"delay_s": 0.0} if "bytes_per_s" in options else {}
    fault = msgspec.convert({"kind": kind, "targets": targets, **defaults, **options}, Fault)
    ranges = {
        "duration_s": (0, MAX_DURATION_S),
        "loss_percent": (0, 100),
        "offset_s": (-MAX_CLOCK_STEP_S, MAX_CLOCK_STEP_S),
        "delay_s": (0, MAX_DURATION_S),
        "bytes_per_s": (MIN_BYTES_PER_S, 1e12),
        "free_bytes": (0, 2**60),
        "rate": (0, 100),
        "cpu_percent": (MIN_CPU_PERCENT, 100),
    }
    for option, (minimum, maximum) in ranges.items():
        value = getattr(fault, option)
        if value is not None and not minimum <= value <= maximum:
            raise BadInputError(f"{option}={value} must be between {minimum:g} and {maximum:g}")
    return fault


def list_process_targets(spec: ClusterSpec, *kinds: NodeKind) -> list[str]:
    return [f"process/{node.name}" for kind in kinds for node in spec.list_nodes(kind)]


def select_servers(spec: ClusterSpec, target: str) -> list[str]:
    if target == ALL_SERVERS:
        return list(spec.servers_by_name)
    scope, _, name = target.partition("/")
    if scope not in ("site", "row", "rack", "server") or not name:
        raise BadInputError(
            f"invalid target {target!r}: expected site/NAME, row/NAME, rack/NAME, server/NAME, process/NAME, "
            f"module/NAME or {ALL_SERVERS}"
        )
    group_names = {server.name: getattr(server, "name" if scope == "server" else scope) for server in spec.servers}
    if name not in group_names.values():
        raise NotFoundError.from_name(scope, name, sorted(set(filter(None, group_names.values()))))
    return [server_name for server_name, group_name in group_names.items() if group_name == name]
