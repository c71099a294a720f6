"""Follows the other writers of this process's slots, and decides when one counts as silent.

Between runs no tick waits for a failed owner, so writers report to each other only every IDLE_INTERVAL_S. When an alert
arrives, a standby must again notice its owner's silence within the standby delay. It cannot just shorten its timer: if
the alert reached the owner a little later, the standby would take it for dead and read the whole look-back too. So it
also wakes the owner, whose report then proves that it is alive. A dormant writer does the same when its controller says
that the slot is no longer served.

In a run, a process hears from each owner of its standby slots after every flush. Waking it each time would cost more
than the message itself. So the shell polls for those instead: before the core decides what to read, and before it
declares a peer silent. Silence counts from a message's arrival at the host, so polling delays no failover.
"""

import math

from runctl.log.decisions import DecisionRecord
from runctl.model.identifiers import SlotId
from runctl.model.jitter import JitterEstimator
from runctl.model.leases import WriterRole
from runctl.model.timing import IDLE_INTERVAL_S, STALL_TIMEOUT_S
from runctl.protocol.history import DecisionKind
from runctl.protocol.leases import (
    AssignedSlot,
    CaptureState,
    ConfirmHeartbeats,
    PeerHeartbeat,
    PeerReport,
    RepeatProgress,
    SlotProgress,
    WakePeer,
)
from runctl.readout.core.actions import Action, SendToPeer, SetPeerPolling
from runctl.readout.core.slot import CapturedSlot
from runctl.readout.core.slot_table import SlotTable


