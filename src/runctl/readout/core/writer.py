"""The decision core of a readout process: events and time in, actions out, under one timer.

An event updates the state, and marks the work that it makes necessary: a pass over the logs, a flush, or reports to the
other writers. That work runs at the next `TimerExpired`, so events that arrive together share it. The parts of the core
put their actions into one outbox, and learn of each other only through this module.
"""

import logging
import math
from collections.abc import Container
from typing import assert_never

from runctl.log.batches import Batch
from runctl.log.decisions import DecisionRecord
from runctl.log.replication import BatchRouter
from runctl.log.storage_messages import AppendFinished, NodeConnectionChanged, ProbeFinished, StorageEvent
from runctl.model.identifiers import Epoch, SlotId
from runctl.model.leases import Writer
from runctl.model.ticks import to_seconds
from runctl.model.timing import JITTER_S, Timing
from runctl.protocol.history import DecisionKind
from runctl.protocol.leases import ReportProgress
from runctl.readout.core import events
from runctl.readout.core.actions import Action, ExpediteProgress, SendProgress, TraceSave
from runctl.readout.core.episodes import EpisodeRecorder
from runctl.readout.core.events import Event, Instant
from runctl.readout.core.peer_reports import PeerReporter
from runctl.readout.core.peer_tracker import PeerTracker
from runctl.readout.core.phase import FlushPhase
from runctl.readout.core.planner import ReadPlanner
from runctl.readout.core.progress import has_controller_progress, take_controller_progress
from runctl.readout.core.slot import Admission
from runctl.readout.core.slot_table import SlotTable
from runctl.readout.core.steadiness import SteadinessMonitor

logger = logging.getLogger(__name__)

# How long one front-end's data waits for the others', so that they share an append.
FLUSH_COALESCING_S = 0.005
# Any other event discards the planner's steady plan. These do so only if they change a slot's state or its leader.
STEADY_EVENT_TYPES = frozenset(
    {
        events.TimerExpired,
        events.HeartbeatsReceived,
        events.ReadFinished,
        events.FrontendsObserved,
        events.ProgressDue,
        events.ControllersAnswered,
        AppendFinished,
        ProbeFinished,
    }
)


