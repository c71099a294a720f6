"""Queries about slots and logs. Each kind has a bounded share of the time, so no client delays a failover."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from runctl.frontend.clock import DetectorClock
from runctl.frontend.witnesses import build_witness_list
from runctl.model.blocks import LogId, LogRange
from runctl.model.extents import Extent
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import SlotId, Stream
from runctl.model.leases import WriterRole
from runctl.model.spec import SlotSpec
from runctl.model.ticks import Tick, clip_ranges
from runctl.node.proxies import select_proxies
from runctl.node.shared_fetch import SharedFetch, share_replies
from runctl.protocol.clock import GetWitnesses
from runctl.protocol.leases import CaptureState
from runctl.protocol.proxies import GetProxies
from runctl.protocol.queries import (
    GetLogLayouts,
    GetSlots,
    LogLayout,
    LogLayoutList,
    SlotStatus,
    SlotStatusList,
)
from runctl.protocol.runs import GetLogProgress, LogProgress, LogProgressList
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.servers.storage_nodes import list_unreachable_nodes
from runctl.reconciliation.work_queue import WorkPriority
from runctl.slot_control.state.lag import LagEstimator
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable
from runctl.transport.connection import Connection, Router

# Less than the default timeout of ControllerClient.call.
FIRST_REPORT_TIMEOUT_S = 1.5
FIRST_REPORT_POLL_INTERVAL_S = 0.05
# Between two passes for GetSlots, whose requests share them. It is about ten times the CPU time of a pass.
STATUS_INTERVAL_PER_SLOT_S = 0.0003
# A pass describes this many slots in each iteration of the event loop.
STATUS_STEP_SLOT_COUNT = 128


def _find_owner(membership: Membership, table: SlotTable, slot: SlotId) -> Member | None:
    return membership.find_writer_member(table.get_record(slot).owner)


@dataclass(eq=False)
class SlotQueries:
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _clock: DetectorClock
    _lag: LagEstimator
    _may_rebuild_logs: Callable[[], bool]

    def __post_init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._start_time = self._get_time()
        self._statuses = SharedFetch(
            self._describe_slots, STATUS_INTERVAL_PER_SLOT_S * len(self._membership.spec.slots)
        )

    def add_handlers(self, router: Router) -> None:
        router.add(GetSlots, self._list_slots)
        router.add(GetLogLayouts, share_replies(self._list_log_layouts))
        router.add(GetLogProgress, share_replies(self._list_log_progress))
        router.add(GetWitnesses, lambda _, request: build_witness_list(self._membership.cluster_spec, request))
        router.add(GetProxies, lambda _, request: select_proxies(self._membership.cluster_spec, request))

    async def _wait_for_first_reports(self) -> None:
        """Until an owner reports, a new term has a lower saved tick than the one that clients were last shown."""
        deadline = self._start_time + FIRST_REPORT_TIMEOUT_S
        while self._get_time() < deadline and self._membership.spec.slots_by_id.keys() - self._progress.reports.keys():
            await asyncio.sleep(FIRST_REPORT_POLL_INTERVAL_S)

    async def _list_slots(self, _: Connection, request: GetSlots) -> SlotStatusList:
        statuses = await asyncio.shield(self._statuses.request_fetch())
        return SlotStatusList([status for status in statuses if request.slot in (None, status.slot)])

    async def _describe_slots(self) -> list[SlotStatus]:
        await self._wait_for_first_reports()
        specs, statuses = self._membership.spec.slots, list[SlotStatus]()
        for index in range(0, len(specs), STATUS_STEP_SLOT_COUNT):
            await asyncio.sleep(0)
            statuses += map(self._describe_slot, specs[index : index + STATUS_STEP_SLOT_COUNT])
        return statuses

    def _describe_slot(self, spec: SlotSpec) -> SlotStatus:
        slot = spec.slot
        record, report = self._table.get_record(slot), self._progress.reports.get(slot)
        state: CaptureState | None = self._progress.get_state(slot)
        is_unheard = not self._membership.is_silence_conclusive() and not self._lag.is_known(slot)
        if is_unheard and record.owner and state in (CaptureState.UNOWNED, CaptureState.RECOVERING):
            state = None
        owner = None if state is CaptureState.UNOWNED else _find_owner(self._membership, self._table, slot)
        lease, standby = (
            record.find_lease(WriterRole.OWNER),
            self._membership.find_writer_member(record.find_writer(WriterRole.STANDBY)),
        )
        auxiliary = self._membership.find_writer_member(record.find_writer(WriterRole.AUXILIARY))
        # A restarted process has the owner's name, but not its lease until it has resumed that.
        if owner and owner.writer != record.owner and not self._progress.find_lease_report(slot, lease):
            owner = None
        latest_extent = max(
            (extent for stream in spec.streams for extent in self._progress.extents[slot, stream]),
            key=lambda extent: extent.end_tick,
            default=None,
        )
        copyset = lease.nodeset[: lease.replica_count] if lease else ()
        if latest_extent and latest_extent.epoch >= record.epoch:
            copyset = latest_extent.replicas
        nodes = [self._membership.spec.nodes_by_name.get(replica.node) for replica in copyset]
        unsaved_age_s, ring_headroom_s = self._lag.estimate_lag([slot])
        streams = report.streams if report and self._lag.list_reporting_slots([slot]) else []
        return SlotStatus(
            slot=slot,
            module=spec.module,
            epoch=record.epoch,
            state=state,
            server=owner.node.server.name if owner else None,
            process=owner.node.name if owner else None,
            # A process that has resumed the lease writes under a later epoch than `record.epoch`.
            pid=owner.pid if owner and owner.writer == record.owner else None,
            standby_server=standby.node.server.name if standby else None,
            auxiliary_server=auxiliary.node.server.name if auxiliary else None,
            move_count=record.move_count,
            storage_servers=sorted({node.server.name for node in nodes if node}),
            saved_ticks={stream: self._progress.get_saved_tick(slot, stream) for stream in spec.streams},
            final_ticks={stream: self._table.get_log_state(slot, stream).final_tick for stream in spec.streams},
            bytes_per_s={
                progress.stream: progress.bytes_per_s for progress in streams if progress.stream in spec.streams
            },
            unsaved_age_s=unsaved_age_s,
            ring_headroom_s=ring_headroom_s,
        )

    async def _list_log_layouts(self, request: GetLogLayouts) -> LogLayoutList:
        """Slots that have left the spec are included, because their data may still be stored."""
        await self._wait_for_first_reports()
        ranges = []
        known_slots = self._membership.spec.slots_by_id, self._table.records
        for slot in sorted(set().union(*known_slots)) if request.slots is None else request.slots:
            spec, record = self._membership.spec.slots_by_id.get(slot), self._table.records.get(slot)
            for stream in Stream:
                exists = (spec and stream in spec.streams) or (record and stream in record.logs)
                if exists and request.stream in (None, stream):
                    ranges.append(LogRange(slot, stream, request.start_tick, request.end_tick))
        layouts = await self._progress.work.map_keys(self._build_log_layout, ranges, WorkPriority.QUERIES)
        nodes = {replica.node for layout in layouts for extent in layout.extents for replica in extent.replicas}
        nodes.update(*(layout.fallback_nodes for layout in layouts))
        members = list(filter(None, map(self._membership.members.get, sorted(nodes))))
        addresses = {member.node.name: member.node.address for member in members}
        unreachable_nodes = list_unreachable_nodes(self._membership)
        down_nodes = [
            member.node.name for member in members if not member.is_alive or member.node.name in unreachable_nodes
        ]
        return LogLayoutList(layouts, addresses, down_nodes)

    def _build_log_layout(self, log_range: LogRange) -> LogLayout:
        slot, stream, start_tick, end_tick = log_range
        *pending, (saved_tick, _) = self._progress.list_unsaved_ranges(slot, stream)
        if clip_ranges(pending, start_tick, end_tick):
            self._table.record_waiting_reader(slot, stream)
        extents = self._progress.list_extents(slot, stream)
        return LogLayout(
            slot=slot,
            stream=stream,
            trimmed_tick=self._table.get_trimmed_tick(slot, stream),
            saved_tick=saved_tick,
            extents=[extent for extent in extents if extent.start_tick < end_tick and start_tick < extent.end_tick],
            losses=self._table.losses.list_losses(slot, stream, start_tick, end_tick),
            pending=pending,
            fallback_nodes=self._list_fallback_nodes(slot, extents),
        )

    def _list_fallback_nodes(self, slot: SlotId, extents: list[Extent]) -> list[str]:
        """An extent lists the new copies of ticks that were saved again only after repair has found them."""
        alive_nodes, copysets = self._membership.alive_nodes.keys(), {extent.replicas for extent in extents}
        if all(any(replica.node in alive_nodes for replica in copyset) for copyset in copysets):
            return []
        nodesets = [lease.nodeset for lease in self._table.get_record(slot).leases]
        return sorted(alive_nodes & {replica.node for replicas in (*copysets, *nodesets) for replica in replicas})

    async def _list_log_progress(self, request: GetLogProgress) -> LogProgressList:
        logs = [(slot.slot, stream) for slot in self._membership.spec.slots for stream in slot.streams]
        describe_log = partial(self._describe_log_progress, request.start_tick)
        progress = await self._progress.work.map_keys(describe_log, logs, WorkPriority.QUERIES)
        return LogProgressList(self._clock.get_confirmed_tick(), progress)

    def _describe_log_progress(self, start_tick: Tick, log: LogId) -> LogProgress:
        slot, stream = log
        *holes, (saved_tick, _) = self._progress.list_unsaved_ranges(slot, stream)
        # A request for skipped ticks is about to become a loss.
        holes += self._table.get_log_state(slot, stream).skipped
        holes += self._table.archived_skips.list_unanswered_ranges(log)
        holes += self._progress.list_uncounted_ranges(slot, stream)
        pending = [Gap(*hole, GapReason.PENDING) for hole in holes if hole[1] > start_tick]
        may_be_saved = bool(pending) and not self._lag.has_heard_all_writers(slot)
        is_current = self._lag.is_known(slot) and not may_be_saved
        is_unexamined = self._table.get_record(slot).is_rebuilding and slot not in self._table.examined_slots
        return LogProgress(slot, stream, saved_tick, pending, is_current, is_unexamined or self._may_rebuild_logs())
