"""Archiving with slow archivers."""

import dataclasses

from runctl.api.schemas.data import DataSelection
from runctl.model.ticks import to_ticks
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.profiles import PROFILES, build_profile
from tests.cluster.archive.test_retention import wait_until_trimmed
from tests.support.archive import assert_tiling, list_surface_paths, read_records, wait_until_archived
from tests.support.progress import wait_until_saved
from tests.support.run_checks import wait_for_run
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


def test_storage_fills_while_all_archivers_are_slower_than_capture_and_the_loss_is_listed(start_cluster):
    profile = dataclasses.replace(PROFILES["small"], run_bytes_per_s=2e6)
    config = build_profile(profile, {"dump.duration_s": 0.1, "dump.pretrigger_s": 0})
    for server in (server for rack in config["sites"][0]["racks"] for server in rack["servers"]):
        server["disk_capacity_bytes"] = 10_000_000
    cluster = start_cluster(config)
    client, archivers = cluster.client, ("process/archiver-surface-s1", "process/archiver-surface-s2")
    cluster.inject_fault("slow-disk", *archivers, bytes_per_s=profile.run_bytes_per_s / 20)
    run = client.start_run()
    # The ring still holds every unsaved tick at the first alarm.
    wait_until(lambda: {"storage_filling", "storage_full"} & {alarm.key for alarm in client.list_alarms()}, 120)
    assert client.get_run(run.number).lost_ticks == 0
    wait_until(lambda: client.get_run(run.number).lost_ticks, 120, interval_s=1)
    wait_until(lambda: client.get_status().health == "degraded")
    assert {gap.reason for gap in client.list_gaps(run.number)} - {"pending"} == {"storage_full"}

    # Capture resumes by itself once the archivers catch up.
    cluster.restore(*archivers)
    restore_tick = client.get_clock().present_tick
    wait_until(lambda: all(slot.state == "capturing" for slot in client.list_slots()), 60)
    wait_until_saved(cluster, restore_tick + to_ticks(1))
    client.stop_run()
    run = wait_for_run(cluster, run.number)
    wait_until_trimmed(cluster)
    verification = client.verify_data(DataSelection(run=run.number))
    assert (verification.violations, verification.pending_ticks) == ([], 0)
    assert verification.lost_ticks == client.get_run(run.number).lost_ticks
    assert audit_cluster(cluster).violations == []
