"""Checkpoints through a real API server, and the handover of slots between replicas."""

import itertools

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from runctl.api.errors import (
    BadInputError,
    CommandRefusedError,
    NotFoundError,
    OutcomeUnknownError,
    UnauthenticatedError,
)
from runctl.api.schemas.replicas import CheckpointInfo, CheckpointRequest
from runctl.etcd.keys import SPEC
from runctl.etcd.process_tables import REPLICA_EPOCH, REPLICAS, ROLLOUTS
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.etcd.store import Transaction
from runctl.model.followers import Checkpoint, assign_slots, redistribute_slots
from runctl.model.identifiers import Stream
from runctl.model.processes import ReplicaRecord, RolloutRecord
from runctl.model.ticks import MAX_TICK
from runctl.node.credentials import CLUSTER_KEY_FILE, read_keys
from runctl.node.replica_tokens import build_replica_claims, sign_replica_token

POSITION = {0: [(5, 10), (20, MAX_TICK)], 12: [(30, MAX_TICK)]}


def build_replica(api, epoch, process=None, index=0):
    return ReplicaRecord(process=process or api.spec.processes[0], index=index, server="s1", epoch=epoch)


def build_placement(api, epoch, process=None, index=0):
    record = build_replica(api, epoch, process, index)
    return Transaction({}, {REPLICAS.build_key(record.name): REPLICAS.encode(record)})


def place_replica(api, epoch, process=None, index=0):
    api.run_coroutine(api.store.commit(build_placement(api, epoch, process, index)))
    key = read_keys(api.credentials_directory / CLUSTER_KEY_FILE)[0]
    return api.create_client(sign_replica_token(key, build_replica_claims(build_replica(api, epoch, process, index))))


def test_epoch_that_is_replaced_after_its_authentication_cannot_write(api, monkeypatch):
    stale, commit = place_replica(api, 1), api.store.commit
    stale.save_checkpoint(CheckpointRequest(unread=POSITION, state='{"count":1}'))

    async def commit_after_replacement(transaction):
        await commit(build_placement(api, 2))
        return await commit(transaction)

    with monkeypatch.context() as patch, pytest.raises(UnauthenticatedError, match="epoch=1"):
        patch.setattr(api.store, "commit", commit_after_replacement)
        stale.save_checkpoint(CheckpointRequest(unread={0: [(99, MAX_TICK)]}, state='{"count":2}'))
    checkpoint = place_replica(api, 2).save_checkpoint(CheckpointRequest())
    assert (checkpoint.unread, checkpoint.state) == (POSITION, '{"count":1}')


@pytest.mark.parametrize(
    ("stored_epoch", "removed_epoch", "has_spec", "is_stale"),
    [
        (None, None, False, False),
        (4, None, True, False),
        (None, 4, True, False),
        (None, 5, True, True),
        (None, None, True, False),
    ],
    ids=["wiped", "rolled_back", "before_placement", "removed", "before_any_process"],
)
def test_replica_is_refused_only_by_a_store_that_has_had_its_epoch(
    api, stored_epoch, removed_epoch, has_spec, is_stale
):
    replica = place_replica(api, 5)
    replica.failover_timeout_s = 0
    puts = {REPLICA_EPOCH.prefix: REPLICA_EPOCH.encode(removed_epoch)} if removed_epoch else {}
    deletes = [REPLICAS.build_key("dqm-0"), *([] if has_spec else [SPEC.prefix])]
    api.run_coroutine(api.store.commit(Transaction({}, puts, deletes)))
    if stored_epoch:
        place_replica(api, stored_epoch)
    with pytest.raises(UnauthenticatedError if is_stale else OutcomeUnknownError, match="epoch=5"):
        replica.save_checkpoint(CheckpointRequest())
    if not is_stale:
        assert replica.get_slot_share().unread


def test_bad_checkpoint_requests_are_refused_with_the_cause(api):
    replica = place_replica(api, 1)
    with pytest.raises(CommandRefusedError, match="not that of a declared process"):
        api.client.save_checkpoint(CheckpointRequest())
    with pytest.raises(NotFoundError, match="the slots are 0-15"):
        replica.save_checkpoint(CheckpointRequest(slots="100-200"))
    with pytest.raises(BadInputError, match="ascending order"):
        replica.post("/replica/checkpoint", CheckpointInfo, b'{"unread": {"0": [["9", "5"]]}}')


