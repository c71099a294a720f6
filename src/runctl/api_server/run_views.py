"""The response bodies of runs, dumps and exclusions."""

from collections import Counter
from collections.abc import Iterable, Sequence

from msgspec import Struct
from msgspec.structs import asdict

from runctl.api.schemas.dumps import DumpInfo, DumpState
from runctl.api.schemas.runs import ExclusionInfo, PartitionInfo, RunInfo, SlotLoss
from runctl.model.control import CaptureRecord, ControlRecord, DumpRecord, RunRecord, RunState
from runctl.model.gaps import GapReason, LogGap
from runctl.model.identifiers import SlotId, Stream
from runctl.model.schedule import Exclusion
from runctl.model.spec import ClusterSpec, PartitionSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, clip_ranges, count_ticks
from runctl.runs.accounting import CaptureSnapshot
from runctl.runs.coverage import compute_coverage, group_equivalent_slots


class MissingTicks(Struct):
    lost_ticks: int
    # None if the controller has not confirmed what is saved. A lower bound would mislead a script that waits for 0.
    pending_ticks: int | None

    def is_loss_known(self, is_overdue: bool) -> bool:
        """The latest ticks of a capture in progress are always pending. They are overdue once it has ended."""
        return self.pending_ticks == 0 or (self.pending_ticks is not None and not is_overdue)


def omit_max_tick(tick: Tick) -> Tick | None:
    return None if tick == MAX_TICK else tick


def build_partition_info(control: ControlRecord, spec: PartitionSpec) -> PartitionInfo:
    record = control.get_partition(spec.name)
    configuration = record.target.configuration
    fields = {"queue_digest": record.queue_digest, "configured_run_type": configuration and configuration.run_type}
    return PartitionInfo.model_validate(asdict(record) | asdict(spec) | fields)


def build_run_info(spec: ClusterSpec, run: RunRecord, missing: Iterable[LogGap] = ()) -> RunInfo:
    return _build_run_row(spec, run, count_missing_ticks(missing), run.state is RunState.STOPPED)


def build_current_run_info(spec: ClusterSpec, run: RunRecord, snapshot: CaptureSnapshot) -> RunInfo:
    is_overdue = run.state is RunState.STOPPED or snapshot.has_expired_pending_ticks(run, spec.ring_depth_s)
    info = _build_run_row(spec, run, summarize_tick_counts(snapshot.count_missing(run)), is_overdue)
    info.is_loss_estimated = snapshot.has_estimated_loss(run)
    return info


def _build_run_row(spec: ClusterSpec, run: RunRecord, counts: MissingTicks, is_overdue: bool) -> RunInfo:
    fields = {
        "is_loss_known": counts.is_loss_known(is_overdue),
        "stop_tick": omit_max_tick(run.stop_tick),
        "process_absences": [
            asdict(absence) | {"end_tick": omit_max_tick(min(absence.end_tick, run.stop_tick))}
            for absence in run.process_absences
        ],
        "start_time": spec.convert_tick_to_time(run.start_tick),
    }
    return RunInfo.model_validate({**asdict(run), **asdict(run.settings), **fields, **asdict(counts)})


def build_dump_info(
    spec: ClusterSpec, dump: DumpRecord, missing: Sequence[LogGap], snapshot: CaptureSnapshot
) -> DumpInfo:
    counts = count_missing_ticks(missing)
    late_ticks = count_missing_ticks(row for row in missing if row.gap.reason is GapReason.ALERT_LATE).lost_ticks
    requested_ticks = elapsed_ticks = 0
    for _, slots in group_equivalent_slots(dump):
        (coverage,) = compute_coverage(dump, slots[0]).values()
        requested_ticks += len(slots) * count_ticks(coverage.requested)
        elapsed_ticks += len(slots) * count_ticks(clip_ranges(coverage.requested, MIN_TICK, snapshot.present_tick))
    saved_ticks = progress = None
    if counts.pending_ticks is not None:
        finished_ticks = (requested_ticks if dump.is_settled else elapsed_ticks) - counts.pending_ticks
        saved_ticks = max(0, finished_ticks - counts.lost_ticks)
        progress = finished_ticks / requested_ticks if requested_ticks else 1.0
    if dump.is_closed and counts.lost_ticks:
        state = DumpState.INCOMPLETE
    else:
        state = DumpState.COMPLETE if dump.is_settled and counts.pending_ticks == 0 else DumpState.CAPTURING
    fields = {
        "state": state,
        # Outside a rebuild, the ticks of a settled dump are pending only if their archive file has no readable copy.
        "is_unreadable": dump.is_settled and bool(counts.pending_ticks) and not snapshot.is_rebuilding,
        "is_loss_known": counts.is_loss_known(
            dump.is_closed or snapshot.has_expired_pending_ticks(dump, spec.ring_depth_s)
        ),
        "is_loss_estimated": any(map(snapshot.is_estimated, missing)),
        "start_time": spec.convert_tick_to_time(dump.start_tick),
        "is_clamped": any(alert.is_clamped for alert in dump.alerts),
        "requested_ticks": requested_ticks,
        "saved_ticks": saved_ticks,
        "alert_late_ticks": late_ticks,
        "system_lost_ticks": counts.lost_ticks - late_ticks,
        "progress": progress,
    }
    return DumpInfo.model_validate({**asdict(dump), **asdict(counts), **fields})


def list_overlapping_numbers(record: CaptureRecord, others: Iterable[CaptureRecord]) -> list[int]:
    return [
        other.number for other in others if other.start_tick < record.stop_tick and record.start_tick < other.stop_tick
    ]


def count_missing_ticks(missing: Iterable[LogGap]) -> MissingTicks:
    counts: Counter[GapReason] = Counter()
    for _, _, gap in missing:
        counts[gap.reason] += gap.tick_count
    return summarize_tick_counts(counts)


def summarize_tick_counts(counts: Counter[GapReason]) -> MissingTicks:
    lost_ticks = sum(tick_count for reason, tick_count in counts.items() if reason.is_loss)
    return MissingTicks(lost_ticks, None if counts[GapReason.UNKNOWN] else counts[GapReason.PENDING])


def list_slot_losses(missing: Iterable[LogGap]) -> list[SlotLoss]:
    counts: Counter[tuple[SlotId, Stream, GapReason]] = Counter()
    for slot, stream, gap in missing:
        if gap.reason.is_loss:
            counts[slot, stream, gap.reason] += gap.tick_count
    return [
        SlotLoss(slot=slot, stream=stream, reason=reason, lost_ticks=tick_count)
        for (slot, stream, reason), tick_count in sorted(counts.items())
    ]


def build_exclusion_info(exclusion: Exclusion) -> ExclusionInfo:
    ticks = {"start_tick": omit_max_tick(exclusion.start_tick), "stop_tick": omit_max_tick(exclusion.stop_tick)}
    return ExclusionInfo.model_validate({**asdict(exclusion), **ticks, "slots": sorted(exclusion.slots)})
