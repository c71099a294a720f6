"""An archive file that has no readable copy delays no follower, and marks its dump as unreadable."""

import re
from pathlib import Path

from runctl.api.schemas.replicas import FollowRequest
from tests.cluster.store.test_archive_recovery import take_run, wait_until_trimmed
from tests.support.archive import list_surface_paths
from tests.support.cli import run_cli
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


def test_complete_dump_is_unreadable_while_a_file_has_no_readable_copy(start_cluster):
    cluster = start_cluster(overrides={"processes": [], "dump.duration_s": 2, "dump.pretrigger_s": 0})
    client, number = cluster.client, cluster.client.send_alert().number
    wait_until(lambda: client.get_dump(number).state == "complete")
    wait_until_trimmed(cluster, client.get_dump(number).stop_tick, dump_number=number)
    file = client.list_files(dump_number=number)[0]
    paths = list_surface_paths(cluster, file.name)
    content = paths[0].read_bytes()
    for path in paths:
        path.write_bytes(b"damaged")

    wait_until(lambda: client.get_dump(number).pending_ticks, 60)
    dump = client.get_dump(number)
    assert (dump.state, dump.is_unreadable, dump.lost_ticks, dump.is_loss_known) == ("capturing", True, 0, False)
    for arguments in (["get", "dumps"], ["describe", "dump", number, "--wait"]):
        output = run_cli(cluster, *arguments).stdout
        assert re.search(r"\bunreadable\b", output) and "capturing" not in output

    Path(f"{paths[0]}.damaged").unlink()
    paths[0].write_bytes(content)
    wait_until(lambda: client.get_dump(number).state == "complete", 60)
