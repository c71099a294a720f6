"""The counters of a UDP port, which are in the ring directory beside those of the streams."""

from enum import IntEnum
from pathlib import Path

from runctl.ring.directory import RING_SUFFIX, map_integers
from runctl.ring.layout import RingFile

COUNTERS_SUFFIX = ".counters"


class PortCounter(IntEnum):
    KERNEL_DROPS = 0
    MALFORMED_DATAGRAMS = 1
    UNKNOWN_FRAMES = 2
    # From the sequence numbers of self-triggered sources.
    MISSING_FRAMES = 3


def map_port_counters(directory: Path, port: int) -> memoryview:
    return map_integers(directory / f"udp-{port}{COUNTERS_SUFFIX}", len(PortCounter))


def read_port_counters(directory: Path) -> dict[str, dict[str, int]]:
    names = [counter.name.lower() for counter in PortCounter]
    return {
        path.stem: dict(zip(names, map_integers(path, len(names)), strict=True))
        for path in sorted(directory.glob(f"*{COUNTERS_SUFFIX}"))
    }


def read_stream_counters(directory: Path) -> dict[str, dict[str, int]]:
    paths = sorted(directory.glob(f"*{RING_SUFFIX}"), key=lambda path: (path.name.find("-"), path.name))
    return {path.stem: RingFile(path).read_counters() for path in paths}
