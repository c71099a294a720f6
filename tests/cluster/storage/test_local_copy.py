"""A storage node fails while it has the buffers of a writer on its server. Nothing is lost, and no buffer leaks."""

import contextlib
import os
import signal
from pathlib import Path

import pytest

from runctl.model.identifiers import NodeKind, Stream
from runctl.sim.profiles import build_profile, define_real_rate_profile
from tests.support.progress import wait_for_capture
from tests.support.promises import check_promises
from tests.support.waiting import wait_until

FAST_SLOT = 0
# Each flush reads enough for a memory file.
FAST_BYTES_PER_S = 25_000_000
# The node keeps an append's buffers mapped until its sync ends.
SYNC_DELAY_S = 1.0


def count_mapped_buffers(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/maps").read_text().count("memfd:buffer")
    return 0


def count_open_buffers(pid):
    count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += "memfd:buffer" in os.readlink(path)
    return count


@pytest.mark.parametrize("fault", ["pause", "kill", "failing-disk", "full-disk", "kill-writer"])
def test_local_node_fails_while_it_has_the_writers_buffers(start_cluster, fault):
    overrides = {"dump.pretrigger_s": 1, "dump.duration_s": 3, "simulation.checksum_disks": False}
    cluster = start_cluster(build_profile(define_real_rate_profile(1, FAST_BYTES_PER_S), overrides))
    slots = cluster.client.list_slots()
    writer = slots[FAST_SLOT]
    processes = cluster.list_processes()
    [node] = [process for process in processes if (process.kind, process.server) == (NodeKind.STORAGE, writer.server)]
    cluster.inject_fault("slow-disk", f"process/{node.name}", delay_s=SYNC_DELAY_S)
    cluster.client.send_alert()
    wait_until(lambda: count_mapped_buffers(node.pid), interval_s=0.01)

    if fault == "kill-writer":
        os.kill(writer.pid, signal.SIGKILL)
    else:
        cluster.inject_fault(fault, f"process/{node.name}")
    wait_for_capture(cluster, 0.5, [FAST_SLOT], Stream.RAW)
    if fault == "pause":
        # The writer closes the silent connection, and must then drop the buffers that the node may still read.
        wait_until(lambda: not count_open_buffers(writer.pid))
        assert count_mapped_buffers(node.pid)
    cluster.restore(f"process/{node.name}")

    check_promises(cluster)
    daemons = [process for process in cluster.list_processes() if process.kind in (NodeKind.STORAGE, NodeKind.READOUT)]
    wait_until(lambda: not any(count_mapped_buffers(item.pid) or count_open_buffers(item.pid) for item in daemons))
