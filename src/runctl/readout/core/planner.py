"""Plans the ring reads of one process: one request per front-end per flush, and more for a backlog.

Each pass divides the capacity (`admission`), collects what each group of logs could read (`groups`), lets
`flow_control` choose among that, and starts the requests (`ring_reads`). A poll is a pass at the flush interval.
While the process keeps up, most polls reuse the groups of an earlier one (`steady_plan`).
"""

import math
from collections import defaultdict
from collections.abc import Mapping

from runctl.frontend.status import FrontendStatus
from runctl.log.decisions import DecisionRecord
from runctl.log.node_monitor import PROBE_INTERVAL_S
from runctl.log.replication import BatchRouter
from runctl.model.identifiers import Address, SlotId, Stream
from runctl.model.ticks import MAX_TICK, Tick, to_seconds
from runctl.model.timing import DORMANT_INTERVAL_S, IDLE_INTERVAL_S, JITTER_S, MIN_TIMER_DELAY_S
from runctl.protocol.frontend import RingData
from runctl.protocol.history import DecisionKind
from runctl.protocol.storage import Priority
from runctl.readout.core.actions import Action, MonitorFrontends
from runctl.readout.core.admission import CapacityDivider
from runctl.readout.core.claims import HELP_DELAY_S, BacklogHistory, ReadCandidate, TakeoverTimeouts, select_help
from runctl.readout.core.events import Instant, ReadFinished
from runctl.readout.core.flow_control import FlowControl
from runctl.readout.core.groups import LogGroup, find_candidate, form_groups
from runctl.readout.core.log_capture import LogCapture
from runctl.readout.core.phase import FlushPhase
from runctl.readout.core.ring_reads import MIN_STRIPED_REPLY_BYTES, FrontendReader
from runctl.readout.core.slot import CapturedSlot
from runctl.readout.core.slot_table import SlotTable
from runctl.readout.core.steady_plan import SteadyPlan, is_slot_steady

# An idle standby checks this often that its owner misses nothing.
STANDBY_CHECK_INTERVAL_S = 0.5
# A front-end of only dormant slots is probed this often, which also keeps its connection from pinging.
DORMANT_PROBE_INTERVAL_S = 6.0
# For a slot that no other writer is saving, there is nobody to compare with.
UNSHARED_TIMEOUTS = TakeoverTimeouts(0.0, 0.0)
# No triggered data is read while a dump has less than this fraction of the ring as headroom. Lower values let
# the dump use up its headroom (journal/triggered-capture.md).
DUMP_HEADROOM_FRACTION = 0.5


