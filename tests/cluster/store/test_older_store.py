"""A whole cluster whose etcd goes back three runs, or is lost, without anyone telling it."""

from concurrent.futures import ThreadPoolExecutor

from runctl.api.errors import ApiError
from runctl.etcd.addresses import list_member_servers
from runctl.model.blocks import LogRange
from runctl.model.identifiers import NodeKind, Stream
from tests.support.cli import run_cli, run_cli_json
from tests.support.progress import wait_for_capture
from tests.support.promises import check_promises
from tests.support.run_checks import send_numbered_alert, wait_for_dump, wait_for_run
from tests.support.waiting import wait_until


def list_etcd_targets(cluster):
    return [f"server/{server.name}" for server in list_member_servers(cluster.spec)]


def read_epochs(cluster):
    return {slot.slot: slot.epoch for slot in cluster.client.list_slots()}


def start_run_with_new_epochs(cluster):
    run = cluster.client.start_run()
    wait_for_capture(cluster)
    run_cli(cluster, "move", "0-2")
    cluster.wait_until_healthy()
    return run.number


def take_runs(cluster, run_count):
    numbers = []
    for _ in range(run_count):
        numbers.append(start_run_with_new_epochs(cluster))
        cluster.client.stop_run()
    return [wait_for_run(cluster, number) for number in numbers]


def repeat_until_accepted(command):
    """Send `command` without a pause, so that one attempt reaches the store in its first moments."""
    error_messages = set()

    def try_command():
        try:
            return command()
        except ApiError as error:
            error_messages.add(str(error))
            return None

    return wait_until(try_command, 60, ("a result other than", error_messages), interval_s=0.01)


def wait_for_recovery(cluster, old_epochs):
    wait_until(lambda: all(epoch > old_epochs[slot] for slot, epoch in read_epochs(cluster).items()), 60)
    cluster.wait_until_healthy()


def check_runs_are_intact(cluster, runs):
    for run in runs:
        stored = cluster.client.get_run(run.number)
        assert (stored.start_tick, stored.stop_tick, stored.lost_ticks) == (run.start_tick, run.stop_tick, 0)
        assert run_cli_json(cluster, "verify", "--run", run.number)["ok"]


def test_store_goes_back_three_runs_during_a_run_and_a_dump(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 8})
    runs = take_runs(cluster, 1)
    cluster.inject_fault("snapshot-disk", *list_etcd_targets(cluster))
    runs += take_runs(cluster, 2)
    open_run_number = start_run_with_new_epochs(cluster)
    alert = send_numbered_alert(cluster.client)
    epochs = read_epochs(cluster)

    cluster.inject_fault("power-loss", *list_etcd_targets(cluster))
    cluster.inject_fault("rollback-disk", *list_etcd_targets(cluster))
    cluster.restore(*list_etcd_targets(cluster))
    drill = repeat_until_accepted(lambda: cluster.client.send_alert("first-moment", is_drill=True).number)
    wait_for_recovery(cluster, epochs)

    dump = wait_for_dump(cluster, alert.number)
    assert (dump.state, dump.start_tick, dump.stop_tick) == ("complete", alert.start_tick, alert.stop_tick)
    assert drill > alert.number
    assert cluster.client.stop_run().number == open_run_number
    runs += [wait_for_run(cluster, open_run_number), *take_runs(cluster, 1)]
    assert runs[-1].number > open_run_number
    check_runs_are_intact(cluster, runs)
    assert "store_older" in [event.kind for event in cluster.client.list_events()]
    check_promises(cluster)


