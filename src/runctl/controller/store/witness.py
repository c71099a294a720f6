"""What a controller remembers of the store, so that it can recognize and repair one that has gone back in time."""

import asyncio
import logging
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import astuple

from runctl.etcd.format import FORMAT_VERSION
from runctl.etcd.keys import LOSSES, SEGMENTS, SLOTS, SPEC, TERM, TRIMS, Table, TermRecord
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import StoreUnavailableError
from runctl.model.control import ControlRecord, DumpRecord, RunRecord
from runctl.model.formats import decode_versioned
from runctl.model.gaps import Gap
from runctl.model.run_memory import RecordT, RunMemory, merge_records
from runctl.model.segments import Segment, SlotRecord
from runctl.model.spec import ClusterSpec
from runctl.node.files import write_file_atomically
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.membership import HighWaterMarks
from runctl.runs.tables import CONTROL, DUMPS, RUNS

logger = logging.getLogger(__name__)

KeyT = TypeVar("KeyT")
ValueT = TypeVar("ValueT")

WITNESS_FILE = "witness.json"
MAX_RECORD_COUNT = 500
# These keep the encoding of the file to a few milliseconds.
MAX_LOSS_COUNT = 10_000
MAX_SEGMENT_COUNT = 5000
SAVE_INTERVAL_S = 0.2
# The longest that a slow disk of the active controller delays a step of a transition.
SAVE_TIMEOUT_S = 0.25
REGISTRY_READ_INTERVAL_S = 0.1
# Exceeds the number of segments that one owner creates.
VERSIONS_PER_EPOCH = 2**20


class WitnessState(msgspec.Struct):
    format_version: int = FORMAT_VERSION
    marks: HighWaterMarks = HighWaterMarks()
    control: ControlRecord = ControlRecord()
    # The last version seen of the most recent runs, dumps and loss index entries, oldest first.
    runs: dict[int, RunRecord] = {}
    dumps: dict[int, DumpRecord] = {}
    losses: dict[str, Gap] = {}
    # The most recent sealed segments that are not trimmed.
    segments: dict[str, Segment] = {}


def compute_slot_version(record: SlotRecord | None) -> int:
    """Return a number that increases with every grant and every new segment of the slot."""
    if record is None:
        return 0
    segment_ids = [chain.open_segment.id for chain in record.chains.values()]
    segment_count = max((item.sequence + 1 for item in segment_ids if item.epoch == record.epoch), default=0)
    return record.epoch * VERSIONS_PER_EPOCH + segment_count


class StoreWitness:
    def __init__(self, mirror: Mirror, state: WitnessState) -> None:
        self._mirror = mirror
        self._chain_version = 0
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
        self._mirror.get_view(SEGMENTS).listeners.append(self._observe_segment)

    def add_marks(self, marks: Iterable[HighWaterMarks]) -> bool:
        """Return whether any mark has risen."""
        previous = self.state.marks
        self.state.marks = HighWaterMarks(*map(max, zip(*map(astuple, (previous, *marks)), strict=True)))
        if self.state.marks != previous:
            self._changed.notify()
        return self.state.marks != previous

    def describe_regression(self) -> str | None:
        """Name a mark that the mirror is behind. That proves an older store only once the mirror has caught up."""
        marks, control = self.state.marks, self._mirror.get_view(CONTROL).get() or ControlRecord()
        spec = self._mirror.get_view(SPEC).get()
        for name, seen, stored in (
            ("run number", marks.run_number, control.last_run_number),
            ("dump number", marks.dump_number, control.last_dump_number),
            ("schedule version", marks.schedule_version, control.schedule_version),
            ("chain version", marks.chain_version, self._chain_version),
            ("configuration generation", marks.spec_generation, spec.generation if spec else 0),
        ):
            if seen > stored:
                return f"it has {name} {stored}, but the cluster has seen {seen}"
        return None

    def has_missed_transitions(self, peer_marks: Iterable[HighWaterMarks]) -> bool:
        version = self.state.control.schedule_version
        return any(version < marks.schedule_version for marks in (self.state.marks, *peer_marks))

    def add_run_memories(self, memories: Iterable[RunMemory]) -> None:
        """Of two forms of a record that differ only in their exclusions, the newer memory has the right one."""
        own_memory = RunMemory(self.state.control, self.state.runs, self.state.dumps)
        for memory in sorted([*memories, own_memory], key=lambda memory: memory.control.schedule_version):
            self._remember_records(memory.runs.values(), memory.dumps.values())
            if memory.control.schedule_version > self.state.control.schedule_version:
                self._observe_control(CONTROL.prefix, None, memory.control)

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
            await asyncio.sleep(REGISTRY_READ_INTERVAL_S)

    async def _read_final_records(
        self, table: Table[RecordT], records: dict[int, RecordT], last_number: int
    ) -> list[RecordT]:
        numbers = range(max(0, last_number - MAX_RECORD_COUNT) + 1, last_number + 1)
        keys = [table.build_key(item) for item in numbers if not (item in records and records[item].is_settled)]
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
        self._chain_version += compute_slot_version(new) - compute_slot_version(old)
        self.add_marks([HighWaterMarks(chain_version=self._chain_version)])

    def _observe_loss(self, key: str, _old: Gap | None, loss: Gap | None) -> None:
        if loss:
            _remember_values(self.state.losses, [(key, loss)], MAX_LOSS_COUNT)
            self._changed.notify()

    def _observe_segment(self, key: str, old: Segment | None, segment: Segment | None) -> None:
        if segment:
            _remember_values(self.state.segments, [(key, segment)], MAX_SEGMENT_COUNT)
        elif old and old.end_tick <= (self._mirror.get_view(TRIMS).get(old.id.slot, old.id.stream) or 0):
            self.state.segments.pop(key, None)


def load_witness_state(path: Path) -> WitnessState:
    try:
        return decode_versioned(path.read_bytes(), WitnessState, FORMAT_VERSION, path)
    except (OSError, ValueError) as error:
        logger.info("starting without a record of the store: %s", error)
        return WitnessState()


def _remember_values(values: dict[KeyT, ValueT], updates: Iterable[tuple[KeyT, ValueT]], max_count: int) -> None:
    values.update(updates)
    while len(values) > max_count:
        del values[next(iter(values))]
