"""Turns a client's decision into the one that front-ends get, or into a refusal. It does no I/O."""

import hashlib
from collections.abc import Iterable, Set
from functools import lru_cache
from typing import NamedTuple

from runctl.api.schemas.triggers import TriggerDecision, TriggerDisposition
from runctl.model.control import ControlRecord, RunRecord
from runctl.model.decisions import MAX_SLOT_LIST_BYTES, Decision
from runctl.model.health import format_slots
from runctl.model.identifiers import Address, SlotId, Stream
from runctl.model.names import describe_unknown_name, parse_slots
from runctl.model.schedule import LATE_FRACTION
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick, to_seconds, to_ticks
from runctl.model.trigger_streams import spread_frontends
from runctl.protocol.frontend import MAX_DECISION_LEAD_TICKS
from runctl.runs.coverage import get_group_slots, list_record_slots

_CACHED_SELECTION_COUNT = 256


class Refusal(NamedTuple):
    disposition: TriggerDisposition
    message: str


class PlannedTrigger(NamedTuple):
    id: str
    # Empty for an unknown type.
    type: str
    tick: Tick
    outcome: Decision | Refusal
    # The run that gets the record or the dead time. None if no run takes triggers at `tick` or at present.
    run: RunRecord | None


class _Selection(NamedTuple):
    run_number: int
    slots: str


def passes_prescale(type_name: str, trigger_id: str, prescale: int) -> bool:
    """Every server gives the same answer for an ID, so a repeat is no second chance."""
    digest = hashlib.blake2b(f"{type_name}/{trigger_id}".encode(), digest_size=8).digest()
    return int.from_bytes(digest, "little") % prescale == 0


def is_run_open(run: RunRecord, tick: Tick) -> bool:
    return run.start_tick <= tick < run.stop_tick and not any(start <= tick < end for start, end in run.pauses)


def list_recorders(spec: ClusterSpec, run: RunRecord, present_tick: Tick) -> list[Address]:
    """Return the front-ends whose `decisions` stream `run` saves, in an order that every server shares.

    The first ones are in distinct racks, or at least on distinct hosts.
    """
    slots = {slot for group in run.slot_groups if Stream.DECISIONS in group.streams for slot in get_group_slots(group)}
    for exclusion in run.exclusions:
        if exclusion.stop_tick > present_tick:
            slots -= exclusion.slots
    recorders = [spec.slots_by_id[slot] for slot in sorted(slots & spec.slots_by_id.keys())]
    return [slot.frontend for slot in spread_frontends(recorders, spec.failure_domains_by_frontend)]


