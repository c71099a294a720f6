"""A front-end's own account of what it produced and served. The system under test never reads it.

The plan determines the bytes. Each start of the process adds a session file with the produced tick range and one
record per seek. Sequential reads need no record, so the ledger grows with failovers and not with time. A second file
lists the reads at which a stream changed connection, a third the periods in which no writer was served, and a fourth
the entries of the trigger streams.
"""

import mmap
import struct
import threading
from collections.abc import Iterator
from itertools import starmap
from pathlib import Path
from typing import Any, NamedTuple

from msgspec import Struct

from runctl.model.formats import check_format_version
from runctl.model.identifiers import SlotId
from runctl.model.ticks import Tick, TickRange, merge_ranges
from runctl.node.files import write_file_atomically
from runctl.sim.frontend.fault_log import read_host_fault_ranges
from runctl.sim.frontend.faults import FaultPeriod, read_fault_periods
from runctl.sim.frontend.settings import PLAN_FILE, FrontendPlan, read_plan

FORMAT_VERSION = 1
# format_version, start_tick, produced_tick
HEADER = struct.Struct("=QQQ")
READ_RECORD = struct.Struct("=IIQQ")
CONCURRENT_RECORD = struct.Struct("=IIQQQQQ46p")
CONCURRENT_SUFFIX = ".concurrent-reads"
SILENCE_RECORD = struct.Struct("=QQ")
SILENCE_SUFFIX = ".silences"
ENTRY_RECORD = struct.Struct("=IIQII")
ENTRY_SUFFIX = ".trigger-entries"


class TriggerEntry(NamedTuple):
    # 0 in the `decisions` stream, which all slots of a front-end share.
    slot: SlotId
    stream_code: int
    tick: Tick
    crc32c: int
    size: int


class Seek(NamedTuple):
    """A served read that did not continue the stream's previous one, or that began at the oldest readable tick."""

    slot: SlotId
    stream_code: int
    start_tick: Tick
    # The oldest tick that could be read at that time.
    readable_tick: Tick


class ConcurrentRead(NamedTuple):
    """The range that a read asked for, when another connection read the stream within the timeout of a read."""

    slot: SlotId
    stream_code: int
    start_tick: Tick
    end_tick: Tick
    # The part of that range whose fragments were in the reply.
    served_start_tick: Tick
    served_end_tick: Tick
    # The front-end's newest tick at that time.
    reply_tick: Tick
    reader_host: bytes


class Session(Struct, frozen=True):
    start_tick: Tick
    produced_tick: Tick
    seeks: list[Seek]
    concurrent_reads: list[ConcurrentRead] = []
    # The periods in which the process served no writer, for example because it was paused or cut off.
    silences: list[TickRange] = []
    trigger_entries: list[TriggerEntry] = []


class Ledger(Struct, frozen=True):
    plan: FrontendPlan
    sessions: list[Session]
    fault_periods: list[FaultPeriod] = []
    # By host, from the simulator's fault log.
    host_fault_ranges: dict[str, list[TickRange]] = {}


class SessionWriter:
    """Everything is written before the reply that it describes, and survives SIGKILL."""

    def __init__(self, frontend_directory: Path, start_tick: Tick) -> None:
        self.start_tick, self.directory = start_tick, frontend_directory
        path = frontend_directory / f"{start_tick:020d}.session"
        write_file_atomically(path, HEADER.pack(FORMAT_VERSION, start_tick, start_tick))
        self._file = path.open("a+b", buffering=0)
        self._concurrent_file = path.with_suffix(CONCURRENT_SUFFIX).open("wb", buffering=0)
        self._silence_file = path.with_suffix(SILENCE_SUFFIX).open("wb", buffering=0)
        self._entry_file = path.with_suffix(ENTRY_SUFFIX).open("wb", buffering=0)
        self._header = memoryview(mmap.mmap(self._file.fileno(), HEADER.size)).cast("Q")
        self._header_lock = threading.Lock()

    def record_production(self, produced_tick: Tick) -> None:
        with self._header_lock:
            self._header[2] = max(self._header[2], produced_tick)

    def record_seek(self, seek: Seek) -> None:
        self._file.write(READ_RECORD.pack(*seek))

    def record_concurrent_read(self, read: ConcurrentRead) -> None:
        self._concurrent_file.write(CONCURRENT_RECORD.pack(*read))

    def record_trigger_entry(self, entry: TriggerEntry) -> None:
        self._entry_file.write(ENTRY_RECORD.pack(*entry))

    def record_silence(self, start_tick: Tick, end_tick: Tick) -> None:
        self._silence_file.write(SILENCE_RECORD.pack(start_tick, end_tick))


def list_session_files(frontend_directory: Path) -> list[Path]:
    return sorted(frontend_directory.glob("*.session"))


def read_session(path: Path) -> Session:
    content = path.read_bytes()
    version, start_tick, produced_tick = HEADER.unpack_from(content)
    check_format_version(version, FORMAT_VERSION, path)
    seeks = list(starmap(Seek, _unpack_records(READ_RECORD, content[HEADER.size :])))
    concurrent_reads = starmap(ConcurrentRead, _read_records(CONCURRENT_RECORD, path.with_suffix(CONCURRENT_SUFFIX)))
    silences = merge_ranges(_read_records(SILENCE_RECORD, path.with_suffix(SILENCE_SUFFIX)))
    entries = starmap(TriggerEntry, _read_records(ENTRY_RECORD, path.with_suffix(ENTRY_SUFFIX)))
    return Session(start_tick, produced_tick, seeks, list(concurrent_reads), silences, list(entries))


def _read_records(layout: struct.Struct, path: Path) -> Iterator[tuple[Any, ...]]:
    return _unpack_records(layout, path.read_bytes() if path.exists() else b"")


def _unpack_records(layout: struct.Struct, content: bytes) -> Iterator[tuple[int | bytes, ...]]:
    return layout.iter_unpack(content[: len(content) - len(content) % layout.size])


def read_ledgers(directory: Path) -> list[Ledger]:
    """Return the ledger of every front-end under `directory`."""
    host_fault_ranges = read_host_fault_ranges(directory)
    return [
        Ledger(
            read_plan(path),
            list(map(read_session, list_session_files(path))),
            read_fault_periods(path),
            host_fault_ranges,
        )
        for path in sorted(plan_path.parent for plan_path in directory.glob(f"*/{PLAN_FILE}"))
    ]
