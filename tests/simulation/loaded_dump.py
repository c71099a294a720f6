"""One dump of the synthetic front-ends' traffic, on virtual time, through links and disks of limited rate."""

import asyncio
import gc
import math
import multiprocessing
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import replace

from runctl.etcd.keys import EXTENTS, LOSSES, SLOTS, parse_log_key
from runctl.model.chunks import INDEX_ENTRY
from runctl.model.identifiers import FRONTEND_STREAMS, Address, NodeKind, Stream
from runctl.model.leases import WriterRole
from runctl.model.spec import DumpSpec, ServerSpec, SlotSpec
from runctl.model.ticks import count_ticks, merge_ranges, subtract_ranges, to_seconds
from runctl.readout.trace import SaveTrace
from runctl.runs.tables import CONTROL, DUMPS
from runctl.sim.audit.content import ContentRange, merge_content
from runctl.sim.audit.log_checks import check_loss_records, index_ledgers
from runctl.sim.frontend.ledger import Ledger, SessionWriter, list_session_files, read_session
from runctl.sim.frontend.server import Rings
from runctl.sim.frontend.settings import Burst, TrafficSettings, build_frontend_plans
from runctl.slot_control.capacity_monitor import CapacityMonitor
from tests.simulation.bandwidth import BYTE_SCALE, RateLimiter, limit_rates
from tests.simulation.commands import Operator
from tests.simulation.faults import cut_power, pause_control_plane
from tests.simulation.scenario import SEED_OFFSET, wait_until_capturing
from tests.simulation.slowdowns import Slowdown, apply_slowdown, list_impaired_writers
from tests.simulation.spare_rate import SpareRateMonitor
from tests.simulation.virtual_cluster import GRID_TICKS, VirtualCluster, build_spec
from tests.simulation.virtual_loop import VirtualLoop
from tests.support.leases import count_granted_leases

RING_DEPTH_S = 10.0
# After scaling, the index is a large part of a chunk, so it counts as payload.
INDEX_BYTES_PER_S = INDEX_ENTRY.size / to_seconds(GRID_TICKS)
MAX_SETTLE_S = 120.0


@dataclass(frozen=True, kw_only=True)
class Load:
    """Rates and sizes are those that the simulation stands for."""

    offered_bytes_per_s: float
    duration_s: float
    pretrigger_s: float = 5.0
    rack_count: int = 4
    servers_per_rack: int = 2
    storage_nodes_per_rack: int = 2
    slot_count: int = 32
    slot_capacity: int = 6
    frontend_count: int = 2
    busy_slot_count: int = 3
    busy_factor: float = 3.0
    busy_burst: Burst | None = None
    # What one server sends and receives together.
    link_bytes_per_s: float = math.inf
    link_factors: dict = field(default_factory=dict)
    # If it is finite, all storage nodes share one disk, as on one machine.
    disk_bytes_per_s: float = math.inf
    disk_capacity_bytes: float = 1e12
    lost_rack: str | None = None
    slowdowns: tuple[Slowdown, ...] = ()
    # From this time after the alert until the dump's end, the controllers and etcd are paused.
    control_outage_start_s: float | None = None
    seed: int = 0


@dataclass
class DumpMetrics:
    # Slot-seconds by reason.
    lost_s: Counter = field(default_factory=Counter)
    audit_violations: list = field(default_factory=list)
    min_ring_headroom_s: float = math.inf
    # By slot, counted from the later of a fragment's end and the alert.
    peak_unsaved_ages_s: Counter = field(default_factory=Counter)
    # The ticks that left the ring unsaved although a writer had the spare rate for them.
    avoidable_overruns: list = field(default_factory=list)
    healthy_move_count: int = 0
    saved_bytes: float = 0.0
    # From the alert to the last save.
    saved_bytes_per_s: float = 0.0
    # From the end of the dump's window.
    settle_s: float = 0.0
    # What the servers' links carried, relative to reading and replicating each saved byte once.
    traffic_ratio: float = 0.0
    peak_queued_bytes: int = 0
    new_epoch_count: int = 0
    # The slot and the writer of each of those leases that is an auxiliary one at the end.
    new_auxiliary_writers: list = field(default_factory=list)


