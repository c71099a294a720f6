"""The `simulation` section of a configuration file, and the plan that each front-end process follows."""

from collections import defaultdict
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from runctl.model.identifiers import Address, SlotId, Stream
from runctl.model.names import parse_slots
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick, ceil_to_grid, to_ticks
from runctl.node.files import write_file_atomically
from runctl.sim.frontend.clock import open_clock

PLAN_FILE = "plan.json"

Rate = Annotated[float, Meta(ge=0, le=1e11)]
Duration = Annotated[float, Meta(gt=0, le=86400)]
StreamKey = tuple[SlotId, Stream]


class TrafficError(ValueError):
    """The `simulation` section is invalid, or contradicts an existing ledger."""


class Burst(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Once in each `interval_s`, at a random time, the rate is `factor` times the base rate for `duration_s`."""

    factor: Annotated[float, Meta(ge=1, le=1000)]
    duration_s: Duration
    interval_s: Duration

    def __post_init__(self) -> None:
        if self.duration_s >= self.interval_s:
            raise ValueError(f"duration_s={self.duration_s} must be less than interval_s={self.interval_s}")


class TrafficClass(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Rates are means per slot, bursts included."""

    name: str | int
    # None means every slot that no other class lists.
    slots: str | int | None = None
    reduced_bytes_per_s: Rate = 0.0
    raw_bytes_per_s: Rate = 0.0
    burst: Burst | None = None


class TrafficSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    seed: Annotated[int, Meta(ge=0, lt=2**63 - 1)] = 0
    max_fragment_bytes: Annotated[int, Meta(ge=4096, le=16 * 2**20)] = 2**20
    # The limit of the streams that triggers cut. None means the grid's interval.
    max_fragment_s: Annotated[float, Meta(ge=1e-5, le=1)] | None = None
    readout_latency_s: Annotated[float, Meta(ge=0, le=1)] = 0.0
    traffic_classes: tuple[TrafficClass, ...] = ()
    # Storage keeps no payloads, so any rate fits on one machine, and every figure is a CPU ceiling. It is off because
    # such a disk stores nothing durably, and ignores most disk faults (journal/real-rate-instrument.md).
    checksum_disks: bool = False


class InjectedBurst(Struct, frozen=True, array_like=True):
    """In [start_tick, end_tick), which is on the grid, the rate is `factor` times the mean rate."""

    start_tick: Tick
    end_tick: Tick
    factor: float


class StreamTraffic(Struct, frozen=True, kw_only=True):
    """Determines every byte that one stream carries at any tick."""

    slot: SlotId
    stream: Stream
    seed: int
    grid_ticks: int
    bytes_per_s: float
    burst: Burst | None = None
    max_fragment_bytes: int = 2**20
    max_fragment_ticks: int | None = None
    injected_bursts: tuple[InjectedBurst, ...] = ()


class FrontendPlan(Struct, frozen=True, kw_only=True):
    address: Address
    grid_ticks: int
    ring_depth_ticks: int
    streams: tuple[StreamTraffic, ...]
    latency_ticks: int = 0
    utc_offset_s: int = 0


def parse_traffic_settings(section: object) -> TrafficSettings:
    try:
        return msgspec.convert({} if section is None else section, TrafficSettings, strict=False)
    except msgspec.ValidationError as error:
        raise TrafficError(f"invalid simulation section: {str(error).replace('`$', '`simulation')}") from error


def assign_traffic_classes(spec: ClusterSpec, settings: TrafficSettings) -> dict[SlotId, TrafficClass]:
    default_classes = [traffic_class for traffic_class in settings.traffic_classes if traffic_class.slots is None]
    if len(default_classes) > 1:
        raise TrafficError(f"only one traffic class may omit slots, but {default_classes[1].name!r} is a second one")
    classes: dict[SlotId, TrafficClass] = {}
    for traffic_class in settings.traffic_classes:
        try:
            slots = [] if traffic_class.slots is None else parse_slots(str(traffic_class.slots))
        except ValueError as error:
            raise TrafficError(f"traffic class {traffic_class.name!r}: {error}") from error
        for slot in slots:
            if classes.setdefault(slot, traffic_class) is not traffic_class:
                raise TrafficError(
                    f"slot {slot} is in traffic classes {classes[slot].name!r} and {traffic_class.name!r}"
                )
    return {slot: default for default in default_classes for slot in spec.slots_by_id} | classes


def build_frontend_plans(spec: ClusterSpec, settings: TrafficSettings) -> list[FrontendPlan]:
    """Return one plan per synthetic front-end. A slot that is in no traffic class carries its declared rates."""
    classes = assign_traffic_classes(spec, settings)
    streams: dict[Address, list[StreamTraffic]] = defaultdict(list)
    max_fragment_ticks = to_ticks(settings.max_fragment_s) if settings.max_fragment_s else None
    for slot in (slot for slot in spec.slots if slot.frontend not in spec.supervised_frontends):
        traffic_class = classes.get(slot.slot)
        rates = traffic_class or slot
        streams[slot.frontend] += (
            StreamTraffic(
                slot=slot.slot,
                stream=stream,
                seed=settings.seed,
                grid_ticks=spec.grid_ticks,
                bytes_per_s=rates.raw_bytes_per_s if stream is Stream.RAW else rates.reduced_bytes_per_s,
                burst=traffic_class.burst if traffic_class else None,
                max_fragment_bytes=settings.max_fragment_bytes,
                max_fragment_ticks=max_fragment_ticks if stream is slot.dump_stream else None,
            )
            for stream in slot.declared_streams
        )
    depth_ticks = ceil_to_grid(to_ticks(spec.ring_depth_s), spec.grid_ticks)
    return [
        FrontendPlan(
            address=address,
            grid_ticks=spec.grid_ticks,
            ring_depth_ticks=depth_ticks,
            streams=tuple(traffic),
            latency_ticks=to_ticks(settings.readout_latency_s),
            utc_offset_s=spec.utc_offset_s,
        )
        for address, traffic in streams.items()
    ]


def index_traffic(plans: list[FrontendPlan]) -> dict[StreamKey, StreamTraffic]:
    return {(traffic.slot, traffic.stream): traffic for plan in plans for traffic in plan.streams}


def read_plan(frontend_directory: Path) -> FrontendPlan:
    return msgspec.json.decode((frontend_directory / PLAN_FILE).read_bytes(), type=FrontendPlan)


def read_plans(directory: Path) -> list[FrontendPlan]:
    return [read_plan(path.parent) for path in directory.glob(f"*/{PLAN_FILE}")]


def prepare_frontends(spec: ClusterSpec, settings: TrafficSettings, directory: Path) -> dict[Address, Path]:
    """Create the shared clock and one directory per front-end under `directory`. A second call may add slots."""
    return write_plans(build_frontend_plans(spec, settings), directory)


def write_plans(plans: list[FrontendPlan], directory: Path) -> dict[Address, Path]:
    previous_traffic = index_traffic(read_plans(directory))

    def keep_bursts(traffic: StreamTraffic) -> StreamTraffic:
        previous = previous_traffic.get((traffic.slot, traffic.stream), traffic)
        return replace(traffic, injected_bursts=previous.injected_bursts)

    plans = [replace(plan, streams=tuple(map(keep_bursts, plan.streams))) for plan in plans]
    for key, traffic in index_traffic(plans).items():
        if previous_traffic.get(key, traffic) != traffic:
            raise TrafficError(
                f"the traffic of slot {traffic.slot} differs from the one recorded in {directory}, which would "
                "invalidate the audit; restore the seed and rates, or start a new cluster in a new directory"
            )
    directory.mkdir(parents=True, exist_ok=True)
    frontend_directories = {}
    for plan in plans:
        frontend_directory = directory / f"frontend-{plan.address.host}-{plan.address.port}"
        frontend_directory.mkdir(parents=True, exist_ok=True)
        open_clock(directory, plan.utc_offset_s)
        write_file_atomically(frontend_directory / PLAN_FILE, msgspec.json.encode(plan))
        frontend_directories[plan.address] = frontend_directory
    return frontend_directories
