"""Syncs that are slow, but not slow enough for a writer to report its storage as unreachable."""

import asyncio
from functools import partial

import pytest

from tests.simulation.loaded_dump import Load
from tests.simulation.shared_dump import record_dump

FAULT_DURATION_S = 11
# Three slots produce 5 MB/s, so the 11 s of each fit the 64 MiB that a writer may queue for one log.
LOAD = Load(offered_bytes_per_s=17.5e6, slot_count=8, servers_per_rack=1, busy_factor=10, duration_s=6)


async def delay_syncs(sync_delay_s, world):
    original_getters = {disk: disk.get_latency for disk in world.disks.values()}
    for disk in original_getters:
        # A commit is two disk operations.
        disk.get_latency = lambda: sync_delay_s / 2
    await asyncio.sleep(FAULT_DURATION_S)
    for disk, get_latency in original_getters.items():
        disk.get_latency = get_latency


UNBUFFERED_TICKS = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^ticks that fit the writers' queues were lost as ring_overrun"),
    reason="while storage counts as reachable, a log buffers only MAX_EXPIRING_READ_BYTES of expiring ticks",
)


@pytest.mark.parametrize("sync_delay_s", [pytest.param(0.9, marks=UNBUFFERED_TICKS), 3.0])
def test_slow_syncs_lose_no_dump_that_fits_the_queues(sync_delay_s):
    metrics = record_dump(LOAD, partial(delay_syncs, sync_delay_s)).metrics
    assert metrics.audit_violations == []
    assert set(metrics.lost_s) <= {"ring_overrun"}
    assert not metrics.lost_s, "ticks that fit the writers' queues were lost as ring_overrun"