class WriterCore:
    """Only `handle_event` changes it. Its parts are public so that others can read them."""

    def __init__(
        self, writer: Writer, timing: Timing, local_nodes: Container[str], phase: FlushPhase, now: float
    ) -> None:
        """`local_nodes` names the nodes on this process's server."""
        self._outbox: list[Action] = []
        self.decisions = DecisionRecord()
        self.episodes = EpisodeRecorder(self.decisions, now)
        self.slots = SlotTable(writer, timing, self.decisions)
        self.router = BatchRouter(self._outbox, self.decisions, local_nodes)
        self.planner = ReadPlanner(self._outbox, self.decisions, self.slots, self.router, phase)
        self.peers = PeerTracker(self._outbox, self.decisions, self.slots, self.router.jitter)
        self.reporter = PeerReporter(self._outbox, self.slots)
        self._steadiness = SteadinessMonitor(self.slots)
        # When the data that has been read goes to storage, and when the controllers last got a report.
        self._flush_time, self._progress_time = math.inf, now

    @property
    def deadline(self) -> float:
        """The time of the next `TimerExpired`. It can be in the past, or infinite."""
        return min(
            self.planner.deadline,
            self._flush_time,
            self.router.deadline,
            self.peers.deadline,
            self.reporter.deadline,
        )

    def needs_inputs(self, now: float) -> bool:
        """Return whether a `TimerExpired` at `now` needs the polled reports, and the status of down front-ends."""
        return self.planner.is_full_pass_due(now) or self.peers.deadline <= now

    def handle_event(self, event: Event, now: Instant) -> list[Action]:
        if type(event) not in STEADY_EVENT_TYPES:
            self.planner.discard_plan()
        match event:
            case events.TimerExpired():
                self._run_due_work(now)
                if self._steadiness.take_change(now.time):
                    self._outbox.append(ExpediteProgress())
            case AppendFinished() | ProbeFinished() | NodeConnectionChanged():
                self._handle_storage_event(event, now)
            case events.ReadFinished():
                self._finish_read(event, now)
            case events.HeartbeatsReceived(heartbeats):
                for heartbeat, age_s in heartbeats:
                    self.peers.apply_heartbeat(heartbeat, age_s, now.time)
            case events.PeerReported(report, age_s):
                self.peers.apply_report(report, age_s, now.time)
            case events.FrontendsObserved(statuses):
                self.planner.set_statuses(statuses)
            case events.ProgressDue():
                self._send_progress(event, now)
            case events.ControllersAnswered():
                self._apply_controller_answers(event)
            case events.DesiredStateChanged():
                self._set_desired_state(event, now)
            case events.PeerReportFetched(report):
                self.peers.apply_fetched_report(report, now.time)
            case events.PeerExited(node):
                self.peers.record_exit(node, now.time)
            case events.PeerConnectionChanged(node, is_connected):
                self.reporter.set_connected(node, is_connected)
            case events.HeartbeatsConfirmed(node):
                self.reporter.confirm_heartbeats(node)
            case events.TimerDelayed(delay_s):
                self.episodes.record_stall(delay_s, now.time)
            case events.WakeRequested(node):
                self.reporter.record_wake(node, now.time)
            case events.RepetitionRequested(node, slots):
                self.reporter.repeat_progress(node, slots)
            case events.LossesRestored(losses):
                for slot, stream, loss in losses:
                    self.slots.captures[slot].writers[stream].add_losses([loss])
            case events.ProxyAsked(claim):
                self.slots.captures[claim.slot].add_proxy_claim(claim)
            case events.ProxyAnswered():
                self._apply_proxy_answer(event, now.time)
            case events.ReadsPaused(slots, resume_time):
                for slot in self.slots.captures.keys() & slots:
                    self.slots.captures[slot].pause_reads(resume_time)
            case events.ProxiedSlotsChanged(proxied_slots):
                self.planner.set_proxied_slots(proxied_slots)
            case _:
                assert_never(event)
        actions = self._outbox.copy()
        self._outbox.clear()
        return actions

    def _run_due_work(self, now: Instant) -> None:
        """Each step can make a later one due."""
        self.peers.check_deadlines(now.time)
        if self.peers.take_poll_request():
            self.planner.request_poll()
        # A report that followed the pass would claim its reads, although a steady one returns within milliseconds.
        if self.reporter.deadline <= now.time:
            self.reporter.send_reports(now)
        if self.planner.deadline <= now.time:
            # The flush tells the other writers which ticks this one has taken.
            if self.planner.run_pass(now):
                self._request_flush(now.time)
            self.peers.set_idle(self.planner.is_idle, now.time)
            self.reporter.set_idle(self.planner.is_idle)
        self._send_due_messages(now)

    def _send_steady_messages(self, now: Instant) -> None:
        """In a steady flush, no further reply will share the work, so it does not wait for the timer."""
        if self.planner.is_steady and not self.router.monitor.appends and self.planner.deadline > now.time:
            self._send_due_messages(now)

    def _send_due_messages(self, now: Instant) -> None:
        if self._flush_time <= now.time:
            self._flush_time = math.inf
            self.router.request_flush()
            # Writers that share a backlog must know what the other has taken: at once, unless CPU time is short.
            if not self.planner.is_steady and any(capture.is_shared for capture in self.slots.captures.values()):
                self.reporter.refresh_report(self.router.jitter.get_allowance(now.time) - JITTER_S, now.time)
        if self.router.deadline <= now.time:
            self.router.run_due_work(now.time, self.slots.get_urgent_tick(now.tick))
        if self.reporter.deadline <= now.time:
            self.reporter.send_reports(now)

    def _request_flush(self, now: float) -> None:
        self._flush_time = min(self._flush_time, now + FLUSH_COALESCING_S if self.planner.is_reading else now)

    def _set_desired_state(self, event: events.DesiredStateChanged, now: Instant) -> None:
        self.slots.set_timing(event.timing)
        self.router.jitter.set_min_allowance(event.timing.jitter_s)
        self.slots.set_terms(event.assignment, event.schedule, now.time)
        has_news = False
        for slot in event.assignment.slots:
            previous = self.slots.captures.get(slot.spec.slot)
            has_new_lease = self.slots.take_slot(slot, now.time)
            capture, has_news = self.slots.captures[slot.spec.slot], has_news or has_new_lease
            if has_new_lease:
                logger.info(
                    "slot=%d has role=%s with epoch=%d", slot.spec.slot, capture.lease.role, capture.lease.epoch
                )
            if capture is not previous:
                self.peers.await_owner(capture, slot, now.time)
        for capture in self.slots.captures.values():
            stop_ticks = capture.list_saved_stop_ticks()
            self.slots.apply_schedule(capture)
            # A flush can pass a run's stop tick while that schedule is on its way. No later save would report it.
            has_news |= not capture.others.is_preceded and bool(capture.list_saved_stop_ticks() - stop_ticks)
        if has_news:
            self._outbox.append(ExpediteProgress())
        self.slots.release_omitted_slots(now.time)
        self._index_slots(now.time)
        self._refresh_states(now)
        self.peers.wake_needed_peers(now.time)
        self.planner.request_full_poll()

    def _index_slots(self, now: float) -> None:
        self.slots.index_captures()
        self.planner.discard_plan()
        self.planner.index_frontends()
        writers = [writer for capture in self.slots.captures.values() for writer in capture.writers.values()]
        self.router.set_writers(writers, self.slots.addresses, self.slots.rows_by_rack, now)
        self.reporter.index_peers()

    def _drop_stale_lease(self, slot: SlotId, epoch: Epoch, now: float) -> None:
        if self.slots.drop_stale_lease(slot, epoch, now):
            logger.warning(
                "slot=%d epoch=%d stands down: storage rejected a write because of its stale epoch", slot, epoch
            )
            self._index_slots(now)

    def _refresh_states(self, now: Instant) -> None:
        nodeset_states, has_changed = self.router.monitor.assess_nodesets(), False
        for slot, capture in self.slots.captures.items():
            status = self.planner.get_status(capture)
            if capture.update_state(nodeset_states[capture.lease.nodeset], status):
                has_changed = True
                self.decisions.add_decision(DecisionKind.STATE_CHANGED, slot, capture.state, now.time)
            capture.update_evidence(status, now.tick, self.slots.ring)
        if has_changed:
            self.planner.discard_plan()
            # Between runs, a standby would otherwise go on for up to two seconds without testing the front-end.
            self.reporter.request_report()
            self._outbox.append(ExpediteProgress())

    def _finish_read(self, event: events.ReadFinished, now: Instant) -> None:
        self.planner.finish_request(event, now)
        if event.request.reads:
            self._request_flush(now.time)
            self._send_steady_messages(now)
        elif event.status.is_suspected:
            self._refresh_states(now)

    def _handle_storage_event(self, event: StorageEvent, now: Instant) -> None:
        outcome = self.router.handle_event(event, now.time)
        if isinstance(event, NodeConnectionChanged) and self._steadiness.end_deferral():
            self._outbox.append(ExpediteProgress())
        if outcome.has_admission_changed:
            self._refresh_states(now)
        for batch in outcome.saved_batches:
            self._record_save(batch, now)
        for part in outcome.stale_parts:
            self._drop_stale_lease(part.writer.slot, part.lease.epoch, now.time)
        if outcome.saved_batches:
            self.planner.continue_backlogs()
            if not self.router.has_queued_batches:
                self.reporter.refresh_report(self.slots.timing.flush_interval_s / 2, now.time)
                self._send_steady_messages(now)

    def _record_save(self, batch: Batch, now: Instant) -> None:
        self._outbox.append(TraceSave(batch))
        self.reporter.record_save(batch)
        (start_tick, end_tick), request, lag, is_awaited = batch.tick_range, None, (0, 0), False
        for part in batch.parts:
            capture = self.slots.captures.get(part.writer.slot)
            log = capture.logs.get(part.writer.stream) if capture else None
            if not capture or not log or log.writer is not part.writer or part.is_duplicate:
                continue
            if log.request is not request:
                request, lag = log.request, log.request.measure_lag(start_tick, now.tick)
                is_recorded = self.episodes.is_recording(to_seconds(lag[0]))
                # A command may wait for the first or the last tick of a requested range.
                is_awaited |= any(start == start_tick or start_tick < end <= end_tick for start, end in request.ranges)
            capture.mark_extents_unreported()
            capture.statistics.record_save(part.writer.stream, part.byte_count)
            capture.statistics.record_lag(*lag)
            if is_recorded:
                normal_age_s = self.slots.timing.flush_interval_s + capture.frontend_latency_s
                age_s, headroom_s = map(to_seconds, lag)
                self.episodes.record_save(part.writer.slot, age_s, normal_age_s, headroom_s, now.time)
        if request:
            self.planner.flow.record_save(batch, now.time)
        if is_awaited:
            self._outbox.append(ExpediteProgress())

    def _send_progress(self, event: events.ProgressDue, now: Instant) -> None:
        """Report the progress of the slots that this process saves or could not save, and the epochs of the others."""
        self.slots.set_timing(event.timing)
        if self.slots.release_omitted_slots(now.time):
            self._index_slots(now.time)
        self.router.refresh_nodes(now.time)
        self._refresh_states(now)
        elapsed_s, self._progress_time = now.time - self._progress_time, now.time
        slots, idle_epochs, backlog_s = [], {}, 0.0
        for slot, capture in self.slots.captures.items():
            if has_controller_progress(capture, now.time):
                slots.append(take_controller_progress(capture, elapsed_s, self.slots.ring.depth_ticks, now))
            else:
                idle_epochs[slot] = capture.lease.epoch
            if capture.is_leading and not capture.is_blocked:
                backlog_s = max(backlog_s, capture.backlog_s)
        report = ReportProgress(
            self.slots.writer,
            event.sequence,
            event.schedule_version,
            slots,
            idle_epochs,
            late_nodes=self.router.monitor.list_late_nodes(now.time),
            unreachable_nodes=self.router.monitor.list_unreachable_nodes(),
            backlog_s=backlog_s,
            bottleneck=self.planner.flow.find_bottleneck(now.time),
        )
        report.deferral_s = self._steadiness.choose_deferral(report, event.max_deferral_s, now.time)
        self._record_episode(report, now.time)
        self._outbox.append(SendProgress(report))

    def _record_episode(self, report: ReportProgress, now: float) -> None:
        """While nothing is saved, only the reports show how long the ticks have waited."""
        for item in report.slots:
            if self.episodes.is_recording(item.unsaved_age_s):
                normal_age_s = self.slots.timing.flush_interval_s + item.frontend_latency_s
                self.episodes.record_wait(item.slot, item.unsaved_age_s, normal_age_s, item.ring_headroom_s, now)
        self.episodes.finish_interval(report.bottleneck, now)

    def _apply_controller_answers(self, event: events.ControllersAnswered) -> None:
        self.planner.capacity.set_served_slots(event.served_slots)
        for slot, capture in self.slots.captures.items():
            if capture.admission is Admission.REFUSED and slot in event.controlled_slots:
                capture.evidence.shortage.discard_shortage()

    def _apply_proxy_answer(self, event: events.ProxyAnswered, now: float) -> None:
        """What a proxy has appended counts as saved. Like help, it is not part of this writer's `saved_share`."""
        claim, result = event.claim, event.result
        if (capture := self.slots.captures.get(claim.slot)) is None:
            return
        capture.remove_proxy_claim(claim)
        if result and (result.extents or result.losses) and claim.stream in capture.writers:
            capture.writers[claim.stream].add_peer_progress(result.extents, result.losses)
            capture.mark_extents_unreported()
            self.reporter.discard_heartbeat()
        if result and result.is_epoch_stale:
            self._drop_stale_lease(claim.slot, claim.epoch, now)
