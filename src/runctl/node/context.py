"""What a daemon is given when it starts."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from runctl.model.identifiers import Incarnation
from runctl.model.spec import ClusterSpec, NodeSpec
from runctl.transport.network import Network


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
    # Measures time budgets. Unlike the event loop's clock, it advances during a callback.
    read_work_clock: Callable[[], float] = time.monotonic
    # The CPU time of all of this process's threads.
    read_cpu_time: Callable[[], float] = time.process_time
