"""What a run or dump has lost, as a sentence and as the condition of its alarm."""

import math
from collections import Counter
from collections.abc import Iterable

from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord, RunRecord
from runctl.model.formatting import format_slot_time
from runctl.model.gaps import GapReason
from runctl.model.health import Condition, Health, format_slots
from runctl.model.outcomes import MAX_SMALL_LOSS_TICKS
from runctl.model.ticks import to_seconds
from runctl.runs.accounting import LogGap

SMALL_LOSSES_KEY = "slots_small_losses"


class LossSummary:
    def __init__(self, record: CaptureRecord, losses: Iterable[LogGap]) -> None:
        self.kind = "run" if isinstance(record, RunRecord) else "dump"
        self.number = record.number
        self._tick_counts: Counter[LogId] = Counter()
        self._reasons: set[GapReason] = set()
        for slot, stream, gap in losses:
            self._tick_counts[slot, stream] += gap.end_tick - gap.start_tick
            self._reasons.add(gap.reason)
        self.slots = tuple(sorted({slot for slot, _ in self._tick_counts}))

    def describe_loss(self) -> str:
        return (
            f"lost {format_slot_time(self._tick_counts.total())} on slots {format_slots(self.slots)} "
            f"({', '.join(sorted(self._reasons))}){' and is incomplete' if self.kind == 'dump' else ''}"
        )

    def build_condition(self) -> Condition:
        """`health` gives only the alarm's severity: a past loss does not degrade a partition."""
        key = f"data_lost/{self.kind}/{self.number}"
        health = Health.AT_RISK if self._reasons == {GapReason.ALERT_LATE} else Health.DEGRADED
        # An acknowledged loss is new again when it has another reason, or has grown to the next power of ten.
        exponent = math.floor(math.log10(to_seconds(self._tick_counts.total())))
        subjects: tuple[str, ...] = (*sorted(self._reasons), f"1e{exponent} s")
        if self.kind == "run" and max(self._tick_counts.values()) <= MAX_SMALL_LOSS_TICKS:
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
