"""A store that has forgotten archived data learns its files, releases and losses from the archivers."""

import asyncio
import contextlib
import copy
import json
import time

import pytest
from msgspec.structs import replace

from runctl.api.errors import ApiError, UnavailableError
from runctl.api.schemas.data import DataSelection
from runctl.etcd.backup import decode_backup, encode_backup
from runctl.model.identifiers import NodeKind
from runctl.model.leases import SKIPPED_EPOCH_COUNT
from runctl.model.run_state_cache import MAX_RECORD_COUNT
from runctl.node.credentials import CLUSTER_KEY_FILE, read_keys
from runctl.protocol.storage import GetInventory
from runctl.runs.tables import CONTROL, RUNS
from runctl.sim.forwarded_network import ForwardedNetwork
from runctl.transport.peers import PeerPool
from tests.cluster.store.test_older_store import read_epochs, repeat_until_accepted
from tests.support.archive import list_surface_paths, wait_until_archived
from tests.support.cli import run_cli
from tests.support.progress import wait_for_capture
from tests.support.run_checks import wait_for_dump, wait_for_run
from tests.support.waiting import wait_until


def list_targets(cluster, *kinds):
    return [f"process/{node.name}" for kind in kinds for node in cluster.spec.list_nodes(kind)]


def take_run(cluster):
    number = cluster.client.start_run().number
    wait_for_capture(cluster)
    cluster.client.stop_run()
    return wait_for_run(cluster, number)


def wait_until_trimmed(cluster, stop_tick, **selection):
    wait_until_archived(cluster, stop_tick, **selection)
    wait_until(lambda: not any(disk.backlog_bytes for disk in cluster.client.list_storage()), 60)


async def have_storage_nodes_trimmed(cluster, stop_tick):
    """The backlog ends when a trim is planned, but the storage nodes poll for it once a second."""
    network = ForwardedNetwork(cluster, read_keys(cluster.credentials_directory / CLUSTER_KEY_FILE))
    with contextlib.closing(PeerPool(network)) as peers:
        nodes = cluster.spec.list_nodes(NodeKind.STORAGE)
        inventories = [await peers.call(node.address, GetInventory(), 30) for node in nodes]
    return all(held.start_tick >= stop_tick for inventory in inventories for log in inventory.logs for held in log.held)


def wait_for_new_epochs(cluster, old_epochs):
    def has_new_epochs():
        with contextlib.suppress(ApiError):
            return all(
                epoch > old_epochs[slot] + SKIPPED_EPOCH_COUNT // 10 for slot, epoch in read_epochs(cluster).items()
            )

    wait_until(has_new_epochs, 60)


def release_files_without_copies(client):
    if names := [file.name for file in client.list_files() if not file.copies]:
        assert not [name for name in names if name.startswith("run000001")], "a released file is listed as lost"
        # The file may have left the catalogue since the listing.
        with contextlib.suppress(ApiError):
            client.release_files("destroyed", names=names)


def wait_for_archive_recovery(cluster):
    """Health can be older than the recovery, so the pending ticks are checked too."""
    cluster.wait_until_healthy()
    client = cluster.client
    wait_until(lambda: not any(record.pending_ticks for record in (*client.list_runs(), *client.list_dumps())), 60)


