"""What a restore adds to the history of a working store, and what its readers then see."""

import pytest
from msgspec.structs import replace

from runctl.api.errors import CommandRefusedError, UnavailableError
from runctl.archive_control.span_history import SpanHistory
from runctl.etcd.backup import decode_backup, encode_backup
from runctl.etcd.keys import ARCHIVE_LOSSES, LOSSES, SHARED_KEYS, SPEC, TRIMS
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Snapshot, Transaction
from runctl.model.archive import ArchiveLoss, FileRange
from runctl.model.control import ControlRecord, RunRecord, RunSettings, RunState, SlotGroup
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK
from runctl.protocol.membership import HighWaterMarks
from runctl.runs.tables import CONTROL, REBUILD, RUNS
from tests.unit.api.test_store_backup import erase_store, put_values, read_table, roll_back_store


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


@pytest.mark.parametrize("names", [("older", "newer"), ("newer", "older")])
def test_run_gets_its_true_end_from_backups_in_either_order(api, tmp_path, names):
    put_runs(api, build_run(1, state=RunState.RUNNING, stop_tick=MAX_TICK, is_saved=False, is_settled=False))
    api.client.back_up_store(tmp_path / "older")
    put_runs(api, build_run(1))
    api.client.back_up_store(tmp_path / "newer")
    erase_store(api)
    for name in names:
        api.client.restore_store(tmp_path / name)
    assert read_table(api, RUNS) == [build_run(1)]


def test_restore_does_not_revive_a_removed_tag(api, tmp_path):
    put_runs(api, build_run(1))
    api.client.tag_run(1, "bad", "noise")
    api.client.back_up_store(tmp_path / "backup")
    api.client.tag_run(1, "none", "mistake")
    api.client.restore_store(tmp_path / "backup")
    assert api.client.get_run(1).tag is None


def test_restore_does_not_revive_a_tag_that_an_earlier_release_removed(api, tmp_path):
    put_runs(api, build_run(1))
    api.client.tag_run(1, "bad", "noise")
    api.client.back_up_store(tmp_path / "backup")
    api.client.tag_run(1, "none", "mistake")
    # Releases up to 0.3.0 wrote no key for a removal.
    [removal_key] = [key for key in api.store.entries.copy() if "/removed-run-tags/" in key]
    api.run_coroutine(api.store.commit(Transaction({}, deletes=[removal_key])))
    api.client.restore_store(tmp_path / "backup")
    assert api.client.get_run(1).tag is None


def test_restore_adds_a_tag_that_was_given_after_a_removal(api, tmp_path):
    put_runs(api, build_run(1))
    for tag in ("bad", "none", "good"):
        api.client.tag_run(1, tag, "checked")
    api.client.back_up_store(tmp_path / "backup")
    erase_store(api)
    api.client.restore_store(tmp_path / "backup")
    assert api.client.get_run(1).tag == "good"


@pytest.mark.parametrize(("trimmed_tick", "expected_count"), [(100, 0), (0, 1)])
def test_restore_adds_an_archive_loss_only_if_the_store_has_no_account_of_it(
    api, tmp_path, trimmed_tick, expected_count
):
    loss = ArchiveLoss(Stream.RAW, (FileRange(0, 100, ((0, 0),)),), GapReason.STORAGE_LOST)
    put_values(api, {ARCHIVE_LOSSES.build_key("file.hdf5"): ARCHIVE_LOSSES.encode(loss)})
    api.client.back_up_store(tmp_path / "backup")
    trims = {TRIMS.build_key(0, Stream.RAW): TRIMS.encode(trimmed_tick)}
    api.run_coroutine(api.store.commit(Transaction({}, trims, [ARCHIVE_LOSSES.build_key("file.hdf5")])))
    api.client.restore_store(tmp_path / "backup")
    assert len(read_table(api, ARCHIVE_LOSSES)) == expected_count


def test_run_that_an_older_store_lacks_is_not_called_unknown(api):
    api.marks = HighWaterMarks(run_number=1)
    erase_store(api)
    client = api.create_client(failover_timeout_s=0)
    for read_runs in (lambda: client.get_run(1), client.list_runs):
        with pytest.raises(UnavailableError, match="older than the cluster"):
            read_runs()


