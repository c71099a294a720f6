"""Reports refused frames and gaps in the log, and corrects a clock that refuses every frame."""

import logging
from collections import Counter
from collections.abc import Mapping

from runctl.model.ticks import to_seconds
from runctl.ring.clock import RingClock

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 1.0
CHECKS_PER_REPORT = 10
MAX_REPORTED_NAME_COUNT = 8
_REMEDIES = {
    "overwritten_fragments": "fragments are overwritten before ring_depth_s if the declared rate is too low",
    "kernel_drops": "the kernel drops datagrams if the receiver lacks CPU time or net.core.rmem_max is too low",
    "unknown_frames": "unknown frames match the header of no source",
    "malformed_datagrams": "malformed datagrams do not have a whole number of frames",
}


class CounterMonitor:
    def __init__(self, clock: RingClock) -> None:
        self._clock = clock
        self._previous: Mapping[str, Mapping[str, int]] = {}
        self._unreported: dict[str, Counter[str]] = {}
        self._checks_until_report = self._refused_lead_ticks = 0

    def check_counters(self, counters: Mapping[str, Mapping[str, int]], refused_leads: Mapping[str, int]) -> None:
        """Call this every CHECK_INTERVAL_S, with each stream's or port's counters and each stream's refused lead."""
        total: Counter[str] = Counter()
        for name, values in counters.items():
            increases = Counter(values) - Counter(self._previous.get(name, values))
            total += increases
            if increases["late_frames"] or increases["early_frames"]:
                self._refused_lead_ticks = refused_leads[name]
            if faults := Counter({key: value for key, value in increases.items() if key != "accepted_frames"}):
                self._unreported[name] = self._unreported.get(name, Counter()) + faults
        self._previous = counters
        if not total["accepted_frames"] and total["late_frames"] + total["early_frames"]:
            self._correct_clock()
        self._checks_until_report -= 1
        if self._unreported and self._checks_until_report <= 0:
            self._report_faults()

    def _correct_clock(self) -> None:
        lead_ticks = self._clock.measure_wall_lead()
        if abs(self._refused_lead_ticks - lead_ticks) < abs(self._refused_lead_ticks) / 2:
            logger.warning(
                "every frame is refused, so the wall clock's step of %+.3f s applies", to_seconds(lead_ticks)
            )
            self._clock.adopt_wall_clock()

    def _report_faults(self) -> None:
        lines = [
            f"{name}: {', '.join(f'{key}={value}' for key, value in faults.items())}"
            for name, faults in self._unreported.items()
        ]
        if len(lines) > MAX_REPORTED_NAME_COUNT:
            lines[MAX_REPORTED_NAME_COUNT:] = [f"and {len(lines) - MAX_REPORTED_NAME_COUNT} more"]
        keys = {key for faults in self._unreported.values() for key in faults}
        lines += [remedy for key, remedy in _REMEDIES.items() if key in keys]
        if keys & {"late_frames", "early_frames"}:
            lead_s = to_seconds(self._refused_lead_ticks)
            lines.append(
                f"the last refused frame was {abs(lead_s):.3f} s {'ahead of' if lead_s > 0 else 'behind'} this "
                "machine's clock, so check that clock, utc_offset_s, tick_offset and latency_s"
            )
        logger.warning("since the last report, %s", "; ".join(lines))
        self._unreported, self._checks_until_report = {}, CHECKS_PER_REPORT
