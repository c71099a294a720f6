"""A follower of saved data that first starts while the cluster clock is an hour ahead, through a real API server."""

import time

import pytest

from runctl.api.schemas.replicas import CheckpointRequest
from runctl.api_server.routes import following
from runctl.archive.following import SavedBatch
from runctl.frontend.clock import DetectorClock
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.sdk import slot_follower
from tests.support.waiting import wait_until
from tests.unit.api.test_checkpoints import place_replica
from tests.unit.api.test_follower_epochs import build_block

ERROR_TICKS = to_ticks(3600)


@pytest.fixture
def replica(api):
    client = place_replica(api, 1)
    wait_until(lambda: client.get_slot_share().present_tick)
    return client


def call_with_wrong_clock(monkeypatch, function):
    get_present_tick = DetectorClock.get_present_tick
    with monkeypatch.context() as patch:
        patch.setattr(DetectorClock, "get_present_tick", lambda clock: get_present_tick(clock) + ERROR_TICKS)
        return function()


def test_running_follower_gets_the_data_since_its_start(replica, monkeypatch):
    start_tick, deadline = replica.get_slot_share().present_tick, time.monotonic() + 20

    async def read_saved_blocks(_context, unread, _wait_s):
        assert time.monotonic() < deadline
        is_due = min(item.start_tick for item in unread if item.slot == 0) <= start_tick
        return SavedBatch([build_block(start_tick, 1)] if is_due else [], False)

    monkeypatch.setattr(following, "_read_saved_blocks", read_saved_blocks)
    follower = call_with_wrong_clock(monkeypatch, lambda: slot_follower.SlotFollower(replica))
    assert [record.start_tick for record in next(iter(follower))[0]] == [start_tick]


def test_only_slots_that_have_delivered_nothing_move_back(replica, monkeypatch):
    start_tick = replica.get_slot_share().present_tick
    first = call_with_wrong_clock(monkeypatch, lambda: replica.save_checkpoint(CheckpointRequest())).unread
    reported = first | {0: [(first[0][0][0] + 1, MAX_TICK)]}
    # The repetition stands for a lost reply.
    for _ in range(2):
        unread = replica.save_checkpoint(CheckpointRequest(unread=reported, state="{}")).unread
        assert unread[0] == reported[0]
        assert start_tick - to_ticks(11) < unread[12][0][0] < start_tick
