"""The declared state in resolved form: what `runctl.config` makes of a validated file."""

import random
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from datetime import datetime
from enum import StrEnum
from functools import cached_property
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from runctl.model.cells import CellSpec, assign_cells
from runctl.model.dump_reserve import compute_reserve_fraction
from runctl.model.identifiers import (
    FRONTEND_STREAMS,
    TRIGGER_STREAMS,
    Address,
    CellId,
    NodeKind,
    SlotId,
    Stream,
    format_url,
    select_declared_streams,
)
from runctl.model.slot_ranges import SlotRanges, expand_slots
from runctl.model.ticks import MIN_TICK, Tick, convert_tick_to_time, convert_time_to_tick
from runctl.model.trigger_types import TriggerTypeSpec
from runctl.model.webhooks import Webhook

# Offsets from `ServerSpec.base_port`. Readout process N listens at its offset plus N.
PORT_OFFSETS = {
    NodeKind.AGENT: 0,
    NodeKind.CONTROLLER: 1,
    NodeKind.API: 2,
    NodeKind.ETCD: 3,
    NodeKind.STORAGE: 5,
    NodeKind.ARCHIVER: 6,
    NodeKind.READOUT: 8,
}
ETCD_PEER_PORT_OFFSET = 4
ETCD_SUPERVISOR_PORT_OFFSET = 7
# The controller of cell N listens at this offset plus N. It follows the ports of 256 readout processes.
CELL_PORT_OFFSET = 264
DEFAULT_FLUSH_INTERVAL_S = 0.1
DEFAULT_MIN_READY_S = 10.0
DEFAULT_READY_TIMEOUT_S = 300.0
# The ports of the storage nodes of `disks` follow those of the readout processes. Their count is prime.
DISK_PORT_OFFSET = 300
DISK_PORT_COUNT = 293
# The agent's data directory, which is the disk of a server that lists none.
DEFAULT_DISK_PATH = "."
# The daemons that listen on `data_host`.
DATA_KINDS = (NodeKind.STORAGE, NodeKind.ARCHIVER)
# The daemons that report to the controllers of their cell.
CELL_KINDS = (NodeKind.READOUT, NodeKind.STORAGE)
# It also has the logs of any slot that left the configuration before the cluster had cells.
FIRST_CELL = CellId(0)
# In the environment of a front-end's process, this holds its FrontendSettings as JSON.
FRONTEND_SETTINGS_VARIABLE = "RUNCTL_FRONTEND"


class DiskSpec(Struct, frozen=True):
    # Absolute, or relative to the agent's data directory.
    path: str = DEFAULT_DISK_PATH
    capacity_bytes: int | None = None
    port: int | None = None

    def __str__(self) -> str:
        options = [f"{key}={value}" for key in ("capacity_bytes", "port") if (value := getattr(self, key))]
        return " ".join([self.path, *options])


class ServerSpec(Struct, frozen=True, kw_only=True):
    name: str
    site: str
    rack: str
    row: str | None = None
    host: str
    data_host: str | None = None
    base_port: int = 7400
    # Any of controller, api, etcd, storage and archiver. Readout follows from `slot_capacity`.
    roles: tuple[NodeKind, ...] = ()
    slot_capacity: int = 0
    readout_process_count: int = 1
    bandwidth_bytes_per_s: float | None = None
    cpus: float | None = None
    memory_bytes: int | None = None
    # The most that a storage node or the archiver may use. None means the whole file system.
    disk_capacity_bytes: int | None = None
    disks: tuple[DiskSpec, ...] = ()
    labels: dict[str, str] = {}

    @property
    def hosts(self) -> set[str]:
        return {self.host, self.data_host or self.host}

    @property
    def storage_node_count(self) -> int:
        return max(1, len(self.disks)) if NodeKind.STORAGE in self.roles else 0


class PlacementSpec(Struct, frozen=True, kw_only=True):
    site: str | None = None
    rack: str | None = None
    server: str | None = None
    labels: dict[str, str] = {}

    def matches_server(self, server: ServerSpec) -> bool:
        return (
            self.site in (None, server.site)
            and self.rack in (None, server.rack)
            and self.server in (None, server.name)
            and self.labels.items() <= server.labels.items()
        )