@pytest.mark.parametrize(("are_files_destroyed", "are_manifests_kept"), [(False, True), (True, False), (True, True)])
def test_rollback_confuses_no_released_stored_and_lost_run(cluster, are_files_destroyed, are_manifests_kept):
    client, etcd_targets = cluster.client, list_targets(cluster, NodeKind.ETCD)
    wait_until_trimmed(cluster, take_run(cluster).stop_tick, run_number=1)
    cluster.inject_fault("snapshot-disk", *etcd_targets)
    run_cli(cluster, "release", "--run", 1, "--reason", "copied")
    stop_tick = take_run(cluster).stop_tick
    wait_until_trimmed(cluster, stop_tick, run_number=2)
    wait_until(lambda: asyncio.run(have_storage_nodes_trimmed(cluster, stop_tick)), 60)
    epochs = read_epochs(cluster)

    cluster.inject_fault("power-loss", "site/surface")
    cluster.inject_fault("rollback-disk", *etcd_targets)
    wait_for_new_epochs(cluster, epochs)
    run = repeat_until_accepted(lambda: client.get_run(2))
    assert run.pending_ticks and (run.stop_tick, run.lost_ticks) == (stop_tick, 0)

    def is_verification_refused():
        with pytest.raises(UnavailableError) as error:
            client.verify_data(DataSelection(run=2))
        return "etcd is being recovered" in str(error.value) or "has not learned" in str(error.value)

    wait_until(is_verification_refused, 60)

    for path in list_surface_paths(cluster) if are_files_destroyed else ():
        path.unlink()
        if not are_manifests_kept:
            (path.parents[1] / "manifests" / f"{path.name}.json").unlink(missing_ok=True)
    cluster.restore("site/surface")
    if are_files_destroyed and are_manifests_kept:
        # As without a rollback, a catalogued file without a copy keeps health `at_risk` until it is given up.
        wait_until(lambda: (run := client.get_run(2)).lost_ticks and not run.pending_ticks, 60)
        wait_until(lambda: "archive_file_lost" in {alarm.key for alarm in client.list_alarms()})
        wait_until(lambda: release_files_without_copies(client) or client.get_status().health == "healthy", 60)
    wait_for_archive_recovery(cluster)
    first, second = (client.verify_data(DataSelection(run=number)) for number in (1, 2))
    assert first.released_ticks and not first.lost_ticks and not client.get_run(1).lost_ticks
    assert not second.released_ticks
    assert bool(second.lost_ticks) == bool(client.get_run(2).lost_ticks) == are_files_destroyed


@pytest.mark.parametrize("are_files_destroyed", [False, True])
def test_rollback_before_the_storage_nodes_have_trimmed_loses_nothing(start_cluster, are_files_destroyed):
    """The nodes poll for a trim once a second. Their snapshots reproduce the disks of that second without a race."""
    cluster = start_cluster(overrides={"processes": []})
    client = cluster.client
    cluster.inject_fault("snapshot-disk", *list_targets(cluster, NodeKind.ETCD))
    cluster.inject_fault("power-loss", "site/surface")
    run = take_run(cluster)
    expected = client.verify_data(DataSelection(run=1))
    cluster.inject_fault("snapshot-disk", *list_targets(cluster, NodeKind.STORAGE))
    cluster.restore("site/surface")
    wait_until_trimmed(cluster, run.stop_tick, run_number=1)
    epochs = read_epochs(cluster)

    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("rollback-disk", *list_targets(cluster, NodeKind.ETCD, NodeKind.STORAGE))
    for path in list_surface_paths(cluster) if are_files_destroyed else ():
        path.unlink()
        (path.parents[1] / "manifests" / f"{path.name}.json").unlink(missing_ok=True)
    cluster.restore("site/underground")
    wait_for_new_epochs(cluster, epochs)
    assert not asyncio.run(have_storage_nodes_trimmed(cluster, run.stop_tick))
    assert not repeat_until_accepted(lambda: client.get_run(1)).lost_ticks
    cluster.restore("all")
    wait_for_archive_recovery(cluster)
    actual = repeat_until_accepted(lambda: client.verify_data(DataSelection(run=1)))
    assert (actual.fragment_count, actual.violations) == (expected.fragment_count, [])
    assert not (actual.lost_ticks or actual.released_ticks or client.get_run(1).lost_ticks)


def archive_incomplete_dump(cluster):
    """Return the dump's record and its verification."""
    client = cluster.client
    cluster.inject_fault("frontend-link-down", "module/m1")
    client.send_alert()
    cluster.restore("module/m1")
    dump = wait_for_dump(cluster, 1)
    assert dump.lost_ticks
    wait_until_trimmed(cluster, dump.stop_tick, dump_number=1)
    verification = client.verify_data(DataSelection(dump=1))
    # New writers would capture again whatever is still in the ring.
    time.sleep(cluster.spec.ring_depth_s)
    # Once etcd and the controllers are wiped, only the archive must have the losses.
    for path in cluster.layout.directory.glob("servers/*/losses.json.gz"):
        path.unlink()
    return dump, verification


