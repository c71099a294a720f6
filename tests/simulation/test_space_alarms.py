"""An alarm precedes the dump that would leave the run without space."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.model.health import Health
from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.model.spec import ClusterSpec
from runctl.protocol.queries import GetHealth
from tests.simulation import scenario
from tests.simulation.faults import pause_control_plane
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


def add_second_disks(spec):
    spec = use_two_replicas(spec)
    storage_servers = [server for server in spec.servers if NodeKind.STORAGE in server.roles]
    added = [replace(server, name=f"{server.name}b", host=f"{server.host}b") for server in storage_servers]
    return replace(spec, servers=(*spec.servers, *added))


def test_run_uses_other_disks_if_a_dump_fills_its_nodeset_without_a_control_plane(monkeypatch):
    async def play_script(cluster, _operator):
        disks = [
            cluster.disks[replica.node] for replica in cluster.read_slot_record(1).find_lease(WriterRole.OWNER).nodeset
        ]
        for disk in disks:
            await disk.allocate_file("other", disk.total_bytes - round(1.4 * RESERVE_BYTES))
        await asyncio.sleep(3)
        for _ in pause_control_plane(cluster):
            for disk in disks:
                await disk.allocate_file("dump", RESERVE_BYTES // 2)
            await asyncio.sleep(cluster.spec.ring_depth_s + 3)

    monkeypatch.setattr(ClusterSpec, "dump_reserve_bytes", RESERVE_BYTES)
    scenario.run_script(play_script, edit_spec=add_second_disks)
