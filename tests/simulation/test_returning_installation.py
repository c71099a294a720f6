"""An agent returns with the run state of an earlier installation."""

import asyncio

from msgspec.structs import replace

from runctl.model.control import ControlRecord, RunState
from runctl.model.run_state_cache import RunStateCache
from runctl.model.ticks import to_ticks
from runctl.runs.change import ControlChange
from runctl.runs.dumps import build_alert, record_alert
from runctl.runs.restoration import is_superseded_branch
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.virtual_cluster import build_spec


def test_higher_version_of_an_earlier_installation_ends_no_run(monkeypatch):
    async def play_return(cluster, oracle, _faults, _is_tolerated):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        await operator.start_run()
        await asyncio.sleep(1)
        control = cluster.read_control()
        old_control = ControlRecord(
            schedule_version=control.schedule_version + 20,
            last_run_number=30,
            last_tick=control.last_tick - to_ticks(60),
        )
        oracle.is_store_rolled_back = True
        for _, agent in cluster._agents.values():
            agent._link.run_state_cache = RunStateCache(old_control)
            agent._link.raise_marks(replace(agent._link.marks, schedule_version=old_control.schedule_version))
        await scenario.wait_until(lambda: cluster.read_control().schedule_version > old_control.schedule_version, 30)
        assert [(run.number, run.state) for run in cluster.read_control().runs.values()] == [(1, RunState.RUNNING)]

    monkeypatch.setattr(scenario, "play_scenario", play_return)
    result = scenario.run_seed(1, is_tolerated=False)
    assert not result.failure, result.failure


def test_record_whose_transitions_were_rewound_still_descends_from_the_stored_one():
    stored = ControlRecord(last_tick=to_ticks(1000))
    change = ControlChange(stored, build_spec(2, 4.0), to_ticks(10), "operator")
    change.take_tick()
    assert change.control.last_tick < stored.last_tick
    assert not is_superseded_branch(change.control, stored)


def test_dump_alone_supersedes_a_record_that_has_used_its_number():
    spec = build_spec(2, 4.0)
    change = ControlChange(ControlRecord(last_dump_number=10), spec, to_ticks(1000), "operator")
    record_alert(change, build_alert(spec, "new", "operator", None, to_ticks(1000), False))
    stored = change.build_control()
    earlier = ControlRecord(schedule_version=50, last_dump_number=20, last_tick=to_ticks(900))
    assert is_superseded_branch(earlier, stored)
    assert not is_superseded_branch(replace(stored, dumps={}), stored)
