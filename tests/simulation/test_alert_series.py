"""The 200th alert of a dump costs no more than the 20th."""

import asyncio
from contextlib import ExitStack, contextmanager
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.model.identifiers import NodeKind
from runctl.runs import dumps
from runctl.runs.tables import ALERTS, DUMPS
from tests.simulation import faults
from tests.simulation.alert_path import get_api_servers
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.test_proposals import list_captures
from tests.simulation.test_shared_windows import READOUT_HOSTS, pause_agents

ALERT_COUNT = 200
INTERVAL_S = 0.1


def use_long_dumps(spec):
    return replace(spec, dump=replace(spec.dump, duration_s=25))


async def send_alert_series(cluster, operator, alert_count=ALERT_COUNT, is_drill=False):
    dispatcher, tasks = get_api_servers(cluster)[0].dispatcher, []
    for _ in range(alert_count):
        tasks.append(asyncio.create_task(dispatcher.dispatch_alert(operator.build_alert(0, is_drill))))
        await asyncio.sleep(INTERVAL_S)
    return await asyncio.gather(*tasks)


@pytest.mark.parametrize("has_control_plane", [True, False])
def test_daemons_hold_few_windows_and_every_alert_is_recorded(has_control_plane):
    async def play_script(cluster, operator):
        with ExitStack() as stack:
            if not has_control_plane:
                stack.enter_context(contextmanager(faults.pause_control_plane)(cluster))
            replies = await send_alert_series(cluster, operator)
            for name in cluster.list_names(NodeKind.READOUT):
                assert len(cluster.daemons[name]._shared_alerts.list_alerts()) <= 3
                assert len(cluster.daemons[name]._alert_windows) <= 3
            for _, agent in cluster._agents.values():
                assert len(agent.relay.alerts.list_windows()) <= 3
                assert not has_control_plane or len(agent.relay.alerts.list_alerts()) <= 20
        await wait_until(lambda: len(cluster.read_table(ALERTS)) == ALERT_COUNT)
        [dump] = cluster.read_table(DUMPS).values()
        assert (dump.start_tick, dump.stop_tick) == (replies[0].alert.start_tick, replies[-1].alert.stop_tick)
        await wait_until(lambda: not cluster.read_control().dumps, 40)

    run_script(play_script, edit_spec=use_long_dumps)


def test_silent_agent_gets_few_retries_and_then_the_whole_window():
    async def play_script(cluster, operator):
        delivery = get_api_servers(cluster)[0]._delivery
        with pause_agents(cluster, READOUT_HOSTS[:1]):
            replies = await send_alert_series(cluster, operator, alert_count=50)
            with patch.object(delivery, "_call_agent", wraps=delivery._call_agent) as call_agent:
                await asyncio.sleep(2.5)
            assert 0 < sum(bool(call.args[1].alert) for call in call_agent.call_args_list) <= 10
        await asyncio.sleep(2)
        windows = cluster._agents[READOUT_HOSTS[0]][1].relay.alerts.list_windows()
        assert (windows[0].start_tick, windows[-1].stop_tick) == (
            replies[0].alert.start_tick,
            replies[-1].alert.stop_tick,
        )
        await wait_until(lambda: not cluster.read_control().dumps, 40)

    run_script(play_script, edit_spec=use_long_dumps)


def test_timed_run_rolls_over_while_alerts_wait_for_their_batch():
    async def play_script(cluster, operator):
        await operator.stop_run()
        await asyncio.sleep(2)
        await operator.start_run(duration_s=3.0)
        await send_alert_series(cluster, operator, alert_count=80)
        assert cluster.read_control().last_run_number == 4
        await wait_until(lambda: not cluster.read_control().dumps, 40)

    run_script(play_script, edit_spec=use_long_dumps)


def test_cancellation_ends_a_drill_with_more_alerts_than_its_record_lists():
    async def play_script(cluster, operator):
        await send_alert_series(cluster, operator, 2 * dumps.MAX_LISTED_ALERT_COUNT, is_drill=True)
        await operator.commit_change(lambda change: dumps.cancel_drill(change, 1))
        await asyncio.sleep(6)
        assert all(capture.is_idle for capture in list_captures(cluster))

    run_health_script(play_script, edit_spec=use_long_dumps)
