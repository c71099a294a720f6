"""The records of the file catalogue."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from enum import StrEnum

from msgspec import Struct, field
from msgspec.structs import replace

from runctl.model.blocks import LogId, LogRange
from runctl.model.gaps import Gap, GapReason, LogGap
from runctl.model.identifiers import FRONTEND_STREAMS, SlotId, Stream
from runctl.model.slot_ranges import SlotRanges, compress_slots, expand_slots
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange

# The suffix of a file that is not complete yet.
WRITING_SUFFIX = ".writing"
# The end of a rewritten file's name: the number of rewrites that led to it, a term and a sequence number.
_REWRITE_SUFFIX = re.compile(r"_r([0-9]{3})-.*")


class FileRange(Struct, frozen=True, array_like=True, gc=False):
    """The same tick range of several slots' logs."""

    start_tick: Tick
    end_tick: Tick
    slot_ranges: SlotRanges


class FileState(StrEnum):
    STORED = "stored"
    # An operator gave the file up. Its ticks stay archived, so they may be trimmed.
    RELEASED = "released"
    # Its ticks are archived under another name, or will be because every copy was lost before the logs were trimmed.
    WITHDRAWN = "withdrawn"


class OffsiteCopy(Struct, frozen=True, gc=False):
    """An operator's statement that a file has been copied off site."""

    location: str
    operator: str
    # In seconds since the Unix epoch.
    time: float


class ArchiveLoss(Struct, frozen=True, omit_defaults=True):
    """The ticks of a file that are trimmed underground and have no intact copy at the surface."""

    stream: Stream
    ranges: tuple[FileRange, ...] = field(name="extents")
    # `pending`, `storage_lost`, or `cause_unknown` if no file is known, except in `ArchiveFile.losses`.
    reason: GapReason
    # Only in `ArchiveFile.losses`: `Gap.lost_ticks` of each log.
    lost_ticks: int = 0


