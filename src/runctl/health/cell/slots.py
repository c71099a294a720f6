"""The conditions of slots. Outcomes decide their health, and a reported state explains it where one does."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Set
from dataclasses import dataclass
from typing import NamedTuple

from runctl.frontend.clock import DetectorClock
from runctl.model.health import Condition, Health, format_slots
from runctl.model.identifiers import SlotId
from runctl.model.losses import SMALL_LOSSES_KEY
from runctl.model.outcomes import (
    LOSS_WINDOW_S,
    MAX_LOSS_FRACTION,
    OVERRUN_HORIZON_S,
    STALL_TIMEOUT_S,
    OutcomeTracker,
    SlotOutcome,
)
from runctl.model.ticks import MAX_TICK
from runctl.protocol.leases import CaptureState
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.exclusions import collect_fully_excluded_slots
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.requests import RequestIndex


class Diagnosis(NamedTuple):
    """Slots whose diagnoses have the same `key` share one condition."""

    key: str
    health: Health
    # Completes "slots 0-3 ...".
    description: str
    remedy: str
    # The description of the fault that has ended, if its outcome lasts.
    earlier_fault: str = ""

    def describe_slots(self, slots: list[SlotId]) -> str:
        suffix = f" (earlier fault: they {self.earlier_fault})" if self.earlier_fault else ""
        return f"slots {format_slots(slots)} {self.description}{suffix}"


CAPACITY_REMEDY = "restore or undrain servers, raise slot_capacity, or `runctl exclude` slots"
UNCONFIRMED_SHORTAGE_DESCRIPTION = "fit on no server that the controller hears, so their data may be lost"
FRONTEND_REMEDY = "check the front-end and its network, or `runctl exclude` the slots"
SLOT_CONDITIONS = {
    CaptureState.UNOWNED: (
        Health.DEGRADED,
        "have no working owner",
        "restore readout servers; `runctl get servers` shows which are down",
    ),
    CaptureState.NO_CAPACITY: (Health.DEGRADED, "fit on no server, so their data is lost", CAPACITY_REMEDY),
    CaptureState.FRONTEND_UNREACHABLE: (
        Health.DEGRADED,
        "get no data from their front-end",
        FRONTEND_REMEDY,
    ),
    CaptureState.STORAGE_UNREACHABLE: (
        Health.DEGRADED,
        "cannot reach enough storage nodes",
        "restore storage servers in replica_count different racks",
    ),
    CaptureState.STORAGE_FULL: (
        Health.DEGRADED,
        "have no storage space for runs",
        "restore archiving or add disk space; see `runctl get storage`",
    ),
    CaptureState.RECOVERING: (
        Health.AT_RISK,
        "are being saved by their standby, or are changing owner or storage nodes",
        "none, unless it lasts more than a few seconds",
    ),
}
STATE_DIAGNOSES = {state: Diagnosis(f"slots_{state}", *fields) for state, fields in SLOT_CONDITIONS.items()}
THROUGHPUT_REMEDY = "see `runctl get slots` and `runctl get storage`; repair the cause, or `runctl exclude` the slots"
LOSS_REMEDY = "`runctl get gaps` gives the reason; repair it, or `runctl exclude` the slots"
OUTCOME_DIAGNOSES = {
    SlotOutcome.STALLED: Diagnosis(
        "slots_not_saving",
        Health.DEGRADED,
        f"were unreadable or saved none of their oldest requested ticks for {STALL_TIMEOUT_S:g} s or more",
        THROUGHPUT_REMEDY,
    ),
    SlotOutcome.UNREPORTED: Diagnosis(
        "slots_not_saving",
        Health.DEGRADED,
        "have no recent report that confirms their capture",
        "see `runctl get slots`; check the owners, their front-ends and their network",
    ),
    SlotOutcome.LOSING: Diagnosis(
        "slots_not_saving",
        Health.DEGRADED,
        f"lost over {MAX_LOSS_FRACTION:.0%} of their last {LOSS_WINDOW_S:g} s",
        LOSS_REMEDY,
    ),
    SlotOutcome.OVERRUNNING: Diagnosis(
        "slots_not_saving",
        Health.DEGRADED,
        f"have overrun their ring, or came within {OVERRUN_HORIZON_S:g} s of it",
        THROUGHPUT_REMEDY,
    ),
    SlotOutcome.FALLING_BEHIND: Diagnosis(
        "slots_falling_behind", Health.AT_RISK, "are losing ring headroom", THROUGHPUT_REMEDY
    ),
    SlotOutcome.SMALL_LOSS: Diagnosis(
        SMALL_LOSSES_KEY,
        Health.HEALTHY,
        f"lost up to {MAX_LOSS_FRACTION:.0%} of their last {LOSS_WINDOW_S:g} s",
        LOSS_REMEDY,
    ),
}


def _find_fault(previous: Diagnosis, outcome: Diagnosis) -> str:
    """Return the description of the fault whose alarm `outcome` continues, or "" if that alarm is an outcome's."""
    return previous.earlier_fault or (previous.description if previous.key != outcome.key else "")