def test_lost_store_is_restored_from_a_backup_that_is_three_runs_old(cluster, tmp_path):
    runs = take_runs(cluster, 1)
    note, config = cluster.client.add_note("before the backup"), cluster.client.get_config()
    marked_name = wait_until(cluster.client.list_files)[0].name
    run_cli(cluster, "mark-copied", marked_name, "--location", "tape 17")
    run_cli(cluster, "store", "backup", tmp_path / "backup")
    runs += take_runs(cluster, 3)
    epochs = read_epochs(cluster)

    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("wipe-disk", *list_etcd_targets(cluster))
    cluster.restore("all")
    wait_for_recovery(cluster, epochs)
    assert cluster.client.list_notes() == []
    assert run_cli_json(cluster, "store", "restore", tmp_path / "backup")["restored_key_count"] > 0

    assert (cluster.client.list_notes(), cluster.client.get_config()) == ([note], config)
    [marked_file] = wait_until(lambda: [file for file in cluster.client.list_files() if file.offsite_copy])
    assert (marked_file.name, marked_file.offsite_copy.location) == (marked_name, "tape 17")
    runs += take_runs(cluster, 1)
    assert runs[-1].number > runs[-2].number
    check_runs_are_intact(cluster, runs)
    check_promises(cluster)


def test_no_number_is_reused_after_a_blackout_that_rolls_back_the_controllers_too(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 1, "dump.pretrigger_s": 1})
    targets = [
        *list_etcd_targets(cluster),
        *(f"process/{node.name}" for node in cluster.spec.list_nodes(NodeKind.CONTROLLER)),
    ]
    cluster.inject_fault("snapshot-disk", *targets)
    dump = wait_for_dump(cluster, send_numbered_alert(cluster.client).number)
    runs = take_runs(cluster, 3)
    epochs = read_epochs(cluster)
    log_range = LogRange(0, Stream.REDUCED, runs[0].start_tick, runs[0].stop_tick)
    first_block = cluster.client.read_log(log_range)[0]

    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("rollback-disk", *targets)
    cluster.restore("all")
    with ThreadPoolExecutor() as pool:
        new_dump_number = pool.submit(repeat_until_accepted, lambda: cluster.client.send_alert("first-moment").number)
        new_run = repeat_until_accepted(cluster.client.start_run)
    assert new_run.number > runs[-1].number
    assert new_dump_number.result() > dump.number

    wait_for_recovery(cluster, epochs)
    cluster.client.stop_run()
    assert cluster.client.read_log(log_range._replace(end_tick=first_block.end_tick))[0].gap_reason is None
    check_runs_are_intact(cluster, runs)
    assert cluster.client.get_dump(dump.number).stop_tick == dump.stop_tick
    check_promises(cluster)


def test_operator_starts_the_store_without_a_member_that_does_not_return(cluster):
    absent, *present = [server.name for server in list_member_servers(cluster.spec)]
    assert "no etcd member is waiting" in run_cli(cluster, "store", "recover", absent, expected_code=1).stderr
    cluster.inject_fault("power-loss", *list_etcd_targets(cluster))
    cluster.restore(*(f"server/{server}" for server in present))
    wait_until(
        lambda: sum(f"waiting for {absent}, which" in item.reason for item in cluster.client.list_store_members()) == 2
    )
    assert "unreachable" in run_cli(cluster, "store", "status").stdout

    run_cli(cluster, "store", "recover", "misspelt", expected_code=2)
    assert absent in run_cli(cluster, "store", "recover", present[0], expected_code=1).stderr
    run_cli(cluster, "store", "recover", absent)
    assert repeat_until_accepted(cluster.client.start_run).number == 1


def test_stop_survives_an_immediate_blackout_that_rolls_back_the_control_servers(start_cluster):
    cluster = start_cluster(overrides={"processes": []})
    nodes = [*cluster.spec.list_nodes(NodeKind.ETCD), *cluster.spec.list_nodes(NodeKind.CONTROLLER)]
    targets = sorted({f"server/{node.server.name}" for node in nodes})
    cluster.client.start_run()
    wait_for_capture(cluster)
    cluster.inject_fault("snapshot-disk", *targets)
    cluster.wait_until_healthy()
    run = cluster.client.stop_run()
    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("rollback-disk", *targets)
    cluster.restore("all")
    wait_until(lambda: "store_older" in [event.kind for event in cluster.client.list_events()], 60)
    assert repeat_until_accepted(lambda: cluster.client.get_run(run.number)).stop_tick == run.stop_tick
