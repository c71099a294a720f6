import dataclasses

from runctl.sim.profiles import PROFILES, build_profile
from tests.support.archive import assert_tiling, list_surface_paths, read_records
from tests.support.cli import run_cli_json
from tests.support.promises import check_cluster_headroom
from tests.support.waiting import wait_until

CAPACITY_BYTES = {"storage": 10_000_000, "archiver": 30_000_000}
CAPACITY_MULTIPLE = 5
LINK_CUT_S = 6


def test_small_disks_take_five_times_their_capacity_through_a_link_cut(start_cluster):
    profile = dataclasses.replace(PROFILES["small"], run_bytes_per_s=2e6)
    config = build_profile(profile, {"dump.duration_s": 0.1, "dump.pretrigger_s": 0})
    site_capacities = dict.fromkeys(CAPACITY_BYTES, 0)
    for server in (server for site in config["sites"] for rack in site["racks"] for server in rack["servers"]):
        for role in CAPACITY_BYTES.keys() & server["roles"]:
            server["disk_capacity_bytes"] = CAPACITY_BYTES[role]
            site_capacities[role] += CAPACITY_BYTES[role]
    cluster = start_cluster(config)
    client = cluster.client
    # For each slot, the (start_tick, end_tick, payload size or gap reason) of what was copied off site.
    offsite_records = {slot: [] for slot in range(profile.slot_count)}
    written_bytes = 0

    def copy_and_release_files():
        nonlocal written_bytes
        assert [disk for disk in client.list_storage() if disk.used_bytes > CAPACITY_BYTES[disk.kind]] == []
        if files := [file for file in client.list_files() if len(file.copies) == 2]:
            for (slot, _), records in read_records(file.copies[0].path for file in files).items():
                sizes = [len(content) if isinstance(content, bytes) else content for _, _, content in records]
                offsite_records[slot] += [(*record[:2], size) for record, size in zip(records, sizes, strict=True)]
                written_bytes += 2 * sum(size for size in sizes if isinstance(size, int))
            assert not client.release_files("copied off site", names=[file.name for file in files]).kept
        return written_bytes

    expected_bytes = CAPACITY_MULTIPLE * max(site_capacities.values())
    client.start_run()
    for fraction in (1 / 3, 2 / 3):
        wait_until(lambda fraction=fraction: copy_and_release_files() > fraction * expected_bytes, 90, interval_s=0.5)
        cluster.inject_fault("network-partition", "site/surface", duration_s=LINK_CUT_S)
    wait_until(lambda: copy_and_release_files() > expected_bytes, 90, interval_s=0.5)
    run = client.stop_run()

    def is_run_offsite():
        copy_and_release_files()
        return all(
            sum(end - start for start, end, _ in records) >= run.stop_tick for records in offsite_records.values()
        )

    wait_until(lambda: is_run_offsite() and not list_surface_paths(cluster))
    assert (run.lost_ticks, run.pending_ticks) == (0, 0)
    for records in offsite_records.values():
        records.sort()
        assert_tiling(records, 0, max(run.stop_tick, records[-1][1]))
        assert [record for record in records if isinstance(record[2], str)] == [(0, run.start_tick, "not_requested")]
    audit = run_cli_json(cluster, "sim", "audit", "--directory", cluster.client_config_path.parent)
    assert (audit["violations"], int(audit["lost_ticks"])) == ([], 0)
    check_cluster_headroom(cluster)
