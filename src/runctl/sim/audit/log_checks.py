"""Checks an assembled log against what its front-end produced and served, and against what was requested."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from runctl.model.blocks import LogId
from runctl.model.gaps import GapReason
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    ceil_to_grid,
    clip_ranges,
    floor_to_grid,
    intersect_ranges,
    subtract_ranges,
    to_ticks,
)
from runctl.sim.audit.extents import Extent, clip_extents, merge_extent_ranges
from runctl.sim.audit.log_assembly import AssembledLog
from runctl.sim.audit.record_checks import LogRequests
from runctl.sim.audit.report import ViolationKind
from runctl.sim.audit.state import ClusterState
from runctl.sim.frontend.faults import list_dropped_ranges
from runctl.sim.frontend.ledger import Ledger

# A front-end whose ledger is this far behind the present has stopped, and its rings are lost.
STOPPED_LAG_TICKS = to_ticks(1.0)


class SourceHistory(NamedTuple):
    produced: list[TickRange]
    # For the first tick of each seek, the oldest tick that was readable when it was last served.
    readable_ticks: dict[Tick, Tick]
    # The oldest tick that is readable at the time of the audit.
    current_readable_tick: Tick
    # The grid cells in which a link fault dropped fragments.
    dropped: Sequence[TickRange] = ()


def index_ledgers(ledgers: list[Ledger], present_tick: Tick) -> dict[LogId, SourceHistory]:
    histories = {}
    for ledger in ledgers:
        produced = [(session.start_tick, session.produced_tick) for session in ledger.sessions]
        readable_tick = present_tick
        if produced and present_tick - produced[-1][1] < STOPPED_LAG_TICKS:
            readable_tick = max(produced[-1][0], Tick(present_tick - ledger.plan.ring_depth_ticks))
        seeks: dict[tuple[int, int], dict[Tick, Tick]] = defaultdict(dict)
        for session in ledger.sessions:
            for seek in session.seeks:
                seeks[seek.slot, seek.stream_code][seek.start_tick] = seek.readable_tick
        for item in ledger.plan.streams:
            dropped = [
                (floor_to_grid(start_tick, item.grid_ticks), ceil_to_grid(end_tick, item.grid_ticks))
                for start_tick, end_tick in list_dropped_ranges(ledger.fault_periods, item.slot)
            ]
            histories[item.slot, item.stream] = SourceHistory(
                produced, seeks[item.slot, item.stream.code], readable_tick, dropped
            )
    return histories


def check_production(log: AssembledLog, source: SourceHistory) -> None:
    for tick_range in subtract_ranges(list_data_ranges(log), source.produced):
        log.add_violation(ViolationKind.ALTERED, tick_range, "fragments are stored, but the front-end produced none")


def check_loss_records(
    log: AssembledLog, source: SourceHistory, state: ClusterState, capture_starts: set[Tick]
) -> None:
    """A loss record precedes the next data in the log, so its ticks must be unreadable once that data is served."""
    readable_tick = source.current_readable_tick
    next_data_tick = None
    for extent in reversed(log.extents):
        # The backfill log records a loss later than the dump stream stores the data that follows it.
        if (
            extent.end_tick in capture_starts
            and any(start_tick < extent.end_tick <= end_tick for start_tick, end_tick in log.backfill_losses)
            and extent.gap_reason not in (None, GapReason.NOT_REQUESTED, GapReason.STORAGE_FULL)
        ):
            readable_tick, next_data_tick = source.current_readable_tick, None
        if extent.gap_reason is None:
            next_data_tick = extent.start_tick
            readable_tick = source.readable_ticks.get(next_data_tick, source.current_readable_tick)
        elif extent.gap_reason.is_loss and not _is_forced_loss(extent.gap_reason, next_data_tick, state):
            is_end_dropped = any(start_tick < extent.end_tick <= end_tick for start_tick, end_tick in source.dropped)
            if extent.end_tick == next_data_tick and next_data_tick not in source.readable_ticks and not is_end_dropped:
                cause = f"they are recorded as {extent.gap_reason}, but were served in sequence with the next fragment"
                log.add_violation(ViolationKind.HIDDEN, extent[:2], cause)
            else:
                held = subtract_ranges(source.produced, source.dropped)
                for tick_range in clip_ranges(held, max(extent.start_tick, readable_tick), extent.end_tick):
                    cause = f"they are recorded as {extent.gap_reason}, but the ring still held them"
                    log.add_violation(ViolationKind.HIDDEN, tick_range, cause)


def _is_forced_loss(reason: GapReason, next_data_tick: Tick | None, state: ClusterState) -> bool:
    """Two losses do not wait for the ring: an operator's `declare-lost`, and refused run data that blocks a dump."""
    if reason is GapReason.STORAGE_FULL:
        return any(window.start_tick == next_data_tick for dump in state.dumps for window in dump.windows)
    return reason is GapReason.STORAGE_LOST and bool(state.lost_nodes)


