"""Failures of a power row, of one cell's controllers and of one cell's disks, on a cluster of two cells."""

import time

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.api.schemas.data import DataSelection
from runctl.sim.faults import select_servers
from tests.support.archive import assert_tiling, read_records
from tests.support.cells import build_two_cell_config, list_cell_slots
from tests.support.cli import run_cli_json
from tests.support.controllers import colocate_active_controllers, format_targets, wait_for_active_controllers
from tests.support.progress import start_capturing, wait_for_capture
from tests.support.promises import RESUME_BOUND_S, check_promises, count_moves, list_moved_slots, list_owned_slots
from tests.support.run_checks import send_checked_alert, wait_for_dump, wait_for_dump_number, wait_for_run
from tests.support.storage_cluster import get_condition_keys
from tests.support.waiting import wait_until

PARTITIONS = [{"name": "a", "modules": ["m1"]}, {"name": "b", "modules": ["m2"]}]


def test_row_with_all_active_controllers_is_lost_in_a_dump(start_cluster):
    check_row_loss_in_dump(start_cluster(build_two_cell_config()))


def check_row_loss_in_dump(cluster):
    initial_slots = start_capturing(cluster)
    target = f"row/{colocate_active_controllers(cluster).row}"
    servers = select_servers(cluster.spec, target)
    orphans, controllers = list_owned_slots(initial_slots, servers), wait_for_active_controllers(cluster)
    assert {cluster.spec.cells_by_slot[slot] for slot in orphans} == {0, 1}
    assert all(node.server.name in servers for node in controllers)

    alert = send_checked_alert(cluster.client)
    fault_time = cluster.inject_fault("power-loss", target)
    wait_for_capture(cluster)
    wait_for_active_controllers(cluster, controllers)
    timeout_s = fault_time + RESUME_BOUND_S - time.monotonic()
    wait_until(lambda: list_moved_slots(cluster, initial_slots) >= orphans, timeout_s)

    assert wait_for_dump(cluster, wait_for_dump_number(cluster.client, alert)).state == "complete"
    check_promises(cluster)
    assert count_moves(cluster, initial_slots) == dict.fromkeys(orphans, 1)


def test_cell_without_a_controller_is_degraded_and_does_not_stop_the_other_partition(start_cluster, tmp_path):
    cluster = start_cluster(build_two_cell_config({"partitions": PARTITIONS}))
    client = cluster.client
    unobserved_run = client.start_run("a")
    wait_for_capture(cluster, slots=list_cell_slots(cluster, 0))
    initial_slots = client.list_slots()
    targets = format_targets(cluster.spec.list_controllers(0))
    cluster.inject_fault("pause", *targets)
    wait_until(lambda: "cell_unavailable" in get_condition_keys(cluster), 3)

    status = client.get_status()
    assert (status.health, status.partitions[0].health, status.min_ring_headroom_s) == ("degraded", "degraded", None)
    assert status.active_controller and status.cell_controllers[0] is None and status.cell_controllers[1]
    with pytest.raises(CommandRefusedError, match="no controller of cell 0"):
        client.next_run("a")
    assert [slot.slot for slot in client.list_slots() if slot.state == "unknown"] == list_cell_slots(cluster, 0)
    assert client.describe_slot(0).state == client.describe_server(initial_slots[0].server).state == "unknown"
    assert initial_slots[-1].slot in client.describe_server(initial_slots[-1].server).owned_slots

    client.start_run("b")
    wait_for_capture(cluster, 1)
    run = client.stop_run("b")
    assert (run.state, run.lost_ticks, run.pending_ticks) == ("stopped", 0, 0)
    logs = read_records(client.export_data(DataSelection(run=run.number), tmp_path).files)
    assert sorted(slot for slot, _stream in logs) == list_cell_slots(cluster, 1)
    for records in logs.values():
        assert_tiling(records, run.start_tick, run.stop_tick)
    assert client.get_run(unobserved_run.number).pending_ticks is None
    assert client.get_status().health == "degraded"

    client.stop_run("a", wait=False)
    cluster.restore(*targets)
    assert wait_for_run(cluster, unobserved_run.number).lost_ticks == 0
    cluster.wait_until_healthy()
    check_promises(cluster, initial_slots)


def test_declare_lost_records_losses_only_in_the_cell_of_the_disks(start_cluster):
    config = build_two_cell_config({"ring_depth_s": 6, "dump.pretrigger_s": 1}, archiver_count=0)
    check_declared_losses(start_cluster(config))


def check_declared_losses(cluster):
    client = cluster.client
    run = client.start_run()
    # The start of the run must have left the ring, or the new owner would read it again.
    wait_for_capture(cluster, 7)
    slot = client.describe_slot(list_cell_slots(cluster, 1)[0])
    storage_targets = [f"process/storage-{server}" for server in slot.storage_servers]
    cluster.inject_fault("pause", f"process/{slot.process}", *storage_targets)
    wait_until(lambda: "storage_unreadable" in get_condition_keys(cluster))
    for server in slot.storage_servers:
        assert slot.slot in run_cli_json(cluster, "declare-lost", server, "--reason", "flooded")["affected_slots"]
    wait_until(
        lambda: not {"slots_unfenced", "storage_unreadable", "storage_copy_missing"} & get_condition_keys(cluster)
    )

    check_promises(cluster, loss_reasons={"storage_lost"})
    lost_slots = {gap.slot for gap in client.list_gaps(run_number=run.number)}
    assert {slot.slot} <= lost_slots <= set(list_cell_slots(cluster, 1))
    cluster.restore(*storage_targets)
    wait_until(lambda: all(disk.state not in ("lost", "down") for disk in client.list_storage()))
