"""Has one node at a time measure its rates, observes drills, and keeps the results in etcd."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime

from runctl.capacity.demand import compute_rate_factor, compute_requirements
from runctl.capacity.drills import DrillObserver, list_drill_margins
from runctl.capacity.margins import (
    SAMPLE_COUNT,
    Requirements,
    iterate_node_margins,
    list_capacity_conditions,
    list_shortfalls,
    merge_margins,
    rank_measurement,
)
from runctl.capacity.tables import DRILLS, RATES
from runctl.etcd.store import Store, StoreUnavailableError, Transaction
from runctl.model.capacity import DrillReport, RateSample, Resource, ResourceMargin
from runctl.model.control import ControlRecord
from runctl.model.health import Condition
from runctl.model.identifiers import DumpNumber, NodeKind
from runctl.model.spec import FIRST_CELL, ClusterSpec, select_spread_nodes
from runctl.protocol.capacity import MeasureRates
from runctl.protocol.leases import CaptureState
from runctl.reconciliation.batching import BatchCommitter
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

# A node that a dump requires less of is not measured, unless it is the busiest.
MIN_MEASURED_BYTES_PER_S = 1e6
# Nodes are measured only while capture and repair are below this fraction of a dump's rate.
MAX_CAPTURE_FRACTION = 0.25
MEASUREMENT_TIMEOUT_S = 60.0
# The pause after a measurement that failed or confirmed a shortfall.
RETRY_INTERVAL_S = 10.0


def _find_network_rate(samples: list[RateSample]) -> float:
    """A sample lacks the rate if no other rack had a storage node to send to."""
    return max([sample.bytes_per_s.get(Resource.NETWORK, math.inf) for sample in samples], default=0.0)


class CapacityMonitor:
    def __init__(
        self,
        table: SlotTable,
        progress: ProgressTable,
        membership: Membership,
        store: Store,
        batches: BatchCommitter,
        get_control: Callable[[], ControlRecord],
        read_wall_clock: Callable[[], datetime],
    ) -> None:
        self._cell = membership.cell or FIRST_CELL
        self._table = table
        self._progress = progress
        self._membership = membership
        self._store = store
        self._batches = batches
        self._get_control = get_control
        self._read_wall_clock = read_wall_clock
        self._samples: dict[str, list[RateSample]] = {}
        self._failed_nodes: set[str] = set()
        self._failure_counts: Counter[str] = Counter()
        self._writer_rates = membership.writer_rates
        # What the busiest writer would have to send with one more of the busiest slots.
        self._peak_writer_bytes_per_s = 0.0
        self._saturated_bytes_per_s: float | None = None
        self._requirements: Requirements = {}
        # The spec that the requirements were computed for, or None if a lease has changed since.
        self._assessed_spec: ClusterSpec | None = None
        self._lease_change_time = self._retry_time = membership.clock.time
        self.margins: list[ResourceMargin] = []
        self.conditions: list[Condition] = []
        table.lease_listeners.append(self._record_lease_change)

    async def run(self) -> None:
        while not await self._load_measurements():
            await self._wait_for_reports()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._observe_drills())
            group.create_task(self._discard_suspect_samples())
            while True:
                if self._assessed_spec is not self._membership.spec:
                    self._assessed_spec = self._membership.spec
                    self._requirements = compute_requirements(self._assessed_spec, self._table.records.values())
                    self._peak_writer_bytes_per_s = self._compute_peak_writer_rate()
                    self._update_margins()
                if self._membership.clock.time >= self._retry_time and (member := self._select_due_member()):
                    await self._measure_member(member)
                await self._wait_for_reports()
                # A failover has the controller's CPU and the nodes to itself.
                while self._membership.clock.time - self._lease_change_time < self._membership.timing.failure_timeout_s:
                    await self._wait_for_reports()

    async def _wait_for_reports(self) -> None:
        await asyncio.sleep(self._membership.timing.progress_interval_s)

    def _record_lease_change(self, *_: object) -> None:
        self._assessed_spec, self._lease_change_time = None, self._membership.clock.time

    async def _load_measurements(self) -> bool:
        if not any(slot.dump_bytes_per_s for slot in self._membership.spec.slots):
            return False
        with suppress(StoreUnavailableError):
            rates = await self._store.get_range(RATES.prefix, RATES.prefix_end)
            self._samples = {RATES.split_key(key)[0]: RATES.decode(value) for key, value, _ in rates.entries if value}
            self._writer_rates.limits.clear()
            for name in self._samples:
                self._update_writer_rate(name)
            if drill := await self._read_latest_drill():
                self._saturated_bytes_per_s = drill.saturated_bytes_per_s
            return True
        return False

    async def _read_latest_drill(self) -> DrillReport | None:
        cell_count = len(self._membership.spec.cells)
        entries, _ = await self._store.get_range(DRILLS.prefix, DRILLS.prefix_end, limit=cell_count, descending=True)
        for key, value, _ in entries:
            _number, *cells = map(int, DRILLS.split_key(key))
            if value and (cell_count == 1 or cells == [self._cell]):
                return DRILLS.decode(value)
        return None

    def _update_margins(self) -> None:
        spec = self._membership.spec
        margins = list_drill_margins(spec, self._saturated_bytes_per_s)
        for name, samples in self._samples.items():
            if node := self._membership.home_spec.nodes_by_name.get(name):
                margins += iterate_node_margins(node, samples, self._requirements)
        self.margins = merge_margins(margins)
        self.conditions = list_capacity_conditions(self.margins)

    def _compute_peak_writer_rate(self) -> float:
        spec = self._membership.spec
        requirements = [
            self._requirements.get((Resource.NETWORK, node.name)) for node in spec.list_nodes(NodeKind.READOUT)
        ]
        slot_bytes_per_s = spec.replica_count * max([slot.dump_bytes_per_s for slot in spec.slots], default=0.0)
        return slot_bytes_per_s + max([entry.bytes_per_s for entry in requirements if entry], default=0.0)

    def _update_writer_rate(self, name: str) -> None:
        """As for a shortfall, fewer than SAMPLE_COUNT samples set no limit, unless the process has one already."""
        spec, samples = self._membership.home_spec, self._samples[name]
        node = spec.nodes_by_name.get(name)
        is_conclusive = not 0 < len(samples) < SAMPLE_COUNT or name in self._writer_rates.limits
        if node and node.kind is NodeKind.READOUT and is_conclusive:
            self._writer_rates.limits[name] = _find_network_rate(samples) / (
                spec.replica_count * compute_rate_factor(spec)
            )

    def _store_samples(self, name: str, samples: list[RateSample]) -> None:
        self._samples[name] = samples
        self._batches.submit(Transaction({}, {RATES.build_key(name): RATES.encode(samples)}))
        self._update_writer_rate(name)
        self._update_margins()

    async def _discard_suspect_samples(self) -> None:
        """The stored empty list tells the next controller that the process is a suspect."""
        while True:
            for name in list(filter(self._writer_rates.is_suspect, self._writer_rates.limits)):
                if self._samples.get(name) != []:
                    self._store_samples(name, [])
            await self._wait_for_reports()

    def _select_due_member(self) -> Member | None:
        """A suspect is measured under load too, because a raw run may last for days."""
        if (member := self._select_slow_writer()) and self._writer_rates.is_suspect(member.node.name):
            return None if self._has_open_dump() else member
        if (due_member := self._select_member()) is None:
            self._failed_nodes.clear()
        if (member := due_member or member) and self._is_load_light():
            return member
        self._failed_nodes.clear()
        return None

    def _select_slow_writer(self) -> Member | None:
        """Such a process may have lost all its leases, so that no rate is required of it."""
        rates, sample_times = self._writer_rates, {}
        for name in rates.limits:
            member, samples = self._membership.members.get(name), self._samples.get(name, [])
            if member is None or not member.is_reachable or name in self._failed_nodes:
                continue
            if rates.is_suspect(name):
                return member
            if rates.has_unreserved_slots and _find_network_rate(samples) < self._peak_writer_bytes_per_s:
                sample_times[member] = samples[-1].time
        return min(sample_times, key=sample_times.__getitem__, default=None)

    def _has_open_dump(self) -> bool:
        return any(not dump.is_closed for dump in self._get_control().dumps.values())

    def _sum_capture_rates(self) -> float:
        return sum(map(self._progress.get_rate, self._membership.spec.slots_by_id))

    def _sum_stored_rates(self) -> float:
        reports = (
            member.storage_report for member in self._membership.list_members(NodeKind.STORAGE) if member.is_alive
        )
        return sum(report.write_bytes_per_s for report in reports if report) / self._membership.spec.replica_count

    def _is_load_light(self) -> bool:
        """A repair loads the disks without any capture. A measurement would delay it, and show them as too slow."""
        dump_bytes_per_s = sum(slot.dump_bytes_per_s for slot in self._membership.spec.slots)
        bytes_per_s = max(self._sum_capture_rates(), self._sum_stored_rates())
        return not self._has_open_dump() and bytes_per_s < MAX_CAPTURE_FRACTION * dump_bytes_per_s

    def _select_member(self) -> Member | None:
        members, now, ranks = self._membership.members, self._read_wall_clock().timestamp(), {}
        rates = {
            name: rate for (resource, name), (rate, _) in self._requirements.items() if resource is Resource.NETWORK
        }
        min_bytes_per_s = min(MIN_MEASURED_BYTES_PER_S, max(rates.values(), default=0.0))
        for name, bytes_per_s in rates.items():
            # Two cells that measured the same node would overwrite each other's samples.
            is_own_node = name in self._membership.home_spec.nodes_by_name
            if is_own_node and bytes_per_s >= min_bytes_per_s and members[name].is_reachable:
                member, samples = members[name], self._samples.get(name, [])
                rank = rank_measurement(member.node, member.incarnation, samples, self._requirements, now)
                if rank and name not in self._failed_nodes:
                    ranks[member] = rank
        return min(ranks, key=ranks.__getitem__, default=None)

    async def _measure_member(self, member: Member) -> None:
        membership, spec, node, incarnation = self._membership, self._membership.spec, member.node, member.incarnation
        assert incarnation is not None
        others = [
            other.node
            for other in membership.list_members(NodeKind.STORAGE)
            if other.is_serving_storage and other.node.server.rack != node.server.rack
        ]
        # Each measurement has other peers, so that a slow one is not attributed to this node.
        peers = select_spread_nodes(others, f"{node.name} {membership.clock.time}", spec.replica_count)
        is_limited = node.name in self._writer_rates.limits
        required_bytes_per_s = (
            self._peak_writer_bytes_per_s if is_limited else self._requirements[Resource.NETWORK, node.name].bytes_per_s
        )
        request = MeasureRates(required_bytes_per_s, [peer.address for peer in peers])
        try:
            rates = await membership.call_member(node.name, request, MEASUREMENT_TIMEOUT_S)
        except TransportError as error:
            logger.warning("cannot measure node=%s: %s", node.name, error)
            self._failed_nodes.add(node.name)
            self._failure_counts[node.name] += 1
            # The transfer times out on a very slow link, which would otherwise never count as slow.
            if node.kind is NodeKind.READOUT and self._failure_counts[node.name] >= SAMPLE_COUNT:
                self._writer_rates.add_suspect(node.name)
            self._retry_time = membership.clock.time + RETRY_INTERVAL_S
            return
        sample = RateSample(self._read_wall_clock().timestamp(), incarnation, rates.bytes_per_s)
        del self._failure_counts[node.name]
        earlier_samples = [] if self._writer_rates.is_suspect(node.name) else self._samples.get(node.name, [])
        self._store_samples(node.name, samples := [*earlier_samples, sample][-SAMPLE_COUNT:])
        # A pause before the last sample would delay the alarm that it confirms.
        is_conclusive = is_limited and len(samples) == SAMPLE_COUNT
        is_still_slow = is_conclusive and _find_network_rate(samples) < self._peak_writer_bytes_per_s
        if is_still_slow or list_shortfalls(iterate_node_margins(node, samples, self._requirements)):
            self._retry_time = membership.clock.time + RETRY_INTERVAL_S

    def _find_open_drill(self) -> DumpNumber | None:
        dumps = self._get_control().dumps.values()
        return next((dump.number for dump in dumps if dump.is_drill and not dump.is_closed), None)

    async def _observe_drills(self) -> None:
        while True:
            number, observer = self._find_open_drill(), DrillObserver(self._membership.spec.ring_depth_s)
            stored_report = None
            while number is not None and number == self._find_open_drill():
                if (report := self._build_drill_report(observer)) != stored_report:
                    stored_report = report
                    key = DRILLS.build_key(number, self._cell)
                    await self._batches.submit(Transaction({}, {key: DRILLS.encode(report)}))
                await self._wait_for_reports()
            await self._wait_for_reports()

    def _build_drill_report(self, observer: DrillObserver) -> DrillReport:
        reports = self._progress.reports.values()
        observer.add_observation(
            self._membership.clock.time,
            self._sum_capture_rates(),
            [report.backlog_s for report in reports],
            [report.ring_headroom_s for report in reports],
            has_fault=2 * sum(report.state is CaptureState.CAPTURING for report in reports) <= len(reports),
        )
        if (bytes_per_s := observer.compute_saturated_rate()) != self._saturated_bytes_per_s:
            self._saturated_bytes_per_s = bytes_per_s
            self._update_margins()
        return DrillReport(
            bottleneck=next(iter(self.margins), None),
            min_ring_headroom_s=observer.min_ring_headroom_s,
            saturated_bytes_per_s=bytes_per_s,
        )
