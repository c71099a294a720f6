"""Stalls a random server or partitions a random rack, one at a time.

This runs as its own process. A thread of the benchmark would wait for the interpreter lock, which lengthens a stall.
"""

import contextlib
import os
import random
import select
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import psutil

from runctl.sim.cluster import SimulatedCluster
from runctl.sim.errors import SimulationError
from runctl.sim.faults import FaultKind

STALL_DURATIONS_S = (0.25, 0.5, 1.0, 2.0)
RACK_PARTITION_FRACTION = 0.25
STALL_GAP_RANGE_S = (0.1, 0.4)
CONTROLLER_STALL_FRACTION = 0.25
STALLS_PER_LISTING = 40


class Stall(NamedTuple):
    # A server that was stopped, or a rack that was partitioned.
    target: str
    # Seconds since the Unix epoch, as in the event log.
    start_time: float
    duration_s: float


@contextlib.contextmanager
def inject_stalls(cluster: SimulatedCluster, seed: int) -> Iterator[list[Stall]]:
    """Inject stalls during the block. The list is filled when the block ends."""
    stalls: list[Stall] = []
    command = [sys.executable, "-m", __name__, str(cluster.directory), str(seed)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True) as injector:
        yield stalls
        output, _ = injector.communicate()
    if injector.returncode:
        raise SimulationError(f"the stall injector exited with code {injector.returncode}")
    stalls += msgspec.json.decode(output, type=list[Stall])


def _stall_until_input_ends(cluster: SimulatedCluster, generator: random.Random) -> list[Stall]:
    controller_servers = [node.server for node in cluster.spec.list_controllers()]
    stalls: list[Stall] = []
    while not any(select.select([sys.stdin], [], [], generator.uniform(*STALL_GAP_RANGE_S))):
        if len(stalls) % STALLS_PER_LISTING == 0:
            processes = _group_processes_by_server(cluster)
        servers = controller_servers if generator.random() < CONTROLLER_STALL_FRACTION else cluster.spec.servers
        server, duration_s, start_time = generator.choice(servers), generator.choice(STALL_DURATIONS_S), time.time()
        if generator.random() < RACK_PARTITION_FRACTION:
            target = f"rack/{server.rack}"
            cluster.inject_fault(FaultKind.NETWORK_PARTITION, target, duration_s=duration_s)
            time.sleep(duration_s)
            stalls.append(Stall(target, start_time, duration_s))
        else:
            # psutil recognizes a PID that has been reused since the listing.
            pids = [process.pid for process in processes[server.name] if process.is_running()]
            stalls.append(Stall(f"server/{server.name}", start_time, _stall_processes(pids, duration_s)))
    return stalls


def _group_processes_by_server(cluster: SimulatedCluster) -> dict[str | None, list[psutil.Process]]:
    processes = defaultdict(list)
    for process in cluster.list_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            processes[process.server].append(psutil.Process(process.pid))
    return processes


def _stall_processes(pids: list[int], duration_s: float) -> float:
    """The `pause` fault lists all processes of the machine before it resumes any, which would lengthen the stall."""
    start_time = time.monotonic()
    _send_signal(pids, signal.SIGSTOP)
    time.sleep(duration_s)
    _send_signal(pids, signal.SIGCONT)
    return time.monotonic() - start_time


def _send_signal(pids: list[int], signal_number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


if __name__ == "__main__":
    _stalls = _stall_until_input_ends(SimulatedCluster(sys.argv[1]), random.Random(int(sys.argv[2])))
    sys.stdout.buffer.write(msgspec.json.encode(_stalls))
