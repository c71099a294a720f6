"""Names the servers, links and disks whose work others are doing. Only status uses this: no lease depends on it."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from runctl.model.health import Condition, Health, format_names, format_slots
from runctl.model.identifiers import SlotId
from runctl.model.leases import Writer, WriterRole
from runctl.protocol.leases import Bottleneck, CaptureState, ReportProgress
from runctl.reconciliation.servers.membership import Membership
from runctl.slot_control.placement.eviction import DurationTracker
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable

# Shorter episodes are normal in a look-back. An episode of help also ends only after a pause of this length.
MIN_DURATION_S = 2.0
# An owner that saves at least this fraction of its slot does not count as helped.
MIN_OWNER_SHARE = 0.9
_RESOURCES = {
    Bottleneck.READS: "its link to the front-ends",
    Bottleneck.APPENDS: "its link to storage, or its CPU",
    None: "its network or its CPU",
}
_STATE_BOTTLENECKS = {
    CaptureState.FRONTEND_UNREACHABLE: Bottleneck.READS,
    CaptureState.STORAGE_UNREACHABLE: Bottleneck.APPENDS,
}


@dataclass
class HelpEpisode:
    start_time: float
    end_time: float
    slots: set[SlotId] = field(default_factory=set)
    bottleneck: Bottleneck | None = None


class BottleneckMonitor:
    def __init__(self, table: SlotTable, progress: ProgressTable, membership: Membership) -> None:
        self._table = table
        self._progress = progress
        self._membership = membership
        # By the node of the owner that is helped.
        self._episodes: dict[str, HelpEpisode] = {}
        # By a writer's node: for how long it has avoided each storage node.
        self._avoidances: defaultdict[str, DurationTracker] = defaultdict(DurationTracker)
        progress.listeners.append(self._observe_report)

    def list_conditions(self) -> Iterator[Condition]:
        yield from self._list_server_conditions()
        yield from self._list_storage_conditions()

    def _observe_report(self, report: ReportProgress) -> None:
        if avoided_nodes := set(filter(self._seems_healthy, report.late_nodes + report.unreachable_nodes)):
            self._avoidances[report.writer.node].observe_keys(avoided_nodes, self._membership.clock.time)
        else:
            self._avoidances.pop(report.writer.node, None)
        owned_slots = self._table.slots_by_owner.get(report.writer, ())
        for progress in report.slots:
            if progress.saved_share and progress.slot not in owned_slots:
                self._record_help(progress.slot, report.writer)

    def _seems_healthy(self, node: str) -> bool:
        """A node that is down, or reports a failed or slow disk or a failed link, has a condition of its own."""
        member = self._membership.members.get(node)
        if member is None or member.storage_report is None or not member.is_serving_storage:
            return False
        report = member.storage_report
        return not report.is_data_link_down and report.sync_latency_s <= self._membership.timing.flush_interval_s

    def _record_help(self, slot: SlotId, helper: Writer) -> None:
        record, now = self._table.get_record(slot), self._membership.clock.time
        owner, report = record.owner, self._progress.find_lease_report(slot, record.find_lease(WriterRole.OWNER))
        # A restarted process that has resumed the owner's lease does not help that owner.
        if report and report.message.writer == helper:
            return
        progress = report.slots.get(slot) if report else None
        is_alive = owner is not None and owner.node in self._membership.alive_nodes
        if owner is None or not is_alive or (progress and progress.saved_share >= MIN_OWNER_SHARE):
            return
        episode = self._episodes.get(owner.node)
        if episode is None or now - episode.end_time > MIN_DURATION_S:
            episode = self._episodes[owner.node] = HelpEpisode(now, now)
        episode.end_time = now
        episode.slots.add(slot)
        if report and progress:
            bottleneck = _STATE_BOTTLENECKS.get(progress.state, report.message.bottleneck)
            episode.bottleneck = bottleneck or episode.bottleneck

    def _list_server_conditions(self) -> Iterator[Condition]:
        now, servers = self._membership.clock.time, self._membership.alive_nodes
        episodes = {
            node: episode
            for node, episode in self._episodes.items()
            if node in servers and now - episode.end_time <= MIN_DURATION_S <= episode.end_time - episode.start_time
        }
        causes = []
        for bottleneck, resource in _RESOURCES.items():
            if nodes := [node for node, episode in episodes.items() if episode.bottleneck is bottleneck]:
                slots = format_slots({slot for node in nodes for slot in episodes[node].slots})
                names = format_names(sorted({servers[node] for node in nodes}))
                causes.append(f"other servers save data of slots {slots} for {names}, which is limited by {resource}")
        if causes:
            yield Condition(
                key="servers_slow",
                health=Health.AT_RISK,
                cause="; ".join(causes),
                remedy="repair the server or its link, or `runctl drain` it",
                subjects=tuple(sorted({servers[node] for node in episodes})),
            )

    def _list_storage_conditions(self) -> Iterator[Condition]:
        """If one writer avoids a node, the link between them is the likely cause; if all do, the node is."""
        servers = self._membership.alive_nodes
        avoiding_servers: defaultdict[str, set[str]] = defaultdict(set)
        for writer_node in self._avoidances.keys() & servers.keys():
            report = self._progress.writer_reports[writer_node].message
            for node in report.late_nodes + report.unreachable_nodes:
                if node in servers and self._avoidances[writer_node].get_duration(node) >= MIN_DURATION_S:
                    avoiding_servers[node].add(servers[writer_node])
        if avoiding_servers:
            yield Condition(
                key="storage_bypassed",
                health=Health.HEALTHY,
                cause="writers bypass storage nodes that are slow or unreachable for them: "
                + format_names(
                    [f"{node} (from {format_names(sorted(names))})" for node, names in sorted(avoiding_servers.items())]
                ),
                remedy="check these nodes' disks, and the links between them and those servers",
                subjects=tuple(sorted(avoiding_servers)),
            )
