"""Servers of an earlier installation return with a higher configuration generation."""

import gzip
import json

from runctl.agent.cache import FILE_NAME
from tests.cluster.store.test_older_store import repeat_until_accepted
from tests.support.progress import wait_for_capture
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