def test_dump_that_only_the_archive_knows_keeps_its_data_and_its_losses(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 4, "dump.pretrigger_s": 1})
    client = cluster.client
    dump, expected = archive_incomplete_dump(cluster)
    epochs = read_epochs(cluster)

    cluster.inject_fault("wipe-disk", *list_targets(cluster, NodeKind.ETCD, NodeKind.CONTROLLER, NodeKind.STORAGE))
    wait_for_new_epochs(cluster, epochs)
    wait_for_archive_recovery(cluster)
    assert client.get_dump(1).lost_ticks == dump.lost_ticks
    actual = client.verify_data(DataSelection(dump=1))
    assert (actual.fragment_count, actual.violations) == (expected.fragment_count, [])


def reinstall_cluster(cluster):
    """Only the archivers' files remain."""
    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("wipe-disk", "site/underground")
    for path in cluster.layout.directory.glob("servers/surface-*/agent.json.gz"):
        path.unlink()
    cluster.restore("all")


def test_new_installation_reads_a_module_whose_last_run_is_not_among_the_recent_ones(cluster, tmp_path):
    client, path = cluster.client, tmp_path / "backup"
    wait_until_trimmed(cluster, take_run(cluster).stop_tick, run_number=1)
    expected = client.verify_data(DataSelection(run=1))
    backup = decode_backup(client.get_bytes("/store/backup"), "the backup")
    # These runs stand for many later ones of the first module alone.
    run = RUNS.decode(backup.values[RUNS.build_key(1)].encode())
    for number in range(2, MAX_RECORD_COUNT + 2):
        later_run = replace(run, number=number, slot_groups=run.slot_groups[:1])
        backup.values[RUNS.build_key(number)] = RUNS.encode(later_run).decode()
    control = replace(CONTROL.decode(backup.values[CONTROL.prefix].encode()), last_run_number=later_run.number)
    backup.values[CONTROL.prefix] = CONTROL.encode(control).decode()
    path.write_bytes(encode_backup(backup))

    reinstall_cluster(cluster)
    repeat_until_accepted(lambda: client.restore_store(path))
    wait_for_archive_recovery(cluster)
    actual = repeat_until_accepted(lambda: client.verify_data(DataSelection(run=1)))
    assert (actual.fragment_count, actual.violations) == (expected.fragment_count, [])


def test_new_installation_reads_archived_runs_and_lists_destroyed_ones_as_lost(cluster, tmp_path):
    client = cluster.client
    wait_until_trimmed(cluster, take_run(cluster).stop_tick, run_number=1)
    cluster.inject_fault("power-loss", "site/surface")
    take_run(cluster)
    client.back_up_store(tmp_path / "backup")

    reinstall_cluster(cluster)
    repeat_until_accepted(lambda: client.restore_store(tmp_path / "backup"))
    wait_for_archive_recovery(cluster)
    assert [bool(run.lost_ticks) for run in client.list_runs()] == [False, True]
    verification = client.verify_data(DataSelection(run=1))
    assert verification.ok and verification.fragment_count


def remove_last_module(cluster):
    config = copy.deepcopy(cluster.read_config())
    name = config["modules"].pop()["name"]
    for partition in config["partitions"]:
        partition["modules"].remove(name)
    repeat_until_accepted(lambda: cluster.client.apply_config(json.dumps(config)))


@pytest.mark.parametrize("is_run_open", [False, True])
def test_recovery_lists_the_destroyed_ticks_of_a_removed_module_as_lost(start_cluster, is_run_open):
    cluster = start_cluster(overrides={"processes": []})
    client = cluster.client
    removed_slots = {slot.slot for slot in cluster.spec.slots if slot.module == "m2"}
    cluster.inject_fault("power-loss", "site/surface")
    if is_run_open:
        client.start_run()
        wait_for_capture(cluster)
        run_cli(cluster, "exclude", "--module", "m2", "--reason", "removal")
    else:
        take_run(cluster)
    remove_last_module(cluster)
    epochs = read_epochs(cluster)

    cluster.inject_fault("wipe-disk", *list_targets(cluster, NodeKind.ETCD, NodeKind.STORAGE))
    cluster.restore("site/surface")
    wait_for_new_epochs(cluster, epochs)
    if is_run_open:
        repeat_until_accepted(client.stop_run)
    wait_until(lambda: removed_slots <= {gap.slot for gap in client.list_gaps(run_number=1) if gap.reason.is_loss}, 40)
    wait_until(lambda: not client.get_run(1).pending_ticks, 40)
    verification = repeat_until_accepted(lambda: client.verify_data(DataSelection(run=1, module="m2")))
    assert verification.lost_ticks and (verification.fragment_count, verification.violations) == (0, [])


