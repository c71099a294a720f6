"""An API server that is cut off from etcd learns of old alert IDs and mutes from the controller."""

import asyncio
from contextlib import contextmanager

from msgspec.structs import replace

from runctl.runs import dumps
from tests.simulation import faults
from tests.simulation.alert_path import get_api_servers
from tests.simulation.scenario import run_script
from tests.simulation.store import STORE_HOST


@contextmanager
def cut_api_server_from_store(cluster):
    """Yield the dispatcher of a server whose run controller is a standby."""
    active_name = cluster.read_term(None).node
    pairs = zip(get_api_servers(cluster), cluster.spec.list_controllers(), strict=True)
    server, node = next((server, node) for server, node in pairs if node.name != active_name)
    with contextmanager(faults.cut_links)(cluster, [node.address.host], [STORE_HOST]):
        yield server.dispatcher


def test_repeated_alert_id_starts_no_second_dump():
    async def play_script(cluster, operator):
        first = operator.build_alert(0)
        await get_api_servers(cluster)[0].dispatcher.dispatch_alert(first)
        with cut_api_server_from_store(cluster) as dispatcher:
            await asyncio.sleep(6)
            acknowledgement = await dispatcher.dispatch_alert(replace(operator.build_alert(0), id=first.id))
        await asyncio.sleep(3)
        assert (acknowledgement.dump_number, cluster.read_control().last_dump_number) == (1, 1)

    run_script(play_script)


def test_source_that_was_muted_meanwhile_starts_no_dump():
    async def play_script(cluster, operator):
        with cut_api_server_from_store(cluster) as dispatcher:
            await operator.commit_change(lambda change: dumps.mute_source(change, "source", "false alerts"))
            await asyncio.gather(dispatcher.dispatch_alert(operator.build_alert(0)), return_exceptions=True)
        await asyncio.sleep(3)
        assert cluster.read_control().last_dump_number == 0
        with cut_api_server_from_store(cluster) as dispatcher:
            await operator.commit_change(lambda change: dumps.unmute_source(change, "source"))
            assert not (await dispatcher.dispatch_alert(operator.build_alert(0))).unconfirmed_slots

    run_script(play_script)
