"""Decides which ticks a late writer asks a proxy to transfer, and whether a process can be a proxy."""

import math

from runctl.model.ticks import Tick, TickRange, ceil_to_grid, clip_ranges, floor_to_grid, subtract_ranges, to_ticks
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.protocol.proxies import TransferTicks
from runctl.protocol.storage import Priority
from runctl.readout.core.claims import ProxyClaim
from runctl.readout.core.events import Instant
from runctl.readout.core.flow_control import FlowControl
from runctl.readout.core.groups import MAX_QUEUED_BYTES, MAX_READ_STEP_BYTES, MAX_READ_TICKS
from runctl.readout.core.log_capture import LogCapture
from runctl.readout.core.planner import ReadPlanner
from runctl.readout.core.slot import CapturedSlot
from runctl.readout.core.slot_table import SlotTable

# Ticks with less than this fraction of the ring as headroom are sent to this many proxies at once.
EXPIRING_FRACTION = 0.2
EXPIRING_PROXY_COUNT = 3
# Beyond the flush interval. A process whose own backlog or claims are older is no proxy.
MAX_PROXY_BACKLOG_S = 0.5
# A process that saves less than this fraction of the rate of its slots is slow.
MAX_SLOW_FRACTION = 0.25


def can_proxy(slots: SlotTable, planner: ReadPlanner, request: TransferTicks, now: float) -> bool:
    """A proxy's own slots must keep up. Like a standby, it exceeds its capacity only for low headroom."""
    captures = slots.captures.values()
    backlogs_s = [capture.backlog_s for capture in captures if capture.is_leading and not capture.is_blocked]
    if (
        max([planner.flow.measure_claim_duration(now), *backlogs_s])
        > MAX_PROXY_BACKLOG_S + slots.timing.flush_interval_s
    ):
        return False
    used_slots = {
        capture.spec.slot
        for capture in captures
        if capture.is_leading or capture.has_claims or capture.is_recently_read(now)
    }
    has_room = len({*used_slots, *planner.proxied_slots, request.slot}) <= slots.slot_capacity
    return has_room or (request.has_low_headroom and slots.slot_capacity > 0)


def is_process_slow(slots: SlotTable, flow: FlowControl, now: float) -> bool:
    """In an overload, claims are slow too, but the proxies could not replace what this process saves."""
    captures = slots.captures.values()
    saved_bytes_per_s = sum(sum(capture.statistics.bytes_per_s.values()) for capture in captures)
    required_bytes_per_s = sum(capture.estimate_rate() for capture in captures if capture.is_leading)
    has_slow_claims = flow.measure_claim_duration(now) > STALL_TIMEOUT_S
    return has_slow_claims and saved_bytes_per_s < MAX_SLOW_FRACTION * required_bytes_per_s


def find_proxy_claim(capture: CapturedSlot, slots: SlotTable, round_trip_ticks: int, now: Instant) -> ProxyClaim | None:
    """Return the next range for a proxy: dump data with little headroom, and otherwise the oldest.

    Each further claim of a range lasts twice as long, because over a slow link every reply is late.
    """
    capture.others.merge_reports()
    candidates = []
    for stream, log in capture.logs.items():
        if tick_range := _find_proxy_range(capture, log, slots, round_trip_ticks, now):
            has_low_headroom = tick_range[0] <= slots.get_urgent_tick(now.tick)
            is_urgent = has_low_headroom and log.request.get_priority(*tick_range) is Priority.DUMP
            candidates.append((not is_urgent, tick_range, stream))
    if not candidates:
        return None
    _, tick_range, stream = min(candidates)
    earlier_count = sum(
        claim.stream is stream and claim.tick_range[0] <= tick_range[0] < claim.tick_range[1]
        for claim in capture.proxy_claims
    )
    overdue_time = now.time + 2**earlier_count * STALL_TIMEOUT_S
    return ProxyClaim(capture.spec.slot, stream, tick_range, capture.lease.epoch, overdue_time)


def _find_proxy_range(
    capture: CapturedSlot, log: LogCapture, slots: SlotTable, round_trip_ticks: int, now: Instant
) -> TickRange | None:
    """Return the oldest range that has no claim which is likely to be saved soon.

    A refusal of ticks that are about to leave the ring would come too late. So several proxies get those, and no
    later ticks overtake them. That applies `round_trip_ticks` early, the delay until the next request.
    """
    stream, (depth_ticks, grid_ticks) = log.writer.stream, slots.ring
    newest_tick = floor_to_grid(now.tick - to_ticks(capture.frontend_latency_s + STALL_TIMEOUT_S / 2), grid_ticks)
    oldest_tick = floor_to_grid(newest_tick - depth_ticks, grid_ticks)
    if not (unsaved := clip_ranges(log.list_unsaved_ranges(capture.min_priority), oldest_tick, newest_tick)):
        return None
    claims = [
        claim.tick_range for claim in capture.proxy_claims if claim.stream is stream and now.time < claim.overdue_time
    ]
    expiring_tick = Tick(now.tick - round((1 - EXPIRING_FRACTION) * depth_ticks))
    if is_expiring := unsaved[0][0] < expiring_tick + round_trip_ticks:
        if sum(start <= unsaved[0][0] < end for start, end in claims) >= EXPIRING_PROXY_COUNT:
            return None
    else:
        claims += capture.others.list_claims(stream, now.tick, STALL_TIMEOUT_S)
        # A blocked writer's failed reads are repeated, so its claims can stay recent although none is ever saved.
        if not capture.is_blocked and capture.measure_claim_age(now.time) < STALL_TIMEOUT_S:
            claims += log.writer.list_queued_ranges() + log.list_read_ranges()
        if not (unsaved := subtract_ranges(unsaved, claims)):
            return None
    # A round trip of a slow process can take seconds, and each must gain on the ring.
    max_ticks, max_bytes = (
        (depth_ticks // 2, MAX_QUEUED_BYTES) if is_expiring else (MAX_READ_TICKS, MAX_READ_STEP_BYTES)
    )
    step_ticks = min(max_ticks, math.ceil(max_bytes / log.bytes_per_tick))
    first_tick = max(unsaved[0][0], now.tick - depth_ticks)
    end_tick = unsaved[-1 if is_expiring else 0][1]
    return unsaved[0][0], min(end_tick, ceil_to_grid(first_tick + step_ticks, grid_ticks))
