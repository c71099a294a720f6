"""A restore into an installation that has used the backup's configuration generations again."""

import time
import zlib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.client import store as store_client
from runctl.etcd.backup import decode_backup, encode_backup
from runctl.etcd.keys import SPEC
from runctl.etcd.shift_tables import CONFIG_FILES, CONFIGS, RECOVERED_CONFIG_CHANGE, ConfigRecord
from runctl.etcd.store import Transaction
from runctl.frontend.clock import DetectorClock
from runctl.model.control import ConfigChange, RunState
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.recovery.run.agent_specs import AgentSpecs
from runctl.runs.tables import CONTROL, RUNS
from tests.support.waiting import wait_until
from tests.unit.api.test_restored_history import build_run, put_runs
from tests.unit.api.test_store_backup import erase_store, put_values, read_table


def put_history(api, *texts, changes=()):
    """Replace the history. Equal texts stand for the same `apply`."""
    keys = [table.build_key(generation) for table in (CONFIGS, CONFIG_FILES) for generation in range(1, 10)]
    api.run_coroutine(api.store.commit(Transaction({}, deletes=keys)))
    [spec] = read_table(api, SPEC)
    puts = {SPEC.prefix: SPEC.encode(replace(spec, generation=len(texts)))}
    for generation, text in enumerate(texts, 1):
        record = ConfigRecord(generation=generation, time=1.0, operator=text, changes=list(changes))
        puts[CONFIGS.build_key(generation)] = CONFIGS.encode(record)
        puts[CONFIG_FILES.build_key(generation)] = CONFIG_FILES.encode(zlib.compress(text.encode()))
    put_values(api, puts)


def read_history(api):
    return [zlib.decompress(content).decode() for content in read_table(api, CONFIG_FILES)]


def back_up_old_installation(api, path):
    put_history(api, "old1", "old2", "old3")
    put_runs(api, replace(build_run(2), config_generation=2))
    api.client.back_up_store(path)
    path.write_bytes(encode_backup(replace(decode_backup(path.read_bytes(), "the backup"), tick=250)))
    api.run_coroutine(api.store.commit(Transaction({}, deletes=[RUNS.build_key(2)])))


@pytest.mark.parametrize("page_size", [2, 1000])
def test_every_run_names_its_own_configuration_after_a_restore(api, tmp_path, monkeypatch, page_size):
    monkeypatch.setattr(store_client, "MAX_RESTORED_KEY_COUNT", page_size)
    back_up_old_installation(api, tmp_path / "backup")
    put_history(api, "new1", "new2")
    open_run = build_run(4, state=RunState.RUNNING, stop_tick=MAX_TICK, is_saved=False, is_settled=False)
    put_runs(api, build_run(3), replace(open_run, config_changes=(ConfigChange(2, 450),)))
    for _ in range(2):
        api.client.restore_store(tmp_path / "backup")
        assert read_history(api) == ["old1", "old2", "old3", "new1", "new2"]
        assert [record.generation for record in read_table(api, CONFIGS)] == [1, 2, 3, 4, 5]
        assert [run.config_generation for run in read_table(api, RUNS)] == [2, 4, 4]
        assert read_table(api, CONTROL)[0].runs[4].config_changes == (ConfigChange(5, 450),)
        assert read_table(api, SPEC)[0].generation == 5


def test_configuration_of_a_shorter_history_stays_the_applied_one(api, tmp_path):
    back_up_old_installation(api, tmp_path / "backup")
    put_history(api, "old1")
    for _ in range(2):
        api.client.restore_store(tmp_path / "backup")
        assert read_history(api) == ["old1", "old2", "old3", "old1"]
        assert read_table(api, SPEC)[0].generation == 4


def test_generation_that_a_recovery_has_written_keeps_its_number(api, tmp_path):
    back_up_old_installation(api, tmp_path / "backup")
    put_history(api, "a", "b", "c", changes=[RECOVERED_CONFIG_CHANGE])
    api.client.restore_store(tmp_path / "backup")
    assert read_table(api, SPEC)[0].generation == 3


