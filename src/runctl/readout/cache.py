"""What a readout process keeps on disk, so that its successor finds its leases without a control plane.

The file is only a hint. It may be missing or old, because the storage nodes decide which epoch a successor may use.
"""

import asyncio
import gzip
import logging
import zlib
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from runctl.frontend.cluster_clock import TOLERANCE_TICKS
from runctl.model.formats import UnsupportedFormatError, decode_versioned
from runctl.model.identifiers import CellId
from runctl.node.signals import Signal
from runctl.protocol.leases import Assignment
from runctl.protocol.membership import ScheduleUpdate

logger = logging.getLogger(__name__)

# gzip adds a checksum.
FILE_NAME = "assignment.json.gz"
FORMAT_VERSION = 1
RETRY_INTERVAL_S = 5.0


class CacheRecord(Struct):
    format_version: int = FORMAT_VERSION
    assignments: dict[CellId, Assignment] = {}
    schedule_update: ScheduleUpdate | None = None
    # The cluster clock minus the server's monotonic clock.
    clock_offset_ticks: int | None = None

    def summarize_terms(self) -> object:
        """Leave out what each commit of a log changes. Storage tells a successor what has been saved since."""
        terms_by_cell = {
            cell: ([(slot.spec, slot.leases) for slot in assignment.slots], replace(assignment, slots=[]))
            for cell, assignment in self.assignments.items()
        }
        return self.schedule_update and self.schedule_update.schedule, terms_by_cell, self.clock_offset_ticks


class CacheFile:
    def __init__(self, directory: Path) -> None:
        self.path = directory / FILE_NAME

    def read_content(self) -> bytes:
        return self.path.read_bytes()

    async def write_content(self, content: bytes) -> None:
        await asyncio.to_thread(self._replace_file, content)

    def _replace_file(self, content: bytes) -> None:
        """There is no sync, because the file changes in failovers and transitions, when the disk is needed for data."""
        temporary_path = self.path.with_suffix(".tmp")
        temporary_path.write_bytes(content)
        temporary_path.replace(self.path)


class AssignmentCache:
    """Call `run` in a task."""

    def __init__(self, file: CacheFile) -> None:
        self._file = file
        self._changed = Signal()
        self.record = self._read_record()
        self._saved_terms = self.record.summarize_terms()

    def update_record(self, assignments: dict[CellId, Assignment], schedule_update: ScheduleUpdate | None) -> None:
        """A `schedule_update` of None keeps the stored one."""
        schedule_update = schedule_update or self.record.schedule_update
        self.record = replace(self.record, assignments=dict(assignments), schedule_update=schedule_update)
        self._changed.notify()

    def update_clock_offset(self, offset_ticks: int) -> None:
        """A change of at most TOLERANCE_TICKS is not stored."""
        stored_ticks = self.record.clock_offset_ticks
        if stored_ticks is None or abs(offset_ticks - stored_ticks) > TOLERANCE_TICKS:
            self.record = replace(self.record, clock_offset_ticks=offset_ticks)
            self._changed.notify()

    async def run(self) -> None:
        while True:
            await self._changed.wait()
            while (terms := self.record.summarize_terms()) != self._saved_terms:
                try:
                    await self._file.write_content(gzip.compress(msgspec.json.encode(self.record), 1, mtime=0))
                except OSError as error:
                    logger.warning("cannot write %s: %s", self._file.path, error)
                    await asyncio.sleep(RETRY_INTERVAL_S)
                else:
                    self._saved_terms = terms

    def _read_record(self) -> CacheRecord:
        try:
            content = gzip.decompress(self._file.read_content())
            return decode_versioned(content, CacheRecord, FORMAT_VERSION, self._file.path)
        except FileNotFoundError:
            pass
        except (OSError, EOFError, zlib.error, msgspec.DecodeError, UnsupportedFormatError) as error:
            logger.warning("ignoring %s, which the next assignment replaces: %s", self._file.path, error)
        return CacheRecord()
