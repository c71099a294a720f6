"""Drives a writer's core with events. Both clocks are in seconds and equal, the ring holds 10 and the grid is 0.5."""

from itertools import product

from msgspec.structs import replace

from runctl.frontend.status import FrontendStatus
from runctl.log.storage_messages import (
    AppendFinished,
    ConnectNodes,
    NodeConnectionChanged,
    ProbeFinished,
    SendAppend,
    SendProbe,
)
from runctl.model.chunks import Fragment, build_data_chunk
from runctl.model.identifiers import Address
from runctl.model.leases import WriterRole
from runctl.model.schedule import Schedule, Window
from runctl.model.spec import FIRST_CELL, SlotSpec
from runctl.model.ticks import floor_to_grid, to_seconds, to_ticks
from runctl.model.timing import Timing
from runctl.protocol.frontend import RingData
from runctl.protocol.leases import AssignedSlot, Assignment, ConfirmHeartbeats, PeerReport, RepeatProgress, WakePeer
from runctl.protocol.storage import AppendReply, AppendResult, Priority
from runctl.readout.core.actions import ConnectPeers, RingRequest, SendHeartbeat, SendProgress, SendToPeer
from runctl.readout.core.events import (
    DesiredStateChanged,
    FrontendsObserved,
    HeartbeatsConfirmed,
    HeartbeatsReceived,
    Instant,
    PeerConnectionChanged,
    PeerReported,
    ProgressDue,
    ReadFinished,
    RepetitionRequested,
    TimerExpired,
    WakeRequested,
)
from runctl.readout.core.phase import FlushPhase
from runctl.readout.core.writer import WriterCore
from tests.support.leases import SLOT, STREAM, build_lease

OWNER_LEASE, STANDBY_LEASE = build_lease(1), build_lease(2, WriterRole.STANDBY)
FRONTEND = Address("frontend", 1)
RING_DEPTH_S, GRID_TICKS = 10, to_ticks(0.5)
TIMING = Timing(flush_interval_s=0.1, heartbeat_interval_s=0.1, progress_interval_s=0.25, eviction_timeout_s=3)


def build_window(start_s, accepted_s, is_dump=False):
    return Window(stream=STREAM, start_tick=to_ticks(start_s), accepted_tick=to_ticks(accepted_s), is_dump=is_dump)


def build_slot(slot=SLOT, leases=(OWNER_LEASE, STANDBY_LEASE), bytes_per_s=0, **fields):
    spec = SlotSpec(slot=slot, module="module", frontend=FRONTEND, streams=(STREAM,), raw_bytes_per_s=bytes_per_s)
    return AssignedSlot(spec, list(leases), {STREAM: 0}, {STREAM: []}, **fields)


