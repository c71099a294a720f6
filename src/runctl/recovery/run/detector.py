"""What a run controller remembers of runs and dumps, so that it can write them into a store that has forgotten them."""

import asyncio
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from runctl.etcd.command_history import HISTORY_HEAD, get_mirrored_position
from runctl.etcd.keys import Table
from runctl.etcd.mirror import Mirror
from runctl.etcd.process_tables import REPLICA_EPOCH, REPLICAS
from runctl.etcd.shift_tables import ALARMS
from runctl.etcd.store import STORE_RETRY_INTERVAL_S, StoreUnavailableError, Transaction
from runctl.model.alarms import Alarm
from runctl.model.control import ControlRecord, DumpRecord, RunRecord
from runctl.model.history import HistoryPosition
from runctl.model.processes import ReplicaRecord
from runctl.model.run_state_cache import MAX_RECORD_COUNT, RecordT, RunStateCache, is_other_capture, merge_records
from runctl.model.ticks import Tick
from runctl.node.signals import Signal
from runctl.protocol.membership import HighWaterMarks
from runctl.recovery.rollback_detector import ObservedState, RollbackDetector
from runctl.runs.tables import CONTROL, DUMPS, RUNS

# The longest that a slow disk of the active controller delays a step of a transition.
SAVE_TIMEOUT_S = 0.25


