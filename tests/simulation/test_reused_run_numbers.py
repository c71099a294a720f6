"""A recovery adopts an open run whose number the store has for a settled run of another history."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import EVENTS
from runctl.etcd.shift_tables import LOGBOOK, REMOVED_RUN_TAGS, RUN_TAGS, LogbookRecord, RunTagRecord
from runctl.etcd.store import Transaction
from runctl.model.events import Event
from runctl.model.leases import SKIPPED_EPOCH_COUNT
from runctl.runs.tables import RUNS
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.oracle import Oracle
from tests.simulation.test_store_rollback import read_epochs, roll_back_store
from tests.unit.api.test_restored_history import build_run

STORED_RUN = replace(build_run(1), slot_groups=())


def run_recovery(monkeypatch, puts, check_references):
    """The older store has STORED_RUN and `puts`. `check_references` gets the cluster and that run's new number."""

    async def play_recovery(cluster, oracle, _faults, _is_tolerated):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        stored_puts = puts | {RUNS.build_key(1): RUNS.encode(STORED_RUN)}
        cluster.store.apply_transaction(Transaction({}, stored_puts))
        snapshot, epoch = cluster.store.take_snapshot(), max(read_epochs(cluster))
        cluster.store.apply_transaction(Transaction({}, deletes=list(stored_puts)))
        await operator.start_run()
        await asyncio.sleep(0.5)
        roll_back_store(cluster, oracle, snapshot)
        await scenario.wait_until(lambda: min(read_epochs(cluster)) > epoch + SKIPPED_EPOCH_COUNT // 10, 30)
        open_run, moved_run = cluster.read_table(RUNS).values()
        assert (open_run.number, open_run.is_settled, moved_run.start_tick) == (1, False, STORED_RUN.start_tick)
        check_references(cluster, moved_run.number)

    # That check assumes one history, in which no number is reused.
    monkeypatch.setattr(Oracle, "_check_run", lambda *_: None)
    monkeypatch.setattr(scenario, "play_scenario", play_recovery)
    result = scenario.run_seed(1, is_tolerated=False)
    assert not result.failure, result.failure


@pytest.mark.parametrize(
    ("table", "value"), [(RUN_TAGS, RunTagRecord("bad", "noise", "test")), (REMOVED_RUN_TAGS, "test")]
)
def test_tag_and_its_removal_move_with_the_stored_run(monkeypatch, table, value):
    def check_references(cluster, number):
        assert cluster.read_table(table) == {table.build_key(number): value}

    run_recovery(monkeypatch, {table.build_key(1): table.encode(value)}, check_references)


@pytest.mark.parametrize(
    ("table", "value"),
    [
        (EVENTS, Event(time=1.0, kind="test", actor="test", message="", run_number=1)),
        (LOGBOOK, LogbookRecord(time=1.0, author="test", text="", run_number=1)),
    ],
    ids=["event", "logbook"],
)
def test_events_and_logbook_entries_move_with_the_stored_run(monkeypatch, table, value):
    key = table.build_key(1, "x")

    def check_references(cluster, number):
        run_number = cluster.read_table(table)[key].run_number
        assert run_number == number, "the entry names the open run"

    run_recovery(monkeypatch, {key: table.encode(value)}, check_references)
