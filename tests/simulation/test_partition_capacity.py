import asyncio

import pytest

from runctl.model.identifiers import NodeKind
from runctl.readout.core.log_capture import LogCapture
from tests.simulation import faults
from tests.simulation.scenario import run_script
from tests.simulation.virtual_cluster import scale_spec

SLOT_CAPACITY = 6


@pytest.mark.parametrize("partition_s", [2, 5, 9, 14])
def test_server_that_is_cut_off_reads_no_more_slots_than_its_capacity(partition_s, monkeypatch):
    async def play_script(cluster, _operator):
        name, start_read, slot_counts = cluster.list_names(NodeKind.READOUT)[0], LogCapture.start_read, []

        def count_claimed_slots(*arguments):
            start_read(*arguments)
            slot_counts.append(sum(capture.has_claims for capture in cluster.daemons[name].slots.captures.values()))

        monkeypatch.setattr(LogCapture, "start_read", count_claimed_slots)
        assert len(cluster.daemons[name].slots.captures) > SLOT_CAPACITY
        await asyncio.sleep(1)
        for _ in faults.cut_links(cluster, [faults.get_host(cluster, name)], faults.list_hosts(cluster)):
            await asyncio.sleep(partition_s)
        await asyncio.sleep(3)
        assert max(slot_counts) <= SLOT_CAPACITY

    run_script(play_script, edit_spec=lambda spec: scale_spec(spec, 12, SLOT_CAPACITY))