class ArchiveFile(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    """One immutable HDF5 file, which holds every log record in its ranges."""

    name: str
    stream: Stream
    ranges: tuple[FileRange, ...] = field(name="extents")
    # The bounds of its data and losses. A range can reach further with a `not_requested` record.
    start_tick: Tick
    stop_tick: Tick
    size_bytes: int
    sha256: str
    run_numbers: tuple[int, ...] = ()
    dump_numbers: tuple[int, ...] = ()
    state: FileState = FileState.STORED
    offsite_copy: OffsiteCopy | None = None
    # The ticks of its fragments that a log had recorded as lost. Another file may have gap records for them.
    restored_ranges: tuple[FileRange, ...] = ()
    # Only in a release log: the losses and `not_requested` ranges that the deleted file listed.
    losses: tuple[ArchiveLoss, ...] = ()
    # Only in a release log: the archiver that had this record without a checksum, if it was copied from there.
    unchecked_source: str = ""
    # Only in a release log: another catalogued file had some of its ticks, so the release may have kept those.
    was_duplicate: bool = False

    @property
    def end_tick(self) -> Tick:
        return max(file_range.end_tick for file_range in self.ranges)

    @property
    def data_ranges(self) -> tuple[FileRange, ...]:
        """Omit the `not_requested` records before its data. Files of an earlier installation can disprove those."""
        return clip_file_ranges(self.ranges, self.start_tick, MAX_TICK) if self.start_tick < self.stop_tick else ()

    def find_range(self, slot: SlotId) -> FileRange | None:
        return find_file_range(self.ranges, slot)


class ArchiveRebuild(Struct, frozen=True):
    """The trimmed ticks whose files, releases and losses a recovered store has. It may lack those of later ticks."""

    examined: dict[Stream, tuple[FileRange, ...]] = {}

    def get_examined_tick(self, slot: SlotId, stream: Stream) -> Tick:
        file_range = find_file_range(self.examined.get(stream, ()), slot)
        return file_range.end_tick if file_range else MIN_TICK

    def list_unexamined_ranges(self, trimmed_ticks: Mapping[LogId, Tick]) -> list[LogRange]:
        examined_ticks = {
            (part.slot, stream): part.end_tick
            for stream, ranges in self.examined.items()
            for part in iterate_log_ranges(stream, ranges)
        }
        ranges = (LogRange(*log, examined_ticks.get(log, MIN_TICK), tick) for log, tick in trimmed_ticks.items())
        return sorted(part for part in ranges if part.start_tick < part.end_tick)


def build_archive_rebuild(trimmed_ticks: Mapping[LogId, Tick]) -> ArchiveRebuild:
    ranges = [LogRange(*log, MIN_TICK, tick) for log, tick in trimmed_ticks.items()]
    streams = dict.fromkeys([*FRONTEND_STREAMS, *(part.stream for part in ranges)])
    return ArchiveRebuild(
        {stream: build_file_ranges(part for part in ranges if part.stream is stream) for stream in streams}
    )


def rename_by_content(file: ArchiveFile) -> ArchiveFile:
    """Return `file` with a name that differs from that of any other content. Every holder derives the same one."""
    return replace(file, name=f"{file.name.removesuffix('.hdf5')}_{file.sha256[:8]}.hdf5")


def build_rewritten_name(name: str, term: int, sequence_number: int) -> str:
    """Return a name that follows `name` in the creation order, even if `name` has a term of an earlier installation."""
    suffix = _REWRITE_SUFFIX.search(name)
    stem, rewrite_count = (name[: suffix.start()], int(suffix[1])) if suffix else (name.removesuffix(".hdf5"), 0)
    return f"{stem}_r{rewrite_count + 1:03d}-{term:04d}-{sequence_number:06d}.hdf5"


def is_rewritten_name(name: str) -> bool:
    return _REWRITE_SUFFIX.search(name) is not None


def get_creation_order(name: str) -> tuple[str, str]:
    """A name is LABEL_STREAM_TERM-SEQUENCE, with a suffix."""
    return name.split("_", 2)[-1], name


def has_common_ticks(file: ArchiveFile, other: ArchiveFile) -> bool:
    return file.stream is other.stream and any(
        part.start_tick < other_part.end_tick
        and other_part.start_tick < part.end_tick
        and not set(expand_slots(part.slot_ranges)).isdisjoint(expand_slots(other_part.slot_ranges))
        for part in file.ranges
        for other_part in other.ranges
    )


def has_conflict(file: ArchiveFile, other: ArchiveFile) -> bool:
    """Return whether both files account for some tick."""
    return has_common_ticks(replace(file, ranges=file.data_ranges), replace(other, ranges=other.data_ranges))


def compress_losses(losses: Iterable[LogGap]) -> tuple[ArchiveLoss, ...]:
    groups: defaultdict[tuple[Stream, GapReason, int], list[LogRange]] = defaultdict(list)
    for slot, stream, gap in losses:
        groups[stream, gap.reason, gap.lost_ticks].append(LogRange(slot, stream, gap.start_tick, gap.end_tick))
    return tuple(
        ArchiveLoss(stream, build_file_ranges(ranges), reason, lost_ticks)
        for (stream, reason, lost_ticks), ranges in groups.items()
    )


def expand_losses(losses: Iterable[ArchiveLoss]) -> Iterator[LogGap]:
    for loss in losses:
        for slot, stream, start_tick, end_tick in iterate_log_ranges(loss.stream, loss.ranges):
            yield LogGap(slot, stream, Gap(start_tick, end_tick, loss.reason, loss.lost_ticks))


def find_file_range(ranges: Iterable[FileRange], slot: SlotId) -> FileRange | None:
    return next(
        (file_range for file_range in ranges for first, last in file_range.slot_ranges if first <= slot <= last), None
    )


def build_file_ranges(ranges: Iterable[LogRange]) -> tuple[FileRange, ...]:
    slots: dict[TickRange, list[SlotId]] = defaultdict(list)
    for slot, _, start_tick, end_tick in ranges:
        slots[start_tick, end_tick].append(slot)
    return tuple(FileRange(*ticks, compress_slots(slots[ticks])) for ticks in sorted(slots))


def clip_file_ranges(ranges: Iterable[FileRange], start_tick: Tick, end_tick: Tick) -> tuple[FileRange, ...]:
    return tuple(
        FileRange(max(part.start_tick, start_tick), min(part.end_tick, end_tick), part.slot_ranges)
        for part in ranges
        if max(part.start_tick, start_tick) < min(part.end_tick, end_tick)
    )


def iterate_log_ranges(stream: Stream, ranges: Iterable[FileRange]) -> Iterator[LogRange]:
    for file_range in ranges:
        for slot in expand_slots(file_range.slot_ranges):
            yield LogRange(slot, stream, file_range.start_tick, file_range.end_tick)
