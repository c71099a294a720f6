"""Many alerts are recorded in few transactions, after an outage of etcd and while its commits are slow."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.etcd.store import Outcome, TransactionResult
from runctl.runs.dumps import mute_source
from runctl.runs.tables import ALERTS
from tests.simulation import faults
from tests.simulation.alert_path import commit_edit, get_api_servers
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.store import STORE_HOST

ALERT_COUNT = 60
COMMIT_DELAY_S = 0.2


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


async def send_frequent_alerts(cluster, operator):
    """Send four alerts per COMMIT_DELAY_S, which each of their commits takes. Return their transaction count."""
    dispatcher = get_api_servers(cluster)[0].dispatcher
    first, commit_transaction = operator.build_alert(0), cluster.store.commit

    async def commit_slowly(transaction):
        if any(key.startswith(ALERTS.prefix) for key in transaction.puts):
            await asyncio.sleep(COMMIT_DELAY_S)
        return await commit_transaction(transaction)

    async def send_alert(index):
        await asyncio.sleep(index * COMMIT_DELAY_S / 4)
        await dispatcher.dispatch_alert(replace(first, id=f"alert-{index}"))

    with patch.object(cluster.store, "commit", side_effect=commit_slowly) as commit:
        await asyncio.gather(*map(send_alert, range(ALERT_COUNT)))
        await wait_until(lambda: len(cluster.read_table(ALERTS)) == ALERT_COUNT)
    return count_alert_transactions(commit)


def test_alerts_that_arrive_faster_than_etcd_commits_need_few_transactions_each():
    async def play_script(cluster, operator):
        await asyncio.sleep(0.5)
        assert await send_frequent_alerts(cluster, operator) < 3 * ALERT_COUNT
        assert cluster.read_control().dumps[1].alert_count == ALERT_COUNT

    run_script(play_script, edit_spec=lambda spec: replace(spec, dump=replace(spec.dump, duration_s=10)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each alert's commit makes the command's compare fail")
def test_mute_is_committed_while_alerts_arrive_faster_than_etcd_commits():
    async def play_script(cluster, operator):
        async def commit_command(transaction):
            # A command also reads other keys between its read of the control key and its commit.
            await asyncio.sleep(3 * COMMIT_DELAY_S)
            return await cluster.store.commit(transaction)

        await asyncio.sleep(0.5)
        sending = asyncio.create_task(send_frequent_alerts(cluster, operator))
        await wait_until(lambda: cluster.read_table(ALERTS))
        await commit_edit(cluster, cluster.store, commit_command, lambda change: mute_source(change, "source", "noise"))
        recorded_count = len(cluster.read_table(ALERTS))
        await sending
        assert recorded_count < ALERT_COUNT, "the mute was committed only after the last alert"

    run_script(play_script, edit_spec=lambda spec: replace(spec, dump=replace(spec.dump, duration_s=10)))


@pytest.mark.parametrize("conflict_count", [1, 2, 5])
def test_alert_that_meets_conflicting_commits_gets_its_dump_number(conflict_count):
    async def play_script(cluster, operator):
        dispatcher = get_api_servers(cluster)[0].dispatcher
        await asyncio.sleep(0.5)
        commit_transaction = cluster.store.commit

        async def commit_after_conflicts(transaction):
            is_alert = any(key.startswith(ALERTS.prefix) for key in transaction.puts)
            if is_alert and count_alert_transactions(commit) <= conflict_count:
                return TransactionResult(Outcome.REFUSED, cluster.store.revision)
            return await commit_transaction(transaction)

        with patch.object(cluster.store, "commit", side_effect=commit_after_conflicts) as commit:
            assert (await dispatcher.dispatch_alert(operator.build_alert(0))).dump_number == 1
        assert count_alert_transactions(commit) > conflict_count

    run_script(play_script)