class ReadPlanner:
    """Call `run_pass` at `deadline`."""

    def __init__(
        self, outbox: list[Action], decisions: DecisionRecord, slots: SlotTable, router: BatchRouter, phase: FlushPhase
    ) -> None:
        self._outbox = outbox
        self._decisions = decisions
        self._slots = slots
        self._router = router
        self._window = router.window
        self._phase = phase
        # The latest poll has scheduled the next one for this monotonic time plus a multiple of its interval.
        self.phase_s = phase.process_phase_s
        self.flow = FlowControl(slots, router)
        self.capacity = CapacityDivider(slots)
        self.readers: dict[Address, FrontendReader] = {}
        self._backlog_history = BacklogHistory()
        # Until the next poll, only backlogs are read, so that the other logs keep one batch per flush.
        self._poll_time = math.inf
        self._is_pass_requested = False
        self._standby_check_time = -math.inf
        # The slots of the transfers that this process is making as a proxy.
        self.proxied_slots: frozenset[SlotId] = frozenset()
        # At the latest poll, no slot had requested ticks left to save, then or later.
        self.is_idle = False
        self._plan: SteadyPlan | None = None
        # No other log has a backlog, or a read that could leave one.
        self._active_logs: list[LogCapture] = []

    @property
    def deadline(self) -> float:
        return -math.inf if self._is_pass_requested else self._poll_time

    @property
    def is_reading(self) -> bool:
        return any(reader.is_reading for reader in self.readers.values() if reader.requests)

    @property
    def is_steady(self) -> bool:
        """Whether each slot had one writer and no backlog at the latest pass, and no event has changed that."""
        return self._plan is not None

    def is_full_pass_due(self, now: float) -> bool:
        return self._is_pass_requested or (self._poll_time <= now and not (self._plan and now < self._plan.expiry_time))

    def discard_plan(self) -> None:
        self._plan = None

    def get_status(self, capture: CapturedSlot) -> FrontendStatus:
        return self.readers[capture.spec.frontend].status

    def index_frontends(self) -> None:
        """Call this after slots have been taken or dropped."""
        by_frontend = self._slots.captures_by_frontend
        for address in by_frontend:
            if address not in self.readers:
                self.readers[address] = FrontendReader(address, self._slots)
        specs = {address: [capture.spec for capture in captures] for address, captures in by_frontend.items()}
        self._outbox.append(MonitorFrontends(specs))

    def set_statuses(self, statuses: Mapping[Address, FrontendStatus]) -> None:
        for address, status in statuses.items():
            self.readers[address].set_status(status)

    def set_proxied_slots(self, slots: frozenset[SlotId]) -> None:
        self.proxied_slots = slots

    def request_poll(self, time: float = -math.inf) -> None:
        if time < self._poll_time:
            self._poll_time, self._plan = time, None

    def request_full_poll(self) -> None:
        """Poll at once, the slots of an idle standby too."""
        self._standby_check_time = -math.inf
        self.request_poll()

    def continue_backlogs(self) -> None:
        for log in self._active_logs:
            if log.backlog_tick:
                self._is_pass_requested = True

    def run_pass(self, now: Instant) -> bool:
        """Return whether a read has started for a slot that another writer is saving too."""
        if self._plan and not self.is_full_pass_due(now.time):
            self._repeat_plan(self._plan, now)
            return False
        self._is_pass_requested, self._plan, captures = False, None, self._slots.captures.values()
        if is_poll := now.time + MIN_TIMER_DELAY_S >= self._poll_time:
            self.is_idle = all(capture.is_idle and not self.get_status(capture).is_suspected for capture in captures)
            self._schedule_poll(now)
        previous_check_time = self._standby_check_time
        if checks_standbys := is_poll and now.time - previous_check_time > STANDBY_CHECK_INTERVAL_S - JITTER_S:
            self._standby_check_time = now.time
        unused_slot_count = self.capacity.admit_slots(self._window.latency_s, now.time)
        spare_slot_count = max(0, unused_slot_count - len(self.proxied_slots))
        stalled_slots = self.flow.find_stalled_slots(now.time)
        groups = self._collect_groups(is_poll, checks_standbys, stalled_slots, now.time)
        candidates = self._limit_help(self._collect_candidates(groups, now), spare_slot_count, now.time)
        candidates = self._defer_triggered_reads(candidates, now.tick)
        for candidate in candidates:
            for slot in candidate.slots:
                self._slots.captures[slot].logs[candidate.stream].set_backlog(candidate.start_tick)
        self._active_logs = [log for each in captures for log in each.logs.values() if log.backlog_tick or log.reads]
        is_shared = self._start_requests(self._grant_candidates(candidates, stalled_slots, now.time), is_poll, now)
        # Directly after a new schedule, it is too early to see whether the owners follow it.
        if checks_standbys and previous_check_time > -math.inf and self._can_keep_plan(stalled_slots, now.time):
            leading_groups = [group for group in groups if not group.capture.others.is_preceded]
            self._plan = SteadyPlan(self._slots, leading_groups, self.flow.read_step, now.time)
            self._active_logs += [log for log in self._plan.logs if log not in self._active_logs]
        return is_shared

    def finish_request(self, event: ReadFinished, now: Instant) -> None:
        reader, data = self.readers[event.request.frontend], event.data
        has_other_outages = event.status.outages != reader.status.outages
        reader.set_status(event.status)
        request = reader.finish_request(event.request.connection_index, data, now.time)
        if has_other_outages:
            for capture in reader.captures:
                capture.update_evidence(reader.status, now.tick, self._slots.ring)
        if not self._plan or self._plan.oldest_tick < reader.status.expired_tick:
            self._record_overruns(reader, now)
        if data:
            end_ticks = [read.tick_range[1] for _, _, read in request.reads if read.tick_range[1] > data.newest_tick]
            if end_ticks:
                self._await_window_end(min(end_ticks), data, now.time)
            self.continue_backlogs()

    def _can_keep_plan(self, stalled_slots: set[SlotId], now: float) -> bool:
        if self.is_idle or self.flow.is_bulk or stalled_slots or self.proxied_slots:
            return False
        max_age_s = HELP_DELAY_S + self._slots.timing.flush_interval_s
        return all(is_slot_steady(capture, max_age_s, now) for capture in self._slots.captures.values())

    def _repeat_plan(self, plan: SteadyPlan, now: Instant) -> None:
        """If `plan` no longer applies, the poll stays due, so that the full pass gets the peers' latest messages."""
        candidates, grants = plan.list_candidates(now), defaultdict(list)
        for candidate in candidates or ():
            grants[self._slots.captures[candidate.slots[0]].spec.frontend].append(candidate)
        if candidates is None or any(self.readers[address].requests for address in grants):
            self._plan = None
        else:
            self._schedule_poll(now)
            self._start_requests(grants, True, now)

    def _schedule_poll(self, now: Instant) -> None:
        flush_interval_s = self._slots.timing.flush_interval_s
        if self.is_idle or self.flow.is_bulk:
            self.phase_s = self._phase.process_phase_s
        else:
            self.phase_s = self._phase.compute_shared_phase(flush_interval_s, self._slots.ring.grid_ticks, now)
        interval_s = IDLE_INTERVAL_S if self.is_idle else flush_interval_s
        earliest_time = now.time + MIN_TIMER_DELAY_S
        self._poll_time = (
            earliest_time + (self.phase_s - earliest_time) % interval_s if self._slots.captures else math.inf
        )

    def _collect_groups(
        self, is_poll: bool, checks_standbys: bool, stalled_slots: set[SlotId], now: float
    ) -> list[LogGroup]:
        groups = []
        for reader in self.readers.values():
            logs = [
                (capture, log)
                for capture in reader.captures
                for log in _prepare_logs(capture, checks_standbys or (is_poll and _needs_poll(capture)), now)
            ]
            for capture, log in logs:
                if capture.min_priority is not Priority.RUN or log.writer.refused:
                    capture.apply_min_priority(log, self._slots.ring.depth_ticks, now)
                    self._router.request_flush()
            groups += form_groups(logs, stalled_slots, now)
        return groups

    def _collect_candidates(self, groups: list[LogGroup], now: Instant) -> list[ReadCandidate]:
        process_timeouts, candidates = None, []
        for group in groups:
            capture, timeouts = group.capture, UNSHARED_TIMEOUTS
            reader = self.readers[capture.spec.frontend]
            if capture.others.reports or capture.others.is_preceded:
                process_timeouts = process_timeouts or self.flow.measure_timeouts(now.time)
                timeouts = TakeoverTimeouts(
                    process_timeouts.help_delay_s + reader.lag_s, process_timeouts.claim_timeout_s
                )
            if extra_s := _get_extra_delay(capture):
                timeouts = TakeoverTimeouts(timeouts.help_delay_s + extra_s, timeouts.claim_timeout_s + extra_s)
            step = self.flow.read_step if capture.is_leading and not capture.is_blocked else self.flow.min_read_step
            if candidate := find_candidate(group, self._slots, timeouts, step, reader.status.expired_tick, now):
                candidates.append(candidate)
        return candidates

    def _defer_triggered_reads(self, candidates: list[ReadCandidate], present_tick: Tick) -> list[ReadCandidate]:
        """Omit the triggered data of `candidates` while a dump is behind, even if that data then leaves the ring.

        The order of the grants would not suffice. Ticks with low headroom are read in any case, and storage nodes,
        helpers and proxies all take the oldest ticks first.
        """
        others = [candidate for candidate in candidates if candidate.stream is not Stream.TRIGGERED]
        min_tick = present_tick - (1 - DUMP_HEADROOM_FRACTION) * self._slots.ring.depth_ticks
        if len(others) < len(candidates):
            for candidate in others:
                capture = self._slots.captures[candidate.slots[0]]
                if candidate.start_tick < min_tick and not capture.is_blocked:
                    request = capture.logs[candidate.stream].request
                    if request.get_priority(candidate.start_tick, candidate.end_tick) is Priority.DUMP:
                        return others
        return candidates

    def _limit_help(self, candidates: list[ReadCandidate], spare_slot_count: int, now: float) -> list[ReadCandidate]:
        """Return the process's own `candidates`, and those of the others with which it helps."""
        if not (others := [candidate for candidate in candidates if candidate.is_help]):
            return candidates
        captures, own = self._slots.captures, [candidate for candidate in candidates if not candidate.is_help]
        own_ticks = [
            candidate.start_tick
            for candidate in own
            if candidate.stream is not Stream.TRIGGERED and not captures[candidate.slots[0]].is_blocked
        ]
        helped_slots = [
            slot
            for slot, capture in captures.items()
            if capture.others.is_preceded and (capture.is_recently_read(now) or capture.has_claims)
        ]
        passed_tick = self._backlog_history.find_oldest_tick(now)
        others = [candidate for candidate in others if candidate.start_tick < passed_tick]
        return own + select_help(others, min(own_ticks, default=MAX_TICK), helped_slots, spare_slot_count)

    def _grant_candidates(
        self, candidates: list[ReadCandidate], stalled_slots: set[SlotId], now: float
    ) -> Mapping[Address, list[ReadCandidate]]:
        """Return the reads to start, by front-end.

        A read that only waits for a connection keeps its part of the window. Otherwise that would go to later ticks of
        another front-end, whose slot would get seconds ahead while this one overruns.
        """
        grants: defaultdict[Address, list[ReadCandidate]] = defaultdict(list)
        free = {address for address, reader in self.readers.items() if reader.find_free_connection() is not None}
        if not candidates:
            return grants
        captures = self._slots.captures
        hung = {captures[slot].spec.frontend for slot in stalled_slots} - free
        readable = [candidate for candidate in candidates if captures[candidate.slots[0]].spec.frontend not in hung]
        for grant in self.flow.select_grants(readable, stalled_slots, now):
            if (address := captures[grant.slots[0]].spec.frontend) in free:
                grants[address].append(grant)
        return grants

    def _start_requests(self, grants: Mapping[Address, list[ReadCandidate]], is_poll: bool, now: Instant) -> bool:
        """Return whether another writer is saving any of the slots of `grants`."""
        is_shared = False
        for address, reader in self.readers.items():
            if address in grants or (is_poll and _needs_probe(reader, now.time)):
                is_shared |= self._start_request(reader, reader.select_reply_grants(grants.get(address, [])), now)
        return is_shared

    def _start_request(self, reader: FrontendReader, grants: list[ReadCandidate], now: Instant) -> bool:
        self._outbox.append(reader.start_request(grants, self._window.get_size(now.time), now))
        # No tick before the reads may lack its reason when the front-end's return is reported.
        if reader.status.is_down:
            self._record_overruns(reader, now)
        is_shared = False
        for grant in grants:
            capture = self._slots.captures[grant.slots[0]]
            is_shared |= bool(capture.others.reports)
            if grant.is_help:
                self._decisions.add_decision(DecisionKind.HELPED, capture.spec.slot, grant.stream, now.time)
            elif grant.end_tick < now.tick and not capture.is_blocked:
                self._backlog_history.record_backlog(grant.start_tick, now.time)
        if sum([grant.byte_count for grant in grants]) >= MIN_STRIPED_REPLY_BYTES:
            self.continue_backlogs()
        return is_shared

    def _await_window_end(self, end_tick: Tick, data: RingData, now: float) -> None:
        """The end of a window is read as soon as it exists, because `run stop` waits for it."""
        remaining_s = to_seconds(end_tick + (data.max_latency_ticks or 0) - data.present_tick)
        self.request_poll(now + max(0.0, remaining_s) + 2 * MIN_TIMER_DELAY_S)

    def _record_overruns(self, reader: FrontendReader, now: Instant) -> None:
        expired_tick = reader.status.expired_tick
        for capture in reader.captures:
            if capture.has_expired_ticks(expired_tick):
                capture.update_evidence(reader.status, now.tick, self._slots.ring)
                for loss in capture.record_overruns(expired_tick):
                    self._decisions.add_decision(DecisionKind.LOSS_RECORDED, capture.spec.slot, loss.reason, now.time)