class NodeSpec(Struct, frozen=True):
    """One built-in daemon."""

    name: str
    kind: NodeKind
    server: ServerSpec
    address: Address
    disk: DiskSpec = DiskSpec()
    # Set for the controller of a cell. Any other controller is a run controller.
    controlled_cell: CellId | None = None

    @property
    def disk_name(self) -> str:
        return build_disk_name(self.server.name, self.disk.path)

    @property
    def disk_capacity_bytes(self) -> int | None:
        return self.disk.capacity_bytes or self.server.disk_capacity_bytes


class SlotSpec(Struct, frozen=True, kw_only=True):
    slot: SlotId
    module: str
    frontend: Address
    # Each has a log. The declared streams come first, and then those of `assign_trigger_streams`.
    streams: tuple[Stream, ...] = FRONTEND_STREAMS
    reduced_bytes_per_s: float = 0.0
    raw_bytes_per_s: float = 0.0
    # The servers that are cabled to the front-end. None means all.
    placement: PlacementSpec | None = None
    # The server that runs the front-end, if the file names one.
    frontend_server: str | None = None

    @property
    def declared_streams(self) -> tuple[Stream, ...]:
        return select_declared_streams(self.streams)

    @property
    def trigger_streams(self) -> tuple[Stream, ...]:
        return self.streams[len(self.declared_streams) :]

    @property
    def dump_bytes_per_s(self) -> float:
        return self.reduced_bytes_per_s + self.raw_bytes_per_s

    @property
    def dump_stream(self) -> Stream:
        return self.resolve_stream(Stream.RAW)

    def resolve_stream(self, stream: Stream) -> Stream:
        """Return the stream that serves requests for `stream`: a front-end with one stream uses it for both."""
        return stream if stream in self.streams or stream in TRIGGER_STREAMS else self.streams[0]

    def get_declared_rate(self, stream: Stream) -> float:
        """Return bytes per second, or 0 if the rate must be measured."""
        if stream in TRIGGER_STREAMS:
            return 0.0
        return self.raw_bytes_per_s if stream is Stream.RAW else self.reduced_bytes_per_s


class PartitionSpec(Struct, frozen=True):
    name: str
    modules: tuple[str, ...]


class CheckSpec(Struct, frozen=True, kw_only=True):
    """A readiness or liveness check. Exactly one of `command` and `tcp_port` is set."""

    command: tuple[str, ...] = ()
    # A number, or one of the process's `ports`.
    tcp_port: int | str | None = None
    interval_s: float = 2.0
    timeout_s: float = 2.0
    failure_threshold: int = 3


class LimitsSpec(Struct, frozen=True, kw_only=True):
    """For one replica with all its descendants."""

    memory_bytes: int | None = None
    cpus: float | None = None


class ProcessSpec(Struct, frozen=True, kw_only=True):
    name: str
    command: tuple[str, ...]
    replicas: int = 1
    partition: str | None = None
    placement: PlacementSpec = PlacementSpec()
    required: bool = False
    cpus: float = 0.0
    memory_bytes: int = 0
    environment: dict[str, str] = {}
    readiness: CheckSpec | None = None
    liveness: CheckSpec | None = None
    api_role: str = "viewer"
    follows_run_state: bool = False
    # Position in the data flow. Lower is upstream: it stops first and starts last.
    order: int = 0
    transition_timeout_s: float = 10.0
    termination_timeout_s: float = 5.0
    limits: LimitsSpec = LimitsSpec()
    ports: tuple[str, ...] = ()
    min_ready_s: float = DEFAULT_MIN_READY_S
    ready_timeout_s: float = DEFAULT_READY_TIMEOUT_S

    @property
    def is_frontend(self) -> bool:
        return FRONTEND_SETTINGS_VARIABLE in self.environment


