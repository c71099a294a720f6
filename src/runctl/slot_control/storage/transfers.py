"""Runs the copies that repair has planned, in bulk: one request has the ranges of many logs for one pair of nodes.

No range has a target in advance. Whichever eligible node is idle takes the next batch, so a slow disk gets less, and
the data of one busy slot is spread over all disks.
"""

import asyncio
import logging
import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from runctl.model.blocks import LogId, LogRange
from runctl.model.extents import StorageReplica
from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import TICKS_PER_SECOND, TickRange, ceil_to_grid, count_ticks, subtract_ranges
from runctl.model.timing import DISK_CALL_TIMEOUT_S
from runctl.protocol.storage import CopyRanges
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.slot_control.storage.inventory import InventoryTracker
from runctl.slot_control.storage.replication import StorageSnapshot
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

MAX_REQUEST_RANGE_COUNT = 512
# A batch is a fraction of the queued bytes, so a long log is cut into few extents, and the targets finish together.
BATCHES_PER_NODE = 3
MIN_BATCH_BYTES = 8 * 2**20
# A target that fails at once would otherwise take every batch of its source. This is longer than repair's retry delay.
FAILURE_BACKOFF_S = 2.0
# A dead node's data is on a few partners. If every other node read from those at once, their links would carry no
# appends. Two readers keep a source busy while one of them waits for the controller.
MAX_TRANSFERS_PER_SOURCE = 2
# A dump needs the links and disks, so few transfers run during one, and each only half of the time.
MIN_DUMP_TRANSFER_COUNT = 4
NODES_PER_DUMP_TRANSFER = 8


class PlanInputs(NamedTuple):
    """When these change, the queued ranges are dropped, the transfers end, and repair plans what is left again."""

    snapshot: StorageSnapshot
    is_dump_in_progress: bool


class Route(NamedTuple):
    """Ranges that any one of `targets` can copy. It reads from a later source only what the earlier ones lack."""

    intact_copy_count: int
    sources: tuple[str, ...]
    targets: tuple[str, ...]


@dataclass
class RangeQueue:
    ranges: deque[LogRange] = field(default_factory=deque)
    estimated_bytes: float = 0.0


def _group_by_log(ranges: Iterable[LogRange]) -> defaultdict[LogId, list[TickRange]]:
    groups: defaultdict[LogId, list[TickRange]] = defaultdict(list)
    for slot, stream, start_tick, end_tick in ranges:
        groups[slot, stream].append((start_tick, end_tick))
    return groups


