"""Many alerts that were acknowledged without etcd are recorded in few transactions when it returns."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from runctl.runs.tables import ALERTS
from tests.simulation import faults
from tests.simulation.alert_path import get_api_servers
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.store import STORE_HOST

ALERT_COUNT = 60


def count_alert_transactions(commit):
    return sum(any(key.startswith(ALERTS.prefix) for key in call.args[0].puts) for call in commit.call_args_list)


def test_alerts_of_an_outage_need_fewer_transactions_than_there_are_alerts():
    async def play_script(cluster, operator):
        dispatchers = [server.dispatcher for server in get_api_servers(cluster)]
        await asyncio.sleep(0.5)
        first = operator.build_alert(0)
        alerts = [replace(first, id=f"alert-{index}") for index in range(ALERT_COUNT)]
        with contextmanager(faults.cut_links)(cluster, [STORE_HOST], faults.list_hosts(cluster)):
            requests = (dispatcher.dispatch_alert(alert) for alert in alerts for dispatcher in dispatchers)
            assert {reply.dump_number for reply in await asyncio.gather(*requests)} == {None}
            await asyncio.sleep(1)
        with patch.object(cluster.store, "commit", wraps=cluster.store.commit) as commit:
            await asyncio.gather(*(dispatcher.record_held_alerts() for dispatcher in dispatchers))
            await wait_until(lambda: not any(dispatcher.list_unrecorded_alerts() for dispatcher in dispatchers))
        assert cluster.get_present_tick() < first.stop_tick
        assert {record.alert for record in cluster.read_table(ALERTS).values()} == set(alerts)
        assert cluster.read_control().dumps[1].alert_count == ALERT_COUNT
        assert count_alert_transactions(commit) < ALERT_COUNT / 2

    run_script(play_script, edit_spec=lambda spec: replace(spec, dump=replace(spec.dump, duration_s=10)))
