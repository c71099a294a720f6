"""Checks an assembled log against what its front-end produced and served, and against what was requested."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import product
from typing import NamedTuple

from runctl.frontend.client import READ_TIMEOUT_S
from runctl.model.blocks import LogId
from runctl.model.gaps import GapReason, list_gap_ranges
from runctl.model.identifiers import TRIGGER_STREAMS
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    ceil_to_grid,
    clip_ranges,
    count_ticks,
    floor_to_grid,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
    to_ticks,
)
from runctl.sim.audit.content import ContentRange, find_overlaps, intersect_content, list_content_ranges
from runctl.sim.audit.log_assembly import AssembledLog
from runctl.sim.audit.record_checks import LogRequests
from runctl.sim.audit.report import ViolationKind
from runctl.sim.audit.state import ClusterState
from runctl.sim.frontend.faults import list_dropped_ranges, list_exposed_ranges, list_unreadable_periods
from runctl.sim.frontend.ledger import ConcurrentRead, Ledger

# A front-end whose ledger is this far behind the present has stopped, and its rings are lost.
STOPPED_LAG_TICKS = to_ticks(1.0)


class Delivery(NamedTuple):
    """The ticks that a concurrent read was served, at a time when neither end of its connection had a fault."""

    tick_range: TickRange
    # One ring depth after the reply. A writer saves its oldest ticks first, so it saves `tick_range` before this one.
    later_tick: Tick
    # The start of the next fault at either end, or MAX_TICK.
    next_fault_tick: Tick


class SourceHistory(NamedTuple):
    produced: list[TickRange]
    # For the first tick of each seek, the oldest tick that was readable when it was last served.
    readable_ticks: dict[Tick, Tick]
    # The oldest tick that is readable at the time of the audit.
    current_readable_tick: Tick
    # The grid cells in which a link fault dropped fragments.
    dropped: Sequence[TickRange] = ()
    # The ranges that were asked for while another connection was reading too.
    concurrent_reads: Sequence[TickRange] = ()
    deliveries: Sequence[Delivery] = ()
    # The ticks that were in the ring, or would have been, during an outage of the front-end.
    outage_ranges: Sequence[TickRange] = ((MIN_TICK, MAX_TICK),)
    # For the start of each fault of any host, the ticks that a writer may then have been appending.
    in_flight_ranges: Sequence[TickRange] = ()


def index_ledgers(ledgers: list[Ledger], present_tick: Tick) -> dict[LogId, SourceHistory]:
    histories = {}
    for ledger in ledgers:
        produced = [(session.start_tick, session.produced_tick) for session in ledger.sessions]
        readable_tick = present_tick
        if produced and present_tick - produced[-1][1] < STOPPED_LAG_TICKS:
            readable_tick = max(produced[-1][0], Tick(present_tick - ledger.plan.ring_depth_ticks))
        seeks: dict[tuple[int, int], dict[Tick, Tick]] = defaultdict(dict)
        concurrent_reads: dict[tuple[int, int], list[TickRange]] = defaultdict(list)
        deliveries: dict[tuple[int, int], list[Delivery]] = defaultdict(list)
        for session in ledger.sessions:
            for read in session.concurrent_reads:
                concurrent_reads[read.slot, read.stream_code].append((read.start_tick, read.end_tick))
                if delivery := _build_delivery(ledger, read):
                    deliveries[read.slot, read.stream_code].append(delivery)
            for seek in session.seeks:
                seeks[seek.slot, seek.stream_code][seek.start_tick] = seek.readable_tick
        outage_ranges = _list_outage_ranges(ledger, produced)
        in_flight_ranges = _list_in_flight_ranges(ledger)
        for traffic in ledger.plan.streams:
            dropped = [
                (floor_to_grid(start_tick, traffic.grid_ticks), ceil_to_grid(end_tick, traffic.grid_ticks))
                for start_tick, end_tick in list_dropped_ranges(ledger.fault_periods, traffic.slot)
            ]
            key = traffic.slot, traffic.stream.code
            histories[traffic.slot, traffic.stream] = SourceHistory(
                produced,
                seeks[key],
                readable_tick,
                dropped,
                concurrent_reads[key],
                deliveries[key],
                outage_ranges,
                in_flight_ranges,
            )
        # The trigger streams outlive a restart, and are empty while the process is down.
        span = [(produced[0][0], produced[-1][1])] if produced else []
        for slot, stream in product({traffic.slot for traffic in ledger.plan.streams}, TRIGGER_STREAMS):
            key = slot, stream.code
            histories[slot, stream] = SourceHistory(
                span,
                seeks[key],
                readable_tick,
                (),
                concurrent_reads[key],
                deliveries[key],
                outage_ranges,
                in_flight_ranges,
            )
    return histories


def _list_outage_ranges(ledger: Ledger, produced: list[TickRange]) -> list[TickRange]:
    periods = subtract_ranges([(MIN_TICK, MAX_TICK)], produced) + list_unreadable_periods(ledger.fault_periods)
    periods += [silence for session in ledger.sessions for silence in session.silences]
    # Behind a lossy or slow link, a front-end serves some writers and is silent for most.
    periods += [(MIN_TICK, end_tick) for _, end_tick in ledger.host_fault_ranges.get(ledger.plan.address.host, ())]
    return list_exposed_ranges(periods, ledger.plan.ring_depth_ticks)


def _list_in_flight_ranges(ledger: Ledger) -> list[TickRange]:
    """A tick is read within one ring depth, and its append gets another, like that of a `Delivery`."""
    fault_ticks = {start_tick for ranges in ledger.host_fault_ranges.values() for start_tick, _ in ranges}
    return [(Tick(tick - 2 * ledger.plan.ring_depth_ticks), tick) for tick in sorted(fault_ticks)]


def _build_delivery(ledger: Ledger, read: ConcurrentRead) -> Delivery | None:
    """Return None if `read` was served nothing, or if a fault at either end can have lost the reply in transit.

    TCP's backoff outlasts a network fault, so one that ended within the timeout of a read counts too.
    """
    earliest_tick = read.reply_tick - to_ticks(READ_TIMEOUT_S)
    hosts = read.reader_host.decode(), ledger.plan.address.host
    faults = (fault for host in hosts for fault in ledger.host_fault_ranges.get(host, ()))
    next_fault_tick = min((start for start, end in faults if end >= earliest_tick), default=MAX_TICK)
    if read.served_start_tick >= read.served_end_tick or next_fault_tick <= read.reply_tick:
        return None
    later_tick = Tick(read.reply_tick + ledger.plan.ring_depth_ticks)
    return Delivery((read.served_start_tick, read.served_end_tick), later_tick, next_fault_tick)


def _list_received_ranges(log: AssembledLog, source: SourceHistory) -> list[TickRange]:
    """Return the delivered ticks that no fault can have taken from their reader's memory before it saved them.

    A reader holds ticks for as long as storage is down, so the time until its next fault does not decide that.
    """
    data_ranges = list_data_ranges(log)
    return merge_ranges(
        tick_range
        for tick_range, later_tick, next_fault_tick in source.deliveries
        if next_fault_tick == MAX_TICK
        or (later_tick < next_fault_tick and clip_ranges(data_ranges, later_tick, next_fault_tick))
    )


def check_production(log: AssembledLog, source: SourceHistory) -> None:
    for tick_range in subtract_ranges(list_data_ranges(log), source.produced):
        log.add_violation(ViolationKind.ALTERED, tick_range, "fragments are stored, but the front-end produced none")


def check_loss_records(
    log: AssembledLog, source: SourceHistory, state: ClusterState, capture_starts: set[Tick]
) -> None:
    """No writer may skip a tick that is in the ring, unless it was not requested yet or another read has taken it."""
    held = subtract_ranges(source.produced, source.dropped)
    # Concurrent reads are served in any order, and the rest of a truncated one can expire before it is read again.
    overtaken = clip_ranges(merge_ranges(source.concurrent_reads), MIN_TICK, source.current_readable_tick)
    # An operator's `declare-lost` does not wait for the ring.
    forced_reason = GapReason.STORAGE_LOST if state.lost_nodes else None
    losses = [loss for loss in log.list_recorded_losses() if loss.gap_reason is not forced_reason]
    received = _list_received_ranges(log, source) if losses else []
    for lost_range in list_content_ranges(losses):
        start_tick, end_tick = lost_range
        readable_tick = _find_readable_tick(log, source, lost_range, capture_starts)
        # Other reads and other writers do not excuse the loss of ticks that a reader has received.
        discarded = clip_ranges(received, max(start_tick, readable_tick), end_tick)
        if _has_other_writer(log, end_tick, readable_tick):
            readable_tick = source.current_readable_tick
        excused = [*overtaken, *_list_interrupted_appends(log, source, end_tick)]
        skipped = subtract_ranges(clip_ranges(held, max(start_tick, readable_tick), end_tick), excused)
        for loss in intersect_content(losses, merge_ranges([*skipped, *intersect_ranges(discarded, held)])):
            cause = f"they are recorded as {loss.gap_reason}, but the ring still held them"
            log.add_violation(ViolationKind.HIDDEN, loss[:2], cause)


def check_frontend_losses(log: AssembledLog, source: SourceHistory) -> None:
    """`frontend_down` and `packet_loss` must not attribute a loss of the cluster to a front-end that was serving."""
    for reason in (GapReason.FRONTEND_DOWN, GapReason.PACKET_LOSS):
        losses = [loss for loss in log.list_recorded_losses() if loss.gap_reason is reason]
        for tick_range in subtract_ranges(list_content_ranges(losses), [*source.outage_ranges, *source.dropped]):
            cause = f"they are recorded as {reason}, but the front-end produced them and was serving writers"
            log.add_violation(ViolationKind.MISREPORTED, tick_range, cause)


def _find_readable_tick(
    log: AssembledLog, source: SourceHistory, lost_range: TickRange, capture_starts: set[Tick]
) -> Tick:
    """Return the oldest tick that was readable when `lost_range` was skipped, or else at the time of the audit."""
    start_tick, end_tick = lost_range
    if _find_next_data(log, end_tick) is None or end_tick in capture_starts:
        return source.current_readable_tick
    # Without a seek, the next data was served in sequence with the lost ticks, or with the last ones that were dropped.
    sequence_start_tick = next((start for start, end in source.dropped if start < end_tick <= end), start_tick)
    return source.readable_ticks.get(end_tick, sequence_start_tick)


def _find_next_data(log: AssembledLog, end_tick: Tick) -> ContentRange | None:
    return next((part for part in log.list_data() if part.start_tick == end_tick), None)


def _has_other_writer(log: AssembledLog, end_tick: Tick, readable_tick: Tick) -> bool:
    """Return whether the writer of the data after a loss may have left the lost ticks to another writer."""
    next_data = _find_next_data(log, end_tick)
    return next_data is not None and any(
        part.epoch != next_data.epoch and part.start_tick < end_tick and part.end_tick >= readable_tick
        for part in [*log.list_data(), *log.saves]
    )


def _list_interrupted_appends(log: AssembledLog, source: SourceHistory, end_tick: Tick) -> list[TickRange]:
    """Return the expired ticks that were served in sequence up to `end_tick`, if a fault then ended the writer there.

    Appends are pipelined over several copysets, so a later one can reach a disk while an earlier one is lost.
    """
    next_data = _find_next_data(log, end_tick)
    if next_data is None or end_tick in source.readable_ticks:
        return []
    last_tick = max(part.end_tick for part in [*log.list_data(), *log.saves] if part.epoch == next_data.epoch)
    if not any(start <= end_tick and last_tick <= end for start, end in source.in_flight_ranges):
        return []
    seek_tick = max((tick for tick in source.readable_ticks if tick < end_tick), default=end_tick)
    return clip_ranges([(seek_tick, end_tick)], MIN_TICK, source.current_readable_tick)


def check_loss_index(log: AssembledLog) -> None:
    """Users see the index, so it must list every archived loss and nothing that is stored as data."""
    indexed = list_content_ranges(log.indexed_losses)
    final_losses = clip_ranges(list_content_ranges(log.list_recorded_losses()), MIN_TICK, log.final_tick)
    counted = intersect_ranges(list_content_ranges(log.list_stored_gaps()), merge_ranges(list_gap_ranges(log.totals)))
    for tick_range in subtract_ranges(final_losses, [*indexed, *counted]):
        log.add_violation(ViolationKind.MISREPORTED, tick_range, "the archive records a loss that the loss index omits")
    for tick_range in intersect_ranges(list_data_ranges(log), indexed):
        log.add_violation(ViolationKind.MISREPORTED, tick_range, "the loss index lists them, but they are stored")


def check_loss_totals(log: AssembledLog) -> None:
    """A total equals the stored gaps of its range. Released and `storage_lost` ticks may have had more."""
    stored_gaps = list_content_ranges(log.list_stored_gaps())
    readable = list_content_ranges(part for part in log.content if part.gap_reason is not GapReason.STORAGE_LOST)
    for total, tick_range in zip(log.totals, list_gap_ranges(log.totals), strict=True):
        stored_ticks = count_ticks(clip_ranges(stored_gaps, *tick_range))
        if not 0 <= total.lost_ticks - stored_ticks <= count_ticks(subtract_ranges([tick_range], readable)):
            cause = f"their total has lost_ticks={total.lost_ticks}, but their stored gaps have {stored_ticks} ticks"
            log.add_violation(ViolationKind.MISREPORTED, tick_range, cause)
    for tick_range in find_overlaps(sorted(list_gap_ranges(log.totals))):
        log.add_violation(ViolationKind.MISREPORTED, tick_range, "two totals of the loss index count them")


def count_unreadable_gap_ticks(log: AssembledLog) -> int:
    """Return how many ticks of the totals have no stored gap, as after a release."""
    counted = intersect_content(log.list_stored_gaps(), list_gap_ranges(log.totals))
    return max(0, sum(total.lost_ticks for total in log.totals) - count_ticks(list_content_ranges(counted)))


def check_requests(log: AssembledLog, requests: LogRequests) -> None:
    for tick_range in intersect_ranges(requests.settled, log.uncommitted):
        cause = "a settled run or dump requested them, but they are not committed"
        log.add_violation(ViolationKind.MISSING, tick_range, cause)
    late = list_content_ranges(loss for loss in list_losses(log, requests) if loss.gap_reason is GapReason.ALERT_LATE)
    for tick_range in intersect_ranges(requests.reachable, late):
        cause = "they count as alert_late, but the ring held them when their alert was accepted"
        log.add_violation(ViolationKind.HIDDEN, tick_range, cause)
    for gap in intersect_content(log.list_intended_gaps(), requests.timely):
        cause = f"they are recorded as {gap.gap_reason}, but were requested in time"
        log.add_violation(ViolationKind.HIDDEN, gap[:2], cause)


def list_data_ranges(log: AssembledLog) -> list[TickRange]:
    return list_content_ranges(log.list_data())


def list_losses(log: AssembledLog, requests: LogRequests) -> list[ContentRange]:
    """Return the recorded losses, the indexed ones of released ticks, and the requested ticks of intended gaps."""
    losses = log.list_recorded_losses()
    absent = subtract_ranges([(MIN_TICK, MAX_TICK)], list_content_ranges(log.content))
    losses += intersect_content(log.indexed_losses, absent)
    skipped = intersect_content(log.list_intended_gaps(), requests.requested)
    late = [ContentRange(*part, GapReason.ALERT_LATE) for part in list_content_ranges(skipped)]
    provisional = [*late, *(loss for loss in losses if loss.gap_reason and loss.gap_reason.is_provisional)]
    # An archive file is immutable, so only the loss index has the final reason of a provisional record.
    indexed = intersect_content(
        [loss for loss in log.indexed_losses if loss.gap_reason is not GapReason.STORAGE_LOST],
        list_content_ranges([*provisional, *log.list_intended_gaps()]),
    )
    return [
        *(loss for loss in losses if loss.gap_reason and not loss.gap_reason.is_provisional),
        *indexed,
        *intersect_content(provisional, subtract_ranges([(MIN_TICK, MAX_TICK)], list_content_ranges(indexed))),
    ]
