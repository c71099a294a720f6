"""The example supernova trigger on a simulated cluster of any size."""

import json
import time
from pathlib import Path

from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import to_seconds, to_ticks
from runctl.sim.frontend.bursts import inject_burst
from runctl.sim.frontend.generator import StreamGenerator
from runctl.sim.frontend.ledger import read_ledgers
from tests.support.progress import get_present_tick, sleep_until_tick, wait_for_capture
from tests.support.promises import finish_captures
from tests.support.waiting import wait_until

TRIGGER_PATH = Path(__file__).parents[2] / "examples" / "supernova_trigger.py"
NAME = "supernova"


def get_trigger_rack(cluster):
    return cluster.spec.list_nodes(NodeKind.API)[0].server.rack


def declare_trigger(cluster, replica_count):
    """Start every replica in one rack that has an API server, and then let them run anywhere underground."""
    config = cluster.read_config()
    trigger = {
        "name": NAME,
        "command": ["python3", str(TRIGGER_PATH)],
        "replicas": replica_count,
        "api_role": "operator",
    }
    expected_counts = [len(cluster.spec.slots) // replica_count] * replica_count
    for placement in ({"rack": get_trigger_rack(cluster)}, {"site": "underground"}):
        cluster.apply_config(config | {"processes": [*config["processes"], trigger | {"placement": placement}]})
        wait_until(lambda: [item.slot_count for item in cluster.client.get_status().followers] == expected_counts)


def check_dump_of_burst(cluster, start_tick, end_tick):
    """Require a complete dump whose alerts have the burst's time, and which holds all the raw data of the burst."""

    def find_dump():
        dumps = [dump for dump in cluster.client.list_dumps() if dump.start_tick <= start_tick < dump.stop_tick]
        return dumps[0] if dumps and dumps[0].state != "capturing" else None

    dump = wait_until(find_dump, 30 + cluster.spec.dump.duration_s, interval_s=0.5)
    print("alerts after (s):", [round(to_seconds(alert.accepted_tick - start_tick), 2) for alert in dump.alerts])
    assert (dump.state, dump.lost_ticks, dump.pending_ticks, dump.is_drill) == ("complete", 0, 0, False)
    assert all(abs(to_seconds(alert.trigger_tick - start_tick)) <= 0.2 for alert in dump.alerts)
    assert dump.start_tick <= start_tick - to_ticks(cluster.spec.dump.pretrigger_s)
    assert end_tick <= dump.stop_tick
    assert dump.saved_ticks == len(cluster.spec.slots) * (dump.stop_tick - dump.start_tick)


def read_trigger_progress(cluster, replica_count):
    """Wait until the checkpoints have reached the present. Return their positions, fragment count and payload bytes."""
    present_tick = get_present_tick(cluster)

    def read_current_checkpoints():
        checkpoints = [cluster.client.get_checkpoint(f"{NAME}-{index}") for index in range(replica_count)]
        is_current = all(ranges[0][0] >= present_tick for item in checkpoints for ranges in item.unread.values())
        return is_current and checkpoints

    checkpoints = wait_until(read_current_checkpoints)
    positions = {slot: ranges[0][0] for item in checkpoints for slot, ranges in item.unread.items()}
    states = [json.loads(item.state) for item in checkpoints]
    return positions, sum(item["fragment_count"] for item in states), sum(item["payload_bytes"] for item in states)


def check_every_fragment_was_seen(cluster, replica_count, initial_progress):
    """Stop the run, and compare what the trigger has counted since `initial_progress` with what the detector sent."""
    finish_captures(cluster)
    start_ticks, initial_count, initial_bytes = initial_progress
    end_ticks, fragment_count, payload_bytes = read_trigger_progress(cluster, replica_count)
    ledgers = read_ledgers(cluster.frontends_directory)
    streams = [traffic for ledger in ledgers for traffic in ledger.plan.streams if traffic.stream is Stream.REDUCED]
    tick_count = sum(end_ticks[slot] - start_ticks[slot] for slot in cluster.spec.slots_by_id)
    assert fragment_count - initial_count == tick_count // cluster.spec.grid_ticks > 0
    assert payload_bytes - initial_bytes == sum(
        StreamGenerator(item).count_payload_bytes(start_ticks[item.slot], end_ticks[item.slot]) for item in streams
    )


def check_burst_during_rack_loss(cluster, replica_count):
    """In a run, cut the power of the rack that holds all the replicas and an API server, just as a burst starts."""
    client, rack = cluster.client, get_trigger_rack(cluster)
    replicas = [client.get_process(f"{NAME}-{index}") for index in range(replica_count)]
    assert {cluster.spec.servers_by_name[replica.server].rack for replica in replicas} == {rack}
    # The simulator's first scan of the process table is slow, and must not delay the fault.
    cluster.list_processes()
    wait_for_capture(cluster, 2)
    burst = inject_burst(cluster.frontends_directory, delay_s=1)
    sleep_until_tick(cluster, burst.start_tick)
    fault_time = cluster.inject_fault("power-loss", f"rack/{rack}")
    for old in replicas:
        wait_until(lambda old=old: (new := client.get_process(old.name)).state == "running" and new.epoch > old.epoch)
    print(f"the replacements ran after {time.monotonic() - fault_time:.2f} s")
    wait_until(lambda: all("burst at tick" in client.read_process_output(item.name).text for item in replicas))
    print(f"all had found the burst after {time.monotonic() - fault_time:.2f} s")
    check_dump_of_burst(cluster, burst.start_tick, burst.end_tick)
