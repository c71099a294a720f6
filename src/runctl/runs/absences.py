"""Derives each run's absences of required processes from the states in which their replicas were seen. No I/O.

Absences are merged into a record as a union of ranges, so repeating a change, also in a later term, adds nothing.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import groupby
from typing import NamedTuple

from msgspec.structs import replace

from runctl.model.control import ProcessAbsence, RunRecord
from runctl.model.identifiers import RunNumber
from runctl.model.processes import ReplicaRecord, build_replica_specs, find_followed_partition
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, Tick, to_ticks
from runctl.runs.change import ControlChange

# These bound the size of the control record.
MAX_LISTED_FAILURE_COUNT = 20
MAX_ABSENCE_COUNT = 100
# One more entry, with this process name, lasts from the first absence beyond MAX_ABSENCE_COUNT to the run's end.
OVERFLOW_PROCESS = "*"
OVERFLOW_CAUSE = "further absences lie in this range; see `runctl get events`"
NOT_STARTED_CAUSE = "it had not started the run"
# Slots never wait for a process, so every follower starts a run slightly after its first tick.
START_TOLERANCE_TICKS = to_ticks(1.0)
# A transition can be backdated, and so can start a run in states that have already ended.
HISTORY_TICKS = to_ticks(5.0)


class ProcessRequirement(NamedTuple):
    # None means every partition.
    partition: str | None
    followed_partition: str | None


class ReplicaObservation(NamedTuple):
    """The state of a replica from `tick` until its next observation."""

    tick: Tick
    # Empty while the replica is running.
    cause: str
    run_number: RunNumber | None = None


def list_requirements(spec: ClusterSpec, replicas: Iterable[ReplicaRecord]) -> dict[str, ProcessRequirement]:
    return {
        name: ProcessRequirement(process.partition, find_followed_partition(spec, process))
        for name, process in build_replica_specs(spec, replicas).items()
        if process.required
    }


def add_process_failures(run: RunRecord, messages: Iterable[str]) -> RunRecord:
    return replace(
        run, process_failures=tuple(dict.fromkeys([*run.process_failures, *messages]))[-MAX_LISTED_FAILURE_COUNT:]
    )


class AbsenceTracker:
    def __init__(self) -> None:
        # By replica name.
        self.requirements: Mapping[str, ProcessRequirement] = {}
        self._histories: dict[str, list[ReplicaObservation]] = {}
        self._outages: list[ProcessAbsence] = []

    def set_requirements(self, requirements: Mapping[str, ProcessRequirement]) -> None:
        self.requirements = requirements
        self._histories = {name: history for name, history in self._histories.items() if name in requirements}

    def add_observation(self, name: str, observation: ReplicaObservation) -> None:
        history = self._histories.setdefault(name, [observation])
        if (history[-1].cause, history[-1].run_number) != (observation.cause, observation.run_number):
            history.append(observation._replace(tick=max(observation.tick, history[-1].tick)))

    def add_outage(self, outage: ProcessAbsence) -> None:
        """Add a closed range from an agent, which also sees what happens while no controller is active."""
        self._outages.append(outage)

    def update_runs(self, change: ControlChange, present_tick: Tick) -> None:
        """Observations are discarded only once a call finds them in the stored records."""
        targets = {name: partition.target.run_number for name, partition in change.control.partitions.items()}

        def is_present(name: str) -> bool:
            latest = self._histories[name][-1]
            return not latest.cause and latest.run_number == targets.get(
                self.requirements[name].followed_partition or ""
            )

        names = [name for name, history in self._histories.items() if len(history) > 1 or not is_present(name)]
        is_stored = True
        for run in change.control.runs.values():
            observed = [
                *self._outages,
                *(absence for name in names for absence in self._list_absences(name, run, present_tick)),
            ]
            stored = [self._close_absence(absence, present_tick) for absence in run.process_absences]
            absences = _merge_absences(
                run, [*stored, *(absence for absence in observed if self._is_required(absence.process, run))]
            )
            if absences != run.process_absences:
                messages = (
                    f"process {absence.process} was absent: {absence.cause}"
                    for absence in absences
                    if absence.process != OVERFLOW_PROCESS and absence not in run.process_absences
                )
                change.put_record(add_process_failures(replace(run, process_absences=absences), messages))
                is_stored = False
        if is_stored:
            self._outages.clear()
            for name in names:
                history = self._histories[name]
                is_obsolete = is_present(name) and not any(observation.cause for observation in history)
                while len(history) > 1 and (is_obsolete or history[1].tick < present_tick - HISTORY_TICKS):
                    del history[0]

    def _is_required(self, name: str, run: RunRecord) -> bool:
        return name in self.requirements and self.requirements[name].partition in (None, run.partition)

    def _close_absence(self, absence: ProcessAbsence, present_tick: Tick) -> ProcessAbsence:
        """End an open absence at its first observation. The observations extend it again as far as it lasted."""
        history = self._histories.get(absence.process)
        if absence.end_tick != MAX_TICK or (absence.process in self.requirements and not history):
            return absence
        ticks = [observation.tick for observation in history] if history else [present_tick]
        return replace(
            absence, end_tick=next((tick for tick in ticks if tick > absence.start_tick), Tick(absence.start_tick + 1))
        )

    def _list_absences(self, name: str, run: RunRecord, present_tick: Tick) -> Iterator[ProcessAbsence]:
        history = self._histories[name]
        is_follower = self.requirements[name].followed_partition == run.partition
        groups = [
            (is_absent, list(items))
            for is_absent, items in groupby(
                history,
                lambda observation: bool(observation.cause) or (is_follower and observation.run_number != run.number),
            )
        ]
        end_ticks = [*(items[0].tick for _, items in groups[1:]), MAX_TICK]
        for (is_absent, items), end_tick in zip(groups, end_ticks, strict=True):
            # The states that were in effect during the run.
            first_index = max(0, sum(observation.tick <= run.start_tick for observation in items) - 1)
            causes = [
                observation.cause
                for observation in items[first_index:]
                if observation.cause and observation.tick < run.stop_tick
            ]
            elapsed_ticks = min(end_tick, run.stop_tick, present_tick) - max(items[0].tick, run.start_tick)
            if is_absent and (causes or elapsed_ticks >= min(START_TOLERANCE_TICKS, run.stop_tick - run.start_tick)):
                yield ProcessAbsence(name, items[0].tick, end_tick, causes[0] if causes else NOT_STARTED_CAUSE)


def _merge_absences(run: RunRecord, absences: Iterable[ProcessAbsence]) -> tuple[ProcessAbsence, ...]:
    """Return the union for each process within `run`, in tick order. A range keeps the cause with which it began."""
    merged: list[ProcessAbsence] = []
    for absence in sorted(absences, key=lambda absence: (absence.process, max(absence.start_tick, run.start_tick))):
        start_tick, end_tick = max(absence.start_tick, run.start_tick), min(absence.end_tick, run.stop_tick)
        if start_tick >= end_tick:
            continue
        if merged and merged[-1].process == absence.process and start_tick <= merged[-1].end_tick:
            merged[-1] = replace(merged[-1], end_tick=max(merged[-1].end_tick, end_tick))
        else:
            merged.append(replace(absence, start_tick=start_tick, end_tick=end_tick))
    merged.sort(key=lambda absence: (absence.process == OVERFLOW_PROCESS, absence.start_tick))
    if excess := merged[MAX_ABSENCE_COUNT:]:
        start_tick = min(absence.start_tick for absence in excess)
        merged[MAX_ABSENCE_COUNT:] = [ProcessAbsence(OVERFLOW_PROCESS, start_tick, run.stop_tick, OVERFLOW_CAUSE)]
    return tuple(merged)
