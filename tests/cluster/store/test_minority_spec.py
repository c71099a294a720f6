"""etcd is lost while the only server whose agent has the applied configuration is down."""

import gzip
import json

import pytest

from runctl.agent.cache import FILE_NAME
from runctl.model.identifiers import NodeKind
from runctl.sim.documents import format_document
from runctl.sim.faults import list_process_targets
from tests.cluster.store.test_older_store import repeat_until_accepted
from tests.support.cli import run_cli
from tests.support.waiting import wait_until

HOLDER = "r4-s1"


@pytest.mark.parametrize("does_holder_return", [True, False])
def test_recovery_waits_for_the_holder_or_the_operator(start_cluster, does_holder_return):
    cluster = start_cluster(overrides={"processes": []})
    client, other_servers = cluster.client, cluster.spec.servers_by_name.keys() - {HOLDER}
    cache_path = cluster.get_server_directory(HOLDER) / FILE_NAME
    cluster.inject_fault("pause", *(f"process/agent-{server}" for server in other_servers))
    client.apply_config(format_document(cluster.read_config() | {"run_types": [{"name": "added"}]}))
    wait_until(lambda: json.loads(gzip.decompress(cache_path.read_bytes()))["generation"] == 2)

    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("wipe-disk", *list_process_targets(cluster.spec, NodeKind.ETCD))
    cluster.restore(*(f"server/{server}" for server in other_servers))
    wait_until(lambda: any(f"servers {HOLDER}, because" in item.remedy for item in client.get_status().conditions), 60)
    assert f"configuration: {HOLDER}" in run_cli(cluster, "store", "recover", "r4-s2", expected_code=1).stderr
    if does_holder_return:
        cluster.restore(f"server/{HOLDER}")
    else:
        run_cli(cluster, "store", "recover", HOLDER)
    [version] = repeat_until_accepted(client.list_config_versions)
    assert version.generation == (2 if does_holder_return else 3)
    if does_holder_return:
        wait_until(lambda: [run_type.name for run_type in client.list_run_types()] == ["added"])
