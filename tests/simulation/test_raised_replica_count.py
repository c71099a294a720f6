"""After `replica_count` rises, health is `healthy` only once every saved tick has that many copies."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.store import Transaction
from runctl.log.refill import list_common_ranges
from runctl.model.extents import list_extent_ranges
from runctl.model.health import Health, compute_health
from runctl.model.spec import FIRST_CELL
from runctl.model.ticks import subtract_ranges
from runctl.protocol.queries import GetHealth, MoveSlots
from runctl.storage.service import StorageService
from tests.simulation.health_checks import run_health_script
from tests.simulation.store import RemoteStore
from tests.simulation.test_storage_repair import LOG
from tests.simulation.virtual_cluster import CONTROLLER_KINDS, build_spec


def use_two_replicas_on_five_racks(spec):
    return replace(build_spec(3, spec.ring_depth_s), replica_count=2)


def raise_replica_count(cluster):
    spec = replace(cluster.spec, generation=2, replica_count=3)
    cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(spec)}))


def list_replicated_ranges(cluster, copy_count):
    logs = [cluster.daemons[node].service.log.index.describe_log(LOG) for node in cluster.disks]
    return list_common_ranges([list_extent_ranges(log.held) for log in logs], copy_count)


async def check_health_until_repaired(cluster, operator, saved_ranges):
    async with asyncio.timeout(20):
        while True:
            # A standby replaces a run controller whose watch is delayed, and then waits for the cell again.
            report = await operator.controller.call(GetHealth(spec_generation=2), 5.0)
            if compute_health(report.conditions) is Health.HEALTHY:
                break
            await asyncio.sleep(0.002)
    missing = subtract_ranges(saved_ranges, list_replicated_ranges(cluster, 3))
    assert not missing, f"health is healthy, but the ticks {missing} have fewer than 3 copies"


@pytest.mark.parametrize("is_committed", [False, True])
def test_health_waits_for_the_third_copy(is_committed):
    """Slow inventories delay the repair's first assessment."""
    get_inventory = StorageService.get_inventory

    async def get_inventory_slowly(service, request):
        await asyncio.sleep(0.5)
        return await get_inventory(service, request)

    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        if is_committed:
            await operator.controller.call(MoveSlots([0], None, "operator"))
            await asyncio.sleep(2)
        saved_ranges = list_replicated_ranges(cluster, 2)
        with patch.object(StorageService, "get_inventory", get_inventory_slowly):
            raise_replica_count(cluster)
            await check_health_until_repaired(cluster, operator, saved_ranges)

    run_health_script(play_script, edit_spec=use_two_replicas_on_five_racks)


@pytest.mark.parametrize("cells", [[FIRST_CELL], CONTROLLER_KINDS])
def test_controller_that_has_not_seen_the_new_count_confirms_nothing(monkeypatch, cells):
    watch_range, resume_times = RemoteStore.watch_range, {}

    async def watch_with_delay(store, *arguments):
        async for batch in watch_range(store, *arguments):
            if (delay_s := resume_times.get(store, 0.0) - asyncio.get_running_loop().time()) > 0:
                await asyncio.sleep(delay_s)
            yield batch

    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        saved_ranges = list_replicated_ranges(cluster, 2)
        for cell in cells:
            resume_times[cluster.get_active_term(cell).store.etcd] = cluster.loop.time() + 3
        raise_replica_count(cluster)
        await check_health_until_repaired(cluster, operator, saved_ranges)

    monkeypatch.setattr(RemoteStore, "watch_range", watch_with_delay)
    run_health_script(play_script, edit_spec=use_two_replicas_on_five_racks)
