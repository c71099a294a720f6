"""A dump that etcd records after a long outage lists every loss that its writers had meanwhile."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import LOSSES, TRIMS
from runctl.log.commit import MIN_SKIPPED_COUNT
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.schedule import compute_max_lookback_s
from runctl.sim.faults import FaultKind
from tests.simulation.faults import hold_frontend_fault, kill_nodes, lose_store_quorum
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import settle_runs, wait_until
from tests.simulation.test_lookback import SLOT, list_dump_gaps, read_last_dump
from tests.simulation.test_unrecorded_alerts import delayed_reports  # noqa: F401
from tests.simulation.virtual_cluster import add_archivers, use_two_replicas

DROP_COUNT = MIN_SKIPPED_COUNT + 4


def test_dump_that_is_recorded_after_the_logs_are_committed_lists_all_its_gaps(delayed_reports):  # noqa: F811
    async def play_script(cluster, operator):
        await operator.start_run()
        await operator.stop_run()
        await asyncio.sleep(2)
        for _ in lose_store_quorum(cluster):
            await operator.deliver_alert(operator.build_alert(0))
            for _ in range(DROP_COUNT):
                await asyncio.sleep(0.4)
                for _ in hold_frontend_fault(cluster, FaultKind.FRONTEND_LINK_DOWN):
                    await asyncio.sleep(0.05)
            await asyncio.sleep(compute_max_lookback_s(cluster.spec) + 2 * cluster.spec.ring_depth_s)
        await asyncio.sleep(10)
        delayed_reports.set()
        await wait_until(lambda: cluster.read_control().last_dump_number and not cluster.read_control().dumps)
        gaps = await list_dump_gaps(cluster, operator, read_last_dump(cluster), [Stream.RAW])
        assert len(gaps) == DROP_COUNT
        assert {gap.reason for gap in cluster.read_table(LOSSES).values()} == {GapReason.FRONTEND_DOWN}

    run_health_script(play_script, edit_spec=lambda spec: replace(spec, dump=replace(spec.dump, duration_s=8)))


@pytest.mark.parametrize("archive_state", ["absent", "answering", "silent"])
def test_dump_that_no_writer_knew_lists_losses_that_the_log_has_forgotten(archive_state):
    """Its look-back is the first skipped range, and so many drills follow that the slot's record no longer lists it."""

    async def play_script(cluster, operator):
        alert = operator.build_alert(0)
        await asyncio.sleep(0.5)
        await operator.send_alert(is_drill=True)
        drill = read_last_dump(cluster)
        while cluster.read_slot_record(SLOT).logs[Stream.RAW].skipped[:1] in ((), ((0, drill.start_tick),)):
            await asyncio.sleep(cluster.spec.ring_depth_s)
            await operator.send_alert(is_drill=True)
        await settle_runs(cluster, operator)
        trimmed_tick = cluster.read_table(TRIMS).get(TRIMS.build_key(SLOT, Stream.RAW), 0)
        assert (trimmed_tick > alert.stop_tick) == (archive_state != "absent")

        def list_gaps():
            return list_dump_gaps(cluster, operator, read_last_dump(cluster), [Stream.RAW])

        expected = [Gap(alert.start_tick, drill.start_tick, GapReason.RING_OVERRUN)]
        for _ in kill_nodes(cluster, cluster.list_names(NodeKind.ARCHIVER) if archive_state == "silent" else []):
            await operator.record_alert(alert)
            await asyncio.sleep(3)
            if archive_state == "silent":
                assert not read_last_dump(cluster).is_settled
                assert {gap.reason for gap in await list_gaps()} == {GapReason.PENDING}
        await wait_until(lambda: read_last_dump(cluster).is_settled)
        assert read_last_dump(cluster).start_tick == alert.start_tick
        assert await list_gaps() == expected

    def edit_spec(spec):
        spec = replace(use_two_replicas(spec), dump=replace(spec.dump, pretrigger_s=0.5, duration_s=1.0))
        return spec if archive_state == "absent" else add_archivers(spec)

    run_health_script(play_script, edit_spec=edit_spec)
