"""A cluster of the real controller, readout, storage and archiver daemons on a simulated network, store and disks."""

import asyncio
import dataclasses
import itertools
import struct
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

from crc32c import crc32c
from msgspec.structs import replace

from runctl.archive.daemon import serve_archive
from runctl.controller.daemon import create_controller
from runctl.etcd.keys import CELL_TERMS, SLOTS, SPEC, TERM
from runctl.etcd.store import Transaction
from runctl.model.cells import CellSpec
from runctl.model.chunks import Fragment, build_data_chunk
from runctl.model.identifiers import FRONTEND_STREAMS, Address, NodeKind, Stream
from runctl.model.slot_ranges import compress_slots
from runctl.model.spec import (
    FIRST_CELL,
    ArchiveSpec,
    ClusterSpec,
    DumpSpec,
    PartitionSpec,
    ServerSpec,
    SlotSpec,
    list_server_nodes,
)
from runctl.model.ticks import floor_to_grid, to_ticks
from runctl.model.timing import CAPTURE_KINDS
from runctl.node.context import NodeContext
from runctl.protocol.frontend import ReadRings, RingData
from runctl.readout.daemon import Readout
from runctl.recovery.rollback_detector import ObservedState
from runctl.runs.tables import CONTROL
from runctl.sim.faults import build_fault
from runctl.sim.frontend.faults import build_fault_period, build_faulty_reply, compute_faulty_tick
from runctl.storage.daemon import StorageDaemon
from runctl.transport.connection import Router
from tests.simulation.agent import SimulatedAgent
from tests.simulation.archive_disk import ArchiveDisk, virtualize_file_access
from tests.simulation.network import Fabric, SimulatedNetwork
from tests.simulation.store import RemoteStore
from tests.simulation.virtual_loop import Process
from tests.support.memory_disk import MemoryDisk
from tests.support.memory_store import MemoryStore

FRONTEND = Address("frontend", 7300)
PARTITION = "main"
GRID_TICKS = to_ticks(0.05)
FIRST_TICK = to_ticks(1_800_000_000)
# What a work item takes from its queue's time budget, even if it takes no virtual time.
MIN_WORK_ITEM_COST_S = 0.0002
# The `cell` argument that selects each kind of controller. None selects the run controllers.
CONTROLLER_KINDS = [None, FIRST_CELL]


def build_spec(replica_count, ring_depth_s, pretrigger_fraction=0.5):
    """Each daemon has its own host, so that any pair can be cut. There are two storage racks to spare."""
    servers = []
    for index in range(replica_count + 2):
        roles = {f"s{index}": {"roles": (NodeKind.STORAGE,)}}
        if index < 3:
            roles |= {f"r{index}": {"slot_capacity": 2}, f"c{index}": {"roles": (NodeKind.CONTROLLER,)}}
        servers += [ServerSpec(name=name, host=name, site="site", rack=f"rack{index}", **roles[name]) for name in roles]
    return ClusterSpec(
        name="simulation",
        generation=1,
        ring_depth_s=ring_depth_s,
        grid_ticks=GRID_TICKS,
        replica_count=replica_count,
        dump=DumpSpec(pretrigger_s=ring_depth_s * pretrigger_fraction, duration_s=2.0),
        servers=tuple(servers),
        slots=tuple(
            SlotSpec(slot=slot, module="module", frontend=FRONTEND, streams=FRONTEND_STREAMS if slot else (Stream.RAW,))
            for slot in range(3)
        ),
        partitions=(PartitionSpec(PARTITION, ("module",)),),
    )


def use_two_replicas(spec):
    return build_spec(2, spec.ring_depth_s)


def scale_spec(spec, slot_count, slot_capacity):
    servers = [replace(server, slot_capacity=server.slot_capacity and slot_capacity) for server in spec.servers]
    slots = [replace(spec.slots[slot % len(spec.slots)], slot=slot) for slot in range(slot_count)]
    return replace(spec, servers=tuple(servers), slots=tuple(slots))


