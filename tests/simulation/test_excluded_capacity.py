"""A slot that is excluded from runs and dumps leaves its readout capacity to the others."""

import asyncio
from contextlib import contextmanager
from functools import partial

import pytest

from runctl.runs import exclusions
from tests.simulation import faults
from tests.simulation.health_checks import run_health_script, sample_health
from tests.simulation.lending import monitor_capacity
from tests.simulation.scenario import MAX_FAILOVER_AGE_S, run_script, wait_until
from tests.simulation.virtual_cluster import replicate_cell, scale_spec, use_two_replicas

cut_power = contextmanager(faults.cut_power)
pause_control_plane = contextmanager(faults.pause_control_plane)
use_full_writers = partial(scale_spec, slot_count=6, slot_capacity=2)
LOST_WRITER = "readout-r0-0"


def list_owned_slots(cluster, node):
    records = map(cluster.read_slot_record, cluster.spec.slots_by_id)
    return frozenset(record.slot for record in records if (record.owner and record.owner.node) == node)


async def exclude_slots(operator, slots, applies_to_dumps=True):
    await operator.commit_change(lambda change: exclusions.exclude_slots(change, slots, applies_to_dumps, "test"))


async def list_condition_keys(cluster, operator):
    return [condition.key for condition in (await sample_health(cluster, operator, 2))[-1].conditions]


@pytest.mark.parametrize("applies_to_dumps", [True, False])
def test_slots_without_capacity_displace_only_slots_that_dumps_exclude_too(applies_to_dumps):
    async def play_script(cluster, operator):
        monitor_capacity(cluster)
        await operator.start_run()
        orphans, excluded_slots = list_owned_slots(cluster, LOST_WRITER), list_owned_slots(cluster, "readout-r1-0")
        with cut_power(cluster, [LOST_WRITER]):
            await wait_until(lambda: list_owned_slots(cluster, None) == orphans)
            await exclude_slots(operator, excluded_slots, applies_to_dumps)
            await asyncio.sleep(2)
            assert list_owned_slots(cluster, None) == (excluded_slots if applies_to_dumps else orphans)
        await wait_until(lambda: not list_owned_slots(cluster, None))

    run_health_script(play_script, edit_spec=use_full_writers)


def test_excluded_slots_with_pending_ticks_are_displaced_too():
    async def play_script(cluster, operator):
        await operator.start_run()
        with cut_power(cluster, [LOST_WRITER, "storage-s0", "storage-s1"]):
            with cut_power(cluster, ["readout-r1-0", "readout-r2-0"]):
                await asyncio.sleep(cluster.spec.ring_depth_s + 2)
            await asyncio.sleep(6)
            assert "slots_unfenced" in await list_condition_keys(cluster, operator)
            excluded_slots = list_owned_slots(cluster, "readout-r1-0")
            await exclude_slots(operator, excluded_slots)
            await asyncio.sleep(2)
            assert list_owned_slots(cluster, None) == excluded_slots

    run_health_script(play_script, edit_spec=lambda spec: use_full_writers(use_two_replicas(spec)))


def test_capacity_of_excluded_slots_is_lent_to_another_cell():
    async def play_script(cluster, operator):
        monitor_capacity(cluster)
        await operator.start_run()
        excluded_slots = list_owned_slots(cluster, "readout-r1x1-0")
        await exclude_slots(operator, excluded_slots)
        with cut_power(cluster, [LOST_WRITER]):
            await asyncio.sleep(6)
            assert list_owned_slots(cluster, None) == excluded_slots

    run_health_script(play_script, edit_spec=lambda spec: replicate_cell(use_full_writers(spec), 2))


def test_standbys_use_the_capacity_of_excluded_slots_until_those_are_included():
    async def play_script(cluster, operator):
        excluded_slots = frozenset(min(list_owned_slots(cluster, f"readout-r{index}-0")) for index in range(3))
        await exclude_slots(operator, excluded_slots)
        assert "no_spare_capacity" not in await list_condition_keys(cluster, operator)
        with pause_control_plane(cluster):
            for _ in faults.pause_nodes(cluster, [LOST_WRITER]):
                await asyncio.sleep(5)
            await asyncio.sleep(1)
        await asyncio.sleep(5)
        await operator.commit_change(lambda change: exclusions.include_slots(change, excluded_slots, "test"))
        assert "no_spare_capacity" in await list_condition_keys(cluster, operator)

    run_script(play_script, max_age_s=MAX_FAILOVER_AGE_S, edit_spec=use_full_writers)
