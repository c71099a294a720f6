"""Once a slot has been stalled or overrunning for 3 s, no status is `healthy` or `at_risk`, and no run starts."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from runctl.model.gaps import GapReason
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId
from runctl.model.ticks import Tick, TickRange, clip_ranges, merge_ranges, subtract_ranges, to_seconds, to_ticks
from runctl.sim.properties.evidence import CaptureEvidence, select_first_events

DETECTION_LIMIT_TICKS = to_ticks(3.0)
# A slot that is too slow alternates between saves and losses. Losses that are at most this far apart are one overrun.
MAX_OVERRUN_INTERVAL_TICKS = to_ticks(1.0)


class HealthClaim(NamedTuple):
    """A reply that is true only if `slots` were being saved at some instant between the request and the reply."""

    description: str
    slots: Collection[SlotId]
    request_tick: Tick
    reply_tick: Tick


class Outage(NamedTuple):
    slot: SlotId
    start_tick: Tick
    end_tick: Tick


def list_outages(evidence: CaptureEvidence, exclusions: Mapping[SlotId, Sequence[TickRange]]) -> list[Outage]:
    """Return the intervals of over 3 s in which an included slot was stalled or overrunning.

    A slot is stalled while requested ticks are due and it saves none. It overruns while they leave the ring unsaved.
    """
    due: defaultdict[SlotId, list[TickRange]] = defaultdict(list)
    save_instants: defaultdict[SlotId, list[TickRange]] = defaultdict(list)
    overruns: defaultdict[SlotId, list[TickRange]] = defaultdict(list)
    for save in evidence.iterate_saves():
        due[save.slot].append((save.due_tick, save.save_tick))
        save_instants[save.slot].append((save.save_tick, Tick(save.save_tick + 1)))
    ring_depth_ticks = to_ticks(evidence.spec.ring_depth_s)
    for slot, reason, request_tick, (start_tick, end_tick) in _iterate_unsaved_ranges(evidence):
        due_tick = max(start_tick, request_tick)
        if reason is GapReason.RING_OVERRUN:
            start_tick, end_tick = Tick(start_tick + ring_depth_ticks), Tick(end_tick + ring_depth_ticks)
            overruns[slot].append((max(start_tick, due_tick), end_tick))
        due[slot].append((due_tick, end_tick))
    return [
        Outage(slot, start_tick, end_tick)
        for slot in sorted(due)
        for start_tick, end_tick in subtract_ranges(
            [*subtract_ranges(due[slot], save_instants[slot]), *_join_overruns(overruns[slot])],
            exclusions.get(slot, ()),
        )
        if end_tick - start_tick > DETECTION_LIMIT_TICKS
    ]


def iterate_health_violations(outages: Sequence[Outage], claims: Iterable[HealthClaim]) -> Iterator[str]:
    for claim in claims:
        if hidden := [
            outage
            for outage in outages
            if outage.start_tick + DETECTION_LIMIT_TICKS < claim.request_tick
            and claim.reply_tick < outage.end_tick
            and outage.slot in claim.slots
        ]:
            duration_s = to_seconds(claim.request_tick - min(outage.start_tick for outage in hidden))
            yield (
                f"{claim.description} at tick={claim.request_tick}, although slots "
                f"{format_slots(outage.slot for outage in hidden)} were stalled or overrunning for {duration_s:.2f} s"
            )


def _iterate_unsaved_ranges(evidence: CaptureEvidence) -> Iterator[tuple[SlotId, GapReason, Tick, TickRange]]:
    """Yield the losses that were requested in time and never saved, each with the tick of its first request."""
    for log, gaps in evidence.losses.items():
        for request in select_first_events(evidence.requests[log]):
            for gap in gaps:
                if gap.reason not in (GapReason.ALERT_LATE, GapReason.STORAGE_LOST):
                    for part in clip_ranges([request[:2]], gap.start_tick, gap.end_tick):
                        yield log[0], gap.reason, request.event_tick, part


def _join_overruns(overruns: Iterable[TickRange]) -> list[TickRange]:
    extended = merge_ranges((start, Tick(end + MAX_OVERRUN_INTERVAL_TICKS)) for start, end in merge_ranges(overruns))
    return [(start, Tick(end - MAX_OVERRUN_INTERVAL_TICKS)) for start, end in extended]
