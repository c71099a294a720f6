"""Sends the daemons their desired state: the term, the schedule, and each reconciler's part."""

from collections.abc import Callable
from dataclasses import dataclass

from runctl.controller.servers.membership import Member, Membership
from runctl.controller.term_store import TermStore
from runctl.etcd.keys import SPEC
from runctl.frontend.clock import DetectorClock
from runctl.model.identifiers import NodeKind
from runctl.model.schedule import Schedule
from runctl.protocol.base import Message
from runctl.protocol.membership import Leadership, ScheduleUpdate
from runctl.runs.coverage import derive_schedule
from runctl.runs.tables import CONTROL

SCHEDULE_RECEIVERS = (NodeKind.READOUT, NodeKind.AGENT)


@dataclass(eq=False)
class DesiredStatePublisher:
    _store: TermStore
    _membership: Membership
    _clock: DetectorClock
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
        self._store.mirror.get_view(SPEC).listeners.append(lambda *_: self.broadcast_desired_state())

    def follow_schedule(self) -> None:
        """Publish the schedule of the control record from now on. An older store must have been recovered first."""
        self._store.mirror.get_view(CONTROL).listeners.append(self._publish_schedule)
        self._publish_schedule()

    def _publish_schedule(self, *_: object) -> None:
        schedule = derive_schedule(self._store.control)
        if schedule != self._schedule:
            self._schedule = schedule
            self.on_schedule(schedule)
            update = ScheduleUpdate(schedule, self._clock.get_present_tick(), self._store.control)
            for kind in SCHEDULE_RECEIVERS:
                self.broadcast(kind, update)

    def broadcast(self, kind: NodeKind, message: Message) -> None:
        for member in self._membership.list_members(kind):
            if member.connection:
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
            member.connection.send(ScheduleUpdate(self._schedule, self._clock.get_present_tick(), self._store.control))
        for send_state in self.senders:
            send_state(member)

    def build_leadership(self) -> Leadership:
        addresses = [member.node.address for member in self._membership.peers]
        return Leadership(self._store.term, self._membership.timing, addresses, self._membership.spec.generation)
