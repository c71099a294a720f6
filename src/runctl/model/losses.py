"""What a run or dump has lost, as a sentence and as the condition of its alarm."""

import math
from collections import Counter
from collections.abc import Iterable
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord, RunRecord
from runctl.model.formatting import format_slot_time
from runctl.model.gaps import GapReason, LogGap
from runctl.model.health import Condition, Health, format_slots
from runctl.model.identifiers import SlotId
from runctl.model.outcomes import MAX_SMALL_LOSS_TICKS
from runctl.model.ticks import to_seconds

SMALL_LOSSES_KEY = "slots_small_losses"


class LossSummary(Struct, frozen=True):
    """Its size does not grow with the number of gaps, and the summaries of several cells can be added."""

    kind: Literal["run", "dump"]
    number: int
    slots: tuple[SlotId, ...]
    reasons: frozenset[GapReason]
    # The lost ticks of all logs together, and of the log that has lost the most.
    tick_count: int
    max_log_tick_count: int

    def add_summary(self, other: "LossSummary") -> "LossSummary":
        """`other` must be of other slots of the same run or dump."""
        return replace(
            self,
            slots=tuple(sorted([*self.slots, *other.slots])),
            reasons=self.reasons | other.reasons,
            tick_count=self.tick_count + other.tick_count,
            max_log_tick_count=max(self.max_log_tick_count, other.max_log_tick_count),
        )

    def describe_loss(self) -> str:
        return (
            f"lost {format_slot_time(self.tick_count)} on slots {format_slots(self.slots)} "
            f"({', '.join(sorted(self.reasons))}){' and is incomplete' if self.kind == 'dump' else ''}"
        )

    def build_condition(self) -> Condition:
        """`health` gives only the alarm's severity: a past loss does not degrade a partition."""
        key = f"data_lost/{self.kind}/{self.number}"
        health = Health.AT_RISK if self.reasons == {GapReason.ALERT_LATE} else Health.DEGRADED
        # An acknowledged loss is new again when it has another reason, or has grown to the next power of ten.
        exponent = math.floor(math.log10(to_seconds(self.tick_count)))
        subjects: tuple[str, ...] = (*sorted(self.reasons), f"1e{exponent} s")
        if self.kind == "run" and self.max_log_tick_count <= MAX_SMALL_LOSS_TICKS:
            key, health, subjects = SMALL_LOSSES_KEY, Health.HEALTHY, ()
        return Condition(
            key=key,
            health=health,
            cause=f"{self.kind} {self.number} {self.describe_loss()}",
            remedy=f"`runctl get gaps --{self.kind} {self.number}` lists the ranges; then acknowledge this alarm",
            slots=self.slots,
            subjects=subjects,
            is_latched=True,
        )


def summarize_losses(record: CaptureRecord, losses: Iterable[LogGap]) -> LossSummary:
    tick_counts: Counter[LogId] = Counter()
    reasons = set()
    for slot, stream, gap in losses:
        tick_counts[slot, stream] += gap.tick_count
        reasons.add(gap.reason)
    return LossSummary(
        "run" if isinstance(record, RunRecord) else "dump",
        record.number,
        tuple(sorted({slot for slot, _ in tick_counts})),
        frozenset(reasons),
        tick_counts.total(),
        max(tick_counts.values(), default=0),
    )