@given(st.lists(st.tuples(st.integers(0, 3), st.integers(1, 4), st.booleans()), min_size=1))
def test_no_slot_is_dropped_or_advanced_whatever_replica_counts_the_servers_see(steps):
    stored, followed, processed_ticks = {}, {}, dict.fromkeys(range(6), 0)
    for now, (index, replica_count, has_restarted) in enumerate(steps):
        reported = {slot: [(now, MAX_TICK)] for slot in (() if has_restarted else followed.get(index, ()))}
        processed_ticks |= dict.fromkeys(reported, now)
        assignment = assign_slots(range(6), replica_count)
        stored = redistribute_slots(stored, assignment, index, reported, now)
        followed[index] = [slot for slot in assignment if assignment[slot] == index]
        assert stored[index].keys() >= set(followed[index])
        assert {slot for unread in stored.values() for slot in unread} == set(range(6))
        assert all(unread[slot][0][0] <= processed_ticks[slot] for unread in stored.values() for slot in unread)


def test_slot_that_was_added_while_the_follower_was_down_starts_at_its_checkpoint():
    stored = {0: {0: [(100, MAX_TICK)], 7: [(5, MAX_TICK)]}}
    positions = redistribute_slots(stored, assign_slots([0, 1], 1), 0, stored[0], initial_tick=900)
    assert positions == {0: {0: [(100, MAX_TICK)], 1: [(100, MAX_TICK)]}}


def test_handover_from_many_large_checkpoints_fits_in_a_transaction(api):
    value = CHECKPOINTS.encode(Checkpoint(Stream.REDUCED, POSITION, f'"{199_000 * "x"}"'))
    for index in range(2, 50):
        api.run_coroutine(api.store.commit(Transaction({}, {CHECKPOINTS.build_key("dqm", index): value})))
    assert place_replica(api, 1).save_checkpoint(CheckpointRequest()).unread == POSITION


@pytest.mark.parametrize(("is_narrow_version_good", "expected_tick"), [(False, 30), (True, 900)])
def test_slots_that_a_failed_version_did_not_follow_keep_their_position(api, is_narrow_version_good, expected_tick):
    def set_good_version(version):
        value = ROLLOUTS.encode(RolloutRecord(good_version=version))
        api.run_coroutine(api.store.commit(Transaction({}, {ROLLOUTS.build_key("dqm"): value})))

    narrow_version = replace(api.spec.processes[0], command=("narrow",))
    set_good_version(api.spec.processes[0])
    place_replica(api, 1).save_checkpoint(CheckpointRequest(unread=POSITION, state="{}"))
    replica = place_replica(api, 2, narrow_version)
    for _ in range(2):
        replica.save_checkpoint(CheckpointRequest(slots="0", unread={0: [(900, MAX_TICK)]}, state="{}"))
    if is_narrow_version_good:
        set_good_version(narrow_version)
    unread = place_replica(api, 3).save_checkpoint(CheckpointRequest()).unread
    assert unread == {0: [(900, MAX_TICK)], 12: [(expected_tick, MAX_TICK)]}


@pytest.mark.parametrize("replica_count", [2, 3, 5])
@pytest.mark.parametrize("slots", [range(1, 24), range(12, 24), [*range(5), *range(6, 24)]])
def test_adding_slots_moves_no_other_slot(slots, replica_count):
    assert assign_slots(slots, replica_count).items() <= assign_slots(range(24), replica_count).items()


def test_slots_with_a_common_stride_are_still_divided_evenly():
    assert sorted(assign_slots(range(0, 16, 2), 2).values()) == [0] * 4 + [1] * 4


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_no_slot_has_two_replicas_in_a_rollout_that_divides_the_slots_differently(api, is_rolled_back):
    # Of 12 replicas, one would get slots 2 and 14, so both selections are divided by position.
    old_version = (api.spec.processes[0], "1,2,14")
    new_version = (replace(api.spec.processes[0], command=("new",)), "2,14")
    replicas, followed, epochs = {}, {}, itertools.count(1)

    def save_checkpoint(index, unread):
        client, slots = replicas[index]
        followed[index] = client.save_checkpoint(CheckpointRequest(slots=slots, unread=unread)).unread
        assert not followed.get(0, {}).keys() & followed.get(1, {}).keys()

    def start_replica(index, process, slots):
        replicas[index] = place_replica(api, next(epochs), process, index), slots
        save_checkpoint(index, {})
        for other_index in replicas:
            save_checkpoint(other_index, followed[other_index])

    for index in range(2):
        start_replica(index, *old_version)
        save_checkpoint(index, {slot: [(100 + slot, MAX_TICK)] for slot in followed[index]})
    start_replica(0, *new_version)
    start_replica(*((0, *old_version) if is_rolled_back else (1, *new_version)))
    assert [list(followed[index]) for index in range(2)] == ([[1], [2]] if is_rolled_back else [[2], [14]])
    assert (followed[0] | followed[1])[2] == [(102, MAX_TICK)]
