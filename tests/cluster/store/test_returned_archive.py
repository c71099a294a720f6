"""Archive files that return after a recovery or a restore has decided their ticks without them."""

import contextlib
import json
import time

from msgspec.structs import replace

from runctl.api.errors import ApiError
from runctl.api.schemas.data import DataSelection
from runctl.etcd.backup import decode_backup, encode_backup
from runctl.model.identifiers import NodeKind
from runctl.model.run_state_cache import MAX_RECORD_COUNT
from runctl.runs.tables import CONTROL, RUNS
from tests.cluster.store.test_archive_recovery import (
    list_targets,
    reinstall_cluster,
    remove_last_module,
    take_run,
    wait_for_archive_recovery,
    wait_for_new_epochs,
    wait_until_trimmed,
)
from tests.cluster.store.test_older_store import read_epochs, repeat_until_accepted
from tests.support.archive import assert_tiling, list_surface_paths, read_records
from tests.support.cli import run_cli
from tests.support.progress import wait_for_capture
from tests.support.run_checks import wait_for_run
from tests.support.waiting import wait_until

OVERRIDES = {"processes": [], "archive.file_duration_s": 2}


def unmount_archive(cluster):
    """Power the archivers off and hide their files. Return each hidden path with its original one."""
    cluster.inject_fault("power-loss", "site/surface")
    directories = {path.parents[1] for path in list_surface_paths(cluster)}
    paths = [
        path for directory in directories for name in ("files", "manifests") for path in (directory / name).iterdir()
    ]
    return {path.rename(path.parents[1] / f"unmounted-{path.name}"): path for path in paths}


def mount_archive(hidden_paths):
    for hidden_path, path in hidden_paths.items():
        hidden_path.rename(path)


def count_fragments(client, selection):
    verification = repeat_until_accepted(lambda: client.verify_data(selection))
    return None if verification.violations else verification.fragment_count


def test_returned_file_cancels_the_loss_of_a_run_that_was_open_in_the_recovery(start_cluster, tmp_path):
    cluster = start_cluster(overrides=OVERRIDES)
    client = cluster.client
    run = client.start_run()
    wait_for_capture(cluster)
    [file, *_] = wait_until(lambda: [file for file in client.list_files() if len(file.copies) == 2], 60)
    epochs, hidden_paths = read_epochs(cluster), unmount_archive(cluster)
    cluster.inject_fault("power-loss", "site/underground")
    # New writers would capture again whatever is still in the ring.
    time.sleep(cluster.spec.ring_depth_s)
    cluster.inject_fault("wipe-disk", *list_targets(cluster, NodeKind.ETCD, NodeKind.STORAGE))
    cluster.restore("all")
    wait_for_new_epochs(cluster, epochs)
    wait_for_capture(cluster)
    repeat_until_accepted(client.stop_run)
    wait_until_trimmed(cluster, wait_for_run(cluster, run.number).stop_tick, run_number=run.number)

    def list_early_gaps():
        return [gap for gap in client.list_gaps(run.number) if gap.start_tick < file.stop_tick]

    assert {gap.reason for gap in list_early_gaps()} == {"cause_unknown"}
    old_count = count_fragments(client, DataSelection(run=run.number))
    mount_archive(hidden_paths)
    wait_until(lambda: not list_early_gaps(), 60)

    def verify_if_consistent():
        verification = client.verify_data(DataSelection(run=run.number))
        return verification.lost_ticks == client.get_run(run.number).lost_ticks and verification

    verification = wait_until(verify_if_consistent, 60)
    assert verification.fragment_count > old_count and verification.violations == []

    # The returned files and those with the gap records are rewritten, and then deleted.
    def list_files_without_overlaps():
        files = client.list_files()
        has_only_listed_copies = {path.name for path in list_surface_paths(cluster)} == {file.name for file in files}
        return has_only_listed_copies and not any(file.overlapping_files for file in files) and files

    assert file.name not in [other.name for other in wait_until(list_files_without_overlaps, 90)]
    run_cli(cluster, "download", "--run", run.number, "--output", tmp_path / "copy")
    fragment_count = 0
    for records in read_records((tmp_path / "copy").iterdir()).values():
        assert_tiling(records, records[0][0], records[-1][1])
        stop_tick = client.get_run(run.number).stop_tick
        fragment_count += sum(isinstance(content, bytes) and tick < stop_tick for tick, _, content in records)
    # A second file can have returned, and have cancelled its losses only after the first verification.
    final_verification = repeat_until_accepted(lambda: client.verify_data(DataSelection(run=run.number)))
    assert (final_verification.violations, final_verification.lost_ticks) == ([], client.get_run(run.number).lost_ticks)
    assert fragment_count == final_verification.fragment_count
    recovered_ticks = verification.lost_ticks - final_verification.lost_ticks
    assert recovered_ticks >= 0
    assert (fragment_count - verification.fragment_count) * cluster.spec.grid_ticks == recovered_ticks


