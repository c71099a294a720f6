"""The simulator's record of when each host had faults, from which the audit knows who could have lost a reply.

Each line has a host, a tick at which one of its faults began or ended, and 1 if it had a fault afterwards, or else 0.
"""

from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path

from runctl.model.ticks import MAX_TICK, Tick, TickRange

FAULT_LOG_FILE = "host-fault-periods.log"


def append_fault_states(frontends_directory: Path, tick: Tick, is_faulty_by_host: Mapping[str, bool]) -> None:
    with (frontends_directory / FAULT_LOG_FILE).open("ab", buffering=0) as file:
        file.write("".join(f"{host} {tick} {is_faulty:d}\n" for host, is_faulty in is_faulty_by_host.items()).encode())


def read_host_fault_ranges(frontends_directory: Path) -> dict[str, list[TickRange]]:
    """Return each host's ranges in order. A fault without a duration, such as a process's kill, has a single tick."""
    path = frontends_directory / FAULT_LOG_FILE
    if not path.exists():
        return {}
    ranges_by_host: defaultdict[str, list[TickRange]] = defaultdict(list)
    for host, tick_text, is_faulty in map(str.split, path.read_text().splitlines()):
        ranges, tick = ranges_by_host[host], Tick(int(tick_text))
        start_tick = ranges.pop()[0] if ranges and ranges[-1][1] == MAX_TICK else tick
        ranges.append((start_tick, MAX_TICK if is_faulty == "1" else Tick(tick + 1)))
    return dict(ranges_by_host)
