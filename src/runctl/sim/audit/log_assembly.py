"""Assembles one log from the archive, etcd and the disks, and checks its copies and its saved ticks (P1, P2, P4)."""

from collections.abc import Iterable, Mapping
from itertools import pairwise

from runctl.model.blocks import LogId, LogRange
from runctl.model.extents import Extent
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import NodeKind
from runctl.model.leases import LogState, SlotRecord
from runctl.model.ticks import MAX_TICK, MIN_TICK, TickRange, clip_ranges, subtract_ranges
from runctl.protocol.queries import LogLayout
from runctl.sim.audit.content import (
    ContentRange,
    align_copies,
    find_overlaps,
    intersect_content,
    list_content_ranges,
    merge_content,
)
from runctl.sim.audit.inventory import FileInventory
from runctl.sim.audit.report import Violation, ViolationKind, build_violation
from runctl.sim.audit.state import ClusterState


class AssembledLog:
    """Each tick comes from the first source that has it: the archive, etcd, the controller's layout or a save trace."""

    def __init__(self, log: LogId, state: ClusterState, inventory: FileInventory, archive_copy_count: int) -> None:
        self.log = log
        self._state = state
        self._inventory = inventory
        self._record = state.slot_records.get(log[0], SlotRecord(log[0]))
        self._trimmed_tick = state.trimmed_ticks.get(log, MIN_TICK)
        self.final_tick = self._record.logs.get(log[1], LogState()).final_tick
        self._is_copyset_lost = len(state.lost_nodes) >= state.spec.replica_count
        self.violations: list[Violation] = []
        self.indexed_losses = convert_gaps(gap for gap in state.losses.get(log, []) if not gap.lost_ticks)
        self.totals = [gap for gap in state.losses.get(log, []) if gap.lost_ticks]
        self._declared_lost = list_content_ranges(
            loss for loss in self.indexed_losses if loss.gap_reason is GapReason.STORAGE_LOST
        )
        # Fragments and gaps, in tick order. Released and missing ticks have neither.
        self.content: list[ContentRange] = []
        # The ticks that no source has.
        self.pending: list[TickRange] = [(self._trimmed_tick, MAX_TICK)]
        self._add_archive(archive_copy_count)
        self._add_committed_log(state.extents.get(log, []))
        self.uncommitted = self.pending
        if layout := state.layouts.get(log):
            self._add_layout(layout)
        for save in inventory.traced[log]:
            self._add_data(inventory.stored[log], save, "the traced save")
        self.content = merge_content(self.content)
        # What each epoch has saved, duplicates included.
        self.saves = merge_content([*inventory.traced[log], *self._find_untrimmed_saves()])
        self._check_saves(self.saves)
        self._check_fenced_epochs()
        self._check_declared_losses()

    def add_violation(self, kind: ViolationKind, tick_range: TickRange, cause: str) -> None:
        self.violations.append(build_violation(kind, LogRange(*self.log, *tick_range), cause))

    def list_data(self) -> list[ContentRange]:
        return [part for part in self.content if part.gap_reason is None]

    def list_recorded_losses(self) -> list[ContentRange]:
        return [part for part in self.content if part.gap_reason and part.gap_reason.is_loss]

    def list_stored_gaps(self) -> list[ContentRange]:
        return [part for part in self.content if part.gap_reason is GapReason.PACKET_LOSS]

    def list_intended_gaps(self) -> list[ContentRange]:
        return [part for part in self.content if part.gap_reason and not part.gap_reason.is_loss]

    def _add_archive(self, copy_count: int) -> None:
        file_ranges = self._inventory.archive_file_ranges[self.log].values()
        for overlap in find_overlaps(sorted(tick_range for ranges in file_ranges for tick_range in ranges)):
            self.add_violation(ViolationKind.DUPLICATED, overlap, "the archive holds them twice")
        excluded = [*self._inventory.released[self.log], *self._declared_lost]
        for tick_range in subtract_ranges([(MIN_TICK, self._trimmed_tick)], excluded):
            self._add_copies(self._inventory.archived[self.log], tick_range, copy_count, "the archive")
        self._check_epoch_order(self.list_data())

    def _add_committed_log(self, extents: list[Extent]) -> None:
        self._add_extents(extents)
        self._add_gaps(self.indexed_losses)
        self._add_gaps([ContentRange(MIN_TICK, self.final_tick, GapReason.NOT_REQUESTED)])

    def _add_layout(self, layout: LogLayout) -> None:
        reported = [ContentRange(extent.start_tick, extent.end_tick, None, extent.epoch) for extent in layout.extents]
        self._check_epoch_order(reported)
        self._check_saves(reported)
        self._add_extents(layout.extents)
        self._add_gaps(convert_gaps(layout.losses))
        for tick_range in subtract_ranges([(MIN_TICK, layout.saved_tick)], layout.pending):
            self._add_gaps([ContentRange(*tick_range, GapReason.NOT_REQUESTED)])

    def _add_gaps(self, gaps: list[ContentRange]) -> None:
        for gap in gaps:
            self.content += intersect_content([gap], self.pending)
            self.pending = subtract_ranges(self.pending, [gap[:2]])

    def _add_extents(self, extents: list[Extent]) -> None:
        for overlap in find_overlaps((extent.start_tick, extent.end_tick) for extent in extents):
            self.add_violation(ViolationKind.DUPLICATED, overlap, "two extents of the log hold them")
        for extent in extents:
            stored = {
                replica.node: self._inventory.stored[self.log].get(replica.node, []) for replica in extent.replicas
            }
            self._add_data(stored, extent, "their extent")

    def _add_data(self, stored: Mapping[str, list[ContentRange]], data: Extent | ContentRange, source: str) -> None:
        ranges = subtract_ranges(clip_ranges(self.pending, data.start_tick, data.end_tick), self._declared_lost)
        for tick_range in ranges:
            # A node does not store a tick again for another epoch, so the epochs of its chunks are ignored.
            copies = {node: [part._replace(epoch=data.epoch) for part in content] for node, content in stored.items()}
            self._add_copies(copies, tick_range, self._state.spec.replica_count, source)
        self.pending = subtract_ranges(self.pending, ranges)

    def _add_copies(
        self, copies: dict[str, list[ContentRange]], bounds: TickRange, copy_count: int, source: str
    ) -> None:
        for tick_range, held in align_copies(copies, bounds):
            if not held:
                self.add_violation(ViolationKind.MISSING, tick_range, f"{source} has no intact copy of them")
                continue
            parts = [part for content in held.values() for part in content]
            if len(set(parts)) > 1:
                cause = f"{source} differs between {' and '.join(held)}"
                self.add_violation(ViolationKind.DIVERGENT_COPIES, tick_range, cause)
            if self._count_failure_domains(held) < copy_count:
                cause = f"{source} needs {copy_count} independent copies, but is only on {' and '.join(held)}"
                self.add_violation(ViolationKind.UNDER_REPLICATED, tick_range, cause)
            self.content.append(parts[0])

    def _count_failure_domains(self, node_names: Iterable[str]) -> int:
        def get_failure_domain(node_name: str) -> str:
            node = self._state.spec.nodes_by_name.get(node_name)
            return node.server.rack if node and node.kind is NodeKind.STORAGE else node_name

        return len(set(map(get_failure_domain, node_names)))

    def _find_untrimmed_saves(self) -> list[ContentRange]:
        """Return the ticks that a whole copyset holds from one epoch. They are saved, even if unacknowledged (F1)."""
        saves = []
        for _, held in align_copies(self._inventory.stored[self.log], (self._trimmed_tick, MAX_TICK)):
            for part in {part for content in held.values() for part in content}:
                nodes = [node for node in held.keys() - self._state.lost_nodes if part in held[node]]
                if self._count_failure_domains(nodes) >= self._state.spec.replica_count:
                    saves.append(part)
        return saves

    def _check_saves(self, saves: list[ContentRange]) -> None:
        saved_reasons = None, GapReason.PACKET_LOSS, GapReason.STORAGE_LOST
        gaps = [part for part in self.content if part.gap_reason not in saved_reasons]
        for gap in intersect_content(gaps, list_content_ranges(saves)):
            self.add_violation(ViolationKind.HIDDEN, gap[:2], f"they were saved, but are recorded as {gap.gap_reason}")

    def _check_fenced_epochs(self) -> None:
        """An epoch leaves the record only when it can save no more, and all that it has saved is committed (F4, F6)."""
        leases = self._record.leases
        # A lease without a writer stands for all earlier epochs, and a lost copyset answers no fence.
        if self._is_copyset_lost or any(lease.writer is None for lease in leases):
            return
        for save in intersect_content(self.saves, self.uncommitted):
            if save.epoch <= self._record.last_epoch and all(save.epoch not in lease.epochs for lease in leases):
                cause = f"epoch={save.epoch} saved them, but its lease was dropped before they were committed"
                self.add_violation(ViolationKind.STALE_WRITE, save[:2], cause)

    def _check_declared_losses(self) -> None:
        # Once a whole copyset is lost, F1 does not require a search for unreferenced duplicates.
        if self._is_copyset_lost:
            return
        lost = clip_ranges(self._declared_lost, self._trimmed_tick, MAX_TICK)
        for node, content in self._inventory.stored[self.log].items():
            for part in () if node in self._state.lost_nodes else intersect_content(content, lost):
                cause = f"they are listed as storage_lost, but {node} holds them and is not declared lost"
                self.add_violation(ViolationKind.HIDDEN, part[:2], cause)

    def _check_epoch_order(self, content: list[ContentRange]) -> None:
        for previous, part in pairwise(content):
            if part.epoch < previous.epoch:
                cause = f"readers get fragments of epoch={part.epoch} after fragments of epoch={previous.epoch}"
                self.add_violation(ViolationKind.STALE_WRITE, part[:2], cause)


def convert_gaps(gaps: Iterable[Gap]) -> list[ContentRange]:
    return [ContentRange(gap.start_tick, gap.end_tick, gap.reason) for gap in gaps]
