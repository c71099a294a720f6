"""Every reader of the run registry sees the records that a restore adds below the highest number."""

from runctl.controller.span_history import SpanHistory
from runctl.etcd.keys import SHARED_KEYS
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Transaction
from runctl.model.control import ControlRecord, RunRecord, RunSettings, RunState, SlotGroup
from runctl.model.identifiers import Stream
from runctl.runs.tables import CONTROL, RUNS
from tests.unit.api.test_store_backup import put_values


def build_run(number, **fields):
    defaults = {"state": RunState.STOPPED, "stop_tick": 100 * number + 50, "is_saved": True, "is_settled": True}
    return RunRecord(
        number=number,
        partition="main",
        settings=RunSettings(),
        start_tick=100 * number,
        slot_groups=(SlotGroup("m1", (Stream.RAW, Stream.REDUCED), "0-3"),),
        pretrigger_ticks=0,
        config_generation=1,
        software_version="0",
        **defaults | fields,
    )


def put_runs(api, *runs):
    control = ControlRecord(
        last_run_number=runs[-1].number, runs={run.number: run for run in runs if not run.is_settled}
    )
    puts = {RUNS.build_key(run.number): RUNS.encode(run) for run in runs}
    put_values(api, puts | {CONTROL.prefix: CONTROL.encode(control)})


def back_up_and_delete_first_run(api, path):
    put_runs(api, build_run(1), build_run(2))
    api.client.back_up_store(path)
    api.run_coroutine(api.store.commit(Transaction({}, deletes=[RUNS.build_key(1)])))


def test_every_api_server_lists_restored_runs(api, tmp_path):
    clients = [api.client, api.create_client(endpoints=[api.start_server("second")])]
    back_up_and_delete_first_run(api, tmp_path / "backup")
    assert [[run.number for run in client.list_runs()] for client in clients] == [[2], [2]]
    api.client.restore_store(tmp_path / "backup")
    assert [[run.number for run in client.list_runs()] for client in clients] == [[1, 2], [1, 2]]


def test_controller_loads_the_spans_of_restored_runs(api, tmp_path):
    mirror = Mirror(api.store, SHARED_KEYS)
    history = SpanHistory(mirror)

    async def list_span_numbers():
        await mirror._list_keys()
        await history.refresh_spans()
        return [span.number for span in history.spans]

    back_up_and_delete_first_run(api, tmp_path / "backup")
    assert api.run_coroutine(list_span_numbers()) == [2]
    api.client.restore_store(tmp_path / "backup")
    assert api.run_coroutine(list_span_numbers()) == [1, 2]
