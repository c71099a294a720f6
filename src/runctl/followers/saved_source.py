"""Locates saved data for followers.

The writers say where recent data is, so a follower that keeps up costs the controller nothing and does not need one.
A writer's answer never proves that a tick has no data, because another writer may have saved it. So gap records, and
data older than the writers remember, come from the controller. While it is down, those ranges alone wait.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any

from runctl.archive.source import DataSource, SavedLog
from runctl.followers.slow_queries import SlowQueries
from runctl.followers.writer_directory import WriterDirectory
from runctl.model.blocks import LogId, LogRange
from runctl.model.extents import accumulate_epochs, list_extent_ranges, select_extents
from runctl.model.identifiers import CellId
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    clip_ranges,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)
from runctl.node.cell_client import ControllerCall, ControlPlaneClient
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.following import LogTail
from runctl.protocol.membership import GetLeadership
from runctl.protocol.queries import GetLogLayouts, LogLayout, LogLayoutList
from runctl.transport.errors import TransportError, UnreachableError
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

# A read waits this long for a storage node before it tries another replica.
REPLICA_TIMEOUT_S = 0.5
PROBE_TIMEOUT_S = 0.25
_RECOVERY_TIMEOUT_S = 2.0


class ControllerCircuitBreaker:
    """Fails calls at once while no controller answers, so that an outage delays one batch and not every batch."""

    def __init__(self, call_controller: ControllerCall) -> None:
        self._call_controller = call_controller
        self._is_down = False
        self._probe: asyncio.Task[None] | None = None

    async def call(self, request: Request[ReplyT], timeout_s: float) -> ReplyT:
        if self._is_down:
            self._start_probe()
            raise UnreachableError("no active controller answers")
        call: asyncio.Task[ReplyT] = asyncio.create_task(self._call_controller(request, timeout_s))
        try:
            # A large query can take long, so the controller is judged by probes that cost it nothing.
            while not (await asyncio.wait([call], timeout=PROBE_TIMEOUT_S))[0]:
                tasks = [call, self._start_probe()]
                done, _ = await asyncio.wait(tasks, timeout=PROBE_TIMEOUT_S, return_when=asyncio.FIRST_COMPLETED)
                if not done:
                    self._is_down = True
                    raise UnreachableError(f"no active controller answered a probe within {PROBE_TIMEOUT_S} s")
            return call.result()
        finally:
            call.cancel()

    def _start_probe(self) -> asyncio.Task[None]:
        if self._probe is None or self._probe.done():
            self._probe = asyncio.create_task(self._probe_controller())
        return self._probe

    async def _probe_controller(self) -> None:
        with contextlib.suppress(TransportError):
            await self._call_controller(GetLeadership(), _RECOVERY_TIMEOUT_S)
            self._is_down = False


class ControlPlaneCircuitBreakers:
    """One circuit breaker for the run controller and one for each cell. A request may name slots of only one cell."""

    def __init__(self, client: ControlPlaneClient) -> None:
        self._cells = client.cells
        self._run_breaker = ControllerCircuitBreaker(client.call)
        self._cell_breakers: dict[CellId, ControllerCircuitBreaker] = {}

    async def call(self, request: Request[ReplyT], timeout_s: float) -> ReplyT:
        return await self._select_breaker(request).call(request, timeout_s)

    def _select_breaker(self, request: Request[Any]) -> ControllerCircuitBreaker:
        if not (isinstance(request, GetLogLayouts) and request.slots):
            return self._run_breaker
        cell = self._cells.find_cell(request.slots[0])
        if cell not in self._cell_breakers:
            self._cell_breakers[cell] = ControllerCircuitBreaker(partial(self._cells.call_cell, cell))
        return self._cell_breakers[cell]


class FollowerSource(DataSource):
    def __init__(
        self, get_spec: Callable[[], ClusterSpec], controller: ControlPlaneClient, network: Network, peers: PeerPool
    ) -> None:
        super().__init__(ControlPlaneCircuitBreakers(controller), peers)
        self._cells = controller.cells
        self.log_reader.failover_timeout_s = REPLICA_TIMEOUT_S
        self._get_spec = get_spec
        self._writers = WriterDirectory(get_spec, network, peers)
        self._slow_queries = SlowQueries(super().open_logs)
        # When each storage node was first seen without a connection.
        self._disconnection_times: dict[str, float] = {}

    async def open_logs(self, ranges: Sequence[LogRange]) -> dict[LogId, SavedLog]:
        """Locate the logs of `ranges`. Raise TransportError if neither a writer nor a controller answers for any."""
        followed: defaultdict[LogId, list[TickRange]] = defaultdict(list)
        for slot, stream, start_tick, end_tick in ranges:
            followed[slot, stream].append((start_tick, end_tick))
        start_ticks = {log_id: min(tick_ranges)[0] for log_id, tick_ranges in followed.items()}
        tails = await self._writers.fetch_tails(start_ticks)
        nodes = self._locate_nodes([tail for answers in tails.values() for tail in answers])
        logs = {log_id: self._build_log(answers, start_ticks[log_id], nodes) for log_id, answers in tails.items()}
        unlocated = [
            LogRange(*log_id, start_ticks[log_id], MAX_TICK)
            for log_id, tick_ranges in followed.items()
            if log_id not in logs or intersect_ranges(tick_ranges, logs[log_id].unlocated_ranges)
        ]
        try:
            controller_logs = await self._open_logs_by_cell(unlocated, has_other_logs=bool(logs))
        except TransportError:
            if not logs:
                raise
            return logs
        for log_id in controller_logs.keys() & logs.keys():
            controller_logs[log_id].unrequested_ranges = logs[log_id].unrequested_ranges
        return logs | controller_logs

    async def _open_logs_by_cell(self, ranges: Sequence[LogRange], has_other_logs: bool) -> dict[LogId, SavedLog]:
        """Leave out the logs of a cell whose controller does not answer. Raise TransportError if none answers."""
        ranges_by_cell: defaultdict[CellId, list[LogRange]] = defaultdict(list)
        for log_range in ranges:
            ranges_by_cell[self._cells.find_cell(log_range.slot)].append(log_range)
        logs: dict[LogId, SavedLog] = {}
        errors: list[TransportError] = []

        async def open_cell_logs(cell: CellId, cell_ranges: list[LogRange]) -> None:
            try:
                if has_other_logs or len(ranges_by_cell) > 1:
                    logs.update(await self._slow_queries.open_logs(cell, cell_ranges))
                else:
                    logs.update(await DataSource.open_logs(self, cell_ranges))
            except TransportError as error:
                errors.append(error)

        await asyncio.gather(*map(open_cell_logs, ranges_by_cell, ranges_by_cell.values()))
        if errors and not logs:
            raise errors[0]
        return logs

    async def find_backlogged_logs(self, log_ids: Iterable[LogId], backlog_tick: Tick) -> set[LogId]:
        """Return the logs whose writers have yet to save a requested tick before `backlog_tick`."""
        backlogged = set()
        for log_id, tails in (await self._writers.fetch_tails(dict.fromkeys(log_ids, MAX_TICK))).items():
            if clip_ranges(_list_due_ranges(tails), MIN_TICK, backlog_tick):
                backlogged.add(log_id)
        return backlogged

    async def find_unsaved_ranges(self, start_ticks: dict[LogId, Tick]) -> dict[LogId, list[TickRange]]:
        """Return the recent ticks that the writers have lost, or that no window requests. Silent logs are left out."""
        unsaved = {}
        for log_id, tails in (await self._writers.fetch_tails(start_ticks)).items():
            saved = list_extent_ranges(extent for tail in tails for extent in tail.extents)
            # A new writer has no extents for what its predecessors saved, although it counts those ticks as settled.
            saved += [part for tail in tails for part in subtract_ranges(tail.settled_ranges, tail.lost_ranges)]
            possibly_saved = [*saved, *_list_due_ranges(tails), *_list_unknown_ranges(tails)]
            unsaved[log_id] = subtract_ranges([(start_ticks[log_id], MAX_TICK)], possibly_saved)
        return unsaved

    def _locate_nodes(self, tails: list[LogTail]) -> LogLayoutList:
        """Return the addresses of the storage nodes that `tails` name, except those that accept no connection."""
        now, nodes_by_name = asyncio.get_running_loop().time(), self._get_spec().nodes_by_name
        names = {replica.node for tail in tails for extent in tail.extents for replica in extent.replicas}
        addresses = {}
        for name in names & nodes_by_name.keys():
            address = nodes_by_name[name].address
            if self.peers.get_connection(address):
                self._disconnection_times.pop(name, None)
            elif now - self._disconnection_times.setdefault(name, now) > REPLICA_TIMEOUT_S:
                continue
            addresses[name] = address
        return LogLayoutList([], addresses, [])

    def _build_log(self, tails: list[LogTail], start_tick: Tick, nodes: LogLayoutList) -> SavedLog:
        """Combine the answers of one log's writers. Every tick without a readable extent counts as pending."""
        slot, stream = tails[0].slot, tails[0].stream
        reported = {extent for tail in tails for extent in tail.extents}
        readable = [
            extent for extent in reported if any(replica.node in nodes.storage_addresses for replica in extent.replicas)
        ]
        extents = accumulate_epochs(select_extents(readable, []), max(tail.previous_epoch for tail in tails))
        located = list_extent_ranges(extents)
        settled = merge_ranges(
            [*list_extent_ranges(reported), *(part for tail in tails for part in tail.settled_ranges)]
        )
        requested = [part for tail in tails for part in tail.requested_ranges]
        saved_tick = max((end_tick for _, end_tick in settled), default=MIN_TICK)
        layout = LogLayout(
            slot=slot,
            stream=stream,
            trimmed_tick=MIN_TICK,
            saved_tick=saved_tick,
            extents=extents,
            losses=[],
            pending=subtract_ranges([(MIN_TICK, saved_tick)], located),
        )
        log = SavedLog(self, GetLogLayouts(start_tick=start_tick), nodes, layout)
        unknown = _list_unknown_ranges(tails)
        log.unrequested_ranges = subtract_ranges([(start_tick, MAX_TICK)], [*settled, *requested, *unknown])
        # Writers learn seconds late that the hole between two runs is final, and the controller may not commit it for a
        # minute unless a reader asks for it.
        holes = clip_ranges(log.unrequested_ranges, MIN_TICK, saved_tick)
        log.unlocated_ranges = subtract_ranges(merge_ranges([*settled, *holes, *unknown]), located)
        return log


def _list_unknown_ranges(tails: list[LogTail]) -> list[TickRange]:
    """Return the ticks of a log under rebuild that a settled run or dump may have saved without these writers."""
    rebuild_tick = max(tail.rebuild_tick for tail in tails)
    if rebuild_tick == MIN_TICK:
        return []
    known = [part for tail in tails for part in (*tail.settled_ranges, *tail.requested_ranges)]
    return subtract_ranges([(MIN_TICK, rebuild_tick)], known)


def _list_due_ranges(tails: list[LogTail]) -> list[TickRange]:
    """Return the requested ticks that no writer has saved or lost yet."""
    requested = [part for tail in tails for part in tail.requested_ranges]
    return subtract_ranges(requested, [part for tail in tails for part in tail.settled_ranges])
