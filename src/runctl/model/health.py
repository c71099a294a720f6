"""Health, and the conditions that explain it."""

from collections.abc import Iterable, Sequence
from enum import StrEnum
from itertools import groupby
from operator import attrgetter

from msgspec import Struct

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


class Condition(Struct, frozen=True, kw_only=True):
    """One cause that an operator should know of. With `Health.HEALTHY` it is only a notice."""

    # Constant while the cause lasts, for example "rack_down/r3". It identifies the alarm.
    key: str
    health: Health
    cause: str
    remedy: str
    # None means every module.
    modules: tuple[str, ...] | None = None
    slots: tuple[SlotId, ...] = ()

    def affects_partition(self, partition: PartitionSpec) -> bool:
        return self.modules is None or any(module in partition.modules for module in self.modules)


def compute_health(conditions: Iterable[Condition]) -> Health:
    return max((condition.health for condition in conditions), key=attrgetter("level"), default=Health.HEALTHY)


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
