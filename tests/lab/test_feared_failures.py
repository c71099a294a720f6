"""The failures that the lab fears most, at its size, with the real 10 s ring and the real 100 s dump."""

import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest

from runctl.etcd.keys import SLOTS
from runctl.model.identifiers import Stream
from runctl.model.ticks import to_ticks
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.faults import select_servers
from tests.support.controllers import colocate_active_controllers, wait_for_active_controllers
from tests.support.live_keys import read_live_table
from tests.support.progress import get_present_tick
from tests.support.promises import check_cluster_headroom, count_moves
from tests.support.waiting import wait_until

SLOT_COUNT = 600
OUTAGE_S = 15
STALE_WRITE_PATTERN = re.compile(r"slot=(\d+) epoch=(\d+): rejected a write")


@pytest.fixture
def lab(start_cluster):
    cluster = start_cluster("lab")
    spec = cluster.spec
    assert (len(spec.slots), spec.ring_depth_s, spec.dump.pretrigger_s, spec.dump.duration_s) == (
        SLOT_COUNT,
        10,
        5,
        100,
    )
    return cluster


def get_slots(cluster):
    return {slot.slot: slot for slot in cluster.client.list_slots()}


def find_fullest_rack(cluster):
    slot_counts = Counter(cluster.spec.servers_by_name[slot.server].rack for slot in cluster.client.list_slots())
    return f"rack/{slot_counts.most_common(1)[0][0]}"


def select_slots(slots, servers):
    return {slot for slot, info in slots.items() if info.server in servers}


def wait_for_raw_tick(cluster, tick, timeout_s=60):
    wait_until(
        lambda: all(slot.saved_ticks[Stream.RAW] >= tick for slot in cluster.client.list_slots()),
        timeout_s,
        interval_s=0.5,
    )


def count_stale_writes(cluster, slot_records):
    """Return storage's rejections by (slot, epoch), for the epochs that `slot_records` list as retired."""
    retired_epochs = {record.slot: record.list_retired_epochs() for record in slot_records}
    return Counter(
        (slot, epoch)
        for path in cluster.layout.servers_directory.glob("*/logs/storage-*.log")
        for slot, epoch in (map(int, match.groups()) for match in STALE_WRITE_PATTERN.finditer(path.read_text()))
        if any(first_epoch <= epoch < end_epoch for first_epoch, end_epoch in retired_epochs[slot])
    )


def check_capture(cluster, initial_slots, orphans):
    """Check the dump, the run whose stop it deferred, and that exactly the orphans moved, once each."""
    client, dump_spec = cluster.client, cluster.spec.dump
    wait_until(lambda: client.list_dumps()[0].state != "capturing", dump_spec.duration_s + 30, interval_s=1)
    wait_until(lambda: client.list_runs()[0].state == "stopped")
    [run], [dump], slots = client.list_runs(), client.list_dumps(), get_slots(cluster)
    [alert] = dump.alerts
    assert (dump.state, dump.lost_ticks, dump.pending_ticks) == ("complete", 0, 0)
    assert dump.start_tick <= alert.accepted_tick - to_ticks(dump_spec.pretrigger_s)
    assert run.stop_tick >= dump.stop_tick >= alert.accepted_tick + to_ticks(dump_spec.duration_s)
    assert (run.lost_ticks, run.pending_ticks) == (0, 0)
    assert all(slot.saved_ticks[Stream.REDUCED] >= run.stop_tick for slot in slots.values())
    assert count_moves(cluster, initial_slots.values()) == dict.fromkeys(orphans, 1)
    audit = audit_cluster(cluster)
    assert (audit.violations, audit.lost_ticks, audit.pending_ticks) == ([], 0, 0)
    check_cluster_headroom(cluster)
    assert audit.verified_ticks >= SLOT_COUNT * (dump.stop_tick - dump.start_tick + run.stop_tick - run.start_tick)


