"""The digests of all machines, indexed by segment and by log."""

from collections import defaultdict
from collections.abc import Iterable

from runctl.model.archive import ArchiveFile, FileState, iterate_log_ranges
from runctl.model.blocks import LogId, LogRange
from runctl.model.chunks import NO_EPOCH
from runctl.model.identifiers import Epoch, SlotId
from runctl.model.segments import SegmentId
from runctl.model.ticks import MIN_TICK, Tick, TickRange
from runctl.sim.audit.digest import NodeDigest
from runctl.sim.audit.extents import Extent, append_extent, find_overlaps
from runctl.sim.audit.file_digest import build_stale_write
from runctl.sim.audit.report import Violation, ViolationKind, build_violation


class Inventory:
    """`violations` are those that one node's files prove by themselves."""

    def __init__(self, nodes: Iterable[NodeDigest], catalogue: list[ArchiveFile]) -> None:
        # Any other file is not committed yet, or was left behind by a failed archiver.
        self._catalogued_names = {file.name for file in catalogue if file.state is not FileState.WITHDRAWN}
        self.segments: dict[SegmentId, dict[str, list[Extent]]] = defaultdict(dict)
        self.acknowledged_ticks: dict[SegmentId, Tick] = defaultdict(lambda: MIN_TICK)
        self.archived: dict[LogId, dict[str, list[Extent]]] = defaultdict(dict)
        self.archive_file_ranges: dict[LogId, dict[str, list[TickRange]]] = defaultdict(dict)
        self.released: dict[LogId, list[TickRange]] = defaultdict(list)
        self.violations: list[Violation] = []
        self.compared_bytes = 0
        self._add_released_files(file for file in catalogue if file.state is FileState.RELEASED)
        for node in nodes:
            self._add_released_files(node.released_files)
            self._add_log_files(node)
            self._add_archive_files(node)
            for file in node.files:
                self.violations += file.violations
                self.compared_bytes += file.compared_bytes

    def _add_log_files(self, node: NodeDigest) -> None:
        epochs: dict[SlotId, Epoch] = defaultdict(lambda: NO_EPOCH)
        appended: dict[SegmentId, list[TickRange]] = defaultdict(list)
        for file in node.files:
            for content in file.segments:
                segment_id = content.segment_id
                if content.appended and segment_id.epoch < epochs[segment_id.slot]:
                    self.violations.append(build_stale_write(segment_id, epochs[segment_id.slot], node.node))
                self.acknowledged_ticks[segment_id] = max(
                    self.acknowledged_ticks[segment_id], content.acknowledged_tick
                )
                appended[segment_id] += (extent[:2] for extent in content.appended)
                for extent in content.appended + content.copied:
                    append_extent(self.segments[segment_id].setdefault(node.node, []), extent)
            for slot, epoch in file.epochs.items():
                epochs[slot] = max(epochs[slot], epoch)
        for segment_id, ranges in appended.items():
            for overlap in find_overlaps(ranges):
                log_range = LogRange(segment_id.slot, segment_id.stream, *overlap)
                cause = f"{node.node} holds them twice or out of order in segment {segment_id}"
                self.violations.append(build_violation(ViolationKind.DUPLICATED, log_range, cause))

    def _add_archive_files(self, node: NodeDigest) -> None:
        extents_by_log: dict[LogId, list[Extent]] = defaultdict(list)
        for file in node.files:
            for log, extents in file.logs if file.name in self._catalogued_names else ():
                extents_by_log[log] += extents
                self.archive_file_ranges[log][file.name] = [extent[:2] for extent in extents]
        for log, extents in extents_by_log.items():
            for extent in sorted(extents, key=lambda extent: extent.start_tick):
                append_extent(self.archived[log].setdefault(node.node, []), extent)

    def _add_released_files(self, files: Iterable[ArchiveFile]) -> None:
        for released in files:
            for slot, stream, start_tick, end_tick in iterate_log_ranges(released.stream, released.extents):
                self.released[slot, stream].append((start_tick, end_tick))
