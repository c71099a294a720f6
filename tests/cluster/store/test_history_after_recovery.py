"""Whatever etcd forgets, and whichever backup is restored when, no answer about a run or dump changes."""

import contextlib
from dataclasses import replace

import pytest

from runctl.api.schemas.data import DataSelection
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_ticks
from runctl.sim.faults import list_process_targets
from runctl.sim.profiles import build_profile, get_profile
from tests.cluster.store.test_archive_recovery import (
    take_run,
    wait_for_archive_recovery,
    wait_for_new_epochs,
    wait_until_trimmed,
)
from tests.cluster.store.test_older_store import read_epochs, repeat_until_accepted
from tests.support.cells import limit_cell_size
from tests.support.history_answers import HistoryChecker
from tests.support.progress import sleep_until_tick, wait_for_capture
from tests.support.run_checks import (
    send_checked_alert,
    send_numbered_alert,
    wait_for_dump,
    wait_for_dump_number,
    wait_for_run,
)
from tests.support.waiting import wait_until

SLOT_COUNT = 4


def build_config(member_count=3):
    profile = replace(get_profile("small"), slot_count=SLOT_COUNT, run_bytes_per_s=5000, racks_per_row=1)
    if member_count == 5:
        profile = replace(profile, rack_sizes=(2,) * 5, etcd_member_count=5)
    return build_profile(profile, {"dump.duration_s": 2, "dump.pretrigger_s": 0.2, "processes": []})


def take_run_and_dump(cluster, is_complete):
    client = cluster.client
    run_number = repeat_until_accepted(client.start_run).number
    wait_for_capture(cluster)
    if not is_complete:
        cluster.inject_fault("frontend-link-down", "module/m1")
    alert = send_checked_alert(client)
    if not is_complete:
        sleep_until_tick(cluster, alert.start_tick + to_ticks(1.5))
        cluster.restore("module/m1")
    dump = wait_for_dump(cluster, wait_for_dump_number(client, alert))
    wait_for_capture(cluster)
    client.stop_run()
    run = wait_for_run(cluster, run_number)
    assert bool(run.lost_ticks) == bool(dump.lost_ticks) == (not is_complete)
    return run, dump


def record_answers(checker, run, dump=None):
    wait_until(lambda: checker.record_answers(run=run.number))
    if dump:
        wait_until(lambda: checker.record_answers(dump=dump.number))


def build_history(cluster, checker, targets, backup_directory):
    """Write the backups `old` and `new`, and snapshot the disks of `targets` with the old one."""
    client = cluster.client
    released_run = take_run(cluster)
    wait_until_trimmed(cluster, released_run.stop_tick, run_number=released_run.number)
    # The old state has an open run that ends later.
    cut_run_number = client.start_run().number
    wait_for_capture(cluster)
    client.back_up_store(backup_directory / "old")
    cluster.inject_fault("snapshot-disk", *targets)
    wait_for_capture(cluster)
    client.stop_run()
    cut_run = wait_for_run(cluster, cut_run_number)
    client.release_files("copied", run_numbers=[released_run.number])

    archived = [take_run_and_dump(cluster, is_complete) for is_complete in (True, False)]
    last_run, last_dump = archived[-1]
    wait_until_trimmed(cluster, last_dump.stop_tick, dump_number=last_dump.number)
    wait_until_trimmed(cluster, last_run.stop_tick, run_number=last_run.number)
    cluster.inject_fault("wipe-disk", *list_process_targets(cluster.spec, NodeKind.STORAGE))
    cluster.wait_until_healthy()
    for records in ((released_run,), (cut_run,), *archived):
        record_answers(checker, *records)

    cluster.inject_fault("pause", *list_process_targets(cluster.spec, NodeKind.ARCHIVER))
    record_answers(checker, *take_run_and_dump(cluster, False))
    open_run_number = repeat_until_accepted(client.start_run).number
    wait_until(lambda: checker.record_open_run(open_run_number))
    client.back_up_store(backup_directory / "new")


def wait_for_all_answers(checker):
    pending = []

    def are_all_answered():
        pending[:] = checker.list_pending_questions()
        return not pending

    wait_until(are_all_answered, 90, ("answers to", pending))