def test_returned_files_cancel_the_loss_that_a_restore_recorded_on_a_new_installation(start_cluster, tmp_path):
    cluster = start_cluster(overrides=OVERRIDES)
    client = cluster.client
    # The new installation uses the number of this run again.
    take_run(cluster)
    wait_until_trimmed(cluster, take_run(cluster).stop_tick, run_number=2)
    selection = DataSelection(run=2)
    expected = count_fragments(client, selection)
    client.back_up_store(tmp_path / "backup")
    hidden_paths = unmount_archive(cluster)
    reinstall_cluster(cluster)
    repeat_until_accepted(lambda: client.apply_config(json.dumps(cluster.read_config())))
    cluster.wait_until_healthy()
    wait_until_trimmed(cluster, take_run(cluster).stop_tick, run_number=1)
    repeat_until_accepted(lambda: client.restore_store(tmp_path / "backup"))
    wait_for_archive_recovery(cluster)
    wait_until(lambda: client.get_run(2).lost_ticks, 60)

    client.back_up_store(tmp_path / "backup-with-loss")
    mount_archive(hidden_paths)
    wait_until(lambda: not client.get_run(2).lost_ticks, 60)
    assert count_fragments(client, selection) == expected
    repeat_until_accepted(lambda: client.restore_store(tmp_path / "backup-with-loss"))
    wait_until(lambda: not client.get_run(2).lost_ticks, 60)


def test_files_of_a_removed_module_can_be_read_if_they_return_after_the_recovery(start_cluster, tmp_path):
    cluster = start_cluster(overrides=OVERRIDES)
    client, path = cluster.client, tmp_path / "backup"
    wait_until_trimmed(cluster, take_run(cluster).stop_tick, run_number=1)
    expected = count_fragments(client, DataSelection(run=1))
    remove_last_module(cluster)
    backup = decode_backup(client.get_bytes("/store/backup"), "the backup")
    # These runs stand for so many later ones that no recent run names the removed module.
    run = RUNS.decode(backup.values[RUNS.build_key(1)].encode())
    for number in range(2, MAX_RECORD_COUNT + 2):
        later_run = replace(run, number=number, slot_groups=run.slot_groups[:1])
        backup.values[RUNS.build_key(number)] = RUNS.encode(later_run).decode()
    control = replace(CONTROL.decode(backup.values[CONTROL.prefix].encode()), last_run_number=later_run.number)
    backup.values[CONTROL.prefix] = CONTROL.encode(control).decode()
    path.write_bytes(encode_backup(backup))

    hidden_paths = unmount_archive(cluster)
    reinstall_cluster(cluster)
    repeat_until_accepted(lambda: client.restore_store(path))
    wait_for_archive_recovery(cluster)
    mount_archive(hidden_paths)

    def has_all_fragments():
        with contextlib.suppress(ApiError):
            verification = client.verify_data(DataSelection(run=1))
            return (verification.fragment_count, verification.violations) == (expected, [])

    wait_until(has_all_fragments, 60)
