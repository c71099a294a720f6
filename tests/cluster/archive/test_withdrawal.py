"""A file without a copy is archived again only if the logs have its records."""

from runctl.api.schemas.data import DataSelection
from tests.cluster.store.test_archive_recovery import take_run, wait_for_archive_recovery, wait_until_trimmed
from tests.cluster.store.test_older_store import repeat_until_accepted
from tests.support.archive import list_surface_paths, wait_until_archived
from tests.support.progress import wait_for_capture
from tests.support.waiting import wait_until


def test_untrimmed_file_whose_only_copy_is_destroyed_is_archived_again(start_cluster):
    cluster = start_cluster(overrides={"processes": []})
    client = cluster.client
    wait_until(lambda: all(disk.free_bytes for disk in client.list_storage()))
    client.start_run()
    wait_for_capture(cluster)
    cluster.inject_fault("power-loss", "server/surface-s2")
    run = client.stop_run()
    [file, *_] = wait_until(lambda: [file for file in client.list_files() if file.copies], 60)
    for path in list_surface_paths(cluster, file.name):
        path.unlink()
    wait_until(lambda: file.name not in [other.name for other in client.list_files()])
    cluster.restore("server/surface-s2")
    wait_until_archived(cluster, run.stop_tick)
    assert client.verify_data(DataSelection(run=run.number)).ok


def test_new_installation_withdraws_no_file_that_is_unavailable_before_the_restore(start_cluster, tmp_path):
    cluster = start_cluster(overrides={"processes": []})
    client = cluster.client
    wait_until_trimmed(cluster, take_run(cluster).stop_tick, run_number=1)
    expected = client.verify_data(DataSelection(run=1))
    client.back_up_store(tmp_path / "backup")

    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("wipe-disk", "site/underground")
    for path in cluster.layout.directory.glob("servers/surface-*/agent.json.gz"):
        path.unlink()
    cluster.restore("all")
    wait_until(lambda: all(len(file.copies) == 2 for file in repeat_until_accepted(client.list_files)), 60)
    unmounted_paths = {path: path.rename(path.parents[1] / path.name) for path in list_surface_paths(cluster)}
    wait_until(lambda: "archive_file_lost" in {item.key for item in client.get_status().conditions})
    for path, unmounted_path in unmounted_paths.items():
        unmounted_path.rename(path)
    repeat_until_accepted(lambda: client.restore_store(tmp_path / "backup"))
    wait_for_archive_recovery(cluster)
    actual = repeat_until_accepted(lambda: client.verify_data(DataSelection(run=1)))
    assert (actual.fragment_count, actual.violations) == (expected.fragment_count, [])
