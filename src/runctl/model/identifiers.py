"""Distinct types for the numbers and names that must not be confused."""

from collections.abc import Iterable
from enum import StrEnum
from typing import Literal, NamedTuple, NewType

SlotId = NewType("SlotId", int)
Epoch = NewType("Epoch", int)
# The position of a cell in `ClusterSpec.cells`.
CellId = NewType("CellId", int)
RunNumber = NewType("RunNumber", int)
DumpNumber = NewType("DumpNumber", int)
# Random for each start of a daemon. A storage node's incarnation is its boot ID.
Incarnation = NewType("Incarnation", int)


class Stream(StrEnum):
    REDUCED = "reduced"
    RAW = "raw"
    # These two are described in `runctl.model.decisions`.
    TRIGGERED = "triggered"
    DECISIONS = "decisions"

    @property
    def code(self) -> int:
        """The number that stands for this stream in binary formats."""
        return _STREAM_CODES[self]


_STREAM_CODES = {Stream.REDUCED: 0, Stream.RAW: 1, Stream.TRIGGERED: 2, Stream.DECISIONS: 3}
# The streams that a front-end's entry in the configuration may declare.
FRONTEND_STREAMS = (Stream.REDUCED, Stream.RAW)
# The streams that `trigger_types` adds.
TRIGGER_STREAMS = (Stream.TRIGGERED, Stream.DECISIONS)
# The type of a stream in the configuration file, the HTTP API and the command line.
StreamName = Literal["reduced", "raw"]


def select_declared_streams(streams: Iterable[Stream]) -> tuple[Stream, ...]:
    return tuple([stream for stream in streams if stream in FRONTEND_STREAMS])


class NodeKind(StrEnum):
    AGENT = "agent"
    CONTROLLER = "controller"
    API = "api"
    ETCD = "etcd"
    STORAGE = "storage"
    ARCHIVER = "archiver"
    READOUT = "readout"
    DECLARED = "declared"


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"


def format_url(address: Address) -> str:
    return f"https://[{address.host}]:{address.port}" if ":" in address.host else f"https://{address}"
