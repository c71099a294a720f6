"""A new run controller reports an unavailable archiver as its predecessor did."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from tests.simulation.commands import update_directives
from tests.simulation.faults import cut_power
from tests.simulation.health_checks import read_alarms, restart_active_controllers, run_health_script
from tests.simulation.test_archive_health import archive_run, list_risks
from tests.simulation.virtual_cluster import add_archivers, use_two_replicas

EXPECTED_RISKS = {("archive_copy_unreachable",)}


def use_two_archivers(spec):
    spec = add_archivers(use_two_replicas(spec))
    return replace(spec, servers=spec.servers[:-1])


async def delete_manifests(cluster, name):
    shutil.rmtree(cluster.archive_disks[name].directory / "manifests")
    await asyncio.sleep(3)


async def drain_and_power_off(cluster, name):
    update_directives(cluster, draining_servers=(cluster.nodes[name].server.name,))
    await asyncio.sleep(10)
    next(cut_power(cluster, [name]))
    await asyncio.sleep(15)


@pytest.mark.xfail(
    reason="only stored alarms outlast a failover; see journal/bugs/failover-hides-unreachable-archive-copy.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: health omits the unreachable copies"),
)
@pytest.mark.parametrize("fail_archiver", [delete_manifests, drain_and_power_off])
def test_unreachable_copy_without_an_alarm_is_a_risk_across_a_failover(fail_archiver):
    async def play_script(cluster, operator):
        name, _ = await archive_run(cluster, operator)
        await fail_archiver(cluster, name)
        assert await list_risks(cluster, operator, 1) == EXPECTED_RISKS
        restart_active_controllers(cluster, [None])
        risks = await list_risks(cluster, operator, 8)
        assert risks >= EXPECTED_RISKS
        assert risks == EXPECTED_RISKS, "health omits the unreachable copies"

    run_health_script(play_script, edit_spec=use_two_archivers)


@pytest.mark.xfail(
    reason="a new controller has no inventory of it; see journal/bugs/drained-archiver-raises-rack-down.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the drained server has raised rack_down"),
)
def test_drained_archiver_that_is_off_raises_no_rack_alarm_after_a_failover():
    async def play_script(cluster, operator):
        name, _ = await archive_run(cluster, operator)
        alarm_key = f"rack_down/{cluster.nodes[name].server.rack}"
        await drain_and_power_off(cluster, name)
        assert alarm_key not in read_alarms(cluster)
        restart_active_controllers(cluster, [None])
        await asyncio.sleep(15)
        assert alarm_key not in read_alarms(cluster), "the drained server has raised rack_down"

    run_health_script(play_script, edit_spec=use_two_archivers)
