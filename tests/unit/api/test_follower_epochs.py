"""A follower's epochs through a real API server, whose reads show a duplicate's epoch and the log's in turn."""

import itertools
from unittest.mock import AsyncMock

import pytest

from runctl.api.schemas.replicas import FollowRequest
from runctl.api_server.routes import data, following
from runctl.followers.following import SavedBatch, SavedTickWatcher
from runctl.model.blocks import FRAGMENT_ROW, Block, decode_blocks, iterate_records
from runctl.model.chunks import Blob
from runctl.model.identifiers import Stream
from runctl.sdk import slot_follower
from tests.unit.api.test_checkpoints import place_replica


def build_block(tick, epoch):
    table = FRAGMENT_ROW.pack(tick, tick + 1, epoch, 0, 0, 0)
    return Block(0, Stream.REDUCED, tick, tick + 1, None, Blob(table), Blob(b""))


@pytest.fixture(autouse=True)
def patch_reads(monkeypatch):
    epochs = itertools.chain([4, 5, 4, 0], itertools.repeat(4))

    async def read_saved_blocks(_context, unread, _wait_s):
        tick = next(item.start_tick for item in unread if item.slot == 0)
        return SavedBatch([build_block(tick, next(epochs))], False)

    monkeypatch.setattr(following, "_read_saved_blocks", read_saved_blocks)
    monkeypatch.setattr(data, "_open_log", AsyncMock())
    monkeypatch.setattr(data, "_read_page", AsyncMock(return_value=[build_block(0, 4)]))
    monkeypatch.setattr(slot_follower, "CHECKPOINT_INTERVAL_S", 0)


def test_epochs_of_follow_slots_never_decrease_even_after_a_move(api):
    follower = slot_follower.SlotFollower(place_replica(api, 1))
    batches = iter(follower)
    assert [next(batches)[0][0].epoch for _ in range(5)] == [4, 5, 5, 0, 5]
    follower.state["is_finished"] = True
    next(batch for batch in batches if "is_finished" in api.client.get_checkpoint("dqm-0").state)
    assert next(iter(slot_follower.SlotFollower(place_replica(api, 2))))[0][0].epoch == 5


def test_http_follower_gets_no_epoch_below_its_last_one(api):
    [page] = decode_blocks(api.client.get_bytes("/slots/0/log", {"start_tick": 0, "min_epoch": 5}))
    [batch] = api.client.read_unread_ranges(FollowRequest(unread={0: [(0, 10)]}, epochs={0: 5}))
    assert [record.epoch for block in (page, batch) for record in iterate_records(block)] == [5, 5]


@pytest.mark.parametrize(
    ("parameters", "expected_epochs"),
    [({}, [0, 0]), ({"end_tick": 0, "wait_s": 0.01}, [0, 0]), ({"end_tick": 0}, [5, 4]), ({"min_epoch": 0}, [5, 4])],
)
def test_following_read_without_min_epoch_has_epoch_0(api, monkeypatch, parameters, expected_epochs):
    monkeypatch.setattr(data, "_read_page", AsyncMock(side_effect=[[build_block(0, 5)], [build_block(1, 4)]]))
    monkeypatch.setattr(SavedTickWatcher, "wait_for_data", AsyncMock())
    pages = b"".join(api.client.get_bytes("/slots/0/log", {"start_tick": tick, **parameters}) for tick in (0, 1))
    assert [record.epoch for block in decode_blocks(pages) for record in iterate_records(block)] == expected_epochs


def test_batches_have_epoch_0_for_a_slot_that_epochs_lacks(api):
    request = FollowRequest(unread={0: [(0, 10)]}, epochs={1: 5})
    blocks = [block for _ in range(3) for block in api.client.read_unread_ranges(request)]
    assert [record.epoch for block in blocks for record in iterate_records(block)] == [0, 0, 0]
