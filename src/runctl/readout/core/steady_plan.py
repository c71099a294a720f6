"""The admission and the groups of one pass, for the following polls to reuse.

A writer that keeps up reaches the same decisions in each flush, and with cold caches they cost more than its messages
do. So a pass that finds no backlog and no slot to share leaves a plan. A poll then only checks that each group has
saved its previous read, and reads on. The planner discards the plan at any event that could change those decisions, and
after PLAN_LIFETIME_S. A plan decides only what is read: each log's own ledger decides what is queued and saved.
"""

from collections.abc import Collection

from runctl.model.ticks import MAX_TICK, Tick, to_ticks
from runctl.model.timing import JITTER_S
from runctl.protocol.leases import CaptureState
from runctl.readout.core.claims import HELP_DELAY_S, ReadCandidate, ReadStep
from runctl.readout.core.events import Instant
from runctl.readout.core.groups import LogGroup, build_candidate, measure_lag
from runctl.readout.core.slot import Admission, CapturedSlot
from runctl.readout.core.slot_table import SlotTable

# While a plan lasts, a standby hears of a backlog only from the owner itself.
PLAN_LIFETIME_S = 1.0


def is_slot_steady(capture: CapturedSlot, max_age_s: float, now: float) -> bool:
    """Return whether one writer saves the slot, and has left no tick unsaved for `max_age_s` beyond its reports."""
    others = capture.others
    if capture.state is not CaptureState.CAPTURING or capture.admission is Admission.REFUSED:
        return False
    if others.is_preceded:
        is_helping = capture.is_saving or others.max_backlog_s >= HELP_DELAY_S
        return not is_helping and capture.backlog_s < max_age_s + others.report_interval_s
    if others.reports or capture.proxy_claims or now < capture.read_resume_time or capture.backlog_s >= max_age_s:
        return False
    return not any(writer.resave_ranges or writer.refused for writer in capture.writers.values())


class SteadyPlan:
    def __init__(self, slots: SlotTable, groups: Collection[LogGroup], step: ReadStep, now: float) -> None:
        """`groups` are those that this writer leads."""
        self._slots = slots
        self._groups = groups
        self._step = step
        self.expiry_time = now + PLAN_LIFETIME_S - JITTER_S
        self.logs = [log for group in groups for log in group.members]
        # No leading log has an earlier unsaved tick.
        self.oldest_tick = min([group.unsaved_ranges[0][0] for group in groups], default=MAX_TICK)

    def list_candidates(self, now: Instant) -> list[ReadCandidate] | None:
        """Record the lag of each group, and return its next read. Return None if a full pass must decide."""
        slots, candidates, oldest_tick = self._slots, [], MAX_TICK
        flush_ticks = to_ticks(slots.timing.flush_interval_s)
        for group in self._groups:
            unsaved = group.log.list_unsaved_ranges()
            min_tick = Tick(
                now.tick - 2 * flush_ticks - slots.ring.grid_ticks - to_ticks(group.capture.frontend_latency_s)
            )
            if not unsaved or not min_tick <= unsaved[0][0] <= now.tick < unsaved[0][1] - flush_ticks:
                return None
            lag, group.bytes_per_tick = measure_lag(group.log, unsaved[0][0], slots, now.tick), 0.0
            for log in group.members:
                others = slots.captures[log.writer.slot].others
                if others.reports or log.reads or log.writer.queue or log.list_unsaved_ranges() != unsaved:
                    return None
                log.record_pass(lag)
                group.bytes_per_tick += log.bytes_per_tick
            candidates.append(build_candidate(group, unsaved[0], slots, self._step, now.tick))
            oldest_tick = min(oldest_tick, unsaved[0][0])
        self.oldest_tick = oldest_tick
        return candidates
