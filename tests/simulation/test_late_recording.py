"""A dump that etcd records after a long outage lists every loss that its writers had meanwhile."""

import asyncio

from msgspec.structs import replace

from runctl.etcd.keys import LOSSES
from runctl.log.commit import MIN_SKIPPED_COUNT
from runctl.model.gaps import GapReason
from runctl.model.identifiers import Stream
from runctl.model.schedule import compute_max_lookback_s
from runctl.sim.faults import FaultKind
from tests.simulation.faults import hold_frontend_fault, lose_store_quorum
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import wait_until
from tests.simulation.test_lookback import list_dump_gaps, read_last_dump
from tests.simulation.test_unrecorded_alerts import delayed_reports  # noqa: F401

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