class RunTypeSpec(Struct, frozen=True, kw_only=True):
    name: str
    parameters: dict[str, Any] = {}
    # The defaults of `run start`.
    is_raw: bool = False
    duration_s: float | None = None
    rolls_over: bool = True


class DumpSpec(Struct, frozen=True, kw_only=True):
    pretrigger_s: float = 5.0
    duration_s: float = 100.0
    notice_kinds: tuple[str, ...] = ()


class ArchiveSpec(Struct, frozen=True, kw_only=True):
    file_duration_s: float = 60.0
    file_bytes: int = 2_000_000_000
    # None follows the capture rate.
    max_bytes_per_s: float | None = None


class SlotDeparture(Struct, frozen=True):
    """Slots that an `apply` has removed, or taken out of their partition, at `tick`."""

    slot_ranges: SlotRanges
    tick: Tick
    # If set, the slots have left the partition of this process. Unlike the partition's name, this survives a rename.
    process: str | None = None
    # Above that of every earlier departure, even if the clock has stepped back. It is at least `tick`.
    order_tick: Tick = MIN_TICK


class SpecOrigin(StrEnum):
    APPLIED = "applied"
    # From a backup, so a later generation may exist on a server that is down.
    RESTORED = "restored"
    # A recovery has combined two specs, and no file describes the result.
    MERGED = "merged"


