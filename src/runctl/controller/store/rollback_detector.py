"""What a controller remembers of the store, so that it can recognize and repair one that has gone back in time."""

import asyncio
import logging
from collections.abc import Iterable
from pathlib import Path

import msgspec
from msgspec.structs import astuple, replace

from runctl.etcd.format import FORMAT_VERSION
from runctl.etcd.keys import LOSSES, SLOTS, SPEC, TERM, Table, TermRecord
from runctl.etcd.migration import is_obsolete_key
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import STORE_RETRY_INTERVAL_S, StoreUnavailableError
from runctl.model.control import CaptureRecord, ControlRecord, DumpRecord, RunRecord
from runctl.model.formats import decode_versioned
from runctl.model.gaps import Gap
from runctl.model.leases import SlotRecord
from runctl.model.run_state_cache import RecordT, RunStateCache, merge_records
from runctl.model.schedule import Exclusion, Schedule
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import MAX_TICK
from runctl.node.files import write_file_atomically
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.membership import HighWaterMarks
from runctl.runs.coverage import derive_schedule, get_group_slots, list_record_modules
from runctl.runs.tables import CONTROL, DUMPS, RUNS

logger = logging.getLogger(__name__)

STATE_FILE = "witness.json"
MAX_RECORD_COUNT = 500
# This keeps the encoding of the file to a few milliseconds.
MAX_LOSS_COUNT = 10_000
SAVE_INTERVAL_S = 0.2
# The longest that a slow disk of the active controller delays a step of a transition.
SAVE_TIMEOUT_S = 0.25


class ObservedState(msgspec.Struct):
    format_version: int = FORMAT_VERSION
    marks: HighWaterMarks = HighWaterMarks()
    control: ControlRecord = ControlRecord()
    # The last version seen of the most recent runs, dumps and loss index entries, oldest first.
    runs: dict[int, RunRecord] = {}
    dumps: dict[int, DumpRecord] = {}
    losses: dict[str, Gap] = {}


