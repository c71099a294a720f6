"""The built-in cluster sizes, as configuration documents."""

import random
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from runctl.api.errors import BadInputError
from runctl.model.cells import MAX_CELL_SLOT_COUNT
from runctl.model.health import format_slots
from runctl.model.ticks import to_ticks
from runctl.sim.documents import Document, apply_overrides

BUSY_SLOT_FRACTION = 0.02
BUSY_RATE_FACTOR = 10
RAW_RATE_FACTOR = 10
FRONTEND_PORT = 7300
CONTROLLER_COUNT = 3
SERVERS_PER_SURFACE_RACK = 10
PRODUCTION_DISK_COUNT = 12
REAL_RAW_BYTES_PER_S = 1_700_000_000
REAL_SLOT_COUNT = 6
REAL_RATE_RACK_COUNT = 4
SLOW_SLOTS_PER_PROCESS = 2
SLOW_REDUCED_BYTES_PER_S = 100_000


@dataclass(frozen=True, kw_only=True)
class Profile:
    name: str
    # The number of servers in each underground rack.
    rack_sizes: tuple[int, ...]
    racks_per_row: int | None = None
    surface_server_count: int
    slot_capacity: int
    slot_count: int
    module_count: int = 1
    frontends_per_module: int = 1
    storage_nodes_per_rack: int = 2
    # The real detector's hardware: a process per slot, many disks, a data network, servers of its own for the control
    # plane, and each front-end cabled to one server per rack.
    has_production_hardware: bool = False
    disk_count: int = PRODUCTION_DISK_COUNT
    # None means one process per slot of `slot_capacity`.
    readout_process_count: int | None = None
    # If positive, the first slot of each front-end has this steady raw rate, and no slot bursts.
    fast_bytes_per_s: int = 0
    etcd_member_count: int = 3
    archiver_count: int
    # The payload of all reduced streams together.
    run_bytes_per_s: float
    trigger_replica_count: int = 0
    monitor_replica_count: int = 0
    # Both are longer than the default only so that many servers or slots fit on one machine.
    flush_interval_s: float | None = None
    grid_s: float | None = None
    seed: int = 1


def define_real_rate_profile(fast_slot_count: int, fast_bytes_per_s: int) -> Profile:
    """Each rack has one server that can take all fast slots, with a readout process and a disk for each."""
    slow_slot_count = REAL_RATE_RACK_COUNT * fast_slot_count * SLOW_SLOTS_PER_PROCESS
    return Profile(
        name="real-rate",
        rack_sizes=(1,) * REAL_RATE_RACK_COUNT,
        surface_server_count=0,
        slot_capacity=fast_slot_count * (SLOW_SLOTS_PER_PROCESS + 3),
        slot_count=fast_slot_count + slow_slot_count,
        frontends_per_module=fast_slot_count,
        has_production_hardware=True,
        disk_count=fast_slot_count,
        readout_process_count=fast_slot_count,
        fast_bytes_per_s=fast_bytes_per_s,
        # An archiver would write the payloads that the checksum disks omit.
        archiver_count=0,
        run_bytes_per_s=(fast_slot_count + slow_slot_count) * SLOW_REDUCED_BYTES_PER_S,
    )


PROFILES = {
    profile.name: profile
    for profile in (
        Profile(
            name="small",
            rack_sizes=(3,) * 4,
            surface_server_count=2,
            slot_capacity=3,
            slot_count=24,
            module_count=2,
            archiver_count=2,
            run_bytes_per_s=0.5e6,
            trigger_replica_count=2,
            monitor_replica_count=1,
        ),
        Profile(
            name="lab",
            rack_sizes=(12,) * 9 + (2,),
            surface_server_count=30,
            slot_capacity=8,
            slot_count=600,
            module_count=4,
            frontends_per_module=3,
            etcd_member_count=5,
            archiver_count=6,
            run_bytes_per_s=10e6,
            trigger_replica_count=204,
            monitor_replica_count=60,
        ),
        Profile(
            name="large",
            rack_sizes=(12,) * 80,
            racks_per_row=8,
            flush_interval_s=0.5,
            surface_server_count=120,
            slot_capacity=8,
            slot_count=6000,
            module_count=8,
            frontends_per_module=3,
            etcd_member_count=5,
            archiver_count=8,
            run_bytes_per_s=5e6,
            trigger_replica_count=1640,
            monitor_replica_count=240,
        ),
        Profile(
            name="production",
            rack_sizes=(12,) * 10,
            surface_server_count=30,
            slot_capacity=8,
            slot_count=600,
            module_count=4,
            frontends_per_module=3,
            has_production_hardware=True,
            etcd_member_count=5,
            archiver_count=30,
            run_bytes_per_s=5e6,
        ),
        # The cheapest cluster that survives any two racks, etcd's quorum included.
        Profile(
            name="six-racks",
            rack_sizes=(2,) * 6,
            surface_server_count=2,
            slot_capacity=4,
            slot_count=24,
            module_count=2,
            storage_nodes_per_rack=1,
            etcd_member_count=5,
            archiver_count=2,
            run_bytes_per_s=0.5e6,
        ),
        # The cheapest cluster that has two cells. Each gets one module, and one server of each rack.
        Profile(
            name="two-cells",
            rack_sizes=(2,) * 8,
            racks_per_row=2,
            flush_interval_s=0.25,
            grid_s=0.25,
            surface_server_count=2,
            slot_capacity=96,
            slot_count=MAX_CELL_SLOT_COUNT + 2,
            module_count=2,
            archiver_count=2,
            run_bytes_per_s=0.25e6,
        ),
        Profile(
            name="peer",
            rack_sizes=(4,) * 3,
            surface_server_count=0,
            slot_capacity=16,
            slot_count=120,
            frontends_per_module=2,
            archiver_count=0,
            run_bytes_per_s=0.5e6,
        ),
        define_real_rate_profile(REAL_SLOT_COUNT, REAL_RAW_BYTES_PER_S),
    )
}


