"""Archiving with slow archivers."""

import dataclasses

import pytest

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


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="if all archivers are short of CPU time, they never catch up, storage fills and the run loses data",
)
def test_run_loses_nothing_while_all_archivers_are_short_of_cpu_time(start_cluster):
    profile = dataclasses.replace(PROFILES["small"], run_bytes_per_s=2e6)
    config = build_profile(profile, {"dump.duration_s": 0.1, "dump.pretrigger_s": 0})
    for server in (server for rack in config["sites"][0]["racks"] for server in rack["servers"]):
        server["disk_capacity_bytes"] = 10_000_000
    cluster = start_cluster(config)
    client = cluster.client
    run = client.start_run()
    cluster.inject_fault("slow-cpu", "process/archiver-surface-s1", "process/archiver-surface-s2", cpu_percent=1)

    def find_decided_run():
        is_over = (client.get_clock().present_tick or 0) > run.start_tick + to_ticks(60)
        current_run = client.get_run(run.number)
        return (is_over or current_run.lost_ticks) and current_run

    assert wait_until(find_decided_run, 120, interval_s=1).lost_ticks == 0