class TriggerPlanner:
    """For one state of the cluster. `uncut_frontends` have said that they cannot cut."""

    def __init__(self, spec: ClusterSpec, control: ControlRecord, uncut_frontends: Set[Address]) -> None:
        self.spec = spec
        self.control = control
        self.uncut_frontends = uncut_frontends
        self._select_slots = lru_cache(_CACHED_SELECTION_COUNT)(self._compute_selection)
        self.group_slots = lru_cache(_CACHED_SELECTION_COUNT)(self._compute_slot_groups)

    def plan_trigger(self, request: TriggerDecision, present_tick: Tick, is_muted: bool = False) -> PlannedTrigger:
        tick = present_tick if request.tick is None else request.tick
        outcome: Decision | Refusal
        if is_muted:
            outcome = Refusal(TriggerDisposition.MUTED, "this source is muted; an expert can run `runctl unmute`")
        else:
            outcome = self._check_window(request, tick, present_tick) or self._decide(request, tick, present_tick)
        run: RunRecord | None
        if isinstance(outcome, Decision):
            run = next(run for run in self.control.runs.values() if run.number == outcome.run_number)
        else:
            run = self._find_affected_run(request, tick, present_tick)
        type_name = request.type if request.type in self.spec.trigger_types_by_name else ""
        return PlannedTrigger(request.id, type_name, tick, outcome, run)

    def _check_window(self, request: TriggerDecision, tick: Tick, present_tick: Tick) -> Refusal | None:
        trigger_types = self.spec.trigger_types_by_name
        if request.type not in trigger_types:
            message = describe_unknown_name("trigger type", request.type, trigger_types)
            return Refusal(TriggerDisposition.UNKNOWN_TYPE, message)
        age_s = to_seconds(present_tick - trigger_types[request.type].compute_window(tick)[0])
        if age_s > (max_age_s := (1 - LATE_FRACTION) * self.spec.ring_depth_s):
            return Refusal(
                TriggerDisposition.EXPIRED,
                f"the window has left the ring, or is about to: it began {age_s:.1f} s ago, and "
                f"ring_depth_s={self.spec.ring_depth_s:g} allows {max_age_s:g} s",
            )
        if tick - present_tick > MAX_DECISION_LEAD_TICKS:
            return Refusal(
                TriggerDisposition.FUTURE_TICK,
                f"tick={tick} is {to_seconds(tick - present_tick):.1f} s ahead of the detector time, and the limit is "
                f"{to_seconds(MAX_DECISION_LEAD_TICKS):g} s",
            )
        return None

    def _decide(self, request: TriggerDecision, tick: Tick, present_tick: Tick) -> Decision | Refusal:
        trigger_type = self.spec.trigger_types_by_name[request.type]
        runs = [run for run in self.control.runs.values() if is_run_open(run, tick)]
        # A slot's data is appended at the present tick, so an exclusion applies if it has begun by then.
        exclusions = tuple(
            exclusion.slots
            for run in runs
            for exclusion in run.exclusions
            if exclusion.start_tick <= max(tick, present_tick) and tick < exclusion.stop_tick
        )
        selection = self._select_slots(request.type, request.slots, tuple(run.number for run in runs), exclusions)
        if isinstance(selection, Refusal):
            return selection
        run = next(run for run in runs if run.number == selection.run_number)
        lifetime_ticks = min(run.trigger_tail_ticks, to_ticks(self.spec.ring_depth_s))
        start_tick, end_tick = trigger_type.compute_window(tick)
        if end_tick - tick >= lifetime_ticks:
            return Refusal(
                TriggerDisposition.NO_RUN,
                f"run {run.number} started before this trigger type was applied; start a run with `runctl run next`",
            )
        if not passes_prescale(request.type, request.id, trigger_type.prescale):
            return Refusal(TriggerDisposition.PRESCALED, f"type {request.type} has prescale={trigger_type.prescale}")
        before_ticks, after_ticks = tick - start_tick, end_tick - tick
        return Decision(
            request.id, request.type, tick, before_ticks, after_ticks, lifetime_ticks, selection.slots, run.number
        )

    def _list_requested_slots(self, type_name: str, slot_text: str | None) -> set[SlotId]:
        return set(self.spec.slots_by_trigger_type.get(type_name, ()) if slot_text is None else parse_slots(slot_text))

    def _compute_selection(
        self, type_name: str, slot_text: str | None, run_numbers: tuple[int, ...], exclusions: Iterable[Set[SlotId]]
    ) -> _Selection | Refusal:
        """The type's slots are narrowed to those of the open run, but a decision's own must all be in it."""
        try:
            slots = self._list_requested_slots(type_name, slot_text)
        except ValueError as error:
            return Refusal(TriggerDisposition.INVALID_SLOTS, str(error))
        if unknown_slots := slots - self.spec.slots_by_id.keys():
            message = f"unknown slot {format_slots(unknown_slots)}; the slots are {format_slots(self.spec.slots_by_id)}"
            return Refusal(TriggerDisposition.INVALID_SLOTS, message)
        slots_by_run = {
            run.number: run_slots
            for run in self.control.runs.values()
            if run.number in run_numbers and (run_slots := slots.intersection(list_record_slots(run)))
        }
        if len(slots_by_run) > 1:
            numbers = " and ".join(map(str, sorted(slots_by_run)))
            message = f"the slots are in runs {numbers}, but a record belongs to one; name slots of one partition"
            return Refusal(TriggerDisposition.INVALID_SLOTS, message)
        run_number, run_slots = next(iter(slots_by_run.items()), (0, set[SlotId]()))
        if not run_slots or (slot_text is not None and run_slots != slots):
            message = f"no run of slots {format_slots(slots - run_slots)} is open and unpaused at the trigger's tick"
            return Refusal(TriggerDisposition.NO_RUN, message)
        if not (included_slots := run_slots.difference(*exclusions)):
            return Refusal(TriggerDisposition.NO_RUN, f"slots {format_slots(slots)} are excluded from run {run_number}")
        included_text = format_slots(included_slots)
        if uncut := {key: ids for key, ids in self.group_slots(included_text).items() if key in self.uncut_frontends}:
            uncut_slots = format_slots(slot for ids in uncut.values() for slot in ids)
            return Refusal(
                TriggerDisposition.CANNOT_CUT,
                f"front-end {', '.join(map(str, uncut))} cannot cut trigger windows; leave out slots {uncut_slots}",
            )
        if len(included_text) > MAX_SLOT_LIST_BYTES:
            message = f"in range notation, the slots exceed the limit of {MAX_SLOT_LIST_BYTES} bytes"
            return Refusal(TriggerDisposition.INVALID_SLOTS, message)
        return _Selection(run_number, included_text)

    def _compute_slot_groups(self, slot_text: str) -> dict[Address, list[SlotId]]:
        """Return the slots of `slot_text` by front-end."""
        groups: dict[Address, list[SlotId]] = {}
        for slot in parse_slots(slot_text):
            if slot in self.spec.slots_by_id:
                groups.setdefault(self.spec.slots_by_id[slot].frontend, []).append(slot)
        return groups

    def _find_affected_run(self, request: TriggerDecision, tick: Tick, present_tick: Tick) -> RunRecord | None:
        """Of the runs that still save refusals, prefer one that has the first slot, and then the tick."""
        runs = [
            run
            for run in self.control.runs.values()
            if run.trigger_tail_ticks
            and (
                is_run_open(run, present_tick)
                or (is_run_open(run, tick) and 0 <= present_tick - tick < run.trigger_tail_ticks // 2)
            )
        ]
        if len(runs) < 2:
            return next(iter(runs), None)
        try:
            first_slot = min(self._list_requested_slots(request.type, request.slots), default=None)
        except ValueError:
            first_slot = None

        def rank_run(run: RunRecord) -> tuple[bool, bool]:
            return any(first_slot in get_group_slots(group) for group in run.slot_groups), is_run_open(run, tick)

        return max(runs, key=rank_run)