def test_own_backup_from_before_the_renumbering_changes_nothing(api, tmp_path):
    back_up_old_installation(api, tmp_path / "old")
    put_history(api, "new1")
    api.client.back_up_store(tmp_path / "new")
    for name in ("old", "new"):
        api.client.restore_store(tmp_path / name)
    assert read_history(api) == ["old1", "old2", "old3", "new1"]
    assert [run.config_generation for run in read_table(api, RUNS)] == [2]


def test_restored_run_follows_its_generation_when_a_later_backup_moves_it(api, tmp_path):
    put_history(api, "new1")
    api.client.back_up_store(tmp_path / "new")
    backup = decode_backup((tmp_path / "new").read_bytes(), "the backup")
    (tmp_path / "new").write_bytes(encode_backup(replace(backup, tick=to_ticks(1000))))
    put_history(api, "old1", "old2")
    put_runs(api, replace(build_run(2), config_generation=2, start_tick=to_ticks(100), stop_tick=to_ticks(200)))
    api.client.restore_store(tmp_path / "new")
    assert read_history(api) == ["new1", "old1", "old2"]
    assert [run.config_generation for run in read_table(api, RUNS)] == [3]


def restore_and_add_returning_spec(api, path, **changes):
    """Return the backup's spec and the one that a recovery adopts if an agent has a later one with `changes`."""
    api.client.back_up_store(path)
    [spec] = read_table(api, SPEC)
    returning_spec = replace(spec, generation=spec.generation + 1, applied_time=spec.applied_time + 1e-4, **changes)
    erase_store(api)
    api.client.restore_store(path)
    specs = AgentSpecs(SimpleNamespace(cluster_spec=read_table(api, SPEC)[0]), lambda _: None)
    specs.add_spec(returning_spec)
    return spec, specs.get_newest_spec()


def test_storage_node_that_was_added_after_the_backup_is_recovered_after_a_restore(api, tmp_path):
    [spec] = read_table(api, SPEC)
    added_server = replace(spec.list_nodes(NodeKind.STORAGE)[0].server, name="added", host="added.invalid")
    _, newest = restore_and_add_returning_spec(api, tmp_path / "backup", servers=(*spec.servers, added_server))
    assert "added" in {node.server.name for node in newest.list_nodes(NodeKind.STORAGE)}


def test_later_generation_of_the_old_installation_does_not_replace_a_restored_configuration(api, tmp_path):
    spec, newest = restore_and_add_returning_spec(api, tmp_path / "backup", ring_depth_s=99)
    assert (newest.generation, newest.ring_depth_s) == (spec.generation + 2, spec.ring_depth_s)


def test_apply_is_dated_by_the_detector_and_not_by_the_wall_clock(api, monkeypatch):
    detector_time = wait_until(lambda: api.client.get_clock().present_tick) / to_ticks(1)
    monkeypatch.setattr(time, "time", lambda: 2 * detector_time)
    api.apply_edit(lambda config: config.update(ring_depth_s=20))
    assert detector_time - 1 < read_table(api, SPEC)[0].applied_time < detector_time + 60


@pytest.mark.xfail(
    reason="without a front-end, only the wall clock orders two installations' configurations",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the earlier installation's configuration has won"),
)
def test_apply_without_a_frontend_outranks_a_returning_configuration_despite_a_late_wall_clock(api, monkeypatch):
    [spec] = read_table(api, SPEC)
    present_tick = api._get_present_tick()
    returning_spec = replace(spec, generation=9, applied_time=present_tick / to_ticks(1) - 60)
    put_values(api, {SPEC.prefix: SPEC.encode(replace(spec, applied_time=0.0))})
    monkeypatch.setattr(DetectorClock, "get_present_tick", lambda _: None)
    monkeypatch.setattr(api, "_get_present_tick", lambda: present_tick - to_ticks(3600))
    api.apply_edit(lambda config: config.update(ring_depth_s=20))
    specs = AgentSpecs(SimpleNamespace(cluster_spec=read_table(api, SPEC)[0]), lambda _: None)
    specs.add_spec(returning_spec)
    assert specs.get_newest_spec().ring_depth_s == 20, "the earlier installation's configuration has won"