class PeerTracker:
    """At `deadline`, call `check_deadlines` and then `take_poll_request`."""

    def __init__(
        self, outbox: list[Action], decisions: DecisionRecord, slots: SlotTable, jitter: JitterEstimator
    ) -> None:
        self._outbox = outbox
        self._decisions = decisions
        self._slots = slots
        self._jitter = jitter
        self._is_idle = False
        # The latest report that each peer has sent by itself.
        self._reports: dict[str, PeerReport] = {}
        # The peers whose reports do not wake this process, and those that have sent a heartbeat since their last one.
        self._polled_peers: set[str] = set()
        self._steady_peers: set[str] = set()
        # The latest report of each peer that reports less often than each flush, and has not been woken since.
        self._infrequent_reports: dict[str, PeerReport] = {}
        # When each peer that owes a report counts as silent, and when each silent one did.
        self._deadlines: dict[str, float] = {}
        self._silence_times: dict[str, float] = {}
        # Until when each dormant slot waits for its standby.
        self._takeover_times: dict[SlotId, float] = {}
        # This writer has begun to lead in a slot, which must be read at once.
        self._is_poll_requested = False

    @property
    def deadline(self) -> float:
        if self._is_poll_requested:
            return -math.inf
        return min([math.inf, *self._deadlines.values(), *self._takeover_times.values()])

    def get_standby_delay(self, now: float) -> float:
        return self._slots.timing.flush_interval_s + self._jitter.get_allowance(now)

    def take_poll_request(self) -> bool:
        is_requested, self._is_poll_requested = self._is_poll_requested, False
        return is_requested

    def set_idle(self, is_idle: bool, now: float) -> None:
        """`is_idle` says that none of this process's slots has requested ticks left to save, now or later."""
        was_idle, self._is_idle = self._is_idle, is_idle
        if was_idle and not is_idle:
            self.wake_needed_peers(now)
        elif is_idle and not was_idle:
            for node in sorted(self._polled_peers):
                self._set_polling(node, False)

    def wake_needed_peers(self, now: float) -> None:
        for node, report in list(self._infrequent_reports.items()):
            if node in self._deadlines and self._needs_each_flush(report):
                self._wake_peer(node, now)

    def await_owner(self, capture: CapturedSlot, slot: AssignedSlot, now: float) -> None:
        """Leave a new slot to its owner, which gets its assignment at about the same time and has yet to connect.

        An auxiliary lease that is not dormant was granted because the owner is silent or behind, so it waits less.
        """
        is_urgent = capture.lease.role is WriterRole.AUXILIARY and not capture.is_dormant
        timeout_s = self._slots.timing.standby_delay_s if is_urgent else STALL_TIMEOUT_S
        for lease in slot.leases:
            if lease.role is WriterRole.OWNER and lease is not capture.lease and lease.writer:
                report = SlotProgress(slot.spec.slot, lease.epoch, CaptureState.CAPTURING, 0, 0, [])
                capture.set_peer_report(lease.writer.node, report)
                self._deadlines.setdefault(lease.writer.node, now + timeout_s)

    def apply_report(self, report: PeerReport, age_s: float, now: float) -> None:
        """`age_s` is the time since `report` reached this host."""
        node, self._reports[report.node] = report.node, report
        self._record_arrival(node, now)
        # A steady peer's reports are rare, and polling for them would cost more than their wake-ups.
        is_frequent = bool(report.slots) and not report.interval_s and node not in self._steady_peers
        self._steady_peers.discard(node)
        self._set_polling(node, is_frequent and not self._is_idle)
        self._expect_next_message(report, age_s, now)
        self._set_progress(report, now)

    def apply_fetched_report(self, report: PeerReport, now: float) -> None:
        self._expect_next_message(report, 0.0, now)
        self._set_progress(report, now)

    def apply_heartbeat(self, heartbeat: PeerHeartbeat, age_s: float, now: float) -> None:
        """Without a report that it continues, a heartbeat shows only what is saved: a later one may have a fault."""
        node, report = heartbeat.node, self._reports.get(heartbeat.node)
        captures = self._slots.captures_by_peer.get(node, ())
        for capture in captures:
            capture.others.set_heartbeat_extents(node, heartbeat.extents)
        if report is None or not heartbeat.first_sequence <= report.sequence <= heartbeat.sequence:
            return
        if self._slots.writer.node in heartbeat.unconfirmed_peers:
            self._outbox.append(SendToPeer(node, ConfirmHeartbeats(self._slots.writer.node)))
        else:
            self._steady_peers.add(node)
            self._set_polling(node, False)
        if node not in self._deadlines:
            self._record_arrival(node, now)
            self._set_progress(report, now)
        self._expect_next_message(report, age_s, now)
        unknown_slots = []
        for capture in captures:
            slot, others = capture.spec.slot, capture.others
            # This process may have got the slot after the report.
            if node not in others.known_nodes and (
                node in others.reports or any(progress.slot == slot for progress in report.slots)
            ):
                unknown_slots.append(slot)
        self._request_repetition(node, unknown_slots)

    def record_exit(self, node: str, now: float) -> None:
        self._reports.pop(node, None)
        self._lose_peer(node, "exited", now)

    def check_deadlines(self, now: float) -> None:
        for node in [node for node, deadline in self._deadlines.items() if deadline <= now]:
            self._lose_peer(node, "silent", now)
        for slot in [slot for slot, time in self._takeover_times.items() if time <= now]:
            del self._takeover_times[slot]
            if capture := self._slots.captures.get(slot):
                capture.others.set_awaits_takeover(False)
                if not capture.others.is_preceded:
                    self._take_over(capture, "standby", now)

    def _record_arrival(self, node: str, now: float) -> None:
        if silence_time := self._silence_times.pop(node, None):
            self._jitter.record_late_answer(silence_time, now)

    def _expect_next_message(self, report: PeerReport, age_s: float, now: float) -> None:
        node = report.node
        self._infrequent_reports.pop(node, None)
        if not report.slots:
            self._deadlines.pop(node, None)
        elif report.interval_s and self._needs_each_flush(report):
            self._wake_peer(node, now)
        else:
            # No tick waits for an idle process, so its next poll can find the message without a wake-up of its own.
            poll_delay_s = IDLE_INTERVAL_S if self._is_idle and report.interval_s else 0.0
            self._deadlines[node] = now - age_s + report.interval_s + self.get_standby_delay(now) + poll_delay_s
            if report.interval_s:
                self._infrequent_reports[node] = report

    def _needs_each_flush(self, report: PeerReport) -> bool:
        captures = (self._slots.captures.get(progress.slot) for progress in report.slots)
        return not self._is_idle and any(capture and not capture.is_dormant for capture in captures)

    def _wake_peer(self, node: str, now: float) -> None:
        self._infrequent_reports.pop(node, None)
        self._deadlines[node] = now + self.get_standby_delay(now)
        self._outbox.append(SendToPeer(node, WakePeer(self._slots.writer.node)))

    def _lose_peer(self, node: str, cause: str, now: float) -> None:
        if self._deadlines.pop(node, None) is not None:
            self._decisions.add_decision(DecisionKind.PEER_LOST, node, cause, now)
            self._set_polling(node, False)
            self._silence_times[node] = now
            self._set_progress(PeerReport(node, []), now)

    def _set_progress(self, report: PeerReport, now: float) -> None:
        node, progress_by_slot, unknown_slots = report.node, {progress.slot: progress for progress in report.slots}, []
        for capture in self._slots.captures_by_peer.get(node, ()):
            slot, was_preceded = capture.spec.slot, capture.others.is_preceded
            capture.set_peer_report(node, progress_by_slot.get(slot), report.interval_s)
            if slot in progress_by_slot and node not in capture.others.known_nodes:
                unknown_slots.append(slot)
            if was_preceded and not capture.others.is_preceded:
                self._succeed_peer(capture, node, now)
            elif capture.others.is_preceded and not was_preceded:
                self._decisions.add_decision(DecisionKind.YIELDED, slot, node, now)
        self._request_repetition(node, unknown_slots)

    def _request_repetition(self, node: str, slots: list[SlotId]) -> None:
        if slots:
            self._outbox.append(SendToPeer(node, RepeatProgress(self._slots.writer.node, slots)))

    def _succeed_peer(self, capture: CapturedSlot, node: str, now: float) -> None:
        """An idle standby sends no reports. So a dormant writer gives it the time to take over and to say so.

        Meanwhile it wakes the silent peer, because one lost heartbeat would cost a second of duplicates.
        """
        silent_nodes = {node, *self._silence_times}
        has_standby = any(precedes for name, precedes in capture.others.precedence.items() if name not in silent_nodes)
        if capture.is_dormant and has_standby:
            capture.others.set_awaits_takeover(True)
            wake = SendToPeer(node, WakePeer(self._slots.writer.node))
            if node in self._silence_times and wake not in self._outbox:
                self._outbox.append(wake)
            self._takeover_times[capture.spec.slot] = now + self.get_standby_delay(now)
        else:
            self._take_over(capture, node, now)

    def _take_over(self, capture: CapturedSlot, predecessor: str, now: float) -> None:
        self._decisions.add_decision(DecisionKind.TOOK_OVER, capture.spec.slot, predecessor, now)
        self._is_poll_requested = True

    def _set_polling(self, node: str, is_polled: bool) -> None:
        if is_polled != (node in self._polled_peers):
            self._polled_peers ^= {node}
            self._outbox.append(SetPeerPolling(node, is_polled))
