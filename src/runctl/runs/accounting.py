"""The lost and pending ticks of runs and dumps. They are computed on demand, because a loss can be found later."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord, RunRecord
from runctl.model.gaps import Gap, GapReason, LogGap, clip_gaps, merge_gaps
from runctl.model.identifiers import SlotId
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, merge_ranges, subtract_ranges
from runctl.protocol.runs import LogProgress
from runctl.runs.coverage import Coverage, compute_coverage, compute_gaps, iterate_logs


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
    ) -> None:
        self.present_tick = present_tick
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

    def refresh_record(self, record: CaptureRecord) -> CaptureRecord:
        """Add the pauses, exclusions and stop that were committed after `record` was read."""
        latest = self._latest_records.get((type(record), record.number))
        if latest is None:
            return record
        if isinstance(record, RunRecord) and isinstance(latest, RunRecord):
            record = replace(record, pauses=latest.pauses)
        return replace(record, exclusions=latest.exclusions, stop_tick=min(record.stop_tick, latest.stop_tick))

    def find_losses(self, start_tick: Tick, end_tick: Tick) -> Mapping[LogId, list[Gap]]:
        first_index, end_index = bisect_right(self._outage_ends, start_tick), bisect_left(self._outage_starts, end_tick)
        losses: dict[LogId, list[Gap]] = {}
        for outage in self._outage_losses[first_index:end_index]:
            for slot, stream, gap in outage:
                if gap.start_tick < end_tick and start_tick < gap.end_tick:
                    losses.setdefault((slot, stream), []).append(gap)
        return losses

    def iterate_missing(self, record: CaptureRecord) -> Iterator[LogGap]:
        """Yield the lost, pending and unknown ranges of `record`. Ticks in the future are none of these."""
        record = self.refresh_record(record)
        losses = self.find_losses(record.start_tick, record.stop_tick)
        if record.is_settled and record.stop_tick <= self._rebuild_tick:
            for (slot, stream), gaps in losses.items():
                if coverage := compute_coverage(record, slot).get(stream):
                    for gap in compute_gaps(coverage, gaps, (), MAX_TICK, MAX_TICK):
                        yield LogGap(slot, stream, gap)
            return
        # All ticks of a settled record have passed, even if `present_tick` is only a lower bound.
        end_tick = record.stop_tick if record.is_settled else self.present_tick
        for slot, stream, coverage in iterate_logs(record):
            log = self._progress.get((slot, stream))
            # No progress is listed for a removed slot, all of whose requested ticks are saved unless it is rebuilt.
            # A writer can still report the ticks of a settled record, although they have been trimmed and lost since.
            if log is None or (record.is_settled and log.awaits_fence):
                log = LogProgress(slot, stream, self._rebuild_tick, [])
            log_losses = losses.get((slot, stream), ())
            for gap in compute_gaps(coverage, log_losses, log.skipped, log.saved_tick, end_tick):
                # The ticks of a settled record wait for the rebuild, and not for a writer's report.
                is_unknown = gap.reason is GapReason.PENDING and not log.is_current and not record.is_settled
                yield LogGap(slot, stream, replace(gap, reason=GapReason.UNKNOWN) if is_unknown else gap)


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
            gaps = merge_gaps([*_list_intended_gaps(log_coverages, tick_range), *missing[log]])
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