def get_profile(name: str) -> Profile:
    if name not in PROFILES:
        raise BadInputError(f"unknown profile {name!r}: expected one of {', '.join(PROFILES)}")
    return PROFILES[name]


def build_profile(profile: str | Profile, overrides: Mapping[str, Any] | None = None) -> Document:
    """Return the configuration of `profile`. `overrides` maps dotted keys, such as "dump.duration_s", to values."""
    if isinstance(profile, str):
        profile = get_profile(profile)
    busy_class, busy_slots, typical_rate = _plan_traffic(profile)
    modules = _build_modules(profile, busy_slots, busy_class, typical_rate)
    build_racks = _build_production_racks if profile.has_production_hardware else _build_underground_racks
    sites = {"underground": build_racks(profile), "surface": _build_surface_racks(profile)}
    document = {
        "name": profile.name,
        "ring_depth_s": 10,
        **({"flush_interval_s": profile.flush_interval_s} if profile.flush_interval_s else {}),
        **({"grid_ticks": to_ticks(profile.grid_s)} if profile.grid_s else {}),
        "replica_count": 2,
        "dump": {"pretrigger_s": 5, "duration_s": 100},
        "sites": [{"name": name, "racks": racks} for name, racks in sites.items() if racks],
        "modules": modules,
        "partitions": [{"name": "main", "modules": [module["name"] for module in modules]}],
        "processes": _build_processes(profile),
        "simulation": {
            "seed": profile.seed,
            "traffic_classes": [
                {"name": "busy", "slots": format_slots(busy_slots), **busy_class},
                {"name": "typical", **_build_rates(typical_rate)},
            ],
            **({"checksum_disks": True} if profile.fast_bytes_per_s else {}),
        },
    }
    return apply_overrides(document, overrides or {})


