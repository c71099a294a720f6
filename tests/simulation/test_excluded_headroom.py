"""An excluded slot has nothing to save, so it does not lower the ring headroom."""

import asyncio

import pytest

from runctl.etcd.shift_tables import SAMPLES
from runctl.protocol.queries import GetHealth
from tests.simulation.health_checks import run_health_script
from tests.simulation.test_excluded_capacity import (
    LOST_WRITER,
    cut_power,
    exclude_slots,
    list_owned_slots,
    use_full_writers,
)


@pytest.mark.parametrize("applies_to_dumps", [True, False])
def test_ring_headroom_recovers_when_the_slots_without_an_owner_are_excluded(applies_to_dumps):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        slots = list_owned_slots(cluster, LOST_WRITER)
        with cut_power(cluster, [LOST_WRITER]):
            await asyncio.sleep(15)
            assert (await operator.controller.call(GetHealth())).min_ring_headroom_s == 0
            await exclude_slots(operator, slots, applies_to_dumps)
            await asyncio.sleep(12)
            assert (await operator.controller.call(GetHealth())).min_ring_headroom_s > 9
            assert max(cluster.read_table(SAMPLES).items())[1].min_ring_headroom_s > 9

    run_health_script(play_script, edit_spec=use_full_writers)
