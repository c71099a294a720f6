"""All daemons share a few cores, as those of a simulated cluster do."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.simulation.scenario import run_script
from tests.simulation.test_leases import use_six_racks
from tests.simulation.virtual_cluster import scale_spec
from tests.simulation.virtual_loop import Process

CALLBACK_COST_S = 0.001
# Of the cores, before the shortage.
UTILIZATION = 0.8
SATURATED_UTILIZATION = 0.98
SHORTAGE_FRACTION, SHORTAGE_S = 0.1, 20
RECOVERY_S = 15


def use_many_writers(spec):
    """Return `spec` with 100 slots on 24 writers, and with three controllers."""
    spec = use_six_racks(spec)
    copies = [
        replace(server, name=f"{server.name}x{index}", host=f"{server.host}x{index}")
        for server in spec.servers
        if server.name[0] in "rc"
        for index in range(2 if server.rack == "control" else 3)
    ]
    return scale_spec(replace(spec, ring_depth_s=10, servers=(*spec.servers, *copies)), 100, 8)


@pytest.mark.xfail(
    reason="the overload sustains itself; see journal/bugs/overload-persists-near-saturation.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the cores are still saturated"),
)
def test_cores_are_not_saturated_after_a_shortage_has_ended():
    async def play_script(cluster, _operator):
        processes, charge_cpu_time = list(cluster.processes.values()), Process.charge_cpu_time
        core_count = len(processes)

        def charge_shared_cores(process, duration_s):
            busy_count = 1 + sum(bool(other.busy_end_time) for other in processes if other is not process)
            process.cpu_share = min(1, core_count / busy_count)
            charge_cpu_time(process, duration_s)

        async def measure_used_cores(duration_s=4):
            start_cpu_time_s = sum(process.cpu_time_s for process in processes)
            await asyncio.sleep(duration_s)
            return (sum(process.cpu_time_s for process in processes) - start_cpu_time_s) / duration_s

        await asyncio.sleep(3)
        for process in processes:
            process.callback_cost_s = CALLBACK_COST_S
        with patch.object(Process, "charge_cpu_time", charge_shared_cores):
            required_core_count = await measure_used_cores()
            core_count = SHORTAGE_FRACTION * required_core_count
            await asyncio.sleep(SHORTAGE_S)
            core_count = required_core_count / UTILIZATION
            await asyncio.sleep(RECOVERY_S)
            assert await measure_used_cores() < SATURATED_UTILIZATION * core_count, "the cores are still saturated"
        for process in processes:
            process.cpu_share, process.callback_cost_s = 1.0, 0.0

    run_script(play_script, is_tolerated=False, edit_spec=use_many_writers)
