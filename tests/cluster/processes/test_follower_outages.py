"""Followers and the example trigger work without a run, a controller or etcd."""

import sys

from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_seconds, to_ticks
from runctl.sim.faults import list_process_targets
from runctl.sim.frontend.bursts import inject_burst
from tests.support.declared_processes import declare_processes
from tests.support.progress import get_present_tick, sleep_until_tick, wait_for_capture
from tests.support.promises import check_promises
from tests.support.trigger import NAME, check_dump_of_burst, declare_trigger, read_trigger_progress
from tests.support.waiting import wait_until

RECORDER_PROGRAM = """
import sys
from runctl.sdk import follow_slots
with open(sys.argv[1], "a", buffering=1) as file:
    for batch in follow_slots("0-3"):
        for slot, records in batch.items():
            file.write("".join(f"{slot},{record.start_tick}\\n" for record in records if hasattr(record, "payload")))
"""


def test_burst_and_saved_data_reach_followers_while_the_control_plane_is_paused(start_cluster, tmp_path):
    cluster = start_cluster(overrides={"dump.duration_s": 1, "processes": []})
    output_path = tmp_path / "fragments"
    declare_trigger(cluster, 1)
    recorder = {"name": "recorder", "command": [sys.executable, "-c", RECORDER_PROGRAM, str(output_path)]}
    declare_processes(cluster, *cluster.read_config()["processes"], recorder)
    run = cluster.client.start_run()
    wait_until(lambda: output_path.exists() and output_path.read_text())
    wait_for_capture(cluster, 1)

    control_plane = list_process_targets(cluster.spec, NodeKind.CONTROLLER, NodeKind.ETCD)
    cluster.inject_fault("pause", *control_plane)
    # Its agent restarts the trigger, which can then neither read nor store its checkpoint.
    cluster.inject_fault("kill", f"process/{NAME}-0")
    burst = inject_burst(cluster.frontends_directory, delay_s=2)
    sleep_until_tick(cluster, burst.start_tick + to_ticks(cluster.spec.ring_depth_s - cluster.spec.dump.pretrigger_s))
    ticks = range(run.start_tick, get_present_tick(cluster), cluster.spec.grid_ticks)
    expected_lines = {f"{slot},{tick}" for slot in range(4) for tick in ticks}
    wait_until(lambda: expected_lines <= set(output_path.read_text().split()))

    cluster.restore(*control_plane)
    cluster.wait_until_healthy()
    check_dump_of_burst(cluster, burst.start_tick, burst.end_tick)
    check_promises(cluster)


def test_bursts_between_runs_and_in_a_pause_are_dumped(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 1, "processes": []})
    declare_trigger(cluster, 1)
    burst = inject_burst(cluster.frontends_directory, delay_s=1)
    check_dump_of_burst(cluster, burst.start_tick, burst.end_tick)
    cluster.client.start_run()
    cluster.client.pause_run()
    burst = inject_burst(cluster.frontends_directory, delay_s=1)
    check_dump_of_burst(cluster, burst.start_tick, burst.end_tick)
    check_promises(cluster)


def test_late_replica_starts_no_second_dump_for_a_burst_that_another_placed_in_the_previous_second(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 1, "processes": []})
    client = cluster.client
    declare_trigger(cluster, 1)
    client.start_run()
    read_trigger_progress(cluster, 1)
    cluster.inject_fault("pause", f"process/{NAME}-0")
    # The burst starts in the middle of a second, so the replica's ID is known.
    burst = inject_burst(cluster.frontends_directory, delay_s=2.5 - to_seconds(get_present_tick(cluster) % to_ticks(1)))
    sleep_until_tick(cluster, burst.end_tick)
    first = client.send_alert(f"burst-{burst.start_tick // to_ticks(1) - 1}", trigger_tick=burst.start_tick)
    sleep_until_tick(cluster, first.stop_tick + to_ticks(cluster.spec.ring_depth_s + 1))
    cluster.restore(f"process/{NAME}-0")
    wait_until(lambda: "burst at tick" in client.read_process_output(f"{NAME}-0").text)
    assert [(dump.number, dump.state) for dump in client.list_dumps()] == [(1, "complete")]
    check_promises(cluster)
