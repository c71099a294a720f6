"""Followers whose slots differ from those of the API server's configuration."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from runctl.api.errors import NotFoundError
from runctl.api.schemas.base import API_PREFIX, TRY_NEXT_HEADER
from runctl.api.schemas.replicas import CheckpointRequest
from runctl.api_server import departed_slots
from runctl.api_server.routes import following
from runctl.followers.following import SavedBatch
from runctl.model.ticks import MAX_TICK
from tests.unit.api.test_checkpoints import place_replica


@pytest.fixture
def log_end_tick(monkeypatch):
    """The `saved_tick` of every removed slot's log."""

    async def fetch_layouts(_context, slots, _stream):
        return dict.fromkeys(slots, SimpleNamespace(saved_tick=100))

    monkeypatch.setattr(departed_slots, "fetch_layouts", fetch_layouts)
    return 100


def declare_partitions(config):
    config["partitions"] = [{"name": "east", "modules": ["m1"]}, {"name": "west", "modules": ["m2"]}]
    config["processes"][0] |= {"replicas": 1, "partition": "west"}


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize(("slot", "is_redirected"), [(1, False), (99, True)])
def test_follower_of_a_slot_that_the_server_lacks_tries_the_next_server(api, monkeypatch, is_live, slot, is_redirected):
    for name in ("_read_saved_blocks", "_read_live_blocks"):
        monkeypatch.setattr(following, name, AsyncMock(return_value=SavedBatch([], False)))
    body = {"unread": {0: [[0, 10]], slot: [[0, 10]]}, "live": is_live}
    response = api.create_http_client(api.expert_token).post(f"{API_PREFIX}/follow", json=body).raise_for_status()
    assert (TRY_NEXT_HEADER in response.headers) is is_redirected


@pytest.mark.parametrize("is_store_available", [True, False])
def test_share_is_that_of_the_running_version(api, is_store_available):
    api.apply_edit(declare_partitions)
    replica = place_replica(api, 1, replace(api.spec.processes[0], partition="east"))
    assert list(replica.save_checkpoint(CheckpointRequest()).unread) == [0, 1, 2, 3]
    api.store.is_available = is_store_available
    assert sorted(replica.get_slot_share().unread) == [0, 1, 2, 3]


def test_removed_slot_is_kept_while_no_controller_can_say_where_its_log_ends(api):
    replica = place_replica(api, 1)
    unread = replica.save_checkpoint(CheckpointRequest()).unread | {16: [(10, MAX_TICK)]}
    api.stop_controller()
    assert replica.save_checkpoint(CheckpointRequest(unread=unread, state="{}")).unread == unread


def test_follower_whose_slots_were_all_removed_keeps_the_unread_ones(api):
    api.stop_controller()
    request = CheckpointRequest(slots="16", unread={16: [(10, MAX_TICK)]}, state="{}")
    assert place_replica(api, 1).save_checkpoint(request).unread == request.unread


def test_checkpoint_at_the_end_of_the_last_removed_slot_is_stored(api, log_end_tick):
    replica = place_replica(api, 1)
    replica.save_checkpoint(CheckpointRequest(slots="16", unread={16: [(10, MAX_TICK)]}, state="{}"))
    request = CheckpointRequest(slots="16", unread={16: [(log_end_tick, MAX_TICK)]}, state='{"count":1}')
    replica.save_checkpoint(request)
    with pytest.raises(NotFoundError, match="none of slots 16 exists"):
        place_replica(api, 2).save_checkpoint(CheckpointRequest(slots="16"))
    checkpoint = api.client.get_checkpoint("dqm-0")
    assert (checkpoint.unread, checkpoint.state) == (request.unread, request.state)


