"""Servers that are drained and switched off are no sign that a controller is cut off."""

import asyncio

from msgspec.structs import replace

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ServerSpec
from tests.simulation.commands import update_directives
from tests.simulation.faults import cut_links, get_host, list_hosts
from tests.simulation.health_checks import run_health_script, sample_health
from tests.simulation.lending import power_off_servers
from tests.simulation.store import STORE_HOST

DRAINED_SERVERS = tuple(f"t{index}" for index in range(16))


def add_drained_servers(spec):
    racks = sorted({server.rack for server in spec.servers})
    added = [
        ServerSpec(name=name, host=name, site="site", rack=racks[index % len(racks)], roles=(NodeKind.STORAGE,))
        for index, name in enumerate(DRAINED_SERVERS)
    ]
    return replace(spec, servers=(*spec.servers, *added))


def test_controller_is_isolated_only_when_the_servers_in_service_are_silent():
    async def play_script(cluster, operator):
        update_directives(cluster, draining_servers=DRAINED_SERVERS)
        await asyncio.sleep(3)
        await operator.start_run()
        for _ in power_off_servers(cluster, *DRAINED_SERVERS):
            samples = await sample_health(cluster, operator, 10)
            assert samples and "degraded" not in {sample.health for sample in samples}
            assert cluster.get_active_term(0).membership.is_silence_conclusive()

            hosts = [STORE_HOST, *(get_host(cluster, name) for name in cluster.list_names(NodeKind.CONTROLLER))]
            for _ in cut_links(cluster, hosts, [host for host in list_hosts(cluster) if host not in hosts]):
                await asyncio.sleep(5)
                conditions = cluster.get_active_term(None)._list_conditions()
                assert [condition.key for condition in conditions] == ["controller_isolated"]

    run_health_script(play_script, edit_spec=add_drained_servers)
