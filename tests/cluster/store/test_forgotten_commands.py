"""etcd and the controllers go back to before commands that change no run state."""

import gzip
import json

import pytest

from runctl.agent.cache import FILE_NAME
from runctl.api.errors import RequestExpiredError
from runctl.model.history import join_request_id
from runctl.model.identifiers import NodeKind
from runctl.model.leases import SKIPPED_EPOCH_COUNT
from tests.cluster.store.test_older_store import read_epochs, repeat_until_accepted, wait_for_recovery
from tests.support.waiting import wait_until


def read_cached_position(cluster, server):
    record = json.loads(gzip.decompress((cluster.get_server_directory(server) / FILE_NAME).read_bytes()))
    return "history-{}.{}".format(*record["marks"]["history_position"])


def test_forgotten_note_starts_a_recovery_and_is_not_added_again(start_cluster):
    cluster = start_cluster(overrides={"processes": []})
    client, epochs = cluster.client, read_epochs(cluster)
    kinds = NodeKind.ETCD, NodeKind.CONTROLLER
    servers = [f"server/{server.name}" for server in cluster.spec.servers if set(kinds) & set(server.roles)]
    cluster.inject_fault("snapshot-disk", *servers)
    request_id = join_request_id("note", client.get_status().history_position)
    client.add_note("forgotten", request_id=request_id)
    position = client.get_status().history_position
    wait_until(lambda: read_cached_position(cluster, "r4-s3") == position)

    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("rollback-disk", *servers)
    cluster.restore("all")
    wait_for_recovery(cluster, {slot: epoch + SKIPPED_EPOCH_COUNT // 10 for slot, epoch in epochs.items()})
    with pytest.raises(RequestExpiredError):
        client.add_note("forgotten", request_id=request_id)
    note = repeat_until_accepted(lambda: client.add_note("new"))
    assert client.list_notes() == [note]
    assert [event.kind for event in client.list_events()].count("store_older") == 1
