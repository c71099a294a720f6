"""The front-end's part of triggered readout: it holds decisions, and cuts their windows out of the raw rings.

Invariant: a submission is confirmed only when it is in the store, and all progress is derived from the store's entries.
So however often a decision is submitted, and whenever the process restarts, each tick of its window is in one cut.
"""

import asyncio
import contextlib
import heapq
import logging
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple, Protocol

import msgspec

from runctl.model.chunks import Fragment
from runctl.model.decisions import Cut, Decision, encode_cut, encode_decision
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MIN_TICK, Tick, to_seconds, to_ticks
from runctl.protocol.frontend import (
    MAX_DECISION_LEAD_TICKS,
    MAX_LATENCY_TICKS,
    Submission,
    SubmissionResult,
    SubmissionResults,
    SubmissionStatus,
    SubmitDecisions,
)
from runctl.ring.entry_store import Entry, EntryKind, EntryStore, NewEntry
from runctl.ring.replies import ChunkSource

logger = logging.getLogger(__name__)

STORE_DIRECTORY = "triggers"
# A cut ends with the fragment that reaches this size.
CUT_BYTES = 2**21
# One step takes a few milliseconds at most, so that a backlog of cuts does not delay a dump's reads or a confirmation.
STEP_BYTES, STEP_CUT_COUNT = 2**22, 50
# The intervals between steps while a backlog remains, while a window has not ended, and otherwise.
BACKLOG_INTERVAL_S, PENDING_INTERVAL_S, IDLE_INTERVAL_S = 0.001, 0.02, 1.0
# The store may hold as much as the raw rings do, or this if that is more.
MIN_CAPACITY_BYTES = 2**26
# Counted for each held decision and for each of its slots, besides the payload.
OVERHEAD_BYTES = 256
# This long before its deadline, a window is cut as it is, and a new decision is expired.
DEADLINE_MARGIN_TICKS = to_ticks(0.25)


class RawSource(Protocol):
    """One slot's raw stream, or its only one."""

    @property
    def sealed_tick(self) -> Tick: ...

    @property
    def frame_ticks(self) -> int:
        """A frame is in the fragment that has its first tick, and has data of this many ticks."""

    def read_parts(self, start_tick: Tick, end_tick: Tick, max_bytes: int) -> list[Fragment | Gap]:
        """Return consecutive parts, from the one that contains `start_tick` to one that reaches either limit.

        `end_tick` is at most `sealed_tick`. An empty result means that the read must be repeated.
        """


class RawSlot(NamedTuple):
    bytes_per_s: float
    # None while the slot has no ring.
    source: RawSource | None


@dataclass(slots=True)
class HeldDecision:
    decision: Decision
    # For each slot whose window is not cut to its end: where its next cut starts, or None before the first.
    cut_ticks: dict[SlotId, Tick | None]
    is_recorded: bool = False
    needs_entry: bool = False
    reserved_bytes: float = 0.0


