"""The property that no tick is lost while a writer with a lease has the spare rate to save it.

A tick that is saved only after it has left the ring counts as lost. It was in a writer's memory alone, and at the
detector's rates that memory holds a fraction of a second.

The evidence is the simulated hardware's byte counters and the leases in etcd, never a daemon's own estimate.
"""

import asyncio
import math
from collections import defaultdict

from runctl.etcd.keys import SLOTS
from runctl.model.ticks import intersect_ranges, merge_ranges, subtract_ranges, to_seconds, to_ticks
from runctl.runs.tables import DUMPS
from tests.simulation.bandwidth import BYTE_SCALE
from tests.simulation.virtual_loop import CURRENT_PROCESS

SAMPLE_INTERVAL_S = 1.0
# A writer must have had the spare rate for this many samples in a row, in the last of which the tick left the ring.
REACTION_SAMPLE_COUNT = 3
# The spare rate must be this multiple of the slot's rate, so that a backlog shrinks.
CATCH_UP_FACTOR = 2


class SpareRateMonitor:
    def __init__(self, cluster):
        self._cluster = cluster
        # By slot: the ticks that were saved while the ring held them.
        self._timely_ranges = defaultdict(list)
        # By slot and writer: the ticks that left the ring while that writer could have saved them.
        self._savable_ranges = defaultdict(list)
        # These two concern the current sample.
        self._saved_slots_by_writer = defaultdict(set)
        self._initial_byte_counts = {}

    def record_save(self, slot, start_tick, end_tick):
        """Call this from the writer's process."""
        self._saved_slots_by_writer[CURRENT_PROCESS.get().name].add(slot)
        start_tick = max(start_tick, self._cluster.get_oldest_tick())
        if start_tick < end_tick:
            self._timely_ranges[slot].append((start_tick, end_tick))

    async def sample_rates(self):
        cluster = self._cluster
        # By slot and writer: in how many samples in a row the writer has had the spare rate.
        sample_counts = {}
        while True:
            limiters = [*cluster.fabric.links.values(), *cluster.fabric.cpus.values(), *cluster.disk_limiters.values()]
            self._initial_byte_counts = {limiter: limiter.byte_count for limiter in limiters}
            self._saved_slots_by_writer.clear()
            oldest_tick = cluster.get_oldest_tick()
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            able_writers = [
                (record.slot, lease.writer.node)
                for record in cluster.read_table(SLOTS).values()
                for lease in record.list_valid_leases()
                if self._has_spare_rate(record.slot, lease)
            ]
            sample_counts = {key: sample_counts.get(key, 0) + 1 for key in able_writers}
            for key, sample_count in sample_counts.items():
                if sample_count >= REACTION_SAMPLE_COUNT:
                    self._savable_ranges[key].append((oldest_tick, cluster.get_oldest_tick()))

    def list_avoidable_overruns(self):
        """Describe each violation in the dump. Its ticks count from the alert."""
        [dump] = self._cluster.read_table(DUMPS).values()
        alert_tick = dump.start_tick + to_ticks(self._cluster.spec.dump.pretrigger_s)
        violations = []
        for (slot, writer), savable_ranges in sorted(self._savable_ranges.items()):
            overruns = subtract_ranges([(dump.start_tick, dump.stop_tick)], merge_ranges(self._timely_ranges[slot]))
            for start_tick, end_tick in intersect_ranges(overruns, merge_ranges(savable_ranges)):
                period = f"{to_seconds(start_tick - alert_tick):.2f} to {to_seconds(end_tick - alert_tick):.2f} s"
                violations.append(f"slot {slot} overran from {period}, although {writer} had the spare rate")
        return violations

    def _has_spare_rate(self, slot, lease):
        cluster, writer = self._cluster, lease.writer.node
        required_rate = CATCH_UP_FACTOR * BYTE_SCALE * cluster.spec.slots_by_id[slot].raw_bytes_per_s
        if len(self._saved_slots_by_writer[writer] | {slot}) > cluster.nodes[writer].server.slot_capacity:
            return False
        # The writer's link carries each byte once from the front-end, and once to each replica.
        if self._measure_spare_rate(writer, link_factor=1 + lease.replica_count) < required_rate:
            return False
        racks = {replica.rack for replica in lease.nodeset if self._measure_spare_rate(replica.node) >= required_rate}
        return len(racks) >= lease.replica_count

    def _measure_spare_rate(self, name, link_factor=1):
        """Return how much more payload per second the daemon `name` could have handled in the current sample."""
        cluster, process = self._cluster, self._cluster.processes[name]
        if process.is_killed:
            return 0.0
        return min(
            self._measure_unused_rate(cluster.fabric.links[process.host]) / link_factor,
            self._measure_unused_rate(cluster.fabric.cpus[name]),
            self._measure_unused_rate(cluster.disk_limiters[name]) if name in cluster.disks else math.inf,
        )

    def _measure_unused_rate(self, limiter):
        used_bytes = limiter.byte_count - self._initial_byte_counts.get(limiter, 0)
        return limiter.bytes_per_s - used_bytes / SAMPLE_INTERVAL_S
