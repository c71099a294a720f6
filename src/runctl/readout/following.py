"""Serves followers: it tells API servers where recent data is stored, and relays their reads of the rings."""

from collections.abc import Callable, Mapping

from runctl.frontend.clock import ProcessClock
from runctl.model.blocks import LogId
from runctl.model.extents import Extent, clip_extents, merge_extents
from runctl.model.gaps import list_gap_ranges
from runctl.model.identifiers import Epoch, SlotId, Stream
from runctl.model.schedule import Schedule, compute_requested_ranges
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, ceil_to_grid, subtract_ranges, to_ticks
from runctl.protocol.following import (
    BACKLOG_AGE_TICKS,
    GetLeasedSlots,
    GetLogTails,
    LeasedSlots,
    LogTail,
    LogTailList,
    RelayRingReads,
)
from runctl.protocol.frontend import ReadRings, RingData
from runctl.protocol.leases import Assignment
from runctl.readout.core.slot import CapturedSlot
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

# Extents are remembered for this long below the final tick. Older data is normally in the archive.
RETAINED_TICKS = to_ticks(120)
RELAY_TIMEOUT_S = 1.0


class FollowerService:
    def __init__(
        self, frontend_network: Network, clock: ProcessClock, get_captures: Callable[[], Mapping[SlotId, CapturedSlot]]
    ) -> None:
        # Relayed reads have their own connections, so that no read for a save queues behind one.
        self._frontend_peers = PeerPool(frontend_network)
        self._clock = clock
        self._get_captures = get_captures
        self._schedule = Schedule()
        self._grid_ticks = 1
        self._retained_extents: dict[LogId, list[Extent]] = {}
        # For each slot whose logs are rebuilt: the present tick when this process learned of it, or MAX_TICK until its
        # clock is known. A run or dump that had left the schedule by then has no later tick.
        self._rebuild_ticks: dict[SlotId, Tick] = {}

    def add_handlers(self, router: Router) -> None:
        router.add(GetLeasedSlots, lambda *_: LeasedSlots(list(self._get_captures())))
        router.add(GetLogTails, self._list_tails)
        router.add(RelayRingReads, self._relay_reads)

    def close(self) -> None:
        self._frontend_peers.close()

    def prepare_assignment(self, assignment: Assignment, schedule: Schedule) -> None:
        """Call this before the captures get an assignment, which makes them forget the extents below the final tick.

        If the controller fails just after a commit, a follower that is a moment behind still needs those extents.
        """
        self._schedule, self._grid_ticks = schedule, assignment.grid_ticks
        self._rebuild_ticks = {slot: tick for slot, tick in self._rebuild_ticks.items() if slot in self._get_captures()}
        for assigned in assignment.slots:
            if assigned.is_rebuilding:
                self._rebuild_ticks.setdefault(assigned.spec.slot, MAX_TICK)
            else:
                self._rebuild_ticks.pop(assigned.spec.slot, None)
        self._limit_rebuild_ticks()
        self._retained_extents = {
            (slot, stream): clip_extents(
                merge_extents(self._list_extents(capture, stream)), Tick(writer.first_tick - RETAINED_TICKS), MAX_TICK
            )
            for slot, capture in self._get_captures().items()
            for stream, writer in capture.writers.items()
        }

    def _limit_rebuild_ticks(self) -> None:
        if self._rebuild_ticks and (present_tick := self._clock.get_present_tick()):
            limit_tick = ceil_to_grid(present_tick, self._grid_ticks)
            self._rebuild_ticks = {slot: min(tick, limit_tick) for slot, tick in self._rebuild_ticks.items()}

    def _list_extents(self, capture: CapturedSlot, stream: Stream) -> list[Extent]:
        capture.others.merge_reports()
        return [*self._retained_extents.get((capture.spec.slot, stream), ()), *capture.writers[stream].extents]

    def _list_tails(self, _: Connection, request: GetLogTails) -> LogTailList:
        self._limit_rebuild_ticks()
        captures = self._get_captures()
        return LogTailList(
            [
                self._build_tail(captures[slot], stream, start_tick)
                for slot, stream, start_tick in request.logs
                if slot in captures and stream in captures[slot].writers
            ]
        )

    def _build_tail(self, capture: CapturedSlot, stream: Stream, start_tick: Tick) -> LogTail:
        extents, writer = self._list_extents(capture, stream), capture.writers[stream]
        return LogTail(
            slot=capture.spec.slot,
            stream=stream,
            peers=list(capture.others.precedence),
            extents=[extent for extent in extents if extent.end_tick > start_tick],
            previous_epoch=max((extent.epoch for extent in extents if extent.end_tick <= start_tick), default=Epoch(0)),
            settled_ranges=[*writer.saved_ranges, *list_gap_ranges(writer.losses)],
            requested_ranges=compute_requested_ranges(self._schedule, capture.spec, stream),
            lost_ranges=subtract_ranges(list_gap_ranges(writer.losses), writer.saved_ranges),
            rebuild_tick=self._rebuild_ticks.get(capture.spec.slot, MIN_TICK),
        )

    async def _relay_reads(self, _: Connection, request: RelayRingReads) -> RingData:
        if self._has_backlog():
            raise RefusedError("this process relays no live read while it is behind with its saves")
        live_read = ReadRings(request.reads, is_live=True)
        try:
            return await self._frontend_peers.call(request.frontend, live_read, RELAY_TIMEOUT_S)
        except TransportError as error:
            raise RefusedError(f"front-end {request.frontend} did not answer: {error}") from error

    def _has_backlog(self) -> bool:
        backlog_tick = (self._clock.get_present_tick() or MIN_TICK) - BACKLOG_AGE_TICKS
        return any(
            batch.tick_range[1] < backlog_tick
            for capture in self._get_captures().values()
            for writer in capture.writers.values()
            for batch in writer.queue
        )
