"""Failures in which a server is neither clearly up nor clearly down."""

import time

import pytest

from runctl.model.identifiers import NodeKind
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.sim.faults import list_process_targets, select_servers
from tests.support.controllers import (
    format_targets,
    wait_for_active_controllers,
)
from tests.support.headroom import HeadroomExemption
from tests.support.progress import LONGER_THAN_RING_S, start_capturing, wait_for_capture
from tests.support.promises import check_promises, count_moves, list_moved_slots, list_owned_slots, wait_for_moves
from tests.support.waiting import wait_until


@pytest.fixture
def dumping_cluster(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 6})
    start_capturing(cluster)
    cluster.client.send_alert()
    return cluster


@pytest.mark.parametrize("peer", ["role/frontend", "role/storage"])
def test_slots_leave_a_server_that_sends_heartbeats_but_cannot_capture(dumping_cluster, peer):
    cluster = dumping_cluster
    initial_slots = cluster.client.list_slots()
    orphans = list_owned_slots(initial_slots, ["r4-s3"])
    assert orphans
    fault_time = cluster.inject_fault("network-partition", "server/r4-s3", peers=[peer])
    wait_for_capture(cluster, 1)
    # The eviction timeout of a live owner starts when it reports the fault, which it does after STALL_TIMEOUT_S.
    wait_for_moves(cluster, initial_slots, orphans, fault_time + STALL_TIMEOUT_S)
    check_promises(cluster, initial_slots, movable_slots=orphans)


def test_slots_stay_on_a_server_that_captures_but_cannot_reach_the_controllers(dumping_cluster):
    cluster = dumping_cluster
    wait_for_capture(cluster)
    initial_slots = cluster.client.list_slots()
    cluster.inject_fault("network-partition", "server/r4-s3", peers=["role/controller"])
    wait_for_capture(cluster, 3)
    assert list_moved_slots(cluster, initial_slots) == set()
    # The server cannot learn of the run's end, so its slots may move then.
    check_promises(cluster, initial_slots, movable_slots=list_owned_slots(initial_slots, ["r4-s3"]))


def test_slots_stay_on_a_rack_through_short_outages_and_leave_it_once_in_long_ones(dumping_cluster):
    cluster = dumping_cluster
    initial_slots = cluster.client.list_slots()
    # A rack whose controllers are all standbys.
    rack = max({"r1", "r2", "r3"} - {node.server.rack for node in wait_for_active_controllers(cluster)})
    status, target = cluster.client.get_status(), f"rack/{rack}"
    orphans = list_owned_slots(initial_slots, select_servers(cluster.spec, target))
    for _ in range(5):
        cluster.inject_fault("network-partition", target)
        wait_for_capture(cluster, 1)
        cluster.restore(target)
        wait_for_capture(cluster, 1)
    assert list_moved_slots(cluster, initial_slots) == set()
    for _ in range(2):
        fault_time = cluster.inject_fault("network-partition", target)
        wait_for_moves(cluster, initial_slots, orphans, fault_time)
        wait_for_capture(cluster, max(0.5, fault_time + 4 - time.monotonic()))
        cluster.restore(target)
        wait_for_capture(cluster, 1)
    check_promises(cluster)
    assert count_moves(cluster, initial_slots) == dict.fromkeys(orphans, 1)
    final_status = cluster.client.get_status()
    assert (final_status.term, final_status.cell_controllers) == (status.term, status.cell_controllers)


def test_storage_syncs_of_7_s_for_40_s_move_no_slot_and_keep_the_end_of_the_run(cluster):
    initial_slots = start_capturing(cluster)
    targets = list_process_targets(cluster.spec, NodeKind.STORAGE)
    cluster.inject_fault("slow-disk", *targets, delay_s=7)
    time.sleep(25)
    cluster.client.stop_run(wait=False)
    time.sleep(15)
    cluster.restore(*targets)
    check_promises(cluster, initial_slots, headroom_exemption=HeadroomExemption.TESTS_QUEUE)


def test_frozen_controller_that_wakes_changes_nothing(dumping_cluster):
    cluster = dumping_cluster
    frozen_nodes = wait_for_active_controllers(cluster)
    target_slot = cluster.client.list_slots()[0]
    cluster.inject_fault("pause", *format_targets(frozen_nodes))
    # The report of this exit waits in the frozen controller's socket, and prompts it to give orders when it wakes.
    cluster.inject_fault("kill", f"process/{target_slot.process}")
    wait_for_capture(cluster, 2)
    status, slots = cluster.client.get_status(), cluster.client.list_slots()
    for server, node in zip([status.active_controller, *status.cell_controllers], frozen_nodes, strict=True):
        assert server not in (None, node.server.name)

    cluster.restore(*format_targets(frozen_nodes))
    wait_for_capture(cluster, 2)
    check_promises(cluster, slots)
    final_status = cluster.client.get_status()
    assert (final_status.term, final_status.cell_controllers) == (status.term, status.cell_controllers)


def test_controller_that_cannot_reach_etcd_does_not_block_healing(dumping_cluster):
    cluster = dumping_cluster
    initial_slots = cluster.client.list_slots()
    isolated_servers = {node.server.name for node in wait_for_active_controllers(cluster)}
    cluster.inject_fault("network-partition", *(f"server/{name}" for name in isolated_servers), peers=["role/etcd"])
    fault_time = cluster.inject_fault("power-loss", "server/r4-s3")
    wait_for_capture(cluster, 1)
    orphans = list_owned_slots(initial_slots, ["r4-s3"])
    wait_for_moves(cluster, initial_slots, orphans, fault_time)
    check_promises(cluster, initial_slots, movable_slots=orphans)
    assert isolated_servers.isdisjoint(node.server.name for node in wait_for_active_controllers(cluster))


def test_runs_and_healing_go_on_while_the_surface_link_is_cut(dumping_cluster):
    cluster = dumping_cluster
    initial_slots = cluster.client.list_slots()
    cluster.inject_fault("network-partition", "site/surface")
    cluster.inject_fault("power-loss", "server/r4-s3")
    wait_for_capture(cluster, LONGER_THAN_RING_S)
    cluster.client.stop_run()
    start_capturing(cluster)

    cluster.restore("site/surface")
    check_promises(cluster, initial_slots, movable_slots=list_owned_slots(initial_slots, ["r4-s3"]))
    wait_until(lambda: cluster.client.list_files(dump_number=1), timeout_s=60)


@pytest.mark.parametrize(("kind", "options"), [("pause", {}), ("network-partition", {"direction": "inbound"})])
def test_rack_with_the_etcd_leader_that_fails_after_an_alert_costs_no_lookback(start_cluster, kind, options):
    cluster = start_cluster("small", {"dump.duration_s": 4})
    initial_slots = start_capturing(cluster)
    target = f"rack/{cluster.spec.servers_by_name[cluster.client.get_status().store_leader].rack}"
    cluster.client.send_alert()
    cluster.inject_fault(kind, target, **options)
    wait_for_capture(cluster, 2)
    cluster.restore(target)
    orphans = list_owned_slots(initial_slots, select_servers(cluster.spec, target))
    check_promises(cluster, initial_slots, movable_slots=orphans)