def replicate_cell(spec, cell_count):
    """Return `spec` with `cell_count` cells. Each further one is a module with a copy of the first cell's hardware."""
    data_servers = [server for server in spec.servers if server.name in spec.cells_by_server]
    servers, slots, cells = list(spec.servers), list(spec.slots), list(spec.cells)
    for cell in range(1, cell_count):
        cell_servers = [replace(old, name=f"{old.name}x{cell}", host=f"{old.host}x{cell}") for old in data_servers]
        frontend, offset = Address(FRONTEND.host, FRONTEND.port + cell), cell * len(spec.slots)
        cell_slots = [
            replace(old, slot=old.slot + offset, module=f"module{cell}", frontend=frontend) for old in spec.slots
        ]
        server_names = tuple(sorted(server.name for server in cell_servers))
        cells.append(CellSpec(compress_slots({slot.slot for slot in cell_slots}), server_names))
        servers += cell_servers
        slots += cell_slots
    partitions = (PartitionSpec(PARTITION, tuple(sorted({slot.module for slot in slots}))),)
    return replace(spec, servers=tuple(servers), slots=tuple(slots), partitions=partitions, assigned_cells=tuple(cells))


def add_archivers(spec, file_duration_s=1.0):
    """There is one to spare. Only a longer `file_duration_s` makes a dump's first files shorter than the others."""
    servers = [
        ServerSpec(
            name=f"a{index}", host=f"a{index}", site="surface", rack=f"surface{index}", roles=(NodeKind.ARCHIVER,)
        )
        for index in range(spec.replica_count + 1)
    ]
    return replace(spec, servers=(*spec.servers, *servers), archive=ArchiveSpec(file_duration_s=file_duration_s))


def use_two_cells(spec):
    return replicate_cell(use_two_replicas(spec), 2)


def build_payload(slot, stream, tick):
    return struct.pack("<IIQ", slot, stream.code, tick) + b"data"


class MemoryCacheFile:
    """A readout process's cache. `versions` has every content that was written, and the last is the present one."""

    path = "the cache"

    def __init__(self):
        self.versions = []

    def read_content(self):
        if not self.versions:
            raise FileNotFoundError(self.path)
        return self.versions[-1]

    async def write_content(self, content):
        await asyncio.sleep(0.004)
        self.versions.append(content)


