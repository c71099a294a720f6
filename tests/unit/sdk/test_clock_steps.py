"""A live follower while the detector clock steps. Each read takes a second, and each record covers one."""

from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from runctl.api.schemas.replicas import CheckpointInfo
from runctl.model.blocks import build_gap_block
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK, TICKS_PER_SECOND, clip_ranges, to_ticks
from runctl.sdk import slot_follower

START_S = 10_000


class SteppingClient:
    def __init__(self, offset_s):
        """The detector clock is wrong by `offset_s` from time 10 until time 50."""
        self._offset_s, self.clock = offset_s, SimpleNamespace(time=0)

    def get_present_tick(self):
        return to_ticks(START_S + self.clock.time + (self._offset_s if 10 <= self.clock.time < 50 else 0))

    def save_checkpoint(self, _request):
        return CheckpointInfo(unread={0: [(to_ticks(START_S), MAX_TICK)]}, state="{}")

    def get_slot_share(self, _slots):
        unread = {0: [(self.get_present_tick() - to_ticks(10), MAX_TICK)]}
        return SimpleNamespace(unread=unread, present_tick=self.get_present_tick(), grid_ticks=TICKS_PER_SECOND)

    def read_unread_ranges(self, request):
        self.clock.time += 1
        return [
            build_gap_block(0, Stream.REDUCED, Gap(tick, tick + TICKS_PER_SECOND, GapReason.NOT_REQUESTED))
            for start_tick, end_tick in clip_ranges(request.unread[0], 0, self.get_present_tick())
            for tick in range(start_tick, end_tick, TICKS_PER_SECOND)
        ]


def patch_clocks(monkeypatch, client, boot_time=0):
    clocks = SimpleNamespace(monotonic=lambda: client.clock.time - boot_time, time=lambda: 1.8e9 + client.clock.time)
    monkeypatch.setattr(slot_follower, "time", clocks)


def list_deliveries(monkeypatch, offset_s):
    """Return the time of delivery and the second since START_S of each record."""
    client, deliveries = SteppingClient(offset_s), []
    patch_clocks(monkeypatch, client)
    for batch in slot_follower.SlotFollower(client, live=True):
        if client.clock.time > 70:
            break
        deliveries += [(client.clock.time, record.start_tick // TICKS_PER_SECOND - START_S) for record in batch[0]]
    return deliveries


def test_follower_returns_to_the_present_when_a_clock_that_was_ahead_is_corrected(monkeypatch):
    deliveries = [(time, second) for time, second in list_deliveries(monkeypatch, 3600) if time >= 50]
    assert [second for _, second in deliveries] == list(range(49, 70))
    assert max(time - second for time, second in deliveries) <= 2


def test_correction_of_a_clock_that_was_behind_repeats_no_record(monkeypatch):
    deliveries = list_deliveries(monkeypatch, -3600)
    assert [second for time, second in deliveries if 10 <= time < 50] == list(range(9 - 3600, 49 - 3600))
    assert [second for time, second in deliveries if not 10 <= time < 50] == list(range(70))


class StoringClient(SteppingClient):
    checkpoint = CheckpointInfo(unread={0: [(to_ticks(START_S), MAX_TICK)]}, state="{}")

    def save_checkpoint(self, request):
        if request.state:
            self.checkpoint = CheckpointInfo.model_validate_json(request.model_dump_json())
        return self.checkpoint.model_copy(deep=True)


@pytest.mark.parametrize("restart_time", [30, 60, 8000])
def test_restart_between_two_steps_repeats_no_record(monkeypatch, restart_time):
    def save_at_once(_follower, request):
        future = Future()
        future.set_result(client.save_checkpoint(request))
        return future

    client = StoringClient(-3600)
    monkeypatch.setattr(slot_follower.SlotFollower, "_start_save", save_at_once)
    patch_clocks(monkeypatch, client)
    next(batch for batch in slot_follower.SlotFollower(client, live=True) if client.clock.time >= 30)
    # The replica moves to a server with another monotonic clock.
    client.clock.time = restart_time
    patch_clocks(monkeypatch, client, boot_time=25)
    seconds = []
    for batch in slot_follower.SlotFollower(client, live=True):
        seconds += [record.start_tick // TICKS_PER_SECOND - START_S for record in batch[0]]
        if client.clock.time >= restart_time + 30:
            break
    # Seconds 0 to 8 were delivered before the first step, and the clock showed those below -3550 between the steps.
    assert [second for second in seconds if second >= -3550] == list(range(9, restart_time + 30))
