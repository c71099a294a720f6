"""Assembles one log from its copies, and checks that they tile it, agree and are numerous enough (P1, P2, P4)."""

from itertools import pairwise

from runctl.model.blocks import LogId, LogRange
from runctl.model.chunks import NO_EPOCH
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.segments import Segment
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, clip_ranges, subtract_ranges
from runctl.sim.audit.extents import (
    Extent,
    align_copies,
    append_extent,
    clip_extents,
    find_overlaps,
    merge_extent_ranges,
)
from runctl.sim.audit.inventory import Inventory
from runctl.sim.audit.report import Violation, ViolationKind, build_violation
from runctl.sim.audit.state import ClusterState


class AssembledLog:
    """Ticks before the trimmed tick come from the archive, and later ones from the segments that etcd lists."""

    def __init__(self, log: LogId, state: ClusterState, inventory: Inventory, archive_copy_count: int) -> None:
        self.log = log
        self._state = state
        self._inventory = inventory
        self.violations: list[Violation] = []
        # What is on disk, in tick order. Released ranges and those declared lost have no extent.
        self.extents: list[Extent] = []
        self.indexed_losses = [
            Extent(gap.start_tick, gap.end_tick, gap.reason, NO_EPOCH) for gap in state.losses.get(log, ())
        ]
        self._declared_lost = merge_extent_ranges(
            loss for loss in self.indexed_losses if loss.gap_reason is GapReason.STORAGE_LOST
        )
        self.reported_saved_tick = state.reported_saved_ticks.get(log, MIN_TICK)
        self.reported_pending = state.reported_pending.get(log, [])
        self.end_tick = state.trimmed_ticks.get(log, MIN_TICK)
        # The `not_requested` ranges that the backfill log has not saved yet. They have no extent.
        self.pending: list[TickRange] = []
        self.backfill_losses: list[TickRange] = []
        if log[1] is not Stream.BACKFILL:
            self._add_archive(archive_copy_count)
        self._add_segments(state.chains.get(log, []))
        self._check_epoch_order()
        for segment in state.chains.get(log, []):
            self._check_acknowledged_tail(segment)

    def add_violation(self, kind: ViolationKind, tick_range: TickRange, cause: str) -> None:
        self.violations.append(build_violation(kind, LogRange(*self.log, *tick_range), cause))

    def overlay_backfill(self, backfill: "AssembledLog") -> None:
        """Replace the untrimmed `not_requested` records. The archive holds their replacements already."""
        trimmed_tick = self._state.trimmed_ticks.get(self.log, MIN_TICK)
        untrimmed = clip_extents(self.extents, trimmed_tick, MAX_TICK)
        self.extents = clip_extents(self.extents, MIN_TICK, trimmed_tick)
        for extent in untrimmed:
            parts = [extent]
            if extent.gap_reason is GapReason.NOT_REQUESTED:
                parts = clip_extents(backfill.extents, *extent[:2])
                self.pending += clip_ranges([extent[:2]], backfill.end_tick, MAX_TICK)
            for part in parts:
                append_extent(self.extents, part)
        self.violations += backfill.violations
        self.backfill_losses = merge_extent_ranges([*backfill.indexed_losses, *backfill.list_stored_losses()])

    def list_stored_losses(self) -> list[Extent]:
        return [extent for extent in self.extents if extent.gap_reason and extent.gap_reason.is_loss]

    def _add_archive(self, copy_count: int) -> None:
        file_ranges = self._inventory.archive_file_ranges[self.log].values()
        for overlap in find_overlaps(sorted(tick_range for ranges in file_ranges for tick_range in ranges)):
            self.add_violation(ViolationKind.DUPLICATED, overlap, "the archive holds them twice")
        for tick_range in subtract_ranges([(MIN_TICK, self.end_tick)], self._inventory.released[self.log]):
            self._add_copies(self._inventory.archived[self.log], tick_range, copy_count, "the archive")

    def _add_segments(self, segments: list[Segment]) -> None:
        for previous, segment in pairwise(segments):
            is_epoch_reversed = previous.id.epoch > segment.id.epoch and not self._is_bridge(previous, segment)
            if previous.end_tick > segment.start_tick or is_epoch_reversed:
                cause = f"segment {segment.id} cannot follow {previous.id}, which has end_tick={previous.end_tick}"
                self.add_violation(ViolationKind.BROKEN_CHAIN, (segment.start_tick, segment.end_tick), cause)
        for segment in segments:
            for hole in subtract_ranges([(self.end_tick, segment.start_tick)], self._declared_lost):
                self.add_violation(ViolationKind.BROKEN_CHAIN, hole, "etcd lists no segment for them")
            holders = self._inventory.segments[segment.id]
            copies = {node: holders.get(node, []) for node in segment.list_nodes()}
            end_tick = segment.end_tick
            if not segment.is_sealed:
                replica_ends = [max((item.end_tick for item in copy), default=MIN_TICK) for copy in copies.values()]
                end_tick = max(min(replica_ends, default=MIN_TICK), self.reported_saved_tick, segment.start_tick)
            tick_range = max(self.end_tick, segment.start_tick), end_tick
            self._add_copies(copies, tick_range, self._state.spec.replica_count, f"segment {segment.id}")
            self._check_declared_losses(copies, *tick_range)
            self.end_tick = max(self.end_tick, end_tick)

    def _is_bridge(self, segment: Segment, spool: Segment) -> bool:
        """A later owner links an inherited spool through a segment whose records all have earlier epochs (S6)."""
        extents = [extent for copy in self._inventory.segments[segment.id].values() for extent in copy]
        return all(extent.epoch < spool.id.epoch for extent in extents)

    def _add_copies(self, copies: dict[str, list[Extent]], bounds: TickRange, copy_count: int, location: str) -> None:
        for expected_range in subtract_ranges([bounds], self._declared_lost):
            for tick_range, contents in align_copies(copies, *expected_range):
                if not contents:
                    self.add_violation(ViolationKind.MISSING, tick_range, f"{location} has no intact copy of them")
                    continue
                if len(set(contents.values())) > 1:
                    cause = f"{location} differs between {' and '.join(contents)}"
                    self.add_violation(ViolationKind.DIVERGENT_COPIES, tick_range, cause)
                if len({self._get_failure_domain(node) for node in contents}) < copy_count:
                    cause = f"{location} needs {copy_count} independent copies, but is only on {' and '.join(contents)}"
                    self.add_violation(ViolationKind.UNDER_REPLICATED, tick_range, cause)
                append_extent(self.extents, next(iter(contents.values())))

    def _get_failure_domain(self, node_name: str) -> str:
        node = self._state.spec.nodes_by_name.get(node_name)
        return node.server.rack if node and node.kind is NodeKind.STORAGE else node_name

    def _check_declared_losses(self, copies: dict[str, list[Extent]], start_tick: Tick, end_tick: Tick) -> None:
        for lost_range in self._declared_lost:
            for node in sorted(copies.keys() - self._state.lost_nodes):
                for extent in clip_extents(clip_extents(copies[node], start_tick, end_tick), *lost_range):
                    if extent.gap_reason is None:
                        cause = f"they are listed as storage_lost, but {node} holds them and is not declared lost"
                        self.add_violation(ViolationKind.HIDDEN, extent[:2], cause)

    def _check_acknowledged_tail(self, segment: Segment) -> None:
        """What was acknowledged past a segment's seal must be in the log unchanged, as a recovered tail."""
        acknowledged_tick = self._inventory.acknowledged_ticks[segment.id]
        for node in sorted({replica.node for replica in segment.replicas} - self._state.lost_nodes):
            copies = {node: self._inventory.segments[segment.id].get(node, []), "log": self.extents}
            for tick_range, contents in align_copies(
                copies, segment.end_tick, max(segment.end_tick, acknowledged_tick)
            ):
                if len(set(contents.values())) > 1:
                    cause = f"they were acknowledged in segment {segment.id}, but the log has another writer's records"
                    self.add_violation(ViolationKind.STALE_WRITE, tick_range, cause)

    def _check_epoch_order(self) -> None:
        for previous, extent in pairwise(extent for extent in self.extents if extent.gap_reason is None):
            if extent.epoch < previous.epoch:
                cause = f"fragments of epoch={extent.epoch} follow fragments of epoch={previous.epoch}"
                self.add_violation(ViolationKind.STALE_WRITE, extent[:2], cause)
