import gzip
import stat

import msgspec
import pytest
from msgspec.structs import replace

from runctl.api.errors import ApiError, UnavailableError
from runctl.api.schemas.store import MAX_RESTORED_KEY_COUNT
from runctl.etcd.backup import decode_backup, encode_backup
from runctl.etcd.command_history import HISTORY_HEAD
from runctl.etcd.keys import EVENTS, LOSSES, SPEC
from runctl.etcd.store import Snapshot, Transaction
from runctl.model.control import ControlRecord, RunRecord, RunSettings, RunState
from runctl.model.events import Event
from runctl.model.gaps import Gap, GapReason
from runctl.model.spec import SpecOrigin
from runctl.protocol.membership import HighWaterMarks
from runctl.runs.tables import CONTROL, DUMPS, RUNS


def put_values(api, puts):
    api.run_coroutine(api.store.commit(Transaction({}, puts)))


def read_table(api, table):
    return [table.decode(item.value) for key, item in sorted(api.store.entries.items()) if key.startswith(table.prefix)]


def roll_back_store(api, snapshot):
    async def restore_snapshot():
        api.store.restore_snapshot(snapshot)

    api.run_coroutine(restore_snapshot())


def erase_store(api):
    roll_back_store(api, Snapshot([], 1))


@pytest.fixture
def backup_path(tmp_path):
    return tmp_path / "backup.json.gz"


def test_backup_refills_an_empty_store(api, run_command, backup_path):
    event = EVENTS.encode(Event(time=1.0, kind="test", actor="test", message="größe"))
    put_values(api, {EVENTS.build_key(index, "x"): event for index in range(MAX_RESTORED_KEY_COUNT + 1)})
    operator, config = api.create_user("operator", "operator"), api.client.get_config()
    assert run_command("store", "backup", backup_path, "--json").parse_json()["key_count"] == len(api.store.entries)
    assert stat.S_IMODE(backup_path.stat().st_mode) == 0o600
    values = {key: entry.value for key, entry in api.store.entries.items()}
    [spec] = read_table(api, SPEC)
    del values[HISTORY_HEAD.prefix]
    erase_store(api)

    assert api.client.restore_store(backup_path, dry_run=True).restored_key_count == len(values)
    assert not api.store.entries
    assert run_command("store", "restore", backup_path).exit_code == 0
    applied_time = read_table(api, SPEC)[0].applied_time
    assert applied_time > spec.applied_time
    values[SPEC.prefix] = SPEC.encode(replace(spec, applied_time=applied_time, origin=SpecOrigin.RESTORED))
    assert values.items() <= {key: entry.value for key, entry in api.store.entries.items()}.items()
    assert operator.get_config() == config


def test_restore_keeps_everything_that_is_newer(api, backup_path):
    operator = api.create_user("operator", "operator")
    put_values(api, {LOSSES.build_key(0, "raw", 20): LOSSES.encode(Gap(20, 30, GapReason.STORAGE_LOST))})
    api.client.back_up_store(backup_path)
    api.client.revoke_token("operator")
    api.apply_edit(lambda config: config.update(ring_depth_s=20))
    merged_loss = {LOSSES.build_key(0, "raw", 10): LOSSES.encode(Gap(10, 40, GapReason.STORAGE_LOST))}
    api.run_coroutine(api.store.commit(Transaction({}, merged_loss, [LOSSES.build_key(0, "raw", 20)])))
    entries = dict(api.store.entries)

    assert api.client.restore_store(backup_path).restored_key_count == 0
    assert api.store.entries == entries
    with pytest.raises(ApiError, match="revoked"):
        operator.get_config()


def test_restore_closes_an_open_run_and_skips_numbers(api, backup_path):
    run = RunRecord(
        number=7,
        partition="main",
        state=RunState.RUNNING,
        settings=RunSettings(),
        start_tick=100,
        slot_groups=(),
        pretrigger_ticks=0,
        config_generation=1,
        software_version="0",
    )
    control = ControlRecord(last_run_number=7, runs={7: run})
    put_values(api, {RUNS.build_key(7): RUNS.encode(run), CONTROL.prefix: CONTROL.encode(control)})
    api.client.back_up_store(backup_path)
    erase_store(api)
    api.client.restore_store(backup_path)
    [restored_run], [restored_control] = read_table(api, RUNS), read_table(api, CONTROL)
    assert restored_run.state is RunState.STOPPED and restored_run.stop_tick < 2**62
    assert restored_control.last_run_number > 7 and not restored_control.runs


