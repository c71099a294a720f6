"""Reading the saved data of a slot that the configuration no longer has."""

import itertools
import json
import sys
import time

import pytest

from runctl.api.schemas.data import LogPosition
from runctl.api.schemas.replicas import FollowRequest
from runctl.model.blocks import LogRange, iterate_records
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import MAX_TICK
from tests.cluster.store.test_archive_recovery import list_targets, wait_for_new_epochs
from tests.cluster.store.test_older_store import read_epochs, repeat_until_accepted
from tests.support.declared_processes import declare_processes
from tests.support.waiting import wait_until

REMOVED_SLOT = 23
# It takes its position, and reads nothing until the file `resume` exists.
FOLLOWER_SCRIPT = f"""
import pathlib, sys, time
from runctl.sdk import follow_slots
directory, follower = pathlib.Path(sys.argv[1]), follow_slots("{REMOVED_SLOT - 1}-{REMOVED_SLOT}")
(directory / "started").touch()
while not (directory / "resume").exists():
    time.sleep(0.1)
for batch in follower:
    for slot, records in batch.items():
        follower.state.setdefault(str(slot), []).extend(item.start_tick for item in records if hasattr(item, "epoch"))
"""


def remove_last_slot(cluster):
    config = cluster.read_config()
    frontend = config["modules"][-1]["frontends"][-1]
    frontend["slots"] = frontend["slots"].replace(f"-{REMOVED_SLOT}", f"-{REMOVED_SLOT - 1}")
    cluster.apply_config(config)
    wait_until(lambda: len(cluster.client.list_slots()) == REMOVED_SLOT)


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("follower")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, output_directory):
    """Run 1 has saved data of REMOVED_SLOT."""
    cluster = start_module_cluster()
    command = [sys.executable, "-c", FOLLOWER_SCRIPT, str(output_directory)]
    declare_processes(cluster, {"name": "late", "command": command})
    wait_until((output_directory / "started").exists)
    cluster.client.start_run(duration_s=2, rolls_over=False)
    wait_until(lambda: cluster.client.get_run(1).state == "stopped")
    remove_last_slot(cluster)
    return cluster


def test_read_at_the_end_of_the_log_waits(cluster):
    remaining = LogRange(REMOVED_SLOT, Stream.REDUCED, cluster.client.get_run(1).start_tick, MAX_TICK)
    fragment_block_count = 0
    while True:
        start_time = time.monotonic()
        if not (blocks := cluster.client.read_log(remaining, 1.0)):
            break
        fragment_block_count += sum(block.gap_reason is None for block in blocks)
        remaining = remaining._replace(start_tick=blocks[-1].end_tick)
    assert time.monotonic() - start_time >= 1.0
    assert fragment_block_count


def test_follower_that_is_behind_gets_the_saved_data_and_then_drops_the_slot(cluster, output_directory):
    run = cluster.client.get_run(1)
    remaining, expected_ticks = LogRange(REMOVED_SLOT, Stream.REDUCED, run.start_tick, MAX_TICK), []
    while blocks := cluster.client.read_log(remaining, 0):
        saved_blocks = (block for block in blocks if block.gap_reason is None)
        expected_ticks += (record.start_tick for block in saved_blocks for record in iterate_records(block))
        remaining = remaining._replace(start_tick=blocks[-1].end_tick)
    assert expected_ticks
    (output_directory / "resume").touch()
    wait_until(lambda: REMOVED_SLOT not in cluster.client.get_checkpoint("late-0").unread)
    assert (
        sorted(json.loads(cluster.client.get_checkpoint("late-0").state).get(str(REMOVED_SLOT), [])) == expected_ticks
    )


def test_removed_slot_with_one_stream_serves_a_follower_of_the_other(start_cluster):
    cluster = start_cluster(overrides={"processes": [], "modules.m2.frontends.0.streams": ["raw"]})
    cluster.client.start_run(duration_s=1, rolls_over=False)
    run = wait_until(lambda: (run := cluster.client.get_run(1)).state == "stopped" and run)
    remove_last_slot(cluster)
    request = FollowRequest(stream="reduced", unread={REMOVED_SLOT: [(run.start_tick, MAX_TICK)]}, wait_s=1)
    wait_until(lambda: any(block.gap_reason is None for block in cluster.client.read_unread_ranges(request)))


