"""Sends the daemons their desired state: the term, the schedule, and each reconciler's part.

A transition waits for the run controller to take the declared processes through their stages. So while one is in
progress, what the agents need only to remember is sent to them afterwards.
"""

from collections.abc import Callable, Container
from dataclasses import dataclass

from runctl.etcd.command_history import HISTORY_HEAD, get_mirrored_position
from runctl.etcd.keys import SPEC
from runctl.frontend.clock import DetectorClock
from runctl.model.identifiers import NodeKind
from runctl.model.schedule import Schedule
from runctl.model.ticks import MAX_TICK
from runctl.protocol.base import Message
from runctl.protocol.membership import HighWaterMarks, Leadership, MarksReport, ScheduleUpdate
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.runs.coverage import derive_schedule
from runctl.runs.tables import CONTROL

SCHEDULE_RECEIVERS = (NodeKind.READOUT, NodeKind.AGENT)
MAX_DEFERRAL_S = 0.25


def _has_only_new_runs(old: Schedule, new: Schedule) -> bool:
    """Return whether `new` only opens windows of runs, which proposals have announced, or drops ended windows."""
    changed_windows = set(old.windows) ^ set(new.windows)
    return old.exclusions == new.exclusions and all(
        window in new.windows if window.stop_tick == MAX_TICK else window in old.windows for window in changed_windows
    )


@dataclass(eq=False)
class DesiredStatePublisher:
    _store: TermStore
    _membership: Membership
    _clock: DetectorClock
    _work: WorkQueue
    # A loop that sends to many members calls this for each, so that heartbeats continue meanwhile.
    _record_message: Callable[[], None]

    def __post_init__(self) -> None:
        # Each sends a connected member its full desired state: at the start of the term, when the member registers,
        # and when the spec changes.
        self.senders: list[Callable[[Member], None]] = []
        # Called with each new schedule, before it is sent.
        self.on_schedule: Callable[[Schedule], None] = lambda schedule: None
        self.has_seen_higher_term = False
        # None until `follow_schedule` is called.
        self._schedule: Schedule | None = None
        # Each key builds a message that the agents are owed, except those in its value.
        self._deferred_builders: dict[Callable[[], Message], set[Member]] = {}
        self._store.mirror.get_view(SPEC).listeners.append(lambda *_: self.broadcast_desired_state())

    def follow_schedule(self) -> None:
        """Publish the schedule of the control record from now on. An older store must have been recovered first."""
        self._store.mirror.get_view(CONTROL).listeners.append(self._publish_schedule)
        self._publish_schedule()

    def follow_history_position(self) -> None:
        """Have the agents remember it, because the controllers' disks can go back together with etcd's."""
        mirror = self._store.mirror

        def build_report() -> MarksReport:
            return MarksReport(HighWaterMarks(history_position=get_mirrored_position(mirror)))

        def send_report(member: Member) -> None:
            if member.connection and member.node.kind is NodeKind.AGENT and mirror.get_view(HISTORY_HEAD).values:
                member.connection.send(build_report())

        self.senders.append(send_report)
        mirror.get_view(HISTORY_HEAD).listeners.append(lambda *_: self._publish_to_agents(build_report))

    def send_deferred_messages(self, member: Member) -> None:
        for build_message, served_members in self._deferred_builders.items():
            if member.connection and member not in served_members:
                served_members.add(member)
                member.connection.send(build_message())

    def _publish_schedule(self, *_: object) -> None:
        schedule = derive_schedule(self._store.control)
        if schedule != self._schedule:
            previous, self._schedule = self._schedule, schedule
            self.on_schedule(schedule)
            self.broadcast(NodeKind.READOUT, self._build_update())
            self._publish_to_agents(self._build_update)
            if previous is None or not _has_only_new_runs(previous, schedule):
                self._broadcast_deferred_messages(None)
        elif not self._has_transition():
            self._broadcast_deferred_messages(None)

    def _build_update(self) -> ScheduleUpdate:
        assert self._schedule
        return ScheduleUpdate(self._schedule, self._clock.get_present_tick(), self._store.control)

    def _has_transition(self) -> bool:
        return any(item.finished_sequence != item.sequence for item in self._store.control.partitions.values())

    def _publish_to_agents(self, build_message: Callable[[], Message]) -> None:
        self._deferred_builders[build_message] = set()
        if self._has_transition():
            self._work.add_delayed_item(self._broadcast_deferred_messages, None, WorkPriority.REPORTS, MAX_DEFERRAL_S)
        else:
            self._broadcast_deferred_messages(None)

    def _broadcast_deferred_messages(self, _key: None) -> None:
        builders, self._deferred_builders = self._deferred_builders, {}
        for build_message, served_members in builders.items():
            self.broadcast(NodeKind.AGENT, build_message(), served_members)

    def broadcast(self, kind: NodeKind, message: Message, skipped_members: Container[Member] = ()) -> None:
        for member in self._membership.list_members(kind):
            if member.connection and member not in skipped_members:
                member.connection.send(message)
                self._record_message()

    def broadcast_desired_state(self) -> None:
        for member in self._membership.members.values():
            self.send_desired_state(member)
            self._record_message()

    def send_desired_state(self, member: Member) -> None:
        self.has_seen_higher_term |= member.marks.term > self._store.term
        if member.connection is None or member.connection.is_closed or self.has_seen_higher_term:
            return
        member.connection.send(self.build_leadership())
        if self._schedule and member.node.kind in SCHEDULE_RECEIVERS:
            member.connection.send(self._build_update())
        for send_state in self.senders:
            send_state(member)

    def build_leadership(self) -> Leadership:
        addresses = [member.node.address for member in self._membership.peers]
        return Leadership(self._store.term, self._membership.timing, addresses, self._membership.spec.generation)
