"""Decides when a writer reports to the other writers of its slots, and what.

A report goes to each peer over its connection, which delivers in order, so it omits what the earlier ones have said
(`differences`). While nothing changes but the saved ticks, one small heartbeat for all peers replaces the reports. It
has every extent since the latest report, so a lost one is not missed. TCP needs longer to repeat a lost report than a
standby waits. So a writer that keeps up sends a heartbeat beside each report, with the recent extents from before it.

A peer that is only a dormant writer hears of this one every DORMANT_INTERVAL_S, and at once when a state changes.
"""

import math
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

from runctl.log.batches import Batch
from runctl.model.identifiers import Epoch, SlotId, Stream
from runctl.model.ticks import Tick, to_ticks
from runctl.model.timing import DORMANT_INTERVAL_S, IDLE_INTERVAL_S, JITTER_S
from runctl.protocol.leases import WORKING_STATES, GroupExtent, PeerHeartbeat, PeerReport, SlotProgress
from runctl.readout.core.actions import Action, ConnectPeers, SendHeartbeat, SendToPeer
from runctl.readout.core.claims import HELP_DELAY_S
from runctl.readout.core.differences import subtract_progress
from runctl.readout.core.events import Instant
from runctl.readout.core.progress import build_progress
from runctl.readout.core.slot import CapturedSlot
from runctl.readout.core.slot_table import SlotTable

# A writer that has been woken reports at the flush interval for this long. The peer then wakes it again.
WAKE_DURATION_S = 2.0
# A heartbeat with up to this many entries and logs fits one Ethernet frame, unless the nodes have very long names.
MAX_HEARTBEAT_EXTENT_COUNT = 6
MAX_HEARTBEAT_LOG_COUNT = 64
# An extent that a report has covered stays in the heartbeats until it is this old.
REPEATED_EXTENT_TICKS = to_ticks(3)
# A peer that has saved beside a writer that keeps up has probably missed a heartbeat. It gets each twice for this long.
DOUBLE_HEARTBEAT_S = 60.0


@dataclass(slots=True)
class PeerConnection:
    """What a peer has been sent on its present connection."""

    # The complete progress of each slot at its latest report.
    progress: dict[SlotId, SlotProgress] = field(default_factory=dict)
    # Of the latest report: its `sequence`, and its interval with the state of each slot.
    sequence: int = 0
    outline: object = None
    # Of the latest report or heartbeat.
    send_time: float = -math.inf
    receives_heartbeats: bool = False
    # Until this time, it gets each heartbeat twice.
    doubling_end_time: float = -math.inf


