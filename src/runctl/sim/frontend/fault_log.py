"""The simulator's record of which hosts had faults, from which the audit knows who could have lost a reply.

Each line has a host and the last tick so far at which it had a fault. That is MAX_TICK while a fault lasts.
"""

from collections.abc import Mapping
from pathlib import Path

from runctl.model.ticks import Tick

FAULT_LOG_FILE = "host-faults.log"


def append_fault_ticks(frontends_directory: Path, last_fault_ticks: Mapping[str, Tick]) -> None:
    with (frontends_directory / FAULT_LOG_FILE).open("ab", buffering=0) as file:
        file.write("".join(f"{host} {tick}\n" for host, tick in last_fault_ticks.items()).encode())


def read_last_fault_ticks(frontends_directory: Path) -> dict[str, Tick]:
    path = frontends_directory / FAULT_LOG_FILE
    if not path.exists():
        return {}
    return {host: Tick(int(tick)) for host, tick in map(str.split, path.read_text().splitlines())}
