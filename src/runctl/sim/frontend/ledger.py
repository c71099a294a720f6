"""A front-end's own account of what it produced and served. The system under test never reads it.

The plan determines the bytes. Each start of the process adds a session file with the produced tick range and one
record per seek. Sequential reads need no record, so the ledger grows with failovers and not with time.
"""

import mmap
import struct
import threading
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from runctl.model.formats import check_format_version
from runctl.model.identifiers import SlotId
from runctl.model.ticks import Tick
from runctl.node.files import write_file_atomically
from runctl.sim.frontend.faults import FaultPeriod, read_fault_periods
from runctl.sim.frontend.settings import PLAN_FILE, FrontendPlan, read_plan

FORMAT_VERSION = 1
# format_version, start_tick, produced_tick
HEADER = struct.Struct("=QQQ")
SEEK_RECORD = struct.Struct("=IIQQ")


class Seek(NamedTuple):
    """A served read that did not continue the stream's previous one, or that began at the oldest readable tick."""

    slot: SlotId
    stream_code: int
    start_tick: Tick
    # The oldest tick that could be read at that time.
    readable_tick: Tick


class Session(Struct, frozen=True):
    start_tick: Tick
    produced_tick: Tick
    seeks: list[Seek]


class Ledger(Struct, frozen=True):
    plan: FrontendPlan
    sessions: list[Session]
    fault_periods: list[FaultPeriod] = []


class SessionWriter:
    """Everything is written before the reply that it describes, and survives SIGKILL."""

    def __init__(self, frontend_directory: Path, start_tick: Tick) -> None:
        self.start_tick = start_tick
        path = frontend_directory / f"{start_tick:020d}.session"
        write_file_atomically(path, HEADER.pack(FORMAT_VERSION, start_tick, start_tick))
        self._file = path.open("a+b", buffering=0)
        self._header = memoryview(mmap.mmap(self._file.fileno(), HEADER.size)).cast("Q")
        self._header_lock = threading.Lock()

    def record_production(self, produced_tick: Tick) -> None:
        with self._header_lock:
            self._header[2] = max(self._header[2], produced_tick)

    def record_seek(self, seek: Seek) -> None:
        self._file.write(SEEK_RECORD.pack(*seek))


def list_session_files(frontend_directory: Path) -> list[Path]:
    return sorted(frontend_directory.glob("*.session"))


def read_session(path: Path) -> Session:
    content = path.read_bytes()
    version, start_tick, produced_tick = HEADER.unpack_from(content)
    check_format_version(version, FORMAT_VERSION, path)
    records = content[HEADER.size : len(content) - (len(content) - HEADER.size) % SEEK_RECORD.size]
    return Session(start_tick, produced_tick, [Seek(*fields) for fields in SEEK_RECORD.iter_unpack(records)])


def read_ledgers(directory: Path) -> list[Ledger]:
    """Return the ledger of every front-end under `directory`."""
    return [
        Ledger(read_plan(path), list(map(read_session, list_session_files(path))), read_fault_periods(path))
        for path in sorted(plan_path.parent for plan_path in directory.glob(f"*/{PLAN_FILE}"))
    ]
