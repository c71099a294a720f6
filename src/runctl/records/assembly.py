"""Builds trigger records from the blocks of the `decisions` and `triggered` logs. It does no I/O.

A caller reads the ranges that the assembler lists, and passes every block to `add_block`, until none is listed. A
range that is not decided yet is passed as a `pending` gap.

Invariant: a record is `complete` only if saved fragments cover its window on each of its slots, and `incomplete` only
if no further cut can arrive. So the state of a record changes once, unless saved data is lost later.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from operator import attrgetter
from typing import NamedTuple

from runctl.archive.tables import list_entries
from runctl.model.blocks import Block, LogId, LogRange
from runctl.model.chunks import Fragment
from runctl.model.decisions import Decision, RefusedTriggers, decode_cut, decode_decision
from runctl.model.gaps import Gap, GapReason, clip_gaps, select_gaps
from runctl.model.identifiers import SlotId, Stream
from runctl.model.record_states import RecordState
from runctl.model.ticks import (
    MAX_TICK,
    Tick,
    TickRange,
    ceil_to_grid,
    floor_to_grid,
    merge_ranges,
    subtract_ranges,
    to_ticks,
)

# Nearly every cut is appended within this time of its window's end, or of its decision's entry if that is later.
USUAL_CUT_DELAY_TICKS = to_ticks(0.3)
# A refusal has the tick of an API server's clock, which can be ahead of the front-end that records it.
_REFUSAL_MARGIN_TICKS = to_ticks(1)
_HARMLESS_REASONS = (GapReason.NOT_REQUESTED, GapReason.PAUSED)

DecisionKey = tuple[Tick, str]


class Record(NamedTuple):
    decision: Decision
    # By slot, in tick order. Without payloads, a slot that lacks nothing has none.
    fragments: dict[SlotId, list[Fragment]]
    # The ticks of the window that no fragment covers, for each slot that has any.
    gaps: dict[SlotId, list[Gap]]

    @property
    def state(self) -> RecordState:
        return derive_state(gap.reason for gaps in self.gaps.values() for gap in gaps)


class RunLogs(NamedTuple):
    """The logs in which the decisions of one run can be."""

    slots: Sequence[SlotId]
    recorder_slots: Sequence[SlotId]
    # No entry of a decision is this far after its tick.
    lifetime_ticks: int


@dataclass(slots=True)
class _Assembly:
    decision: Decision
    # The slots whose fragments do not cover the window yet.
    open_slots: set[SlotId]
    # The tick of its first entry in a `decisions` log, if it has one.
    recorded_tick: Tick | None = None
    # By slot, and then by start tick, because a front-end that has lost its memory can repeat a cut.
    fragments: dict[SlotId, dict[Tick, Fragment]] = field(default_factory=dict)
    gaps: dict[SlotId, list[Gap]] = field(default_factory=dict)


@dataclass(slots=True)
class _LogState:
    read_ranges: list[TickRange] = field(default_factory=list)
    gaps: list[Gap] = field(default_factory=list)


class RecordAssembler:
    def __init__(
        self,
        grid_ticks: int,
        run_number: int | None = None,
        *,
        keeps_payloads: bool,
        slots: Collection[SlotId] | None = None,
    ) -> None:
        """Without `keeps_payloads`, it needs only the header of each cut.

        It ignores the entries of other runs, and the parts of records that are not on `slots`.
        """
        self._slots = None if slots is None else frozenset(slots)
        self._keeps_payloads = keeps_payloads
        self._grid_ticks = grid_ticks
        self._run_number = run_number
        self._assemblies: dict[DecisionKey, _Assembly] = {}
        self._refusals: dict[str, RefusedTriggers] = {}
        self._logs: defaultdict[LogId, _LogState] = defaultdict(_LogState)

    def add_block(self, block: Block) -> None:
        """A malformed entry counts as absent. `verify` reports it."""
        log = self._logs[block.slot, block.stream]
        log.read_ranges = merge_ranges([*log.read_ranges, (block.start_tick, block.end_tick)])
        if block.gap_reason is not None:
            log.gaps.append(Gap(block.start_tick, block.end_tick, block.gap_reason))
        is_cut, is_header_only = block.stream is Stream.TRIGGERED, not self._keeps_payloads
        for entry_tick, payload in list_entries(block):
            try:
                entry = decode_cut(payload, is_header_only) if is_cut else decode_decision(payload)
            except ValueError:
                continue
            if isinstance(entry, tuple):
                self.add_parts(entry.decision, block.slot, entry.parts)
            elif isinstance(entry, Decision):
                self.add_decision(entry, entry_tick)
            elif self._run_number in (None, entry.run_number):
                self._refusals.setdefault(entry.id, entry)

    def add_decision(self, decision: Decision, recorded_tick: Tick | None) -> None:
        if (assembly := self._find_assembly(decision)) and recorded_tick is not None:
            assembly.recorded_tick = min(recorded_tick, assembly.recorded_tick or MAX_TICK)

    def add_parts(self, decision: Decision, slot: SlotId, parts: Iterable[Fragment | Gap]) -> None:
        assembly = self._find_assembly(decision)
        # A slot that lacks nothing still takes a fragment before the window, whose last frame reaches into it.
        if assembly is None or (slot not in assembly.open_slots and slot not in assembly.fragments):
            return
        fragments = assembly.fragments.setdefault(slot, {})
        for part in parts:
            if isinstance(part, Gap):
                assembly.gaps.setdefault(slot, []).append(part)
            else:
                fragments[part.start_tick] = part
        covered_tick = assembly.decision.start_tick
        for start_tick in sorted(fragments):
            if start_tick <= covered_tick < fragments[start_tick].end_tick:
                covered_tick = fragments[start_tick].end_tick
        if covered_tick >= assembly.decision.end_tick:
            assembly.open_slots.discard(slot)
            if not self._keeps_payloads:
                del assembly.fragments[slot]

    def _find_assembly(self, decision: Decision) -> _Assembly | None:
        if self._run_number is not None and decision.run_number != self._run_number:
            return None
        if (assembly := self._assemblies.get(key := decision.key)) is None:
            slots = decision.slot_ids if self._slots is None else decision.slot_ids & self._slots
            assembly = self._assemblies[key] = _Assembly(decision, set(slots))
        return assembly

    def forget_pending_ranges(self) -> None:
        """Have them listed again, because they may have been decided since."""
        for log in self._logs.values():
            if pending := [(gap.start_tick, gap.end_tick) for gap in log.gaps if gap.reason is GapReason.PENDING]:
                log.read_ranges = subtract_ranges(log.read_ranges, pending)
                log.gaps = [gap for gap in log.gaps if gap.reason is not GapReason.PENDING]

    def discard_records(self, end_tick: Tick) -> None:
        """Free the records whose tick is before `end_tick`."""
        self._assemblies = {key: assembly for key, assembly in self._assemblies.items() if key[0] >= end_tick}

    def list_unread_decision_ranges(
        self, logs: RunLogs, ticks: TickRange, *, searches_cuts: bool = True
    ) -> list[LogRange]:
        """Return ranges to read before `list_decisions` and `count_refusals` know all of `ticks`."""
        return self._list_unread(self._list_recorder_ranges(logs, ticks)) or self._list_unread(
            self._list_unrecorded_ranges(logs, ticks) if searches_cuts else ()
        )

    def find_final_tick(self, logs: RunLogs, ticks: TickRange) -> Tick:
        """Return the tick in `ticks` before which no further decision can arrive."""
        final_tick = ticks[1]
        for log_range in (*self._list_recorder_ranges(logs, ticks), *self._list_unrecorded_ranges(logs, ticks)):
            for start_tick, _ in self._list_undecided(log_range)[:1]:
                final_tick = min(final_tick, Tick(start_tick - logs.lifetime_ticks))
        return max(ticks[0], final_tick)

    def _list_recorder_ranges(self, logs: RunLogs, ticks: TickRange) -> list[LogRange]:
        bounds = Tick(max(0, ticks[0] - _REFUSAL_MARGIN_TICKS)), Tick(ticks[1] + logs.lifetime_ticks)
        return [LogRange(slot, Stream.DECISIONS, *bounds) for slot in logs.recorder_slots]

    def _list_unrecorded_ranges(self, logs: RunLogs, ticks: TickRange) -> list[LogRange]:
        """A decision whose entries fell into gaps of its recorders' logs can survive in its cuts."""
        gaps = [
            gap
            for slot in logs.recorder_slots
            for gap in clip_gaps(
                self._logs[slot, Stream.DECISIONS].gaps, ticks[0], Tick(ticks[1] + logs.lifetime_ticks)
            )
            if gap.reason not in (*_HARMLESS_REASONS, GapReason.PENDING)
        ]
        if not gaps:
            return []
        start_tick = max(ticks[0], min(gap.start_tick for gap in gaps) - logs.lifetime_ticks)
        end_tick = min(ticks[1], max(gap.end_tick for gap in gaps)) + logs.lifetime_ticks
        return [LogRange(slot, Stream.TRIGGERED, Tick(start_tick), Tick(end_tick)) for slot in logs.slots]

    def list_unread_cut_ranges(self, decisions: Iterable[Decision]) -> list[LogRange]:
        """Return ranges to read before `build_record` has all that is saved of `decisions`.

        The first ones are where the cuts usually are. Only a slot that still lacks ticks is searched to the deadline.
        """
        assemblies = [assembly for decision in decisions if (assembly := self._assemblies[decision.key]).open_slots]
        if not assemblies:
            return []
        ticks = [max(assembly.decision.end_tick, assembly.recorded_tick or 0) for assembly in assemblies]
        usual_ticks = Tick(min(ticks)), Tick(max(ticks) + USUAL_CUT_DELAY_TICKS)
        slots = sorted(set[SlotId]().union(*(assembly.open_slots for assembly in assemblies)))
        if ranges := self._list_unread(LogRange(slot, Stream.TRIGGERED, *usual_ticks) for slot in slots):
            return ranges
        start_tick = min(assembly.decision.tick for assembly in assemblies)
        end_tick = max(assembly.decision.deadline_tick for assembly in assemblies)
        return self._list_unread(LogRange(slot, Stream.TRIGGERED, start_tick, end_tick) for slot in slots)

    def _list_unread(self, ranges: Iterable[LogRange]) -> list[LogRange]:
        grid_ticks = self._grid_ticks
        return [
            LogRange(slot, stream, *ticks)
            for slot, stream, start_tick, end_tick in ranges
            for ticks in subtract_ranges(
                [(floor_to_grid(start_tick, grid_ticks), ceil_to_grid(end_tick, grid_ticks))],
                self._logs[slot, stream].read_ranges,
            )
        ]

    def _list_undecided(self, log_range: LogRange) -> list[TickRange]:
        log, ticks = self._logs[log_range.slot, log_range.stream], (log_range.start_tick, log_range.end_tick)
        pending = [
            (gap.start_tick, gap.end_tick) for gap in clip_gaps(log.gaps, *ticks) if gap.reason is GapReason.PENDING
        ]
        return merge_ranges([*pending, *subtract_ranges([ticks], log.read_ranges)])

    def list_decisions(self, ticks: TickRange) -> list[Decision]:
        """Return the decisions whose tick is in `ticks`, in the order of their records' numbers."""
        keys = sorted(self._assemblies)
        selected = keys[bisect_left(keys, (ticks[0], "")) : bisect_left(keys, (ticks[1], ""))]
        return [self._assemblies[key].decision for key in selected]

    def get_recorded_tick(self, decision: Decision) -> Tick | None:
        return self._assemblies[decision.key].recorded_tick

    def count_refusals(self, ticks: TickRange) -> Counter[str]:
        """Return the number of refused triggers for each reason."""
        counts: Counter[str] = Counter()
        for refusal in self._refusals.values():
            if ticks[0] <= refusal.tick < ticks[1]:
                counts[refusal.reason] += refusal.count
        return counts

    def build_record(self, decision: Decision) -> Record:
        assembly = self._assemblies[decision.key]
        fragments = {
            slot: sorted(parts.values(), key=attrgetter("start_tick")) for slot, parts in assembly.fragments.items()
        }
        gaps = {
            slot: self._explain_missing_ticks(assembly, slot, fragments.get(slot, ()))
            for slot in sorted(assembly.open_slots)
        }
        return Record(assembly.decision, fragments, gaps)

    def _explain_missing_ticks(self, assembly: _Assembly, slot: SlotId, fragments: Collection[Fragment]) -> list[Gap]:
        decision = assembly.decision
        candidates = [*assembly.gaps.get(slot, ())]
        if self._list_undecided(LogRange(slot, Stream.TRIGGERED, decision.tick, decision.deadline_tick)):
            # Even a cut's gap is provisional, because a repeated cut can have the fragments.
            candidates, reason = [], GapReason.PENDING
        else:
            log_gaps = clip_gaps(self._logs[slot, Stream.TRIGGERED].gaps, decision.end_tick, decision.deadline_tick)
            reasons = [gap.reason for gap in sorted(log_gaps) if gap.reason not in _HARMLESS_REASONS]
            # A log without gaps has all that its front-end appended, so the decision never reached that front-end.
            reason = min(reasons, key=lambda reason: not reason.is_loss, default=GapReason.FRONTEND_DOWN)
        window = decision.start_tick, decision.end_tick
        present = [(fragment.start_tick, fragment.end_tick) for fragment in fragments]
        return list_missing_ticks(window, present, [*candidates, Gap(*window, reason)])


def derive_state(gap_reasons: Iterable[str]) -> RecordState:
    if not (reasons := set(gap_reasons)):
        return RecordState.COMPLETE
    return RecordState.PENDING if GapReason.PENDING in reasons else RecordState.INCOMPLETE


def list_missing_ticks(window: TickRange, present: Iterable[TickRange], candidates: Sequence[Gap]) -> list[Gap]:
    """Return the ticks of `window` that are not `present`, each with the reason of the first candidate that has it."""
    gaps = select_gaps(candidates)
    return [gap for ticks in subtract_ranges([window], present) for gap in clip_gaps(gaps, *ticks)]
