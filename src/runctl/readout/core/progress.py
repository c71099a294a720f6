"""Builds what a writer reports of its slots, to their other writers and to the controllers."""

from runctl.model.ticks import MAX_TICK, Tick
from runctl.protocol.leases import CaptureState, SlotProgress, StreamProgress
from runctl.readout.core.events import Instant
from runctl.readout.core.slot import CapturedSlot


def build_progress(
    capture: CapturedSlot, now: float, report_tick: Tick = MAX_TICK, lag: tuple[float, float] | None = None
) -> SlotProgress:
    """`lag` is the result of `SlotStatistics.take_lag`. Without it, the progress has the current unsaved age."""
    # A standby that has just taken over may be the only one to know what the owner had saved.
    capture.others.merge_reports()
    streams = []
    for stream, log in capture.logs.items():
        writer, reading = log.writer, log.find_reading_range()
        bytes_per_s = round(capture.statistics.bytes_per_s[stream])
        held, refused = writer.list_held_ranges(), writer.list_refused_ranges()
        streams.append(
            StreamProgress(
                stream, writer.extents, writer.losses, held, reading, bytes_per_s, refused, writer.stored_gap_range
            )
        )
    return SlotProgress(
        capture.spec.slot,
        capture.lease.epoch,
        capture.state,
        *(lag or (capture.unsaved_age_s, 0.0)),
        streams,
        capture.frontend_fault,
        saved_share=capture.statistics.get_saved_share(now),
        claim_age_s=capture.measure_claim_age(now),
        report_tick=report_tick,
        outages=capture.evidence.outages,
        frontend_latency_s=capture.frontend_latency_s,
    )


def has_controller_progress(capture: CapturedSlot, now: float) -> bool:
    """Return whether this writer saves the slot, has just done so, or could not."""
    return (
        capture.is_saving
        or capture.statistics.has_lag_sample
        or capture.state is not CaptureState.CAPTURING
        or capture.is_recently_read(now)
    )


def take_controller_progress(
    capture: CapturedSlot, elapsed_s: float, ring_depth_ticks: int, now: Instant
) -> SlotProgress:
    """Return the progress with the statistics of the `elapsed_s` since the previous call, and start the next period."""
    capture.others.merge_reports()
    capture.update_shares(now.time)
    capture.statistics.update_rates(elapsed_s)
    for log in capture.logs.values():
        if unsaved := log.list_unsaved_ranges():
            capture.statistics.record_lag(*log.request.measure_lag(unsaved[0][0], now.tick))
    return build_progress(capture, now.time, now.tick or MAX_TICK, capture.statistics.take_lag(ring_depth_ticks))