class RunRollbackDetector(RollbackDetector):
    def __init__(self, mirror: Mirror, state: ObservedState) -> None:
        # A file of version 0.2.0 also has what is now remembered by the controllers of the cells.
        super().__init__(mirror, replace(state, marks=replace(state.marks, slot_version=0), losses={}))
        self._control_changed = Signal()
        # Those whose numbers a run or dump of another history has taken, until a recovery has stored them.
        self.displaced_runs: list[RunRecord] = []
        self.displaced_dumps: list[DumpRecord] = []
        # By `last_tick`: those of the daemons' caches, which may be of other histories, until a recovery has used them.
        self.cached_controls: dict[Tick, ControlRecord] = {}
        # The latched alarms that nobody has acknowledged. No condition would raise them again.
        self._latched_alarms: dict[str, Alarm] = {}

    def add_listeners(self) -> None:
        super().add_listeners()
        self._mirror.get_view(REPLICAS).listeners.append(self._observe_replica)
        self._mirror.get_view(ALARMS).listeners.append(self._observe_alarm)
        self._mirror.get_view(HISTORY_HEAD).listeners.append(self._observe_command)

    def _observe_command(self, *_: object) -> None:
        self.add_marks([HighWaterMarks(history_position=get_mirrored_position(self._mirror))])

    def _observe_alarm(self, key: str, _old: Alarm | None, alarm: Alarm | None) -> None:
        """Before its acknowledgement, only a rollback deletes a latched alarm or returns it to an earlier form."""
        if alarm is None or _is_earlier_form(alarm, self._latched_alarms.get(key, alarm)):
            return
        if alarm.condition.is_latched and alarm.cleared_time is None and not alarm.acknowledged_by:
            self._latched_alarms[key] = alarm
        else:
            self._latched_alarms.pop(key, None)

    def build_alarm_transactions(self) -> list[Transaction]:
        """Return one transaction for each latched alarm that the store lacks, or has in an earlier form."""
        view = self._mirror.get_view(ALARMS)
        return [
            Transaction({key: view.get_revision(alarm.condition.key)}, {key: ALARMS.encode(alarm)})
            for key, alarm in self._latched_alarms.items()
            if key not in view.values or _is_earlier_form(view.values[key], alarm)
        ]

    def _observe_replica(self, _key: str, _old: ReplicaRecord | None, replica: ReplicaRecord | None) -> None:
        self.add_marks([HighWaterMarks(replica_epoch=replica.epoch if replica else 0)])

    def _compare_marks(self, marks: HighWaterMarks, control: ControlRecord, position: HistoryPosition) -> str | None:
        if regression := super()._compare_marks(marks, control, position):
            return regression
        epochs = (replica.epoch for replica in self._mirror.get_view(REPLICAS).values.values())
        stored = max([self._mirror.get_view(REPLICA_EPOCH).get() or 0, *epochs])
        if marks.replica_epoch > stored:
            return f"it has replica epoch {stored}, but the cluster has seen {marks.replica_epoch}"
        if marks.history_position > position:
            return f"it has position {position}, but the cluster has seen {marks.history_position}"
        return None

    def has_missed_transitions(self, peer_marks: Iterable[HighWaterMarks]) -> bool:
        version = self.state.control.schedule_version
        return any(version < marks.schedule_version for marks in (self.state.marks, *peer_marks))

    def add_run_state_caches(self, caches: Iterable[RunStateCache]) -> None:
        """Of two forms of a record that differ only in their exclusions, the newer cache has the right one."""
        own_cache = RunStateCache(self.state.control, self.state.runs, self.state.dumps)
        for cache in sorted([*caches, own_cache], key=lambda cache: cache.control.schedule_version):
            self.cached_controls[cache.control.last_tick] = cache.control
            self._remember_records(cache.runs.values(), cache.dumps.values())
            if cache.control.schedule_version > self.state.control.schedule_version:
                self._observe_control(CONTROL.prefix, None, cache.control)

    async def wait_until_saved(self) -> None:
        version = self.state.control.schedule_version
        await self._saved.wait_until(
            lambda: self._saved_version is None or self._saved_version >= version, SAVE_TIMEOUT_S
        )

    async def follow_registry(self) -> None:
        """Read the final form of recent runs and dumps, also of those that ended while this controller was down."""
        while True:
            await self._control_changed.wait()
            try:
                runs = await self._read_final_records(RUNS, self.state.runs, self.state.control.last_run_number)
                dumps = await self._read_final_records(DUMPS, self.state.dumps, self.state.control.last_dump_number)
                if runs or dumps:
                    self._remember_records(runs, dumps)
            except StoreUnavailableError:
                self._control_changed.notify()
            await asyncio.sleep(STORE_RETRY_INTERVAL_S)

    async def _read_final_records(
        self, table: Table[RecordT], records: dict[int, RecordT], last_number: int
    ) -> list[RecordT]:
        numbers = range(max(0, last_number - MAX_RECORD_COUNT) + 1, last_number + 1)
        keys = [table.build_key(number) for number in numbers if not (number in records and records[number].is_settled)]
        entries = (await self._mirror.store.get_keys(keys)).entries if keys else []
        return [record for _, value, _ in entries if value and (record := table.decode(value)).is_settled]

    def _remember_records(self, runs: Collection[RunRecord], dumps: Collection[DumpRecord]) -> None:
        self.state.runs = _merge_and_collect(self.state.runs, runs, self.displaced_runs)
        self.state.dumps = _merge_and_collect(self.state.dumps, dumps, self.displaced_dumps)
        self._run_state_changed.notify()
        self._changed.notify()

    def _observe_control(self, _key: str, _old: ControlRecord | None, control: ControlRecord | None) -> None:
        state = self.state
        if control is None or control.schedule_version < state.control.schedule_version:
            return
        state.control = control
        self._control_changed.notify()
        self._remember_records(control.runs.values(), control.dumps.values())
        super()._observe_control(_key, _old, control)


def _merge_and_collect(
    known: dict[int, RecordT], updates: Collection[RecordT], displaced: list[RecordT]
) -> dict[int, RecordT]:
    """Return the merged records, and add to `displaced` each one that has lost its number."""
    merged = merge_records(known, updates, MAX_RECORD_COUNT)
    for update in updates:
        for record in (update, known.get(update.number, update)):
            if is_other_capture(record, merged.get(record.number, record)) and record not in displaced:
                displaced.append(record)
    return merged


def _is_earlier_form(alarm: Alarm, other: Alarm) -> bool:
    """`change_count` starts at 1 again when a deleted alarm is raised again."""
    return (alarm.raised_time, alarm.change_count) < (other.raised_time, other.change_count)
