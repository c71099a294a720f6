"""The promises hold for the trigger streams, whose windows outlast their run. The oracle sees them as dense streams."""

import asyncio

import pytest

from runctl.model.control import RunState
from runctl.model.identifiers import Stream
from runctl.runs.tables import RUNS
from tests.simulation.loaded_dump import Load
from tests.simulation.scenario import run_script, run_seed, wait_until
from tests.simulation.triggered_dump import add_trigger_types, simulate_triggered_dump
from tests.simulation.virtual_cluster import add_archivers, replicate_cell


@pytest.mark.parametrize("seed", range(8))
def test_promises_hold_under_random_faults(seed):
    def edit_spec(spec):
        spec = replicate_cell(spec, 1 + seed % 2)
        return add_trigger_types(add_archivers(spec) if seed % 3 == 0 else spec)

    result = run_seed(seed, edit_spec=edit_spec)
    assert not result.failure, result.failure


def test_stop_does_not_wait_for_the_trigger_streams_and_settlement_does():
    async def play_script(cluster, operator):
        def read_run():
            [run] = cluster.read_table(RUNS).values()
            return run

        await asyncio.sleep(1)
        await operator.stop_run()
        await wait_until(lambda: read_run().state is RunState.STOPPED, timeout_s=1)
        assert (read_run().is_saved, read_run().is_settled) == (True, False)
        await wait_until(lambda: read_run().is_settled)
        assert read_run().stop_tick < read_run().capture_end_tick <= cluster.get_present_tick()

    run_script(play_script, edit_spec=add_trigger_types)


def test_triggered_data_beyond_the_disks_rate_costs_a_dump_nothing():
    load = Load(offered_bytes_per_s=68e6, disk_bytes_per_s=2 * 80e6, duration_s=30, slot_count=16)
    metrics = simulate_triggered_dump(load, triggered_fraction=0.5)
    assert list(metrics.lost_s) == [Stream.TRIGGERED]
    assert metrics.min_ring_headroom_s[Stream.RAW] > 0
