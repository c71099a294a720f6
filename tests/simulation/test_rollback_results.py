"""The command results and latched alarms of a store that is recovered."""

import asyncio
import pickle

import pytest
from msgspec.structs import replace

from runctl.etcd.shift_tables import ALARMS, COMMAND_INDEX, COMMANDS, CommandRecord
from runctl.etcd.store import Transaction
from runctl.model.alarms import Alarm
from runctl.model.gaps import GapReason
from runctl.model.leases import SKIPPED_EPOCH_COUNT
from runctl.model.losses import LossSummary
from runctl.model.ticks import to_ticks
from runctl.recovery.run.command_cache import MAX_RESULT_COUNT
from runctl.runs.tables import LOSS_REVIEW
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.health_checks import read_alarms
from tests.simulation.test_loss_alarms import acknowledge_alarm
from tests.simulation.test_rollback_detection import restart_controllers
from tests.simulation.test_store_rollback import read_epochs, roll_back_store


def run_rollback(monkeypatch, tmp_path, older_puts, later_puts, tables, are_controllers_restarted=False):
    """Apply `older_puts`, then each of `later_puts`, and roll those back. Return `tables` after the recovery."""
    # The scenario runs in a forked process.
    records_path = tmp_path / "records.pickle"

    async def play_recovery(cluster, oracle, _faults, _is_tolerated):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        cluster.store.apply_transaction(Transaction({}, older_puts))
        snapshot, epoch = cluster.store.take_snapshot(), max(read_epochs(cluster))
        await operator.start_run()
        for puts in later_puts:
            cluster.store.apply_transaction(Transaction({}, puts))
        await scenario.wait_until_capturing(cluster, operator)
        await asyncio.sleep(0.5)
        roll_back_store(cluster, oracle, snapshot)
        if are_controllers_restarted:
            restart_controllers(cluster)
        await scenario.wait_until(lambda: min(read_epochs(cluster)) > epoch + SKIPPED_EPOCH_COUNT // 10, 30)
        records = {key: record for table in tables for key, record in cluster.read_table(table).items()}
        records_path.write_bytes(pickle.dumps(records))

    monkeypatch.setattr(scenario, "play_scenario", play_recovery)
    if failure := scenario.run_seed(1, is_tolerated=False).failure:
        pytest.fail(str(failure))
    return pickle.loads(records_path.read_bytes())


def build_result_puts(number, record):
    return {
        COMMANDS.build_key(f"id{number}"): COMMANDS.encode(record),
        COMMAND_INDEX.build_key(number, f"id{number}"): COMMAND_INDEX.encode("kind"),
    }


def build_loss_alarm(dump_number, **fields):
    summary = LossSummary("dump", dump_number, (0,), frozenset([GapReason.ALERT_LATE]), to_ticks(1), to_ticks(1))
    return replace(Alarm(condition=summary.build_condition(), raised_time=100.0), **fields)


def build_alarm_puts(*alarms):
    return {ALARMS.build_key(alarm.condition.key): ALARMS.encode(alarm) for alarm in alarms}


RESULTS_IN_MEMORY = pytest.mark.xfail(
    reason="the run controllers remember command results only in memory",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the recovered store lacks command results"),
)


@pytest.mark.parametrize("are_controllers_restarted", [False, pytest.param(True, marks=RESULTS_IN_MEMORY)])
def test_recovery_writes_back_command_results(monkeypatch, tmp_path, are_controllers_restarted):
    applied, delegated = CommandRecord("applied", "{}"), CommandRecord("delegated", "{}", is_delegated=True)
    older_puts = build_result_puts(1, delegated) | build_result_puts(2, delegated)
    later_puts = [
        build_result_puts(1, replace(delegated, begun_by=("run",))),
        build_result_puts(2, replace(delegated, final_response="{}")),
        build_result_puts(3, applied),
    ]
    tables = [COMMANDS, COMMAND_INDEX]
    records = run_rollback(monkeypatch, tmp_path, older_puts, later_puts, tables, are_controllers_restarted)
    expected = {key: value for puts in later_puts for key, value in puts.items()}
    values = {key: COMMANDS.encode(record) for key, record in records.items()}
    assert values == expected, "the recovered store lacks command results"


def test_recovery_writes_back_only_the_newest_results(monkeypatch, tmp_path):
    numbers = range(MAX_RESULT_COUNT + 2)
    later_puts = {}
    for number in numbers:
        later_puts |= build_result_puts(number, CommandRecord("applied", "{}"))
    records = run_rollback(monkeypatch, tmp_path, {}, [later_puts], [COMMANDS])
    assert records.keys() == {COMMANDS.build_key(f"id{number}") for number in numbers[2:]}


def test_recovery_writes_back_unacknowledged_loss_alarms(monkeypatch, tmp_path):
    older_puts = build_alarm_puts(build_loss_alarm(1, acknowledged_by="alice"))
    grown, raised = build_loss_alarm(1, change_count=2), build_loss_alarm(2)
    later_puts = [
        build_alarm_puts(grown, raised, build_loss_alarm(3)),
        build_alarm_puts(build_loss_alarm(3, acknowledged_by="alice")),
    ]
    records = run_rollback(monkeypatch, tmp_path, older_puts, later_puts, [ALARMS])
    assert sorted(
        (alarm.condition.key, alarm.change_count, alarm.acknowledged_by)
        for alarm in records.values()
        if alarm.condition.key.startswith("data_lost/dump/")
    ) == [("data_lost/dump/1", 2, None), ("data_lost/dump/2", 1, None)]


@pytest.mark.parametrize("kind", ["run", "dump"])
def test_loss_alarm_is_raised_again_although_the_controllers_have_restarted(monkeypatch, kind):
    async def lose_data(cluster, operator):
        await (operator.start_run() if kind == "run" else operator.send_alert())
        await asyncio.sleep(1.2)
        cluster.inject_frontend_fault("frontend-link-down", slots=[1], duration_s=0.5)
        await asyncio.sleep(0.6)
        await scenario.settle_runs(cluster, operator)
        await asyncio.sleep(15)

    def read_loss_alarms(cluster):
        return {key: alarm for key, alarm in read_alarms(cluster).items() if key.startswith("data_lost/")}

    async def play_recovery(cluster, oracle, _faults, _is_tolerated):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        await lose_data(cluster, operator)
        acknowledge_alarm(cluster, f"data_lost/{kind}/1")
        await scenario.wait_until(lambda: not read_loss_alarms(cluster), 10)
        snapshot = cluster.store.take_snapshot()
        await lose_data(cluster, operator)
        [(key, alarm)] = read_loss_alarms(cluster).items()
        roll_back_store(cluster, oracle, snapshot)
        restart_controllers(cluster)
        await asyncio.sleep(20)
        [(new_key, new_alarm)] = read_loss_alarms(cluster).items()
        assert (new_key, new_alarm.acknowledged_by, new_alarm.cleared_time) == (key, None, None)
        # Simulated agents keep no copy of the losses, so the reason that follows is forgotten.
        assert new_alarm.condition.cause.partition("(")[0] == alarm.condition.cause.partition("(")[0]
        assert not cluster.read_table(LOSS_REVIEW)

    monkeypatch.setattr(scenario, "play_scenario", play_recovery)
    result = scenario.run_seed(1, is_tolerated=False)
    assert not result.failure, result.failure
