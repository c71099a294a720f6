"""A follower of saved data that first starts while the cluster clock is an hour ahead, through a real API server."""

import time
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from runctl.api.schemas.replicas import CheckpointRequest, RewindInfo
from runctl.api_server.routes import following
from runctl.etcd.keys import EVENTS
from runctl.etcd.replica_tables import RECOVERED_PROCESSES
from runctl.etcd.shift_tables import ALARMS
from runctl.etcd.store import Transaction
from runctl.followers.following import SavedBatch
from runctl.frontend.clock import DetectorClock
from runctl.model.events import Event
from runctl.model.followers import FirstStart, choose_unconfirmed_tick
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.sdk import clock_steps, slot_follower
from tests.support.waiting import wait_until
from tests.unit.api.test_checkpoints import place_replica
from tests.unit.api.test_follower_epochs import build_block
from tests.unit.api.test_store_backup import put_values, read_table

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


@pytest.mark.parametrize("index", [0, 1])
def test_follower_that_stays_down_until_the_wrong_time_moves_back(api, replica, monkeypatch, index):
    start_tick = replica.get_slot_share().present_tick
    call_with_wrong_clock(monkeypatch, lambda: replica.save_checkpoint(CheckpointRequest()))
    # Two hours pass on both clocks. Replica 1 takes its slots from the checkpoint of replica 0.
    get_true_tick = api._get_present_tick
    monkeypatch.setattr(DetectorClock, "get_present_tick", lambda _: api._get_present_tick())
    monkeypatch.setattr(DetectorClock, "get_confirmed_tick", lambda _: api._get_present_tick())
    monkeypatch.setattr(api, "_get_present_tick", lambda: get_true_tick() + 2 * ERROR_TICKS)
    unread = place_replica(api, 2, index=index).save_checkpoint(CheckpointRequest()).unread
    assert start_tick - to_ticks(11) < unread[index][0][0] < start_tick


@pytest.mark.parametrize("error_ticks", [0, ERROR_TICKS], ids=["right clock", "wrong clock"])
def test_disputed_first_position_is_withheld_until_the_clock_is_confirmed(api, replica, monkeypatch, error_ticks):
    start_tick = replica.get_slot_share().present_tick
    call_with_wrong_clock(monkeypatch, lambda: replica.save_checkpoint(CheckpointRequest()))
    get_true_tick = api._get_present_tick
    monkeypatch.setattr(DetectorClock, "get_confirmed_tick", lambda _: None)
    monkeypatch.setattr(DetectorClock, "get_present_tick", lambda _: api._get_present_tick() + error_ticks)
    monkeypatch.setattr(api, "_get_present_tick", lambda: get_true_tick() + 2 * ERROR_TICKS)
    replica = place_replica(api, 2)
    assert replica.save_checkpoint(CheckpointRequest()).unread == {}

    monkeypatch.setattr(DetectorClock, "get_confirmed_tick", lambda _: api._get_present_tick())
    unread = replica.save_checkpoint(CheckpointRequest(state="{}")).unread
    assert start_tick - to_ticks(11) < unread[0][0][0] < start_tick


def test_live_follower_that_advances_from_a_disputed_first_position_gets_the_earlier_ticks(api, replica, monkeypatch):
    start_tick, request = replica.get_slot_share().present_tick, CheckpointRequest(live=True)
    call_with_wrong_clock(monkeypatch, lambda: replica.save_checkpoint(request))
    get_true_tick = api._get_present_tick
    monkeypatch.setattr(DetectorClock, "get_confirmed_tick", lambda _: None)
    monkeypatch.setattr(DetectorClock, "get_present_tick", lambda _: api._get_present_tick())
    monkeypatch.setattr(api, "_get_present_tick", lambda: get_true_tick() + 2 * ERROR_TICKS)
    replica = place_replica(api, 2)
    first = replica.save_checkpoint(request).unread

    monkeypatch.setattr(DetectorClock, "get_confirmed_tick", lambda _: api._get_present_tick())
    reported = {slot: [(ranges[0][0] + 1, MAX_TICK)] for slot, ranges in first.items()}
    unread = replica.save_checkpoint(CheckpointRequest(live=True, unread=reported, state="{}")).unread
    assert unread[0][0][0] < start_tick, "the ticks before the wrong position are skipped"


def test_live_follower_moves_back_at_once_if_both_unconfirmed_clocks_dispute_its_position(replica, monkeypatch):
    start_tick, request = replica.get_slot_share().present_tick, CheckpointRequest(live=True)
    call_with_wrong_clock(monkeypatch, lambda: replica.save_checkpoint(request))
    monkeypatch.setattr(DetectorClock, "get_confirmed_tick", lambda _: None)
    assert start_tick - to_ticks(11) < replica.save_checkpoint(request).unread[0][0][0] < start_tick


def test_late_wall_clock_alone_does_not_move_a_live_follower_back(api, replica, monkeypatch):
    request, get_true_tick = CheckpointRequest(live=True), api._get_present_tick
    monkeypatch.setattr(DetectorClock, "get_confirmed_tick", lambda _: None)
    monkeypatch.setattr(DetectorClock, "get_present_tick", lambda _: get_true_tick())
    monkeypatch.setattr(api, "_get_present_tick", lambda: get_true_tick() - ERROR_TICKS)
    start_tick = get_true_tick()
    first = replica.save_checkpoint(request).unread
    assert first[0][0][0] > start_tick - to_ticks(11)
    assert replica.save_checkpoint(request).unread == first
    first_start = FirstStart(first[0][0][0], datetime.now(UTC))
    assert choose_unconfirmed_tick(first_start, None, start_tick - ERROR_TICKS) is None


