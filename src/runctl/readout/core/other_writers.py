"""What one writer of a slot knows of the slot's other writers: which of them precede it, and what they have taken."""

import math
from collections.abc import Mapping, Sequence

from runctl.log.writer import LogWriter
from runctl.model.extents import Extent
from runctl.model.identifiers import SlotId, Stream
from runctl.model.leases import Lease, WriterRole
from runctl.model.ticks import Tick, TickRange, subtract_ranges, to_seconds
from runctl.protocol.leases import WORKING_STATES, GroupExtent, SlotProgress


def precedes_lease(lease: Lease, other: Lease) -> bool:
    """The owner precedes all others, and then the lower epoch does."""
    return other.role is not WriterRole.OWNER and (lease.role is WriterRole.OWNER or lease.epoch < other.epoch)


class OtherWriters:
    def __init__(self, slot: SlotId, writers: Mapping[Stream, LogWriter]) -> None:
        """The extents and losses of the reports go to `writers`."""
        self._slot = slot
        self._writers = writers
        # Whether each other writer precedes this one, by node name.
        self.precedence: dict[str, bool] = {}
        # The node of the auxiliary lease, while that is dormant.
        self.dormant_node: str | None = None
        # The latest report of each other writer that is saving.
        self.reports: dict[str, SlotProgress] = {}
        self._unmerged_reports: dict[str, SlotProgress] = {}
        # `PeerReport.interval_s` of the latest of those. What this writer knows of the slot can be that old.
        self.report_interval_s = 0.0
        # From the latest heartbeat of each other writer. They can be of other slots.
        self._unmerged_extents: dict[str, list[GroupExtent]] = {}
        # A writer that precedes this one may be about to take over, and has yet to say so.
        self._awaits_takeover = False
        # The other writers of which this one has had a complete report, and every report since.
        self.known_nodes: set[str] = set()
        # Whether a writer that precedes this one says that it is saving, and the highest backlog in all reports.
        self.is_preceded, self.max_backlog_s = False, -math.inf

    def set_leases(self, own_lease: Lease, leases: Sequence[Lease], is_served: bool) -> None:
        auxiliary_writers = (lease.writer for lease in leases if lease.role is WriterRole.AUXILIARY)
        self.dormant_node = next((writer.node for writer in auxiliary_writers if writer), None) if is_served else None
        self.precedence = {
            lease.writer.node: precedes_lease(lease, own_lease)
            for lease in leases
            if lease.writer and lease is not own_lease
        }
        self.reports = {node: report for node, report in self.reports.items() if node in self.precedence}
        self.known_nodes.intersection_update(self.precedence)
        self._summarize_reports()

    def set_report(self, node: str, report: SlotProgress | None, interval_s: float) -> None:
        """None means that the writer on `node` is silent, or is not saving this slot."""
        if report is None:
            self.reports.pop(node, None)
        else:
            # Of complete reports, an idle standby needs only the last.
            if report.is_partial:
                self.merge_reports()
            elif report.streams:
                self.known_nodes.add(node)
            self.report_interval_s = interval_s
            self.reports[node] = self._unmerged_reports[node] = report
        self._summarize_reports()

    def set_heartbeat_extents(self, node: str, extents: list[GroupExtent]) -> None:
        """`extents` includes those of the earlier heartbeats since the writer's latest report."""
        self._unmerged_extents[node] = extents

    def set_awaits_takeover(self, awaits_takeover: bool) -> None:
        self._awaits_takeover = awaits_takeover
        self._summarize_reports()

    def merge_reports(self) -> None:
        """Call this before reading the extents, losses or saved ranges of the writers."""
        while self._unmerged_reports:
            for progress in self._unmerged_reports.popitem()[1].streams:
                if writer := self._writers.get(progress.stream):
                    writer.add_peer_progress(progress.extents, progress.losses)
                    if progress.stored_gap_range:
                        writer.add_stored_gap_range(progress.stored_gap_range)
        while self._unmerged_extents:
            for group in self._unmerged_extents.popitem()[1]:
                if self._slot in group.epochs and (writer := self._writers.get(group.stream)):
                    extent = Extent(group.start_tick, group.end_tick, group.epochs[self._slot], group.replicas)
                    writer.add_peer_progress([extent], [])

    def list_claims(
        self, stream: Stream, present_tick: Tick, claim_timeout_s: float, own_range: TickRange | None = None
    ) -> list[TickRange]:
        """Return the ticks that working writers have taken less than `claim_timeout_s` ago.

        Of `own_range`, that includes only what they have in memory.
        """
        claims = []
        for report in self.reports.values():
            claim_age_s = report.claim_age_s + to_seconds(max(0, present_tick - report.report_tick))
            if report.state not in WORKING_STATES or claim_age_s > claim_timeout_s:
                continue
            for progress in report.streams:
                if progress.stream is stream:
                    reading = [progress.reading] if progress.reading else []
                    claims += (
                        subtract_ranges(progress.queued, progress.refused) if progress.refused else progress.queued
                    )
                    claims += subtract_ranges(reading, [own_range]) if own_range else reading
        return claims

    def list_held_ranges(self, stream: Stream) -> list[TickRange]:
        """Return the ticks that the others have in memory, or are reading."""
        held = []
        for report in self.reports.values():
            for progress in report.streams:
                if progress.stream is stream:
                    held += progress.queued
                    if progress.reading:
                        held.append(progress.reading)
        return held

    def _summarize_reports(self) -> None:
        self.is_preceded, self.max_backlog_s = self._awaits_takeover, -math.inf
        for node, report in self.reports.items():
            self.max_backlog_s = max(self.max_backlog_s, report.backlog_s)
            if self.precedence.get(node) and report.state in WORKING_STATES:
                self.is_preceded = True
