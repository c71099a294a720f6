"""Many alerts are recorded in few transactions, after an outage of etcd and while its commits are slow."""

import asyncio
from contextlib import ExitStack, contextmanager, suppress
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.agent.alerts import HeldAlerts
from runctl.api_server.alert_dispatch import SourceMutedError
from runctl.etcd.store import Outcome, TransactionResult
from runctl.protocol.runs import ReportAlerts
from runctl.run_control.alerts import AlertRecorder
from runctl.runs.dumps import mute_source
from runctl.runs.tables import ALERTS
from runctl.transport.errors import UnreachableError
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


@pytest.mark.parametrize("has_controller", [False, True])
def test_new_alert_that_is_recorded_before_a_backlog_extends_the_dump_that_the_backlog_continues(has_controller):
    async def play_script(cluster, operator):
        dispatcher = get_api_servers(cluster)[0].dispatcher
        first = operator.build_alert(0)
        await operator.record_alert(first)
        with ExitStack() as stack:
            # As just after an outage: the controller has had no report from the agents, and has closed no dump.
            stack.enter_context(patch("runctl.agent.alerts.ReportAlerts", lambda _: ReportAlerts([])))
            stack.enter_context(patch.object(HeldAlerts, "_apply_status"))
            stack.enter_context(patch.object(AlertRecorder, "may_have_unrecorded_alerts", return_value=True))
            if not has_controller:
                stack.enter_context(patch.object(dispatcher, "_request_records", side_effect=UnreachableError("down")))
            while (alert := operator.build_alert(0)).start_tick < first.stop_tick:
                await operator.deliver_alert(alert)
                await asyncio.sleep(0.5)
            assert (await dispatcher.dispatch_alert(alert)).dump_number == 1

    run_script(play_script)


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
        with suppress(SourceMutedError):
            return await dispatcher.dispatch_alert(replace(first, id=f"alert-{index}"))

    with patch.object(cluster.store, "commit", side_effect=commit_slowly) as commit:
        replies = list(filter(None, await asyncio.gather(*map(send_alert, range(ALERT_COUNT)))))
        await wait_until(lambda: len(cluster.read_table(ALERTS)) == len(replies))
    return count_alert_transactions(commit)


def test_alerts_that_arrive_faster_than_etcd_commits_share_their_transactions():
    async def play_script(cluster, operator):
        await asyncio.sleep(0.5)
        assert await send_frequent_alerts(cluster, operator) < ALERT_COUNT / 4
        assert cluster.read_control().dumps[1].alert_count == ALERT_COUNT

    run_script(play_script, edit_spec=lambda spec: replace(spec, dump=replace(spec.dump, duration_s=10)))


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
        await sending
        assert len(cluster.read_table(ALERTS)) < ALERT_COUNT, "the mute was committed only after the last alert"

    run_script(play_script, edit_spec=lambda spec: replace(spec, dump=replace(spec.dump, duration_s=10)))


@pytest.mark.xfail(
    reason="the pause between two batches is at most 4 s; see journal/bugs/slow-etcd-starves-commands.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the command was committed only after the last"),
)
def test_command_whose_attempt_takes_six_slow_commits_is_committed_between_two_batches():
    """A real command makes five reads, and each of them waits for etcd's slow disks too."""
    commit_delay_s, alert_count = 1.0, 50

    async def play_script(cluster, operator):
        dispatcher, commit_transaction = get_api_servers(cluster)[0].dispatcher, cluster.store.commit

        async def commit_slowly(transaction):
            if any(key.startswith(ALERTS.prefix) for key in transaction.puts):
                await asyncio.sleep(commit_delay_s)
            return await commit_transaction(transaction)

        async def commit_command(transaction):
            await asyncio.sleep(6 * commit_delay_s)
            return await commit_transaction(transaction)

        async def send_alert(index):
            await asyncio.sleep(index / 2)
            await dispatcher.dispatch_alert(operator.build_alert(0))

        await asyncio.sleep(0.5)
        with patch.object(cluster.store, "commit", commit_slowly):
            sending = asyncio.gather(*map(send_alert, range(alert_count)))
            await wait_until(lambda: cluster.read_table(ALERTS))
            await commit_edit(cluster, cluster.store, commit_command, lambda change: mute_source(change, "other", "x"))
            was_sending = not sending.done()
            await sending
        await wait_until(lambda: len(cluster.read_table(ALERTS)) == alert_count, 20)
        assert was_sending, "the command was committed only after the last alert"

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