class VirtualCluster:
    def __init__(self, spec, random):
        self.spec, self.random = spec, random
        self.loop = asyncio.get_running_loop()
        self.fabric = Fabric(random)
        self.store = MemoryStore()
        self.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(spec)}))
        self.nodes, self.disks, self.disk_latencies_s, self.frontend_fault_periods = {}, {}, {}, {}
        self.cache_files = defaultdict(MemoryCacheFile)
        self.archive_disks = {node.name: ArchiveDisk(node.name, random) for node in spec.list_nodes(NodeKind.ARCHIVER)}
        self._add_hardware()
        # Each is called when `extend_cluster` has replaced `spec`.
        self.spec_listeners = []
        # Nodes whose disk a fault has wiped, rolled back or corrupted. There are fewer than `replica_count`.
        self.damaged_nodes = []
        self.processes, self.daemons = {}, {}
        # By host: each agent's process, and the agent.
        self._agents = {}
        self.errors = []
        # The forked process of a scenario returns these.
        self.counts = Counter()
        # The virtual time for which each item of a controller's work queue blocks that controller.
        self.work_item_cost_s = 0.0
        self._work_time = 0.0
        self._pids = itertools.count(1)

    def _add_hardware(self):
        kinds = (*CAPTURE_KINDS, NodeKind.ARCHIVER)
        self.nodes |= {name: node for name, node in self.spec.nodes_by_name.items() if node.kind in kinds}
        for name in self.list_names(NodeKind.STORAGE):
            if name not in self.disks:
                self.disk_latencies_s[name] = 0.004
                self.disks[name] = MemoryDisk(get_latency=partial(self._draw_disk_latency, name))
        for slot in self.spec.slots:
            self.frontend_fault_periods.setdefault(slot.frontend, [])

    def _draw_disk_latency(self, name):
        return self.random.random() * self.disk_latencies_s[name]

    def list_names(self, kind):
        return [name for name, node in self.nodes.items() if node.kind is kind]

    def get_present_tick(self):
        return FIRST_TICK + to_ticks(self.loop.time())

    def get_oldest_tick(self):
        return floor_to_grid(self.get_present_tick(), GRID_TICKS) - to_ticks(self.spec.ring_depth_s)

    def find_overwritten_tick(self, slot):
        """A clock that is ahead by less than the ring's depth overwrites ticks early."""
        periods, present_tick = (
            self.frontend_fault_periods[self.spec.slots_by_id[slot].frontend],
            self.get_present_tick(),
        )
        oldest_ticks = [self.get_oldest_tick()]
        for boundary_tick in [tick for period in periods for tick in (period.start_tick, period.end_tick)]:
            true_tick = min(boundary_tick - 1, present_tick)
            oldest_tick = compute_faulty_tick(periods, true_tick) - to_ticks(self.spec.ring_depth_s)
            oldest_ticks += [floor_to_grid(oldest_tick, GRID_TICKS)] if oldest_tick <= true_tick else []
        return max(oldest_ticks)

    def read_table(self, table):
        entries = sorted(self.store.entries.items())
        return {key: table.decode(entry.value) for key, entry in entries if key.startswith(table.prefix)}

    def read_control(self):
        return CONTROL.decode(self.store.entries[CONTROL.prefix].value)

    def read_term(self, cell):
        """Return the term record of `cell`, or that of the run controllers if `cell` is None."""
        key = TERM.build_key() if cell is None else CELL_TERMS.build_key(cell)
        return TERM.decode(self.store.entries[key].value)

    def read_terms(self):
        return [self.read_term(cell) for cell in (None, *self.spec.cell_ids)]

    def list_active_controllers(self):
        return [term.node for term in self.read_terms()]

    def list_controllers(self, cell):
        return [node.name for node in self.spec.list_controllers(cell)]

    def get_active_term(self, cell):
        """Return the ActiveTerm of the controller that the store names, or None if that controller is not active."""
        return self.daemons[self.read_term(cell).node].active

    def list_server_daemons(self, names):
        """Return all daemons on the servers of `names`. A server has a run controller and one for each cell."""
        servers = {self.nodes[name].server.name for name in names}
        return [name for name, node in self.nodes.items() if node.server.name in servers]

    def read_slot_record(self, slot):
        return SLOTS.decode(self.store.entries[SLOTS.build_key(slot)].value)

    def create_network(self, host):
        return SimulatedNetwork(self.fabric, Process(host, host))

    def inject_frontend_fault(self, kind, address=FRONTEND, **options):
        """`kind` and `options` are those of `sim fault`. Return the argument for `end_frontend_fault`."""
        period = build_fault_period(build_fault(kind, [str(address)], options), self.get_present_tick())
        self.frontend_fault_periods[address].append(period)
        return period

    def end_frontend_fault(self, period):
        period.end_tick = min(period.end_tick, self.get_present_tick())

    async def boot(self):
        virtualize_file_access(self.archive_disks)
        await self._start_hardware()

    async def extend_cluster(self, spec):
        """Start the front-ends and daemons that `spec` adds."""
        self.spec = spec
        self._add_hardware()
        for listener in self.spec_listeners:
            listener()
        await self._start_hardware()

    async def _start_hardware(self):
        for address, periods in self.frontend_fault_periods.items():
            router = Router()
            router.add(ReadRings, partial(self._serve_request, periods))
            await self.create_network(address.host).listen(address, router)
        for name in self.nodes:
            if name not in self.processes:
                self.start_node(name)

    def start_node(self, name):
        if name in self.processes and not self.processes[name].is_killed:
            return
        process = self.processes[name] = Process(name, self.nodes[name].address.host)
        process.pid = next(self._pids)
        self._start_task(self._run_daemon(self.nodes[name], process), process)
        agent_process, agent = self._agents.get(process.host, (None, None))
        if agent is None or agent_process.is_killed:
            [node] = list_server_nodes(self.nodes[name].server, NodeKind.AGENT)
            agent_process = Process(node.name, process.host)
            agent = SimulatedAgent(self.spec, node, SimulatedNetwork(self.fabric, agent_process), agent)
            self._agents[process.host] = agent_process, agent
            self._start_task(agent.run(), agent_process)
        agent.relay.notify()

    def kill_node(self, name):
        process = self.processes[name]
        if not process.is_killed:
            process.kill()
            self.fabric.reset_connections(process)

    def kill_server(self, name):
        """Kill the daemon `name` and its agent."""
        self.kill_node(name)
        process, _ = self._agents[self.processes[name].host]
        if not process.is_killed:
            process.kill()
            self.fabric.reset_connections(process)

    def report_exit(self, name):
        process, agent = self._agents[self.processes[name].host]
        self.loop.create_task(agent.report_exit(name, self.processes[name].pid), context=process.context)

    def _start_task(self, coroutine, process):
        task = self.loop.create_task(coroutine, context=process.context)
        task.add_done_callback(lambda _: self.errors.append(task.exception()))

    async def _run_daemon(self, node, process):
        network = SimulatedNetwork(self.fabric, process)
        context = NodeContext(
            node=node,
            spec=self.spec,
            directory=Path("/nonexistent"),
            credentials_directory=Path("/nonexistent"),
            incarnation=self.random.getrandbits(63),
            pid=process.pid,
            network=network,
            frontend_network=network,
            read_work_clock=partial(self._read_work_clock, process),
            read_clock_slew=lambda: process.read_clock_slew(),
            read_cpu_time=lambda: process.cpu_time_s,
            read_wall_clock=lambda: self.spec.convert_tick_to_time(FIRST_TICK + to_ticks(self.loop.time())),
        )
        if node.kind is NodeKind.ARCHIVER:
            return await serve_archive(dataclasses.replace(context, directory=self.archive_disks[node.name].directory))
        if node.kind is NodeKind.CONTROLLER:
            daemon = create_controller(context, RemoteStore(self.store, self.fabric, process.host), ObservedState())
        elif node.kind is NodeKind.STORAGE:
            daemon = StorageDaemon(context, self.disks[node.name])
        else:
            daemon = Readout(context, self.cache_files[node.name])
        self.daemons[node.name] = daemon
        return await daemon.run()

    def _read_work_clock(self, process):
        """The work queue reads this clock after each item."""
        if self.work_item_cost_s:
            process.charge_cpu_time(self.work_item_cost_s)
        self._work_time += max(self.work_item_cost_s, MIN_WORK_ITEM_COST_S)
        return self._work_time

    def _serve_request(self, periods, _, request):
        return build_faulty_reply(self._read_rings, request.reads, periods, self.get_present_tick())

    def _read_rings(self, reads, present_tick):
        newest_tick = floor_to_grid(present_tick, GRID_TICKS)
        oldest_tick = newest_tick - to_ticks(self.spec.ring_depth_s)
        results = []
        for read in reads:
            assert read.stream in self.spec.slots_by_id[read.slot].streams
            ticks = range(max(read.start_tick, oldest_tick), min(read.end_tick, newest_tick), GRID_TICKS)
            payloads = {tick: build_payload(read.slot, read.stream, tick) for tick in ticks[:16]}
            fragments = [Fragment(tick, tick + GRID_TICKS, crc32c(data), data) for tick, data in payloads.items()]
            results.append([build_data_chunk(fragments)] if fragments else [])
        return RingData(present_tick, oldest_tick, newest_tick, results, can_cut=True)
