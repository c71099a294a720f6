"""Describes changes of owner as events. The moves of one commit that have the same cause share one event."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import NamedTuple

from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import SlotId
from runctl.model.leases import Writer
from runctl.reconciliation.servers.membership import Membership
from runctl.slot_control.placement.eviction import Cause


class OwnerChange(NamedTuple):
    slot: SlotId
    source: Writer | None
    target: Writer | None
    # None if the slot had no owner.
    cause: Cause | None
    # None unless an operator asked for the move.
    actor: str | None

    @property
    def is_planned(self) -> bool:
        """Whether a command has caused it. Any other change from one owner to another is a failover."""
        return self.cause is Cause.OPERATOR


@dataclass(eq=False)
class MoveEventBuilder:
    _membership: Membership
    _build_event_put: Callable[..., dict[str, bytes]]

    def build_puts(self, all_changes: list[OwnerChange]) -> dict[str, bytes]:
        groups: defaultdict[tuple[Cause | None, bool, str | None], list[OwnerChange]] = defaultdict(list)
        for change in all_changes:
            groups[change.cause, change.target is not None, change.actor].append(change)
        puts: dict[str, bytes] = {}
        for (cause, has_target, actor), changes in groups.items():
            slots = tuple(sorted(change.slot for change in changes))
            sources = self._list_servers(change.source for change in changes)
            targets = self._list_servers(change.target for change in changes)
            reason = cause.value if cause else "it had no owner"
            message = (
                f"each of slots {format_slots(slots)} got {'a new' if has_target else 'no'} owner because {reason} "
                f"(from {format_names(sources)} to {format_names(targets)})"
            )
            puts |= self._build_event_put(
                "slots_moved", message, actor=actor, slots=slots, servers=(*sources, *targets)
            )
        if moves := [change for change in all_changes if change.source and change.target and not change.is_planned]:
            puts |= self._build_event_put(
                "failover",
                "slots changed owner; the lowest headroom is unknown, because their controller was replaced",
                is_pending=True,
                slots=tuple(change.slot for change in moves),
                servers=self._list_servers(writer for change in moves for writer in (change.source, change.target)),
            )
        return puts

    def _list_servers(self, writers: Iterable[Writer | None]) -> list[str]:
        members = map(self._membership.find_writer_member, writers)
        return sorted({member.node.server.name for member in members if member})