def replace_fields(**fields):
    return lambda content: encode_backup(msgspec.structs.replace(decode_backup(content, "test"), **fields))


def add_invalid_run(content):
    backup = decode_backup(content, "test")
    backup.values |= {f"/runctl/a/{index}": "" for index in range(MAX_RESTORED_KEY_COUNT)} | {RUNS.build_key(1): "{}"}
    return encode_backup(backup)


@pytest.mark.parametrize(
    ("edit_content", "exit_code", "message"),
    [
        (lambda content: content[:-5], 2, "not an intact file"),
        (lambda content: content[:50] + bytes([content[50] ^ 1]) + content[51:], 2, "not an intact file"),
        (lambda content: b"", 2, "not an intact file"),
        (lambda content: gzip.compress(b'{"format_version": 4}'), 2, "format_version=4"),
        (replace_fields(cluster="other"), 1, "cluster 'other'"),
        (add_invalid_run, 2, "is invalid"),
    ],
)
def test_bad_backup_is_refused_whole(api, run_command, backup_path, edit_content, exit_code, message):
    api.client.back_up_store(backup_path)
    backup_path.write_bytes(edit_content(backup_path.read_bytes()))
    erase_store(api)
    result = run_command("store", "restore", backup_path)
    assert result.exit_code == exit_code and message in result.stderr
    assert not api.store.entries


def test_backup_needs_an_expert_and_a_new_file(api, run_command, backup_path):
    with pytest.raises(ApiError, match="expert"):
        api.create_user("operator", "operator").back_up_store(backup_path)
    backup_path.write_text("earlier backup")
    assert run_command("store", "backup", backup_path).exit_code == 2
    assert backup_path.read_text() == "earlier backup"


def test_older_store_gives_out_no_number(api):
    assert api.client.send_alert().number == 1
    api.marks = HighWaterMarks(dump_number=1)
    erase_store(api)
    client = api.create_client(failover_timeout_s=0)
    with pytest.raises(UnavailableError, match="older than the cluster"):
        client.start_run()
    assert client.send_alert().number is None
    assert read_table(api, CONTROL) == read_table(api, DUMPS) == []


@pytest.mark.parametrize("is_wiped", [True, False])
def test_restore_waits_for_the_recovery_of_an_older_store(api, backup_path, is_wiped):
    snapshot = Snapshot([], 1) if is_wiped else api.store.take_snapshot()
    assert api.client.send_alert().number == 1
    api.client.back_up_store(backup_path)
    api.marks = HighWaterMarks(dump_number=1, spec_generation=1)
    recovered_values = {key: entry.value for key, entry in api.store.entries.items()}
    roll_back_store(api, snapshot)

    with pytest.raises(ApiError, match="older than the cluster"):
        api.create_client(failover_timeout_s=0).restore_store(backup_path)
    assert read_table(api, CONTROL) == read_table(api, DUMPS) == []
    put_values(api, recovered_values)
    api.client.restore_store(backup_path)
    assert [dump.is_closed for dump in read_table(api, DUMPS)] == [False]


def test_restore_does_not_replace_a_configuration_that_only_the_daemons_remember(api, backup_path):
    api.client.back_up_store(backup_path)
    api.marks = HighWaterMarks(spec_generation=2)
    erase_store(api)
    with pytest.raises(ApiError, match="older than the cluster"):
        api.create_client(failover_timeout_s=0).restore_store(backup_path)
    assert not api.store.entries


def test_older_store_gives_no_backup_before_its_recovery(api, backup_path):
    api.marks = HighWaterMarks(spec_generation=1)
    erase_store(api)
    with pytest.raises(UnavailableError, match="older than the cluster"):
        api.create_client(failover_timeout_s=0).back_up_store(backup_path)
    assert not backup_path.exists()


def test_older_store_takes_no_command_before_its_recovery(api):
    text = api.client.get_config().text
    api.marks = HighWaterMarks(spec_generation=1)
    erase_store(api)
    client = api.create_client(failover_timeout_s=0)
    for send_command in (lambda: client.apply_config(text), lambda: client.add_note("too early")):
        with pytest.raises(UnavailableError, match="older than the cluster"):
            send_command()
    assert not api.store.entries
