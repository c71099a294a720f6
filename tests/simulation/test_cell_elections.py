"""A cell gets a controller that the run controller reaches, whichever of its servers and links have failed."""

import asyncio

from runctl.model.identifiers import NodeKind
from tests.simulation.faults import restart_nodes
from tests.simulation.lending import power_off_servers, run_lending_script
from tests.simulation.scenario import wait_until_capturing


def test_cell_without_servers_resumes_after_all_controllers_restart():
    async def play_script(cluster, operator):
        for _ in power_off_servers(cluster, *cluster.spec.cells[0].servers):
            restart_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER))
            await asyncio.sleep(5)
            await wait_until_capturing(cluster, operator)

    run_lending_script(play_script, max_age_s=10.0)
