"""Every acknowledged alert's window is stored or is listed as a loss, judged from the clients' own records."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from runctl.model.blocks import LogId
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId
from runctl.model.spec import DumpSpec
from runctl.model.ticks import Tick, TickRange, merge_ranges, subtract_ranges, to_ticks
from runctl.sim.properties.evidence import CaptureEvidence

# How far the cluster's estimate of detector time may be from the generators' clock.
CLOCK_TOLERANCE_TICKS = to_ticks(0.5)


class AcknowledgedAlert(NamedTuple):
    """What a client knows of its alert."""

    id: str
    trigger_tick: Tick
    # The first attempt's.
    request_tick: Tick
    reply_tick: Tick
    # As given in the reply.
    window: TickRange


def iterate_alert_violations(
    evidence: CaptureEvidence,
    alerts: Iterable[AcknowledgedAlert],
    stored_ranges: Mapping[LogId, Sequence[TickRange]],
    exclusions: Mapping[SlotId, Sequence[TickRange]],
) -> Iterator[str]:
    """Each of `exclusions` lasts from the request to exclude its slot until the reply that includes it again."""
    for alert in alerts:
        missing_ranges = {}
        for slot in evidence.spec.slots:
            log = slot.slot, slot.dump_stream
            accounted = [*stored_ranges.get(log, ()), *((gap.start_tick, gap.end_tick) for gap in evidence.losses[log])]
            # An exclusion that is requested after the acknowledgement must wait for the dump.
            accounted += [
                (Tick(start_tick - CLOCK_TOLERANCE_TICKS), Tick(end_tick + CLOCK_TOLERANCE_TICKS))
                for start_tick, end_tick in exclusions.get(slot.slot, ())
                if start_tick < alert.reply_tick
            ]
            if missing := subtract_ranges(_list_required_ranges(alert, evidence.spec.dump), accounted):
                missing_ranges[slot.slot] = missing
        if missing_ranges:
            ticks = merge_ranges(part for missing in missing_ranges.values() for part in missing)
            yield (
                f"alert {alert.id} was acknowledged with window={alert.window}, but ticks {ticks} of slots "
                f"{format_slots(missing_ranges)} are neither stored nor listed as lost"
            )


def _list_required_ranges(alert: AcknowledgedAlert, dump: DumpSpec) -> list[TickRange]:
    """A wrong clock also shifts the reply's window, so the client's own times give a second one."""
    start_tick = alert.trigger_tick - to_ticks(dump.pretrigger_s) + CLOCK_TOLERANCE_TICKS
    stop_tick = alert.request_tick + to_ticks(dump.duration_s) - CLOCK_TOLERANCE_TICKS
    return [alert.window, (Tick(start_tick), Tick(stop_tick))]
