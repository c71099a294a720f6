"""An alarm precedes the dump that would leave the run without space."""

import asyncio

import pytest

from runctl.model.health import Health
from runctl.model.spec import ClusterSpec
from runctl.protocol.queries import GetHealth
from tests.simulation import scenario
from tests.simulation.virtual_cluster import use_two_replicas

RESERVE_BYTES = 200_000_000


@pytest.mark.parametrize(("disk_count", "expected_health"), [(1, Health.HEALTHY), (2, Health.AT_RISK)])
def test_disks_without_room_for_a_dump_above_their_reserve_raise_an_alarm(disk_count, expected_health, monkeypatch):
    async def get_storage_conditions(operator):
        conditions = (await operator.controller.call(GetHealth())).conditions
        return {condition.key: condition.health for condition in conditions if condition.key.startswith("storage_")}

    async def play_script(cluster, operator):
        await asyncio.sleep(3)
        assert not await get_storage_conditions(operator)
        disks = list(cluster.disks.values())[:disk_count]
        for disk in disks:
            await disk.allocate_file("other", disk.total_bytes - round(1.4 * RESERVE_BYTES))
        await asyncio.sleep(3)
        assert await get_storage_conditions(operator) == {"storage_filling": expected_health}
        for disk in disks:
            await disk.delete_file("other")
        await asyncio.sleep(3)
        assert not await get_storage_conditions(operator)

    monkeypatch.setattr(ClusterSpec, "dump_reserve_bytes", RESERVE_BYTES)
    scenario.run_script(play_script, edit_spec=use_two_replicas)
