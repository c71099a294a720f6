"""A tick that a starved writer has read from the ring must be saved, however late the writer handles the reply."""

import asyncio
from collections import defaultdict
from unittest.mock import patch

import pytest

from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.log.writer import LogWriter
from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.model.ticks import clip_ranges
from tests.simulation.control_faults import limit_cpu
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import wait_until_capturing


def list_discarding_roles(seed, cpu_share, result_path):
    """Return the last role of each lease under which ticks were read, and then recorded as lost."""

    async def play_script(cluster, operator):
        reads, build_parts = defaultdict(list), LogWriter.build_parts

        def record_read(writer, chunks, *arguments):
            reads[writer.slot, writer.stream].append((writer.lease, chunks[0].start_tick, chunks[-1].end_tick))
            return build_parts(writer, chunks, *arguments)

        await operator.start_run()
        await asyncio.sleep(2)
        with patch.object(LogWriter, "build_parts", record_read):
            for _ in limit_cpu(cluster, cluster.list_names(NodeKind.READOUT), cpu_share):
                await asyncio.sleep(45)
            valid_epochs = {
                slot: {lease.epoch for lease in cluster.read_slot_record(slot).list_valid_leases()} for slot, _ in reads
            }
            await wait_until_capturing(cluster, operator)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        losses = cluster.read_table(LOSSES)
        assert losses
        roles = [
            lease.role if lease.epoch in valid_epochs[parse_log_key(LOSSES, key)[0]] else WriterRole.RETIRED
            for key, loss in losses.items()
            for lease, *tick_range in reads[parse_log_key(LOSSES, key)]
            if clip_ranges([tuple(tick_range)], loss.start_tick, loss.end_tick)
        ]
        result_path.write_text(" ".join(roles))

    run_health_script(play_script, seed)
    return set(result_path.read_text().split())


@pytest.fixture(scope="module")
def discarding_roles(tmp_path_factory):
    result_path = tmp_path_factory.mktemp("starved") / "roles"
    trials = [(seed, cpu_share) for seed in (1, 2, 3) for cpu_share in (0.0015, 0.002)]
    return set().union(*(list_discarding_roles(*trial, result_path) for trial in trials))


def test_owner_or_standby_loses_no_tick_that_it_has_read(discarding_roles):
    assert discarding_roles.isdisjoint({WriterRole.OWNER, WriterRole.STANDBY})


def test_replaced_writer_loses_no_tick_that_it_has_read(discarding_roles):
    assert WriterRole.RETIRED not in discarding_roles
