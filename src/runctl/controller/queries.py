"""Answers to questions about health, slots, servers and logs."""

import asyncio
from collections.abc import Collection
from functools import partial

from msgspec.structs import replace

from runctl.controller.context import ActiveContext
from runctl.controller.health import list_live_servers
from runctl.controller.observations import SlotObserver
from runctl.controller.servers.storage_nodes import list_unreachable_nodes
from runctl.controller.slot_health import SlotHealth
from runctl.controller.slots.capacity import list_owned_slots
from runctl.controller.storage.health import list_disk_conditions, list_disks
from runctl.controller.throttling import QueryThrottle
from runctl.model.identifiers import FRONTEND_STREAMS, NodeKind, SlotId, Stream
from runctl.model.leases import Role
from runctl.model.outcomes import OutcomeTracker
from runctl.model.spec import ServerSpec, SlotSpec, iterate_server_nodes
from runctl.model.ticks import Tick
from runctl.model.timing import MIN_PROGRESS_INTERVAL_S
from runctl.protocol.leases import CaptureState
from runctl.protocol.maintenance import GetDisks
from runctl.protocol.queries import (
    GetHealth,
    GetLogLayouts,
    GetServers,
    GetSlots,
    HealthReport,
    LogLayout,
    LogLayoutList,
    ServerState,
    ServerStatus,
    ServerStatusList,
    SlotStatus,
    SlotStatusList,
)
from runctl.transport.connection import Connection

# Less than the default timeout of ControllerClient.call.
FIRST_REPORT_TIMEOUT_S = 1.5
FIRST_REPORT_POLL_INTERVAL_S = 0.05
# With the election before it, less than the time that `status` waits for a controller.
FIRST_HEALTH_TIMEOUT_S = 0.6


def add_query_handlers(context: ActiveContext) -> None:
    outcomes = OutcomeTracker()
    SlotObserver(context, outcomes)
    context.condition_sources.append(SlotHealth(context, outcomes).list_conditions)
    context.condition_sources.append(partial(list_disk_conditions, context))
    context.router.add(GetDisks, lambda *_: list_disks(context))
    context.router.add(GetServers, QueryThrottle(partial(list_servers, context)))
    answer_health = QueryThrottle(HealthCache(context).get_report)
    answer_slots = QueryThrottle(partial(list_slots, context))
    answer_layouts = QueryThrottle(partial(list_log_layouts, context))
    loop = asyncio.get_running_loop()
    report_deadline = loop.time() + FIRST_REPORT_TIMEOUT_S
    health_deadline = loop.time() + FIRST_HEALTH_TIMEOUT_S

    async def get_health(connection: Connection, request: GetHealth) -> HealthReport:
        """A slot is `degraded` until it has reported in this term, which an ordinary failover need not show."""
        while loop.time() < health_deadline and not outcomes.has_observed_slots(context.spec.slots_by_id.keys()):
            await asyncio.sleep(FIRST_REPORT_POLL_INTERVAL_S)
        return await answer_health(connection, request)

    async def wait_for_first_reports() -> None:
        """Until an owner reports, a new term has a lower saved tick than the one that clients were last shown."""
        while loop.time() < report_deadline and context.spec.slots_by_id.keys() - context.progress.reports.keys():
            await asyncio.sleep(FIRST_REPORT_POLL_INTERVAL_S)

    async def get_slots(connection: Connection, request: GetSlots) -> SlotStatusList:
        await wait_for_first_reports()
        return await answer_slots(connection, request)

    async def get_log_layouts(connection: Connection, request: GetLogLayouts) -> LogLayoutList:
        await wait_for_first_reports()
        return await answer_layouts(connection, request)

    context.router.add(GetHealth, get_health)
    context.router.add(GetSlots, get_slots)
    context.router.add(GetLogLayouts, get_log_layouts)


def list_reporting_slots(context: ActiveContext, slots: Collection[SlotId]) -> list[SlotId]:
    """Return those of `slots` whose reported rates are current."""
    overdue_time = context.membership.clock.time - context.timing.eviction_timeout_s / 2
    return [slot for slot in slots if context.progress.report_times.get(slot, overdue_time) > overdue_time]