def _get_extra_delay(capture: CapturedSlot) -> float:
    """No writer helps with ticks that it has yet to hear of, and a dormant one lets the standby help first."""
    is_waiting = capture.is_dormant and capture.others.max_backlog_s < DORMANT_INTERVAL_S
    return max(capture.others.report_interval_s, DORMANT_INTERVAL_S if is_waiting else 0.0)


def _needs_poll(capture: CapturedSlot) -> bool:
    return capture.is_saving or capture.others.max_backlog_s >= HELP_DELAY_S


def _prepare_logs(capture: CapturedSlot, is_polled: bool, now: float) -> list[LogCapture]:
    """Return the logs of `capture` that this pass looks at, with what the other writers have reported merged in."""
    logs = [log for log in capture.logs.values() if is_polled or log.backlog_tick]
    if logs:
        capture.others.merge_reports()
    for log in logs:
        if log.writer.peer_tick_count:
            capture.update_shares(now)
    return logs


def _needs_probe(reader: FrontendReader, now: float) -> bool:
    """A request without reads still shows the front-end's clock and faults."""
    if reader.requests or not (captures := reader.captures):
        return False
    interval_s = DORMANT_PROBE_INTERVAL_S
    for capture in captures:
        if not capture.others.is_preceded:
            return True
        if not capture.is_dormant:
            interval_s = PROBE_INTERVAL_S
    return now - reader.status.reply_time >= interval_s
