"""What a daemon is given when it starts."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from runctl.model.identifiers import Incarnation
from runctl.model.spec import ClusterSpec, NodeSpec
from runctl.transport.network import Network

MAX_CLOCK_READ_S = 0.001


def read_clock_slew() -> float | None:
    """Return the seconds that NTP has added to the monotonic clock, or None if the reads were preempted."""
    start_time = time.monotonic()
    oscillator_time = time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
    return start_time - oscillator_time if time.monotonic() - start_time < MAX_CLOCK_READ_S else None


@dataclass(frozen=True, kw_only=True)
class NodeContext:
    node: NodeSpec
    # The spec at start-up. Later changes arrive from the controller or the store.
    spec: ClusterSpec
    directory: Path
    credentials_directory: Path
    # 63 random bits.
    incarnation: Incarnation
    pid: int
    network: Network
    frontend_network: Network
    read_wall_clock: Callable[[], datetime] = lambda: datetime.now(UTC)
    read_clock_slew: Callable[[], float | None] = read_clock_slew
    # Measures time budgets. Unlike the event loop's clock, it advances during a callback.
    read_work_clock: Callable[[], float] = time.monotonic
    # The CPU time of all of this process's threads.
    read_cpu_time: Callable[[], float] = time.process_time
