"""Storage fills up: an alarm comes first, gaps are recorded, runs are refused, and freeing space resumes capture."""

from runctl.model.ticks import to_ticks
from runctl.sim.profiles import build_profile
from tests.support.cli import run_cli, run_cli_json
from tests.support.progress import get_present_tick, wait_for_capture, wait_until_saved
from tests.support.promises import RESUME_BOUND_S, check_promises
from tests.support.storage_cluster import build_unarchived_config, get_condition_keys
from tests.support.waiting import wait_until

SHORT_RING = {"ring_depth_s": 4, "dump.pretrigger_s": 0.1, "dump.duration_s": 0.4}
DISK_CAPACITY_BYTES = 16 * 2**20


def check_gaps_and_refusal(cluster, run):
    def list_full_slots():
        return {gap.slot for gap in cluster.client.list_gaps(run_number=run.number) if gap.reason == "storage_full"}

    wait_until(lambda: list_full_slots() == set(cluster.spec.slots_by_id), 60)
    assert cluster.client.get_status().health == "degraded"
    assert "storage" in run_cli(cluster, "run", "next", expected_code=1).stderr


def check_lossless_run(cluster):
    cluster.wait_until_healthy()
    run = cluster.client.start_run()
    wait_for_capture(cluster, 1)
    check_promises(cluster, loss_reasons={"storage_full"})
    assert cluster.client.get_run(run.number).lost_ticks == 0


def test_backlog_fills_the_disks_until_archiving_resumes(start_cluster):
    config = build_profile("small", SHORT_RING)
    for rack in config["sites"][0]["racks"]:
        for server in rack["servers"]:
            if "storage" in server["roles"]:
                server["disk_capacity_bytes"] = DISK_CAPACITY_BYTES
    cluster = start_cluster(config)
    archivers = ["process/archiver-surface-s1", "process/archiver-surface-s2"]
    cluster.inject_fault("pause", *archivers)
    run = cluster.client.start_run(is_raw=True)

    wait_until(lambda: {"storage_filling", "storage_reserve"} & get_condition_keys(cluster), 60)
    assert cluster.client.get_run(run.number).lost_ticks == 0
    check_gaps_and_refusal(cluster, run)
    disks = run_cli_json(cluster, "get", "storage")
    assert {disk["site"] for disk in disks} == {"underground", "surface"}
    for disk in disks:
        if disk["kind"] == "storage":
            assert 0 < disk["backlog_bytes"] < disk["used_bytes"] < DISK_CAPACITY_BYTES

    cluster.client.stop_run()
    cluster.restore(*archivers)
    check_lossless_run(cluster)


def test_enospc_on_every_storage_disk_is_survived_and_reversible(start_cluster):
    cluster = start_cluster(build_unarchived_config(SHORT_RING))
    run = cluster.client.start_run()
    wait_for_capture(cluster, 1)
    targets = [f"process/storage-{disk.server}" for disk in cluster.client.list_storage()]
    cluster.inject_fault("full-disk", *targets)
    check_gaps_and_refusal(cluster, run)

    # The takeover needs a fence on the full disks.
    cluster.inject_fault("kill", f"process/{cluster.client.list_slots()[0].process}")
    # Only a committed gap moves the saved tick now.
    wait_until_saved(cluster, get_present_tick(cluster) + to_ticks(1), 1 + RESUME_BOUND_S)

    cluster.restore(*targets)
    cluster.client.stop_run()
    check_lossless_run(cluster)
