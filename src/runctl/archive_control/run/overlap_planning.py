"""Pure decisions that leave each archived tick in one file.

Invariant: a file is withdrawn only if the files that stay have all its ticks, and none has a worse record for one.
A fragment is better than a loss, and a loss is better than `not_requested`. So it does not matter which a reader gets.

Of two listed files, the newer one keeps the common ticks. The rest of the older one is rewritten, and so is a file that
has worse records than another. A rewritten file is newer than its sources, so the rewrites end.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from runctl.archive_control.planning import collect_log_ranges, subtract_log_ranges
from runctl.model.archive import ArchiveFile, get_creation_order, iterate_log_ranges
from runctl.model.blocks import LogId, LogRange
from runctl.model.gaps import Gap, GapReason, LogGap
from runctl.model.ticks import MAX_TICK, MIN_TICK, TickRange, merge_ranges


@dataclass(eq=False)
class FileContent:
    """Which ticks of `file` are fragments, and which are gap records. Stored gaps count as fragments."""

    file: ArchiveFile
    gaps: Sequence[LogGap]

    def __post_init__(self) -> None:
        gaps = [
            (LogRange(slot, stream, gap.start_tick, gap.end_tick), gap.reason)
            for slot, stream, gap in self.gaps
            if not gap.lost_ticks
        ]
        self.ranges = list(iterate_log_ranges(self.file.stream, self.file.ranges))
        self.data_ranges = list(iterate_log_ranges(self.file.stream, self.file.data_ranges))
        self.fragments = _subtract(self.ranges, (ticks for ticks, _ in gaps))
        self.requested = _subtract(self.ranges, (ticks for ticks, reason in gaps if not reason.is_loss))
        self.data_gaps = _subtract(self.data_ranges, self.fragments)
        self.data_skips = _subtract(self.data_ranges, self.requested)


class RewritePlan(NamedTuple):
    # At most one range of each log.
    ranges: list[LogRange]
    # The files from which `ranges` are read. Their ranges tile those.
    sources: list[tuple[ArchiveFile, list[LogRange]]]


def assume_content(damaged_file: ArchiveFile, others: Sequence[FileContent]) -> FileContent:
    """Its gap records cannot be read, so it may have a fragment wherever `others` have a loss."""
    skipped = [row for other in others for row in other.gaps if not row.gap.reason.is_loss]
    unrequested = [(MIN_TICK, damaged_file.start_tick), (damaged_file.stop_tick, MAX_TICK)]
    for slot, stream, _, _ in iterate_log_ranges(damaged_file.stream, damaged_file.ranges):
        skipped += [LogGap(slot, stream, Gap(*ticks, GapReason.NOT_REQUESTED)) for ticks in unrequested]
    return FileContent(damaged_file, skipped)


def is_newer(file: ArchiveFile, other: ArchiveFile) -> bool:
    return get_creation_order(file.name) > get_creation_order(other.name)


def list_missing_records(content: FileContent, other: FileContent) -> list[LogRange]:
    """Return the ticks for which `other` has a better record than `content`. They may be listed twice."""
    return _intersect(content.data_gaps, other.fragments) + _intersect(content.data_skips, other.requested)


def list_unique_ticks(content: FileContent, others: Sequence[FileContent]) -> list[LogRange]:
    """Return the ticks of `content` for which none of `others` accounts. They may be listed twice."""
    unique = subtract_log_ranges(content.ranges, collect_log_ranges(other.file for other in others))
    return unique + _subtract(content.requested, (ticks for other in others for ticks in other.data_ranges))


def plan_rewrite(
    content: FileContent, newer: Sequence[FileContent], older: Sequence[FileContent]
) -> RewritePlan | None:
    """Plan the next file that replaces a part of the listed `content`. `older` includes the unlisted files."""
    newer_data = [ticks for other in newer for ticks in other.data_ranges]
    improvable = _subtract((ticks for other in older for ticks in list_missing_records(content, other)), newer_data)
    if not improvable and not _intersect(content.data_ranges, newer_data):
        return None
    unique = group_log_ranges(list_unique_ticks(content, newer) + improvable)
    ranges = [LogRange(*log, *parts[0]) for log, parts in sorted(unique.items())]
    sources, remaining = [], ranges
    offers = [(other.file, _intersect(content.data_gaps, other.fragments)) for other in older]
    offers += [(other.file, _intersect(content.data_skips, other.requested)) for other in older]
    for file, offered in offers:
        if taken := _intersect(offered, remaining):
            sources.append((file, taken))
            remaining = _subtract(remaining, taken)
    return RewritePlan(ranges, [(content.file, remaining), *sources]) if ranges else None


def group_log_ranges(ranges: Iterable[LogRange]) -> dict[LogId, list[TickRange]]:
    grouped: defaultdict[LogId, list[TickRange]] = defaultdict(list)
    for slot, stream, start_tick, end_tick in ranges:
        grouped[slot, stream].append((start_tick, end_tick))
    return {log: merge_ranges(parts) for log, parts in grouped.items()}


def _subtract(ranges: Iterable[LogRange], removed: Iterable[LogRange]) -> list[LogRange]:
    return subtract_log_ranges(ranges, group_log_ranges(removed))


def _intersect(ranges: Sequence[LogRange], others: Iterable[LogRange]) -> list[LogRange]:
    return _subtract(ranges, _subtract(ranges, others)) if ranges else []
