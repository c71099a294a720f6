"""A follower of many slots passes an archive file that has no readable copy."""

from runctl.api.schemas.replicas import FollowRequest
from tests.cluster.store.test_archive_recovery import take_run, wait_until_trimmed
from tests.support.archive import list_surface_paths
from tests.support.waiting import wait_until


def test_unreadable_file_delays_no_later_file(start_cluster):
    cluster = start_cluster(overrides={"processes": []})
    first, second = take_run(cluster), take_run(cluster)
    wait_until_trimmed(cluster, second.stop_tick, run_number=second.number)
    for path in list_surface_paths(cluster, "run000001_*"):
        path.write_bytes(b"damaged")
    wait_until(lambda: not any(file.copies for file in cluster.client.list_files(run_number=first.number)), 60)

    request = FollowRequest(unread={0: [(first.start_tick, second.stop_tick)]}, wait_s=1)
    blocks = wait_until(lambda: cluster.client.read_unread_ranges(request))
    assert blocks[0].start_tick >= first.stop_tick and not all(block.gap_reason for block in blocks)
