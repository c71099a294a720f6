"""Answers to questions about health and servers. They read only the cells' summaries."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from runctl.frontend.clock import DetectorClock, get_monotonic_time
from runctl.health.run.capture_totals import compute_capture_rate
from runctl.model.followers import FollowerStatus
from runctl.model.health import Condition, merge_conditions
from runctl.model.identifiers import NodeKind
from runctl.model.spec import NodeSpec, ServerSpec, iterate_server_nodes
from runctl.protocol.queries import GetHealth, GetServers, HealthReport, ServerState, ServerStatus, ServerStatusList
from runctl.reconciliation.cells import CellMonitor, describe_outdated_controller
from runctl.reconciliation.schedule_lag import ScheduleLagMonitor
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.transport.connection import Connection, DeferredReply, Router


@dataclass(eq=False)
class HealthQueries:
    _store: TermStore
    _membership: Membership
    _cells: CellMonitor
    _clock: DetectorClock
    _node: NodeSpec
    _schedule_lag: ScheduleLagMonitor
    _follower_statuses: list[FollowerStatus]
    _list_conditions: Callable[[], list[Condition]]

    def add_handlers(self, router: Router) -> None:
        router.add(GetHealth, self._get_health)

    def _get_health(self, connection: Connection, request: GetHealth) -> DeferredReply:
        arrival_time = get_monotonic_time() - connection.measure_receive_age()
        self._schedule_lag.observe_version(request.schedule_version)
        wait = partial(self._cells.call_after_summaries, spec_generation=request.spec_generation)
        return DeferredReply(wait, partial(self._build_report, request, arrival_time))

    def _build_report(self, request: GetHealth, arrival_time: float) -> HealthReport:
        held_s = 0.0 if self._cells.has_outdated_summary() else get_monotonic_time() - arrival_time
        summaries_by_cell = self._cells.list_current_summaries()
        spec, summaries = self._membership.spec, summaries_by_cell.values()
        ages_s = [summary.max_unsaved_age_s for summary in summaries if summary.max_unsaved_age_s is not None]
        headrooms_s = [summary.min_ring_headroom_s for summary in summaries if summary.min_ring_headroom_s is not None]
        is_lag_known = len(ages_s) == len(spec.cells)
        storage_reports = [member.storage_report for member in self._membership.list_members(NodeKind.STORAGE)]
        stale_write_count = sum(report.stale_write_count for report in storage_reports if report)
        rack_counts = [count for summary in summaries if (count := summary.tolerated_rack_loss_count) is not None]
        conditions = self._list_conditions()
        if spec.generation < request.spec_generation:
            outdated = describe_outdated_controller(f"server {self._node.server.name}", request.spec_generation)
            conditions = merge_conditions([*conditions, outdated])
        return HealthReport(
            controller_server=self._node.server.name,
            term=self._store.term,
            observed_generation=spec.generation,
            present_tick=self._clock.get_present_tick(),
            conditions=conditions,
            bytes_per_s=compute_capture_rate(spec, self._store.control.exclusions, summaries_by_cell),
            max_unsaved_age_s=max(ages_s) if is_lag_known else None,
            min_ring_headroom_s=min(headrooms_s) if is_lag_known else None,
            stale_write_count=stale_write_count if len(summaries) == len(spec.cells) else None,
            tolerated_rack_loss_count=min(rack_counts) if len(rack_counts) == len(spec.cells) else None,
            followers=self._follower_statuses,
            cell_controllers=[self._cells.find_active_server(cell) for cell in spec.cell_ids],
            held_s=held_s,
        )


@dataclass(eq=False)
class ServerQueries:
    _store: TermStore
    _membership: Membership
    _cells: CellMonitor
    _list_drain_blockers: Callable[[str], list[str]]

    def add_handlers(self, router: Router) -> None:
        router.add(GetServers, self._list_servers)

    async def _list_servers(self, *_: object) -> ServerStatusList:
        await self._cells.wait_for_summaries()
        spec, live_servers = self._membership.spec, self._membership.list_live_servers()
        servers = [self._describe_server(server, server.name in live_servers) for server in spec.servers]
        summaries = self._cells.list_current_summaries()
        for server in servers:
            server.slot_count += sum(cell.borrowed_slot_counts.get(server.name, 0) for cell in summaries.values())
        busy_servers = {server.name for server in servers if server.slot_count > 1}
        # A server can take slots from another of its cell if some front-end is cabled to both.
        cablings = set(spec.cabled_servers.values())
        if len(spec.cabled_servers) < len(spec.slots):
            cablings.add(frozenset(spec.servers_by_name))
        groups = [cabled.intersection(cell.servers) for cabled in cablings for cell in spec.cells]
        targets = {name for group in groups if group & busy_servers for name in group}
        for cell, summary in summaries.items():
            if any(summary.borrowed_slot_counts.values()):
                targets.update(spec.cells[cell].servers)
        for server in servers:
            is_idle = server.state is ServerState.READY and server.slot_capacity > 0 and server.slot_count == 0
            server.is_rebalance_target = is_idle and server.name in targets
        return ServerStatusList(servers)

    def _describe_server(self, server: ServerSpec, is_live: bool) -> ServerStatus:
        nodes = iterate_server_nodes(server)
        readouts = [self._membership.members[node.name] for node in nodes if node.kind is NodeKind.READOUT]
        readout_states = [member.cell_state for member in readouts if member.cell_state]
        slot_count = sum(readout.owned_slot_count for readout in readout_states)
        is_draining = server.name in self._store.directives.draining_servers
        is_drained = is_draining and not self._list_drain_blockers(server.name)
        if not is_live or (readouts and not any(member.is_reachable for member in readouts)):
            # A readout process that sends heartbeats is about to reconnect.
            is_known = self._membership.is_silence_conclusive() and all(map(self._membership.is_state_known, readouts))
            if not is_known or any(member.is_alive for member in readouts):
                state = ServerState.UNKNOWN
            else:
                state = ServerState.OFF if is_drained else ServerState.DOWN
        elif is_draining:
            state = ServerState.DRAINED if is_drained else ServerState.DRAINING
        else:
            state = (
                ServerState.PROBATION if any(readout.is_in_backoff for readout in readout_states) else ServerState.READY
            )
        return ServerStatus(
            name=server.name,
            site=server.site,
            rack=server.rack,
            row=server.row,
            roles=list(server.roles),
            state=state,
            slot_capacity=server.slot_capacity,
            slot_count=slot_count,
            is_slot_count_known=len(readout_states) == len(readouts),
        )
