"""Users see one cluster: each command covers both cells."""

import sys

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.api.schemas.data import DataSelection
from runctl.model.identifiers import NodeKind
from runctl.sim.processes import is_process_alive
from tests.support.archive import assert_tiling, list_surface_paths, read_records
from tests.support.cells import build_two_cell_config, list_cell_slots
from tests.support.cli import run_cli, run_cli_json
from tests.support.declared_processes import declare_processes
from tests.support.progress import start_capturing, wait_for_capture
from tests.support.promises import check_promises, list_moved_slots, list_owned_slots
from tests.support.run_checks import send_numbered_alert, wait_for_dump, wait_for_run
from tests.support.waiting import wait_until

RECORDER_PROGRAM = """
import sys
from runctl.sdk import follow_slots
with open(sys.argv[1], "a", buffering=1) as file:
    for batch in follow_slots(sys.argv[2]):
        for slot, records in batch.items():
            file.write("".join(f"{slot},{record.start_tick}\\n" for record in records if hasattr(record, "payload")))
"""


def test_data_of_both_cells_is_followed_exported_archived_verified_and_released(start_cluster, tmp_path):
    cluster = start_cluster(build_two_cell_config({"dump.duration_s": 2, "dump.pretrigger_s": 1}))
    client, output_path = cluster.client, tmp_path / "fragments"
    followed_slots = [list_cell_slots(cluster, cell)[0] for cell in (0, 1)]
    command = [sys.executable, "-c", RECORDER_PROGRAM, str(output_path), ",".join(map(str, followed_slots))]
    declare_processes(cluster, {"name": "recorder", "command": command})
    wait_until(lambda: client.get_status().followers)
    client.start_run()
    wait_for_capture(cluster, 2)
    run = wait_for_run(cluster, client.stop_run().number)

    ticks = range(run.start_tick, run.stop_tick, cluster.spec.grid_ticks)
    expected_lines = sorted(f"{slot},{tick}" for slot in followed_slots for tick in ticks)
    wait_until(lambda: sorted(output_path.read_text().split()) == expected_lines)

    exported_logs = read_records(client.export_data(DataSelection(run=run.number), tmp_path).files)
    assert exported_logs.keys() == {(slot, "reduced") for slot in cluster.spec.slots_by_id}
    for records in exported_logs.values():
        assert_tiling(records, run.start_tick, run.stop_tick)

    # It is refused until every slot of the run is archived.
    mark_command = ("mark-copied", "--run", run.number, "--location", "tape")
    wait_until(lambda: run_cli(cluster, *mark_command, expected_code=None).returncode == 0, 90)
    names = sorted(file.name for file in client.list_files(run_number=run.number))
    wait_until(lambda: sorted(path.name for path in list_surface_paths(cluster, "*.hdf5")) == sorted(2 * names))
    archived_logs = read_records({path.name: path for path in list_surface_paths(cluster, "*.hdf5")}.values())
    leading_gap = (0, run.start_tick, "not_requested")
    assert archived_logs == {log: [leading_gap, *records] for log, records in exported_logs.items()}
    report = run_cli_json(cluster, "verify", "--run", run.number)
    payload_bytes = sum(len(payload) for records in exported_logs.values() for _, _, payload in records)
    assert (report["ok"], report["lost_ticks"], report["payload_bytes"]) == (True, "0", payload_bytes)

    drill = wait_for_dump(cluster, send_numbered_alert(client, is_drill=True).number)
    assert 0 < run_cli_json(cluster, "describe", "dump", drill.number)["min_ring_headroom_s"] < 10
    check_promises(cluster)
    run_cli(cluster, "release", "--run", run.number, "--reason", "on tape", "--force")
    wait_until(lambda: not {path.name for path in list_surface_paths(cluster)} & set(names))


def test_move_drain_and_rolling_restart_cover_both_cells(start_cluster):
    cluster = start_cluster(build_two_cell_config())
    client = cluster.client
    initial_slots = start_capturing(cluster)
    first, last = initial_slots[0], initial_slots[-1]
    cells = cluster.spec.cells_by_server
    target = next(slot.server for slot in initial_slots if slot.server != first.server and cells[slot.server] == 0)
    with pytest.raises(CommandRefusedError, match="can move only within cell 1"):
        client.move_slots([first.slot, last.slot], target)
    assert not list_moved_slots(cluster, initial_slots)
    assert [move.slot for move in client.move_slots([first.slot, last.slot]).moves] == [first.slot, last.slot]
    assert list_moved_slots(cluster, initial_slots) == {first.slot, last.slot}

    slots, servers = client.list_slots(), {"r1-s1", "r1-s2"}
    assert {cluster.spec.cells_by_server[server] for server in servers} == {0, 1}
    for server in sorted(servers):
        assert "can be rebooted" in run_cli(cluster, "drain", server, timeout_s=120).stdout
    status = client.get_status()
    assert servers.isdisjoint([status.active_controller, *status.cell_controllers])
    assert all(servers.isdisjoint({slot.server, *slot.storage_servers}) for slot in client.list_slots())
    assert list_moved_slots(cluster, slots) == list_owned_slots(slots, servers)
    for server in servers:
        client.undrain_server(server)

    kinds = {NodeKind.AGENT, NodeKind.CONTROLLER, NodeKind.READOUT, NodeKind.STORAGE}
    old_pids = [process.pid for process in cluster.list_processes() if process.kind in kinds]
    result = run_cli_json(cluster, "restart", "cluster", timeout_s=400)
    assert (result["state"], result["skipped_servers"]) == ("finished", [])
    assert not any(map(is_process_alive, old_pids))
    wait_for_capture(cluster)
    check_promises(cluster)


def test_module_and_servers_that_are_added_in_a_run_become_a_second_cell(start_cluster):
    partitions = [{"name": "a", "modules": ["m1"]}, {"name": "b", "modules": ["m2"]}]
    config, initial_config = (build_two_cell_config({"partitions": partitions[:count]}) for count in (2, 1))
    del initial_config["modules"][1]
    for rack in initial_config["sites"][0]["racks"]:
        server = rack["servers"][1]
        server.update(slot_capacity=0, roles=[role for role in server["roles"] if role != "storage"])
    cluster = start_cluster(initial_config)
    client = cluster.client
    client.start_run("a")
    wait_for_capture(cluster)
    initial_slots = client.list_slots()
    assert len(client.get_status().cell_controllers) == 1

    cluster.apply_config(config)
    cluster.wait_until_healthy()
    assert [server is not None for server in client.get_status().cell_controllers] == [True, True]
    client.start_run("b")
    wait_for_capture(cluster, 1)
    assert {slot.server[-2:] for slot in client.list_slots() if slot.module == "m2"} == {"s2"}
    check_promises(cluster, initial_slots)
