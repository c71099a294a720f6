"""One change to the control record: transitions edit it without I/O, and it becomes one transaction."""

import time
from collections.abc import Collection
from typing import Any

from msgspec.structs import replace

from runctl.etcd.keys import EVENTS, SPEC, build_event_key
from runctl.etcd.store import Transaction
from runctl.model.control import AlertRecord, CaptureRecord, ControlRecord, DumpRecord, ProcessTarget, RunRecord
from runctl.model.events import Event
from runctl.model.processes import ReplicaRecord
from runctl.model.schedule import Exclusion
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, ceil_to_grid, subtract_ranges, to_ticks
from runctl.runs.coverage import derive_schedule, get_group_slots
from runctl.runs.tables import ALERTS, CONTROL, DUMPS, RUNS, build_alert_key
from runctl.transport.errors import RefusedError

# An ended exclusion stays listed this long, for alerts that reach back or are recorded late.
EXCLUSION_RETENTION_S = 3600.0
# A timed or deferred transition that is committed within this delay takes the exact tick at which it was due.
MAX_BACKDATING_S = 1.0
# A transition that is further ahead of the present shows a step of the clock, and not the skew of two servers.
MAX_CLOCK_LEAD_S = 3.0


class ControlChange:
    """A transition that is not allowed raises RefusedError, and the caller discards the change."""

    def __init__(
        self,
        control: ControlRecord | None,
        spec: ClusterSpec,
        present_tick: Tick | None,
        actor: str,
        replicas: Collection[ReplicaRecord] = (),
    ) -> None:
        self.original = self.control = control or ControlRecord()
        self.spec = spec
        # A replica that is not among these counts as running the declared version.
        self.replicas = replicas
        self.present_tick = present_tick
        self.actor = actor
        self.events: list[Event] = []
        self.alert_records: list[AlertRecord] = []

    @property
    def is_empty(self) -> bool:
        return self.control == self.original and not self.events and not self.alert_records

    def take_tick(self, due_tick: Tick | None = None, min_tick: int = MIN_TICK) -> Tick:
        """Return the tick of a transition: on the grid, and not before the previous one unless that is rewound."""
        if self.present_tick is None:
            raise RefusedError(
                "the detector time is unknown because no front-end answers, or is not confirmed yet because the "
                "front-ends disagree with the wall clock; check them, or retry in 30 s",
                "unavailable",
            )
        self.rewind_transitions()
        tick = self.present_tick
        if due_tick is not None and 0 <= tick - due_tick <= to_ticks(MAX_BACKDATING_S):
            tick = due_tick
        tick = ceil_to_grid(max(tick, min_tick, self.control.last_tick), self.spec.grid_ticks)
        self.update_control(last_tick=tick)
        return tick

    def record_command_tick(self) -> None:
        """Call this after an operator's command, so that a recovery can tell that it followed another history."""
        if self.present_tick and _select_remembered_state(self.control) != _select_remembered_state(self.original):
            self.update_control(last_command_tick=max(self.control.last_command_tick, self.present_tick))

    def rewind_transitions(self) -> None:
        """Move the transitions that a step back of the clock has left in the future to the present.

        Otherwise a new run would start in the future, and included slots would stay excluded until then. Nothing moves
        while a run or a future dump requests later ticks, which may be saved already.
        """
        control = self.control
        if self.present_tick is None or control.last_tick <= self.present_tick + to_ticks(MAX_CLOCK_LEAD_S):
            return
        tick = ceil_to_grid(self.present_tick, self.spec.grid_ticks)
        if any(map(self.is_in_future, control.dumps.values())) or any(
            run.stop_tick > tick and subtract_ranges([(tick, run.stop_tick)], run.pauses)
            for run in control.runs.values()
        ):
            return
        exclusions = (
            replace(
                exclusion,
                start_tick=min(exclusion.start_tick, tick),
                stop_tick=MAX_TICK if exclusion.stop_tick == MAX_TICK else min(exclusion.stop_tick, tick),
            )
            for exclusion in control.exclusions
        )
        self.update_control(
            last_tick=tick,
            rewound_tick=max(control.rewound_tick, control.last_tick),
            exclusions=tuple(entry for entry in exclusions if entry.start_tick < entry.stop_tick),
        )

    def list_ended_records(self) -> list[CaptureRecord]:
        """Return the runs and dumps that request no further ticks, and are not settled."""
        runs = [run for run in self.control.runs.values() if run.stop_tick != MAX_TICK]
        dumps = self.control.dumps.values()
        return [
            *runs,
            *(dump for dump in dumps if dump.stop_tick <= (self.present_tick or 0) or self.is_in_future(dump)),
        ]

    def is_in_future(self, dump: DumpRecord) -> bool:
        """Return whether the clock has stepped back to before `dump`. Nothing may wait for such a dump to end."""
        return self.present_tick is not None and dump.start_tick > self.present_tick + to_ticks(MAX_BACKDATING_S)

    def get_dump_stop_tick(self) -> Tick:
        """Return the latest `stop_tick` of an unsettled dump that has begun and is not a drill, or MIN_TICK."""
        dumps = [dump for dump in self.control.dumps.values() if not (dump.is_drill or self.is_in_future(dump))]
        return max((dump.stop_tick for dump in dumps), default=MIN_TICK)

    @property
    def must_defer(self) -> bool:
        return self.control.is_dump_in_progress and self.get_dump_stop_tick() > (self.present_tick or MIN_TICK)

    def update_control(self, **fields: Any) -> None:
        self.control = replace(self.control, **fields)

    def update_partition(self, name: str, target: ProcessTarget | None = None, **fields: Any) -> None:
        partition = replace(self.control.get_partition(name), **fields)
        if target is not None and target != partition.target:
            partition = replace(partition, target=target, sequence=partition.sequence + 1)
        self.update_control(partitions={**self.control.partitions, name: partition})

    def put_record(self, record: CaptureRecord) -> None:
        if isinstance(record, RunRecord):
            self.update_control(runs={**self.control.runs, record.number: record})
        else:
            self.update_control(dumps={**self.control.dumps, record.number: record})

    def add_event(self, kind: str, message: str, actor: str | None = None, **subjects: Any) -> None:
        # Events are keyed by microsecond, so the offset keeps the events of one change in order.
        event_time = time.time() + 2e-6 * len(self.events)
        self.events.append(Event(time=event_time, kind=kind, actor=actor or self.actor, message=message, **subjects))

    def raise_counters(self, run_number: int, dump_number: int, schedule_version: int) -> None:
        """Make every later run number, dump number and schedule version exceed the given ones."""
        self.update_control(
            last_run_number=max(self.control.last_run_number, run_number),
            last_dump_number=max(self.control.last_dump_number, dump_number),
            schedule_version=max(self.control.schedule_version, schedule_version) + 1,
        )

    def copy_exclusions(self) -> None:
        """Give each unsettled record the exclusions that affect it."""
        for record in self.control.list_records():
            exclusions = tuple(exclusion for exclusion in self.control.exclusions if _affects_record(exclusion, record))
            if exclusions != record.exclusions:
                self.put_record(replace(record, exclusions=exclusions))

    def build_control(self) -> ControlRecord:
        """Return the record to store. Settled runs and dumps, and exclusions that nothing needs, leave it."""
        self.copy_exclusions()
        start_ticks = [record.start_tick for record in self.control.list_records()]
        horizon_tick = min([self.control.last_tick, *start_ticks]) - to_ticks(EXCLUSION_RETENTION_S)
        control = replace(
            self.control,
            runs={number: run for number, run in self.control.runs.items() if not run.is_settled},
            dumps={number: dump for number, dump in self.control.dumps.items() if not dump.is_settled},
            exclusions=tuple(exclusion for exclusion in self.control.exclusions if exclusion.stop_tick > horizon_tick),
        )
        if _select_remembered_state(control) != _select_remembered_state(self.original):
            return replace(control, schedule_version=control.schedule_version + 1)
        return control

    def build_transaction(self, control_revision: int, spec_revision: int | None = None) -> Transaction:
        """Return the writes of the control record, the registry and the event log. An empty change has none."""
        puts = {} if self.is_empty else {CONTROL.build_key(): CONTROL.encode(self.build_control())}
        for run in self.control.runs.values():
            if run != self.original.runs.get(run.number):
                puts[RUNS.build_key(run.number)] = RUNS.encode(run)
        for dump in self.control.dumps.values():
            if dump != self.original.dumps.get(dump.number):
                puts[DUMPS.build_key(dump.number)] = DUMPS.encode(dump)
        for record in self.alert_records:
            puts[build_alert_key(record.alert.id, record.alert.is_drill)] = ALERTS.encode(record)
        puts |= {build_event_key(event): EVENTS.encode(event) for event in self.events}
        spec_compares = {} if spec_revision is None else {SPEC.build_key(): spec_revision}
        return Transaction({CONTROL.build_key(): control_revision, **spec_compares}, puts)


def _select_remembered_state(control: ControlRecord) -> object:
    """Return what decides which ticks are captured, now or later. Each change of it gets a new `schedule_version`.

    Every writer and agent is sent each version, and a recovery writes the highest one back. The steps of a transition
    are left out, because a controller repeats them.
    """
    return (
        derive_schedule(control),
        control.muted_sources,
        control.deferred_exclusions,
        {name: (item.queue, item.is_start_pending) for name, item in control.partitions.items() if item.queue},
        {number: run.deferred_action for number, run in control.runs.items() if run.deferred_action},
    )


def _affects_record(exclusion: Exclusion, record: CaptureRecord) -> bool:
    return (
        (exclusion.applies_to_dumps or isinstance(record, RunRecord))
        and max(exclusion.start_tick, record.start_tick) < min(exclusion.stop_tick, record.capture_end_tick)
        and any(not exclusion.slots.isdisjoint(get_group_slots(group)) for group in record.slot_groups)
    )
