"""A restore into an installation that has used the backup's run and dump numbers again."""

import pytest
from msgspec.structs import replace

from runctl.client import store as store_client
from runctl.etcd.keys import EVENTS
from runctl.etcd.shift_tables import LOGBOOK, RUN_TAGS, LogbookRecord, RunTagRecord
from runctl.etcd.store import Transaction
from runctl.model.control import Alert, AlertRecord, ControlRecord, DumpRecord, RunState
from runctl.model.events import Event
from runctl.model.ticks import MAX_TICK
from runctl.runs.tables import ALERTS, CONTROL, DUMPS, RUNS, build_alert_key
from tests.unit.api.test_restored_history import build_run
from tests.unit.api.test_store_backup import put_values, read_table

OLD_RUN, NEW_RUN = build_run(1), replace(build_run(9), number=1)


def build_dump(number, start_tick, is_drill=False):
    ticks = {"start_tick": start_tick, "stop_tick": start_tick + 100}
    alert = Alert(id="a", source="test", is_drill=is_drill, trigger_tick=start_tick, accepted_tick=start_tick, **ticks)
    flags = {"is_drill": is_drill, "is_closed": True, "is_settled": True}
    return DumpRecord(number=number, alerts=(alert,), alert_count=1, windows=(), slot_groups=(), **ticks | flags)


def put_captures(api, runs, dumps):
    control = ControlRecord(
        last_run_number=len(runs),
        last_dump_number=len(dumps),
        runs={run.number: run for run in runs if not run.is_settled},
    )
    puts = {RUNS.build_key(run.number): RUNS.encode(run) for run in runs}
    puts |= {DUMPS.build_key(dump.number): DUMPS.encode(dump) for dump in dumps}
    put_values(api, puts | {CONTROL.prefix: CONTROL.encode(control)})


def back_up_and_delete_history(api, path):
    api.client.back_up_store(path)
    prefixes = tuple(table.prefix for table in (RUNS, DUMPS, ALERTS, RUN_TAGS, LOGBOOK, EVENTS))
    keys = [key for key in api.store.entries if key.startswith(prefixes)]
    api.run_coroutine(api.store.commit(Transaction({}, deletes=keys)))


@pytest.mark.parametrize("page_size", [3, 1000])
@pytest.mark.parametrize("is_drill", [False, True])
def test_runs_and_dumps_whose_numbers_are_in_use_get_new_ones(api, tmp_path, monkeypatch, page_size, is_drill):
    monkeypatch.setattr(store_client, "MAX_RESTORED_KEY_COUNT", page_size)
    old_dump, new_dump = build_dump(1, 100), build_dump(1, 900, is_drill)
    put_captures(api, [OLD_RUN, build_run(2)], [old_dump])
    event = Event(time=1.0, kind="test", actor="test", message="", run_number=1, dump_number=1)
    references = {
        RUN_TAGS.build_key(1): RUN_TAGS.encode(RunTagRecord("bad", "noise", "test")),
        LOGBOOK.build_key(1, "x"): LOGBOOK.encode(LogbookRecord(time=1.0, author="test", text="", run_number=1)),
        build_alert_key("a", False): ALERTS.encode(AlertRecord(old_dump.alerts[0], 1)),
    }
    put_values(api, references | {EVENTS.build_key(index, "x"): EVENTS.encode(event) for index in range(4)})
    back_up_and_delete_history(api, tmp_path / "backup")
    put_captures(api, [NEW_RUN], [new_dump])

    for is_repeated in (False, True):
        result = api.client.restore_store(tmp_path / "backup")
        assert bool(result.restored_key_count) != is_repeated
        renumbered = sorted((item.kind, item.backup_number, item.number) for item in result.renumbered)
        assert renumbered == [("dump", 1, 22), ("run", 1, 23)]
        assert read_table(api, RUNS) == [NEW_RUN, build_run(2), replace(OLD_RUN, number=23)]
        assert read_table(api, DUMPS) == [new_dump, replace(old_dump, number=22)]
        [control] = read_table(api, CONTROL)
        assert (control.last_run_number, control.last_dump_number) == (23, 22)
        assert {run.number: run.tag for run in api.client.list_runs() if run.tag} == {23: "bad"}
        assert [entry.run_number for entry in read_table(api, LOGBOOK)] == [23]
        assert [record.dump_number for record in read_table(api, ALERTS)] == [22]
        events = [event for event in read_table(api, EVENTS) if event.kind == "test"]
        assert [(event.run_number, event.dump_number) for event in events] == [(23, 22)] * 4


def test_restore_names_the_new_number_and_keeps_an_open_run(api, run_command, tmp_path):
    put_captures(api, [OLD_RUN], [])
    back_up_and_delete_history(api, tmp_path / "backup")
    open_run = replace(NEW_RUN, state=RunState.RUNNING, stop_tick=MAX_TICK, is_saved=False, is_settled=False)
    put_captures(api, [open_run], [])
    assert "different run 1" in run_command("store", "restore", tmp_path / "backup", "--dry-run").stdout
    assert read_table(api, RUNS) == [open_run]
    assert "that of the backup is run 12" in run_command("store", "restore", tmp_path / "backup").stdout
    assert read_table(api, RUNS) == [open_run, replace(OLD_RUN, number=12)]
    [control] = read_table(api, CONTROL)
    assert (control.runs, control.last_run_number, control.schedule_version) == ({1: open_run}, 12, 1)


def test_dump_that_was_extended_after_the_backup_keeps_its_number(api, tmp_path):
    dump = build_dump(1, 100)
    put_captures(api, [], [dump])
    api.client.back_up_store(tmp_path / "backup")
    extended = replace(dump, start_tick=50, stop_tick=300, alert_count=3)
    put_captures(api, [], [extended])
    assert api.client.restore_store(tmp_path / "backup").renumbered == []
    assert read_table(api, DUMPS) == [extended]


@pytest.mark.parametrize("page_size", [3, 1000])
def test_records_that_two_backups_number_differently_are_restored_once(api, tmp_path, monkeypatch, page_size):
    monkeypatch.setattr(store_client, "MAX_RESTORED_KEY_COUNT", page_size)
    old_dump, new_dump = build_dump(1, 100), build_dump(1, 900, is_drill=True)
    put_captures(api, [OLD_RUN], [old_dump])
    back_up_and_delete_history(api, tmp_path / "old")
    put_captures(api, [NEW_RUN], [new_dump])
    api.client.restore_store(tmp_path / "old")
    put_values(api, {RUN_TAGS.build_key(12): RUN_TAGS.encode(RunTagRecord("bad", "noise", "test"))})
    back_up_and_delete_history(api, tmp_path / "new")
    put_captures(api, [], [])

    for name in ("old", "new", "old", "new"):
        api.client.restore_store(tmp_path / name)
    runs, dumps = read_table(api, RUNS), read_table(api, DUMPS)
    assert [replace(run, number=1) for run in runs] == [OLD_RUN, NEW_RUN]
    assert [replace(dump, number=1) for dump in dumps] == [old_dump, new_dump]
    assert {run.number: run.tag for run in api.client.list_runs() if run.tag} == {1: "bad"}


def test_overlapping_dump_of_a_second_acceptance_of_an_alert_is_restored(api, tmp_path):
    dumps = [build_dump(1, 100), build_dump(2, 150)]
    put_captures(api, [], dumps)
    back_up_and_delete_history(api, tmp_path / "backup")
    put_captures(api, [], dumps[:1])
    assert api.client.restore_store(tmp_path / "backup").renumbered == []
    assert read_table(api, DUMPS) == dumps
