"""The file in which a readout process keeps the reasons of its uncommitted losses. It may be missing or old."""

import asyncio
import gzip
import logging
import math
import zlib
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from runctl.model.formats import UnsupportedFormatError, decode_versioned
from runctl.model.gaps import LogGap
from runctl.node.signals import Signal

logger = logging.getLogger(__name__)

# gzip adds a checksum.
FILE_NAME = "assignment.json.gz"
FORMAT_VERSION = 1
RETRY_INTERVAL_S = 5.0
LOSS_INTERVAL_S = 0.5


class CacheRecord(Struct):
    """The files of release 0.3.1 also have assignments and a schedule, which the storage nodes now hold."""

    format_version: int = FORMAT_VERSION
    # The uncommitted losses whose reasons a successor could not observe again.
    losses: list[LogGap] = []


class CacheFile:
    def __init__(self, directory: Path) -> None:
        self.path = directory / FILE_NAME

    def read_content(self) -> bytes:
        return self.path.read_bytes()

    async def write_content(self, content: bytes) -> None:
        await asyncio.to_thread(self._replace_file, content)

    def _replace_file(self, content: bytes) -> None:
        """There is no sync, because the file changes during faults, when the disk is needed for data."""
        temporary_path = self.path.with_suffix(".tmp")
        temporary_path.write_bytes(content)
        temporary_path.replace(self.path)


class LossCache:
    """Call `run` in a task."""

    def __init__(self, file: CacheFile) -> None:
        self._file = file
        self._changed = Signal()
        self._loss_time = -math.inf
        self.record = self._written_record = self._read_record()

    def update_losses(self, losses: list[LogGap], now: float) -> None:
        """Call this periodically. A gap grows with each flush, so changes are stored once per LOSS_INTERVAL_S."""
        if losses != self.record.losses and now - self._loss_time >= LOSS_INTERVAL_S:
            self.record, self._loss_time = replace(self.record, losses=losses), now
            self._changed.notify()

    async def run(self) -> None:
        while True:
            await self._changed.wait()
            while (record := self.record) != self._written_record:
                try:
                    await self._file.write_content(gzip.compress(msgspec.json.encode(record), 1, mtime=0))
                except OSError as error:
                    logger.warning("cannot write %s: %s", self._file.path, error)
                    await asyncio.sleep(RETRY_INTERVAL_S)
                else:
                    self._written_record = record

    def _read_record(self) -> CacheRecord:
        try:
            content = gzip.decompress(self._file.read_content())
            return decode_versioned(content, CacheRecord, FORMAT_VERSION, self._file.path)
        except FileNotFoundError:
            pass
        except (OSError, EOFError, zlib.error, msgspec.DecodeError, UnsupportedFormatError) as error:
            logger.warning("ignoring %s, which the next loss replaces: %s", self._file.path, error)
        return CacheRecord()
