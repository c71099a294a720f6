"""Health, and the conditions that explain it."""

from collections.abc import Iterable, Sequence
from enum import StrEnum
from itertools import groupby
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import replace

from runctl.model.identifiers import SlotId
from runctl.model.spec import PartitionSpec


class Health(StrEnum):
    """Ordered from best to worst."""

    HEALTHY = "healthy"
    AT_RISK = "at_risk"
    DEGRADED = "degraded"

    @property
    def level(self) -> int:
        return list(Health).index(self)


class Condition(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One cause that an operator should know of. With `Health.HEALTHY` it is only a notice."""

    # Constant while the cause lasts, for example "rack_down/r3". It identifies the alarm.
    key: str
    health: Health
    cause: str
    remedy: str
    # None means every module.
    modules: tuple[str, ...] | None = None
    slots: tuple[SlotId, ...] = ()
    # The names of whatever else it affects, such as servers. With `slots`, they are its scope.
    subjects: tuple[str, ...] = ()
    # Identifies each problem that it combines, if their subjects can be the same. A new one makes its alarm grow.
    problem_keys: tuple[str, ...] = ()
    # Its alarm does not clear until it is acknowledged.
    is_latched: bool = False
    # In the alarm of a failure in a rack: the losses of redundancy that `health` and `cause` include.
    consequences: tuple["Condition", ...] = ()

    def exceeds_condition(self, other: "Condition") -> bool:
        """Return whether this is more severe than `other`, or has a slot, subject or problem that `other` lacks."""
        is_covered = set(self.slots).issubset(other.slots) and set(self.subjects).issubset(other.subjects)
        has_new_problem = not set(self.problem_keys).issubset(other.problem_keys)
        return self.health.level > other.health.level or not is_covered or has_new_problem

    def affects_partition(self, partition: PartitionSpec) -> bool:
        return self.modules is None or any(module in partition.modules for module in self.modules)


def compute_health(conditions: Iterable[Condition]) -> Health:
    return max((condition.health for condition in conditions), key=attrgetter("level"), default=Health.HEALTHY)


def merge_conditions(conditions: Iterable[Condition]) -> list[Condition]:
    """Return one condition per key. For example, a failed row makes every cell report `slots_recovering`."""
    merged: dict[str, Condition] = {}
    for condition in conditions:
        first = merged.setdefault(condition.key, condition)
        # A cell that is degraded must not stop the partitions of one that is only at risk.
        modules = max(first, condition, key=attrgetter("health.level")).modules
        if first.health is condition.health:
            modules = _join_modules(first.modules, condition.modules)
        if condition.exceeds_condition(first):
            first = replace(
                first,
                health=compute_health([first, condition]),
                cause="; ".join(dict.fromkeys([*first.cause.split("; "), *condition.cause.split("; ")])),
                slots=tuple(sorted({*first.slots, *condition.slots})),
                subjects=tuple(dict.fromkeys([*first.subjects, *condition.subjects])),
            )
        if first is not condition:
            merged[condition.key] = replace(first, modules=modules)
    return list(merged.values())


def _join_modules(first: tuple[str, ...] | None, second: tuple[str, ...] | None) -> tuple[str, ...] | None:
    return None if first is None or second is None else tuple(sorted({*first, *second}))


def format_names(names: Sequence[str], limit: int = 6) -> str:
    listed = ", ".join(names[:limit]) or "none"
    return f"{listed} and {len(names) - limit} more" if len(names) > limit else listed


def format_slots(slots: Iterable[int]) -> str:
    """Return `slots` in range notation, for example "0-3,7"."""
    parts = []
    for _, group in groupby(enumerate(sorted(set(slots))), key=lambda pair: pair[1] - pair[0]):
        first, *rest = (slot for _, slot in group)
        parts.append(f"{first}-{rest[-1]}" if rest else str(first))
    return ",".join(parts)