class TransferScheduler:
    def __init__(
        self,
        store: TermStore,
        membership: Membership,
        tracker: InventoryTracker,
        work: WorkQueue,
        on_finished: Callable[[LogId], None],
    ) -> None:
        """`on_finished` gets a log whose ranges have all been tried."""
        self._store = store
        self._membership = membership
        self._tracker = tracker
        self._work = work
        self._on_finished = on_finished
        self._queues: defaultdict[Route, RangeQueue] = defaultdict(RangeQueue)
        self._inputs = self._get_inputs()
        # By target, which has one transfer at a time.
        self._running_routes: dict[str, Route] = {}
        # Each is a source and a target. Either may be at fault, and a wiped node is the only target of all its sources,
        # so one source's failure must not exclude the target for the others.
        self._failed_pairs: set[tuple[str, str]] = set()
        # Of several idle targets, the one with the fewest goes first, so that small repairs are spread too.
        self._batch_counts: Counter[str] = Counter()
        # The number of each log's ranges that are queued or in a transfer.
        self.range_counts: Counter[LogId] = Counter()
        # By server, the slots whose copies are not in the event log yet.
        self._repaired_slots: defaultdict[str, set[SlotId]] = defaultdict(set)

    @property
    def is_finished(self) -> bool:
        """Whether every range has been tried, and `record_repairs` has nothing to write."""
        return not self.range_counts and not self._repaired_slots

    def has_recent_failure(self, target: str) -> bool:
        return any(failed_target == target for _, failed_target in self._failed_pairs)

    def add_ranges(self, route: Route, log: LogId, ranges: list[TickRange]) -> None:
        self._drop_outdated_ranges()
        self._queues[route].ranges.extend(LogRange(*log, *ticks) for ticks in ranges)
        self._queues[route].estimated_bytes += count_ticks(ranges) * self._estimate_bytes_per_tick(*log)
        self.range_counts[log] += len(ranges)
        self._work.add_item(self._start_transfers, None, WorkPriority.REPAIR)

    def record_repairs(self) -> None:
        """Write one event for all copies, once none is running."""
        if self._repaired_slots and not self.range_counts:
            servers = tuple(sorted(self._repaired_slots))
            slots = tuple(sorted({slot for slots in self._repaired_slots.values() for slot in slots}))
            message = f"copied extents of slots {format_slots(slots)} to servers {format_names(servers)}"
            self._store.record_event("copies_repaired", message, slots=slots, servers=servers)
            self._repaired_slots.clear()

    def build_pending_event(self, _slots: list[SlotId]) -> dict[str, bytes]:
        """Return the put that lets the next controller log the copies that `record_repairs` has not logged yet."""
        if not self._repaired_slots:
            return {}
        return self._store.build_event_put(
            "copies_repaired",
            f"copied extents to servers {format_names(sorted(self._repaired_slots))} before a change of controller",
            is_pending=True,
            slots=tuple(slot for slots in self._repaired_slots.values() for slot in slots),
            servers=tuple(self._repaired_slots),
        )

    def _get_inputs(self) -> PlanInputs:
        return PlanInputs(self._tracker.snapshot, self._store.control.is_dump_in_progress)

    def _drop_outdated_ranges(self) -> None:
        if self._inputs != self._get_inputs():
            self._inputs = self._get_inputs()
            while self._queues:
                self._finish_ranges(self._queues.popitem()[1].ranges)

    def _start_transfers(self, _key: None) -> None:
        self._drop_outdated_ranges()
        max_count = len(self._inputs.snapshot.nodes)
        if self._inputs.is_dump_in_progress:
            max_count = max(MIN_DUMP_TRANSFER_COUNT, max_count // NODES_PER_DUMP_TRANSFER)
        reader_counts = Counter(route.sources[0] for route in self._running_routes.values())
        queued_bytes = sum(queue.estimated_bytes for queue in self._queues.values())
        batch_bytes = max(MIN_BATCH_BYTES, queued_bytes / (BATCHES_PER_NODE * max(1, max_count)))
        # The source with the most data decides when the repair ends, so it must never wait for a target.
        routes = sorted(self._queues, key=lambda route: (route.intact_copy_count, -self._queues[route].estimated_bytes))
        for route in routes:
            while route in self._queues and reader_counts[route.sources[0]] < MAX_TRANSFERS_PER_SOURCE:
                if len(self._running_routes) >= max_count:
                    return
                target = self._select_idle_target(route)
                if target is None:
                    break
                self._running_routes[target] = route
                self._batch_counts[target] += 1
                reader_counts[route.sources[0]] += 1
                self._work.start_task(self._run_transfer(target, self._take_batch(route, batch_bytes), self._inputs))

    def _select_idle_target(self, route: Route) -> str | None:
        idle_targets = [
            target
            for target in route.targets
            if target not in self._running_routes and (route.sources[0], target) not in self._failed_pairs
        ]
        return min(idle_targets, key=self._batch_counts.__getitem__, default=None)

    def _take_batch(self, route: Route, max_bytes: float) -> list[LogRange]:
        """Remove about `max_bytes` from the queue of `route`. The last range may be cut on the grid."""
        queue, batch = self._queues[route], list[LogRange]()
        while queue.ranges and max_bytes > 0 and len(batch) < MAX_REQUEST_RANGE_COUNT:
            log_range = slot, stream, start_tick, end_tick = queue.ranges.popleft()
            bytes_per_tick = self._estimate_bytes_per_tick(slot, stream)
            if (end_tick - start_tick) * bytes_per_tick > max_bytes:
                cut_tick = start_tick + math.ceil(max_bytes / bytes_per_tick)
                end_tick = min(end_tick, ceil_to_grid(cut_tick, self._membership.spec.grid_ticks))
            if end_tick < log_range.end_tick:
                queue.ranges.appendleft(log_range._replace(start_tick=end_tick))
                self.range_counts[slot, stream] += 1
            batch.append(log_range._replace(end_tick=end_tick))
            queue.estimated_bytes -= (end_tick - start_tick) * bytes_per_tick
            max_bytes -= (end_tick - start_tick) * bytes_per_tick
        if not queue.ranges:
            del self._queues[route]
        return batch

    def _estimate_bytes_per_tick(self, slot: SlotId, stream: Stream) -> float:
        """It is 0 for a stream that declares no rate, whose ranges are therefore never cut."""
        spec = self._membership.spec.slots_by_id.get(slot)
        declared_rate = spec and spec.get_declared_rate(spec.dump_stream if stream is Stream.TRIGGERED else stream)
        return (declared_rate or 0.0) / TICKS_PER_SECOND

    async def _run_transfer(self, target: str, ranges: list[LogRange], inputs: PlanInputs) -> None:
        loop, sources = asyncio.get_running_loop(), self._running_routes[target].sources
        missing = self._remove_trimmed_ticks(ranges)
        try:
            while missing and inputs == self._get_inputs():
                start_time = loop.time()
                missing = await self._copy_ranges(target, sources, missing, inputs.snapshot)
                if inputs.is_dump_in_progress:
                    await asyncio.sleep(loop.time() - start_time)
        except TransportError as error:
            logger.warning("cannot copy %d ranges to node=%s: %s", len(missing), target, error)
            pair = sources[0], target
            self._failed_pairs.add(pair)
            self._work.add_delayed_item(self._readmit_pair, pair, WorkPriority.REPAIR, FAILURE_BACKOFF_S)
        del self._running_routes[target]
        self._finish_ranges(ranges)
        self._work.add_item(self._start_transfers, None, WorkPriority.REPAIR)

    def _readmit_pair(self, pair: tuple[str, str]) -> None:
        self._failed_pairs.discard(pair)
        self._start_transfers(None)

    def _remove_trimmed_ticks(self, ranges: Iterable[LogRange]) -> list[LogRange]:
        """The archive may trim a range while it is queued. The sources then delete it, and the target may not know.

        A node learns only the trims of logs that it holds, so a wiped one would report the range as missing.
        """
        untrimmed = []
        for slot, stream, start_tick, end_tick in ranges:
            first_tick = max(start_tick, self._tracker.get_trimmed_tick((slot, stream)))
            if first_tick < end_tick:
                untrimmed.append(LogRange(slot, stream, first_tick, end_tick))
        return untrimmed

    async def _copy_ranges(
        self, target: str, sources: Iterable[str], ranges: list[LogRange], snapshot: StorageSnapshot
    ) -> list[LogRange]:
        """Send one request, and return what the target still lacks. Raise TransportError if it made no progress."""
        server = self._membership.members[target].node.server
        request = CopyRanges(ranges, [snapshot.nodes[source].address for source in sources])
        progress = await self._membership.call_member(target, request, DISK_CALL_TIMEOUT_S)
        replica, missing = StorageReplica(target, progress.boot_id, server.rack), _group_by_log(progress.missing)
        for log, requested in _group_by_log(ranges).items():
            if held := subtract_ranges(requested, missing[log]):
                self._tracker.record_copy(log, replica, held)
                if progress.copied_ticks:
                    self._repaired_slots[server.name].add(log[0])
        remaining = self._remove_trimmed_ticks(progress.missing)
        if remaining and not progress.copied_ticks:
            raise TransportError(f"it could not read {remaining[0]} from any source")
        return remaining

    def _finish_ranges(self, ranges: Iterable[LogRange]) -> None:
        for log, finished in _group_by_log(ranges).items():
            self.range_counts[log] -= len(finished)
            if not self.range_counts[log]:
                del self.range_counts[log]
                self._on_finished(log)