def build_loaded_spec(load, random):
    servers = [
        ServerSpec(
            name=f"r{rack}-s{index}",
            host=f"r{rack}-s{index}",
            site="site",
            rack=f"r{rack}",
            slot_capacity=load.slot_capacity,
            roles=(NodeKind.STORAGE,) * (index < load.storage_nodes_per_rack),
        )
        for rack in range(load.rack_count)
        for index in range(load.servers_per_rack)
    ]
    servers.append(ServerSpec(name="c", host="c", site="site", rack="control", roles=(NodeKind.CONTROLLER,)))
    factors = [load.busy_factor if slot < load.busy_slot_count else 1 for slot in range(load.slot_count)]
    random.shuffle(factors)
    slots = [
        SlotSpec(
            slot=slot,
            module="module",
            frontend=Address(f"frontend{slot * load.frontend_count // load.slot_count}", 7300),
            streams=FRONTEND_STREAMS,
            raw_bytes_per_s=load.offered_bytes_per_s * factor / sum(factors) / BYTE_SCALE,
        )
        for slot, factor in enumerate(factors)
    ]
    dump = DumpSpec(pretrigger_s=load.pretrigger_s, duration_s=load.duration_s)
    return replace(build_spec(2, RING_DEPTH_S), servers=tuple(servers), slots=tuple(slots), dump=dump)