def test_recovery_restores_the_logs_of_a_removed_module_whose_disks_are_gone(start_cluster):
    cluster = start_cluster(overrides={"processes": []})
    client, config = cluster.client, cluster.read_config()
    wait_until_trimmed(cluster, take_run(cluster).stop_tick, run_number=1)
    expected, epochs = client.verify_data(DataSelection(run=1)), read_epochs(cluster)
    remove_last_module(cluster)
    cluster.wait_until_healthy()

    cluster.inject_fault("wipe-disk", *list_targets(cluster, NodeKind.ETCD, NodeKind.STORAGE))
    wait_for_new_epochs(cluster, epochs)
    wait_for_archive_recovery(cluster)
    actual = repeat_until_accepted(lambda: client.verify_data(DataSelection(run=1)))
    assert (actual.fragment_count, actual.violations) == (expected.fragment_count, [])

    repeat_until_accepted(lambda: client.apply_config(json.dumps(config)))
    wait_for_new_epochs(cluster, epochs)
    cluster.wait_until_healthy()
    run = take_run(cluster)
    assert not run.lost_ticks and client.verify_data(DataSelection(run=run.number)).ok


def wait_until_dump_is_restored(client, dump, expected):
    wait_until(lambda: client.list_files(dump_number=1), 60)
    wait_until(lambda: client.get_dump(1).lost_ticks <= dump.lost_ticks, 20)
    # While the returned copies are being checked, `verify` may answer with status 503. Its first report must be right.
    actual = wait_until(lambda: client.verify_data(DataSelection(dump=1)), 20)
    assert (actual.fragment_count, actual.violations) == (expected.fragment_count, [])
    wait_until(lambda: ((record := client.get_dump(1)).lost_ticks, record.pending_ticks) == (dump.lost_ticks, 0), 20)


def test_archivers_that_were_declared_lost_in_a_recovery_cancel_the_loss_when_they_return(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 2, "dump.pretrigger_s": 1, "processes": []})
    client = cluster.client
    client.send_alert()
    dump = wait_for_dump(cluster, 1)
    wait_until_trimmed(cluster, dump.stop_tick, dump_number=1)
    epochs, expected = read_epochs(cluster), client.verify_data(DataSelection(dump=1))
    # New writers would capture again whatever is still in the ring.
    time.sleep(cluster.spec.ring_depth_s)

    cluster.inject_fault("power-loss", "site/surface")
    cluster.inject_fault("wipe-disk", *list_targets(cluster, NodeKind.ETCD, NodeKind.STORAGE))
    wait_for_new_epochs(cluster, epochs)
    repeat_until_accepted(lambda: client.declare_lost("surface-s1"))
    repeat_until_accepted(lambda: client.declare_lost("surface-s2"))
    wait_until(lambda: client.get_dump(1).lost_ticks > dump.lost_ticks, 60)
    cluster.restore("site/surface")
    wait_until_dump_is_restored(client, dump, expected)


def test_manifests_that_were_unmounted_in_a_recovery_cancel_all_but_the_real_losses_when_they_return(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 4, "dump.pretrigger_s": 1, "processes": []})
    client = cluster.client
    dump, expected = archive_incomplete_dump(cluster)
    epochs = read_epochs(cluster)

    cluster.inject_fault("power-loss", "site/surface")
    directories = {path.parents[1] / "manifests" for path in list_surface_paths(cluster)}
    unmounted_directories = [directory.rename(directory.with_name("unmounted")) for directory in directories]
    cluster.inject_fault("wipe-disk", *list_targets(cluster, NodeKind.ETCD, NodeKind.CONTROLLER, NodeKind.STORAGE))
    cluster.restore("site/surface")
    wait_for_new_epochs(cluster, epochs)
    wait_for_archive_recovery(cluster)
    assert client.get_dump(1).lost_ticks > dump.lost_ticks
    for path in [path for directory in unmounted_directories for path in directory.iterdir()]:
        path.rename(path.parents[1] / "manifests" / path.name)
    wait_until_dump_is_restored(client, dump, expected)