class Cutter:
    """Call `run` in a task."""

    def __init__(
        self,
        directory: Path,
        slots: Mapping[SlotId, RawSlot],
        grid_ticks: int,
        depth_ticks: int,
        start_tick: Tick,
        on_entry: Callable[[Entry], None] = lambda _: None,
    ) -> None:
        """The caller may change `slots` later. `start_tick` is the first tick of a new store.

        `on_entry` gets each new entry, and first those of the store, because a process may have ended before its call.
        """
        self._slots, self._depth_ticks, self._on_entry = slots, depth_ticks, on_entry
        retention_ticks = depth_ticks + MAX_DECISION_LEAD_TICKS + MAX_LATENCY_TICKS + 2 * grid_ticks
        self._store = EntryStore(directory / STORE_DIRECTORY, grid_ticks, retention_ticks, start_tick)
        self._held: dict[str, HeldDecision] = {}
        # A heap of the deadline and the ID of each held decision.
        self._deadlines: list[tuple[Tick, str]] = []
        # Those that lack an entry, in the order of their submissions.
        self._pending: dict[str, HeldDecision] = {}
        self._reserved_bytes = 0.0
        self._recorded_counts: Counter[str] = Counter()
        self._is_store_failing = False
        self._has_submission = asyncio.Event()
        for entry in self._store.list_entries():
            on_entry(entry)
            if entry.kind is EntryKind.SUBMISSION:
                self._hold_decision(msgspec.msgpack.decode(entry.read_payload(), type=Submission))
            elif held := self._held.get(entry.decision_id):
                self._record_progress(held, entry)

    @property
    def last_entry_tick(self) -> Tick:
        return self._store.last_tick

    def close(self) -> None:
        self._store.close()

    async def run(self, get_present_tick: Callable[[], Tick]) -> None:
        while True:
            if self.append_due_entries(get_present_tick()):
                await asyncio.sleep(BACKLOG_INTERVAL_S)
                continue
            if not self._pending:
                self._has_submission.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(IDLE_INTERVAL_S):
                        await self._has_submission.wait()
            await asyncio.sleep(PENDING_INTERVAL_S)

    def find_source(self, slot: SlotId, stream: Stream, present_tick: Tick) -> ChunkSource | None:
        """`stream` is a trigger stream. All slots of a front-end have the same `decisions`."""
        if slot not in self._slots:
            return None
        kind, key = (EntryKind.CUT, slot) if stream is Stream.TRIGGERED else (EntryKind.DECISION, 0)
        return partial(self._store.read_chunks, kind, key, present_tick)

    def submit_decisions(self, request: SubmitDecisions, present_tick: Tick, oldest_tick: Tick) -> SubmissionResults:
        self._forget_expired_decisions(present_tick)
        found = [held.decision if (held := self._held.get(name)) else None for name in request.lookup_ids]
        ring_bytes = to_seconds(self._depth_ticks) * sum(slot.bytes_per_s for slot in self._slots.values())
        free_bytes = max(MIN_CAPACITY_BYTES, ring_bytes) - self._store.stored_bytes
        results = [self._submit_decision(item, present_tick, oldest_tick, free_bytes) for item in request.submissions]
        # Refusals are most frequent when the store is full. They are small, and expire like any entry.
        for refusal in request.refusals:
            self._append_entry(NewEntry(EntryKind.DECISION, encode_decision(refusal)), present_tick)
        if self._pending:
            self._has_submission.set()
        return SubmissionResults(results, found, dict(self._recorded_counts), present_tick, oldest_tick)

    def append_due_entries(self, present_tick: Tick) -> bool:
        """Take one step, and return whether its limits have ended it."""
        self._forget_expired_decisions(present_tick)
        self._store.delete_expired_entries(present_tick)
        free_bytes = STEP_BYTES
        for held in list(self._pending.values()):
            decision = held.decision
            if held.needs_entry and self._can_append(decision, decision.tick, present_tick):
                new_entry = NewEntry(EntryKind.DECISION, encode_decision(decision), decision.id)
                if entry := self._append_entry(new_entry, present_tick):
                    self._record_progress(held, entry)
            if decision.end_tick <= present_tick:
                for slot in list(held.cut_ticks):
                    while slot in held.cut_ticks and (entry := self._cut_slot(held, slot, present_tick)):
                        self._record_progress(held, entry)
                        if (free_bytes := free_bytes - max(entry.size, STEP_BYTES // STEP_CUT_COUNT)) <= 0:
                            return True
        return False

    def _submit_decision(
        self, submission: Submission, present_tick: Tick, oldest_tick: Tick, free_bytes: float
    ) -> SubmissionResult:
        held = self._held.get(submission.decision.id)
        decision = held.decision if held else submission.decision
        confirmation = SubmissionResult(SubmissionStatus.HELD)
        if held:
            confirmation = SubmissionResult(SubmissionStatus.DUPLICATE, decision)
            if held.is_recorded or not submission.is_recorded:
                return confirmation
        elif decision.start_tick < oldest_tick:
            return SubmissionResult(SubmissionStatus.EXPIRED)
        elif decision.tick > present_tick + MAX_DECISION_LEAD_TICKS:
            return SubmissionResult(SubmissionStatus.EARLY)
        elif self._reserved_bytes + self._estimate_size(decision) > free_bytes:
            return SubmissionResult(SubmissionStatus.FULL)
        if self._is_near_deadline(decision, present_tick):
            return SubmissionResult(SubmissionStatus.EXPIRED)
        submission = Submission(decision, submission.is_recorded)
        new_entry = NewEntry(EntryKind.SUBMISSION, msgspec.msgpack.encode(submission), decision.id)
        if not self._append_entry(new_entry, present_tick):
            return SubmissionResult(SubmissionStatus.FULL)
        self._hold_decision(submission)
        return confirmation

    def _hold_decision(self, submission: Submission) -> None:
        decision = submission.decision
        held = self._held.get(decision.id)
        # The store can have an expired decision and a later one with the same ID.
        if held is None or held.decision != decision:
            self._finish_decision(decision.id)
            held = self._held[decision.id] = HeldDecision(decision, dict.fromkeys(self._list_own_slots(decision)))
            held.reserved_bytes = self._estimate_size(decision)
            self._reserved_bytes += held.reserved_bytes
            heapq.heappush(self._deadlines, (self._get_deadline(decision), decision.id))
        if submission.is_recorded:
            held.is_recorded = held.needs_entry = True
            self._recorded_counts[decision.type] += 1
        self._pending[decision.id] = held
        if not (held.needs_entry or held.cut_ticks):
            self._finish_decision(decision.id)

    def _cut_slot(self, held: HeldDecision, slot: SlotId, present_tick: Tick) -> Entry | None:
        """Append the next cut, if the ring has the window's end or may not get it in time."""
        decision, source = held.decision, self._slots[slot].source
        if (start_tick := held.cut_ticks[slot]) is None:
            # The frame that has the window's first tick may be in an earlier fragment.
            start_tick = Tick(max(0, decision.start_tick - (source.frame_ticks - 1 if source else 0)))
        sealed_tick = min(decision.end_tick, source.sealed_tick if source else MIN_TICK)
        is_due = sealed_tick == decision.end_tick or self._is_near_deadline(decision, present_tick)
        if not (is_due and self._can_append(decision, decision.end_tick, present_tick)):
            return None
        parts: list[Fragment | Gap] = [Gap(start_tick, decision.end_tick, GapReason.FRONTEND_DOWN)]
        if source and start_tick < sealed_tick and not (parts := source.read_parts(start_tick, sealed_tick, CUT_BYTES)):
            return None
        payload = encode_cut(Cut(decision, parts))
        return self._append_entry(NewEntry(EntryKind.CUT, payload, decision.id, slot, parts[-1].end_tick), present_tick)

    def _record_progress(self, held: HeldDecision, entry: Entry) -> None:
        if entry.kind is EntryKind.DECISION:
            held.needs_entry = False
        elif entry.cut_end_tick >= held.decision.end_tick:
            held.cut_ticks.pop(SlotId(entry.slot), None)
        elif entry.slot in held.cut_ticks:
            held.cut_ticks[SlotId(entry.slot)] = entry.cut_end_tick
        if not (held.needs_entry or held.cut_ticks):
            self._finish_decision(held.decision.id)

    def _finish_decision(self, decision_id: str) -> None:
        if held := self._pending.pop(decision_id, None):
            self._reserved_bytes -= held.reserved_bytes
            held.reserved_bytes = 0.0

    def _forget_expired_decisions(self, present_tick: Tick) -> None:
        while self._deadlines and self._deadlines[0][0] <= present_tick:
            _, decision_id = heapq.heappop(self._deadlines)
            if (held := self._held.get(decision_id)) and self._get_deadline(held.decision) <= present_tick:
                self._finish_decision(decision_id)
                del self._held[decision_id]

    def _append_entry(self, new_entry: NewEntry, present_tick: Tick) -> Entry | None:
        try:
            entry = self._store.append_entry(new_entry, present_tick)
        except OSError as error:
            if not self._is_store_failing:
                logger.warning("cannot append to the trigger streams: %s", error)
            self._is_store_failing = True
            return None
        self._is_store_failing = False
        self._on_entry(entry)
        return entry

    def _can_append(self, decision: Decision, min_tick: Tick, present_tick: Tick) -> bool:
        return min_tick <= present_tick and self._store.get_append_tick(present_tick) < self._get_deadline(decision)

    def _get_deadline(self, decision: Decision) -> Tick:
        """The store would not keep a decision for longer than a ring's depth."""
        return min(decision.deadline_tick, Tick(decision.tick + self._depth_ticks))

    def _is_near_deadline(self, decision: Decision, present_tick: Tick) -> bool:
        margin_ticks = min(DEADLINE_MARGIN_TICKS, decision.lifetime_ticks // 8)
        return self._store.get_append_tick(present_tick) + margin_ticks >= self._get_deadline(decision)

    def _list_own_slots(self, decision: Decision) -> list[SlotId]:
        return sorted(decision.slot_ids.intersection(self._slots))

    def _estimate_size(self, decision: Decision) -> float:
        window_s = to_seconds(decision.end_tick - decision.start_tick)
        sizes = (OVERHEAD_BYTES + window_s * self._slots[slot].bytes_per_s for slot in self._list_own_slots(decision))
        return OVERHEAD_BYTES + sum(sizes)