def _limit_to_dumps(diagnosis: Diagnosis) -> Diagnosis:
    """Return the diagnosis of a slot that only dumps request. It must not refuse a run."""
    return Diagnosis(
        "slots_failing_for_dumps",
        Health.AT_RISK,
        f"are excluded from runs but not from dumps, and {diagnosis.description}",
        "see `runctl get slots`; repair the cause, or `runctl exclude` the slots without --keep-in-dumps",
    )


@dataclass(eq=False)
class SlotHealth:
    _store: TermStore
    _membership: Membership
    _progress: ProgressTable
    _requests: RequestIndex
    _clock: DetectorClock
    _tracker: OutcomeTracker

    def __post_init__(self) -> None:
        # The cause of each degraded slot. An outcome that outlasts it keeps its key, and so raises no second alarm.
        self._degraded_causes: dict[SlotId, Diagnosis] = {}

    def list_conditions(self) -> Iterator[Condition]:
        groups: defaultdict[str, defaultdict[Diagnosis, list[SlotId]]] = defaultdict(lambda: defaultdict(list))
        for slot, diagnosis in sorted(self._diagnose_slots().items()):
            groups[diagnosis.key][diagnosis].append(slot)
        for key, group in groups.items():
            slots = sorted(slot for members in group.values() for slot in members)
            causes = [diagnosis.describe_slots(members) for diagnosis, members in group.items()]
            yield Condition(
                key=key,
                health=next(iter(group)).health,
                cause="; ".join(causes),
                remedy=next(iter(group)).remedy,
                modules=tuple(sorted({self._membership.spec.slots_by_id[slot].module for slot in slots})),
                slots=tuple(slots),
                is_latched=key == SMALL_LOSSES_KEY,
            )

    def _diagnose_slots(self) -> dict[SlotId, Diagnosis]:
        exclusions = self._requests.schedule.exclusions
        included_slots = self._membership.spec.slots_by_id.keys() - collect_fully_excluded_slots(exclusions)
        diagnoses = self._diagnose_states(included_slots)
        now, present_tick = asyncio.get_running_loop().time(), self._clock.get_present_tick()
        for slot, outcome in self._tracker.assess_slots(
            included_slots, now, present_tick, self._membership.timing
        ).items():
            diagnosis = OUTCOME_DIAGNOSES[outcome]
            if diagnosis.health is Health.DEGRADED and (cause := self._degraded_causes.get(slot)):
                diagnosis = diagnosis._replace(key=cause.key, earlier_fault=_find_fault(cause, diagnosis))
            if slot not in diagnoses or diagnosis.health.level > diagnoses[slot].health.level:
                diagnoses[slot] = diagnosis
        for slot in (slot for exclusion in exclusions if exclusion.stop_tick == MAX_TICK for slot in exclusion.slots):
            if slot in diagnoses and diagnoses[slot].health is Health.DEGRADED:
                diagnoses[slot] = _limit_to_dumps(diagnoses[slot])
        self._degraded_causes = {
            slot: diagnosis for slot, diagnosis in diagnoses.items() if diagnosis.health is Health.DEGRADED
        }
        return diagnoses

    def _diagnose_states(self, slots: Set[SlotId]) -> dict[SlotId, Diagnosis]:
        slots = slots - self._progress.list_confirmed_slots()
        return {slot: diagnosis for slot in slots if (diagnosis := self._diagnose_state(slot))}

    def _diagnose_state(self, slot: SlotId) -> Diagnosis | None:
        state, report = self._progress.get_state(slot), self._progress.reports.get(slot)
        fault = report.frontend_fault if report else None
        if fault and state in (CaptureState.CAPTURING, CaptureState.FRONTEND_UNREACHABLE):
            health = Health.AT_RISK if state is CaptureState.CAPTURING else Health.DEGRADED
            return Diagnosis(fault.condition_key, health, fault.description, FRONTEND_REMEDY)
        if state is CaptureState.UNOWNED and not self._membership.is_silence_conclusive():
            return OUTCOME_DIAGNOSES[SlotOutcome.UNREPORTED]
        if state is CaptureState.NO_CAPACITY and not self._membership.is_silence_conclusive():
            return STATE_DIAGNOSES[state]._replace(description=UNCONFIRMED_SHORTAGE_DESCRIPTION)
        if state in (CaptureState.UNOWNED, CaptureState.RECOVERING) and not self._store.is_reachable:
            return STATE_DIAGNOSES[state]._replace(remedy="restore the quorum of etcd, without which no slot can move")
        return STATE_DIAGNOSES.get(state)
