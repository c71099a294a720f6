"""The conditions of a front-end that is cabled to some servers only. Its slots' specs are not hashable."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.model.spec import PlacementSpec
from tests.simulation.health_checks import run_health_script, sample_health
from tests.simulation.virtual_cluster import FRONTEND


def add_placement(spec):
    return replace(spec, slots=tuple(replace(slot, placement=PlacementSpec(site="site")) for slot in spec.slots))


@pytest.mark.parametrize(
    ("offset_s", "delay_s", "expected_key"),
    [(0.5, 2, f"frontend_clock/{FRONTEND}"), (-60, 34, "slots_ahead_of_clock")],
)
def test_clock_error_of_a_cabled_frontend_is_reported(offset_s, delay_s, expected_key):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(1)
        cluster.inject_frontend_fault("frontend-clock", offset_s=offset_s)
        await asyncio.sleep(delay_s)
        keys = {condition.key for condition in (await sample_health(cluster, operator, 1))[-1].conditions}
        assert expected_key in keys
        assert "cell_unavailable" not in keys

    run_health_script(play_script, edit_spec=add_placement)