class ClusterSpec(Struct, frozen=True, kw_only=True, dict=True):
    name: str
    generation: int = 0
    ring_depth_s: float = 10.0
    flush_interval_s: float = DEFAULT_FLUSH_INTERVAL_S
    grid_ticks: int = 1_250_000
    # The detector's time scale minus UTC.
    utc_offset_s: int = 0
    replica_count: int = 2
    dump: DumpSpec = DumpSpec()
    archive: ArchiveSpec = ArchiveSpec()
    servers: tuple[ServerSpec, ...] = ()
    slots: tuple[SlotSpec, ...] = ()
    partitions: tuple[PartitionSpec, ...] = ()
    processes: tuple[ProcessSpec, ...] = ()
    run_types: tuple[RunTypeSpec, ...] = ()
    trigger_types: tuple[TriggerTypeSpec, ...] = ()
    reboot_command: tuple[str, ...] = ()
    notifications: tuple[Webhook, ...] = ()
    alarm_webhook_url: str | None = None
    # Set by `apply`, which extends the cells of the previous generation. The configuration file does not have them.
    assigned_cells: tuple[CellSpec, ...] = ()
    # When `apply` or `store restore` stored this content, in seconds since the Unix epoch by the detector's clock. It
    # never decreases as `generation` rises, and it orders the specs of two installations, whose generations are not
    # comparable. Releases up to 0.3.0 stored none.
    applied_time: float = 0.0
    origin: SpecOrigin = SpecOrigin.APPLIED
    # Set by `apply`: each slot's latest departure, overall and from each process. Releases up to 0.3.1 recorded none.
    departures: tuple[SlotDeparture, ...] = ()

    @cached_property
    def departure_ticks(self) -> dict[SlotId, Tick]:
        entries = (entry for entry in self.departures if entry.process is None)
        return {slot: entry.tick for entry in entries for slot in expand_slots(entry.slot_ranges)}

    @cached_property
    def webhooks(self) -> tuple[Webhook, ...]:
        """`alarm_webhook_url` is short for an entry of `notifications`."""
        return self.notifications + ((Webhook(url=self.alarm_webhook_url),) if self.alarm_webhook_url else ())

    @cached_property
    def cells(self) -> tuple[CellSpec, ...]:
        return self.assigned_cells or assign_cells(self)

    @cached_property
    def cell_ids(self) -> list[CellId]:
        return list(map(CellId, range(len(self.cells))))

    @cached_property
    def cells_by_slot(self) -> dict[SlotId, CellId]:
        return {slot: cell for cell in self.cell_ids for slot in expand_slots(self.cells[cell].slot_ranges)}

    @cached_property
    def cells_by_server(self) -> dict[str, CellId]:
        return {name: cell for cell in self.cell_ids for name in self.cells[cell].servers}

    @cached_property
    def servers_by_name(self) -> dict[str, ServerSpec]:
        return {server.name: server for server in self.servers}

    @cached_property
    def run_types_by_name(self) -> dict[str, RunTypeSpec]:
        return {run_type.name: run_type for run_type in self.run_types}

    @cached_property
    def trigger_types_by_name(self) -> dict[str, TriggerTypeSpec]:
        return {trigger_type.name: trigger_type for trigger_type in self.trigger_types}

    @cached_property
    def slots_by_trigger_type(self) -> dict[str, list[SlotId]]:
        """The slots that each type reads out for a decision that names none."""
        return {
            name: list(self.slots_by_id) if trigger_type.slots is None else expand_slots(trigger_type.slots)
            for name, trigger_type in self.trigger_types_by_name.items()
        }

    @cached_property
    def triggered_bytes_per_s(self) -> dict[SlotId, float]:
        """The payload of each slot's trigger records while every type is at its `max_rate_hz`."""
        duty_cycles: dict[SlotId, float] = dict.fromkeys(self.slots_by_id, 0.0)
        for trigger_type in self.trigger_types:
            for slot in duty_cycles.keys() & self.slots_by_trigger_type[trigger_type.name]:
                duty_cycles[slot] += trigger_type.max_rate_hz * trigger_type.window_s
        return {
            slot.slot: duty_cycles[slot.slot] * (slot.raw_bytes_per_s or slot.dump_bytes_per_s) for slot in self.slots
        }

    @cached_property
    def slots_by_id(self) -> dict[SlotId, SlotSpec]:
        return {slot.slot: slot for slot in self.slots}

    @cached_property
    def nodes_by_name(self) -> dict[str, NodeSpec]:
        return {node.name: node for server in self.servers for node in self.list_daemons(server)}

    @cached_property
    def nodes_by_kind(self) -> dict[NodeKind, list[NodeSpec]]:
        return {kind: [node for node in self.nodes_by_name.values() if node.kind is kind] for kind in NodeKind}

    @cached_property
    def cabled_servers(self) -> dict[SlotId, frozenset[str]]:
        """The names of the servers that can read each slot that has a `placement`."""
        placements = {repr(slot.placement): slot.placement for slot in self.slots if slot.placement}
        names = {
            key: frozenset(server.name for server in self.servers if placement.matches_server(server))
            for key, placement in placements.items()
        }
        return {slot.slot: names[repr(slot.placement)] for slot in self.slots if slot.placement}

    @cached_property
    def ring_slots_by_server(self) -> dict[str, list[SlotId]]:
        """The slots whose rings are in a server's memory, because their front-end names it or has its address."""
        names_by_host = {host: server.name for server in self.servers for host in server.hosts}
        slots: dict[str, list[SlotId]] = {}
        for slot in self.slots:
            if name := slot.frontend_server or names_by_host.get(slot.frontend.host):
                slots.setdefault(name, []).append(slot.slot)
        return slots

    @cached_property
    def failure_domains_by_frontend(self) -> dict[Address, str]:
        """The rack of each front-end that is on one of the cluster's servers, and the host of each other."""
        domains = {slot.frontend: slot.frontend.host for slot in self.slots}
        for server, slots in self.ring_slots_by_server.items():
            if server in self.servers_by_name:
                domains |= {self.slots_by_id[slot].frontend: self.servers_by_name[server].rack for slot in slots}
        return domains

    @cached_property
    def supervised_frontends(self) -> set[Address]:
        """The addresses of the front-ends that an agent runs."""
        names = {process.name for process in self.processes if process.is_frontend}
        return {
            slot.frontend
            for slot in self.slots
            if slot.frontend_server and format_frontend_process(slot.frontend_server, slot.frontend) in names
        }

    @cached_property
    def data_link_peers(self) -> dict[str, list[Address]]:
        """By rack, the storage nodes of other racks with which those that have a `data_host` check their link."""
        nodes = self.list_nodes(NodeKind.STORAGE)
        return {
            rack: [
                peer.address for peer in select_spread_nodes((node for node in nodes if node.server.rack != rack), rack)
            ]
            for rack in {node.server.rack for node in nodes if node.server.data_host}
        }

    @cached_property
    def rows_by_rack(self) -> dict[str, str]:
        """The power row of each rack that has one."""
        return {server.rack: server.row for server in self.servers if server.row}

    @cached_property
    def dump_reserve_bytes(self) -> int:
        """What each storage node keeps free for two dumps. With several cells, use the result of `select_cell`."""
        return self.compute_dump_reserve(self.list_nodes(NodeKind.STORAGE))

    @cached_property
    def is_dump_size_unknown(self) -> bool:
        """Whether some slot declares no rate for the stream that a dump requests."""
        return any(
            not (slot.raw_bytes_per_s if len(slot.declared_streams) > 1 else slot.dump_bytes_per_s)
            for slot in self.slots
        )

    def compute_dump_reserve(self, nodes: Iterable[NodeSpec]) -> int:
        """Return `dump_reserve_bytes` for the case that only `nodes` take data."""
        fraction = compute_reserve_fraction([node.server.rack for node in nodes], self.replica_count)
        return round(self.compute_dump_bytes() * fraction)

    def compute_dump_bytes(self) -> float:
        """Return the size of one copy of one dump, at the declared rates."""
        return (self.dump.pretrigger_s + self.dump.duration_s) * sum(slot.dump_bytes_per_s for slot in self.slots)

    def compute_server_dump_reserve(self, server_name: str) -> int:
        """Return `dump_reserve_bytes` of the server's cell."""
        return self.select_cell(self.cells_by_server.get(server_name, FIRST_CELL)).dump_reserve_bytes

    def convert_time_to_tick(self, time: datetime) -> Tick:
        return convert_time_to_tick(time, self.utc_offset_s)

    def convert_tick_to_time(self, tick: int) -> datetime:
        return convert_tick_to_time(tick, self.utc_offset_s)

    def is_cabled(self, slot: SlotId, server_name: str) -> bool:
        return slot not in self.cabled_servers or server_name in self.cabled_servers[slot]

    def list_cabled_frontends(self, server_name: str) -> list[Address]:
        return list(dict.fromkeys(slot.frontend for slot in self.slots if self.is_cabled(slot.slot, server_name)))

    def list_api_endpoints(self) -> list[str]:
        return [format_url(node.address) for node in self.list_nodes(NodeKind.API)]

    def list_nodes(self, kind: NodeKind) -> list[NodeSpec]:
        return list(self.nodes_by_kind[kind])

    def list_controllers(self, cell: CellId | None = None) -> list[NodeSpec]:
        """Return the controllers of `cell`, or else the run controllers. One of them is active at a time."""
        return [node for node in self.nodes_by_kind[NodeKind.CONTROLLER] if node.controlled_cell == cell]

    def list_daemons(self, server: ServerSpec) -> list[NodeSpec]:
        """Return all built-in daemons of `server`, its agent first."""
        nodes = list(iterate_server_nodes(server))
        if NodeKind.CONTROLLER in server.roles:
            for cell in self.cell_ids:
                name = f"{NodeKind.CONTROLLER}-{server.name}@cell{cell}"
                address = Address(server.host, server.base_port + CELL_PORT_OFFSET + cell)
                nodes.append(NodeSpec(name, NodeKind.CONTROLLER, server, address, controlled_cell=cell))
        return nodes

    def find_node_cell(self, node: NodeSpec) -> CellId | None:
        """Return the cell whose controllers `node` reports to, or None if it reports to the run controllers."""
        return self.cells_by_server.get(node.server.name, FIRST_CELL) if node.kind in CELL_KINDS else None

    def find_slot_cell(self, slot: SlotId) -> CellId:
        return self.cells_by_slot.get(slot, FIRST_CELL)

    def select_cell(self, cell: CellId, foreign_nodes: Iterable[NodeSpec] = ()) -> "ClusterSpec":
        """Return the cluster as the controller of `cell` sees it: only that cell's slots, writers and storage nodes.

        Each of `foreign_nodes` adds the daemons of its kind on its server, which belongs to another cell.
        """
        kinds = {name: set(CELL_KINDS) for name, home_cell in self.cells_by_server.items() if home_cell == cell}
        for node in foreign_nodes:
            kinds.setdefault(node.server.name, set()).add(node.kind)
        # Placement reads the etcd role, to keep a slot's two writers off servers whose loss also ends the quorum.
        servers = [
            replace(
                server,
                roles=tuple(role for role in server.roles if role in (*kinds[server.name], NodeKind.ETCD)),
                slot_capacity=server.slot_capacity if NodeKind.READOUT in kinds[server.name] else 0,
            )
            for server in self.servers
            if server.name in kinds
        ]
        slots = [slot for slot in self.slots if self.cells_by_slot[slot.slot] == cell]
        return replace(self, servers=tuple(servers), slots=tuple(slots), assigned_cells=self.cells)


