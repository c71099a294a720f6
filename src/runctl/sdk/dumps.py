"""The process's side of the dump events. It needs only the standard library."""

import json
from collections.abc import Iterator
from dataclasses import dataclass

from runctl.sdk.environment import get_variable


@dataclass(frozen=True)
class Dump:
    # True at the dump's start, and False at its end.
    is_active: bool
    start_tick: int
    # As planned. A further alert extends a dump, and a drill can be cancelled.
    stop_tick: int


def follow_dumps() -> Iterator[Dump]:
    """Yield the start and the end of each dump. A process has one stream of these events, so call this once."""
    with open(int(get_variable("RUNCTL_DUMP_FD")), "rb", closefd=False) as lines:
        for event in map(json.loads, lines):
            yield Dump(event["event"] == "dump_start", int(event["start_tick"]), int(event["stop_tick"]))