@pytest.mark.parametrize("selection", [None, "0,1,17"])
def test_removed_slot_of_a_removed_replica_is_read_once_by_the_first_replica(api, log_end_tick, selection):
    def save_checkpoint(replica, unread):
        return replica.save_checkpoint(CheckpointRequest(slots=selection, unread=unread, state="{}")).unread

    api.apply_edit(lambda config: config["processes"][0].update(replicas=1))
    first_replica = place_replica(api, 1)
    share = save_checkpoint(first_replica, {})
    removed_position = {17: [(10, MAX_TICK)]}
    assert save_checkpoint(place_replica(api, 2, index=1), removed_position) == removed_position

    assert save_checkpoint(first_replica, share) == share | removed_position
    assert api.client.get_checkpoint("dqm-1").unread == {}
    for _ in range(2):
        save_checkpoint(first_replica, share | {17: [(log_end_tick, MAX_TICK)]})
    assert save_checkpoint(first_replica, share) == share


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize(("dropped_tick", "expected_tick"), [(100, 100), (5, 10)])
def test_slot_that_is_added_again_starts_neither_before_its_last_position_nor_before_a_lagging_slot(
    api, is_live, dropped_tick, expected_tick
):
    def save_checkpoint(slots, unread):
        return replica.save_checkpoint(CheckpointRequest(slots=slots, live=is_live, unread=unread, state="{}")).unread

    api.apply_edit(lambda config: config["processes"][0].update(replicas=1))
    replica, lagging = place_replica(api, 1), {1: [(10, MAX_TICK)]}
    save_checkpoint("0,1", lagging | {0: [(dropped_tick, MAX_TICK)]})
    for _ in range(2):
        assert save_checkpoint("1", lagging) == lagging
    assert save_checkpoint("0-2", lagging) == lagging | {0: [(expected_tick, MAX_TICK)], 2: [(10, MAX_TICK)]}


def test_slot_that_another_replica_has_dropped_is_added_again_at_its_last_position(api):
    def save_checkpoint(replica, slots, unread):
        return replica.save_checkpoint(CheckpointRequest(slots=slots, unread=unread, state="{}")).unread

    api.apply_edit(lambda config: config["processes"][0].update(replicas=2))
    first_replica, second_replica = place_replica(api, 1), place_replica(api, 2, index=1)
    lagging, dropped = {0: [(10, MAX_TICK)]}, {2: [(100, MAX_TICK)]}
    save_checkpoint(first_replica, "0,1", lagging)
    assert save_checkpoint(second_replica, "0,1", dropped).keys() == {1}
    assert save_checkpoint(first_replica, "0-2", lagging) == lagging | dropped


def test_live_follower_keeps_a_removed_slot_that_may_have_unread_data(api):
    replica = place_replica(api, 1)
    unread = replica.save_checkpoint(CheckpointRequest(live=True)).unread | {16: [(10, MAX_TICK)]}
    api.stop_controller()
    assert replica.save_checkpoint(CheckpointRequest(live=True, unread=unread, state="{}")).unread == unread


@pytest.mark.parametrize(("partition", "expected_count"), [("east", 4), (None, 16)])
def test_share_of_a_new_replica_is_that_of_its_version_without_etcd(api, partition, expected_count):
    api.apply_edit(declare_partitions)
    replica = place_replica(api, 1, replace(api.spec.processes[0], partition=partition))
    api.store.is_available = False
    assert sorted(replica.get_slot_share().unread) == list(range(expected_count))


def test_replica_whose_partition_was_renamed_keeps_its_slots_and_positions(api):
    def rename_partition(config):
        config["partitions"][1]["name"] = config["processes"][0]["partition"] = "north"

    api.apply_edit(declare_partitions)
    replica = place_replica(api, 1, replace(api.spec.processes[0], partition="west"))
    unread = {slot: [(10, MAX_TICK)] for slot in replica.save_checkpoint(CheckpointRequest()).unread}
    request = CheckpointRequest(unread=unread, state="{}")
    assert replica.save_checkpoint(request).unread == unread != {}
    api.apply_edit(rename_partition)
    assert replica.save_checkpoint(request).unread == unread
    assert replica.get_slot_share().unread.keys() == unread.keys()
