"""Histories that a rollback together with further faults could change."""

import asyncio

from msgspec.structs import replace

from runctl.model.control import RunState
from runctl.model.gaps import list_gap_ranges
from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.protocol.membership import GetMarks
from runctl.runs.tables import CONTROL, RUNS
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.test_store_rollback import roll_back_store
from tests.support.leases import STREAM, build_answers
from tests.unit.log.test_commit import EXPIRED_HOLE, STEADY, build_record, decide_log


def test_stop_survives_a_blackout_that_rolls_back_every_disk_that_had_synced_it(monkeypatch):
    async def play_blackout(cluster, oracle, _faults, _is_tolerated):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        await operator.start_run()
        await asyncio.sleep(2)
        snapshot = cluster.store.take_snapshot()
        await operator.stop_run()
        while (run := cluster.read_table(RUNS)[RUNS.build_key(1)]).state is not RunState.STOPPED:
            await asyncio.sleep(0.001)
        for name in cluster.nodes:
            cluster.kill_server(name)
        roll_back_store(cluster, oracle, snapshot)
        for name in cluster.nodes:
            cluster.start_node(name)
        await scenario.wait_until_capturing(cluster, operator)
        # A cell can resume before a run controller is elected. The API answers nothing about runs until then.
        await operator.controller.call(GetMarks(), 10)
        await asyncio.sleep(1)
        assert cluster.read_table(RUNS)[RUNS.build_key(1)].stop_tick == run.stop_tick, "the stop is forgotten"

    monkeypatch.setattr(scenario, "play_scenario", play_blackout)
    result = scenario.run_seed(1, is_tolerated=False)
    assert not result.failure, result.failure


def test_unacknowledged_data_is_copied_in_place_of_a_gap_that_every_disk_has_forgotten():
    decision = decide_log(STEADY, build_answers("ab", STEADY, 20), **EXPIRED_HOLE)
    assert list_gap_ranges(decision.losses[STREAM]) == [(10, 20)]
    record = build_record(WriterRole.RETIRED)
    record = replace(record, leases=(replace(record.leases[0], writer=None),))
    answers = build_answers("ab", record, held=[(0, 10), (20, 30)]) | build_answers("c", record, held=[(10, 20)])
    [(stream, extent)] = decide_log(record, answers, expired_tick=25).copies
    assert (stream, extent.start_tick, extent.end_tick) == (STREAM, 10, 20)
    assert [replica.node for replica in extent.replicas] == ["c"]


def test_agents_report_the_committed_schedule_version():
    async def read_versions(cluster, operator):
        version = cluster.read_table(CONTROL)[CONTROL.prefix].schedule_version
        await asyncio.sleep(1)
        for agent in cluster.spec.list_nodes(NodeKind.AGENT):
            assert (await operator.peers.call(agent.address, GetMarks(), 1)).marks.schedule_version >= version > 0

    scenario.run_script(read_versions)