class PeerReporter:
    """Call `send_reports` at `deadline`."""

    def __init__(self, outbox: list[Action], slots: SlotTable) -> None:
        self._outbox = outbox
        self._slots = slots
        self.deadline = math.inf
        self._is_idle = False
        # When the peers last got anything, and when one last woke this process.
        self._send_time = self._wake_time = -math.inf
        self._wake_times: dict[str, float] = {}
        self._connections: dict[str, PeerConnection] = {}
        # It increases whenever the earlier reports cease to apply.
        self._sequence = 0
        # See `PeerHeartbeat.first_sequence`, and what all reports since then have in common.
        self._first_sequence = 0
        self._common_terms: object = None
        # For each peer that shares a slot which this process is saving: `PeerReport.interval_s`.
        self._intervals_s: dict[str, float] = {}
        # All that the latest reports said, apart from extents, or None if no heartbeat can stand for them.
        self._summary: list[object] | None = None
        # What has been saved since the latest reports, and shortly before.
        self._extents: list[GroupExtent] = []

    def index_peers(self) -> None:
        """Call this after slots have been taken or dropped."""
        self._outbox.append(ConnectPeers({name: self._slots.addresses[name] for name in self._slots.captures_by_peer}))
        self.request_report()

    def set_connected(self, node: str, is_connected: bool) -> None:
        self._connections.pop(node, None)
        if is_connected:
            self._connections[node] = PeerConnection()
        self.request_report()

    def confirm_heartbeats(self, node: str) -> None:
        if connection := self._connections.get(node):
            connection.receives_heartbeats = True

    def set_idle(self, is_idle: bool) -> None:
        if self._is_idle and not is_idle:
            self.request_report()
        self._is_idle = is_idle

    def record_wake(self, node: str, now: float) -> None:
        """When a run starts, every standby wakes its owners, and one round of reports answers all of them."""
        self._wake_time = self._wake_times[node] = now
        if self._intervals_s.get(node) != 0.0:
            self.request_report()

    def repeat_progress(self, node: str, slots: list[SlotId]) -> None:
        if connection := self._connections.get(node):
            connection.outline = None
            for slot in slots:
                connection.progress.pop(slot, None)
        self.request_report()

    def record_save(self, batch: Batch) -> None:
        epochs_by_stream: defaultdict[Stream, dict[SlotId, Epoch]] = defaultdict(dict)
        for part in batch.parts:
            epochs_by_stream[part.writer.stream][part.writer.slot] = part.lease.epoch
        for stream, epochs in epochs_by_stream.items():
            extent = GroupExtent(epochs, stream, *batch.tick_range, batch.copyset)
            self._extents = _add_group_extent(self._extents, extent)
        while not _fits_heartbeat(self._extents):
            self._extents = self._extents[1:]
            self.discard_heartbeat()

    def discard_heartbeat(self) -> None:
        """Make the next message a report."""
        self._summary = None

    def request_report(self) -> None:
        self.discard_heartbeat()
        self.deadline = -math.inf if self._slots.captures_by_peer else math.inf

    def refresh_report(self, max_age_s: float, now: float) -> None:
        """Send a report or heartbeat now, unless the latest is less than `max_age_s` old."""
        if now - self._send_time >= max_age_s and self._slots.captures_by_peer:
            self.deadline = -math.inf

    def build_complete_report(self, node: str, now: Instant) -> PeerReport:
        slots = [build_progress(capture, *now) for capture in self._list_saved_slots(node)]
        return PeerReport(self._slots.writer.node, slots, self._get_interval(now.time))

    def send_reports(self, now: Instant) -> None:
        captures = [capture for capture in self._slots.captures.values() if capture.is_saving]
        interval_s = self._get_interval(now.time)
        # A process whose flush is not saved by then reports anyway, so that only silence starts a standby.
        delay_s = interval_s or self._slots.timing.flush_interval_s + JITTER_S / 5
        # What has been sent before this time would be too old at the next call.
        renewal_time = now.time + delay_s - DORMANT_INTERVAL_S - JITTER_S
        summary = _summarize_slots(captures, interval_s, self._list_woken_dormant_nodes(captures, now.time), now.time)
        if has_changed := summary is None or summary != self._summary:
            self._start_sequence(captures, interval_s, now.tick)
            # A heartbeat would repeat the claims of these reports.
            self._summary = None if any(capture.has_claims for capture in captures) else summary
            self._update_intervals(captures, interval_s, now.time)
        progress_by_slot = {capture: build_progress(capture, *now) for capture in captures} if has_changed else {}
        addresses, unconfirmed_peers = [], []
        for node, peer_interval_s in self._intervals_s.items():
            if (connection := self._connections.get(node)) is None:
                continue
            is_due = peer_interval_s < DORMANT_INTERVAL_S or connection.send_time < renewal_time
            if not is_due and not (has_changed and self._build_outline(node) != connection.outline):
                continue
            connection.send_time = now.time
            if connection.sequence != self._sequence or not connection.receives_heartbeats:
                self._send_report(node, progress_by_slot, now)
                unconfirmed_peers += [] if connection.receives_heartbeats else [node]
            addresses += [self._slots.addresses[node]] * (2 if now.time < connection.doubling_end_time else 1)
        if addresses and (not has_changed or (self._common_terms and not interval_s)):
            node = self._slots.writer.node
            heartbeat = PeerHeartbeat(node, self._sequence, self._extents, unconfirmed_peers, self._first_sequence)
            self._outbox.append(SendHeartbeat(addresses, heartbeat))
        for capture in captures:
            capture.mark_extents_reported()
        self._send_time, self.deadline = now.time, now.time + delay_s

    def _start_sequence(self, captures: list[CapturedSlot], interval_s: float, present_tick: Tick) -> None:
        self._sequence += 1
        self._extents = [extent for extent in self._extents if extent.end_tick > present_tick - REPEATED_EXTENT_TICKS]
        keeps_up = all(capture.state in WORKING_STATES and capture.backlog_s < HELP_DELAY_S for capture in captures)
        terms = [interval_s, *[(capture, capture.lease, capture.state) for capture in captures]] if keeps_up else None
        if terms is None or terms != self._common_terms:
            self._first_sequence, self._common_terms = self._sequence, terms

    def _update_intervals(self, captures: list[CapturedSlot], interval_s: float, now: float) -> None:
        previous_peers, self._intervals_s = self._intervals_s, {}
        woken_nodes = self._list_woken_dormant_nodes(captures, now)
        for capture in captures:
            keeps_up = capture.state in WORKING_STATES and capture.backlog_s < DORMANT_INTERVAL_S
            for node in capture.others.precedence:
                is_saving = node in capture.others.reports
                if node == capture.others.dormant_node and keeps_up and not is_saving and node not in woken_nodes:
                    self._intervals_s.setdefault(node, DORMANT_INTERVAL_S)
                else:
                    self._intervals_s[node] = interval_s
                # It may be saving only because it has missed the heartbeats.
                if is_saving and (connection := self._connections.get(node)):
                    connection.receives_heartbeats = False
                    if self._common_terms:
                        connection.doubling_end_time = now + DOUBLE_HEARTBEAT_S
        # A helper that has finished says so, or its peers would take its silence and its next report for jitter.
        for node in previous_peers:
            if node not in self._intervals_s and node in self._connections:
                self._connections[node].outline = None
                self._outbox.append(SendToPeer(node, PeerReport(self._slots.writer.node, [], 0.0, self._sequence)))

    def _list_saved_slots(self, node: str) -> list[CapturedSlot]:
        return [capture for capture in self._slots.captures_by_peer.get(node, ()) if capture.is_saving]

    def _build_outline(self, node: str) -> object:
        return self._intervals_s[node], [(capture.lease, capture.state) for capture in self._list_saved_slots(node)]

    def _send_report(self, node: str, progress_by_slot: Mapping[CapturedSlot, SlotProgress], now: Instant) -> None:
        """`progress_by_slot` has what is built already."""
        connection, differences = self._connections[node], []
        for capture in self._list_saved_slots(node):
            progress = progress_by_slot.get(capture) or build_progress(capture, *now)
            differences.append(subtract_progress(progress, connection.progress.get(progress.slot)))
            connection.progress[progress.slot] = progress
        connection.sequence, connection.outline = self._sequence, self._build_outline(node)
        report = PeerReport(self._slots.writer.node, differences, self._intervals_s[node], self._sequence)
        self._outbox.append(SendToPeer(node, report))

    def _is_woken(self, now: float) -> bool:
        return now - self._wake_time <= WAKE_DURATION_S

    def _list_woken_dormant_nodes(self, captures: list[CapturedSlot], now: float) -> list[str]:
        """Return the dormant writers that have asked for each flush."""
        if not self._is_woken(now):
            return []
        nodes = filter(None, (capture.others.dormant_node for capture in captures))
        return [node for node in nodes if now - self._wake_times.get(node, -math.inf) <= WAKE_DURATION_S]

    def _get_interval(self, now: float) -> float:
        """Return `PeerReport.interval_s` for a peer that is not dormant."""
        return IDLE_INTERVAL_S if self._is_idle and not self._is_woken(now) else 0.0