class LoadedWorld(VirtualCluster):
    def __init__(self, load, ledger_directory):
        random = Random(load.seed + SEED_OFFSET)
        super().__init__(build_loaded_spec(load, random), random)
        self.load, self.metrics = load, DumpMetrics()
        plans, least_rate = build_frontend_plans(self.spec, TrafficSettings()), min(self._list_rates())
        streams = [
            replace(
                traffic,
                bytes_per_s=max(0, traffic.bytes_per_s - INDEX_BYTES_PER_S),
                burst=load.busy_burst if traffic.bytes_per_s > least_rate else None,
            )
            for plan in plans
            for traffic in plan.streams
        ]
        self._plan = replace(plans[0], streams=tuple(streams))
        self._rings = Rings(self._plan, SessionWriter(ledger_directory, 0))
        [self._session_path] = list_session_files(ledger_directory)
        self._saves, self._saved_ranges = defaultdict(list), defaultdict(list)
        self._links = {
            server.host: RateLimiter(load.link_bytes_per_s * load.link_factors.get(server.name, 1))
            for server in self.spec.servers
        }
        for disk in self.disks.values():
            disk.total_bytes = int(load.disk_capacity_bytes / BYTE_SCALE)
        if load.disk_bytes_per_s == math.inf:
            self.disk_limiters = {name: RateLimiter() for name in self.disks}
        else:
            self.disk_limiters = dict.fromkeys(self.disks, RateLimiter(load.disk_bytes_per_s))
        limit_rates(self, self._links, self.disk_limiters)
        self._spare_rates = SpareRateMonitor(self)
        # Its probes would measure the real machine.
        patch.object(CapacityMonitor, "run", lambda _: asyncio.Event().wait()).start()
        patch.object(SaveTrace, "record_save", self._record_save).start()

    async def measure_dump(self):
        operator, metrics = Operator(self), self.metrics
        self.loop.set_exception_handler(lambda _, event: self.errors.append(event))
        await self.boot()
        await wait_until_capturing(self, operator)
        await asyncio.sleep(1)
        lost_nodes = [name for name, node in self.nodes.items() if node.server.rack == self.load.lost_rack]
        impaired = {*lost_nodes, *list_impaired_writers(self, self.load.slowdowns)}
        healthy_keys = [key for key, record in self.read_table(SLOTS).items() if record.owner.node not in impaired]
        initial_records = self.read_table(SLOTS)
        self._alert_time, initial_epoch_count = self.loop.time(), self._count_epochs()
        await operator.send_alert()
        self._start_background_task(self._spare_rates.sample_rates())
        for slowdown in self.load.slowdowns:
            self._schedule_fault(apply_slowdown(self, slowdown), slowdown.start_s, slowdown.end_s)
        if self.load.control_outage_start_s is not None:
            self._schedule_fault(pause_control_plane(self), self.load.control_outage_start_s, math.inf)
        await asyncio.sleep(self.random.random())
        next(_power_loss := cut_power(self, lost_nodes))
        while self.read_table(CONTROL)[CONTROL.prefix].list_records() and metrics.settle_s < MAX_SETTLE_S:
            await asyncio.sleep(0.25)
            assert not self.errors
            metrics.settle_s = self.loop.time() - self._alert_time - self.load.duration_s
            metrics.peak_queued_bytes = max(metrics.peak_queued_bytes, self._count_queued_bytes())
        metrics.healthy_move_count = sum(self.read_table(SLOTS)[key].move_count for key in healthy_keys)
        metrics.traffic_ratio = sum(link.byte_count for link in self._links.values()) / (5 * metrics.saved_bytes)
        metrics.new_epoch_count = self._count_epochs() - initial_epoch_count
        metrics.new_auxiliary_writers = [
            (record.slot, lease.writer.node)
            for key, record in self.read_table(SLOTS).items()
            if (lease := record.find_lease(WriterRole.AUXILIARY)) and lease.epoch > initial_records[key].last_epoch
        ]
        self._audit_losses()
        metrics.avoidable_overruns = self._spare_rates.list_avoidable_overruns()
        return metrics

    def _start_background_task(self, coroutine):
        def record_error(task):
            if task.exception():
                self.errors.append(task.exception())

        self.loop.create_task(coroutine).add_done_callback(record_error)

    def _schedule_fault(self, fault, start_s, end_s):
        """The times count from now. No fault outlasts the dump."""

        async def hold_fault():
            await asyncio.sleep(start_s)
            for _ in fault:
                await asyncio.sleep(min(end_s, self.load.duration_s) - start_s)

        self._start_background_task(hold_fault())

    def _serve_request(self, _periods, connection, request):
        return self._rings.read_rings(request.reads, self.get_present_tick(), connection)

    def _count_epochs(self):
        return sum(map(count_granted_leases, self.read_table(SLOTS).values()))

    def _list_rates(self):
        return [slot.raw_bytes_per_s for slot in self.spec.slots]

    def _count_queued_bytes(self):
        readouts = [self.daemons[name] for name in self.list_names(NodeKind.READOUT)]
        writers = [capture.writers[Stream.RAW] for readout in readouts for capture in readout.slots.captures.values()]
        return BYTE_SCALE * sum(writer.count_queued_bytes() for writer in writers)

    def _record_save(self, slot, _stream_code, epoch, start_tick, end_tick):
        metrics = self.metrics
        self._saves[slot].append(ContentRange(start_tick, end_tick, None, epoch))
        self._spare_rates.record_save(slot, start_tick, end_tick)
        if new_ranges := subtract_ranges([(start_tick, end_tick)], self._saved_ranges[slot]):
            self._saved_ranges[slot] = merge_ranges(self._saved_ranges[slot] + new_ranges)
            headroom_s = RING_DEPTH_S - to_seconds(self.get_present_tick() - new_ranges[0][0])
            metrics.min_ring_headroom_s = min(metrics.min_ring_headroom_s, headroom_s)
            age_s = min(RING_DEPTH_S - headroom_s - to_seconds(GRID_TICKS), self.loop.time() - self._alert_time)
            metrics.peak_unsaved_ages_s[slot] = max(metrics.peak_unsaved_ages_s[slot], age_s)
            bytes_per_s = BYTE_SCALE * self.spec.slots[slot].raw_bytes_per_s
            metrics.saved_bytes += bytes_per_s * to_seconds(count_ticks(new_ranges))
            metrics.saved_bytes_per_s = metrics.saved_bytes / (self.loop.time() - self._alert_time)

    def _audit_losses(self):
        """Apply the audit's check of loss records, with the front-ends' ledger as evidence."""
        present_tick, [dump] = self.get_present_tick(), self.read_table(DUMPS).values()
        sources = index_ledgers([Ledger(self._plan, [read_session(self._session_path)])], present_tick)
        data, losses = defaultdict(list), defaultdict(list)
        for key, page in self.read_table(EXTENTS).items():
            for extent in page:
                data[parse_log_key(EXTENTS, key)].append(
                    ContentRange(extent.start_tick, extent.end_tick, None, extent.epoch)
                )
        for key, loss in self.read_table(LOSSES).items():
            losses[parse_log_key(LOSSES, key)].append(ContentRange(loss.start_tick, loss.end_tick, loss.reason))
            self.metrics.lost_s[str(loss.reason)] += to_seconds(loss.end_tick - loss.start_tick)
        for log_id in losses:
            log = SimpleNamespace(
                saves=merge_content(self._saves[log_id[0]]),
                list_data=merge_content(data[log_id]).copy,
                list_recorded_losses=losses[log_id].copy,
                add_violation=lambda *violation, log_id=log_id: self.metrics.audit_violations.append(
                    (log_id, violation)
                ),
            )
            check_loss_records(log, sources[log_id], SimpleNamespace(lost_nodes=()), {dump.start_tick})


def _run_dump(load):
    async def measure_dump():
        with TemporaryDirectory() as ledger_directory:
            return await LoadedWorld(load, Path(ledger_directory)).measure_dump()

    gc.disable()
    return VirtualLoop().run_until_complete(measure_dump())


def simulate_dump(load):
    """Run in a forked process, because the simulation patches modules."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        return pool.submit(_run_dump, load).result()
