"""A cell gets a controller that the run controller reaches, whichever of its servers and links have failed."""

import asyncio

import pytest

from runctl.model.identifiers import NodeKind
from tests.simulation.faults import cut_links, get_host, restart_nodes
from tests.simulation.health_checks import list_health_changes, restart_active_controllers, sample_health
from tests.simulation.lending import power_off_servers, run_lending_script
from tests.simulation.scenario import MAX_FAILOVER_AGE_S, run_script, settle_runs, wait_until_capturing
from tests.simulation.test_cell_outage import start_checked_run
from tests.simulation.virtual_cluster import PARTITION, use_two_cells


def test_cell_without_servers_resumes_after_all_controllers_restart():
    async def play_script(cluster, operator):
        for _ in power_off_servers(cluster, *cluster.spec.cells[0].servers):
            restart_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER))
            await asyncio.sleep(5)
            await wait_until_capturing(cluster, operator)

    run_lending_script(play_script, max_age_s=10.0)


@pytest.mark.parametrize("seed", range(3))
def test_cut_between_active_controllers_moves_the_term_of_the_cell_once(seed):
    async def play_script(cluster, operator):
        def list_term_hosts():
            return [get_host(cluster, name) for name in cluster.list_active_controllers()]

        while len(set(list_term_hosts())) == 1:
            restart_active_controllers(cluster, [None])
            await asyncio.sleep(6)
        run_host, *cell_hosts = list_term_hosts()
        for _ in cut_links(cluster, [run_host], [min(set(cell_hosts) - {run_host})]):
            await asyncio.sleep(6)
            expected_terms = cluster.read_terms()
            assert "degraded" not in list_health_changes(await sample_health(cluster, operator, 10))
            await settle_runs(cluster, operator)
            assert await start_checked_run(cluster, operator, PARTITION)
            assert cluster.read_terms() == expected_terms

    run_script(play_script, seed, max_age_s=MAX_FAILOVER_AGE_S, edit_spec=use_two_cells)
