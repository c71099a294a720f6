"""A starved controller hands its term to a healthy one, and to no other."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from runctl.api_server.control_commands import HEALTH_TIMEOUT_S
from runctl.api_server.health_reports import fetch_health_report
from runctl.controller import starvation
from runctl.model.health import Health, compute_health
from runctl.model.identifiers import NodeKind
from runctl.transport.errors import TransportError
from tests.simulation import control_faults
from tests.simulation.health_checks import run_health_script
from tests.simulation.lending import power_off_servers, read_owner_servers
from tests.simulation.scenario import run_script
from tests.simulation.virtual_cluster import CONTROLLER_KINDS, PARTITION, use_two_cells

TAKEOVER_LIMIT_S = 3.0
PROBE_CPU_TIME_S = 0.04


def stop_periodically(cluster, names):
    """As `sim fault slow-cpu --cpu-percent 2` does."""
    return control_faults.throttle_nodes(cluster, names, running_s=0.002)


def slow_down_callbacks(cluster, names):
    return control_faults.limit_cpu(cluster, names, cpu_share=0.01)


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("starve_nodes", [stop_periodically, slow_down_callbacks])
@pytest.mark.parametrize("starved_count", [1, 2])
@pytest.mark.parametrize("cell", CONTROLLER_KINDS)
def test_healthy_controller_takes_over(cell, starve_nodes, starved_count, seed):
    async def play_script(cluster, operator):
        await operator.start_run()
        names = sorted(cluster.list_controllers(cell), key=lambda name: name != cluster.read_term(cell).node)
        for _ in starve_nodes(cluster, names[:starved_count]):
            # A standby has less to do, so it may notice its limit only when it has become active.
            await asyncio.sleep(TAKEOVER_LIMIT_S * (1 if starve_nodes is stop_periodically else starved_count))
            term = cluster.read_term(cell)
            assert term.node in names[starved_count:] and cluster.daemons[term.node].active
            await asyncio.sleep(40)
            assert cluster.read_term(cell) == term

    run_health_script(play_script, seed)


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("cell", CONTROLLER_KINDS)
def test_healthy_controller_takes_over_within_3_s_although_a_standby_is_starved_too(cell, seed):
    async def play_script(cluster, operator):
        await operator.start_run()
        names = sorted(cluster.list_controllers(cell), key=lambda name: name != cluster.read_term(cell).node)
        for _ in slow_down_callbacks(cluster, names[:2]):
            await asyncio.sleep(TAKEOVER_LIMIT_S)
            node = cluster.read_term(cell).node
            assert node not in names[:2], "a starved controller has the term after TAKEOVER_LIMIT_S"
            assert cluster.daemons[node].active

    run_health_script(play_script, seed)


def saturate_active_controller(cluster):
    return control_faults.limit_cpu(
        cluster, cluster.list_active_controllers(), 1.0, control_faults.SATURATING_CALLBACK_COST_S
    )


def starve_every_controller(cluster):
    return stop_periodically(cluster, cluster.list_names(NodeKind.CONTROLLER))


@pytest.mark.parametrize("fault", [saturate_active_controller, starve_every_controller])
def test_term_stays_when_no_other_controller_would_be_faster(fault):
    async def play_script(cluster, operator):
        await operator.start_run()
        terms = cluster.read_terms()
        for _ in fault(cluster):
            await asyncio.sleep(20)
        await asyncio.sleep(5)
        assert cluster.read_terms() == terms

    run_health_script(play_script)


@pytest.mark.parametrize("cpu_share", [0.004, 0.005])
def test_starved_standbys_do_not_depose_a_controller_whose_heartbeats_are_late(cpu_share):
    async def play_script(cluster, operator):
        await operator.start_run()
        for _ in control_faults.limit_all_controllers(cluster, cpu_share):
            await asyncio.sleep(10)
            terms = cluster.read_terms()
            for _ in power_off_servers(cluster, "r0"):
                await asyncio.sleep(25)
                assert "r0" not in read_owner_servers(cluster)
                assert cluster.read_terms() == terms

    run_health_script(play_script, edit_spec=use_two_cells)


@pytest.mark.parametrize("delay_s", [0, 8])
def test_run_stops_and_another_loses_nothing_while_all_controllers_have_1_percent_of_a_core(delay_s):
    async def play_script(cluster, operator):
        for _ in control_faults.limit_all_controllers(cluster, cpu_share=0.01):
            await asyncio.sleep(delay_s)
            await operator.stop_run()
            async with asyncio.timeout(30):
                while cluster.read_control().get_current_run(PARTITION):
                    await asyncio.sleep(0.1)
            await operator.start_run()
            await asyncio.sleep(cluster.spec.ring_depth_s + 2)
            assert cluster.read_control().get_current_run(PARTITION).number == 2

    run_script(play_script)


@pytest.mark.parametrize("seed", [1, 2])
def test_health_permits_most_starts_while_all_controllers_are_starved(seed):
    attempt_count = 20

    async def play_script(cluster, operator):
        node_context = SimpleNamespace(node=cluster.spec.list_controllers()[0])
        context = SimpleNamespace(spec=cluster.spec, controller=operator.controller, node_context=node_context)
        context.mirror = SimpleNamespace(get_view=lambda _: SimpleNamespace(get=lambda: cluster.spec))
        permitted_count = 0
        for _ in control_faults.limit_all_controllers(cluster, cpu_share=0.007):
            await asyncio.sleep(10)
            for _ in range(attempt_count):
                with contextlib.suppress(TransportError):
                    report = await fetch_health_report(context, 0, HEALTH_TIMEOUT_S)
                    permitted_count += compute_health(report.conditions) is not Health.DEGRADED
                await asyncio.sleep(0.5)
        assert permitted_count > attempt_count / 2

    run_health_script(play_script, seed)


def test_term_is_not_passed_around_among_standbys_that_fit_under_the_limit():
    async def play_script(cluster, operator):
        await operator.start_run()
        for _ in control_faults.limit_all_controllers(cluster, cpu_share=0.01):
            # Until a controller has said that it is starved, its late heartbeats look like a failure.
            await asyncio.sleep(10)
            terms = cluster.read_terms()
            await asyncio.sleep(70)
            assert cluster.read_terms() == terms

    run_health_script(play_script, edit_spec=use_two_cells)


@pytest.mark.parametrize("cell", CONTROLLER_KINDS)
def test_standby_that_was_starved_earlier_takes_over(cell):
    async def play_script(cluster, operator):
        await operator.start_run()
        for _ in starve_every_controller(cluster):
            await asyncio.sleep(3)
        await asyncio.sleep(8)
        name = cluster.read_term(cell).node
        for _ in stop_periodically(cluster, [name]):
            await asyncio.sleep(TAKEOVER_LIMIT_S)
            assert cluster.read_term(cell).node != name

    run_health_script(play_script)


def limit_to_share(cluster, names, cpu_share):
    """The processes run for `cpu_share` of every 100 ms."""
    costs = control_faults.limit_cpu(cluster, names, cpu_share=1.0)
    return zip(costs, control_faults.throttle_nodes(cluster, names, running_s=0.1 * cpu_share), strict=True)


@pytest.mark.parametrize(("active_share", "expects_handover"), [(0.02, True), (0.15, False)])
@pytest.mark.parametrize("cell", CONTROLLER_KINDS)
def test_limited_standby_takes_over_only_with_several_times_the_share(
    cell, active_share, expects_handover, monkeypatch
):
    # Each step of a probe costs one callback.
    monkeypatch.setattr(starvation, "PROBE_STEP_COUNT", round(PROBE_CPU_TIME_S / control_faults.CALLBACK_COST_S))
    monkeypatch.setattr(starvation, "PROBE_STEP_ADDITION_COUNT", 0)

    async def play_script(cluster, operator):
        await operator.start_run()
        name = cluster.read_term(cell).node
        for _ in limit_to_share(cluster, [other for other in cluster.list_controllers(cell) if other != name], 0.15):
            await asyncio.sleep(3)
            for _ in limit_to_share(cluster, [name], active_share):
                await asyncio.sleep(TAKEOVER_LIMIT_S)
                term = cluster.read_term(cell)
                assert (term.node != name) == expects_handover
                await asyncio.sleep(40)
                assert cluster.read_term(cell) == term

    run_health_script(play_script)
