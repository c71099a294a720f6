"""Reading the saved data of a slot that the configuration no longer has."""

import time

import pytest

from runctl.model.blocks import LogRange
from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK
from tests.support.waiting import wait_until

REMOVED_SLOT = 23


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Run 1 has saved data of REMOVED_SLOT."""
    cluster = start_module_cluster()
    cluster.client.start_run(duration_s=2, rolls_over=False)
    wait_until(lambda: cluster.client.get_run(1).state == "stopped")
    config = cluster.read_config()
    frontend = config["modules"][-1]["frontends"][-1]
    frontend["slots"] = frontend["slots"].replace(f"-{REMOVED_SLOT}", f"-{REMOVED_SLOT - 1}")
    cluster.apply_config(config)
    wait_until(lambda: len(cluster.client.list_slots()) == REMOVED_SLOT)
    return cluster


def test_read_at_the_end_of_the_log_waits(cluster):
    remaining = LogRange(REMOVED_SLOT, Stream.REDUCED, cluster.client.get_run(1).start_tick, MAX_TICK)
    fragment_block_count = 0
    while True:
        start_time = time.monotonic()
        if not (blocks := cluster.client.read_log(remaining, 1.0)):
            break
        fragment_block_count += sum(block.gap_reason is None for block in blocks)
        remaining = remaining._replace(start_tick=blocks[-1].end_tick)
    assert time.monotonic() - start_time >= 1.0
    assert fragment_block_count
