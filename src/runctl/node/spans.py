"""An optional record of when a daemon had a ring read, an append or a disk write in flight."""

import os
import struct
from enum import IntEnum
from pathlib import Path
from typing import BinaryIO

# Off unless this is set, because the files grow without bound and each span costs a system call. Set it only to see
# where a capture's time goes (journal/where-the-time-goes.md).
SPAN_DIRECTORY_VARIABLE = "RUNCTL_SPAN_TRACE_DIRECTORY"
SPAN_SUFFIX = ".spans"
# The kind, and the monotonic start time and end time.
SPAN_RECORD = struct.Struct("<Bdd")

_file: BinaryIO | None = None


class SpanKind(IntEnum):
    RING_READ = 0
    APPEND = 1
    DISK_WRITE = 2


def open_span_trace(node_name: str) -> None:
    global _file
    if directory := os.environ.get(SPAN_DIRECTORY_VARIABLE):
        _file = Path(directory, node_name + SPAN_SUFFIX).open("ab", buffering=0)  # noqa: SIM115


def record_span(kind: SpanKind, start_time: float, end_time: float) -> None:
    if _file:
        _file.write(SPAN_RECORD.pack(kind, start_time, end_time))