def test_rack_loses_power_in_a_dump_and_returns(lab):
    lab.client.start_run()
    slots, rack = get_slots(lab), find_fullest_rack(lab)
    servers = select_servers(lab.spec, rack)
    orphans = select_slots(slots, servers)
    assert len(servers) == 12 and len(orphans) >= 40
    alert = lab.client.send_alert()
    wait_for_raw_tick(lab, alert.accepted_tick + to_ticks(20))
    fault_time = lab.inject_fault("power-loss", rack)
    wait_for_raw_tick(lab, get_present_tick(lab))
    assert time.monotonic() - fault_time < 10
    wait_for_raw_tick(lab, alert.accepted_tick + to_ticks(50))
    lab.restore(rack)
    lab.client.stop_run(wait=False)
    lab.wait_until_healthy()
    check_capture(lab, slots, orphans)


def test_paused_owner_and_isolated_owner_are_rejected_by_storage_and_stand_down(lab):
    client = lab.client
    client.start_run()
    slots = get_slots(lab)
    paused_server, isolated_server = "r6-s7", "r7-s8"
    [paused_process] = {slot.process for slot in slots.values() if slot.server == paused_server}
    alert = client.send_alert()
    faults = [("pause", f"process/{paused_process}", 10), ("network-partition", f"server/{isolated_server}", 45)]
    for kind, target, start_s in faults:
        wait_for_raw_tick(lab, alert.accepted_tick + to_ticks(start_s))
        lab.inject_fault(kind, target)
        time.sleep(OUTAGE_S)
        rejected_count = client.get_status().stale_write_count
        lab.restore(target)
        wait_until(lambda count=rejected_count: client.get_status().stale_write_count > count, 15, f"{target} writes")
    # A later disk stall can make the controller replace an auxiliary writer, whose write in flight is rejected too.
    slot_records = read_live_table(lab, SLOTS).values()
    wait_for_raw_tick(lab, alert.accepted_tick + to_ticks(85))
    stale_writes = count_stale_writes(lab, slot_records)
    assert any((slot, slots[slot].epoch) in stale_writes for slot in select_slots(slots, [paused_server]))
    client.stop_run(wait=False)
    check_capture(lab, slots, select_slots(slots, [paused_server, isolated_server]))
    assert count_stale_writes(lab, slot_records) == stale_writes


def test_alert_stop_and_loss_of_the_controllers_rack_during_a_transition(lab):
    client, rack = lab.client, colocate_active_controllers(lab).rack
    client.configure_partition()
    assert len(client.list_processes()) >= 400
    slots = get_slots(lab)
    # One paused follower keeps the transition unfinished until all three events have happened.
    follower = next(item for item in lab.list_processes() if item.kind == "declared" and item.rack != rack)
    lab.inject_fault("pause", f"process/{follower.name}")
    client.start_run(wait=False)
    client.send_alert()
    assert client.stop_run(wait=False).deferred_action == "stop"
    lab.inject_fault("power-loss", f"rack/{rack}")
    lab.restore(f"process/{follower.name}")
    check_capture(lab, slots, select_slots(slots, select_servers(lab.spec, f"rack/{rack}")))
    assert rack not in {node.server.rack for node in wait_for_active_controllers(lab)}


def test_rack_lost_in_the_same_second_as_the_alert_costs_none_of_the_lookback(start_cluster):
    lab = start_cluster("lab", {"dump.duration_s": 5})
    lab.client.start_run()
    slots, rack = get_slots(lab), find_fullest_rack(lab)
    # The simulator's first scan of the process table is slow, and must not delay the fault.
    lab.list_processes()
    with ThreadPoolExecutor(1) as executor:
        fault_time = executor.submit(lab.inject_fault, "power-loss", rack)
        trigger_time = time.monotonic()
        lab.client.send_alert(trigger_time=datetime.now(UTC))
    assert abs(fault_time.result() - trigger_time) < 1
    wait_until(lab.client.list_dumps)
    lab.client.stop_run(wait=False)
    check_capture(lab, slots, select_slots(slots, select_servers(lab.spec, rack)))
