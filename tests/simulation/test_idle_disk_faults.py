"""A storage disk that hangs or fails while no run or dump is open."""

import asyncio

import pytest

from runctl.protocol.maintenance import DiskState, GetDisks
from tests.simulation.health_checks import run_health_script

DETECTION_TIMEOUT_S = 60


def hang_disk(disk):
    disk.get_latency = lambda: 3600


def fail_syncs(disk):
    disk.is_sync_failing = True


@pytest.mark.xfail(
    reason="a storage node syncs nothing on an idle disk that was fast at its last commit",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the faulty disk is still ready"),
)
@pytest.mark.parametrize("inject_fault", [hang_disk, fail_syncs])
def test_idle_disk_that_cannot_sync_is_not_ready(inject_fault):
    async def play_script(cluster, operator):
        async def get_disk_state():
            return next(
                disk.state for disk in (await operator.controller.call(GetDisks())).disks if disk.server == "s0"
            )

        await asyncio.sleep(5)
        assert await get_disk_state() is DiskState.READY
        inject_fault(cluster.disks["storage-s0"])
        await asyncio.sleep(DETECTION_TIMEOUT_S)
        assert await get_disk_state() is not DiskState.READY, "the faulty disk is still ready"

    run_health_script(play_script)
