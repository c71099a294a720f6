"""The result of an audit."""

from enum import StrEnum

from msgspec import Struct

from runctl.model.blocks import LogRange


class AuditError(RuntimeError):
    """The audit cannot obtain its evidence, so it has no result."""


class ViolationKind(StrEnum):
    # P1 and P4
    MISSING = "missing"
    DUPLICATED = "duplicated"
    ALTERED = "altered"
    # A gap record covers ticks that were saved, or were requested and could be read.
    HIDDEN = "hidden"
    # The reported losses differ from the stored ones.
    MISREPORTED = "misreported"
    DIVERGENT_COPIES = "divergent_copies"
    UNDER_REPLICATED = "under_replicated"
    # P2
    STALE_WRITE = "stale_write"
    # P6
    SHORT_DUMP = "short_dump"
    TORN_RUN = "torn_run"


class Violation(Struct, frozen=True):
    kind: ViolationKind
    message: str
    slot: int | None = None

    def __str__(self) -> str:
        return f"{self.kind}: {self.message}"


def build_violation(kind: ViolationKind, log_range: LogRange, cause: str) -> Violation:
    return Violation(kind, f"{log_range}: {cause}", log_range.slot)


class AuditReport(Struct, frozen=True, kw_only=True):
    """Tick counts are sums over slots and streams."""

    ok: bool
    # The first violations of each kind. `violation_counts` counts all.
    violations: list[Violation]
    violation_counts: dict[ViolationKind, int]
    lost_ticks: int
    lost_ticks_by_reason: dict[str, int]
    # The `frontend_down` ticks, and the `cause_unknown` ones for which the front-end's ledger has an outage.
    frontend_lost_ticks: int = 0
    # Ticks in the logs whose bytes equal the ledger's.
    verified_ticks: int
    # Ticks that were requested and produced, but are neither saved nor in a gap yet.
    pending_ticks: int
    # Every copy counts.
    compared_bytes: int
    log_count: int
