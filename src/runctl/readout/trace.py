"""An optional record of every durable acknowledgement, from which benchmarks compute unsaved ages."""

import os
import struct
import time
from pathlib import Path
from typing import NamedTuple

from runctl.log.batches import Batch

TRACE_DIRECTORY_VARIABLE = "RUNCTL_SAVE_TRACE_DIRECTORY"
TRACE_SUFFIX = ".saves"
SAVE_RECORD = struct.Struct("<dIIQQQ")


class SaveRecord(NamedTuple):
    """A range of saved data. Two writers of a slot can save the same ticks."""

    monotonic_time: float
    slot: int
    stream_code: int
    epoch: int
    start_tick: int
    end_tick: int


class SaveTrace:
    """Off unless TRACE_DIRECTORY_VARIABLE is set, because the files grow without bound. Set it only to measure."""

    def __init__(self, name: str) -> None:
        directory = os.environ.get(TRACE_DIRECTORY_VARIABLE)
        self._file = Path(directory, name + TRACE_SUFFIX).open("ab") if directory else None  # noqa: SIM115

    def record_batch(self, batch: Batch) -> None:
        for part in batch.parts:
            self.record_save(part.writer.slot, part.writer.stream.code, part.lease.epoch, *batch.tick_range)
        if self._file:
            self._file.flush()

    def record_save(self, slot: int, stream_code: int, epoch: int, start_tick: int, end_tick: int) -> None:
        if self._file:
            self._file.write(SAVE_RECORD.pack(time.monotonic(), slot, stream_code, epoch, start_tick, end_tick))
