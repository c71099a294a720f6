"""Reads and checkpoints while the store is older than the cluster."""

import pytest

from runctl.api.errors import OutcomeUnknownError, UnavailableError
from runctl.api.schemas.replicas import CheckpointRequest
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.etcd.shift_tables import COMMANDS
from runctl.model.ticks import MAX_TICK
from runctl.protocol.membership import HighWaterMarks
from tests.unit.api.test_checkpoints import place_replica
from tests.unit.api.test_store_backup import read_table, roll_back_store


def make_store_outdated(api):
    api.marks = HighWaterMarks(spec_generation=100)
    roll_back_store(api, api.store.take_snapshot())


def start_follower(api):
    """Return the replica's client, and the stored positions of its whole share."""
    replicas = [place_replica(api, index + 1, index=index) for index in range(api.spec.processes[0].replicas)]
    replica = replicas[0]
    for client in (*replicas, replica):
        unread = client.save_checkpoint(CheckpointRequest(live=True)).unread
    replica.failover_timeout_s = 0
    return replica, unread


@pytest.mark.parametrize(
    "path", ["/partitions", "/exclusions", "/locks", "/config", "/config/versions", "/processes/dqm-0/checkpoint"]
)
def test_older_store_answers_no_read(api, path):
    start_follower(api)
    client = api.create_client(failover_timeout_s=0)
    assert client.get(path, object) is not None
    make_store_outdated(api)
    with pytest.raises(UnavailableError, match="older than the cluster"):
        client.get(path, object)


@pytest.mark.parametrize("change", ["added_slot", "removed_slot"])
def test_older_store_takes_no_state_that_reflects_other_slots(api, change):
    replica, unread = start_follower(api)
    checkpoints = read_table(api, CHECKPOINTS)
    make_store_outdated(api)
    unread = unread | {99: [(50, MAX_TICK)]} if change == "added_slot" else {0: unread[0]}
    with pytest.raises((UnavailableError, OutcomeUnknownError), match="older than the cluster"):
        replica.save_checkpoint(CheckpointRequest(live=True, unread=unread, state='{"count":2}'))
    assert read_table(api, CHECKPOINTS) == checkpoints


def test_checkpoint_with_unchanged_slots_needs_no_verified_store(api):
    replica, unread = start_follower(api)
    make_store_outdated(api)
    unread = {slot: [(50, MAX_TICK)] for slot in unread}
    replica.save_checkpoint(CheckpointRequest(live=True, unread=unread, state='{"count":2}'))
    checkpoint = replica.save_checkpoint(CheckpointRequest(live=True))
    assert (checkpoint.unread, checkpoint.state) == (unread, '{"count":2}')


def test_older_store_abandons_no_request(api):
    client = api.create_client(failover_timeout_s=0)
    records = read_table(api, COMMANDS)
    make_store_outdated(api)
    with pytest.raises((UnavailableError, OutcomeUnknownError), match="older than the cluster"):
        client.abandon_request("forgotten")
    assert read_table(api, COMMANDS) == records
