"""The runs that a recovery adds to a registry of another history."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.shift_tables import CONFIGS, RECOVERED_CONFIG_CHANGE, ConfigRecord
from runctl.etcd.store import Transaction
from runctl.model.control import UNKNOWN_GENERATION, ConfigChange, ControlRecord, DeferredAction, RunState
from runctl.model.run_state_cache import merge_records
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.runs.change import ControlChange
from runctl.runs.remembered_records import clear_foreign_generations, plan_registry
from runctl.runs.restoration import completes_record
from runctl.runs.tables import RUNS
from tests.support.memory_store import MemoryStore
from tests.unit.api.test_restored_history import build_run

OLD_RUN = build_run(1)
NEW_RUN = replace(build_run(5), number=1)
OPEN_RUN = replace(NEW_RUN, state=RunState.RUNNING, stop_tick=MAX_TICK, is_saved=False, is_settled=False)


def recover_runs(stored, remembered, unsettled=()):
    """Return the start tick of each run number after a recovery whose counter is 20."""
    store = MemoryStore()
    store.apply_transaction(Transaction({}, {RUNS.build_key(run.number): RUNS.encode(run) for run in stored}))
    plan = asyncio.run(plan_registry(store, RUNS, remembered, {run.number: run for run in unsettled}, 20, []))
    return {run.number: run.start_tick for run in (*stored, *plan.records, *unsettled)}


@pytest.mark.parametrize(
    ("stored", "remembered", "unsettled"),
    [
        ([NEW_RUN], [OLD_RUN], []),
        ([OPEN_RUN], [OLD_RUN, OPEN_RUN], [OPEN_RUN]),
        ([OLD_RUN], [OPEN_RUN], [OPEN_RUN]),
        ([], [OLD_RUN, OPEN_RUN, NEW_RUN, OLD_RUN], []),
        ([NEW_RUN, replace(OLD_RUN, number=21)], [OLD_RUN], []),
        ([], [OLD_RUN, replace(OLD_RUN, number=21), NEW_RUN], []),
    ],
)
def test_run_whose_number_is_in_use_is_stored_once_under_a_free_one(stored, remembered, unsettled):
    assert recover_runs(stored, remembered, unsettled) == {1: NEW_RUN.start_tick, 21: OLD_RUN.start_tick}


def test_run_with_trigger_records_remembers_the_number_that_its_decisions_have():
    run = replace(OLD_RUN, trigger_tail_ticks=1)
    [moved] = asyncio.run(plan_registry(MemoryStore(), RUNS, [run], {1: OPEN_RUN}, 20, [])).records
    assert (moved.number, moved.original_number) == (21, 1)


def test_run_whose_stop_is_unknown_ends_at_the_last_transition_of_its_own_history():
    start_tick = OPEN_RUN.start_tick
    controls = [
        ControlRecord(last_tick=start_tick + 20, runs={1: OPEN_RUN}),
        ControlRecord(last_tick=start_tick, runs={1: OPEN_RUN}),
        ControlRecord(last_tick=start_tick + 1000),
    ]
    plan = asyncio.run(plan_registry(MemoryStore(), RUNS, [OPEN_RUN], {}, 20, controls))
    assert [run.stop_tick for run in plan.records] == [start_tick + 20]


def test_cache_keeps_an_open_run_instead_of_a_settled_one_of_an_earlier_installation():
    assert merge_records({1: OPEN_RUN}, [OLD_RUN]) == merge_records({1: OLD_RUN}, [OPEN_RUN]) == {1: OPEN_RUN}


@pytest.mark.parametrize(
    ("applied_time", "changes", "expected"),
    [(50.0, [], 1), (500.0, [], UNKNOWN_GENERATION), (500.0, [RECOVERED_CONFIG_CHANGE], 1)],
)
def test_run_names_no_generation_that_was_applied_after_it(applied_time, changes, expected):
    store, spec = MemoryStore(), ClusterSpec(name="test", generation=1, applied_time=applied_time)
    record = ConfigRecord(generation=1, time=applied_time, operator="admin", changes=changes)
    store.apply_transaction(Transaction({}, {CONFIGS.build_key(1): CONFIGS.encode(record)}))
    run = replace(
        OLD_RUN, start_tick=to_ticks(100), stop_tick=to_ticks(200), config_changes=(ConfigChange(1, to_ticks(150)),)
    )
    [cleared] = asyncio.run(clear_foreign_generations(store, spec, [run]))
    assert (cleared.config_generation, cleared.config_changes[0].generation) == (expected, expected)
    # A backup of the run's own installation brings the generation back.
    assert completes_record(run, cleared) == (expected == UNKNOWN_GENERATION)


def test_deferred_stop_gets_a_version_that_daemons_remember():
    control = ControlRecord(runs={1: OPEN_RUN})
    change = ControlChange(control, ClusterSpec(name="test"), None, "operator")
    change.put_record(replace(OPEN_RUN, deferred_action=DeferredAction.STOP))
    assert change.build_control().schedule_version > control.schedule_version