def _plan_traffic(profile: Profile) -> tuple[Document, set[int], int]:
    """Return the busy slots' traffic, those slots, and the reduced rate of each other slot."""
    if profile.fast_bytes_per_s:
        typical_rate = round(profile.run_bytes_per_s / profile.slot_count)
        busy_slots = set(range(0, profile.slot_count, profile.slot_count // profile.frontends_per_module))
        return _build_rates(typical_rate) | {"raw_bytes_per_s": profile.fast_bytes_per_s}, busy_slots, typical_rate
    busy_count = max(1, round(BUSY_SLOT_FRACTION * profile.slot_count))
    busy_slots = set(random.Random(profile.seed).sample(range(profile.slot_count), busy_count))
    typical_rate = round(profile.run_bytes_per_s / (profile.slot_count + (BUSY_RATE_FACTOR - 1) * busy_count))
    burst = {"factor": 3, "duration_s": 0.5, "interval_s": 5}
    return _build_rates(BUSY_RATE_FACTOR * typical_rate) | {"burst": burst}, busy_slots, typical_rate


def _build_rates(reduced_bytes_per_s: int) -> Document:
    return {"reduced_bytes_per_s": reduced_bytes_per_s, "raw_bytes_per_s": RAW_RATE_FACTOR * reduced_bytes_per_s}


def _build_underground_racks(profile: Profile) -> list[Document]:
    rack_count = len(profile.rack_sizes)
    # Control roles go to distinct racks, and to distinct power rows where there are rows.
    control_racks = range(1, rack_count + 1, profile.racks_per_row or 1)
    api_racks = control_racks[-2 if profile.surface_server_count else -3 :]
    racks = []
    for rack_number, server_count in enumerate(profile.rack_sizes, start=1):
        roles = [["storage"] if index < profile.storage_nodes_per_rack else [] for index in range(server_count)]
        if rack_number in control_racks[:CONTROLLER_COUNT]:
            roles[0].append("controller")
        if rack_number in api_racks:
            roles[1 % server_count].append("api")
        if rack_number in control_racks[: profile.etcd_member_count]:
            roles[2 % server_count].append("etcd")
        servers = [
            {
                "name": f"r{rack_number}-s{number}",
                "host": f"10.1.{rack_number}.{number}",
                "slot_capacity": profile.slot_capacity,
                "roles": server_roles,
            }
            for number, server_roles in enumerate(roles, start=1)
        ]
        row = {"row": f"row{(rack_number - 1) // profile.racks_per_row + 1}"} if profile.racks_per_row else {}
        racks.append({"name": f"r{rack_number}", **row, "servers": servers})
    return racks


def _build_production_racks(profile: Profile) -> list[Document]:
    racks = []
    for rack_number, server_count in enumerate(profile.rack_sizes, start=1):
        servers: list[Document] = [
            {
                "name": f"r{rack_number}-s{number}",
                "host": f"10.1.{rack_number}.{number}",
                "data_host": f"10.101.{rack_number}.{number}",
                "slot_capacity": profile.slot_capacity,
                "readout_process_count": profile.readout_process_count or profile.slot_capacity,
                "roles": ["storage"],
                "disks": [{"path": f"/mnt/nvme{index}/runctl"} for index in range(profile.disk_count)],
                "labels": {"fabric": f"f{number}"},
            }
            for number in range(1, server_count + 1)
        ]
        roles = ["etcd"] * (rack_number <= profile.etcd_member_count) + ["controller", "api"] * (
            rack_number <= CONTROLLER_COUNT
        )
        if roles:
            servers.append(
                {
                    "name": f"r{rack_number}-control",
                    "host": f"10.1.{rack_number}.20",
                    "slot_capacity": 0,
                    "roles": roles,
                }
            )
        racks.append({"name": f"r{rack_number}", "servers": servers})
    return racks


def _build_surface_racks(profile: Profile) -> list[Document]:
    servers = [
        {
            "name": f"surface-s{number}",
            "host": f"10.3.0.{number}",
            "slot_capacity": 0,
            "roles": ["archiver"] * (number <= profile.archiver_count) + ["api"] * (number == 1),
        }
        for number in range(1, profile.surface_server_count + 1)
    ]
    return [
        {"name": f"surface-r{number}", "servers": servers[start : start + SERVERS_PER_SURFACE_RACK]}
        for number, start in enumerate(range(0, len(servers), SERVERS_PER_SURFACE_RACK), start=1)
    ]


def _build_modules(profile: Profile, busy_slots: set[int], busy_class: Document, typical_rate: int) -> list[Document]:
    busy_rates = {key: value for key, value in busy_class.items() if key != "burst"}
    modules: list[Document] = [{"name": f"m{index + 1}", "frontends": []} for index in range(profile.module_count)]
    frontend_count = profile.module_count * profile.frontends_per_module
    for index in range(frontend_count):
        start, end = (profile.slot_count * boundary // frontend_count for boundary in (index, index + 1))
        slots = set(range(start, end))
        for class_slots, rates in ((slots - busy_slots, _build_rates(typical_rate)), (slots & busy_slots, busy_rates)):
            if class_slots:
                entry: Document = {"address": f"10.2.0.{index + 1}:{FRONTEND_PORT}", "slots": format_slots(class_slots)}
                if profile.has_production_hardware:
                    entry["placement"] = {"labels": {"fabric": f"f{index % profile.rack_sizes[0] + 1}"}}
                module = modules[index // profile.frontends_per_module]
                module["frontends"].append(entry | rates)
    return modules


def _build_processes(profile: Profile) -> list[Document]:
    """Return three stages of a data flow, each of which follows run state."""
    stages = (
        ("trigger", "underground", profile.trigger_replica_count - profile.trigger_replica_count // 2),
        ("event-builder", "underground", profile.trigger_replica_count // 2),
        ("data-quality", "surface", profile.monitor_replica_count),
    )
    return [
        {
            "name": name,
            "command": ["python3", "-m", "runctl.sdk.follower"],
            "replicas": replica_count,
            "placement": {"site": site},
            "follows_run_state": True,
            "order": order,
        }
        for order, (name, site, replica_count) in enumerate(stages)
        if replica_count
    ]