def test_live_follower_that_restarts_under_the_wrong_clock_rewinds_to_its_first_start(api, replica, monkeypatch):
    start_tick, get_true_tick = replica.get_slot_share().present_tick, api._get_present_tick
    call_with_wrong_clock(monkeypatch, lambda: replica.save_checkpoint(CheckpointRequest(live=True)))
    # The follower is down for longer than the depth of a ring.
    monkeypatch.setattr(api, "_get_present_tick", lambda: get_true_tick() + to_ticks(600))
    monkeypatch.setattr(DetectorClock, "get_present_tick", lambda _: api._get_present_tick())
    follower = call_with_wrong_clock(monkeypatch, lambda: slot_follower.SlotFollower(replica, live=True))
    monkeypatch.setattr(clock_steps, "CHECK_INTERVAL_S", 0)
    follower._follow_clock_step()
    assert start_tick - to_ticks(60) < follower._unread[0][0][0] < start_tick


def test_undisputed_first_position_needs_no_confirmed_clock(replica, monkeypatch):
    monkeypatch.setattr(DetectorClock, "get_confirmed_tick", lambda _: None)
    assert replica.save_checkpoint(CheckpointRequest()).unread.keys() == {0, 12}


def test_first_position_stays_while_the_clocks_agree(replica):
    first = replica.save_checkpoint(CheckpointRequest()).unread
    assert replica.save_checkpoint(CheckpointRequest(unread=first, state="{}")).unread == first


@pytest.mark.parametrize("is_recovered", [False, True])
def test_first_start_after_a_recovery_has_one_unknown_gap_and_an_alarm(api, replica, monkeypatch, is_recovered):
    async def read_saved_blocks(_context, unread, _wait_s):
        return SavedBatch([replace(build_block(unread[0].start_tick, 1), slot=unread[0].slot)], False)

    monkeypatch.setattr(following, "_read_saved_blocks", read_saved_blocks)
    monkeypatch.setattr(slot_follower, "CHECKPOINT_INTERVAL_S", 0)
    if is_recovered:
        puts = {RECOVERED_PROCESSES.build_key("dqm"): RECOVERED_PROCESSES.encode(True)}
        api.run_coroutine(api.store.commit(Transaction({}, puts)))
    # The first program ends before it has processed anything.
    first_tick = replica.save_checkpoint(CheckpointRequest()).unread[0][0][0]
    alarm_keys = [alarm.key for alarm in api.client.list_alarms()]
    assert alarm_keys == is_recovered * ["checkpoint_lost/dqm"]

    for index, slots in enumerate([(0, 12), (1, 13)]):
        follower = slot_follower.SlotFollower(place_replica(api, 2 + index, index=index))
        follower.state["is_started"] = True
        batches = iter(follower)
        expected_batch = {slot: [Gap(0, first_tick, GapReason.UNKNOWN)] for slot in slots}
        assert (next(batches) == expected_batch) is is_recovered
        next(batch for batch in batches if "is_started" in api.client.get_checkpoint(f"dqm-{index}").state)
    assert place_replica(api, 4).save_checkpoint(CheckpointRequest()).unknown_slots == []


def test_rewind_stays_in_the_checkpoint_and_goes_with_its_slot(api):
    api.apply_edit(lambda config: config["processes"][0].update(replicas=1))
    rewinds = {1: RewindInfo(start_tick=10, end_tick=900, start_time=5.0)}
    request = CheckpointRequest(live=True, unread={1: [(20, MAX_TICK)]}, rewinds=rewinds, state="{}")
    place_replica(api, 1).save_checkpoint(request)
    assert place_replica(api, 2).save_checkpoint(CheckpointRequest(live=True)).rewinds == rewinds
    api.apply_edit(lambda config: config["processes"][0].update(replicas=2))
    replica = place_replica(api, 3, index=1)
    assert replica.save_checkpoint(CheckpointRequest(live=True)).rewinds == rewinds
    assert replica.save_checkpoint(request.model_copy(update={"rewinds": {}})).rewinds == {}


@pytest.mark.parametrize("is_started_before_backup", [False, True])
def test_restore_names_a_follower_that_began_anew_before_it(api, replica, tmp_path, is_started_before_backup):
    event_key = EVENTS.build_key(1, "x")
    put_values(api, {event_key: EVENTS.encode(Event(time=1.0, kind="test", actor="test", message="lost"))})
    if is_started_before_backup:
        replica.save_checkpoint(CheckpointRequest())
    api.client.back_up_store(tmp_path / "backup.json.gz")
    api.run_coroutine(api.store.commit(Transaction({}, {}, [event_key])))
    time.sleep(0.05)
    replica.save_checkpoint(CheckpointRequest())
    api.client.restore_store(tmp_path / "backup.json.gz")
    expected = [] if is_started_before_backup else ["checkpoint_lost/dqm"]
    assert [alarm.condition.key for alarm in read_table(api, ALARMS)] == expected