class RollbackDetector:
    def __init__(self, mirror: Mirror, state: ObservedState) -> None:
        self._mirror = mirror
        self._slot_version = 0
        self._changed = Signal()
        self._control_changed = Signal()
        self._run_state_changed = Signal()
        self._saved = Broadcast()
        # The schedule version of the latest finished write, or None if `save_changes` does not run.
        self._saved_version: int | None = None
        self.state = state
        # Whether this process has seen any controller, itself included, serve a term.
        self.has_seen_active_controller = False

    def add_listeners(self) -> None:
        self._mirror.get_view(TERM).listeners.append(self._observe_term)
        self._mirror.get_view(SPEC).listeners.append(self._observe_spec)
        self._mirror.get_view(CONTROL).listeners.append(self._observe_control)
        self._mirror.get_view(SLOTS).listeners.append(self._observe_slot)
        self._mirror.get_view(LOSSES).listeners.append(self._observe_loss)

    def add_marks(self, marks: Iterable[HighWaterMarks]) -> bool:
        """Return whether any mark has risen."""
        previous = self.state.marks
        self.state.marks = HighWaterMarks(*map(max, zip(*map(astuple, (previous, *marks)), strict=True)))
        if self.state.marks != previous:
            self._changed.notify()
        return self.state.marks != previous

    def describe_regression(self) -> str | None:
        """Name a mark that the mirror is behind. That proves an older store only once the mirror has caught up."""
        return self._compare_marks(self.state.marks, self._mirror.get_view(CONTROL).get() or ControlRecord())

    async def confirm_regression(self) -> str | None:
        """Like `describe_regression`, for a mirror that has caught up with the start of this controller's term.

        Such a mirror can still lag the marks of the control record: an API server commits a start and tells the
        writers, and one of them reports its marks before the watch delivers that commit. So the record is read again.
        """
        while self.describe_regression():
            marks = self.state.marks
            try:
                (entry,) = (await self._mirror.store.get_keys([CONTROL.prefix])).entries
            except StoreUnavailableError:
                await asyncio.sleep(STORE_RETRY_INTERVAL_S)
            else:
                return self._compare_marks(marks, CONTROL.decode(entry.value) if entry.value else ControlRecord())
        return None

    def _compare_marks(self, marks: HighWaterMarks, control: ControlRecord) -> str | None:
        spec = self._mirror.get_view(SPEC).get()
        for name, seen, stored in (
            ("run number", marks.run_number, control.last_run_number),
            ("dump number", marks.dump_number, control.last_dump_number),
            ("schedule version", marks.schedule_version, control.schedule_version),
            ("slot version", marks.slot_version, self._slot_version),
            ("configuration generation", marks.spec_generation, spec.generation if spec else 0),
        ):
            if seen > stored:
                return f"it has {name} {stored}, but the cluster has seen {seen}"
        return None

    def has_missed_transitions(self, peer_marks: Iterable[HighWaterMarks]) -> bool:
        version = self.state.control.schedule_version
        return any(version < marks.schedule_version for marks in (self.state.marks, *peer_marks))

    def add_run_state_caches(self, caches: Iterable[RunStateCache]) -> None:
        """Of two forms of a record that differ only in their exclusions, the newer cache has the right one."""
        own_cache = RunStateCache(self.state.control, self.state.runs, self.state.dumps)
        for cache in sorted([*caches, own_cache], key=lambda cache: cache.control.schedule_version):
            self._remember_records(cache.runs.values(), cache.dumps.values())
            if cache.control.schedule_version > self.state.control.schedule_version:
                self._observe_control(CONTROL.prefix, None, cache.control)

    def build_history_schedule(self) -> Schedule:
        """Return what the remembered runs and dumps requested, so that a rebuilt log lists their holes as losses."""
        records = self._mirror.get_view(SLOTS).values.values()
        if all(lease.writer for record in records for lease in record.leases):
            return Schedule()
        runs = {run.number: run for run in self.state.runs.values() if run.stop_tick != MAX_TICK}
        history = ControlRecord(runs=runs, dumps={dump.number: dump for dump in self.state.dumps.values()})
        spec = self._mirror.get_view(SPEC).get()
        exclusions = tuple(
            replace(exclusion, stop_tick=min(exclusion.stop_tick, record.stop_tick))
            for record in history.list_records()
            for exclusion in (*record.exclusions, _exclude_later_slots(record, spec.slots if spec else ()))
            if exclusion.slots
        )
        return derive_schedule(replace(history, exclusions=exclusions))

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

    def _remember_records(self, runs: Iterable[RunRecord], dumps: Iterable[DumpRecord]) -> None:
        self.state.runs = merge_records(self.state.runs, runs, MAX_RECORD_COUNT)
        self.state.dumps = merge_records(self.state.dumps, dumps, MAX_RECORD_COUNT)
        self._run_state_changed.notify()
        self._changed.notify()

    async def save_changes(self, path: Path) -> None:
        self._saved_version = self.state.control.schedule_version
        while True:
            await self._changed.wait()
            version = self.state.control.schedule_version
            try:
                await asyncio.to_thread(write_file_atomically, path, msgspec.json.encode(self.state))
            except OSError as error:
                logger.warning("cannot write %s: %s", path, error)
            self._saved_version = version
            self._saved.notify()
            # Run state is written at once, because transitions wait for it.
            await self._run_state_changed.wait(SAVE_INTERVAL_S)

    def _observe_term(self, _key: str, _old: TermRecord | None, record: TermRecord | None) -> None:
        self.add_marks([HighWaterMarks(term=record.term if record else 0)])

    def _observe_spec(self, _key: str, _old: ClusterSpec | None, spec: ClusterSpec | None) -> None:
        self.add_marks([HighWaterMarks(spec_generation=spec.generation if spec else 0)])

    def _observe_control(self, _key: str, _old: ControlRecord | None, control: ControlRecord | None) -> None:
        state = self.state
        if control is None or control.schedule_version < state.control.schedule_version:
            return
        state.control = control
        self._control_changed.notify()
        self._remember_records(control.runs.values(), control.dumps.values())
        self.add_marks([HighWaterMarks(0, control.schedule_version, control.last_run_number, control.last_dump_number)])

    def _observe_slot(self, _key: str, old: SlotRecord | None, new: SlotRecord | None) -> None:
        self._slot_version += (new.version if new else 0) - (old.version if old else 0)
        self.add_marks([HighWaterMarks(slot_version=self._slot_version)])

    def _observe_loss(self, key: str, _old: Gap | None, loss: Gap | None) -> None:
        losses = self.state.losses
        if loss and not is_obsolete_key(key):
            losses[key] = loss
            if len(losses) > MAX_LOSS_COUNT:
                del losses[next(iter(losses))]
            self._changed.notify()


def _exclude_later_slots(record: CaptureRecord, slots: Iterable[SlotSpec]) -> Exclusion:
    """A window covers whole modules, which may have gained slots since `record` ended."""
    is_dump, modules = isinstance(record, DumpRecord), list_record_modules(record)
    covered = frozenset(slot.slot for slot in slots if is_dump or slot.module in modules)
    later_slots = covered.difference(*map(get_group_slots, record.slot_groups))
    return Exclusion(slots=later_slots, start_tick=record.start_tick, applies_to_dumps=is_dump)


def load_observed_state(path: Path) -> ObservedState:
    try:
        state = decode_versioned(path.read_bytes(), ObservedState, FORMAT_VERSION, path)
    except (OSError, ValueError) as error:
        logger.info("starting without a record of the store: %s", error)
        return ObservedState()
    losses = {key: loss for key, loss in state.losses.items() if not is_obsolete_key(key)}
    return replace(state, format_version=FORMAT_VERSION, losses=losses)