def _summarize_slots(
    captures: list[CapturedSlot], interval_s: float, woken_nodes: list[str], now: float
) -> list[object] | None:
    """Return what the peers decide from, apart from extents. Return None if they need a slot's claims."""
    summary: list[object] = [interval_s, woken_nodes]
    for capture in captures:
        backlog_s = capture.backlog_s
        # No standby takes ticks before the help delay, so a flush that is only a little late needs no report.
        if capture.others.reports or (
            capture.has_claims and backlog_s + capture.measure_claim_age(now) >= HELP_DELAY_S
        ):
            return None
        summary += (capture, capture.evidence.outages, backlog_s >= HELP_DELAY_S, backlog_s >= DORMANT_INTERVAL_S)
        summary += [
            (writer.losses, writer.list_refused_ranges(), writer.stored_gap_range)
            for writer in capture.writers.values()
        ]
    return summary


def _fits_heartbeat(extents: list[GroupExtent]) -> bool:
    log_count = sum([len(extent.epochs) for extent in extents])
    return len(extents) <= MAX_HEARTBEAT_EXTENT_COUNT and log_count <= MAX_HEARTBEAT_LOG_COUNT


def _add_group_extent(extents: list[GroupExtent], added: GroupExtent) -> list[GroupExtent]:
    """Return a new list, because a heartbeat that has been sent may share the old one."""
    for index, extent in enumerate(extents):
        is_adjacent = extent.end_tick == added.start_tick and extent.stream is added.stream
        if is_adjacent and extent.epochs == added.epochs and extent.replicas == added.replicas:
            grown = GroupExtent(added.epochs, added.stream, extent.start_tick, added.end_tick, added.replicas)
            return [*extents[:index], grown, *extents[index + 1 :]]
    return [*extents, added]
