"""A run continues through the failures that the system is built for."""

import os
import signal

from runctl.model.ticks import to_ticks
from runctl.sim.faults import select_servers
from tests.support.controllers import (
    colocate_active_controllers,
)
from tests.support.progress import (
    get_present_tick,
    read_acknowledged_ticks,
    sleep_until_tick,
    start_capturing,
    wait_for_capture,
)
from tests.support.promises import check_promises, count_moves, list_moved_slots, list_owned_slots, wait_for_moves
from tests.support.waiting import wait_until


def test_killed_readout_process_loses_nothing(cluster):
    initial_slots = start_capturing(cluster)
    target_slot = initial_slots[0]
    os.kill(target_slot.pid, signal.SIGKILL)
    wait_for_capture(cluster)
    orphans = list_owned_slots(initial_slots, [target_slot.server])
    assert list_moved_slots(cluster, initial_slots) == orphans
    check_promises(cluster, initial_slots, movable_slots=orphans)


def test_silently_lost_rack_loses_nothing_and_moves_each_orphan_once(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 5})
    initial_slots = start_capturing(cluster)
    cluster.client.send_alert()
    servers = select_servers(cluster.spec, "rack/r4")
    orphans = list_owned_slots(initial_slots, servers)
    assert orphans
    assert any(set(slot.storage_servers) & set(servers) for slot in initial_slots)

    fault_time = cluster.inject_fault("power-loss", "rack/r4")
    wait_for_capture(cluster, 2)
    assert all(set(slot.storage_servers).isdisjoint(servers) for slot in cluster.client.list_slots())
    wait_for_moves(cluster, initial_slots, orphans, fault_time)
    assert all({slot.server, *slot.storage_servers}.isdisjoint(servers) for slot in cluster.client.list_slots())
    cluster.restore("rack/r4")
    cluster.wait_until_healthy()

    check_promises(cluster)
    assert count_moves(cluster, initial_slots) == dict.fromkeys(orphans, 1)


def test_owner_that_wakes_after_15_s_is_rejected_by_storage(cluster):
    initial_slots = start_capturing(cluster)
    target_slot = initial_slots[0]
    orphans = list_owned_slots(initial_slots, [target_slot.server])
    cluster.inject_fault("pause", f"process/{target_slot.process}")
    wait_for_capture(cluster, 15)
    assert list_moved_slots(cluster, initial_slots) == orphans
    replaced_slots = cluster.client.list_slots()
    stale_write_count = cluster.client.get_status().stale_write_count

    cluster.restore(f"process/{target_slot.process}")
    wait_until(lambda: cluster.client.get_status().stale_write_count > stale_write_count)
    wait_for_capture(cluster)
    check_promises(cluster, replaced_slots)


def test_active_controller_and_etcd_leader_lost_together_lose_nothing(cluster):
    colocate_active_controllers(cluster)
    initial_slots = start_capturing(cluster)
    status = cluster.client.get_status()
    servers = {status.active_controller, *status.cell_controllers, status.store_leader}
    orphans = list_owned_slots(initial_slots, servers)
    assert orphans

    cluster.inject_fault("power-loss", *(f"server/{server}" for server in servers))
    wait_for_capture(cluster, 2)

    def are_leaders_replaced():
        status = cluster.client.get_status()
        return {status.active_controller, *status.cell_controllers, status.store_leader}.isdisjoint({None, *servers})

    wait_until(are_leaders_replaced)
    check_promises(cluster, initial_slots, movable_slots=orphans)


def test_outage_longer_than_the_ring_is_covered_exactly_by_gap_records(cluster):
    initial_slots = start_capturing(cluster)
    ring_depth_ticks = to_ticks(cluster.spec.ring_depth_s)
    # A stopped generator is unreachable while its rings go on filling.
    cluster.inject_fault("pause", "module/m1")
    fault_tick = get_present_tick(cluster)
    # By now all data that was read is saved, and no gap record can have been written.
    sleep_until_tick(cluster, fault_tick + ring_depth_ticks // 2)
    acknowledged_ticks = read_acknowledged_ticks(cluster)
    sleep_until_tick(cluster, fault_tick + ring_depth_ticks + to_ticks(3))
    oldest_readable_tick = get_present_tick(cluster) - ring_depth_ticks
    cluster.restore("module/m1")
    wait_for_capture(cluster)

    audit = check_promises(cluster, initial_slots, loss_reasons={"ring_overrun", "frontend_down"})
    gaps = cluster.client.list_gaps(run_number=1)
    assert [gap.slot for gap in gaps] == [slot.slot for slot in initial_slots if slot.module == "m1"]
    for gap in gaps:
        assert gap.start_tick == acknowledged_ticks[gap.slot]
        assert -cluster.spec.grid_ticks <= gap.end_tick - oldest_readable_tick <= to_ticks(1)
    lost_ticks = sum(gap.end_tick - gap.start_tick for gap in gaps)
    assert audit.lost_ticks == cluster.client.get_run(1).lost_ticks == lost_ticks
