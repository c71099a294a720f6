"""The lost and pending ticks of runs and dumps. They are computed on demand, because a loss can be found later."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterable, Iterator, Sequence
from itertools import product
from typing import NamedTuple

from msgspec.structs import replace

from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord, RunRecord, SlotGroup
from runctl.model.gaps import Gap, GapReason, LogGap, clip_gaps, merge_gaps
from runctl.model.identifiers import SlotId, Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, merge_ranges, subtract_ranges, to_ticks
from runctl.protocol.runs import LogProgress
from runctl.runs.coverage import Coverage, compute_coverage, compute_gaps, get_group_slots, iterate_logs

# Consecutive records mostly have the same classes of logs.
_MAX_CACHED_CLASS_LISTS = 64


class SharedGaps(NamedTuple):
    group: SlotGroup
    slots: list[SlotId]
    stream: Stream
    gaps: list[Gap]


class _LogClass(NamedTuple):
    """All that decides the gaps of a log within a record."""

    group: SlotGroup
    stream: Stream
    # For each exclusion of the record, whether it has the slot.
    exclusion_flags: tuple[bool, ...]
    losses: tuple[Gap, ...]
    skipped: tuple[Gap, ...]
    saved_tick: Tick
    is_current: bool


class CaptureSnapshot:
    """The loss index and the saved ticks. Read `progress` first: every loss before a saved tick is then indexed.

    Read `latest_records` last: they then explain every range that an owner skipped on purpose.
    """

    def __init__(
        self,
        losses: Sequence[LogGap],
        progress: Iterable[LogProgress],
        present_tick: Tick,
        latest_records: Iterable[CaptureRecord] = (),
        rebuild_tick: Tick = MAX_TICK,
        is_archive_rebuilding: bool = False,
    ) -> None:
        self.present_tick = present_tick
        self.is_rebuilding = is_archive_rebuilding or rebuild_tick != MAX_TICK
        self._rebuild_tick = rebuild_tick
        self._latest_records = {(type(record), record.number): record for record in latest_records}
        self._progress = {(log.slot, log.stream): log for log in progress}
        # Losses that overlap in time form one outage, so that a lookup is a binary search.
        outages = merge_ranges((loss.gap.start_tick, loss.gap.end_tick) for loss in losses)
        self._outage_starts = [start for start, _ in outages]
        self._outage_ends = [end for _, end in outages]
        self._outage_losses: list[list[LogGap]] = [[] for _ in outages]
        for loss in losses:
            self._outage_losses[bisect_right(self._outage_starts, loss.gap.start_tick) - 1].append(loss)
        self._totals = {loss for loss in losses if loss.gap.lost_ticks}
        self._log_classes: dict[Hashable, dict[_LogClass, list[SlotId]]] = {}

    def is_estimated(self, row: LogGap) -> bool:
        """Only a whole total of the loss index has an exact count."""
        return bool(row.gap.lost_ticks) and row not in self._totals

    def has_estimated_loss(self, record: CaptureRecord) -> bool:
        """Return whether the lost ticks of `record` include only a part of a total."""
        return bool(self._totals) and any(
            self.is_estimated(LogGap(slot, stream, gap))
            for _, slots, stream, gaps in self.iterate_shared_gaps(record)
            for gap in gaps
            if gap.lost_ticks
            for slot in slots
        )

    def refresh_record(self, record: CaptureRecord) -> CaptureRecord:
        """Add the pauses, exclusions and stop that were committed after `record` was read."""
        latest = self._latest_records.get((type(record), record.number))
        if latest is None:
            return record
        if isinstance(record, RunRecord) and isinstance(latest, RunRecord):
            record = replace(record, pauses=latest.pauses)
        return replace(record, exclusions=latest.exclusions, stop_tick=min(record.stop_tick, latest.stop_tick))

    def iterate_missing(self, record: CaptureRecord) -> Iterator[LogGap]:
        """Yield the lost, pending and unknown ranges of `record`. Ticks in the future are none of these."""
        for _, slots, stream, gaps in self.iterate_shared_gaps(record):
            yield from (LogGap(slot, stream, gap) for slot in slots for gap in gaps)

    def count_missing(self, record: CaptureRecord) -> Counter[GapReason]:
        """Return the ticks of `iterate_missing`, summed over all logs."""
        tick_counts: Counter[GapReason] = Counter()
        for _, slots, _, gaps in self.iterate_shared_gaps(record):
            for gap in gaps:
                tick_counts[gap.reason] += len(slots) * gap.tick_count
        return tick_counts

    def has_expired_pending_ticks(self, record: CaptureRecord, ring_depth_s: float) -> bool:
        """Return whether a pending tick has left the ring. It is then probably lost, but no fence has shown that."""
        expired_tick = self.present_tick - to_ticks(ring_depth_s)
        gaps = (gap for shared in self.iterate_shared_gaps(record) for gap in shared.gaps)
        return any(gap.reason is GapReason.PENDING and gap.start_tick < expired_tick for gap in gaps)

    def iterate_shared_gaps(self, record: CaptureRecord) -> Iterator[SharedGaps]:
        """Yield the gaps of `iterate_missing` once for all slots that have the same.

        A rebuild or a lost archive affects every log of every run, so the cost must not be runs times slots.
        """
        record = self.refresh_record(record)
        start_tick, stop_tick = record.start_tick, record.capture_end_tick
        outage_indexes = range(bisect_right(self._outage_ends, start_tick), bisect_left(self._outage_starts, stop_tick))
        is_decided = record.is_settled and stop_tick <= self._rebuild_tick
        if is_decided and not outage_indexes:
            return
        excluded_slots = tuple(exclusion.slots for exclusion in record.exclusions)
        key = outage_indexes, is_decided, record.is_settled, record.slot_groups, excluded_slots
        if (log_classes := self._log_classes.get(key)) is None:
            if len(self._log_classes) >= _MAX_CACHED_CLASS_LISTS:
                self._log_classes.clear()
            log_classes = self._log_classes[key] = self._classify_logs(record, outage_indexes, is_decided)
        # All ticks of a settled record have passed, even if `present_tick` is only a lower bound.
        end_tick = stop_tick if record.is_settled else self.present_tick
        for log, slots in log_classes.items():
            if not (coverage := compute_coverage(record, slots[0]).get(log.stream)):
                continue
            losses = [gap for gap in log.losses if gap.start_tick < stop_tick and start_tick < gap.end_tick]
            gaps = compute_gaps(coverage, losses, log.skipped, log.saved_tick, end_tick)
            if gaps := _omit_pending_tail(gaps, record.stop_tick) if end_tick > record.stop_tick else gaps:
                # The ticks of a settled record wait for the rebuild, and not for a writer's report.
                if not (log.is_current or record.is_settled):
                    gaps = [
                        replace(gap, reason=GapReason.UNKNOWN) if gap.reason is GapReason.PENDING else gap
                        for gap in gaps
                    ]
                yield SharedGaps(log.group, slots, log.stream, gaps)

    def _classify_logs(
        self, record: CaptureRecord, outage_indexes: range, is_decided: bool
    ) -> dict[_LogClass, list[SlotId]]:
        """Group the logs of `record` that can have a gap. Of a decided record, only those with a loss can."""
        losses: defaultdict[LogId, list[Gap]] = defaultdict(list)
        for index in outage_indexes:
            for slot, stream, gap in self._outage_losses[index]:
                losses[slot, stream].append(gap)
        log_classes: defaultdict[_LogClass, list[SlotId]] = defaultdict(list)
        for group in record.slot_groups:
            slots = get_group_slots(group)
            log_ids = (
                (log_id for log_id in losses if log_id[0] in slots) if is_decided else product(slots, group.streams)
            )
            for slot, stream in sorted(log_ids):
                log = self._progress.get((slot, stream))
                # No progress is listed for a removed slot, all of whose requested ticks are saved unless it is rebuilt.
                # A writer can still report the ticks of a settled record that have been trimmed and lost since.
                if is_decided or log is None or (record.is_settled and log.awaits_fence):
                    log = LogProgress(slot, stream, self._rebuild_tick, [])
                exclusion_flags = tuple(slot in exclusion.slots for exclusion in record.exclusions)
                log_losses = tuple(losses.get((slot, stream), ()))
                progress = tuple(log.skipped), log.saved_tick, log.is_current
                log_classes[_LogClass(group, stream, exclusion_flags, log_losses, *progress)].append(slot)
        return log_classes


def _omit_pending_tail(gaps: list[Gap], stop_tick: Tick) -> list[Gap]:
    """A stopped run does not count as unsaved because its trigger streams go on. Each record shows if it is pending."""
    pending = [gap for gap in gaps if gap.reason is GapReason.PENDING]
    return [gap for gap in gaps if gap.reason is not GapReason.PENDING] + clip_gaps(pending, MIN_TICK, stop_tick)


def list_record_gaps(record: CaptureRecord, snapshot: CaptureSnapshot) -> list[LogGap]:
    """Return every range of `record` up to the present that holds no saved data."""
    record = snapshot.refresh_record(record)
    end_tick = snapshot.present_tick if record.stop_tick == MAX_TICK else record.stop_tick
    intended = [
        LogGap(slot, stream, gap)
        for slot, stream, coverage in iterate_logs(record)
        for gap in clip_gaps(coverage.intended_gaps, MIN_TICK, end_tick)
    ]
    return sorted([*intended, *snapshot.iterate_missing(record)])


def list_all_gaps(
    records: Iterable[CaptureRecord],
    snapshot: CaptureSnapshot,
    spec: ClusterSpec,
    tick_range: TickRange,
    slots: Collection[SlotId] | None = None,
) -> list[LogGap]:
    """Return every part of `tick_range` that no run or dump has saved. `records` must include all that overlap it."""
    coverages: dict[LogId, list[Coverage]] = {(slot.slot, stream): [] for slot in spec.slots for stream in slot.streams}
    missing: dict[LogId, list[Gap]] = defaultdict(list)
    for record in map(snapshot.refresh_record, records):
        if slots is None:
            logs = iterate_logs(record)
        else:
            logs = ((slot, *pair) for slot in slots for pair in compute_coverage(record, slot).items())
        for slot, stream, coverage in logs:
            coverages.setdefault((slot, stream), []).append(coverage)
        for slot, stream, gap in snapshot.iterate_missing(record):
            missing[slot, stream].append(gap)
    rows = []
    for log, log_coverages in sorted(coverages.items()):
        if slots is None or log[0] in slots:
            # A run and a dump that share a log have the same totals, which `merge_gaps` does not join.
            gaps = merge_gaps({*_list_intended_gaps(log_coverages, tick_range), *missing[log]})
            rows += [LogGap(*log, gap) for gap in clip_gaps(gaps, *tick_range)]
    return rows


def _list_intended_gaps(coverages: Sequence[Coverage], tick_range: TickRange) -> list[Gap]:
    """A range is an intended gap only if no record requests it: a dump may capture what a run has paused."""
    requested = merge_ranges(part for coverage in coverages for part in coverage.requested)
    intended = [gap for coverage in coverages for gap in coverage.intended_gaps]
    gaps = []
    for reason in (GapReason.EXCLUDED, GapReason.PAUSED):
        ranges = [(gap.start_tick, gap.end_tick) for gap in intended if gap.reason is reason]
        gaps += [Gap(*part, reason) for part in subtract_ranges(ranges, requested)] if ranges else []
        requested += ranges
    return gaps + [Gap(*part, GapReason.NOT_REQUESTED) for part in subtract_ranges([tick_range], requested)]
