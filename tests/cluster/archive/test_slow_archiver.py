"""Archiving with one slow disk among three archivers."""

from runctl.api.schemas.data import DataSelection
from runctl.model.ticks import to_ticks
from runctl.sim.profiles import PROFILES, build_profile
from tests.cluster.archive.test_retention import wait_until_trimmed
from tests.support.archive import assert_tiling, list_surface_paths, read_records, wait_until_archived
from tests.support.progress import wait_until_saved
from tests.support.waiting import wait_until


def test_other_archivers_take_over_the_work_of_a_slow_one(start_cluster):
    config = build_profile(PROFILES["small"], {"archive": {"file_bytes": 50e6}})
    [rack] = config["sites"][1]["racks"]
    # The third archiver has the most free space, so it gets the first file.
    for server in rack["servers"]:
        server["disk_capacity_bytes"] = 500_000_000
    rack["servers"].append({"name": "surface-s3", "host": "10.3.0.3", "roles": ["archiver"]})
    cluster = start_cluster(config)
    client = cluster.client
    wait_until(lambda: all(disk.free_bytes for disk in client.list_storage()))
    cluster.inject_fault("slow-disk", "process/archiver-surface-s3", bytes_per_s=1000)
    wait_until_saved(cluster, client.start_run().start_tick + to_ticks(2))
    run = client.stop_run()

    files = wait_until_archived(cluster, run.stop_tick)
    wait_until_trimmed(cluster)
    assert any("surface-s3" in str(path) for path in list_surface_paths(cluster, "*.writing"))
    for records in read_records(file.copies[0].path for file in files).values():
        assert_tiling(records, 0, max(run.stop_tick, records[-1][1]))
    assert client.verify_data(DataSelection(run=run.number)).ok
