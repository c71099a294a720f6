"""Lasting jitter, as on an overloaded machine, does not make writers repeat each other's work."""

import asyncio
from itertools import product
from unittest.mock import patch

import pytest

from runctl.log.writer import LogWriter
from runctl.model.leases import WriterRole
from tests.simulation.scenario import run_script


async def delay_packets_between_servers(cluster, _operator):
    hosts = [server.host for server in cluster.spec.servers]
    cluster.fabric.extra_delays_s.update(dict.fromkeys(product(hosts, hosts), 0.15))
    await asyncio.sleep(10)
    with patch.object(LogWriter, "build_parts", autospec=True, side_effect=LogWriter.build_parts) as build_parts:
        await asyncio.sleep(20)
    cluster.fabric.extra_delays_s.clear()
    roles = [call.args[0].lease.role for call in build_parts.call_args_list]
    assert roles.count(WriterRole.STANDBY) < 0.1 * roles.count(WriterRole.OWNER), (
        roles.count(WriterRole.STANDBY),
        len(roles),
    )


@pytest.mark.parametrize("seed", range(2))
def test_standbys_adapt_to_jitter(seed):
    run_script(delay_packets_between_servers, seed)