def test_interrupted_restore_lists_no_run_without_its_losses(api, tmp_path, monkeypatch):
    put_runs(api, build_run(1))
    put_values(api, {LOSSES.build_key(0, Stream.REDUCED, 100): LOSSES.encode(Gap(100, 110, GapReason.NO_CAPACITY))})
    api.client.back_up_store(tmp_path / "backup")
    erase_store(api)
    post, states = api.client.post, set()

    def post_and_record_state(*arguments, **options):
        result = post(*arguments, **options)
        states.add((len(read_table(api, RUNS)), len(read_table(api, LOSSES))))
        return result

    monkeypatch.setattr("runctl.client.store.MAX_RESTORED_KEY_COUNT", 1)
    monkeypatch.setattr(api.client, "post", post_and_record_state)
    api.client.restore_store(tmp_path / "backup")
    assert states == {(0, 0), (0, 1), (1, 1)}


def test_run_that_is_open_in_an_older_store_is_not_described(api):
    put_runs(api, build_run(1, state=RunState.RUNNING, stop_tick=MAX_TICK, is_saved=False, is_settled=False))
    api.marks = HighWaterMarks(run_number=1, schedule_version=5)
    roll_back_store(api, api.store.take_snapshot())
    client = api.create_client(failover_timeout_s=0)
    for read_run in (client.get_run, client.get_run_record, client.list_gaps):
        with pytest.raises(UnavailableError, match="older than the cluster"):
            read_run(1)


@pytest.mark.parametrize("prefix", [CONTROL.prefix, REBUILD.prefix])
def test_listing_is_not_answered_from_a_store_that_is_wiped_during_it(api, monkeypatch, prefix):
    put_runs(api, build_run(1))
    client = api.create_client(failover_timeout_s=0)
    assert len(client.list_runs()) == 1
    get_keys = api.store.get_keys

    async def wipe_and_get_keys(keys, *arguments, **options):
        if len(keys) == 2 and keys[0] == prefix and SPEC.prefix not in keys and not api.marks.run_number:
            api.marks = HighWaterMarks(run_number=1)
            api.store.restore_snapshot(Snapshot([], 1))
        return await get_keys(keys, *arguments, **options)

    monkeypatch.setattr(api.store, "get_keys", wipe_and_get_keys)
    with pytest.raises(UnavailableError, match="older than the cluster"):
        client.list_runs()


@pytest.mark.parametrize("change", ["host", "roles"])
def test_configuration_of_other_control_servers_is_not_restored(api, tmp_path, change):
    api.client.back_up_store(tmp_path / "backup")
    backup = decode_backup((tmp_path / "backup").read_bytes(), "the backup")
    spec = SPEC.decode(backup.values[SPEC.prefix].encode())
    old = spec.list_controllers()[0].server
    new = replace(old, host="127.9.9.9") if change == "host" else replace(old, roles=())
    spec = replace(spec, servers=tuple(new if server == old else server for server in spec.servers))
    backup.values[SPEC.prefix] = SPEC.encode(spec).decode()
    (tmp_path / "backup").write_bytes(encode_backup(backup))
    erase_store(api)
    for is_dry_run in (True, False):
        with pytest.raises(CommandRefusedError, match="does not fit this installation"):
            api.client.restore_store(tmp_path / "backup", dry_run=is_dry_run)
    assert read_table(api, SPEC) == []


@pytest.mark.xfail(
    reason="a tag has no time, so the store's always wins; see journal/bugs/restore-keeps-older-tag.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the run has its older tag"),
)
@pytest.mark.parametrize(("tag", "expected_tag"), [("bad", "bad"), ("none", None)])
def test_restore_replaces_the_tag_of_an_older_store(api, tmp_path, tag, expected_tag):
    put_runs(api, build_run(1))
    api.client.tag_run(1, "good", "checked")
    snapshot = api.store.take_snapshot()
    api.client.tag_run(1, tag, "noise")
    api.client.back_up_store(tmp_path / "backup")
    roll_back_store(api, snapshot)
    api.client.restore_store(tmp_path / "backup")
    assert api.client.get_run(1).tag == expected_tag, "the run has its older tag"
