"""What a controller remembers of the store, so that it can recognize and repair one that has gone back in time."""

import asyncio
import gzip
import logging
import zlib
from collections.abc import Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from runctl.etcd.command_history import HISTORY_KEYS, CommandHistory, get_mirrored_position
from runctl.etcd.format import FORMAT_VERSION
from runctl.etcd.keys import SPEC
from runctl.etcd.migration import is_obsolete_key
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import STORE_RETRY_INTERVAL_S, StoreUnavailableError
from runctl.model.control import ControlRecord, DumpRecord, RunRecord
from runctl.model.formats import decode_versioned
from runctl.model.gaps import Gap
from runctl.model.history import HistoryPosition
from runctl.model.spec import ClusterSpec
from runctl.node.files import write_file_atomically
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.membership import HighWaterMarks, merge_marks
from runctl.runs.tables import CONTROL

logger = logging.getLogger(__name__)

# gzip adds a checksum, without which a damaged digit could raise a mark, or change a run or a loss.
STATE_FILE = "witness.json.gz"
# Releases up to 0.3.0 wrote this file.
UNCHECKED_STATE_FILE = "witness.json"
# This keeps the encoding of the file to a few milliseconds.
MAX_LOSS_COUNT = 10_000
SAVE_INTERVAL_S = 0.2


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
        self._run_state_changed = Signal()
        self._saved = Broadcast()
        # The schedule version of the latest finished write, or None if `save_changes` does not run.
        self._saved_version: int | None = None
        self.state = state
        # Whether this process has seen any controller, itself included, serve a term.
        self.has_seen_active_controller = False

    def add_listeners(self) -> None:
        self._mirror.get_view(SPEC).listeners.append(self._observe_spec)
        self._mirror.get_view(CONTROL).listeners.append(self._observe_control)

    def add_marks(self, marks: Iterable[HighWaterMarks]) -> bool:
        """Return whether any mark has risen."""
        previous = self.state.marks
        self.state.marks = merge_marks([previous, *marks])
        if self.state.marks != previous:
            self._changed.notify()
        return self.state.marks != previous

    def describe_regression(self) -> str | None:
        """Name a mark that the mirror is behind. That proves an older store only once the mirror has caught up."""
        control = self._mirror.get_view(CONTROL).get() or ControlRecord()
        return self._compare_marks(self.state.marks, control, get_mirrored_position(self._mirror))

    async def confirm_regression(self) -> str | None:
        """Like `describe_regression`, for a mirror that has caught up with the start of this controller's term.

        Such a mirror can still lag the marks of the control record: an API server commits a start and tells the
        writers, and one of them reports its marks before the watch delivers that commit. So the record is read again.
        """
        while self.describe_regression():
            marks = self.state.marks
            try:
                entry, *history = (await self._mirror.store.get_keys([CONTROL.prefix, *HISTORY_KEYS])).entries
            except StoreUnavailableError:
                await asyncio.sleep(STORE_RETRY_INTERVAL_S)
            else:
                control = CONTROL.decode(entry.value) if entry.value else ControlRecord()
                return self._compare_marks(marks, control, CommandHistory.from_entries(*history).position)
        return None

    def _compare_marks(self, marks: HighWaterMarks, control: ControlRecord, position: HistoryPosition) -> str | None:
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

    async def save_changes(self, path: Path) -> None:
        self._saved_version = self.state.control.schedule_version
        while True:
            await self._changed.wait()
            version = self.state.control.schedule_version
            try:
                await asyncio.to_thread(_write_state_file, path, msgspec.json.encode(self.state))
            except OSError as error:
                logger.warning("cannot write %s: %s", path, error)
            self._saved_version = version
            self._saved.notify()
            # Run state is written at once, because transitions wait for it.
            await self._run_state_changed.wait(SAVE_INTERVAL_S)

    def _observe_control(self, _key: str, _old: ControlRecord | None, control: ControlRecord | None) -> None:
        if control:
            self.add_marks(
                [HighWaterMarks(0, control.schedule_version, control.last_run_number, control.last_dump_number)]
            )

    def _observe_spec(self, _key: str, _old: ClusterSpec | None, spec: ClusterSpec | None) -> None:
        self.add_marks([HighWaterMarks(spec_generation=spec.generation if spec else 0)])


def _write_state_file(path: Path, content: bytes) -> None:
    # Transitions wait for this, so nothing is compressed.
    write_file_atomically(path, gzip.compress(content, compresslevel=0))
    path.with_name(UNCHECKED_STATE_FILE).unlink(missing_ok=True)


def load_observed_state(path: Path) -> ObservedState:
    """Read `path`, or else the file of an earlier release beside it."""
    try:
        if not path.exists():
            path = path.with_name(UNCHECKED_STATE_FILE)
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        state = decode_versioned(content, ObservedState, FORMAT_VERSION, path)
    except (OSError, EOFError, zlib.error, ValueError) as error:
        logger.info("starting without a record of the store: %s", error)
        return ObservedState()
    losses = {key: loss for key, loss in state.losses.items() if not is_obsolete_key(key)}
    return replace(state, format_version=FORMAT_VERSION, losses=losses)
