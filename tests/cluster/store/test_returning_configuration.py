"""Servers of an earlier installation return with a higher configuration generation."""

import gzip
import json

import pytest

from runctl.agent.cache import FILE_NAME
from runctl.api.errors import CommandRefusedError
from runctl.model.control import UNKNOWN_GENERATION
from runctl.model.ticks import to_ticks
from runctl.runs.change import MAX_CLOCK_LEAD_S
from tests.cluster.store.test_archive_recovery import wait_for_archive_recovery, wait_until_trimmed
from tests.cluster.store.test_history_after_recovery import take_run_and_dump
from tests.cluster.store.test_older_store import repeat_until_accepted
from tests.support.cli import run_cli_json
from tests.support.progress import sleep_until_tick, wait_for_capture
from tests.support.run_checks import send_numbered_alert, wait_for_dump, wait_for_run
from tests.support.waiting import wait_until


def apply_dump_duration(cluster, duration_s):
    config = cluster.read_config()
    config["dump"]["duration_s"] = duration_s
    return repeat_until_accepted(lambda: cluster.client.apply_config(json.dumps(config))).generation


def read_cached_generation(cluster, server):
    return json.loads(gzip.decompress((cluster.get_server_directory(server) / FILE_NAME).read_bytes()))["generation"]


def test_configuration_of_a_new_installation_replaces_a_higher_generation_of_the_old_one(start_cluster, tmp_path):
    cluster = start_cluster(overrides={"processes": [], "dump.duration_s": 10})
    client, backup_path = cluster.client, tmp_path / "backup"
    client.back_up_store(backup_path)
    old_generation = max(apply_dump_duration(cluster, duration_s) for duration_s in (11, 12, 13))
    wait_until(lambda: read_cached_generation(cluster, "surface-s1") == old_generation)
    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("wipe-disk", "site/underground")
    cluster.restore("site/underground")
    repeat_until_accepted(lambda: client.restore_store(backup_path))
    assert apply_dump_duration(cluster, 7) < old_generation
    text = client.get_config().text
    run = repeat_until_accepted(client.start_run)
    wait_for_capture(cluster)

    cluster.restore("site/surface")
    wait_until(lambda: client.get_status().generation >= old_generation, 60)
    cluster.wait_until_healthy()
    assert repeat_until_accepted(lambda: client.apply_config(text, dry_run=True)).changes == []
    config = client.get_config()
    assert config.text == text
    wait_until(lambda: read_cached_generation(cluster, "surface-s1") == config.generation)
    assert client.get_run(run.number).state == "running"


def test_restored_configuration_keeps_its_slots_and_storage_when_a_later_generation_returns(start_cluster, tmp_path):
    cluster = start_cluster(overrides={"processes": [], "dump.duration_s": 15})
    client, backup_path, text = cluster.client, tmp_path / "backup", cluster.client.get_config().text
    client.back_up_store(backup_path)
    client.drain_server("r4-s1")
    wait_until(lambda: client.get_drain("r4-s1").state == "drained", 60)
    config = cluster.read_config()
    config["sites"][0]["racks"][3]["servers"][0]["roles"] = []
    config["modules"][1]["frontends"][0]["slots"] = "12-19"
    old_generation = client.apply_config(json.dumps(config)).generation
    wait_until(lambda: read_cached_generation(cluster, "surface-s1") == old_generation)
    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("wipe-disk", "site/underground")
    cluster.restore("site/underground")
    repeat_until_accepted(lambda: client.restore_store(backup_path))
    repeat_until_accepted(client.start_run)
    wait_for_capture(cluster)
    alert = send_numbered_alert(client)

    cluster.restore("site/surface")
    wait_until(lambda: client.get_status().generation >= old_generation, 60)
    cluster.wait_until_healthy()
    assert len(client.list_slots()) == 24
    assert "r4-s1" in {disk.server for disk in client.list_storage()}
    assert "configuration_merged" in list_condition_keys(client)
    assert wait_for_dump(cluster, alert.number).state == "complete"
    assert run_cli_json(cluster, "verify", "--dump", alert.number)["ok"]
    client.apply_config(text)
    wait_until(lambda: "configuration_merged" not in list_condition_keys(client))


def list_condition_keys(client):
    return [condition.key for condition in client.get_status().conditions]


def test_run_and_dump_of_the_old_installation_get_free_numbers_and_stay_readable(start_cluster):
    cluster = start_cluster(overrides={"processes": [], "dump.duration_s": 2})
    client = cluster.client
    old_generation = apply_dump_duration(cluster, 3)
    old_run, old_dump = take_run_and_dump(cluster, is_complete=True)
    wait_until_trimmed(cluster, old_dump.stop_tick, dump_number=old_dump.number)
    wait_until_trimmed(cluster, old_run.stop_tick, run_number=old_run.number)
    for _ in range(20):
        client.mute_source("admin", "raises the version")
        client.unmute_source("admin")
    text = client.get_config().text
    sleep_until_tick(cluster, old_run.start_tick + to_ticks(MAX_CLOCK_LEAD_S))
    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("wipe-disk", "site/underground")
    cluster.restore("site/underground")
    repeat_until_accepted(lambda: client.apply_config(text))
    assert apply_dump_duration(cluster, 2) == old_generation
    new_run = repeat_until_accepted(client.start_run)
    new_dump = wait_for_dump(cluster, send_numbered_alert(client).number)
    assert (new_run.number, new_dump.number) == (old_run.number, old_dump.number)

    cluster.restore("site/surface")
    wait_until(lambda: len(repeat_until_accepted(client.list_runs)) == 2, 60)
    assert repeat_until_accepted(client.stop_run).number == new_run.number
    wait_for_archive_recovery(cluster)
    runs, dumps = client.list_runs(), client.list_dumps()
    assert [(run.start_tick, run.state) for run in runs] == [
        (new_run.start_tick, "stopped"),
        (old_run.start_tick, "stopped"),
    ]
    assert [dump.start_tick for dump in dumps] == [new_dump.start_tick, old_dump.start_tick]
    assert [client.get_run(run.number).config_generation for run in runs] == [old_generation, UNKNOWN_GENERATION]
    for option, record in (("--run", runs[1]), ("--dump", dumps[1])):
        assert run_cli_json(cluster, "verify", option, record.number)["verdict"] == "intact"


def test_returning_storage_node_with_unarchived_data_stays_although_the_new_file_lacks_it(start_cluster):
    cluster = start_cluster(overrides={"processes": []})
    client, config = cluster.client, cluster.read_config()
    old_generation = apply_dump_duration(cluster, 3)
    cluster.inject_fault("power-loss", "site/surface")
    client.start_run()
    wait_for_capture(cluster)
    wait_for_run(cluster, client.stop_run().number)
    wait_until(lambda: read_cached_generation(cluster, "r4-s1") == old_generation)
    cluster.inject_fault("power-loss", "all")
    others = [f"server/{name}" for name in cluster.spec.servers_by_name if name != "r4-s1"]
    cluster.inject_fault("wipe-disk", *others)
    cluster.restore(*others)
    config["sites"][0]["racks"][3]["servers"][0]["roles"] = []
    assert repeat_until_accepted(lambda: client.apply_config(json.dumps(config))).generation < old_generation

    cluster.restore("server/r4-s1")
    wait_until(lambda: client.get_status().generation >= old_generation, 60)
    wait_until(lambda: "configuration_merged" in list_condition_keys(client))
    with pytest.raises(CommandRefusedError, match="storage-r4-s1 may hold data"):
        client.apply_config(json.dumps(config))