def iterate_server_nodes(server: ServerSpec) -> Iterator[NodeSpec]:
    """Yield the daemons of `server`, its agent first, without the cells' controllers."""
    for kind in (NodeKind.AGENT, *server.roles):
        host = (kind in DATA_KINDS and server.data_host) or server.host
        for disk in (kind is NodeKind.STORAGE and server.disks) or (DiskSpec(),):
            offset = PORT_OFFSETS[kind] if disk.path == DEFAULT_DISK_PATH else _compute_port_offset(disk.path)
            address = Address(host, disk.port or server.base_port + offset)
            yield NodeSpec(f"{kind}-{build_disk_name(server.name, disk.path)}", kind, server, address, disk)
    for index in range(server.readout_process_count if server.slot_capacity else 0):
        address = Address(server.host, server.base_port + PORT_OFFSETS[NodeKind.READOUT] + index)
        yield NodeSpec(f"readout-{server.name}-{index}", NodeKind.READOUT, server, address)


def list_server_nodes(server: ServerSpec, kind: NodeKind) -> list[NodeSpec]:
    return [node for node in iterate_server_nodes(server) if node.kind is kind]


def select_spread_nodes(nodes: Iterable[NodeSpec], seed: str, count: int = 8) -> list[NodeSpec]:
    """Return up to `count` nodes of distinct servers, in as many racks as possible. Each `seed` has its own choice."""
    shuffled = list(nodes)
    random.Random(seed).shuffle(shuffled)
    rack_sizes: Counter[str] = Counter()

    def count_node(node: NodeSpec) -> int:
        rack_sizes[node.server.rack] += 1
        return rack_sizes[node.server.rack]

    return sorted({node.server.name: node for node in shuffled}.values(), key=count_node)[:count]


def format_frontend_process(server_name: str, address: Address) -> str:
    return f"frontend-{server_name}-{address.port}"


def build_disk_name(server_name: str, path: str) -> str:
    """Return, for example, "r1-s1@mnt-nvme0". Like the port, it does not depend on the server's other disks."""
    suffix = re.sub(r"[^\w.]+", "-", path).strip("-")
    return server_name if path == DEFAULT_DISK_PATH else f"{server_name}@{suffix}"


def parse_storage_node(node_name: str) -> tuple[str, str]:
    """Return the names of the server and of the disk, also for a node that has left the configuration."""
    disk_name = node_name.removeprefix(f"{NodeKind.STORAGE}-")
    return disk_name.partition("@")[0], disk_name


def _compute_port_offset(path: str) -> int:
    """Paths that differ in one letter, or in a number by less than DISK_PORT_COUNT, get distinct ports."""
    letters, digits = re.sub("[0-9]", "", path), re.sub("[^0-9]", "", path)
    return DISK_PORT_OFFSET + (int.from_bytes(letters.encode()) + int(digits or 0)) % DISK_PORT_COUNT


def compute_quorum(member_count: int) -> int:
    return member_count // 2 + 1
