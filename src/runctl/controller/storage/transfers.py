"""Runs the copies that repair has planned, in bulk: one request has the ranges of many logs for one pair of nodes."""

import asyncio
import logging
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

from runctl.controller.servers.membership import Membership
from runctl.controller.storage.inventory import InventoryTracker
from runctl.controller.storage.replication import StorageSnapshot
from runctl.controller.term_store import TermStore
from runctl.controller.work_queue import WorkPriority, WorkQueue
from runctl.model.blocks import LogId, LogRange
from runctl.model.extents import StorageReplica
from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import SlotId
from runctl.model.ticks import TickRange, subtract_ranges
from runctl.model.timing import DISK_CALL_TIMEOUT_S
from runctl.protocol.storage import CopyRanges
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

MAX_REQUEST_RANGE_COUNT = 512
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
    """Names of storage nodes. The target reads from a later source only what the earlier ones cannot provide."""

    target: str
    sources: tuple[str, ...]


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
        on_finished: Callable[[LogId, bool], None],
    ) -> None:
        """`on_finished` gets a log whose ranges have all been tried, and whether any could not be copied."""
        self._store = store
        self._membership = membership
        self._tracker = tracker
        self._work = work
        self._on_finished = on_finished
        self._queued_ranges: dict[Route, deque[LogRange]] = {}
        self._inputs = self._get_inputs()
        # By target, which has one transfer at a time.
        self._running_routes: dict[str, Route] = {}
        # The number of each log's ranges that are queued or in a transfer.
        self.range_counts: Counter[LogId] = Counter()
        self._failed_logs: set[LogId] = set()
        # By server, the slots whose copies are not in the event log yet.
        self._repaired_slots: defaultdict[str, set[SlotId]] = defaultdict(set)

    def add_ranges(self, route: Route, log: LogId, ranges: list[TickRange]) -> None:
        self._drop_outdated_ranges()
        self._queued_ranges.setdefault(route, deque()).extend(LogRange(*log, *ticks) for ticks in ranges)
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

    def _get_inputs(self) -> PlanInputs:
        return PlanInputs(self._tracker.snapshot, self._store.control.is_dump_in_progress)

    def _drop_outdated_ranges(self) -> None:
        if self._inputs != self._get_inputs():
            self._inputs = self._get_inputs()
            while self._queued_ranges:
                self._finish_ranges(self._queued_ranges.popitem()[1])

    def _start_transfers(self, _key: None) -> None:
        self._drop_outdated_ranges()
        max_count = len(self._inputs.snapshot.nodes)
        if self._inputs.is_dump_in_progress:
            max_count = max(MIN_DUMP_TRANSFER_COUNT, max_count // NODES_PER_DUMP_TRANSFER)
        reader_counts = Counter(route.sources[0] for route in self._running_routes.values())
        for route, queued in list(self._queued_ranges.items()):
            if len(self._running_routes) >= max_count:
                return
            if route.target in self._running_routes or reader_counts[route.sources[0]] >= MAX_TRANSFERS_PER_SOURCE:
                continue
            ranges = [queued.popleft() for _ in range(min(len(queued), MAX_REQUEST_RANGE_COUNT))]
            if not queued:
                del self._queued_ranges[route]
            self._running_routes[route.target] = route
            reader_counts[route.sources[0]] += 1
            self._work.start_task(self._run_transfer(route, ranges, self._inputs))

    async def _run_transfer(self, route: Route, ranges: list[LogRange], inputs: PlanInputs) -> None:
        loop, missing = asyncio.get_running_loop(), ranges
        try:
            while missing and inputs == self._get_inputs():
                start_time = loop.time()
                missing = await self._copy_ranges(route, missing, inputs.snapshot)
                if inputs.is_dump_in_progress:
                    await asyncio.sleep(loop.time() - start_time)
        except TransportError as error:
            logger.warning("cannot copy %d ranges to node=%s: %s", len(missing), route.target, error)
            self._failed_logs.update(_group_by_log(missing))
        del self._running_routes[route.target]
        self._finish_ranges(ranges)
        self._work.add_item(self._start_transfers, None, WorkPriority.REPAIR)

    async def _copy_ranges(self, route: Route, ranges: list[LogRange], snapshot: StorageSnapshot) -> list[LogRange]:
        """Send one request, and return what the target still lacks. Raise TransportError if it made no progress."""
        target, server = snapshot.nodes[route.target], self._membership.members[route.target].node.server.name
        request = CopyRanges(ranges, [snapshot.nodes[source].address for source in route.sources])
        progress = await self._membership.call_member(route.target, request, DISK_CALL_TIMEOUT_S)
        replica, missing = StorageReplica(target.name, progress.boot_id, target.rack), _group_by_log(progress.missing)
        for log, requested in _group_by_log(ranges).items():
            if held := subtract_ranges(requested, missing[log]):
                self._tracker.record_copy(log, replica, held)
                if progress.copied_ticks:
                    self._repaired_slots[server].add(log[0])
        if progress.missing and not progress.copied_ticks:
            raise TransportError(f"it could not read {progress.missing[0]} from any source")
        return progress.missing

    def _finish_ranges(self, ranges: Iterable[LogRange]) -> None:
        for log, finished in _group_by_log(ranges).items():
            self.range_counts[log] -= len(finished)
            if not self.range_counts[log]:
                del self.range_counts[log]
                self._on_finished(log, log in self._failed_logs)
                self._failed_logs.discard(log)
