"""Reads and checkpoints while the store is older than the cluster."""

import pytest

from runctl.api.errors import OutcomeUnknownError, UnavailableError
from runctl.api.schemas.replicas import CheckpointRequest
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.etcd.shift_tables import COMMANDS
from runctl.model.control import ControlRecord, PartitionRecord, PartitionState
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MAX_TICK
from runctl.protocol.membership import HighWaterMarks
from runctl.runs.tables import CONTROL
from tests.support import api_server
from tests.support.waiting import wait_until
from tests.unit.api.test_checkpoints import place_replica
from tests.unit.api.test_store_backup import put_values, read_table, roll_back_store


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


@pytest.mark.parametrize("is_controller_up", [False, True])
@pytest.mark.parametrize("is_server_restarted", [False, True])
def test_status_does_not_show_the_run_state_of_an_older_store(api, is_controller_up, is_server_restarted):
    def put_partition(version, **fields):
        control = ControlRecord(schedule_version=version, partitions={"main": PartitionRecord(**fields)})
        put_values(api, {CONTROL.prefix: CONTROL.encode(control)})

    def read_state(client):
        return client.get_status().partitions[0].state

    put_partition(1, state=PartitionState.RUNNING, run_number=1)
    assert read_state(api.client) == "running"
    snapshot = api.store.take_snapshot()
    put_partition(2, state=PartitionState.CONFIGURED)
    assert read_state(api.client) == "configured"
    api.marks = HighWaterMarks(schedule_version=2)
    if not is_controller_up:
        api.stop_controller()
    roll_back_store(api, snapshot)
    client = api.create_client(endpoints=[api.start_server("second")]) if is_server_restarted else api.client
    assert read_state(client) == "unknown"
    assert client.get_status().is_dump_in_progress() is None

    put_partition(3, state=PartitionState.CONFIGURED)
    if not is_controller_up:
        api.start_controller()
    wait_until(lambda: read_state(client) == "configured")


@pytest.mark.parametrize(
    ("agent_version", "agent_count", "expected_state"),
    [
        pytest.param(2, 2, "unknown", id="the agents know a stop"),
        pytest.param(1, 1, "unknown", id="most agents are silent"),
        pytest.param(1, 2, "running", id="the agents confirm the store"),
    ],
)
def test_status_asks_the_agents_about_a_store_that_no_controller_confirms(
    api, monkeypatch, agent_version, agent_count, expected_state
):
    partitions = {"main": PartitionRecord(state=PartitionState.RUNNING, run_number=1)}
    put_values(api, {CONTROL.prefix: CONTROL.encode(ControlRecord(schedule_version=1, partitions=partitions))})
    assert api.client.get_status().partitions[0].state == "running"
    agent_addresses = [agent.address for agent in api.spec.list_nodes(NodeKind.AGENT)]
    monkeypatch.setattr(api_server, "SCRIPTED_ADDRESSES", agent_addresses[:agent_count])
    api.stop_controller()
    api.start_controller()
    wait_until(lambda: api.client.get_status().active_controller is None)
    # This server's mirror has never had version 2.
    api.marks = HighWaterMarks(schedule_version=agent_version)
    roll_back_store(api, api.store.take_snapshot())
    if expected_state == "running":
        wait_until(lambda: api.client.get_status().partitions[0].state == expected_state)
    assert [api.client.get_status().partitions[0].state for _ in range(3)] == 3 * [expected_state]