def estimate_lag(context: ActiveContext, slots: Collection[SlotId]) -> tuple[float, float]:
    """Return the worst unsaved age and ring headroom of `slots`. While a report is overdue, both get worse."""
    progress, now = context.progress, context.membership.clock.time
    reports = list(filter(None, map(progress.reports.get, slots)))
    ages_s = [report.unsaved_age_s for report in reports]
    headrooms_s = [report.ring_headroom_s for report in reports]
    if context.schedule and context.schedule.windows:
        report_times, overdue_time = progress.report_times, now - 2 * context.timing.progress_interval_s
        for report in [report for report in reports if report_times[report.slot] < overdue_time]:
            report_age_s = now - report_times[report.slot]
            ages_s.append(report.unsaved_age_s + report_age_s)
            headrooms_s.append(max(0.0, report.ring_headroom_s - report_age_s))
    return max(ages_s, default=0.0), min(headrooms_s, default=context.spec.ring_depth_s)


class HealthCache:
    """Above 200 servers, a report is reused for about half a progress interval, unless a command intervenes."""

    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._report: HealthReport | None = None
        self._inputs: tuple[object, ...] = ()
        self._expiry_time = 0.0

    def get_report(self, _request: GetHealth) -> HealthReport:
        context, now = self._context, self._context.membership.clock.time
        inputs = context.spec, context.directives, context.control, context.is_store_reachable
        if self._report is None or now >= self._expiry_time or inputs != self._inputs:
            self._report, self._inputs = build_health_report(context), inputs
            self._expiry_time = now + (context.timing.progress_interval_s - MIN_PROGRESS_INTERVAL_S) / 2
        return replace(self._report, present_tick=context.clock.get_present_tick())


def build_health_report(context: ActiveContext) -> HealthReport:
    spec = context.spec
    max_unsaved_age_s, min_ring_headroom_s = estimate_lag(context, spec.slots_by_id)
    storage_reports = [member.storage_report for member in context.membership.list_members(NodeKind.STORAGE)]
    return HealthReport(
        controller_server=context.node.node.server.name,
        term=context.term,
        observed_generation=spec.generation,
        present_tick=context.clock.get_present_tick(),
        conditions=context.list_conditions(),
        bytes_per_s=sum(map(context.progress.get_rate, list_reporting_slots(context, spec.slots_by_id))),
        max_unsaved_age_s=max_unsaved_age_s,
        min_ring_headroom_s=min_ring_headroom_s,
        stale_write_count=sum(report.stale_write_count for report in storage_reports if report),
        followers=context.follower_statuses,
    )


def list_slots(context: ActiveContext, request: GetSlots) -> SlotStatusList:
    specs = [spec for spec in context.spec.slots if request.slot in (None, spec.slot)]
    return SlotStatusList([describe_slot(context, spec) for spec in specs])


def describe_slot(context: ActiveContext, spec: SlotSpec) -> SlotStatus:
    slot = spec.slot
    record, report = context.slots.get_record(slot), context.progress.reports.get(slot)
    state = context.progress.get_state(slot)
    owner = None if state is CaptureState.UNOWNED else context.find_owner(slot)
    # A restarted process has the owner's name, but not its lease.
    if owner and owner.writer != record.owner:
        owner = None
    lease, standby = (
        record.find_lease(Role.OWNER),
        context.membership.find_writer_member(record.find_writer(Role.STANDBY)),
    )
    latest_extent = max(
        (extent for stream in spec.streams for extent in context.progress.extents[slot, stream]),
        key=lambda extent: extent.end_tick,
        default=None,
    )
    copyset = lease.nodeset[: lease.replica_count] if lease else ()
    if latest_extent and latest_extent.epoch >= record.epoch:
        copyset = latest_extent.replicas
    nodes = [context.spec.nodes_by_name.get(replica.node) for replica in copyset]
    unsaved_age_s, ring_headroom_s = estimate_lag(context, [slot])
    streams = report.streams if report and list_reporting_slots(context, [slot]) else []
    return SlotStatus(
        slot=slot,
        module=spec.module,
        epoch=record.epoch,
        state=state,
        server=owner.node.server.name if owner else None,
        process=owner.node.name if owner else None,
        pid=owner.pid if owner else None,
        standby_server=standby.node.server.name if standby else None,
        move_count=record.move_count,
        storage_servers=sorted({node.server.name for node in nodes if node}),
        saved_ticks={stream: context.progress.get_saved_tick(slot, stream) for stream in spec.streams},
        bytes_per_s={item.stream: item.bytes_per_s for item in streams if item.stream in spec.streams},
        unsaved_age_s=unsaved_age_s,
        ring_headroom_s=ring_headroom_s,
    )