class ScriptedWriter:
    """Connections open and probes are answered at once. Reads, appends and reports wait for the test."""

    def __init__(self, lease=OWNER_LEASE, slots=None, windows=None, now=100.0, slot_capacity=8):
        self.node, self.now = lease.writer.node, now
        self.core = WriterCore(lease.writer, TIMING, (), FlushPhase(FIRST_CELL, 0.0), now)
        self.requests, self.appends, self.peer_messages, self.other_actions = [], [], [], []
        self.status, self.min_priority = FrontendStatus(), Priority.RUN
        self._connected, self._slot_capacity = set(), slot_capacity
        self._slots, self._windows = slots or [build_slot()], windows or [build_window(100, 100)]
        self.assign_slots()

    @property
    def captures(self):
        return self.core.slots.captures

    def assign_slots(self, slots=None, windows=None):
        self._slots, self._windows = slots or self._slots, windows or self._windows
        leases = [lease for slot in self._slots for lease in slot.leases]
        names = [name for lease in leases for name in (lease.writer.node, *(each.node for each in lease.nodeset))]
        addresses = {name: Address(name, 1) for name in names}
        assignment = Assignment(self._slots, addresses, to_ticks(RING_DEPTH_S), GRID_TICKS, self._slot_capacity)
        self.dispatch_event(DesiredStateChanged(assignment, Schedule(windows=tuple(self._windows)), TIMING))

    def dispatch_event(self, event, now=None):
        self.now = now or self.now
        for action in self.core.handle_event(event, Instant(self.now, to_ticks(self.now))):
            self._perform_action(action)

    def run_timer(self, now=None):
        """Return the (start, end) of each new read, with the slot before them if this writer has several."""
        self.now, request_count = now or self.now, len(self.requests)
        while self.core.deadline <= self.now:
            self.dispatch_event(TimerExpired())
        reads = [read for request in self.requests[request_count:] for read in request.reads]
        ranges = [(read.slot, to_seconds(read.start_tick), to_seconds(read.end_tick)) for read in reads]
        return ranges if len(self._slots) > 1 else [tick_range[1:] for tick_range in ranges]

    def finish_read(self, now=None, end_times_s=()):
        """Answer the oldest request with fragments up to now, or up to a slot's entry of `end_times_s`."""
        self.now, request = now or self.now, self.requests.pop(0)
        newest_tick = floor_to_grid(to_ticks(self.now), GRID_TICKS)
        oldest_tick, results = newest_tick - to_ticks(RING_DEPTH_S), []
        for read in request.reads:
            end_tick = min(read.end_tick, newest_tick, to_ticks(dict(end_times_s).get(read.slot, self.now)))
            ticks = range(max(read.start_tick, oldest_tick), end_tick, GRID_TICKS)
            fragments = [Fragment(tick, tick + GRID_TICKS, 0, b"") for tick in ticks]
            results.append([build_data_chunk(fragments)] if fragments else [])
        self.status = replace(self.status, expired_tick=oldest_tick, reply_time=self.now)
        data = RingData(to_ticks(self.now), oldest_tick, newest_tick, results, 0)
        self.dispatch_event(ReadFinished(request, data, self.status))

    def finish_appends(self, nodes=None, results=()):
        """Flush, and answer the appends of `nodes`. A slot's entry is synced, unless `results` has another result."""
        self.run_timer()
        for action in [action for action in self.appends if not nodes or action.append.replica.node in nodes]:
            self.appends.remove(action)
            entry_results = [dict(results).get(entry.slot, AppendResult.SYNCED) for entry in action.request.entries]
            self.dispatch_event(AppendFinished(action.append, AppendReply(entry_results, 1, self.min_priority)))

    def save_ticks(self, now):
        """Make one flush at `now`, and return its reads."""
        reads = self.run_timer(now)
        self.finish_read()
        self.finish_appends()
        return reads

    def set_frontend_status(self, **fields):
        self.status = replace(self.status, **fields)
        self.dispatch_event(FrontendsObserved({FRONTEND: self.status}))
        self.build_progress()

    def build_progress(self, now=None):
        self.dispatch_event(ProgressDue(0, 0, TIMING), now)
        return next(action.report for action in reversed(self.other_actions) if isinstance(action, SendProgress))

    def report_to(self, receiver, now=None, arrival_time=None):
        """Give `receiver` a complete report that was built at `now`."""
        self.now = now or self.now
        report = self.core.reporter.build_complete_report(receiver.node, Instant(self.now, to_ticks(self.now)))
        receiver.dispatch_event(PeerReported(report), arrival_time or self.now)

    def deliver_messages(self, *receivers, drops_datagrams=False):
        """Run the timer, and deliver what has been sent. Return the names of the message types, by receiver."""
        self.run_timer()
        actions, self.peer_messages, names = self.peer_messages, [], {receiver.node: [] for receiver in receivers}
        for action, receiver in product(actions, receivers):
            match action:
                case SendHeartbeat(targets, message) if Address(receiver.node, 1) in targets and not drops_datagrams:
                    receiver.dispatch_event(HeartbeatsReceived([(message, 0.0)]), self.now)
                case SendToPeer(receiver.node, PeerReport() as message):
                    receiver.dispatch_event(PeerReported(message), self.now)
                case SendToPeer(receiver.node, ConfirmHeartbeats() as message):
                    receiver.dispatch_event(HeartbeatsConfirmed(self.node), self.now)
                case SendToPeer(receiver.node, RepeatProgress() as message):
                    receiver.dispatch_event(RepetitionRequested(self.node, message.slots), self.now)
                case SendToPeer(receiver.node, WakePeer() as message):
                    receiver.dispatch_event(WakeRequested(message.node), self.now)
                case _:
                    continue
            names[receiver.node].append(type(message).__name__)
        return names

    def list_decisions(self, kind):
        decisions = self.core.decisions.list_decisions()
        return [(decision.subject, decision.detail) for decision in decisions if decision.kind is kind]

    def _perform_action(self, action):
        match action:
            case RingRequest(reads=[]):
                self.status = replace(self.status, reply_time=self.now)
                self.dispatch_event(ReadFinished(action, None, self.status))
            case RingRequest():
                self.requests.append(action)
            case SendAppend():
                self.appends.append(action)
            case SendToPeer() | SendHeartbeat():
                self.peer_messages.append(action)
            case SendProbe(node):
                self.dispatch_event(ProbeFinished(node, AppendReply([], 1, self.min_priority)))
            case ConnectNodes(addresses) | ConnectPeers(addresses):
                event_type = NodeConnectionChanged if isinstance(action, ConnectNodes) else PeerConnectionChanged
                for name in [name for name in addresses if name not in self._connected]:
                    self._connected.add(name)
                    self.dispatch_event(event_type(name, True))
            case _:
                self.other_actions.append(action)


def create_writers(*windows, now=100.0):
    """Return the owner and the standby of one slot."""
    return [ScriptedWriter(lease, windows=windows, now=now) for lease in (OWNER_LEASE, STANDBY_LEASE)]
