"""Standbys and spare storage nodes save through a failure while no controller can act."""

import time
from collections import Counter, defaultdict
from itertools import permutations

import pytest

from runctl.model.identifiers import NodeKind, Stream
from runctl.readout.trace import SAVE_RECORD, TRACE_SUFFIX
from runctl.sim.faults import list_process_targets, select_servers
from tests.support.progress import LONGER_THAN_RING_S, start_capturing, start_dumping, wait_for_capture
from tests.support.promises import check_promises, list_owned_slots, wait_for_moves
from tests.support.waiting import wait_until


def test_rack_lost_while_controllers_and_etcd_are_paused_for_25_s_of_a_dump_loses_nothing(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 27})
    initial_slots = start_dumping(cluster)
    orphans = list_owned_slots(initial_slots, select_servers(cluster.spec, "rack/r4"))
    control_plane = list_process_targets(cluster.spec, NodeKind.CONTROLLER, NodeKind.ETCD)
    cluster.inject_fault("pause", *control_plane)
    cluster.inject_fault("power-loss", "rack/r4")
    wait_for_capture(cluster, 25)
    wait_for_moves(cluster, initial_slots, orphans, cluster.restore(*control_plane))
    check_promises(cluster, initial_slots, movable_slots=orphans)


def test_writers_that_restart_twice_after_a_rack_is_lost_without_a_control_plane_lose_nothing(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 15})
    start_dumping(cluster)
    control_plane = list_process_targets(cluster.spec, NodeKind.CONTROLLER, NodeKind.ETCD)
    writers = [f"process/{node.name}" for node in cluster.spec.list_nodes(NodeKind.READOUT) if node.server.rack != "r4"]
    cluster.inject_fault("pause", *control_plane)
    cluster.inject_fault("power-loss", "rack/r4")
    for duration_s in (2, LONGER_THAN_RING_S):
        wait_for_capture(cluster, stream=Stream.RAW)
        cluster.inject_fault("kill", *writers)
        wait_for_capture(cluster, duration_s)
    cluster.restore(*control_plane, "rack/r4")
    cluster.wait_until_healthy()
    check_promises(cluster)
    # Each incarnation of a writer has its own trace.
    traces_by_epoch = defaultdict(set)
    for path in cluster.layout.logs_directory.glob("*" + TRACE_SUFFIX):
        data = path.read_bytes()
        for _, slot, _, epoch, *_ in SAVE_RECORD.iter_unpack(data[: len(data) - len(data) % SAVE_RECORD.size]):
            traces_by_epoch[slot, epoch].add(path.name)
    assert max(map(len, traces_by_epoch.values())) == 1


@pytest.mark.parametrize("interval_s", [0, 3])
def test_two_etcd_servers_that_also_read_slots_lose_nothing_when_they_fail(start_cluster, interval_s):
    cluster = start_cluster("small", {"dump.duration_s": 6})
    initial_slots = start_dumping(cluster)
    servers = max(
        permutations([node.server.name for node in cluster.spec.list_nodes(NodeKind.ETCD)], 2),
        key=lambda pair: sum((slot.server, slot.standby_server) == pair for slot in initial_slots),
    )
    assert all(list_owned_slots(initial_slots, [server]) for server in servers)
    targets = [f"server/{server}" for server in servers]
    cluster.inject_fault("power-loss", targets[0])
    time.sleep(interval_s)
    cluster.inject_fault("power-loss", targets[1])
    wait_for_capture(cluster, LONGER_THAN_RING_S)
    cluster.restore(*targets)
    cluster.wait_until_healthy()
    check_promises(cluster, initial_slots, movable_slots=list_owned_slots(initial_slots, servers))


def test_rack_lost_while_the_controllers_are_starved_of_cpu_time_loses_nothing(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 6})
    initial_slots = start_dumping(cluster)
    orphans = list_owned_slots(initial_slots, select_servers(cluster.spec, "rack/r4"))
    controllers = list_process_targets(cluster.spec, NodeKind.CONTROLLER)
    cluster.inject_fault("slow-cpu", *controllers, cpu_percent=1)
    cluster.inject_fault("power-loss", "rack/r4")
    wait_for_capture(cluster, LONGER_THAN_RING_S)
    wait_for_moves(cluster, initial_slots, orphans, cluster.restore(*controllers))
    check_promises(cluster, initial_slots, movable_slots=orphans)


def test_controllers_that_return_replace_no_live_writer_of_a_storage_server_that_failed_meanwhile(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 15})
    initial_slots = start_dumping(cluster)
    [(server, _)] = Counter(name for slot in initial_slots for name in slot.storage_servers).most_common(1)
    orphans = list_owned_slots(initial_slots, [server])
    controllers = list_process_targets(cluster.spec, NodeKind.CONTROLLER)
    cluster.inject_fault("pause", *controllers)
    cluster.inject_fault("power-loss", f"server/{server}")
    wait_for_capture(cluster, LONGER_THAN_RING_S)
    wait_for_moves(cluster, initial_slots, orphans, cluster.restore(*controllers))
    check_promises(cluster, initial_slots, movable_slots=orphans)


def test_controllers_that_hear_only_their_own_servers_change_no_lease_and_no_loss_reason(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 6})
    initial_slots = start_dumping(cluster)
    cluster.inject_fault("frontend-link-down", "all", duration_s=0.2)
    cluster.inject_fault("network-partition", "all", peers=["role/controller"])
    wait_for_capture(cluster, 18)
    cluster.restore("all")
    cluster.wait_until_healthy()
    check_promises(cluster, initial_slots, loss_reasons={"frontend_down"})


def test_rack_lost_in_the_same_second_as_an_alert_that_etcd_never_saw_costs_no_lookback(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 8})
    initial_slots = start_capturing(cluster)
    control_plane = list_process_targets(cluster.spec, NodeKind.CONTROLLER, NodeKind.ETCD)
    cluster.inject_fault("pause", *control_plane)
    fault_time = cluster.inject_fault("power-loss", "rack/r4")
    assert time.monotonic() - fault_time < 1
    alert = cluster.client.send_alert()
    assert (alert.number, alert.unconfirmed_slots) == (None, [])
    wait_for_capture(cluster, stream=Stream.RAW)
    wait_for_capture(cluster, LONGER_THAN_RING_S)
    cluster.restore(*control_plane)

    wait_until(cluster.client.list_dumps)
    orphans = list_owned_slots(initial_slots, select_servers(cluster.spec, "rack/r4"))
    check_promises(cluster, initial_slots, movable_slots=orphans)
    [dump] = cluster.client.list_dumps()
    assert dump.saved_ticks == len(initial_slots) * (alert.stop_tick - alert.start_tick)