def check_loss_index(log: AssembledLog) -> None:
    """Users see the index, so it must list every saved loss and nothing that is stored as data."""
    indexed = merge_extent_ranges(log.indexed_losses)
    saved_losses = clip_ranges(merge_extent_ranges(log.list_stored_losses()), MIN_TICK, log.reported_saved_tick)
    for tick_range in subtract_ranges(saved_losses, [*indexed, *log.reported_pending]):
        log.add_violation(ViolationKind.MISREPORTED, tick_range, "the log records a loss that the loss index omits")
    for loss_range in indexed:
        for tick_range in clip_ranges(list_data_ranges(log), *loss_range):
            log.add_violation(ViolationKind.MISREPORTED, tick_range, "the loss index lists them, but they are stored")


def check_requests(log: AssembledLog, requests: LogRequests) -> None:
    for tick_range in intersect_ranges(requests.settled, [*log.pending, (log.end_tick, MAX_TICK)]):
        log.add_violation(ViolationKind.MISSING, tick_range, "a finished run or dump requested them, but the log ends")
    late = merge_extent_ranges(loss for loss in list_losses(log, requests) if loss.gap_reason is GapReason.ALERT_LATE)
    for tick_range in intersect_ranges(requests.reachable, late):
        cause = "they count as alert_late, but the ring held them when their alert was accepted"
        log.add_violation(ViolationKind.HIDDEN, tick_range, cause)
    for extent in _list_intended_gaps(log):
        for tick_range in clip_ranges(requests.timely, *extent[:2]):
            cause = f"they are recorded as {extent.gap_reason}, but were requested in time"
            log.add_violation(ViolationKind.HIDDEN, tick_range, cause)


def list_data_ranges(log: AssembledLog) -> list[TickRange]:
    return merge_extent_ranges(extent for extent in log.extents if extent.gap_reason is None)


def list_losses(log: AssembledLog, requests: LogRequests) -> list[Extent]:
    """Only where nothing is on disk any more does the loss index count."""
    overruns = [loss for loss in log.indexed_losses if loss.gap_reason is GapReason.RING_OVERRUN]
    losses: list[Extent] = []
    for loss in log.list_stored_losses():
        replacements = list(clip_extents(overruns, *loss[:2])) if loss.gap_reason is GapReason.ALERT_LATE else []
        losses += replacements
        for tick_range in subtract_ranges([loss[:2]], merge_extent_ranges(replacements)):
            losses += clip_extents([loss], *tick_range)
    for tick_range in subtract_ranges([(MIN_TICK, log.end_tick)], merge_extent_ranges(log.extents)):
        losses += clip_extents(log.indexed_losses, *tick_range)
    for extent in _list_intended_gaps(log):
        losses += clip_extents(overruns, *extent[:2])
        late_ranges = subtract_ranges(clip_ranges(requests.requested, *extent[:2]), merge_extent_ranges(overruns))
        losses += (Extent(*tick_range, GapReason.ALERT_LATE, extent.epoch) for tick_range in late_ranges)
    return losses


def _list_intended_gaps(log: AssembledLog) -> list[Extent]:
    return [extent for extent in log.extents if extent.gap_reason and not extent.gap_reason.is_loss]
