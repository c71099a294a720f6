"""The time that a tick takes to reach the ring is no backlog of its writer."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.model.health import Health
from runctl.model.leases import WriterRole
from runctl.model.ticks import to_ticks
from tests.simulation.health_checks import list_health_changes, run_health_script, sample_health
from tests.simulation.shared_dump import record_dump
from tests.simulation.test_auxiliary_writers import ROOMY, SLOW_BYTES_PER_S
from tests.simulation.test_sharing import FAULT_TIME_S

LATENCY_TICKS = to_ticks(0.8)


async def slow_down_both_writers(world):
    world._rings._plan = replace(world._rings._plan, latency_ticks=LATENCY_TICKS)
    await asyncio.sleep(FAULT_TIME_S)
    record = world.read_slot_record(max(world.spec.slots, key=lambda spec: spec.raw_bytes_per_s).slot)
    for role in (WriterRole.OWNER, WriterRole.STANDBY):
        world.fabric.cpus[record.find_writer(role).node].bytes_per_s = SLOW_BYTES_PER_S
    await asyncio.sleep(5)
    return world.read_slot_record(record.slot).find_writer(WriterRole.AUXILIARY)


@pytest.mark.usefixtures("has_dormant_leases")
def test_slot_with_two_slow_writers_gets_an_auxiliary_writer_despite_latency():
    record = record_dump(ROOMY, slow_down_both_writers)
    assert record.script_result and record.metrics.lost_s == {}


@pytest.mark.parametrize("stated_ticks", [LATENCY_TICKS, None])
def test_run_starts_healthy_despite_latency(stated_ticks):
    async def play_script(cluster, operator):
        read_rings = cluster._read_rings
        cluster._read_rings = lambda reads, tick: replace(
            read_rings(reads, tick - LATENCY_TICKS), present_tick=tick, max_latency_ticks=stated_ticks
        )
        await asyncio.sleep(5)
        await operator.start_run()
        assert list_health_changes(await sample_health(cluster, operator, 8)) == [Health.HEALTHY]

    run_health_script(play_script)
