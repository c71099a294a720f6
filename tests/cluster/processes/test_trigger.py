"""The example supernova trigger misses no fragment and no burst."""

import json
import sys

import pytest

from runctl.api.errors import NotFoundError
from runctl.model.ticks import to_seconds, to_ticks
from runctl.sim.frontend.bursts import MIN_DELAY_S, inject_burst
from tests.support.cli import run_cli, run_cli_json
from tests.support.declared_processes import declare_processes, wait_for_replicas
from tests.support.progress import get_present_tick, wait_for_capture
from tests.support.promises import check_promises, finish_captures
from tests.support.trigger import (
    check_burst_during_rack_loss,
    check_dump_of_burst,
    check_every_fragment_was_seen,
    declare_trigger,
    read_trigger_progress,
)
from tests.support.waiting import wait_until

RECORDER_PROGRAM = """
import json, os, sys
from runctl.sdk import follow_slots
with open(f"{sys.argv[1]}/{os.environ['RUNCTL_EPOCH']}-{os.getpid()}", "w", buffering=1) as file:
    for batch in follow_slots("0-11"):
        ticks = [[slot, record.start_tick] for slot in batch for record in batch[slot] if hasattr(record, "payload")]
        print(json.dumps(ticks), file=file)
"""


def check_burst_after_transition(cluster, transition_tick):
    delay_s = to_seconds(transition_tick + to_ticks(1) - get_present_tick(cluster))
    burst = inject_burst(cluster.frontends_directory, delay_s=max(MIN_DELAY_S, delay_s))
    check_dump_of_burst(cluster, burst.start_tick, burst.end_tick)


def test_bursts_after_a_start_a_resume_and_the_loss_of_the_triggers_rack(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 2, "processes": []})
    client = cluster.client
    declare_trigger(cluster, 4)
    initial_progress = read_trigger_progress(cluster, 4)
    check_burst_after_transition(cluster, client.start_run(wait=False).start_tick)
    client.pause_run()
    read_trigger_progress(cluster, 4)
    client.resume_run(wait=False)
    check_burst_after_transition(cluster, get_present_tick(cluster))
    burst = run_cli_json(cluster, "sim", "burst", "--directory", cluster.directory, "--delay", "1s")
    check_dump_of_burst(cluster, int(burst["start_tick"]), int(burst["end_tick"]))
    client.stop_run()
    client.start_run()
    check_burst_during_rack_loss(cluster, 4)
    check_every_fragment_was_seen(cluster, 4, initial_progress)
    assert len(client.list_dumps()) == 4
    check_promises(cluster)


def test_followers_hand_over_slots_and_a_stalled_one_is_shown(start_cluster, tmp_path):
    cluster = start_cluster(overrides={"archive.file_duration_s": 2, "processes": []})
    client = cluster.client

    def resize(replica_count):
        command = [sys.executable, "-c", RECORDER_PROGRAM, str(tmp_path)]
        declare_processes(cluster, {"name": "recorder", "command": command, "replicas": replica_count})
        expected_counts = [12 // replica_count] * replica_count
        wait_until(lambda: [follower.slot_count for follower in client.get_status().followers] == expected_counts)

    resize(2)
    client.start_run()
    resize(3)
    cluster.inject_fault("pause", "process/recorder-2")
    [alarm] = wait_until(lambda: [alarm for alarm in client.list_alarms() if alarm.key == "follower_behind/recorder"])
    assert "recorder-2" in alarm.cause
    assert "recorder-0" in run_cli(cluster, "status").stdout
    first, _, stalled = run_cli_json(cluster, "status")["followers"]
    assert first["lag_s"] < 5 < stalled["lag_s"]
    resize(1)
    wait_for_capture(cluster)
    finish_captures(cluster)
    [run] = client.list_runs()
    wait_until(lambda: all(item[0][0] >= run.stop_tick for item in client.get_checkpoint("recorder-0").unread.values()))
    lines = [line for path in tmp_path.iterdir() for line in path.read_text().split("\n")[:-1]]
    ticks = range(run.start_tick, run.stop_tick, cluster.spec.grid_ticks)
    expected = {(slot, tick) for slot in range(12) for tick in ticks}
    assert {(slot, tick) for line in lines for slot, tick in json.loads(line) if tick < run.stop_tick} == expected
    declare_processes(cluster)
    wait_until(lambda: not client.get_status().followers)
    declare_processes(cluster, {"name": "recorder", "command": ["sleep", "1000"]})
    wait_for_replicas(cluster)
    with pytest.raises(NotFoundError):
        client.get_checkpoint("recorder-0")
