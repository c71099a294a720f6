"""A server's clock that runs at a wrong rate is named, and is not attributed to the front-ends."""

import asyncio

import pytest

from runctl.etcd.keys import LOSSES
from runctl.model.ticks import to_seconds
from runctl.protocol.queries import GetHealth
from tests.simulation.health_checks import list_health_changes, read_alarms, run_health_script, sample_health
from tests.simulation.virtual_cluster import CONTROLLER_KINDS
from tests.simulation.virtual_loop import CURRENT_PROCESS

CORRECTION_S = 12


def change_clock_rate(cluster, names, rate_error, is_oscillator_wrong=False):
    """The monotonic and wall clocks of `names` gain `rate_error` seconds per second, until they have CORRECTION_S."""
    loop, start_time, processes = cluster.loop, cluster.loop.now, [cluster.processes[name] for name in names]
    call_at = loop.call_at

    def compute_gain():
        if CURRENT_PROCESS.get() not in processes:
            return 0.0
        return rate_error * min(loop.now - start_time, CORRECTION_S / abs(rate_error))

    loop.time = lambda: loop.now + compute_gain()
    loop.call_at = lambda when, *arguments, **options: call_at(when - compute_gain(), *arguments, **options)
    if not is_oscillator_wrong:
        for process in processes:
            process.read_clock_slew = compute_gain


async def check_only_server_is_named(cluster, operator, names, duration_s):
    """`names` are the daemons with a wrong clock. Each active controller reports the clock of its own server."""
    servers = {cluster.nodes[name].server.name for name in cluster.list_active_controllers() if name in names}
    await operator.start_run()
    assert list_health_changes(await sample_health(cluster, operator, duration_s)) == ["healthy"]
    assert read_alarms(cluster).keys() == {f"server_clock/{server}" for server in servers}
    present_tick = (await operator.controller.call(GetHealth())).present_tick
    assert abs(to_seconds(present_tick - cluster.get_present_tick())) < 0.25
    assert not cluster.read_table(LOSSES)


@pytest.mark.parametrize("is_oscillator_wrong", [False, True])
@pytest.mark.parametrize("rate_error", [1 / 12, -1 / 12, 0.02])
@pytest.mark.parametrize("cell", CONTROLLER_KINDS)
def test_active_controllers_clock_is_named_and_no_frontend_is(cell, rate_error, is_oscillator_wrong):
    async def play_script(cluster, operator):
        names = cluster.list_server_daemons([cluster.read_term(cell).node])
        change_clock_rate(cluster, names, rate_error, is_oscillator_wrong)
        await check_only_server_is_named(cluster, operator, names, 25)

    run_health_script(play_script)


@pytest.mark.parametrize("rate_error", [1 / 12, -1 / 12])
def test_correction_on_all_servers_at_once_blames_no_frontend(rate_error):
    """Their time source has stepped, so no controller has a correct monotonic clock."""

    async def play_script(cluster, operator):
        change_clock_rate(cluster, cluster.nodes, rate_error)
        await check_only_server_is_named(cluster, operator, cluster.nodes, 15)

    run_health_script(play_script)


def test_drifting_frontend_is_still_named_during_a_correction():
    async def play_script(cluster, _operator):
        change_clock_rate(cluster, cluster.nodes, 1 / 12)
        cluster.inject_frontend_fault("frontend-clock", rate=0.9)
        await asyncio.sleep(8)
        assert {key.split("/")[0] for key in read_alarms(cluster)} == {"server_clock", "frontend_clock"}

    run_health_script(play_script)
