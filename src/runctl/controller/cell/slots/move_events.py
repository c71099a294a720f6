"""Records changes of owner as events. Moves with one cause, such as those of a rack's slots, share one event."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from runctl.controller.cell.slots.eviction import Cause
from runctl.controller.servers.membership import Membership
from runctl.controller.work_queue import WorkPriority, WorkQueue
from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import SlotId
from runctl.model.leases import Writer


class OwnerChange(NamedTuple):
    slot: SlotId
    source: Writer | None
    target: Writer | None


class EventKey(NamedTuple):
    # None if the slots had no owner.
    cause: Cause | None
    has_target: bool
    actor: str | None


class MoveRecorder:
    def __init__(self, membership: Membership, work: WorkQueue, record_event: Callable[..., None]) -> None:
        self._membership = membership
        self._work = work
        self._record_event = record_event
        self._changes: defaultdict[EventKey, list[OwnerChange]] = defaultdict(list)
        self._unconfirmed: dict[SlotId, tuple[OwnerChange, Cause | None, str | None]] = {}

    def add_unconfirmed_change(self, change: OwnerChange, cause: Cause | None, actor: str | None) -> None:
        """The commit of `change` has an unknown outcome, so its event waits until the slot's record shows it."""
        self._unconfirmed[change.slot] = change, cause, actor

    def observe_owner(self, slot: SlotId, owner: Writer | None) -> None:
        if slot in self._unconfirmed and self._unconfirmed[slot][0].target == owner:
            self.add_change(*self._unconfirmed[slot])

    def add_change(self, change: OwnerChange, cause: Cause | None, actor: str | None) -> None:
        self._unconfirmed.pop(change.slot, None)
        self._changes[EventKey(cause, change.target is not None, actor)].append(change)
        delay_s = self._membership.timing.progress_interval_s
        self._work.add_delayed_item(self.flush_events, None, WorkPriority.LEASES, delay_s)

    def flush_events(self, _key: None = None) -> None:
        for key, changes in self._changes.items():
            slots = tuple(sorted({change.slot for change in changes}))
            sources = self._list_servers(change.source for change in changes)
            targets = self._list_servers(change.target for change in changes)
            reason = key.cause.value if key.cause else "it had no owner"
            message = (
                f"each of slots {format_slots(slots)} got {'a new' if key.has_target else 'no'} owner because {reason} "
                f"(from {format_names(sources)} to {format_names(targets)})"
            )
            self._record_event("slots_moved", message, actor=key.actor, slots=slots, servers=(*sources, *targets))
        self._changes.clear()

    def _list_servers(self, writers: Iterable[Writer | None]) -> list[str]:
        members = map(self._membership.find_writer_member, writers)
        return sorted({member.node.server.name for member in members if member})
