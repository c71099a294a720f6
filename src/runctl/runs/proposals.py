"""The windows of a transaction that etcd has not answered yet. There is no I/O here.

Invariant: a writer captures every tick that a transaction in flight could request. A transaction fixes its tick before
it is sent, and etcd can apply it any time later, so the writers get its proposal first.

The transaction compares the control record. So a schedule with a higher version than the proposal's `base_version`
either includes it or excludes it for good, and replaces the proposal in both cases. If no such schedule arrives, the
writers have the run controller raise the version.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from runctl.model.control import ControlRecord
from runctl.model.identifiers import SlotId
from runctl.model.schedule import Proposal, Schedule
from runctl.model.ticks import MAX_TICK
from runctl.runs.coverage import derive_schedule
from runctl.runs.exclusions import collect_fully_excluded_slots, collect_slots

# If a proposal is sent later than this after its tick was taken, its sender has stalled and must decide again.
MAX_PROPOSAL_DELAY_S = 1.0
# Longer than a commit's timeout. A writer that has held a proposal for this long asks for its withdrawal.
PROPOSAL_TIMEOUT_S = 3.0


def build_proposal(old: ControlRecord, new: ControlRecord) -> Proposal | None:
    """Return what `new` requests beyond `old`: a window of a run, or slots whose exclusions it ends or narrows."""
    old_windows, new_windows = (
        [window for window in derive_schedule(control).windows if window.stop_tick == MAX_TICK]
        for control in (old, new)
    )
    open_streams = {(window.stream, window.modules) for window in old_windows}
    windows = tuple(window for window in new_windows if (window.stream, window.modules) not in open_streams)
    included_slots = _collect_excluded_slots(old) - _collect_excluded_slots(new)
    dump_slots = collect_fully_excluded_slots(old.exclusions) - collect_fully_excluded_slots(new.exclusions)
    if not (windows or included_slots or dump_slots):
        return None
    return Proposal(old.schedule_version, new.last_tick, windows, included_slots, dump_slots - included_slots)


def _collect_excluded_slots(control: ControlRecord) -> frozenset[SlotId]:
    return collect_slots(exclusion for exclusion in control.exclusions if exclusion.stop_tick == MAX_TICK)


def add_proposals(schedule: Schedule, proposals: Iterable[Proposal]) -> Schedule:
    """Return a schedule that requests the ticks of `schedule`, and those of each of `proposals`."""
    for proposal in proposals:
        exclusions = []
        for exclusion in schedule.exclusions:
            change_tick = min(exclusion.stop_tick, max(exclusion.start_tick, proposal.tick))
            if changed_slots := exclusion.slots & (proposal.included_slots | proposal.dump_slots):
                exclusions.append(replace(exclusion, slots=changed_slots, stop_tick=change_tick))
            if dump_slots := exclusion.slots & proposal.dump_slots:
                exclusions.append(replace(exclusion, slots=dump_slots, start_tick=change_tick, applies_to_dumps=False))
            if other_slots := exclusion.slots - changed_slots:
                exclusions.append(replace(exclusion, slots=other_slots))
        schedule = replace(schedule, windows=schedule.windows + proposal.windows, exclusions=tuple(exclusions))
    return schedule


class HeldProposals:
    """The proposals that no schedule of their holder has replaced."""

    def __init__(self) -> None:
        self.proposals: list[Proposal] = []
        self._schedule_version = 0

    @property
    def proposed_version(self) -> int:
        """The lowest schedule version that replaces all of them, or 0 if there are none."""
        return max((proposal.base_version + 1 for proposal in self.proposals), default=0)

    def add_proposals(self, proposals: Iterable[Proposal]) -> list[Proposal]:
        """Return those of `proposals` that are new and undecided."""
        added = [
            proposal
            for proposal in proposals
            if proposal.base_version >= self._schedule_version and proposal not in self.proposals
        ]
        self.proposals = self.proposals + added
        return added

    def set_schedule_version(self, version: int) -> None:
        self._schedule_version = version
        self.proposals = [proposal for proposal in self.proposals if proposal.base_version >= version]
