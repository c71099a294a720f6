"""A follower's state and position across restarts, with a client that stands for the API."""

import threading
import time
from collections import Counter, OrderedDict, defaultdict

import pytest

from runctl.api.schemas.replicas import CheckpointInfo, SlotShare
from runctl.model.blocks import SavedFragment, build_gap_block
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK
from runctl.sdk import slot_follower
from runctl.sdk.slot_follower import SlotFollower

SLOT = 5
PRESENT_TICK = 1000


class FakeClient:
    """Each batch is the record of the oldest unread tick."""

    def __init__(self, state="{}", start_tick=0):
        self.checkpoint = CheckpointInfo(unread={SLOT: [(start_tick, MAX_TICK)]}, state=state)
        self.store_available = threading.Event()
        self.store_available.set()

    def save_checkpoint(self, request):
        self.store_available.wait()
        if request.state:
            self.checkpoint = CheckpointInfo(unread=request.unread, state=request.state)
        return self.checkpoint.model_copy(deep=True)

    def get_slot_share(self, _slots):
        return SlotShare(unread={SLOT: [(PRESENT_TICK, MAX_TICK)]}, state="{}", present_tick=None, grid_ticks=1)

    def read_unread_ranges(self, request):
        time.sleep(0)
        tick = request.unread[SLOT][0][0]
        return [build_gap_block(SLOT, Stream.REDUCED, Gap(tick, tick + 1, GapReason.NOT_REQUESTED))]


@pytest.fixture(autouse=True)
def save_after_every_batch(monkeypatch):
    monkeypatch.setattr(slot_follower, "CHECKPOINT_INTERVAL_S", 0)


@pytest.mark.parametrize(
    "state",
    [
        {SLOT: 1, str(SLOT): 2},
        {"ticks": {SLOT: (1, 2**62)}, "flags": {None: True, 1.5: [], (1, "raw"): b"\xff"}},
        {"seen": {1, 2}, "counts": Counter({SLOT: 3}), "pair": frozenset({4})},
        {"$tuple": [1]},
        {"sizes": defaultdict(list, {SLOT: [1]}), "recent": OrderedDict({2: 0, 1: {"$ref": 0}})},
    ],
)
def test_state_returns_as_it_was_stored(state):
    client = FakeClient()
    follower = SlotFollower(client)
    follower.state.update(state)
    next(batch for batch in follower if client.checkpoint.state != "{}")
    assert repr(SlotFollower(client).state) == repr(state)


def test_container_that_is_stored_twice_returns_as_one():
    client = FakeClient()
    follower = SlotFollower(client)
    latest = {"hit_ticks": [7]}
    follower.state.update(seen={1}, history=[([], {SLOT: []}), latest], latest=latest, ticks=(latest["hit_ticks"],))
    next(batch for batch in follower if client.checkpoint.state != "{}")
    state = SlotFollower(client).state
    assert state == follower.state
    assert state["latest"] is state["history"][1]
    assert state["ticks"][0] is state["latest"]["hit_ticks"]


@pytest.mark.parametrize(
    ("value", "cause"),
    [
        (defaultdict(lambda: 1), "default_factory"),
        (object(), "type object"),
        (GapReason.RING_OVERRUN, "type GapReason"),
        (SavedFragment(0, 1, 0, b""), "type SavedFragment"),
        ([0] * 10**5, "limit"),
    ],
)
def test_state_that_cannot_be_restored_is_refused_before_the_next_batch(value, cause, monkeypatch):
    monkeypatch.setattr(slot_follower, "CHECKPOINT_INTERVAL_S", 30)
    follower = SlotFollower(FakeClient())
    batches = iter(follower)
    next(batches)
    follower.state["value"] = value
    with pytest.raises(ValueError, match=cause):
        next(batches)


@pytest.mark.parametrize(("stored_state", "stored_tick"), [("{}", 0), ('{"ticks":[0,1]}', 2)])
def test_start_without_the_checkpoint_still_counts_each_record_once(stored_state, stored_tick):
    client = FakeClient(stored_state, stored_tick)
    client.store_available.clear()
    follower = SlotFollower(client, live=True, require_checkpoint=False)
    state, batches = follower.state, iter(follower)
    state["ticks"] = [next(batches)[SLOT][0].start_tick]
    assert state["ticks"] == [PRESENT_TICK]

    client.store_available.set()
    while len(state["ticks"]) <= max(PRESENT_TICK + 10, *state["ticks"]):
        [record] = next(batches)[SLOT]
        state["ticks"].append(record.start_tick)
    assert sorted(state["ticks"]) == list(range(len(state["ticks"])))


def test_slot_that_leaves_the_share_and_returns_repeats_no_record():
    class RescaledClient(FakeClient):
        """Every third reply lacks the slot, whose position the store keeps meanwhile."""

        save_count = 0

        def save_checkpoint(self, request):
            self.checkpoint.unread.update(request.unread)
            self.save_count += 1
            time.sleep(0.005)
            return CheckpointInfo(unread=dict(self.checkpoint.unread) if self.save_count % 3 else {}, state="{}")

        def read_unread_ranges(self, request):
            return super().read_unread_ranges(request) if request.unread else []

    client = RescaledClient()
    for index, batch in enumerate(SlotFollower(client)):
        assert batch[SLOT][0].start_tick == index
        if client.save_count > 20:
            break