def list_servers(context: ActiveContext, _request: GetServers) -> ServerStatusList:
    live_servers = list_live_servers(context)
    servers = [describe_server(context, item, item.name in live_servers) for item in context.spec.servers]
    if idle := [
        item for item in servers if item.state is ServerState.READY and item.slot_capacity and not item.slot_count
    ]:
        busy_servers = {server.name for server in servers if server.slot_count > 1}
        cablings = {
            context.spec.cabled_servers.get(slot)
            for slot in context.spec.slots_by_id
            if (owner := context.find_owner(slot)) and owner.node.server.name in busy_servers
        }
        for server in idle:
            server.is_rebalance_target = any(cabled is None or server.name in cabled for cabled in cablings)
    return ServerStatusList(servers)


def describe_server(context: ActiveContext, server: ServerSpec, is_live: bool) -> ServerStatus:
    nodes = iterate_server_nodes(server)
    readouts = [context.membership.members[node.name] for node in nodes if node.kind is NodeKind.READOUT]
    slot_count = sum(len(list_owned_slots(context.slots, member)) for member in readouts)
    if not is_live or (readouts and not any(member.is_reachable for member in readouts)):
        state = ServerState.DOWN
    elif server.name in context.directives.draining_servers:
        state = ServerState.DRAINING if context.list_drain_blockers(server.name) else ServerState.DRAINED
    else:
        state = ServerState.PROBATION if context.membership.is_on_probation(server.name) else ServerState.READY
    return ServerStatus(
        name=server.name,
        site=server.site,
        rack=server.rack,
        row=server.row,
        roles=list(server.roles),
        state=state,
        slot_capacity=server.slot_capacity,
        slot_count=slot_count,
    )


def list_log_layouts(context: ActiveContext, request: GetLogLayouts) -> LogLayoutList:
    """Slots that have left the spec are included, because their data may still be stored."""
    layouts = []
    for slot in sorted({*context.spec.slots_by_id, *context.slots.records}) if request.slots is None else request.slots:
        spec, record = context.spec.slots_by_id.get(slot), context.slots.records.get(slot)
        for stream in FRONTEND_STREAMS:
            exists = (spec and stream in spec.streams) or (record and stream in record.logs)
            if exists and request.stream in (None, stream):
                layouts.append(build_log_layout(context, slot, stream, request.start_tick, request.end_tick))
    nodes = sorted({replica.node for layout in layouts for extent in layout.extents for replica in extent.replicas})
    members = list(filter(None, map(context.membership.members.get, nodes)))
    addresses = {member.node.name: member.node.address for member in members}
    unreachable_nodes = list_unreachable_nodes(context.membership)
    down_nodes = [
        member.node.name for member in members if not member.is_alive or member.node.name in unreachable_nodes
    ]
    return LogLayoutList(layouts, addresses, down_nodes)


def build_log_layout(
    context: ActiveContext, slot: SlotId, stream: Stream, start_tick: Tick, end_tick: Tick
) -> LogLayout:
    *pending, (saved_tick, _) = context.progress.list_unsaved_ranges(slot, stream)
    extents = context.progress.list_extents(slot, stream)
    return LogLayout(
        slot=slot,
        stream=stream,
        trimmed_tick=context.slots.get_trimmed_tick(slot, stream),
        saved_tick=saved_tick,
        extents=[extent for extent in extents if extent.start_tick < end_tick and start_tick < extent.end_tick],
        losses=context.slots.losses.list_losses(slot, stream, start_tick, end_tick),
        pending=pending,
    )
