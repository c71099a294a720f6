"""After a blackout of every server, the cluster returns unaided."""

import random
import time

import pytest

from runctl.model.identifiers import FRONTEND_STREAMS, NodeKind, Stream
from runctl.model.ticks import to_ticks
from tests.support.progress import (
    get_present_tick,
    read_acknowledged_ticks,
    sleep_until_tick,
    start_capturing,
    wait_for_capture,
)
from tests.support.promises import check_promises

BOOT_INTERVAL_S = 0.5


@pytest.mark.parametrize("last_role", [None, NodeKind.STORAGE, NodeKind.ETCD])
def test_blackout_keeps_all_acknowledged_data_and_records_the_gap(start_cluster, last_role):
    cluster = start_cluster("small", {"dump.duration_s": 4})
    start_capturing(cluster)
    cluster.client.send_alert()
    wait_for_capture(cluster, stream=Stream.RAW)

    cluster.inject_fault("power-loss", "all")
    acknowledged_ticks = {stream: read_acknowledged_ticks(cluster, stream) for stream in FRONTEND_STREAMS}
    blackout_tick = get_present_tick(cluster)
    sleep_until_tick(cluster, blackout_tick + to_ticks(cluster.spec.ring_depth_s))
    servers = random.Random(1).sample(cluster.spec.servers, len(cluster.spec.servers))
    for server in sorted(servers, key=lambda server: last_role in server.roles):
        cluster.restore(f"server/{server.name}")
        time.sleep(BOOT_INTERVAL_S)
    wait_for_capture(cluster)
    oldest_readable_tick = get_present_tick(cluster) - to_ticks(cluster.spec.ring_depth_s)
    cluster.wait_until_healthy()
    assert [(run.number, run.state) for run in cluster.client.list_runs()] == [(1, "running")]

    audit = check_promises(cluster, loss_reasons={"ring_overrun", "no_capacity"})
    losses = [gap for gap in cluster.client.list_gaps() if gap.reason.is_loss]
    assert {gap.slot for gap in losses} == set(cluster.spec.slots_by_id)
    for gap in losses:
        assert acknowledged_ticks[gap.stream][gap.slot] <= gap.start_tick < gap.end_tick <= oldest_readable_tick
    assert audit.lost_ticks == sum(gap.end_tick - gap.start_tick for gap in losses)
    assert cluster.client.start_run().number == 2