def test_removed_slot_keeps_its_only_stream_when_etcd_is_lost(start_cluster):
    cluster = start_cluster(overrides={"processes": [], "modules.m2.frontends.0.streams": ["raw"]})
    client, config = cluster.client, cluster.read_config()
    client.start_run(duration_s=1, rolls_over=False)
    wait_until(lambda: client.get_run(1).state == "stopped")
    remove_last_slot(cluster)
    epochs = read_epochs(cluster)
    cluster.inject_fault("wipe-disk", *list_targets(cluster, NodeKind.ETCD))
    wait_for_new_epochs(cluster, epochs)
    position = wait_until(lambda: client.get(f"/slots/{REMOVED_SLOT}/position", LogPosition, {"stream": "reduced"}))
    assert position.stream == "raw"
    repeat_until_accepted(lambda: client.apply_config(json.dumps(config)))


# Like FOLLOWER_SCRIPT. Its state has the range of each record, and whether that is saved data.
DEPARTURE_SCRIPT = """
import pathlib, sys, time
from runctl.sdk import follow_slots
directory, follower = pathlib.Path(sys.argv[1]), follow_slots(live=sys.argv[2] == "live")
(directory / f"started-{sys.argv[2]}").touch()
while not (directory / "resume").exists():
    time.sleep(0.1)
for batch in follower:
    for slot in batch.keys() & {0, 23}:
        for item in batch[slot]:
            follower.state.setdefault(str(slot), []).append([item.start_tick, item.end_tick, hasattr(item, "epoch")])
"""


def test_followers_that_are_behind_get_a_removed_and_a_moved_slot_up_to_the_apply(start_cluster, tmp_path):
    names = ("live", "saved")
    command = [sys.executable, "-c", DEPARTURE_SCRIPT, str(tmp_path)]
    processes = [{"name": name, "command": [*command, name], "partition": "west"} for name in names]
    partitions = [{"name": "west", "modules": ["m1", "m2"]}]
    cluster = start_cluster(overrides={"processes": processes, "partitions": partitions})
    client = cluster.client
    wait_until(lambda: all((tmp_path / f"started-{name}").exists() for name in names))
    client.start_run(duration_s=1, rolls_over=False)
    run = wait_until(lambda: (run := client.get_run(1)).state == "stopped" and run)
    remove_last_slot(cluster)
    config = cluster.read_config()
    config["partitions"] = [{"name": "west", "modules": ["m2"]}, {"name": "east", "modules": ["m1"]}]
    cluster.apply_config(config)
    east_run = client.start_run(partition="east")
    # The followers begin anew, so that they know their end ticks before they read.
    for name in names:
        client.restart_process(f"{name}-0")
        wait_until(lambda name=name: client.get_checkpoint(f"{name}-0").end_ticks.keys() >= {0, REMOVED_SLOT})
    end_ticks = client.get_checkpoint("live-0").end_ticks
    assert run.stop_tick <= end_ticks[REMOVED_SLOT] <= end_ticks[0] <= east_run.start_tick

    (tmp_path / "resume").touch()
    for name in names:
        wait_until(lambda name=name: client.get_checkpoint(f"{name}-0").unread.keys().isdisjoint({0, REMOVED_SLOT}))
        state = json.loads(client.get_checkpoint(f"{name}-0").state)
        for slot in (0, REMOVED_SLOT):
            records = sorted(state[str(slot)])
            assert all(earlier[1] == later[0] for earlier, later in itertools.pairwise(records))
            assert records[0][0] <= run.start_tick < run.stop_tick <= records[-1][1] <= end_ticks[slot]
            assert all(is_data for start_tick, _, is_data in records if run.start_tick <= start_tick < run.stop_tick)
            assert name == "saved" or records[-1][1] == end_ticks[slot]