@pytest.mark.parametrize(
    ("fault", "are_controllers_affected", "backup_name", "cell_count", "member_count"),
    # Every pair of values of the first four parameters occurs.
    [
        ("wipe-disk", False, None, 2, 3),
        ("wipe-disk", False, "new", 1, 5),
        ("wipe-disk", True, "old", 1, 3),
        ("rollback-disk", False, "old", 2, 3),
        ("rollback-disk", True, None, 1, 5),
        ("rollback-disk", True, "new", 2, 3),
    ],
)
def test_answers_survive_a_recovery(
    start_cluster, tmp_path, monkeypatch, fault, are_controllers_affected, backup_name, cell_count, member_count
):
    limit_cell_size(monkeypatch, SLOT_COUNT // cell_count)
    cluster = start_cluster(build_config(member_count))
    assert len(cluster.spec.cells) == cell_count
    client = cluster.client
    kinds = [NodeKind.ETCD, NodeKind.CONTROLLER] if are_controllers_affected else [NodeKind.ETCD]
    targets = list_process_targets(cluster.spec, *kinds)

    with contextlib.closing(HistoryChecker(client.settings)) as checker:
        build_history(cluster, checker, targets, tmp_path)
        epochs, open_dump = read_epochs(cluster), send_numbered_alert(client)
        with checker.check_continuously():
            cluster.inject_fault(fault, *targets)
            cluster.restore(*list_process_targets(cluster.spec, NodeKind.ARCHIVER))
            if backup_name:
                # The first accepted attempt precedes the recovery of the cells and of the archive.
                repeat_until_accepted(lambda: client.restore_store(tmp_path / backup_name))
            wait_for_new_epochs(cluster, epochs)
            wait_for_all_answers(checker)
            for name in ("old", "new") if backup_name else ():
                repeat_until_accepted(lambda name=name: client.restore_store(tmp_path / name))
            cluster.wait_until_healthy()
        wait_for_all_answers(checker)

    dump = wait_for_dump(cluster, open_dump.number)
    assert (dump.state, dump.start_tick, dump.stop_tick) == ("complete", open_dump.start_tick, open_dump.stop_tick)
    run = wait_for_run(cluster, client.stop_run().number)
    for selection in (DataSelection(run=run.number), DataSelection(dump=dump.number)):
        assert wait_until(lambda selection=selection: client.verify_data(selection)).verdict == "intact"


def test_reason_of_an_unarchived_loss_outlives_etcd_and_the_controllers(start_cluster):
    cluster = start_cluster(build_config())
    cluster.inject_fault("pause", *list_process_targets(cluster.spec, NodeKind.ARCHIVER))
    run, _ = take_run_and_dump(cluster, is_complete=False)
    gaps, epochs = cluster.client.list_gaps(run.number), read_epochs(cluster)
    # New writers would ask the front-end again about ticks that are still in the ring.
    sleep_until_tick(cluster, run.stop_tick + to_ticks(cluster.spec.ring_depth_s))
    cluster.inject_fault("wipe-disk", *list_process_targets(cluster.spec, NodeKind.ETCD, NodeKind.CONTROLLER))
    cluster.restore(*list_process_targets(cluster.spec, NodeKind.ARCHIVER))
    wait_for_new_epochs(cluster, epochs)
    wait_until(lambda: cluster.client.get_run(run.number).pending_ticks == 0, 60)
    assert cluster.client.list_gaps(run.number) == gaps


def test_destroyed_run_and_dump_are_lost_if_restored_after_later_data_was_archived(start_cluster, tmp_path):
    cluster = start_cluster(build_config())
    client = cluster.client
    take_run(cluster)
    client.back_up_store(tmp_path / "old")
    cluster.inject_fault("power-loss", "site/surface")
    run, dump = take_run_and_dump(cluster, is_complete=True)
    client.back_up_store(tmp_path / "new")

    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("wipe-disk", "site/underground")
    for path in cluster.layout.directory.glob("servers/surface-*/agent.json.gz"):
        path.unlink()
    cluster.restore("all")
    repeat_until_accepted(lambda: client.restore_store(tmp_path / "old"))
    wait_for_archive_recovery(cluster)
    later_run, later_dump = take_run_and_dump(cluster, is_complete=True)
    wait_until_trimmed(cluster, later_dump.stop_tick, dump_number=later_dump.number)
    wait_until_trimmed(cluster, later_run.stop_tick, run_number=later_run.number)
    client.restore_store(tmp_path / "new")
    wait_for_archive_recovery(cluster)

    assert client.get_dump(dump.number).lost_ticks == dump.requested_ticks
    assert client.get_run(run.number).lost_ticks == SLOT_COUNT * (run.stop_tick - run.start_tick)
    assert {gap.reason for gap in client.list_gaps(run.number)} == {"cause_unknown"}
    assert client.verify_data(DataSelection(run=run.number)).violations == []
    assert client.verify_data(DataSelection(run=later_run.number)).verdict == "intact"
