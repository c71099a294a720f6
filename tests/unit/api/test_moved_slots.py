"""A follower of a partition whose module has moved to another partition."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.api.schemas.replicas import CheckpointRequest
from runctl.api_server import removed_slots
from runctl.model.processes import find_followed_partition
from runctl.model.ticks import MAX_TICK
from tests.unit.api.test_checkpoints import place_replica
from tests.unit.api.test_follower_shares import declare_partitions
from tests.unit.api.test_restored_history import build_run, put_runs

# Run 1 has slots 0-3 from tick 100 to 150, and run 2 from 200 to 250. They are now in partition east.
WEST_RUN = replace(build_run(1), partition="west")
EAST_RUN = replace(build_run(2), partition="east")


@pytest.mark.parametrize(
    ("runs", "saved_tick", "start_tick", "is_kept"),
    [
        pytest.param([WEST_RUN], 150, 120, True, id="unread run"),
        pytest.param([WEST_RUN], 150, 150, False, id="read run"),
        pytest.param([WEST_RUN], 180, 150, True, id="unread dump after the run"),
        pytest.param([replace(WEST_RUN, is_saved=False)], 120, 120, True, id="unsaved end of the run"),
        pytest.param([WEST_RUN, EAST_RUN], 250, 120, True, id="unread run before one of the new partition"),
        pytest.param([WEST_RUN, EAST_RUN], 250, 200, False, id="unread run of the new partition"),
        pytest.param([replace(WEST_RUN, partition="east")], 150, 50, False, id="never in the partition"),
    ],
)
def test_moved_slot_is_kept_until_its_earlier_data_is_read(api, monkeypatch, runs, saved_tick, start_tick, is_kept):
    async def fetch_layouts(_context, slots, _stream):
        return dict.fromkeys(slots, SimpleNamespace(saved_tick=saved_tick))

    monkeypatch.setattr(removed_slots, "_fetch_layouts", fetch_layouts)
    api.apply_edit(declare_partitions)
    put_runs(api, *runs)
    version = replace(api.spec.processes[0], partition="west")
    replica = place_replica(api, 1, version)
    share = replica.save_checkpoint(CheckpointRequest()).unread
    unread = share | {0: [(start_tick, MAX_TICK)]}
    expected = unread if is_kept else share
    assert replica.save_checkpoint(CheckpointRequest(unread=unread, state="{}")).unread == expected
    restarted_replica = place_replica(api, 2, version)
    assert restarted_replica.save_checkpoint(CheckpointRequest()).unread == expected
    request = CheckpointRequest(unread=share | {0: [(250, MAX_TICK)]}, state="{}")
    assert restarted_replica.save_checkpoint(request).unread == share


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a moved slot is kept only in its reader's checkpoint")
def test_moved_slot_of_a_removed_replica_goes_to_the_first_replica(api):
    api.apply_edit(declare_partitions)
    put_runs(api, replace(WEST_RUN, is_saved=False))
    version = replace(api.spec.processes[0], partition="west")
    request = CheckpointRequest(unread={0: [(120, MAX_TICK)]}, state="{}")
    place_replica(api, 1, version, index=1).save_checkpoint(request)
    assert 0 in place_replica(api, 2, version).save_checkpoint(CheckpointRequest()).unread


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a run keeps its partition's name from before a rename")
def test_moved_slot_is_kept_for_a_run_from_before_the_partition_was_renamed(api, monkeypatch):
    run = replace(WEST_RUN, partition="former-west")
    test_moved_slot_is_kept_until_its_earlier_data_is_read(api, monkeypatch, [run], 150, 120, is_kept=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the running version names a partition that is gone")
def test_replica_follows_the_run_state_of_its_renamed_partition(api):
    api.apply_edit(declare_partitions)
    declared = replace(api.spec.processes[0], partition="west", follows_run_state=True)
    spec = replace(api.spec, processes=(declared,))
    assert find_followed_partition(spec, replace(declared, partition="former-west")) == "west"
